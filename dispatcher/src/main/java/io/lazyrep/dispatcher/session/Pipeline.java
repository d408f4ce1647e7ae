package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.transaction.Batch;
import io.lazyrep.dispatcher.transaction.BatchExecution;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.ClusterErrors;
import io.lazyrep.dispatcher.transaction.DispatcherMetrics;
import io.lazyrep.dispatcher.transaction.MaintenanceBroadcast;
import io.lazyrep.dispatcher.transaction.ResultListener;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.WireFormat;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects a session's operations into batches, runs them in its transaction, and keeps the
 * dispatcher's own replies in order with the engine's.
 *
 * <p>A method that takes a continuation can leave the pipeline busy, so it is the last thing that a
 * message handler calls. After a failure the continuation is dropped. It may throw a
 * SqlErrorException, which fails the transaction.
 */
final class Pipeline implements ResultListener {
  /** The session whose messages fill the pipeline. */
  interface Owner {
    /** The remaining messages up to the next Sync must be skipped. */
    void onError(byte[] errorResponse);

    void onTransactionEnd();

    /** The pipeline may no longer be busy. */
    void resume();
  }

  private static final int MAX_MAINTENANCE_STATEMENTS = 1000;

  private final ClusterAccess cluster;
  private final SessionContext context;
  private final ClientOutput output;
  private final Owner owner;
  private final UndoLog undoLog = new UndoLog();
  private final Set<Statement> maintenanceStatements = new LinkedHashSet<>(0);
  private boolean isMaintenanceInBlock;
  private Transaction transaction = new Transaction();
  private Batch batch = new Batch();
  private Runnable continuation = Pipeline::doNothing;
  private @Nullable BatchExecution execution;
  private @Nullable Cancellable request;

  /** The batch in flight, if it only prepares statements in the open transaction. */
  private @Nullable Batch preparingBatch;

  /**
   * The abort that such a batch met. It is reported if the batch also fails without the
   * transaction.
   */
  private byte @Nullable [] deferredAbort;

  private @Nullable Runnable cancelHandler;
  private boolean isReleasingLocks;
  private boolean commitsTransaction;
  private boolean discardsOutput;
  private boolean expectsCopyData;
  private boolean isInScript;
  private boolean isClosed;

  Pipeline(ClusterAccess cluster, SessionContext context, ClientOutput output, Owner owner) {
    this.cluster = cluster;
    this.context = context;
    this.output = output;
    this.owner = owner;
  }

  Transaction getTransaction() {
    return transaction;
  }

  /** Whether {@code BEGIN} or a Query message of several statements encloses the next statement. */
  boolean isInBlock() {
    return isInScript || transaction.isExplicit();
  }

  void setInScript(boolean inScript) {
    isInScript = inScript;
  }

  /** Whether the transaction consists of just the statement that was added last. */
  boolean hasSingleStatement() {
    return !isInBlock() && !transaction.hasStarted() && batch.getStatementCount() == 1;
  }

  boolean isBusy() {
    return execution != null || request != null || isReleasingLocks || isClosed;
  }

  boolean isBatchEmpty() {
    return batch.isEmpty();
  }

  boolean isBatchFull() {
    return batch.isFull();
  }

  boolean expectsCopyData() {
    return expectsCopyData;
  }

  /** Adds an operation. {@code statement} is the one that it starts to execute, if any. */
  void forward(Operation operation, @Nullable ParsedStatement statement) {
    if (statement != null) {
      context.onStatement(statement);
    }
    batch.add(operation, statement);
  }

  /** Adds {@code statement} as a simple query. */
  void forward(ParsedStatement statement) {
    batch.add(new Operation.Query(statement.statement()), statement);
  }

  /** Has the other replicas repeat {@code statement}, which was added last, after the commit. */
  void addMaintenance(Statement statement) {
    isMaintenanceInBlock = !hasSingleStatement();
    if (maintenanceStatements.size() < MAX_MAINTENANCE_STATEMENTS) {
      maintenanceStatements.add(statement);
    }
  }

  void forwardParse(ParsedStatement statement) {
    context.onStatement(statement);
    batch.add(new Operation.Parse(statement.statement()), null);
  }

  /** Sends {@code messages} after the results of the operations so far. */
  void reply(byte[] messages) {
    if (batch.isEmpty()) {
      onOutput(messages);
    } else {
      batch.add(new Operation.Echo(messages), null);
    }
  }

