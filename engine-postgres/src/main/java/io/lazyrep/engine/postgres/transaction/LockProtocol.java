package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes the native locks of one transaction hold for the whole cluster. It decides when a result
 * may be released, and how the locks last until the commit is visible.
 */
interface LockProtocol {
  /** Whether the transaction keeps its locks after its last run, for a commit in place. */
  boolean isAtHome();

  /** Whether the lock of any table holds for the whole cluster. */
  default boolean leasesAllTables() {
    return false;
  }

  /** Creates the tracker of a transaction at READ COMMITTED. */
  StatementTracker createTracker(PooledBackend backend);

  /** The agent has passed a run. Returns a future of the time at which it may start, or null. */
  default @Nullable CompletableFuture<Void> beginRun() {
    return null;
  }

  /** Whether the run that is about to be sent gets a {@link RunSavepoint}. */
  default boolean needsSavepoint() {
    return false;
  }

  /** See {@code Borrower.tryUndoRun}. */
  default boolean tryUndoRun() {
    return false;
  }

  /** Follows the statements that end the last run, unless they roll back. */
  default void endFinish() {}

  /** Whether a part of a result may be passed on before the end of its run. */
  boolean acceptsOutput();

  /**
   * Follows the last reply of a run. Returns true if it has ended the transaction, or will run
   * {@code recheck} later.
   */
  boolean withholdResult(Runnable recheck);

  /** Returns the outcome that lets the dispatcher commit without a further run, or null. */
  default Outcome.@Nullable Finished buildPreview() {
    return null;
  }

  /** Precedes each build of the writeset. */
  default void beginBuild(CapturedChanges changes) {}

  /** Returns a future of what must be certified for the built {@code writeset}, or of null. */
  default CompletableFuture<@Nullable Writeset> finishWriteset(@Nullable Writeset writeset) {
    return CompletableFuture.<@Nullable Writeset>completedFuture(writeset);
  }

  default boolean canCommitInPlace(CapturedChanges changes) {
    return false;
  }

  /** Precedes the build of a writeset that commits in place. */
  default void beginBuildWithLocks(CapturedChanges changes) {}

  /** Returns what must be submitted for {@code writeset}, which commits in place. */
  default Writeset offerWriteset(CapturedChanges changes, Writeset writeset) {
    return writeset;
  }

  /** Runs {@code rollback} once the locks may end, although the writeset is not applied yet. */
  void releaseLocksEarly(Runnable rollback);

  /** Precedes the report of the last run. Returns whether the transaction stays open. */
  default boolean awaitsCommit(Outcome outcome) {
    return false;
  }

  /** See {@code EngineTransaction.listLockedTables}. */
  default TableSet listLockedTables() {
    return TableSet.NONE;
  }

  /** See {@code EngineTransaction.confirmLocks}. */
  default CompletableFuture<Void> confirmLocks() {
    return CompletableFuture.completedFuture(null);
  }

  /** See {@code EngineTransaction.confirmFinish}. */
  default CompletableFuture<Void> confirmFinish() {
    return confirmLocks();
  }

  /** See {@code EngineTransaction.hasLostLocks}. */
  default boolean hasLostLocks() {
    return false;
  }

  /** See {@code EngineTransaction.prepareCommit}. */
  default void prepareCommit() {}

  /** Takes the {@code result} of the backend's commit, and returns the future to use instead. */
  default CompletableFuture<Void> watchCommit(CompletableFuture<Void> result) {
    return result;
  }

  /** See {@code Borrower.isCommitPending}. */
  default boolean isCommitPending() {
    return false;
  }

  /** Returns true if the engine must not abort the transaction with {@code error} now. */
  default boolean deferAbort(SqlError error) {
    return false;
  }

  /** The transaction has been certified as {@code version}. */
  default void onCertified(long version) {}

  /**
   * Follows {@link #close} if a new transaction will repeat the run. Another close cancels that.
   */
  default void onSuspended() {}

  /** Precedes {@link #close} if the agent aborts the transaction. */
  default void onAgentAbort() {}

  /** Whether the backend's replies must be read, because its commit has been prepared. */
  default boolean isPrepared() {
    return false;
  }

  /** Precedes the release of the backend at the end of the transaction. */
  default void close() {}
}
