package io.lazyrep.dispatcher.replay;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.TransactionHistory;
import io.lazyrep.dispatcher.plan.LeasePlacement;
import io.lazyrep.dispatcher.plan.ReplayResults;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives an open transaction a newer snapshot before its next batch, by a replay of its {@link
 * TransactionHistory} in another attempt. That is needed for its first query, after an advisory
 * lock whose previous holder committed later than the snapshot, for a lock of a table that has
 * changed since the snapshot, after a lost conflict, on the way to the home replica, and to move it
 * from an early snapshot (see {@link Freshness}).
 */
public final class TransactionReplay implements Attempt.Listener {
  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Transaction transaction;
  private final TransactionHistory history;
  private final BatchWaits waits;
  private final Runnable readyCallback;
  private final Consumer<SqlError> abortCallback;
  private Freshness freshness;
  private ReplayResults results;
  private @Nullable HedgedExecution hedgedExecution;
  private @Nullable ReplicaConnection avoidedReplica;
  private boolean isMove;

  /** Present for {@link #startReplacement}. */
  private @Nullable Runnable conflictCallback;

  private SqlError mismatchError = ClusterErrors.REPLAY_DIFFERS;

  /** Create it once the batch's barrier has returned, or for {@link #startMove}. */
  public TransactionReplay(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      BatchWaits waits,
      Runnable readyCallback,
      Consumer<SqlError> abortCallback) {
    this.cluster = cluster;
    this.session = session;
    this.transaction = transaction;
    this.waits = waits;
    this.readyCallback = readyCallback;
    this.abortCallback = abortCallback;
    history = transaction.history;
    results = new ReplayResults(history);
    freshness = session.createFreshness(false);
  }

  /** Whether {@code batch} of an open transaction needs a barrier, and then {@link #start}. */
  public static boolean isApplicable(Transaction transaction, Batch batch) {
    if (transaction.runsAtReadCommitted() || transaction.awaitsReplay()) {
      // The next statement takes a new snapshot anyway.
      return transaction.awaitsReplay();
    }
    return (transaction.history.isBeforeSnapshot() && !batch.isEmpty())
        || !batch.getTableLocks().tables().isEmpty()
        || missesLockHolder(transaction, batch);
  }

  /** The commit of an update counts as a query, because it runs the deferred triggers. */
  private static boolean missesLockHolder(Transaction transaction, Batch batch) {
    return transaction.getLockHolderVersion() > transaction.getSnapshotVersion()
        && (batch.takesSnapshot()
            || transaction.hasLostAttempt()
            || (batch.isEmpty() && transaction.isAdmitted()));
  }

  /** Replays the history if {@code batch} needs that. A callback can run inside this call. */
  public void start(Batch batch) {
    long snapshotVersion = transaction.getSnapshotVersion();
    boolean hasChangedTable =
        waits.getLockedTableVersions().values().stream()
            .anyMatch(version -> version > snapshotVersion);
    boolean isRequired = missesLockHolder(transaction, batch);
    boolean isUseful =
        (hasChangedTable && !history.hasVolatileResult())
            || (history.isBeforeSnapshot() && isOutdatedFor(batch));
    if ((isRequired || isUseful) && Repeatability.canReplay(session, transaction)) {
      // DDL can also succeed on the old snapshot, so that is kept until the replay has matched.
      if (isRequired || history.isBeforeSnapshot() || !history.hasOnlyQueries()) {
        transaction.getAttempt().abort();
      }
      waits.raiseMinimumVersion(transaction.getLockHolderVersion());
      startReplay();
    } else if (isRequired) {
      abortCallback.accept(ClusterErrors.STALE_LOCK_HOLDER);
    } else {
      if (transaction.getAttempt().isUnderLease() && history.isBeforeSnapshot()) {
        // The attempt has no snapshot yet, and takes it once the home has this version.
        waits.raiseMinimumVersion(cluster.versions().getCommittedVersion());
      }
      readyCallback.run();
    }
  }

  /** Replays the history at the version of the transaction's own barrier, or later. */
  public void startMove() {
    if (!Repeatability.canReplay(session, transaction)) {
      abortCallback.accept(ClusterErrors.STALE_UNDECLARED_TABLE);
      return;
    }
    cluster.metrics().recordMove();
    isMove = true;
    freshness = transaction.getFreshness();
    freshness.requireBarrier();
    // Its row locks would block the replay.
    transaction.getAttempt().abort();
    waits.renewStartDeadline();
    startReplay();
  }

  /**
   * Aborts the transaction's attempt, and replays the history at the latest known version.
   *
   * @param error ends the transaction if a result differs
   * @param onConflict runs instead of the other callbacks if the replay loses a conflict
   */
  public void startReplacement(SqlError error, Runnable onConflict) {
    cluster.metrics().recordMove();
    mismatchError = error;
    conflictCallback = onConflict;
    transaction.getAttempt().abort();
    waits.raiseMinimumVersion(transaction.getLockHolderVersion());
    waits.renewStartDeadline();
    startReplay();
  }

