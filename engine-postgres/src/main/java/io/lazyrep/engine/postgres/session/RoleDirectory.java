package io.lazyrep.engine.postgres.session;

import io.lazyrep.core.certification.client.ObjectIds;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.pgwire.WireFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The roles of this server at one schema version.
 *
 * <p>As on one server, a session keeps the role of its {@code SET ROLE} whatever happens to the
 * name. So a <i>binding</i> accompanies that name: a reference to the role that holds on every
 * replica, a zero char, and the name. A replica of an earlier release assigns the name alone, which
 * voids the binding.
 */
public final class RoleDirectory {
  /**
   * @param oid its id on this server, or 0 if it was dropped
   * @param name its current name, with one char for each UTF-8 byte
   */
  public record Role(long oid, String name) {
    public boolean isDropped() {
      return oid == 0;
    }
  }

  static final RoleDirectory EMPTY = new RoleDirectory(List.of());

  private static final String LIST_ROLES =
      "SELECT role_key, rolname, oid::int8 FROM pg_authid JOIN lazyrep_internal.role_keys USING (oid)";

  private static final String KEY_PREFIX = "key ";
  private static final String OID_PREFIX = "oid ";

  private final Map<String, Role> rolesByReference = new HashMap<>();
  private final Map<Long, String> keysByOid = new HashMap<>();
  private final Map<String, Long> oidsByName = new HashMap<>();

  private RoleDirectory(List<Row> rows) {
    for (Row row : rows) {
      Role role = new Role(row.getLong(2), WireFormat.encodeUtf8(row.getString(1)));
      rolesByReference.put(KEY_PREFIX + row.getString(0), role);
      rolesByReference.put(OID_PREFIX + role.oid(), role);
      keysByOid.put(role.oid(), row.getString(0));
      oidsByName.put(role.name(), role.oid());
    }
  }

  /** Adds its query to the segment of a superuser's {@code connection}. */
  static CompletableFuture<RoleDirectory> enqueueLoad(BackendConnection connection) {
    return connection.enqueue(LIST_ROLES).thenApply(result -> new RoleDirectory(result.rows()));
  }

  /** {@code key} is as in {@code lazyrep_internal.role_keys}. */
  @Nullable Role findByKey(String key) {
    return rolesByReference.get(KEY_PREFIX + key);
  }

  /**
   * Returns the binding of {@code name} to the role {@code oid}. A role of an open transaction has
   * no key yet. The result is null if it also lacks its final id, because a routine has created it.
   */
  public @Nullable String createBinding(String name, long oid) {
    String key = keysByOid.get(oid);
    if (key != null) {
      return KEY_PREFIX + key + '\0' + name;
    }
    return oid >= ObjectIds.FIRST_ID ? OID_PREFIX + oid + '\0' + name : null;
  }

  /** Returns the defaults that a new session keeps, with the binding of its initial role. */
  public Map<String, String> bindInitialRole(SessionState state, Map<String, String> defaults) {
    String name =
        state
            .startupParameters()
            .getOrDefault(ClientSettings.ROLE, defaults.getOrDefault(ClientSettings.ROLE, ""));
    String binding = createBinding(name, oidsByName.getOrDefault(name, 0L));
    if (binding == null) {
      return defaults;
    }
    Map<String, String> bound = new HashMap<>(defaults);
    bound.put(SessionState.ROLE_BINDING_KEY, binding);
    return bound;
  }

  /** Returns the role of {@code state} under {@code settings}, or null if it has no binding. */
  public @Nullable Role findBoundRole(SessionState state, Map<String, String> settings) {
    String name = settings.get(ClientSettings.ROLE);
    return name == null
        ? findInitialRole(state)
        : resolveBinding(settings.get(SessionState.ROLE_BINDING_KEY), name);
  }

  /** Returns the role that {@code RESET ROLE} restores, or null if it has no binding. */
  public @Nullable Role findInitialRole(SessionState state) {
    Map<String, String> defaults = state.defaults();
    return defaults == null
        ? null
        : resolveBinding(
            defaults.get(SessionState.ROLE_BINDING_KEY), state.findResetValue(ClientSettings.ROLE));
  }

  private @Nullable Role resolveBinding(@Nullable String binding, @Nullable String name) {
    if (binding == null || name == null || !binding.endsWith('\0' + name)) {
      return null;
    }
    Role role = rolesByReference.get(binding.substring(0, binding.indexOf('\0')));
    return role == null ? new Role(0, name) : role;
  }
}
