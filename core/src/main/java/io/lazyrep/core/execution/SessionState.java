package io.lazyrep.core.execution;

import io.lazyrep.core.codec.Recurring;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of a client session that moves with it between replicas. The dispatcher stores it, and
 * engines interpret it.
 *
 * @param user the engine's key of the role, which no renaming changes and no later role gets
 * @param startupParameters the settings of the startup message, which {@code RESET} returns to
 * @param settings the committed {@code SET} values by lower-case name, including {@code role}
 * @param variables the engine's non-transactional state, such as {@code currval} results and the
 *     statements of SQL {@code PREPARE}
 * @param defaults the settings of {@code ALTER ROLE} and {@code ALTER DATABASE} when the session
 *     started; null for the current ones
 */
@Recurring
public record SessionState(
    String user,
    Map<String, String> startupParameters,
    Map<String, String> settings,
    Map<String, String> variables,
    @Nullable Map<String, String> defaults) {
  /** Starts the variable of each custom parameter that the session has assigned. */
  public static final String CUSTOM_SETTING_PREFIX = "setting:";

  /** The key in {@code defaults} of the stored default of {@code log_min_duration_statement}. */
  public static final String LOG_THRESHOLD_KEY = "lazyrep.log_min_duration";

  /**
   * The entry of {@code settings}, or of {@code defaults} for the role at the login, with which the
   * engine identifies the role that {@code role} named when it was assigned.
   */
  public static final String ROLE_BINDING_KEY = "lazyrep_internal.role_binding";

  /** Starts the variable that holds the text of each SQL {@code PREPARE} on PostgreSQL. */
  public static final String PREPARED_TEXT_PREFIX = "prepared:";

  /**
   * The variable that is present while the session's replica has state that a rollback does not
   * restore, such as the position of a held cursor. No statement may then run a second time.
   */
  public static final String UNREPEATABLE_KEY = "unrepeatable";

  public SessionState(
      String user,
      Map<String, String> startupParameters,
      Map<String, String> settings,
      Map<String, String> variables) {
    this(user, startupParameters, settings, variables, null);
  }

  /** Returns the value of {@code name} after a {@code RESET}, or null if it is the server's. */
  public @Nullable String findResetValue(String name) {
    String value = startupParameters.get(name);
    return value != null || defaults == null ? value : defaults.get(name);
  }

  /** The custom parameters that the session has assigned. Nothing undefines one. */
  public Set<String> listCustomSettingNames() {
    Set<String> names = Set.of();
    for (String key : variables.keySet()) {
      if (key.startsWith(CUSTOM_SETTING_PREFIX)) {
        names = names.isEmpty() ? new HashSet<>() : names;
        names.add(key.substring(CUSTOM_SETTING_PREFIX.length()));
      }
    }
    return names;
  }

  /** Returns the total length of the names and values of {@code entries}. */
  public static long countBytes(Map<String, String> entries) {
    long byteCount = 0;
    for (Map.Entry<String, String> entry : entries.entrySet()) {
      byteCount += entry.getKey().length() + entry.getValue().length();
    }
    return byteCount;
  }
}
