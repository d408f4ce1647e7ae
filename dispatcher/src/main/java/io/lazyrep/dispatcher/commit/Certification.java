package io.lazyrep.dispatcher.commit;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.replay.RetryPolicy;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Submission} that the dispatcher itself sends to the certifier. */
public final class Certification implements Submission {
  /** Can also move the transaction. */
  public interface Listener extends Submission.Listener {

    /**
     * The writeset should come from the home replica. Returns false, which does not count as the
     * call, if the transaction cannot run there.
     */
    boolean tryMoveHome(long requiredVersion);
  }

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

  private boolean isCancelled;

  private boolean yieldsToHome;
  private @Nullable Cancellable abandonTimer;

  /**
   * Prepares the submission of what {@code attempt} has finished with. Without a writeset it
   * submits an empty one, which gives {@code revealedId} a verdict.
   */
  public Certification(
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

  @Override
  public long getTimeoutNanos() {
    return cluster.timeouts().computeCommitNanos(writeset.changes().length);
  }

  @Override
  public void submit() {
    if (!session.getCommits().tryAddSubmission(id)) {
      listener.onUnresolved(ClusterErrors.CANCELED);
      return;
    }
    deadlineNanos = cluster.getNanoTime() + getTimeoutNanos();
    attempt.setSubmitted(attempt.isAtHome() && !awaitsVerdict);
    submission =
        cluster
            .certifier()
            .certify(
                new Command.Certify(
                    id, writeset, session.getId(), session.getLocks().getAdvisoryLocks()),
                yieldsToHome,
                verdict -> session.getGuard().execute(() -> onVerdict(verdict)));
  }

  @Override
  public void check(long nowNanos) {
    if (nowNanos - deadlineNanos < 0) {
      return;
    }
    attempt.setSubmitted(false);
    if (submission == null) {
      id = cluster.ids().createTransactionId();
      submit();
    } else if (submission.abandon()) {
      reportUnknownOutcome(ClusterErrors.NO_QUORUM.message());
    } else {
      session.getCommits().removeSubmission(id);
      attempt.abort();
      listener.onUnresolved(ClusterErrors.NO_QUORUM);
    }
  }

  @Override
  public long getCommittedVersion() {
    return committedVersion;
  }

  /** Ends a wait for a fence. A submitted writeset still gets its verdict. */
  @Override
  public void cancel() {
    isCancelled = true;
  }

  /** Follows the loss of the client. An attempt at home still gets its verdict. */
  @Override
  public void abandon() {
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
    session.getCommits().removeSubmission(id);
    if (!listener.tryMoveHome(refusal.retryVersion())) {
      yieldsToHome = false;
      id = cluster.ids().createTransactionId();
      submit();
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
      session.getLocks().onCommitted();
      committedVersion = committed.version();
      listener.onCommitted();
    } else if (yieldsToHome
        && verdict instanceof Verdict.Aborted refusal
        && refusal.cause() == Verdict.Cause.CONFLICT
        && refusal.table().isEmpty()) {
      onRefused(refusal);
    } else if (verdict instanceof Verdict.Aborted abort) {
      attempt.abort();
      session.getCommits().removeSubmission(id);
      if (abort.cause() == Verdict.Cause.LOCK_LOST) {
        // On one server too, a session loses a lock only together with its connection.
        session.getLocks().getMonitor().reportRevocation();
      } else if (abort.cause() == Verdict.Cause.FENCED) {
        onFenced(abort);
      } else {
        listener.onAborted(abort);
      }
    } else {
      reportUnknownOutcome("it is older than the certifiers' record of outcomes");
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

  private void reportUnknownOutcome(String cause) {
    if (awaitsVerdict) {
      session.recordMissedCommit(attempt.getReplica());
    }
    listener.onUnresolved(SqlError.of(SqlError.TRANSACTION_RESOLUTION_UNKNOWN, cause));
  }
}
