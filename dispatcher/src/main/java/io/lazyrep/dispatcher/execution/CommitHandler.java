package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.dispatcher.commit.Certification;
import io.lazyrep.dispatcher.commit.HomeSubmission;
import io.lazyrep.dispatcher.commit.LocalCommit;
import io.lazyrep.dispatcher.commit.Submission;
import io.lazyrep.dispatcher.execution.ExecutionState.Certifying;
import io.lazyrep.dispatcher.execution.ExecutionState.CommittingLocally;
import io.lazyrep.dispatcher.execution.ExecutionState.Finished;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.ResultListener;
import io.lazyrep.dispatcher.replay.Repeatability;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes the finished transaction of one batch through certification and its local commit. */
final class CommitHandler implements HomeSubmission.Listener, LocalCommit.Listener {

  private final BatchExecution execution;
  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Transaction transaction;
  private final ResultListener listener;
  private final Preconditions preconditions;
  private final HeldOutput output;
  private final Repeatability repeatability;
  private final ExecutionStateMachine machine;
  private Cancellable writesetMemory = () -> {};
  private Cancellable barrierWait = () -> {};

  CommitHandler(BatchExecution execution) {
    this.execution = execution;
    cluster = execution.cluster;
    session = execution.session;
    transaction = execution.transaction;
    listener = execution.listener;
    preconditions = execution.preconditions;
    output = execution.output;
    repeatability = execution.repeatability;
    machine = execution.machine;
  }

  void commit(Finished state) {
    Attempt source = state.attempt();
    Outcome.Finished finished = state.getOutcome();
    TransactionId revealedId = transaction.getRevealedId();
    if (finished.writeset() == null && (revealedId == null || !transaction.isExplicit())) {
      completeCommit(state, null);
      return;
    }
    writesetMemory = source.takeOfferedMemory();
    if (source.isReadCommitted()
        && !source.isUnderLease()
        && finished.writeset() != null
        && finished.writeset().tables().stream()
            .anyMatch(access -> access.mode() != TableAccess.Mode.REFERENCE)) {
      // Only the lease decides the conflicts of READ COMMITTED, and a query has hidden this write.
      // A mere reference, such as that of a draw to its sequence, is certified.
      moveHome(0, ClusterErrors.createFailedMoveHome(""));
      return;
    }
    if (finished.writeset() != null
        && finished.writeset().changes().length > 0
        && !source.isReadCommitted()
        && transaction.getLockHolderVersion() > transaction.getSnapshotVersion()) {
      // A deferred trigger may have read under the lock, in a batch that only seemed to lock.
      machine.transitionTo(state);
      execution.fail(ClusterErrors.STALE_LOCK_HOLDER);
      return;
    }
    if (!transaction.isAdmitted()) {
      machine.transitionTo(state);
    }
    preconditions.awaitAdmission(() -> awaitGrants(state));
  }

  /** A long run can have outlasted a drain, or a whole lease, that this loop has missed. */
  private void awaitGrants(Finished state) {
    if (state.attempt().isUnderLease() || !execution.lease.mayRunHaveMissedGrant()) {
      submit(state);
      return;
    }
    if (machine.getState() != state) {
      machine.transitionTo(state);
    }
    barrierWait =
        cluster
            .barriers()
            .awaitWithin(
                Duration.ofNanos(cluster.timeouts().startNanos()),
                session.getGuard().wrapCallback(() -> submit(state)),
                session.getGuard().wrapCallback(() -> execution.fail(ClusterErrors.NO_QUORUM)));
  }

  private void submit(Finished state) {
    Attempt source = state.attempt();
    Outcome.Finished finished = state.getOutcome();
    Writeset writeset = finished.writeset();
    String voidedTable =
        writeset == null ? null : execution.lease.findVoidedTable(source, writeset);
    if (voidedTable != null) {
      execution.lease.recordLeasedVerdict(voidedTable);
      moveHome(0, ClusterErrors.LOCKS_DRAINED);
      return;
    }
    TransactionId revealedId = transaction.getRevealedId();
    Submission certification =
        source.isUnderLease() && writeset != null
            ? new HomeSubmission(
                cluster, cluster.leases(), session, source, revealedId, finished, this)
            : new Certification(
                cluster,
                session,
                source,
                revealedId,
                finished,
                !preconditions.hasPossibleWaiters(),
                this);
    machine.transitionTo(new Certifying(state, certification));
    certification.submit();
  }

  private boolean tryMoveHome(long requiredVersion) {
    if (!repeatability.canMove()) {
      return false;
    }
    preconditions.raiseMinimumVersion(requiredVersion);
    transaction.getPlacement().requireHome();
    execution.runs.retryAtHome();
    return true;
  }

  @Override
  public void onCommitted() {
    Certifying certifying = (Certifying) machine.getState();
    completeCommit(certifying.finished(), certifying.certification());
  }