  /** An entry must precede the {@link #forward} or {@link #reply} that yields its reply. */
  UndoLog getUndoLog() {
    return undoLog;
  }

  void runBatch() {
    runBatch(Pipeline::doNothing);
  }

  /** Runs the operations so far, and leaves the transaction open. */
  void runBatch(Runnable next) {
    if (batch.isEmpty()) {
      runGuarded(next);
    } else if (batch.needsSnapshot() || transaction.hasStarted()) {
      preparingBatch = batch.needsSnapshot() ? null : batch;
      execute(transaction, false, next);
    } else {
      // Describing a statement must neither take the snapshot nor keep an engine connection.
      execute(new Transaction(), true, next);
    }
  }

  /** Runs {@code statement} alone, and hides its result. The batch must be empty. */
  void runHidden(ParsedStatement statement, Runnable next) {
    discardsOutput = true;
    forward(statement);
    runBatch(next);
  }

  /** Runs the operations so far and commits. */
  void commit(Runnable next) {
    if (batch.isEmpty() && !transaction.needsCommit()) {
      endTransaction(DispatcherMetrics.TransactionOutcome.READ, next);
    } else if (!batch.isEmpty()
        && (transaction.canRecover() || !(batch.needsSnapshot() || transaction.hasStarted()))) {
      // A failed operation must leave the savepoints usable.
      runBatch(() -> commit(next));
    } else {
      execute(transaction, true, next);
    }
  }

  /** Rolls back. The batch must be empty. */
  void rollBack(Runnable next) {
    endTransaction(DispatcherMetrics.TransactionOutcome.ROLLED_BACK, next);
  }

  /** Fails with {@code error} if the operations so far succeed. */
  void raise(SqlError error) {
    runBatch(
        () ->
            onFailure(
                error.sqlState(),
                WireFormat.toBytes(buffer -> BackendMessages.writeError(buffer, error)),
                false));
  }

  /**
   * Waits for the certifiers' reply to the request that {@code sender} sends. The batch must be
   * empty.
   */
  <T> void awaitCertifiers(Function<Consumer<T>, Cancellable> sender, Consumer<T> next) {
    Cancellable timer =
        cluster
            .scheduler()
            .schedule(
                Duration.ofNanos(cluster.timeouts().startNanos()),
                () -> failRequest(ClusterErrors.NO_QUORUM));
    Cancellable sent =
        sender.apply(
            result -> {
              timer.cancel();
              request = null;
              proceed(() -> next.accept(result));
            });
    request =
        () -> {
          timer.cancel();
          sent.cancel();
        };
  }

  /**
   * Waits for a request that has its own timeout, and never replies at once. The batch must be
   * empty.
   */
  <T> void awaitReplicas(Function<Consumer<T>, Cancellable> sender, Consumer<T> next) {
    request =
        sender.apply(
            result -> {
              request = null;
              proceed(() -> next.accept(result));
            });
  }

  /** Waits until the locks that {@code releaser} releases are free for other sessions. */
  void awaitRelease(Consumer<Runnable> releaser, Runnable next) {
    isReleasingLocks = true;
    releaser.accept(
        () -> {
          isReleasingLocks = false;
          proceed(next);
        });
  }

  /** Handles a CancelRequest. */
  void cancel() {
    if (isClosed) {
      return;
    }
    if (execution != null) {
      execution.cancel();
    } else if (request != null && cancelHandler != null) {
      request.cancel();
      cancelHandler.run();
    } else if (request != null) {
      failRequest(ClusterErrors.CANCELED);
    }
  }

  /** Releases everything, because the client has gone. */
  void close() {
    isClosed = true;
    if (execution != null) {
      execution.abandon();
    }
    if (request != null) {
      request.cancel();
    }
    transaction.abortAttempt();
    context.reset();
    context.getLocks().endTransaction(Pipeline::doNothing);
    context.getLocks().releaseSessionLocks(Pipeline::doNothing);
  }

  @Override
  public void onOutput(byte[] messages) {
    if (!discardsOutput) {
      undoLog.confirmAndCopy(messages, output.getBuffer());
    }
  }

  @Override
  public void awaitClient(Runnable callback) {
    output.awaitWritable(callback);
  }

  @Override
  public void onOpen(boolean isCopyIn) {
    Runnable next = endExecution();
    expectsCopyData = isCopyIn;
    proceed(next);
  }

