package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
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

  /** Creates the tracker of a transaction at READ COMMITTED. */
  StatementTracker createTracker(AnalysisContext context, PooledBackend backend);

  /** The agent has passed a run, which may still wait for its start. */
  default void beginRun() {}

  /** Follows the requests of the run, or a part of them, and precedes their flush. */
  default void onRequestsWritten() {}

  /** Precedes the statements that end the last run. */
  default void beginFinish() {}

  /** Follows the statements that end the last run, unless they roll back. */
  default void endFinish() {}

  /** The backend has sent an error, and may have released locks. */
  default void onError() {}

  /** Whether a part of a result may be passed on before the end of its run. */
  boolean acceptsOutput();

  /**
   * Follows the last reply of a run. Returns true if it has ended the transaction, or will run
   * {@code recheck} later.
   */
  boolean withholdResult(Runnable recheck);

  /** Returns the error that must replace the result of the run, or null. */
  default @Nullable SqlError findRunAbort() {
    return null;
  }

  /** Returns the outcome that lets the dispatcher commit without a further run, or null. */
  default Outcome.@Nullable Finished buildPreview() {
    return null;
  }

  /** Must directly follow the last reply of the last run. */
  CapturedChanges.VersionAssigner createVersionAssigner();

  /** Precedes each build of the writeset. */
  default void beginBuild(CapturedChanges changes) {}

  /** Returns a future of what must be certified for the built {@code writeset}, or of null. */
  default CompletableFuture<@Nullable Writeset> finishWriteset(@Nullable Writeset writeset) {
    return CompletableFuture.<@Nullable Writeset>completedFuture(writeset);
  }

  boolean canCommitInPlace(CapturedChanges changes);

  /** Precedes the build of a writeset that commits in place. Returns the assigner for the build. */
  CapturedChanges.VersionAssigner beginBuildWithLocks(
      CapturedChanges changes, CapturedChanges.VersionAssigner assigner);

  /** Returns what must be submitted for {@code writeset}, which commits in place. */
  Writeset offerWriteset(CapturedChanges changes, Writeset writeset);

  /** Runs {@code rollback} once the locks may end, although the writeset is not applied yet. */
  void releaseLocksEarly(CapturedChanges changes, Runnable rollback);

  /** Precedes the report of the last run. Returns whether the transaction stays open. */
  boolean awaitsCommit(Outcome outcome);

  /** See {@code EngineTransaction.listLockedTables}. */
  default TableSet listLockedTables() {
    return TableSet.NONE;
  }

  /** See {@code EngineTransaction.confirmLocks}. */
  default CompletableFuture<Void> confirmLocks() {
    return CompletableFuture.completedFuture(null);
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
  void onCertified(long version);

  default void onCancel() {}

  /**
   * Follows {@link #close} if a new transaction will repeat the run. Another close cancels that.
   */
  default void onSuspended() {}

  /** Precedes {@link #close} if the engine aborts the transaction. */
  default void onEngineAbort() {}

  /** Precedes {@link #close} if the agent aborts the transaction. */
  void onAgentAbort();

  default void setOutputPaused(boolean isPaused) {}

  /** Whether the backend's replies must be read, because its commit has been prepared. */
  boolean isPrepared();

  /** Precedes the release of the backend at the end of the transaction. */
  void close();
}
