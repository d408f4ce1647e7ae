package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.writeset.Definitions;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The last schema change that has held each relation's {@code ACCESS EXCLUSIVE} lock. PostgreSQL
 * takes a snapshot before it waits for a lock. So a statement that gets the lock after such a
 * change combines the new definition with the old rows.
 */
public final class ExclusiveLockHistory {
  private static final int MAX_NAME_COUNT = 100_000;

  private static final String LIST_LOCKS =
      """
      SELECT relation::int8 FROM pg_lock_status()
      WHERE pid = lazyrep_pg_backend_pid() AND locktype = 'relation' AND mode = 'AccessExclusiveLock'
      """;

  /** By {@link Definitions#hashName}, as in {@code Analysis.definitions}. */
  private final Long2LongOpenHashMap versionsByName = new Long2LongOpenHashMap();

  private long latestVersion;

  /** It counts for every name. */
  private long evictedVersion;

  /** Must complete before the commit of {@code transaction}, which has changed {@code before}. */
  CompletableFuture<Void> recordLocks(BackendConnection transaction, Catalog before, long version) {
    return transaction
        .query(LIST_LOCKS)
        .thenAccept(
            result -> {
              if (versionsByName.size() >= MAX_NAME_COUNT) {
                versionsByName.clear();
                evictedVersion = latestVersion;
              }
              for (Row row : result.rows()) {
                TableName name = before.findName(row.getLong(0));
                if (name != null && !name.schema().equals("lazyrep_internal")) {
                  String rootName = before.findRootName(row.getLong(0));
                  Stream.of(name.toString(), rootName)
                      .filter(Objects::nonNull)
                      .forEach(text -> versionsByName.put(Definitions.hashName(text), version));
                }
              }
              latestVersion = version;
            });
  }

  /** Whether any schema change has followed {@code snapshotVersion}. */
  public boolean hasChangeAfter(long snapshotVersion) {
    return snapshotVersion < latestVersion;
  }

  /** Whether a change after {@code snapshotVersion} has locked one of {@code nameHashes}. */
  public boolean wasLockedAfter(long snapshotVersion, List<Long> nameHashes) {
    return nameHashes.stream()
        .anyMatch(
            name ->
                Math.max(versionsByName.get(name.longValue()), evictedVersion) > snapshotVersion);
  }
}
