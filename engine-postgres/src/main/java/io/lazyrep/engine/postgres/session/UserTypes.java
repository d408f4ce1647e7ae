package io.lazyrep.engine.postgres.session;

import io.lazyrep.core.execution.Signature.UserType;
import io.lazyrep.engine.postgres.catalog.RelationChanges;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.OidArrays;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The committed user-defined types of this replica. It recognizes a type that another replica has
 * described under another id, and tells it from a new type of the same name.
 */
public final class UserTypes {
  private static final int FIRST_USER_TYPE_ID = 16_384;
  private static final String LIST_TYPES =
      """
      SELECT t.oid::int8, format('%I.%I', nspname, typname)
      FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
      WHERE NOT starts_with(nspname, 'pg_temp_') AND t.oid
      """;

  /** {@code creationVersion} is 0 for a type that existed when the engine started. */
  private record Entry(String name, long creationVersion) {}

  private Map<Integer, Entry> entries = new HashMap<>();
  private long loadedVersion = -1;

  public static boolean isUserType(int typeId) {
    return Integer.compareUnsigned(typeId, FIRST_USER_TYPE_ID) >= 0;
  }

  /** Reads the types of {@code version}, at the start and after each schema change. */
  public CompletableFuture<Void> reload(BackendConnection connection, long version) {
    return connection
        .query(LIST_TYPES + ">= 16384")
        .thenAccept(result -> entries = readEntries(result, version));
  }

  /** Like {@link #reload}, after a confined change. It adds its query to the segment. */
  public CompletableFuture<Void> enqueueUpdate(
      BackendConnection connection, RelationChanges changes, long version) {
    return connection
        .enqueue(LIST_TYPES + "= ANY ($1::oid[])", OidArrays.format(changes.listTypes()))
        .thenAccept(
            result -> {
              changes.listDroppedTypes().forEach(oid -> entries.remove(oid.intValue()));
              entries.putAll(readEntries(result, version));
            });
  }

  private Map<Integer, Entry> readEntries(QueryResult result, long version) {
    long newTypeVersion = loadedVersion < 0 ? 0 : version;
    loadedVersion = version;
    Map<Integer, Entry> loaded = new HashMap<>();
    for (Row row : result.rows()) {
      int typeId = (int) row.getLong(0);
      Entry known = entries.get(typeId);
      long creationVersion = known == null ? newTypeVersion : known.creationVersion();
      loaded.put(typeId, new Entry(row.getString(1), creationVersion));
    }
    return loaded;
  }

  public UserType describeType(int typeId) {
    Entry entry = entries.get(typeId);
    return new UserType(typeId, entry == null ? "" : entry.name(), loadedVersion);
  }

  /** Whether {@code typeId} is this replica's id of {@code expected}. */
  public boolean isSameType(UserType expected, int typeId) {
    Entry entry = entries.get(typeId);
    boolean hasSameId = typeId == expected.id();
    if (entry == null) {
      return hasSameId;
    }
    boolean isNewer = entry.creationVersion() > expected.schemaVersion();
    if (expected.name().isEmpty()) {
      // A type can get another id when the transaction that has created it commits.
      return hasSameId || isNewer;
    }
    boolean hasSameName = entry.name().equals(expected.name());
    return isNewer ? hasSameId && hasSameName : hasSameId || hasSameName;
  }
}
