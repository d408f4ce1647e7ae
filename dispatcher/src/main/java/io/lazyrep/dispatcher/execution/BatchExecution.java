package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.dispatcher.execution.ExecutionState.Certifying;
import io.lazyrep.dispatcher.execution.ExecutionState.CommittingLocally;
import io.lazyrep.dispatcher.execution.ExecutionState.Finished;
import io.lazyrep.dispatcher.execution.ExecutionState.Phase;
import io.lazyrep.dispatcher.execution.ExecutionState.Replaying;
import io.lazyrep.dispatcher.execution.ExecutionState.Running;
import io.lazyrep.dispatcher.execution.ExecutionState.Speculating;
import io.lazyrep.dispatcher.execution.ExecutionState.Starting;
import io.lazyrep.dispatcher.execution.ExecutionState.Validating;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.ResultListener;
import io.lazyrep.dispatcher.model.Watchdog;
import io.lazyrep.dispatcher.plan.LeasePlacement;
import io.lazyrep.dispatcher.plan.ReadCommitted;
import io.lazyrep.dispatcher.replay.ConflictRecovery;
import io.lazyrep.dispatcher.replay.HedgedExecution;
import io.lazyrep.dispatcher.replay.Repeatability;
import io.lazyrep.dispatcher.replay.RetryPolicy;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.QueuedBatch;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Takes one batch through admission, the barrier, a replica and certification. The first batch of a
 * transaction runs again after an abort for as long as the client has seen no result. {@link
 * ExecutionState} lists its phases and their transitions.
 *
 * <p>This class owns the lifetime of the batch: its deadlines, cancellation, suspension and end.
 * {@link Preconditions}, {@link RunDispatcher}, {@link ReplyHandler} and {@link CommitHandler} each
 * handle one step.
 */
public final class BatchExecution implements Execution, Watchdog.Watched, LockCallHandler.Caller {
  /** The result of an update is held up to this size, so that the update can be retried. */
  private static final int HELD_UPDATE_BYTES = 1 << 20;

  final ClusterAccess cluster;
  final SessionContext session;
  final Transaction transaction;
  final Batch batch;
  final boolean finish;
  final ResultListener listener;
  final boolean isFirstBatch;
  final long arrivalNanos;
  private final long previousSubmissionNumber;
  final Preconditions preconditions;
  final HeldOutput output;
  final RetryPolicy retryPolicy;
  final ExecutionStateMachine machine;
  final Repeatability repeatability;

  final LeasePlacement lease;
  final RunDispatcher runs;
  final ReplyHandler replies;
  final CommitHandler commits;

  /** Present once the batch has lost a conflict. */
  private @Nullable ConflictRecovery recovery;

  /** {@code finish} commits the transaction after the batch. */
  public BatchExecution(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Batch batch,
      boolean finish,
      ResultListener listener) {
    this.cluster = cluster;
    this.session = session;
    this.transaction = transaction;
    this.batch = batch;
    this.finish = finish;
    this.listener = listener;
    isFirstBatch = !transaction.hasStarted();
    repeatability = new Repeatability(session, transaction, batch, finish);
    transaction.setRunsAtReadCommitted(
        transaction.isReadCommitted(session)
            && !(isFirstBatch
                && finish
                && !transaction.isExplicit()
                && session.canChangeReplica()
                && ReadCommitted.canRunOptimistically(cluster, session, batch)));
    if (transaction.findPlacement() == null) {
      transaction.setPlacement(new LeasePlacement(cluster, session, transaction));
    }
    lease = (LeasePlacement) transaction.getPlacement();
    arrivalNanos = cluster.getNanoTime();
    previousSubmissionNumber = session.getCommits().getLastNumber();
    transaction.recordBatchArrival(arrivalNanos);
    machine =
        new ExecutionStateMachine(
            cluster.scheduler(), cluster.metrics(), cluster.barriers().getBudget());
    preconditions =
        new Preconditions(
            cluster,
            session,
            transaction,
            batch,
            finish,
            lease,
            arrivalNanos,
            machine,
            this::tryQueue,
            isFirstBatch ? this::startSpeculation : null,
            this::route,
            this::fail);
    output = new HeldOutput(listener, finish && batch.isUpdate() ? HELD_UPDATE_BYTES : 0);
    retryPolicy = new RetryPolicy(cluster, arrivalNanos);
    runs = new RunDispatcher(this);
    replies = new ReplyHandler(this);
    commits = new CommitHandler(this);
  }

