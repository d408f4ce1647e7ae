package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.dispatcher.execution.ExecutionState.Finished;
import io.lazyrep.dispatcher.execution.ExecutionState.Phase;
import io.lazyrep.dispatcher.execution.ExecutionState.Running;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.ResultListener;
import io.lazyrep.dispatcher.plan.CacheableRead;
import io.lazyrep.dispatcher.replay.Repeatability;
import io.lazyrep.dispatcher.replay.RetryPolicy;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what follows each reply to the run of one batch: a result, an error, a commit or another
 * run.
 */
final class ReplyHandler implements Attempt.Listener {

  private final BatchExecution execution;
  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Transaction transaction;
  private final Batch batch;
  private final boolean finish;
  private final boolean isFirstBatch;
  private final ResultListener listener;
  private final Preconditions preconditions;
  private final HeldOutput output;
  private final RetryPolicy retryPolicy;
  private final Repeatability repeatability;
  private final ExecutionStateMachine machine;
  private @Nullable LockCallHandler lockCalls;

  ReplyHandler(BatchExecution execution) {
    this.execution = execution;
    cluster = execution.cluster;
    session = execution.session;
    transaction = execution.transaction;
    batch = execution.batch;
    finish = execution.finish;
    isFirstBatch = execution.isFirstBatch;
    listener = execution.listener;
    preconditions = execution.preconditions;
    output = execution.output;
    retryPolicy = execution.retryPolicy;
    repeatability = execution.repeatability;
    machine = execution.machine;
  }

  @Override
  public void onOutput(Attempt source, byte[] messages) {
    adoptAttempt(source);
    if (repeatability.canRetry() && transaction.leaveOptimisticLevel(session)) {
      // Neither a conflict nor a schema change could be hidden once the result streams.
      execution.retry(Duration.ZERO);
      return;
    }
    if (transaction.getFreshness().recordUnrepeatableStep()) {
      execution.runs.repeatAtBarrier();
      return;
    }
    output.addPart(source, messages);
    if (output.isStreaming()) {
      repeatability.recordShownOutput();
    }
  }

  @Override
  public void onQueued(Attempt source, boolean awaitsLock) {
    preconditions.limitQueueWait(source, awaitsLock);
  }

  @Override
  public void onLockCall(Attempt source, LockCall call) {
    adoptAttempt(source);
    if (lockCalls == null) {
      lockCalls =
          new LockCallHandler(cluster, session, transaction, batch, repeatability, execution);
    }
    lockCalls.handleCall(source, call);
  }

  @Override
  public void onDone(Attempt source, byte[] messages, Completion result) {
    adoptAttempt(source);
    execution.stopWaiting();
    output.addLastPart(messages);
    transaction.addRunNanos(cluster.getNanoTime() - source.getSentNanos());
    Outcome outcome = result.outcome();
    if (outcome instanceof Outcome.Aborted aborted) {
      onReplicaAbort(source, aborted.error());
    } else if (outcome instanceof Outcome.LeaseRefused refused) {
      onLeaseRefused(source, refused.reason());
    } else if (outcome instanceof Outcome.Open open
        && execution.lease.hasLockedAway(source, open)) {
      execution.commits.moveHome(0, ClusterErrors.createFailedMoveHome(""));
    } else if (outcome instanceof Outcome.SessionLost lost) {
      execution.loseSession(lost.reason());
    } else if (batch.needsSnapshot()
        && (isFirstBatch || !source.isReadCommitted() || preconditions.needsStatementBarrier())
        && !transaction.getFreshness().checkResult(source, batch, result.snapshotVersion())
        // READ COMMITTED takes its snapshot after it has resolved names. So a statement that uses a
        // definition from after its barrier also sees all commits before that definition.
        && (isFirstBatch || !source.isReadCommitted())) {
      if (repeatability.canLeaveEarlySnapshot()) {
        execution.runs.repeatAtBarrier();
      } else {
        onReplicaAbort(source, ClusterErrors.SCHEMA_CHANGED);
      }
    } else if (transaction.isOptimistic(session)
        && !transaction.getFreshness().hasSnapshotDefinitions(source, batch)) {
      onReplicaAbort(source, ClusterErrors.SCHEMA_CHANGED);
    } else if (outcome instanceof Outcome.Open
        && !transaction.history.hasCapacity(batch, messages)
        && transaction.getFreshness().recordUnrepeatableStep()) {
      execution.runs.repeatAtBarrier();
    } else if (transaction.contention.isUngroupable(
        result, source.getReplica().getSchemaVersion())) {
      session.discardAttempt(source);
      execution.fail(ClusterErrors.SCHEMA_CHANGED);
    } else if (outcome instanceof Outcome.Finished) {
      CacheableRead cacheableRead = execution.runs.findCacheableRead();
      if (cacheableRead != null && !output.isStreaming()) {
        cacheableRead.putResult(source, messages, result);
      }
      execution.commits.commit(new Finished(source, result));
    } else if (outcome instanceof Outcome.Failed failure) {
      onOperationFailed(source, result, failure);
    } else {
      transaction.setHasEffects(!(outcome instanceof Outcome.Open open) || open.hasEffects());
      if (outcome instanceof Outcome.Open) {
        transaction.history.addBatch(
            batch,
            messages,
            lockCalls == null ? List.of() : lockCalls.getResults(source),
            execution.lease.takesExplicitLocks());
        transaction.recordBatchSuccess(batch, cluster.getNanoTime());
      } else {
        transaction.history.discard();
      }
      execution.acceptResult(source, result);
      listener.onOpen(outcome instanceof Outcome.CopyIn);
    }
  }

