package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.cluster.Attempt;
import io.lazyrep.dispatcher.cluster.ClusterAccess;
import io.lazyrep.dispatcher.lock.LockMode;
import io.lazyrep.dispatcher.lock.SessionLocks;
import io.lazyrep.dispatcher.lock.WaitLimit;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the advisory lock calls of one batch.
 *
 * <p>If the batch can run again, it waits for a busy lock without an attempt and restarts with the
 * lock held. It then occupies no engine connection, and its snapshot includes the commit of the
 * previous owner. A transaction that starts with nothing but a lock request gets such a snapshot
 * also if the lock was free at once, or was refused before.
 */
final class LockCallHandler implements Cancellable {
  /** The execution whose statement made the call. */
  interface Caller {
    boolean canRetry();

    /** Whether the batch starts an interactive transaction and only requests a lock. */
    boolean opensWithLock();

    /** A session-level call cannot be undone. */
    void forbidRetry();

    /** Aborts the attempt until {@link #restart} or {@link #fail}. */
    void suspend();

    void restart();

    void fail(SqlError error);
  }

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final SessionLocks locks;

  private final Caller caller;
  private final Set<LockMode> reservedSessionLocks = new HashSet<>();
  private Cancellable pending = () -> {};
  private @Nullable SqlError waitError;
  private boolean hasRestarted;
  private boolean wasRefused;

  LockCallHandler(ClusterAccess cluster, SessionContext session, Caller caller) {
    this.cluster = cluster;
    this.session = session;

    this.caller = caller;
    locks = session.getLocks();
  }

  void handleCall(Attempt attempt, LockCall call) {
    if (call instanceof LockCall.Acquire acquire) {
      tryAcquire(attempt, acquire);
      return;
    }
    if (call instanceof LockCall.Claim) {
      attempt.answerLockCall(true);
      return;
    }
    caller.forbidRetry();
    if (call instanceof LockCall.Release release) {
      locks.releaseOnce(new LockMode(release.name(), release.shared()), attempt::answerLockCall);
    } else {
      locks.releaseSessionLocks(() -> attempt.answerLockCall(true));
    }
  }

  /** The error that the engine's 57014 stands for, if this handler cancelled the statement. */
  @Nullable SqlError getWaitError() {
    return waitError;
  }

  /** Whether the batch has had no effect, so that its transaction needs no snapshot yet. */
  boolean hasOnlyFailedToLock() {
    return wasRefused && caller.opensWithLock();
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
                wasRefused = true;
                attempt.answerLockCall(false);
              }
            });
  }

  private void awaitLock(Attempt attempt, LockCall.Acquire call) {
    // The certifier finds cycles of cluster-wide locks, and the engine those with its own locks.
    WaitLimit limit = LockLimits.create(cluster, session, attempt.getSentNanos(), false);
    if (!caller.canRetry()) {
      pending = acquire(attempt, call, limit, error -> cancelStatement(attempt, error));
      return;
    }
    LockMode lock = new LockMode(call.name(), call.shared());
    if (!call.transactionLevel()) {
      reservedSessionLocks.add(lock);
    }
    hasRestarted = true;
    caller.suspend();
    pending =
        locks.acquire(lock, SessionLocks.Scope.TRANSACTION, limit, caller::restart, caller::fail);
  }

  private Cancellable acquire(
      Attempt attempt,
      LockCall.Acquire call,
      @Nullable WaitLimit limit,
      Consumer<SqlError> errorCallback) {
    LockMode lock = new LockMode(call.name(), call.shared());
    return locks.acquire(
        lock,
        call.transactionLevel() ? SessionLocks.Scope.TRANSACTION : SessionLocks.Scope.SESSION,
        limit,
        () -> {
          if (!call.transactionLevel()) {
            caller.forbidRetry();
            if (reservedSessionLocks.remove(lock)) {
              locks.removeTransactionScope(lock);
            }
          }
          wasRefused = false;
          if (!hasRestarted && caller.opensWithLock() && caller.canRetry()) {
            hasRestarted = true;
            caller.suspend();
            caller.restart();
          } else {
            attempt.answerLockCall(true);
          }
        },
        errorCallback);
  }

  private void cancelStatement(Attempt attempt, SqlError error) {
    waitError = error;
    caller.forbidRetry();
    attempt.cancel();
  }
}
