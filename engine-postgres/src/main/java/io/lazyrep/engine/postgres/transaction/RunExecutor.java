package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import io.lazyrep.engine.postgres.session.ParameterChanges;
import io.lazyrep.engine.postgres.session.SessionVariables;
import io.lazyrep.pgwire.FrontendMessages;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends the runs of one transaction to its backend. Each run is one write and one reply, which
 * {@link RunVerifier} turns into an outcome.
 *
 * <p>{@code VACUUM} runs without {@code BEGIN}. All else runs in a transaction block, which {@link
 * TransactionFinisher} ends.
 */
final class RunExecutor implements ReplyCollector.Listener {
  private final PostgresTransaction transaction;
  private final TransactionServices services;
  private final TransactionStart start;
  private final PooledBackend backend;
  private final BackendConnection connection;
  private final SessionVariables variables;
  private final ReplyCollector replies = new ReplyCollector(this);
  private final OperationWriter writer;
  private final NoticeHandler notices;
  private final ParameterChanges parameterChanges;

  private final long reindexEpoch;

  /** Null outside a transaction block. */
  private final @Nullable SnapshotGuard snapshotGuard;

  /** At most the version of the snapshot of the current run. */
  private long snapshotVersion;

  /** Present from the end of the last run's statements. */
  private @Nullable TransactionFinisher finisher;

  /** That of the current run, if it has one. */
  private @Nullable RunSavepoint savepoint;

  /** Begins the transaction, without a flush. */
  RunExecutor(
      PostgresTransaction transaction,
      TransactionServices services,
      TransactionStart start,
      PooledBackend backend) {
    this.transaction = transaction;
    this.services = services;
    this.start = start;
    this.backend = backend;
    connection = backend.connection;
    reindexEpoch = services.getDatabase().getReindexEpoch();
    variables = new SessionVariables(start.state().variables());
    AnalysisContext context = new AnalysisContext(transaction.getSettings(), services.getPool());
    writer = new OperationWriter(services, start, context, backend, replies, variables);
    // The server takes the snapshot later, so it includes at least this version.
    ExportedSnapshot imported = transaction.getImportedSnapshot();
    snapshotVersion = imported == null ? services.getAppliedVersion() : imported.version();
    parameterChanges = new ParameterChanges(connection.getReportedParameters());
    notices =
        new NoticeHandler(
            transaction,
            services.getAgentCalls(),
            connection.getProcessId(),
            start,
            writer.getEffects(),
            replies,
            variables);
    connection.setNoticeListener(notices::onNotice);
    snapshotGuard =
        transaction.isMaintenance()
            ? null
            : new SnapshotGuard(
                services.getDatabase().getSnapshotGate(), connection, snapshotVersion);
    if (snapshotGuard != null) {
      writer.writeBegin(snapshotGuard, transaction.getProtocol());
      if (imported != null) {
        connection.enqueueUncached("SET TRANSACTION SNAPSHOT '" + imported.id() + "'");
      }
      if (start.mode() == TransactionStart.Mode.GROUP
          && services.getDatabase().getCatalog().hasDeferrableTriggers()) {
        writer.writeCommand("SET CONSTRAINTS ALL IMMEDIATE", 0);
      }
    }
  }

  /** Whether the next run can take a snapshot, and so must wait for the snapshot gate. */
  boolean mayTakeSnapshot() {
    return snapshotGuard != null && (snapshotGuard.isUnused() || start.isReadCommitted());
  }

  /** Whether a query of the agent would not be the one that takes the snapshot. */
  boolean hasTakenSnapshot() {
    return snapshotGuard != null && snapshotGuard.hasTakenSnapshot();
  }

