package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.TimeoutSettings;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.lock.SessionLocks;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.LockMode;
import io.lazyrep.dispatcher.model.SessionGuard;
import io.lazyrep.dispatcher.model.TransactionHistory;
import io.lazyrep.dispatcher.model.WaitLimit;
import io.lazyrep.dispatcher.replay.Repeatability;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.LockLimits;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the advisory lock calls of one batch.
 *
 * <p>If the batch can run again, it waits for a busy lock without an attempt and restarts with the
 * lock held. It then occupies no engine connection, and its snapshot includes the commit of the
 * previous holder. It also restarts if the lock is free, but its snapshot lacks such a commit.
 */
final class LockCallHandler implements Cancellable {
  /** The execution whose statement made the call. */
  interface Caller {

    /** Aborts the attempt until {@link #restart} or {@link #fail}. */
    void suspend();

    void restart();

    void fail(SqlError error);
  }

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final SessionLocks locks;
  private final Transaction transaction;
  private final Batch batch;
  private final Repeatability repeatability;
  private final Caller caller;
  private final Set<LockMode> reservedSessionLocks = new HashSet<>();

  /** The calls of {@link #callingAttempt} so far. */
  private final List<TransactionHistory.LockResult> results = new ArrayList<>();

  /** The lock whose lock_timeout has expired while the batch was suspended. */
  private @Nullable LockMode expiredLock;

  private @Nullable Attempt callingAttempt;
  private Cancellable pending = () -> {};

  LockCallHandler(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Batch batch,
      Repeatability repeatability,
      Caller caller) {
    this.cluster = cluster;
    this.session = session;
    this.transaction = transaction;
    this.batch = batch;
    this.repeatability = repeatability;
    this.caller = caller;
    locks = session.getLocks();
  }

  void handleCall(Attempt attempt, LockCall call) {
    if (attempt != callingAttempt) {
      callingAttempt = attempt;
      results.clear();
    }
    if (call instanceof LockCall.Acquire acquire) {
      tryAcquire(attempt, acquire);
      return;
    }
    if (call instanceof LockCall.CheckCertification) {
      attempt.answerLockCall(transaction.getRevealedId() != null);
      return;
    }
    if (call instanceof LockCall.Claim claim) {
      if (claim.isIrreversible()) {
        repeatability.recordIrreversibleCall();
        transaction.history.discard();
      }
      attempt.answerLockCall(true);
      return;
    }
    repeatability.recordIrreversibleCall();
    if (call instanceof LockCall.Release release) {
      pending =
          locks.releaseOnce(
              new LockMode(release.name(), release.shared()),
              wasHeld -> {
                if (wasHeld) {
                  forbidReplayWithoutLock();
                }
                answerCall(attempt, call, wasHeld);
              });
    } else {
      if (locks.hasSessionLocks()) {
        forbidReplayWithoutLock();
      }
      pending = locks.releaseSessionLocks(() -> answerCall(attempt, call, true));
    }
  }

  /** A replay takes no lock, so it would repeat the queries beside the next holder. */
  private void forbidReplayWithoutLock() {
    if (mayHaveQueries()) {
      transaction.history.discard();
    }
  }

  /** Whether the transaction can run a query or a trigger until the end of this batch. */
  private boolean mayHaveQueries() {
    return !onlyCallsLocks() || !transaction.history.isBeforeSnapshot();
  }

  private boolean onlyCallsLocks() {
    return batch.getStatementCount() > 0 && !batch.takesSnapshot();
  }

  List<TransactionHistory.LockResult> getResults(Attempt attempt) {
    return attempt == callingAttempt ? results : List.of();
  }

  @Override
  public void cancel() {
    pending.cancel();
  }

  private void tryAcquire(Attempt attempt, LockCall.Acquire call) {
    pending =
        acquire(
            attempt,
            call,
            WaitLimit.ofNoWait(cluster.getNanoTime()),
            error -> {
              if (!error.sqlState().equals(WaitLimit.LOCK_NOT_AVAILABLE)) {
                cancelStatement(attempt, error);
              } else if (call.waits()) {
                awaitLock(attempt, call);
              } else {
                answerCall(attempt, call, false);
              }
            });
  }