  @Override
  public void start() {
    cluster.loop().watchdog().add(this);
    lease.recordBatchStart();
    cluster.contention().classify(transaction.contention, batch);
    if (batch.continuesCopy()) {
      runs.continueAttempt();
    } else if (isFirstBatch && (batch.isUpdate() || batch.locksRows())) {
      machine.transitionTo(Phase.AWAITING_ADMISSION);
      preconditions.awaitAdmission(preconditions::await);
    } else {
      preconditions.await();
    }
  }

  @Override
  public WaitEvent getWaitEvent() {
    return WaitEvent.of(machine.getState());
  }

  @Override
  public void cancel() {
    if (transaction.contention.cancelInQueue()) {
      return;
    }
    if (machine.getState() instanceof Running running && !isFirstBatch) {
      stopWaiting();
      running.attempt().cancel();
    } else if (machine.getState() instanceof CommittingLocally committing) {
      if (!committing.commit().isCertified()) {
        repeatability.recordIrreversibleCall();
        stopWaiting();
        committing.findAttempt().cancel();
      }
    } else if (machine.getPhase() != Phase.CERTIFYING) {
      fail(ClusterErrors.CANCELED);
    }
  }

  @Override
  public void abandon() {
    transaction.contention.abandonQueue();
    if (machine.getState() instanceof Certifying certifying) {
      certifying.certification().abandon();
    }
    discardWork(machine.getState());
    end();
  }

  @Override
  public void check(long nowNanos) {
    session.getGuard().execute(() -> checkDeadlines(nowNanos));
  }

  private void checkDeadlines(long nowNanos) {
    ExecutionState state = machine.getState();
    if (state.phase() == Phase.ENDED) {
      return;
    }
    SqlError timeout =
        transaction.contention.awaitsPermit()
            ? retryPolicy.findExpiredTimeout(session)
            : preconditions.findTimeout(nowNanos);
    boolean isLate = preconditions.isLate(nowNanos);
    if (timeout != null) {
      fail(timeout);
    } else if (state instanceof Certifying certifying) {
      certifying.certification().check(nowNanos);
    } else if (state instanceof CommittingLocally committing) {
      committing.commit().check(nowNanos);
    } else if (hasLostHome(state)) {
      runs.retryAtHome();
    } else if (state instanceof Replaying replaying) {
      replaying.replay().check(nowNanos);
    } else if (state instanceof Speculating speculating) {
      speculating.speculation().check(nowNanos);
    } else if (state instanceof Validating validating) {
      if (isLate && !validating.speculation().isProgressing(nowNanos)) {
        fail(ClusterErrors.NO_FRESH_REPLICA);
      } else {
        validating.speculation().check(nowNanos);
      }
    } else if (state instanceof Starting starting) {
      starting.hedgedExecution().check(nowNanos);
      SqlError failure = transaction.findRepeatedFailure();
      if ((isLate || failure != null) && !starting.hedgedExecution().isProgressing(nowNanos)) {
        fail(failure == null ? ClusterErrors.NO_FRESH_REPLICA : failure);
      }
    } else if (state.phase() == Phase.AWAITING_ANALYSIS) {
      if (isLate) {
        fail(ClusterErrors.NO_FRESH_REPLICA);
      } else {
        runs.continueAttempt();
      }
    } else if (state instanceof Running running) {
      Attempt attempt = running.attempt();
      if (attempt.hasTimedOut(
          nowNanos, cluster.timeouts().replicaNanos(), transaction.getRunNanos())) {
        attempt.abort();
        replies.onDone(attempt, new byte[0], attempt.getReplica().createFailure());
      } else if (isLate && attempt.isHeldBack()) {
        fail(ClusterErrors.NO_FRESH_REPLICA);
      }
    }
  }

  private static boolean hasLostHome(ExecutionState state) {
    HedgedExecution hedgedExecution =
        state instanceof Starting starting
            ? starting.hedgedExecution()
            : state instanceof Replaying replaying ? replaying.replay().getHedgedExecution() : null;
    return hedgedExecution != null && hedgedExecution.hasLostHome();
  }

