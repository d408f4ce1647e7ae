package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Follows the statements of one transaction, to decide how its writeset is certified. */
interface StatementTracker {
  /**
   * Whether the server has ordered it with every writer and truncation of its tables, so that its
   * row locks need no keys and its snapshots no check.
   */
  default boolean reliesOnNativeLocks() {
    return false;
  }

  /** Must precede each run, except one that continues a {@code COPY}. */
  default void beginRun() {}

  /**
   * Must precede each statement.
   *
   * @param reach present if {@code facts} are opaque
   */
  void addStatement(
      StatementProfile profile, StatementFacts facts, CodeIndex.@Nullable Reach reach);

  /** Whether the current run at snapshot isolation can have reached a locking clause. */
  default boolean hasLockingClauseInRun() {
    return false;
  }

  /** Must directly precede the Execute of each {@code LOCK TABLE}. */
  default void beforeTableLock() {}

  /** Under the lease, it must follow the deferred triggers of the last run. */
  void enqueueFinalLocks();

  /** Lists the tables whose locks, from before its snapshot, have decided all their conflicts. */
  default TableSet listLeadingLocks() {
    return TableSet.NONE;
  }

  /** Must precede the Bind of each statement to {@code portal}. */
  default void addPortal(String portal, StatementProfile profile, StatementFacts facts) {}

  /** Must precede each Execute. */
  default void addExecution(String portal, int maxRows) {}

  default void removePortal(String portal) {}

  /** As {@link CapturedChanges#buildWriteset}, with the versions of the isolation level. */
  CompletableFuture<@Nullable Writeset> buildWriteset(
      CapturedChanges changes, long snapshotVersion);
}
