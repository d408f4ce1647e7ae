package io.lazyrep.dispatcher.commit;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.LeaseTracker;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Submission} that the home sends, so that a paused dispatcher leaves no commit pending
 * there. If the home does not reply, the certifier resolves the transaction id.
 *
 * <p>Requests at home take no barrier for leased tables. So a commit is reported only once it is
 * visible at home, or its epoch has ended.
 */
public final class HomeSubmission implements Submission, Attempt.VerdictListener {
  /** Can also get this call instead of the others. */
  public interface Listener extends Submission.Listener {
    /** The writeset can never commit. {@code outcome} is Aborted or LeaseRefused. */
    void onNotSubmitted(Attempt source, Outcome outcome);
  }

  private enum State {
    AWAITING_HOME,
    RESOLVING,
    /** It has committed, and the home may still serve requests without it. */
    AWAITING_VISIBILITY,
    ENDED
  }

  private static final long SLOW_VERDICT_NANOS = 200_000_000;

  private final ClusterAccess cluster;
  private final LeaseTracker leases;
  private final SessionContext session;
  private final Attempt attempt;
  private final TransactionId id;
  private final boolean awaitsLocalCommit;

  /** False if the commit itself can occupy the applier of a healthy home. */
  private final boolean isQuickToApply;

  private final long timeoutNanos;
  private final Listener listener;
  private State state = State.AWAITING_HOME;
  private long deadlineNanos;
  private long committedVersion;
  private @Nullable Cancellable request;

  /** {@code finished} must have a writeset. */
  public HomeSubmission(
      ClusterAccess cluster,
      LeaseTracker leases,
      SessionContext session,
      Attempt attempt,
      @Nullable TransactionId revealedId,
      Outcome.Finished finished,
      Listener listener) {
    this.cluster = cluster;
    this.leases = leases;
    this.session = session;
    this.attempt = attempt;
    this.listener = listener;
    id = revealedId == null ? cluster.ids().createTransactionId() : revealedId;
    awaitsLocalCommit = finished.awaitsVerdict();
    Writeset writeset = Objects.requireNonNull(finished.writeset());
    isQuickToApply = !awaitsLocalCommit && !writeset.changesSchema();
    timeoutNanos = cluster.timeouts().computeCommitNanos(writeset.changes().length);
  }

  @Override
  public void submit() {
    if (attempt.hasEnded()) {
      onNotSubmitted(new Outcome.Aborted(ClusterErrors.HOME_CHANGED));
    } else if (session.getCommits().tryAddSubmission(id)) {
      deadlineNanos = cluster.getNanoTime() + timeoutNanos;
      attempt.submit(id, session.getLocks().getAdvisoryLocks(), this);
    } else {
      end();
      listener.onUnresolved(ClusterErrors.CANCELED);
    }
  }

  @Override
  public void check(long nowNanos) {
    if (nowNanos - deadlineNanos >= 0) {
      reportUnknownOutcome(ClusterErrors.NO_QUORUM.message());
    } else if (state == State.AWAITING_HOME
        && attempt.hasTimedOut(nowNanos, cluster.timeouts().replicaNanos(), 0)) {
      attempt.fail(attempt.getReplica().createFailureError());
    } else if (state == State.AWAITING_HOME
        && (isQuickToApply || !attempt.getReplica().hasLeaderContact())
        && nowNanos - attempt.getSentNanos() > SLOW_VERDICT_NANOS) {
      // A home that has stopped applying still sends heartbeats. Only barriers show its lag.
      requestEpoch();
    } else if (state == State.AWAITING_VISIBILITY) {
      awaitVisibility();
    }
  }

  @Override
  public void abandon() {
    end();
  }

  @Override
  public long getCommittedVersion() {
    return committedVersion;
  }

  @Override
  public long getTimeoutNanos() {
    return timeoutNanos;
  }

  @Override
  public void onVerdict(Verdict verdict) {
    if (verdict instanceof Verdict.Committed committed) {
      committedVersion = committed.version();
      if (state == State.RESOLVING) {
        state = State.AWAITING_VISIBILITY;
        request = null;
        awaitVisibility();
      } else {
        reportCommit();
      }
    } else if (verdict instanceof Verdict.Aborted abort) {
      reportAbort(abort);
    } else {
      reportUnknownOutcome("it is older than the certifiers' record of outcomes");
    }
  }

  @Override
  public void onNotSubmitted(Outcome outcome) {
    end();
    session.getCommits().removeSubmission(id);
    listener.onNotSubmitted(attempt, outcome);
  }

  @Override
  public void onHomeLost() {
    cancelRequest();
    state = State.RESOLVING;
    request =
        cluster
            .certifier()
            .resolve(id, verdict -> session.getGuard().execute(() -> onVerdict(verdict)));
  }

  private void awaitVisibility() {
    ReplicaConnection home = attempt.getReplica();
    if (leases.getLease().epoch() > attempt.getEpoch()
        || home.getAppliedVersion() >= committedVersion) {
      reportCommit();
    } else {
      requestEpoch();
    }
  }

  /** The next check repeats this, until the home has replied or has been replaced. */
  private void requestEpoch() {
    if (request == null) {
      Runnable requestBarrier = () -> request = cluster.barriers().await(() -> request = null);
      if (leases.findVerifiedHome() == null) {
        request = leases.acquireHome(null, requestBarrier);
      } else {
        requestBarrier.run();
      }
    }
  }

  private void reportCommit() {
    end();
    cluster.metrics().recordHomeCommit();
    session.getLocks().onCommitted();
    listener.onCommitted();
  }

  private void reportAbort(Verdict.Aborted abort) {
    if (abort.cause() == Verdict.Cause.EPOCH_ENDED) {
      onNotSubmitted(new Outcome.LeaseRefused(Outcome.LeaseRefused.Reason.NOT_HOME));
    } else if (abort.cause() == Verdict.Cause.RESOLVED && state == State.RESOLVING) {
      onNotSubmitted(attempt.getReplica().createFailure().outcome());
    } else {
      end();
      session.getCommits().removeSubmission(id);
      if (abort.cause() == Verdict.Cause.LOCK_LOST) {
        // On one server too, a session loses a lock only together with its connection.
        session.getLocks().getMonitor().reportRevocation();
      } else {
        listener.onAborted(abort);
      }
    }
  }

  private void reportUnknownOutcome(String cause) {
    end();
    if (awaitsLocalCommit) {
      session.recordMissedCommit(attempt.getReplica());
    }
    listener.onUnresolved(SqlError.of(SqlError.TRANSACTION_RESOLUTION_UNKNOWN, cause));
  }

  private void end() {
    state = State.ENDED;
    cancelRequest();
  }

  private void cancelRequest() {
    if (request != null) {
      request.cancel();
    }
  }
}