  @Override
  public void onCommitted(boolean isUpdate) {
    Runnable next = endExecution();
    if (commitsTransaction) {
      endTransaction(
          isUpdate
              ? DispatcherMetrics.TransactionOutcome.UPDATE
              : DispatcherMetrics.TransactionOutcome.READ,
          next);
    } else {
      proceed(next);
    }
  }

  @Override
  public void onFailure(String sqlState, byte[] errorResponse, boolean isCommitFailure) {
    if (preparingBatch != null
        && sqlState.equals(SqlError.SERIALIZATION_FAILURE)
        && transaction.hasLostAttempt()) {
      // Clients expect no conflict from a Parse, and do not repeat it. The next batch gets the
      // abort.
      batch = preparingBatch;
      Runnable next = endExecution();
      deferredAbort = errorResponse;
      execute(new Transaction(), true, next);
    } else if (deferredAbort != null) {
      reportFailure(SqlError.SERIALIZATION_FAILURE, deferredAbort, false);
    } else {
      reportFailure(sqlState, errorResponse, isCommitFailure);
    }
  }

  private void reportFailure(String sqlState, byte[] errorResponse, boolean isCommitFailure) {
    endExecution();
    undoLog.undoUnconfirmed();
    owner.onError(errorResponse);
    if (isClosed) {
      return;
    }
    DispatcherMetrics.TransactionOutcome outcome =
        DispatcherMetrics.TransactionOutcome.ofError(sqlState);
    if (!transaction.isExplicit() || isCommitFailure) {
      endTransaction(outcome, Pipeline::doNothing);
      return;
    }
    if (!transaction.isFailed()) {
      transaction.setFailure(outcome);
    }
    if (transaction.canRecover()) {
      proceed(Pipeline::doNothing);
    } else {
      transaction.abortAttempt();
      awaitRelease(context.getLocks()::endTransaction, Pipeline::doNothing);
    }
  }

  private void execute(Transaction target, boolean finish, Runnable next) {
    continuation = next;
    commitsTransaction = finish && target == transaction;
    execution = new BatchExecution(cluster, context, target, batch, finish, this);
    batch = new Batch();
    execution.start();
  }

  private Runnable endExecution() {
    Runnable next = continuation;
    continuation = Pipeline::doNothing;
    execution = null;
    preparingBatch = null;
    deferredAbort = null;
    discardsOutput = false;
    expectsCopyData = false;
    return next;
  }

  private void endTransaction(DispatcherMetrics.TransactionOutcome outcome, Runnable afterEnd) {
    List<Statement> maintenance = List.copyOf(maintenanceStatements);
    maintenanceStatements.clear();
    Runnable next =
        maintenance.isEmpty() || !outcome.isCommitted()
            ? afterEnd
            : () -> broadcastMaintenance(maintenance, afterEnd);
    DispatcherMetrics.TransactionOutcome recorded =
        Objects.requireNonNullElse(transaction.getFailure(), outcome);
    if (transaction.hasStarted() || !recorded.isCommitted()) {
      cluster.metrics().recordTransaction(recorded);
    }
    transaction.abortAttempt();
    transaction = new Transaction();
    context.endTransaction(outcome.isCommitted());
    owner.onTransactionEnd();
    if (context.getLocks().hasTransactionLocks()) {
      awaitRelease(context.getLocks()::endTransaction, next);
    } else {
      proceed(next);
    }
  }

  /** The transaction has committed, so a CancelRequest only ends the wait. */
  private void broadcastMaintenance(List<Statement> statements, Runnable next) {
    List<ReplicaConnection> targets =
        MaintenanceBroadcast.listTargets(cluster, context, isMaintenanceInBlock);
    if (targets.isEmpty()) {
      next.run();
      return;
    }
    this.<List<SqlError>>awaitReplicas(
        callback -> {
          cancelHandler = () -> callback.accept(List.of(ClusterErrors.CANCELED));
          return new MaintenanceBroadcast(cluster, context, statements, callback).start(targets);
        },
        warnings -> {
          cancelHandler = null;
          warnings.forEach(warning -> BackendMessages.writeWarning(output.getBuffer(), warning));
          next.run();
        });
  }

  private void failRequest(SqlError error) {
    Objects.requireNonNull(request).cancel();
    request = null;
    raise(error);
  }

  private void proceed(Runnable next) {
    if (!isClosed) {
      runGuarded(next);
      owner.resume();
    }
  }

  private void runGuarded(Runnable action) {
    try {
      action.run();
    } catch (SqlErrorException exception) {
      raise(exception.getError());
    }
  }

  private static void doNothing() {}
}
