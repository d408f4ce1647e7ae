package io.lazyrep.engine.postgres.session;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.pgwire.WireFormat;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The settings of {@code ALTER ROLE} and {@code ALTER DATABASE}, which the server gives to each new
 * backend. Names are in lower case, and texts have one char for each UTF-8 byte.
 *
 * @param byRole by the key of the role, as in {@code lazyrep_internal.role_keys}
 * @param serverValues what each of those settings is without a stored default
 */
public record RoleDefaults(
    Map<String, Map<String, String>> byRole,
    RoleDirectory roles,
    Map<String, String> serverValues) {
  public static final RoleDefaults NONE = new RoleDefaults(Map.of(), RoleDirectory.EMPTY, Map.of());

  private static final String DATE_STYLE = "datestyle";

  /** A later row takes precedence. */
  private static final String LIST_DEFAULTS =
      """
      SELECT role_key, lower(split_part(entry, '=', 1)), substr(entry, strpos(entry, '=') + 1)
      FROM lazyrep_internal.role_keys r JOIN pg_db_role_setting ON setrole IN (0, r.oid), unnest(setconfig) AS entry
      WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      ORDER BY setrole <> 0, setdatabase <> 0
      """;

  /** This connection's own values can come from a stored default. */
  private static final String LIST_SERVER_VALUES =
      """
      SELECT DISTINCT ON (key) key, CASE key
          WHEN 'role' THEN 'none'
          WHEN 'client_encoding' THEN 'UTF8'
          ELSE coalesce(substring(pg_read_file('postmaster.opts') FROM '"-*' || key || '=([^"]*)"'),
                        f.setting, s.boot_val,
                        CASE key WHEN 'timezone_abbreviations' THEN 'Default' ELSE '' END) END
      FROM pg_db_role_setting, unnest(setconfig) AS entry, lower(split_part(entry, '=', 1)) AS key
      LEFT JOIN pg_settings s ON lower(s.name) = key
      LEFT JOIN pg_file_settings f ON lower(f.name) = key AND f.applied
      ORDER BY key, f.seqno DESC
      """;

  /** Reads them in one round trip on a superuser's {@code connection}. */
  public static CompletableFuture<RoleDefaults> load(BackendConnection connection) {
    CompletableFuture<QueryResult> defaults = connection.enqueue(LIST_DEFAULTS);
    CompletableFuture<RoleDirectory> roles = RoleDirectory.enqueueLoad(connection);
    return connection
        .query(LIST_SERVER_VALUES)
        .thenApply(
            values -> {
              RoleDefaults loaded =
                  new RoleDefaults(new HashMap<>(), roles.join(), new HashMap<>());
              for (Row row : defaults.join().rows()) {
                loaded
                    .byRole
                    .computeIfAbsent(row.getString(0), role -> new HashMap<>())
                    .put(readText(row, 1), readText(row, 2));
              }
              values
                  .rows()
                  .forEach(row -> loaded.serverValues.put(readText(row, 0), readText(row, 1)));
              return loaded;
            });
  }

  /** Returns the current name of the role of {@code login}. Throws 28000 if it was dropped. */
  public String getRoleName(ClientSettings.Login login) {
    RoleDirectory.Role role = roles.findByKey(login.user());
    if (role == null) {
      throw new SqlErrorException("28000", "the role of this session was dropped");
    }
    return WireFormat.decodeUtf8(role.name());
  }

  /** Returns the defaults of a session of {@code user} that starts now. */
  public Map<String, String> findDefaults(String user) {
    return byRole.getOrDefault(user, Map.of());
  }

  /**
   * Returns the defaults that take effect in {@code state}, a session that starts now. A startup
   * parameter replaces a default, but a {@code DateStyle} with one component would keep the other.
   */
  public Map<String, String> findInitialDefaults(SessionState state) {
    Map<String, String> defaults = findDefaults(state.user());
    if (defaults.containsKey(DATE_STYLE) && state.startupParameters().containsKey(DATE_STYLE)) {
      defaults = new HashMap<>(defaults);
      defaults.remove(DATE_STYLE);
    }
    return defaults;
  }

  /** Whether the custom parameter {@code name} has no value without its stored default. */
  public boolean isPlaceholder(String name) {
    return "".equals(serverValues.get(name));
  }

  /** Returns the startup parameters that give a new backend the defaults of {@code login}. */
  public Map<String, String> createOverrides(ClientSettings.Login login) {
    Map<String, String> current = findDefaults(login.user());
    Map<String, String> overrides = new HashMap<>(login.defaults());
    current.keySet().forEach(name -> overrides.putIfAbsent(name, serverValues.get(name)));
    overrides.entrySet().removeAll(current.entrySet());
    overrides.keySet().removeIf(ClientSettings::isTransient);
    return overrides;
  }

  private static String readText(Row row, int column) {
    return new String(row.getBytes(column), StandardCharsets.ISO_8859_1);
  }
}
