package io.lazyrep.engine.postgres.session;

import io.lazyrep.core.execution.SessionState;
import io.lazyrep.engine.postgres.analysis.SettingChange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The role and the run-time parameters of a client session. Equal settings share one instance while
 * it is cached, so that backends are matched by reference.
 */
public final class ClientSettings {
  public static final String ROLE = "role";
  public static final String DEFAULT_ISOLATION = "default_transaction_isolation";

  /** Parameters that belong to one transaction, or that clients cannot change. */
  private static final Set<String> TRANSIENT_NAMES =
      Set.of(
          "transaction_isolation",
          "transaction_read_only",
          "transaction_deferrable",
          "session_authorization",
          "seed");

  /** What a backend fixes when it starts. The components are those of {@link SessionState}. */
  public record Login(String user, Map<String, String> defaults) {
    public Login {
      if (defaults.containsKey(SessionState.ROLE_BINDING_KEY)) {
        // Sessions with different initial roles share backends.
        defaults = new HashMap<>(defaults);
        defaults.remove(SessionState.ROLE_BINDING_KEY);
      }
    }
  }

  /** The values of {@link LiteralSettings}, once a backend has had these settings. */
  public @Nullable String literalSettings;

  private final Login login;
  private final Set<String> definedNames;
  private final Map<String, String> values;
  private final RoleDirectory.@Nullable Role boundRole;
  private final String parsingKey;
  private final boolean hasDefaultIsolation;
  private boolean isForMaintenance;

  /** {@code boundRole} takes precedence over the name in {@code role}. */
  public ClientSettings(
      Login login,
      Map<String, String> startupParameters,
      Map<String, String> settings,
      Set<String> definedNames,
      RoleDirectory.@Nullable Role boundRole) {
    this.boundRole = boundRole;
    this.login = login;
    this.definedNames = definedNames;
    // A role may lack the right to set a parameter that the session set before it took that role.
    values =
        new TreeMap<>(
            Comparator.comparing((String name) -> name.equals(ROLE)).thenComparing(name -> name));
    values.putAll(startupParameters);
    values.putAll(settings);
    values.keySet().removeIf(ClientSettings::isTransient);
    StringBuilder key = new StringBuilder(login.user());
    if (boundRole != null) {
      values.put(ROLE, boundRole.name());
      key.append('\0').append(boundRole.oid());
    }
    Map<String, String> effectiveValues = new TreeMap<>(login.defaults());
    effectiveValues.putAll(values);
    effectiveValues.forEach(
        (name, value) -> {
          if (SettingChange.affectsParsing(name)) {
            key.append('\0').append(name).append('\0').append(value);
          }
        });
    parsingKey = key.toString();
    hasDefaultIsolation =
        effectiveValues.keySet().stream().anyMatch(DEFAULT_ISOLATION::equalsIgnoreCase);
  }

  public static boolean isTransient(String name) {
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    return TRANSIENT_NAMES.contains(lowerCaseName) || lowerCaseName.startsWith("lazyrep_internal.");
  }

  public Login getLogin() {
    return login;
  }

  /** The custom parameters that the session has assigned before, which stay defined. */
  public Set<String> getDefinedNames() {
    return definedNames;
  }

  /** The values in the order of assignment, one char for each UTF-8 byte. */
  public Map<String, String> getValues() {
    return values;
  }

  /** Returns null if the name in {@code role}, if there is one, identifies the role. */
  public RoleDirectory.@Nullable Role getBoundRole() {
    return boundRole;
  }

  public boolean hasDroppedRole() {
    return boundRole != null && boundRole.isDropped();
  }

  public String getParsingKey() {
    return parsingKey;
  }

  /**
   * These settings for a command that the server commits itself. On PostgreSQL 15 a function can
   * leave read-only mode, but it cannot reach the isolation level that the capture triggers
   * require.
   */
  public ClientSettings toReadOnly() {
    ClientSettings readOnly =
        new ClientSettings(
            login, values, Map.of("default_transaction_read_only", "on"), definedNames, boundRole);
    readOnly.values.put(DEFAULT_ISOLATION, "read committed");
    readOnly.isForMaintenance = true;
    return readOnly;
  }

  /** These settings with the session's login role. */
  public ClientSettings removeRole() {
    Map<String, String> remaining = new HashMap<>(values);
    return remaining.remove(ROLE) == null
        ? this
        : new ClientSettings(login, remaining, Map.of(), definedNames, null);
  }

  /** Whether {@link #toReadOnly} returned these settings. The row triggers must then fire. */
  public boolean isForMaintenance() {
    return isForMaintenance;
  }

  /** Whether a transaction that names no isolation level may get another than REPEATABLE READ. */
  public boolean hasDefaultIsolation() {
    return hasDefaultIsolation;
  }
}
