package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.writeset.CommittedWriteset;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The indexes that this replica builds outside the log. The catalog lacks their constraints. */
public interface PendingIndexes {
  PendingIndexes NONE = new PendingIndexes() {};

  /** Whether a table of {@code batch} may have a unique one, on which workers could deadlock. */
  default boolean hasUniqueIndex(List<CommittedWriteset> batch) {
    return false;
  }

  /** The memberships of a transaction whose first write follows. The list is immutable. */
  default List<IndexMembership> getMemberships() {
    return List.of();
  }

  /**
   * Rises after each concurrent {@code REINDEX}, and is -1 between the end of its build and that of
   * its cleanup. Local DDL can then meet an unfinished, replaced or renumbered index.
   */
  default long getReindexEpoch() {
    return 0;
  }

  /** Gives all of them up. The future completes once no backend builds one. */
  default CompletableFuture<Void> stopBuilds() {
    return CompletableFuture.completedFuture(null);
  }
}
