package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.CertifierClient;
import io.lazyrep.core.certification.Verdict;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.dispatcher.cluster.Attempt;
import io.lazyrep.dispatcher.cluster.ClusterAccess;
import io.lazyrep.dispatcher.cluster.ClusterErrors;

/**
 * Submits one writeset, and ends with its verdict or with an unknown outcome, never with a guess.
 */
final class Certification implements Attempt.Listener {
  /** Gets exactly one call. */
  interface Listener {
    void onCommitted();

    void onAborted(Verdict.Aborted abort);

    /** {@code error} is 08007, or 57P03 if no certifier can have received the writeset. */
    void onUnresolved(SqlError error);
  }

  /** A large writeset gets more time, as if it were replicated at 10 MB/s. */
  private static final long TIMEOUT_NANOS_PER_BYTE = 100;

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Attempt attempt;
  private final TransactionId id;
  private final Listener listener;
  private final long deadlineNanos;
  private final CertifierClient.Submission submission;
  private final boolean awaitsVerdict;
  private boolean isCommitted;

  /** Submits {@code writeset}. An {@code attempt} that has not ended awaits the verdict. */
  Certification(
      ClusterAccess cluster,
      SessionContext session,
      Attempt attempt,
      TransactionId id,
      Writeset writeset,
      Listener listener) {
    this.cluster = cluster;
    this.session = session;
    this.attempt = attempt;
    this.id = id;
    this.listener = listener;
    awaitsVerdict = !attempt.hasEnded();
    deadlineNanos =
        cluster.getNanoTime()
            + cluster.timeouts().commitNanos()
            + writeset.changes().length * TIMEOUT_NANOS_PER_BYTE;
    submission =
        cluster
            .certifier()
            .certify(
                id,
                writeset,
                session.getId(),
                session.getLocks().getAdvisoryLocks(),
                this::onVerdict);
  }

  void check(long nowNanos) {
    if (nowNanos - deadlineNanos < 0) {
      return;
    }
    if (isCommitted) {
      commitWithoutSessionState();
    } else if (submission.abandon()) {
      reportUnknownOutcome();
    } else {
      attempt.abort();
      listener.onUnresolved(ClusterErrors.NO_QUORUM);
    }
  }

  /** Stops waiting, because the client has gone. */
  void abandon() {
    submission.abandon();
  }

  @Override
  public void onOutput(Attempt source, byte[] messages) {
    source.acknowledge(messages.length);
  }

  @Override
  public void onLockCall(Attempt source, LockCall call) {
    commitWithoutSessionState();
  }

  @Override
  public void onDone(Attempt source, byte[] messages, Completion completion) {
    if (completion.outcome() instanceof Outcome.Finished) {
      attempt.abort();
      listener.onCommitted();
    } else {
      commitWithoutSessionState();
    }
  }

  private void onVerdict(Verdict verdict) {
    if (verdict instanceof Verdict.Committed committed) {
      isCommitted = true;
      if (!awaitsVerdict) {
        listener.onCommitted();
      } else if (attempt.hasEnded()) {
        commitWithoutSessionState();
      } else {
        attempt.resolve(committed.version(), this);
      }
    } else if (verdict instanceof Verdict.Aborted abort) {
      attempt.abort();
      if (abort.cause() == Verdict.Cause.CONFLICT) {
        cluster.metrics().recordConflict(abort.table());
      } else if (abort.cause() == Verdict.Cause.LOCK_LOST && session.getLocks().hasSessionLocks()) {
        // On one server too, a session loses such a lock only together with its connection.
        session.setFatalError(SessionContext.createLossError("its advisory locks were revoked"));
      }
      listener.onAborted(abort);
    } else {
      reportUnknownOutcome();
    }
  }

  private void reportUnknownOutcome() {
    if (awaitsVerdict) {
      loseSessionState();
    }
    listener.onUnresolved(ClusterErrors.createUnknownOutcome(cluster.ids().format(id)));
  }

  private void commitWithoutSessionState() {
    loseSessionState();
    listener.onCommitted();
  }

  private void loseSessionState() {
    attempt.abort();
    session.setFatalError(
        SessionContext.createLossError(
            "its temporary tables or cursors on "
                + attempt.getReplica().getId()
                + " missed a commit"));
  }
}
