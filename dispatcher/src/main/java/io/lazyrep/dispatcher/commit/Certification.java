package io.lazyrep.dispatcher.commit;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link Submission} that the dispatcher itself sends to the certifier. */
public final class Certification implements Submission {
  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Attempt attempt;
  private final Writeset writeset;
  private final boolean awaitsVerdict;
  private final boolean isPaced;

  private final Listener listener;
  private final TransactionId id;
  private CertifierClient.@Nullable Submission submission;
  private long deadlineNanos;
  private long committedVersion;

  /**
   * Prepares the submission of what {@code attempt} has finished with. Without a writeset it
   * submits an empty one, which gives {@code revealedId} a verdict.
   *
   * @param isPaced whether its log entry may be delayed within the latency budget
   */
  public Certification(
      ClusterAccess cluster,
      SessionContext session,
      Attempt attempt,
      @Nullable TransactionId revealedId,
      Outcome.Finished finished,
      boolean isPaced,
      Listener listener) {
    this.isPaced = isPaced;
    this.cluster = cluster;
    this.session = session;
    this.attempt = attempt;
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
    submission =
        cluster
            .certifier()
            .certifyPaced(
                new Command.Certify(
                    id, writeset, session.getId(), session.getLocks().getAdvisoryLocks()),
                isPaced ? cluster.barriers().getBudget().allotEntryInterval() : 0,
                verdict -> session.getGuard().execute(() -> onVerdict(verdict)));
  }

  @Override
  public void check(long nowNanos) {
    if (nowNanos - deadlineNanos < 0) {
      return;
    }
    if (Objects.requireNonNull(submission).abandon()) {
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

  @Override
  public void abandon() {
    if (submission != null) {
      submission.abandon();
    }
  }

  private void onVerdict(Verdict verdict) {
    if (verdict instanceof Verdict.Committed committed) {
      session.getLocks().onCommitted();
      committedVersion = committed.version();
      listener.onCommitted();
    } else if (verdict instanceof Verdict.Aborted abort) {
      attempt.abort();
      session.getCommits().removeSubmission(id);
      if (abort.cause() == Verdict.Cause.LOCK_LOST) {
        // On one server too, a session loses a lock only together with its connection.
        session.getLocks().getMonitor().reportRevocation();
      } else {
        listener.onAborted(abort);
      }
    } else {
      reportUnknownOutcome("it is older than the certifiers' record of outcomes");
    }
  }

  private void reportUnknownOutcome(String cause) {
    if (awaitsVerdict) {
      session.recordMissedCommit(attempt.getReplica());
    }
    listener.onUnresolved(SqlError.of(SqlError.TRANSACTION_RESOLUTION_UNKNOWN, cause));
  }
}