  void sendRun() {
    transaction.changeState(TransactionState.RUNNING);
    backend.busySinceNanos = services.getScheduler().getNanoTime();
    boolean wasCopying = writer.isCopying();
    if (replies.getError() != null) {
      // The copy failed between two runs.
      onCopyDecided(false);
      return;
    }
    if (snapshotGuard != null && start.isReadCommitted()) {
      snapshotVersion = services.getAppliedVersion();
      snapshotGuard.beginRunWithoutParallelBatches();
    } else if (snapshotGuard != null) {
      if (transaction.getProtocol() instanceof LeasedLocks) {
        snapshotGuard.setVersionListener(
            version -> snapshotVersion = Math.max(snapshotVersion, version));
      }
      snapshotGuard.beginRun();
    }
    savepoint =
        transaction.getProtocol().needsSavepoint() ? new RunSavepoint(writer, connection) : null;
    Run run = transaction.getRun();
    writeAndSend(() -> writer.writeOperations(run.operations(), run.entries()), wasCopying);
  }

  /**
   * {@code write} interprets the client's texts and values, and changes only the state of this
   * transaction and its backend. So its failure ends those two, and not the node.
   */
  private void writeAndSend(Runnable write, boolean wasCopying) {
    try {
      write.run();
    } catch (RuntimeException | StackOverflowError failure) {
      backend.isRetired = true;
      transaction.abortWith(ExecutionErrors.convertFailure(failure));
      return;
    }
    sendRequests(wasCopying);
  }

  private void sendRequests(boolean wasCopying) {

    if (writer.isPaused()) {
      sendSync(
          transaction.getRun().operations().size() - 1, () -> writeAndSend(writer::resume, false));
    } else if (!writer.isCopying()) {
      endSegment();
    } else if (wasCopying && !replies.awaitsCopyStart()) {
      connection.flushAndThen(() -> onCopyDecided(replies.getError() == null));
    } else {
      // A backend that copies ignores Sync, so the segment stays open until the copy ends.
      connection.writeWithoutReply(FrontendMessages::writeFlush);
      connection.flush();
    }
  }

  private void endSegment() {
    Run run = transaction.getRun();
    int operationCount = run.operations().size();
    if (run.finishes() && !transaction.isMaintenance()) {
      if (snapshotGuard != null) {
        snapshotGuard.beforeFinish();
      }
      finisher =
          new TransactionFinisher(
              transaction, services, start, backend, writer, this::getSnapshotVersion);
      if (connection.isIdle()
          && connection.getTransactionStatus() == 'T'
          && !writer.getEffects().needsExtraction()) {
        // The agent already has everything that a round trip could tell.
        continueWhenUncancelled(this::onSegmentEnd);
        return;
      }

      finisher.writeStatements(operationCount);
    }
    sendSync(
        run.finishes() ? operationCount : Math.max(0, operationCount - 1),
        () -> continueWhenUncancelled(this::onSegmentEnd));
  }

  /** {@code operationIndex} is the operation to which an error of the Sync belongs. */
  private void sendSync(int operationIndex, Runnable continuation) {
    connection.writeSync(
        replies.createSyncHandler(
            operationIndex,
            () -> {
              if (transaction.getState() == TransactionState.RUNNING) {
                continuation.run();
              }
            }));
    connection.flush();
  }

  private void continueWhenUncancelled(Runnable continuation) {
    transaction.changeState(TransactionState.FINISHING);
    backend.stopCancelling(
        () -> {
          if (transaction.getState() == TransactionState.FINISHING) {
            continuation.run();
          }
        });
  }

  private void onSegmentEnd() {
    if (snapshotGuard != null) {
      snapshotGuard.endRun(replies.getError() != null);
      if (snapshotGuard.isPartial()) {
        transaction.onPartialSnapshot(snapshotGuard.isRepeatable());
        return;
      }
    }
    new RunVerifier(transaction, services, start).verifyRun();
  }

  @Override
  public void onError() {
    if (transaction.hasBackend()) {

      transaction.getReporter().reportFailureBetweenRuns();
    }
  }

  @Override
  public void onCopyDecided(boolean hasStarted) {
    if (transaction.getState() != TransactionState.RUNNING) {
      return;
    }
    if (hasStarted) {
      continueWhenUncancelled(
          () -> {
            if (replies.getError() == null) {
              transaction.completeRun(new Outcome.CopyIn());
            } else {
              transaction.changeState(TransactionState.RUNNING);
              onCopyDecided(false);
            }
          });
    } else {
      writer.failCopy("the copy has failed");
      endSegment();
    }
  }