  private boolean isOutdatedFor(Batch batch) {
    long requiredVersion =
        batch.takesSnapshot()
            ? cluster.versions().getCommittedVersion()
            : cluster.versions().getSchemaVersion();
    return requiredVersion > transaction.getSnapshotVersion() || transaction.hasLostAttempt();
  }

  private void startReplay() {
    results = new ReplayResults(history);
    hedgedExecution =
        new HedgedExecution(
            cluster,
            session,
            transaction,
            freshness,
            history.createReplay(),
            false,
            waits.getMinimumVersion(),
            this);
    ReplicaConnection previous = transaction.getAttempt().getReplica();
    if ((isMove || conflictCallback != null)
        && avoidedReplica == null
        && previous.isServing()
        && transaction.getPlacement().findReplica() == null
        && !transaction.getPlacement().hasLostHome(null)) {
      // Another replica may return the same rows in another order.
      hedgedExecution.startOn(previous);
    } else {
      hedgedExecution.start(avoidedReplica);
    }
  }

  public void check(long nowNanos) {
    boolean isLate = waits.isLate(nowNanos);
    if (hedgedExecution != null) {
      hedgedExecution.check(nowNanos);
      if (isLate && !hedgedExecution.isProgressing(nowNanos)) {
        abortCallback.accept(ClusterErrors.NO_FRESH_REPLICA);
      }
    } else {
      startReplay();
    }
  }

  /** The attempts of the replay, or null between two tries. */
  public @Nullable HedgedExecution getHedgedExecution() {
    return hedgedExecution;
  }

  /** Aborts the replay, if one runs. */
  public void cancel() {
    if (hedgedExecution != null) {
      hedgedExecution.abort();
      hedgedExecution = null;
    }
  }

  @Override
  public void onOutput(Attempt source, byte[] messages) {
    if (!results.addOutput(source, messages)) {
      rejectReplay();
    }
  }

  @Override
  public void onQueued(Attempt source, boolean awaitsLock) {
    waits.limitQueueWait(source, awaitsLock);
  }

  @Override
  public void onLockCall(Attempt source, LockCall call) {
    if (!results.answerLockCall(source, call)) {
      rejectReplay();
    }
  }

  @Override
  public void onDone(Attempt source, byte[] messages, Completion completion) {
    if (conflictCallback != null
        && completion.outcome() instanceof Outcome.Failed failure
        && RetryPolicy.isConflict(failure)) {
      cancel();
      conflictCallback.run();
    } else if (completion.outcome() instanceof Outcome.LeaseRefused refused
        && transaction.getPlacement() instanceof LeasePlacement lease) {
      // The next check tries again.
      lease.recordRefusal(source, refused.reason());
      cancel();
    } else if (completion.outcome() instanceof Outcome.Aborted aborted) {
      // The next check tries again.
      hedgedExecution = null;
      avoidedReplica = source.getReplica();
      if (waits.isLate(cluster.getNanoTime())) {
        abortCallback.accept(aborted.error());
      }
    } else if (completion.outcome() instanceof Outcome.Open open
        && results.matchesHistory(messages)
        && !mayHaveOtherRole(source)
        && freshness.checkResult(source, history.createReplay(), completion.snapshotVersion())) {
      hedgedExecution = null;
      transaction.completeReplay(source, freshness);
      if (conflictCallback != null) {
        transaction.contention.recordMove(false);
      }

      transaction.setHasEffects(open.hasEffects());
      session.applyCompletion(source.getReplica(), completion);
      proceed();
    } else {
      rejectReplay();
    }
  }

  /** Whether a role that the history takes by its name can be another one in {@code replay}. */
  private boolean mayHaveOtherRole(Attempt replay) {
    long originalVersion =
        Math.max(transaction.getSnapshotVersion(), transaction.getAttempt().getStartVersion());
    // A change of roles is global. The scope of a change that no barrier has reported is unknown.
    boolean mayHaveGlobalChange =
        cluster.versions().getGlobalSchemaVersion() > originalVersion
            || replay.getReplica().getSchemaVersion()
                > Math.max(originalVersion, cluster.versions().getSchemaVersion());
    return mayHaveGlobalChange && history.mayAssignRole();
  }

  private void rejectReplay() {
    cancel();
    if (conflictCallback != null) {
      cluster.metrics().recordFailedMove();
      transaction.contention.recordMove(true);
    } else if (isMove) {
      cluster.metrics().recordFailedMove();
      freshness.recordFailedMove();
    }
    if (transaction.hasLostAttempt()) {
      abortCallback.accept(mismatchError);
    } else {
      proceed();
    }
  }

  private void proceed() {
    waits.renewStartDeadline();
    readyCallback.run();
  }
}