  /** Returns whether the first batch waits for the permit of a row or for a group. */
  private boolean tryQueue() {
    long lostRowKey =
        cluster.contention().takeLostRowKey(session.getLastFailure(), transaction.contention);
    if (lostRowKey == 0 && !transaction.contention.isContended()) {
      return false;
    }
    Runnable resume = session.getGuard().wrapCallback(preconditions::resumeAfterQueue);
    return lostRowKey != 0
        ? cluster
            .contention()
            .awaitRow(transaction.contention, session.getLocks().hasAnyLock(), lostRowKey, resume)
        : session
            .getGroups()
            .tryJoin(
                new QueuedBatch(
                    session,
                    transaction,
                    batch,
                    finish,
                    listener,
                    resume,
                    () -> transaction.contention.suspendGrouping(cluster.getNanoTime()),
                    this::end));
  }

  private void startSpeculation() {
    runs.startSpeculation();
  }

  private void route() {
    runs.route();
  }

  /** Returns null until the batch has lost a conflict. */
  @Nullable ConflictRecovery findRecovery() {
    return recovery;
  }

  ConflictRecovery getRecovery() {
    if (recovery == null) {
      recovery =
          new ConflictRecovery(
              cluster,
              session,
              transaction,
              batch,
              finish,
              preconditions,
              retryPolicy,
              repeatability,
              this::suspend);
    }
    return recovery;
  }

  void retry(Duration delay) {
    cluster.metrics().recordRetry();
    suspend();
    preconditions.awaitAfter(delay);
  }

  @Override
  public void suspend() {
    transaction.getPlacement().recordDiscardedRun();
    discardWork(machine.getState());
    repeatability.recordDiscardedRun();
    machine.transitionTo(Phase.SUSPENDED);
  }

  /** Ends every wait and attempt of {@code state}, and drops the output that is held. */
  private void discardWork(ExecutionState state) {
    preconditions.cancelConfirmation();
    stopWaiting();
    Attempt attempt = state.findAttempt();
    if (state instanceof Starting starting) {
      starting.hedgedExecution().abort();
    } else if (state instanceof Speculating speculating) {
      speculating.speculation().cancel();
    } else if (state instanceof Validating validating) {
      validating.speculation().cancel();
    } else if (state instanceof Replaying replaying) {
      replaying.replay().cancel();
    } else if (attempt != null && !attempt.hasEnded()) {
      session.discardAttempt(attempt);
    }
    output.discard();
    commits.releaseWritesetMemory();
  }

  @Override
  public void restart() {
    preconditions.raiseMinimumVersion(transaction.getLockHolderVersion());
    preconditions.renewStartDeadline();
    preconditions.await();
  }

  /**
   * Ends with an error that the backend has not seen. That ends the whole transaction, because the
   * state to which {@code ROLLBACK TO} would return is unknown.
   */
  @Override
  public void fail(SqlError error) {
    if (!awaitsTableNames()) {
      transaction.abort(error);
    }
    ExecutionState state = machine.getState();
    Finished finished = state.findFinished();
    if (finished != null) {
      // The result of an autocommit statement is shown only if it commits.
      if (!transaction.isExplicit()) {
        output.discard();
      }
      acceptResult(finished.attempt(), finished.completion());
    }
    discardWork(state);
    end();
    reportError(error, finished != null || (finish && batch.isEmpty()));
  }

  /** Clients retry {@code LOCK TABLE NOWAIT}, or DDL with a lock timeout, inside a savepoint. */
  private boolean awaitsTableNames() {
    return machine.getPhase() == Phase.AWAITING_TABLE_NAMES
        && !batch.getTableLocks().tables().isEmpty()
        && !runs.hasRouted();
  }

  void loseSession(String reason) {
    fail(session.recordLoss(reason));
  }

  /** Makes {@code attempt} the one that the client sees. */
  void acceptResult(Attempt attempt, Completion accepted) {
    transaction.adoptAttempt(attempt);
    session.applyCompletion(attempt.getReplica(), accepted);
    output.release();
    end();
  }

  void reportError(SqlError cause, boolean isCommitFailure) {
    SqlError error = session.getCommits().selectError(cause, previousSubmissionNumber);
    listener.onFailure(error.sqlState(), ClusterErrors.encodeError(error), isCommitFailure);
  }

  void stopWaiting() {
    preconditions.stopWaiting();
    replies.cancelLockCall();
  }

  void end() {
    if (machine.getPhase() == Phase.ENDED) {
      return;
    }
    preconditions.cancelConfirmation();
    transaction.contention.stopWaiting();
    commits.releaseWritesetMemory();
    machine.transitionTo(Phase.ENDED);
    lease.recordBatchEnd(finish);
    if (recovery != null) {
      recovery.recordHiddenConflicts();
    }
    cluster.loop().watchdog().remove(this);
  }
}