  @Override
  public void onChunk(byte[] messages) {
    if (transaction.hasEnded() || !transaction.getProtocol().acceptsOutput()) {
      return;
    }
    if (isSnapshotValid()) {
      transaction.getReporter().reportOutput(messages);
    } else {
      transaction.abortWith(ExecutionErrors.SCHEMA_CHANGED);
    }
  }

  /**
   * Whether the results of the current run may reach the client. A first run that has waited for a
   * schema change starts again. A later one sees the new definitions, as on one server.
   */
  boolean isSnapshotValid() {
    SnapshotCheck check = writer.getSnapshotCheck();
    return check.isSnapshotValid(snapshotVersion)
        && !(canRenewSnapshot() && check.hasMissedSchemaChange(snapshotVersion));
  }

  /** Whether the run can start again with a newer snapshot, unnoticed by its client. */
  boolean canRenewSnapshot() {
    return !start.isReadCommitted() && transaction.canRepeatRun();
  }

  /** Whether a concurrent {@code REINDEX} has ended its build during the transaction. */
  boolean overlapsReindex() {
    return reindexEpoch < 0 || reindexEpoch != services.getDatabase().getReindexEpoch();
  }

  /** Returns the failure of the current run, and undoes what its skipped operations have set. */
  Outcome createFailure(PostgresException error) {
    Run run = transaction.getRun();
    int index =
        Math.min(replies.getErrorIndex(), run.operations().size() - (run.finishes() ? 0 : 1));
    variables.undoFrom(index);
    return ExecutionErrors.createFailed(Math.max(0, index), error, start.isExplicit());
  }

  /** Forgets the results of a run that its savepoint has undone. */
  void discardRun() {
    replies.takeOutput();
    variables.undoFrom(0);
    notices.discardRun();
    Objects.requireNonNull(writer.getEffects().getCaptureMode()).afterRun(false);
    finisher = null;
  }

  @Nullable RunSavepoint getSavepoint() {
    return savepoint;
  }

  byte[] takeOutput() {
    return replies.takeOutput();
  }

  /** Ends the current run. Its completion has those of {@code parameters} that have changed. */
  Completion takeCompletion(Outcome outcome, Map<String, String> parameters) {
    replies.clearError();
    notices.endRun(transaction.getRun().operations().size());
    return new Completion(
        outcome,
        getSnapshotVersion(),
        parameterChanges.takeChanges(parameters, writer.reportsAllParameters()),
        variables.takeChanges());
  }

  void recordCost() {
    ProfileCache.recordRun(
        transaction.getRun().entries(),
        services.getScheduler().getNanoTime() - backend.busySinceNanos,
        transaction.getReporter().hasStreamedOutput());
  }

  /** See {@link SessionState#UNREPEATABLE_KEY}. */
  void setUnrepeatable(boolean isUnrepeatable) {
    variables.update(
        -1,
        map ->
            map.compute(SessionState.UNREPEATABLE_KEY, (key, old) -> isUnrepeatable ? "" : null));
  }

  Map<String, String> getInitialParameters() {
    return parameterChanges.getInitial();
  }

  /** Whether the backend has reported a parameter since the transaction began. */
  boolean hasChangedParameters() {
    return !parameterChanges.isInitial(connection.getReportedParameters());
  }

  /** Must precede the release of the backend. */
  void detachBackend() {
    writer.cleanUp();
    notices.close();
  }

  /** Follows the end of the transaction. */
  void close() {
    if (snapshotGuard != null) {
      snapshotGuard.close();
    }
    TransactionCapture capture = writer.getEffects().getCapture();
    if (capture != null) {
      capture.releaseMemory();
    }
  }

  /** Returns the error of the current run, or null. */
  @Nullable PostgresException getError() {
    return replies.getError();
  }

  long getSnapshotVersion() {
    return snapshotVersion;
  }

  OperationWriter getWriter() {
    return writer;
  }

  NoticeHandler getNotices() {
    return notices;
  }

  @Nullable TransactionFinisher getFinisher() {
    return finisher;
  }
}