  /** {@code certification} has committed, or is null if the transaction needs none. */
  private void completeCommit(Finished state, @Nullable Submission certification) {
    if (!state.getOutcome().awaitsVerdict()) {
      reportCommit(state, certification, null);
      return;
    }
    LocalCommit commit = new LocalCommit(cluster, state.attempt(), certification, this);
    machine.transitionTo(new CommittingLocally(state, commit));
    commit.start();
  }

  @Override
  public void onLocalCommitOutput(Attempt source, byte[] notices) {
    // The notices precede the held result, which the client must not see before the commit.
    repeatability.recordIrreversibleCall();
    transaction.history.discard();
    listener.onOutput(notices);
    listener.awaitClient(() -> source.acknowledge(notices.length));
  }

  @Override
  public void onLocalCommitEnd(byte[] notices, Completion result) {
    CommittingLocally committing = (CommittingLocally) machine.getState();
    Finished state = committing.finished();
    Submission certification = committing.commit().getCertification();
    execution.stopWaiting();
    output.addLastPart(notices);
    if (result.outcome() instanceof Outcome.Finished) {
      reportCommit(state, certification, result);
    } else if (certification != null) {
      session.recordMissedCommit(state.attempt().getReplica());
      reportCommit(state, certification, null);
    } else if (result.outcome() instanceof Outcome.Aborted aborted) {
      execution.replies.onReplicaAbort(
          state.attempt(),
          Objects.requireNonNullElse(state.attempt().takeCancelCause(), aborted.error()));
    } else {
      execution.loseSession(((Outcome.SessionLost) result.outcome()).reason());
    }
  }

  /** {@code localResult} is that of a successful {@link LocalCommit}. */
  private void reportCommit(
      Finished state, @Nullable Submission certification, @Nullable Completion localResult) {
    Outcome.Finished finished = state.getOutcome();
    if (finished.writeset() != null) {
      session.setLastUpdateNanos(transaction.getRunNanos());
      session.recordNotifications(
          Objects.requireNonNull(certification).getCommittedVersion(),
          finished.writeset().notifications());
      cluster
          .contention()
          .recordCommit(
              transaction.contention, Objects.requireNonNull(certification).getCommittedVersion());
    }
    execution.acceptResult(state.attempt(), state.completion());
    boolean isPinned = finished.isPinned();
    if (localResult != null) {
      session.applyCompletion(state.attempt().getReplica(), localResult);
      isPinned = ((Outcome.Finished) localResult.outcome()).isPinned();
    }
    session.applyCommit(isPinned ? state.attempt().getReplica() : null, finished);
    listener.onCommitted(certification != null);
  }

  @Override
  public void onAborted(Verdict.Aborted abort) {
    preconditions.raiseMinimumVersion(abort.retryVersion());

    if (repeatability.canLeaveEarlySnapshot()
        && transaction.getRevealedId() == null
        && transaction.getFreshness().isAvoidable(abort)) {
      execution.runs.repeatAtBarrier();
      return;
    }
    SqlError error = ClusterErrors.describeAbort(abort);
    if (abort.cause() == Verdict.Cause.LEASED) {
      execution.lease.recordLeasedVerdict(abort.table());
      moveHome(abort.retryVersion(), error);
    } else if (abort.cause() == Verdict.Cause.LOCK_LOST
        || abort.cause() == Verdict.Cause.REFUSED
        || abort.cause() == Verdict.Cause.TOO_LARGE) {
      execution.fail(error);
    } else if (!execution.getRecovery().tryAfterVerdict(abort, getFinished().writeset())) {
      execution.fail(error);
    }
  }

  @Override
  public void onUnresolved(SqlError error) {
    execution.fail(error);
  }

  private Outcome.Finished getFinished() {
    return Objects.requireNonNull(machine.getState().findFinished()).getOutcome();
  }

  @Override
  public void onLockCall(Attempt source, LockCall call) {
    execution.replies.onLockCall(source, call);
  }

  /** Also ends the wait that precedes its submission. */
  void releaseWritesetMemory() {
    barrierWait.cancel();
    writesetMemory.cancel();
  }

  @Override
  public void onNotSubmitted(Attempt source, Outcome outcome) {
    if (transaction.getRevealedId() != null) {
      // The certifier can have a verdict for that id already.
      execution.fail(ClusterErrors.HOME_CHANGED);
    } else if (outcome instanceof Outcome.LeaseRefused refused) {
      execution.replies.onLeaseRefused(source, refused.reason());
    } else {
      execution.replies.onReplicaAbort(
          source,
          outcome instanceof Outcome.Aborted aborted
              ? aborted.error()
              : ClusterErrors.HOME_CHANGED);
    }
  }

  /** Runs the batch again at home, or else fails with {@code error}. */
  void moveHome(long requiredVersion, SqlError error) {
    if (transaction.getRevealedId() != null || !tryMoveHome(requiredVersion)) {
      transaction.getPlacement().recordFailedMove();
      if (execution.isFirstBatch && execution.finish) {
        session.recordFailedMove(execution.batch);
      }
      execution.fail(error);
    }
  }
}
