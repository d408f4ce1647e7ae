package io.lazyrep.dispatcher.replay;

import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.transaction.HomePlacement;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;

/**
 * Decides whether one batch may run again. A first batch is <em>retried</em>: it simply starts in a
 * new attempt. A later one follows a <em>replay</em> of the earlier batches. Both need that the
 * client has seen nothing of the batch, and that its run has had no effect which outlives a
 * rollback.
 */
public final class Repeatability {
  private final SessionContext session;
  private final Transaction transaction;
  private final Batch batch;
  private final boolean finish;
  private final boolean isFirstBatch;
  private final boolean startedWithRepeatableState;
  private boolean hasIrreversibleCall;
  private boolean hasShownOutput;
  private boolean hasRunAgain;

  /** Create it before the first run of {@code batch}. */
  public Repeatability(
      SessionContext session, Transaction transaction, Batch batch, boolean finish) {
    this.session = session;
    this.transaction = transaction;
    this.batch = batch;
    this.finish = finish;
    isFirstBatch = !transaction.hasStarted();
    startedWithRepeatableState = !session.hasUnrepeatableState();
  }

  /**
   * Whether a replay can repeat the transaction. A pinned session's cursors do not roll back. No
   * replay follows an explicit lock, or a write that lockers can be waiting for, because a waiter
   * would get that lock in between.
   */
  public static boolean canReplay(SessionContext session, Transaction transaction) {
    ReplicaConnection pinned = session.getPinnedReplica();
    HomePlacement placement = transaction.findPlacement();
    return transaction.findAbortError() == null
        && !transaction.history.holdsExplicitLocks()
        // A replay that has begun has released the locks already.
        && (placement == null || transaction.awaitsReplay() || !placement.mayBlockLockers())
        && (pinned == null
            ? transaction.history.isRepeatable()
            : pinned.isServing() && transaction.history.isBeforeSnapshot());
  }

  /** Whether it is a first batch that may start again. */
  public boolean canRetry() {
    return isFirstBatch && startedWithRepeatableState && !hasIrreversibleCall && !hasShownOutput;
  }

  /** Whether it may run again on any replica, as a retry or after a replay. */
  public boolean canRunAgain() {
    if (isFirstBatch) {
      return canRetry();
    }
    return (batch.needsSnapshot() || finish)
        && !hasShownOutput
        && !hasIrreversibleCall
        && session.getPinnedReplica() == null
        && canReplay(session, transaction)
        && !transaction.history.hasTableLocks();
  }

  /** Whether it is a later batch whose transaction may continue in another attempt. */
  public boolean canReplaceAttempt() {
    return transaction.history.isBeforeSnapshot() ? canReplay(session, transaction) : canRunAgain();
  }

  /** Whether {@link #canRunAgain} holds, and the replay will probably give the same results. */
  public boolean canMove() {
    return canRunAgain() && !transaction.history.hasVolatileResult();
  }

  /** Whether it is a later batch whose transaction has an early snapshot, and can leave that. */
  public boolean canLeaveEarlySnapshot() {
    return !isFirstBatch
        && !hasShownOutput
        && transaction.getFreshness().isEarly()
        && canReplay(session, transaction);
  }

  /** Whether it may run again on a newer snapshot, once the caller has undone its lock calls. */
  public boolean canRenewSnapshot() {
    return !hasShownOutput
        && !session.hasUnrepeatableState()
        && transaction.history.isRepeatable()
        && (isFirstBatch || canReplay(session, transaction));
  }

  /** Whether a run of the batch has been discarded. */
  public boolean hasRunAgain() {
    return hasRunAgain;
  }

  public void recordDiscardedRun() {
    hasRunAgain = true;
  }

  /** Follows a call that a rollback does not undo, such as that of a session-level lock. */
  public void recordIrreversibleCall() {
    hasIrreversibleCall = true;
  }

  /** Follows output that the client sees before the end of the batch. */
  public void recordShownOutput() {
    hasShownOutput = true;
    transaction.history.discard();
  }
}
