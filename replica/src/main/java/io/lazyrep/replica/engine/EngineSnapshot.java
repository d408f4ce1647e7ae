package io.lazyrep.replica.engine;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The database at one version, while apply continues. */
public interface EngineSnapshot {
  /**
   * Returns a checksum of each table's rows by table name, and releases the snapshot. A checksum
   * does not depend on row order, object ids or session settings.
   */
  CompletableFuture<Map<String, String>> computeChecksums();

  /** Releases the snapshot unused. The default suits a snapshot that holds only memory. */
  default void release() {}
}