  private void awaitLock(Attempt attempt, LockCall.Acquire call) {
    LockMode lock = new LockMode(call.name(), call.shared());
    if (lock.equals(expiredLock)) {
      reportLockTimeout(attempt, call);
      return;
    }
    TimeoutSettings tracked = session.getTimeoutSettings();
    // The backend reads statement_timeout once, when the statement starts. If a function of an
    // earlier statement can have changed it, only the backend knows when its timer expires.
    boolean isLimitKnown =
        (repeatability.canRetry() && batch.onlySetsBeforeLastExecution())
            || LockLimits.parseNanos(tracked.statement())
                == LockLimits.parseNanos(call.timeouts().statement());
    WaitLimit limit =
        WaitLimit.findEarlier(
            LockLimits.findLockLimit(call.timeouts(), cluster.getNanoTime()),
            WaitLimit.findEarlier(
                LockLimits.findTransactionLimit(session, call.timeouts(), cluster.getNanoTime()),
                isLimitKnown
                    ? LockLimits.findStatementLimit(session, attempt.getSentNanos())
                    : null));
    if (!repeatability.canRetry() || !isLimitKnown) {
      pending =
          acquire(
              attempt,
              call,
              limit,
              error -> {
                if (error.sqlState().equals(WaitLimit.LOCK_NOT_AVAILABLE)) {
                  reportLockTimeout(attempt, call);
                } else {
                  cancelStatement(attempt, error);
                }
              });
      return;
    }
    caller.suspend();
    pending =
        locks.acquire(
            lock,
            SessionLocks.Scope.TRANSACTION,
            limit,
            version -> {
              if (!call.transactionLevel()) {
                reservedSessionLocks.add(lock);
              }
              transaction.raiseLockHolderVersion(version);
              caller.restart();
            },
            error -> {
              if (error.sqlState().equals(WaitLimit.LOCK_NOT_AVAILABLE) && expiredLock == null) {
                expiredLock = lock;
                caller.restart();
              } else {
                caller.fail(error);
              }
            });
  }

  /** The backend raises the error, so that a routine can catch it. */
  private void reportLockTimeout(Attempt attempt, LockCall.Acquire call) {
    expiredLock = null;
    repeatability.recordIrreversibleCall();
    answerCall(attempt, call, false);
  }

  private Cancellable acquire(
      Attempt attempt,
      LockCall.Acquire call,
      @Nullable WaitLimit limit,
      Consumer<SqlError> errorCallback) {
    LockMode lock = new LockMode(call.name(), call.shared());
    boolean wasHeld = locks.isHeld(lock);
    return locks.acquire(
        lock,
        call.transactionLevel() ? SessionLocks.Scope.TRANSACTION : SessionLocks.Scope.SESSION,
        limit,
        version -> {
          if (!call.transactionLevel() && reservedSessionLocks.remove(lock)) {
            locks.removeTransactionScope(lock);
          }
          results.add(new TransactionHistory.LockResult(call, true));
          onGranted(attempt, call, version, wasHeld);
        },
        errorCallback);
  }

  /** A batch that only calls lock functions leaves a newer snapshot to the next query. */
  private void onGranted(
      Attempt attempt, LockCall.Acquire call, long holderVersion, boolean wasHeld) {
    transaction.raiseLockHolderVersion(holderVersion);
    long snapshotVersion = Math.max(attempt.getStartVersion(), transaction.getSnapshotVersion());
    if (holderVersion <= snapshotVersion || onlyCallsLocks() || attempt.isReadCommitted()) {
      if (!call.transactionLevel()) {
        repeatability.recordIrreversibleCall();
      }
      if (attempt.isReadCommitted() && !wasHeld && mayHaveQueries()) {
        grantAfterBarrier(attempt);
      } else {
        attempt.grantLock(attempt.isReadCommitted() ? holderVersion : 0);
      }
    } else if (undoSessionLocks() && repeatability.canRenewSnapshot()) {
      caller.suspend();
      caller.restart();
    } else {
      caller.fail(ClusterErrors.STALE_LOCK_HOLDER);
    }
  }

  /** The previous holder can have committed in another session, after the barrier of the batch. */
  private void grantAfterBarrier(Attempt attempt) {
    SessionGuard guard = session.getGuard();
    pending =
        cluster
            .barriers()
            .awaitWithin(
                Duration.ofNanos(cluster.timeouts().startNanos()),
                guard.wrapCallback(
                    () -> attempt.grantLock(cluster.versions().getCommittedVersion())),
                guard.wrapCallback(() -> cancelStatement(attempt, ClusterErrors.NO_QUORUM)));
  }

  /** Returns false, and undoes only the last call, if the batch has released a lock. */
  private boolean undoSessionLocks() {
    boolean hasReleased =
        results.stream().anyMatch(result -> !(result.call() instanceof LockCall.Acquire));
    for (TransactionHistory.LockResult result :
        results.subList(hasReleased ? results.size() - 1 : 0, results.size())) {
      if (result.result() && result.call() instanceof LockCall.Acquire call) {
        LockMode lock = new LockMode(call.name(), call.shared());
        if (!call.transactionLevel() && locks.moveToTransactionScope(lock)) {
          reservedSessionLocks.add(lock);
        }
      }
    }
    return !hasReleased;
  }

  private void answerCall(Attempt attempt, LockCall call, boolean result) {
    results.add(new TransactionHistory.LockResult(call, result));
    attempt.answerLockCall(result);
  }

  private void cancelStatement(Attempt attempt, SqlError error) {
    repeatability.recordIrreversibleCall();
    attempt.cancelWith(error);
  }
}
