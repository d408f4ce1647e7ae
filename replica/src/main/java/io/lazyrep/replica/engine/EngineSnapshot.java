package io.lazyrep.replica.engine;

import io.lazyrep.core.backup.TableChecksums;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The database at one version, while apply continues. */
public interface EngineSnapshot {
  /**
   * Returns a checksum of each table's rows by table name, and releases the snapshot. A checksum
   * does not depend on row order, object ids or session settings.
   */
  CompletableFuture<Map<String, String>> computeChecksums();

  /**
   * Like {@link #computeChecksums}, but may omit {@code excludedTables}, and reports the tables
   * that concurrent DDL affects instead of failing. The default suits a snapshot that includes the
   * schema.
   *
   * @param holdsLocks whether DDL waits for the whole scan of its table
   */
  default CompletableFuture<TableChecksums> computeRemainingChecksums(
      Set<String> excludedTables, boolean holdsLocks) {
    return computeChecksums().thenApply(TableChecksums::ofExact);
  }

  /** Releases the snapshot in any state. The default suits a snapshot that holds only memory. */
  default void release() {}
}
