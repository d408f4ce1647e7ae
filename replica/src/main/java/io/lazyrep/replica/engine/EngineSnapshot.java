package io.lazyrep.replica.engine;

import io.lazyrep.core.backup.ChecksumPlan;
import io.lazyrep.core.backup.TableChecksums;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The database at one version, while apply continues. */
public interface EngineSnapshot {
  /**
   * Returns a checksum of each table's rows by table name, and releases the snapshot. A checksum
   * does not depend on row order, object ids or session settings.
   */
  CompletableFuture<Map<String, String>> computeChecksums();

  /**
   * Like {@link #computeChecksums}, but may read only the part that {@code plan} describes, and
   * reports the tables that concurrent DDL affects instead of failing. The default suits a snapshot
   * in memory that includes the schema.
   */
  default CompletableFuture<TableChecksums> computeRemainingChecksums(ChecksumPlan plan) {
    return computeChecksums().thenApply(TableChecksums::ofExact);
  }

  /** Releases the snapshot in any state. The default suits a snapshot that holds only memory. */
  default void release() {}
}