  private void onOperationFailed(Attempt source, Completion result, Outcome.Failed failure) {
    if (RetryPolicy.isConflict(failure) && execution.getRecovery().tryAfterFailure(failure)) {
      return;
    }
    if (transaction.getFreshness().isFailureDoubtful(failure.sqlState())) {
      onReplicaAbort(source, ClusterErrors.REPLAY_DIFFERS);
      return;
    }
    List<Operation> operations = batch.getOperations();
    boolean isCommitFailure = finish && failure.operationIndex() >= operations.size();
    if (isCommitFailure
        && !transaction.isExplicit()
        && !operations.isEmpty()
        && operations.get(operations.size() - 1) instanceof Operation.Query) {
      output.removeFinalCommandComplete();
    }
    // The operations before the failed one can outlive it through a savepoint.
    transaction.setHasEffects(true);
    // A replay omits the batch, but ROLLBACK TO does not restore a portal that it has moved or
    // closed.
    if ((batch.closesPortal() && !transaction.history.isBeforeSnapshot())
        || batch.takesSnapshot()
        || batch.resumesPortal()
        || batch.getStatementCount() == 0) {
      transaction.history.discard();
    }
    if (batch.isSavepointCommand(failure.operationIndex())
        && !failure.sqlState().equals(SyntaxCheck.SYNTAX_ERROR)) {
      // ROLLBACK TO could reach an older savepoint of the same name, and undo acknowledged
      // statements. A command with a syntax error names no savepoint.
      transaction.abort(DetachedRun.readFields(failure).toSqlError());
    }
    execution.acceptResult(source, result);
    SqlError waitError = source.takeCancelCause();
    if (waitError != null && failure.sqlState().equals(SqlError.QUERY_CANCELED)) {
      execution.reportError(waitError, isCommitFailure);
    } else if (RetryPolicy.isRowConflict(failure) && execution.getRecovery().hasTable()) {
      execution.reportError(execution.getRecovery().getError(), isCommitFailure);
    } else {
      listener.onFailure(failure.sqlState(), failure.errorResponse(), isCommitFailure);
    }
  }

  void onLeaseRefused(Attempt source, Outcome.LeaseRefused.Reason reason) {
    execution.lease.recordRefusal(source, reason);
    if (reason == Outcome.LeaseRefused.Reason.FOOTPRINT_MISS
        && source.isReadCommitted()
        && transaction.history.holdsExplicitLocks()) {
      // No replay follows, and the client's retry would miss the same table.
      session.recordFailedMove(transaction.history.listBatches().get(0));
    }
    if (reason != Outcome.LeaseRefused.Reason.OUTDATED_ANALYSIS) {
      execution.commits.moveHome(
          0,
          reason == Outcome.LeaseRefused.Reason.NOT_HOME
              ? ClusterErrors.HOME_CHANGED
              : ClusterErrors.createFailedMoveHome(""));
      return;
    }
    // Nothing has run, so the batch needs no permission to run again.
    if (isFirstBatch) {
      session.discardAttempt(source);
    }
    output.discard();
    machine.transitionTo(Phase.SUSPENDED);
    preconditions.awaitBarrier();
  }

  void onReplicaAbort(Attempt source, SqlError error) {
    if (source.isUnderLease() && source.isReadCommitted()) {
      execution.lease.recordAbort(source, error);
    }
    execution.runs.avoidReplica(source.getReplica());
    if (error.sqlState().equals(SqlError.SERIALIZATION_FAILURE)
        && execution.getRecovery().tryAfterAbort(source, error)) {
      return;
    }
    if (repeatability.canRetry()
        && error.sqlState().equals(SqlError.CANNOT_CONNECT_NOW)
        && !preconditions.isLate(cluster.getNanoTime())) {
      execution.retry(retryPolicy.recordWait());
    } else {
      execution.fail(error);
    }
  }

  private void adoptAttempt(Attempt winner) {
    if (machine.getPhase() != Phase.RUNNING && machine.getPhase() != Phase.COMMITTING_LOCALLY) {
      machine.transitionTo(new Running(winner));
    }
  }

  void cancelLockCall() {
    if (lockCalls != null) {
      lockCalls.cancel();
    }
  }
}
