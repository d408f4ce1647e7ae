package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.dispatcher.routing.Attempt;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Submits one writeset, and ends with its verdict or with an unknown outcome, never with a guess.
 */
public final class Certification implements Attempt.Listener {
  /** Gets exactly one call. */
  interface Listener {
    void onCommitted();

    void onAborted(Verdict.Aborted abort);

    /**
     * The writeset should come from the home replica. Returns false, which does not count as the
     * call, if the transaction cannot run there.
     */
    boolean tryMoveHome(long requiredVersion);

    /** {@code error} is 08007, or another code if the transaction has certainly not committed. */
    void onUnresolved(SqlError error);
  }

  /** A large writeset gets more time, as if it were replicated at 10 MB/s. */
  private static final long TIMEOUT_NANOS_PER_BYTE = 100;

  /** A larger writeset is not submitted again and again while a fence is held. */
  private static final int MAX_RESUBMITTED_BYTES = 64 << 10;

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Attempt attempt;
  private final @Nullable TransactionId revealedId;
  private final Writeset writeset;
  private final boolean awaitsVerdict;

  private final RetryPolicy retryPolicy;
  private final Listener listener;
  private TransactionId id;
  private CertifierClient.@Nullable Submission submission;
  private long deadlineNanos;
  private long committedVersion;
  private boolean isCommitted;
  private boolean isCancelled;
  private boolean hasUnpinned;
  private boolean yieldsToHome;
  private @Nullable Cancellable abandonTimer;

  /**
   * Prepares the submission of what {@code attempt} has finished with. Without a writeset it
   * submits an empty one, which gives {@code revealedId} a verdict.
   */
  Certification(
      ClusterAccess cluster,
      SessionContext session,
      Attempt attempt,
      @Nullable TransactionId revealedId,
      Outcome.Finished finished,
      boolean yieldsToHome,
      RetryPolicy retryPolicy,
      Listener listener) {
    this.cluster = cluster;
    this.session = session;
    this.attempt = attempt;
    this.revealedId = revealedId;
    this.retryPolicy = retryPolicy;
    this.yieldsToHome = yieldsToHome;
    this.listener = listener;
    id = revealedId == null ? cluster.ids().createTransactionId() : revealedId;
    awaitsVerdict = finished.awaitsVerdict();
    writeset =
        finished.writeset() != null
            ? finished.writeset()
            : new Writeset(
                cluster.versions().getCommittedVersion(), false, List.of(), List.of(), new byte[0]);
  }

  void submit() {
    deadlineNanos =
        cluster.getNanoTime()
            + cluster.timeouts().commitNanos()
            + writeset.changes().length * TIMEOUT_NANOS_PER_BYTE;
    session.getLocks().getMonitor().addToCommitCount(1);
    attempt.setSubmitted(attempt.isAtHome() && !awaitsVerdict);
    submission =
        cluster
            .certifier()
            .certify(
                new Command.Certify(
                    id, writeset, session.getId(), session.getLocks().getAdvisoryLocks()),
                yieldsToHome,
                this::onVerdict);
  }

  void check(long nowNanos) {
    if (nowNanos - deadlineNanos < 0) {
      return;
    }
    attempt.setSubmitted(false);
    if (isCommitted) {
      commitWithoutSessionState();
    } else if (submission == null) {
      id = cluster.ids().createTransactionId();
      submit();
    } else if (submission.abandon()) {
      reportUnknownOutcome();
    } else {
      attempt.abort();
      listener.onUnresolved(ClusterErrors.NO_QUORUM);
    }
  }

  /** Whether the replica's own commit left no temporary object or held cursor. */
  boolean hasUnpinned() {
    return hasUnpinned;
  }

  /** Returns 0 unless it has committed. */
  long getCommittedVersion() {
    return committedVersion;
  }

  /** Ends a wait for a fence. A submitted writeset still gets its verdict. */
  void cancel() {
    isCancelled = true;
  }

  /** Follows the loss of the client. An attempt at home still gets its verdict. */
  void abandon() {
    CertifierClient.Submission pending = submission;
    if (pending != null && attempt.isAtHome() && !awaitsVerdict) {
      abandonTimer =
          cluster
              .scheduler()
              .schedule(
                  Duration.ofNanos(cluster.timeouts().commitNanos()),
                  () -> {
                    pending.abandon();
                    attempt.setSubmitted(false);
                    attempt.abort();
                  });
    } else if (pending != null) {
      pending.abandon();
    }
  }

  private void onRefused(Verdict.Aborted refusal) {
    session.getLocks().getMonitor().addToCommitCount(-1);
    if (!listener.tryMoveHome(refusal.retryVersion())) {
      yieldsToHome = false;
      id = cluster.ids().createTransactionId();
      submit();
    }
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
    if (completion.outcome() instanceof Outcome.Finished finished) {
      hasUnpinned = !finished.isPinned();
      attempt.abort();
      listener.onCommitted();
    } else {
      commitWithoutSessionState();
    }
  }

  private void onVerdict(Verdict verdict) {
    attempt.setSubmitted(false);
    if (verdict instanceof Verdict.Committed committed && attempt.isAtHome() && !awaitsVerdict) {
      cluster.metrics().recordHomeCommit();
      attempt.settle(committed.version());
    }
    if (abandonTimer != null) {
      abandonTimer.cancel();
      attempt.abort();
    } else if (verdict instanceof Verdict.Committed committed) {
      isCommitted = true;
      session.getLocks().onCommitted();
      committedVersion = committed.version();
      if (!awaitsVerdict) {
        listener.onCommitted();
      } else if (attempt.hasEnded()) {
        commitWithoutSessionState();
      } else {
        attempt.resolve(committed.version(), this);
      }
    } else if (yieldsToHome
        && verdict instanceof Verdict.Aborted refusal
        && refusal.cause() == Verdict.Cause.CONFLICT
        && refusal.table().isEmpty()) {
      onRefused(refusal);
    } else if (verdict instanceof Verdict.Aborted abort) {
      attempt.abort();
      session.getLocks().getMonitor().addToCommitCount(-1);
      if (abort.cause() == Verdict.Cause.LOCK_LOST) {
        // On one server too, a session loses a lock only together with its connection.
        session.getLocks().getMonitor().reportRevocation();
      } else if (abort.cause() == Verdict.Cause.FENCED) {
        onFenced(abort);
      } else {
        listener.onAborted(abort);
      }
    } else {
      reportUnknownOutcome();
    }
  }

  /** A fence is no conflict, so the same writeset can still pass under a new id once it is gone. */
  private void onFenced(Verdict.Aborted abort) {
    SqlError waitError =
        isCancelled ? ClusterErrors.CANCELED : retryPolicy.findExpiredTimeout(session);
    // The owner of that fence may be waiting for one of this session's.
    session.getLocks().releaseFences(() -> {});
    if (waitError != null) {
      listener.onUnresolved(waitError);
    } else if (revealedId != null
        || awaitsVerdict
        || writeset.changes().length > MAX_RESUBMITTED_BYTES) {
      listener.onAborted(abort);
    } else {
      submission = null;
      deadlineNanos = cluster.getNanoTime() + retryPolicy.recordWait().toNanos();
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
