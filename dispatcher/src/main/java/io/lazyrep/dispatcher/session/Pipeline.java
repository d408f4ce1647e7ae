package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.IndexChangeStatus;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.execution.BatchExecution;
import io.lazyrep.dispatcher.execution.CachedExecution;
import io.lazyrep.dispatcher.execution.Execution;
import io.lazyrep.dispatcher.execution.WaitEvent;
import io.lazyrep.dispatcher.maintenance.IndexChangeCoordinator;
import io.lazyrep.dispatcher.maintenance.MaintenanceBroadcast;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.DispatcherMetrics;
import io.lazyrep.dispatcher.model.ResultListener;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.session.PipelineState.AwaitingReply;
import io.lazyrep.dispatcher.session.PipelineState.ChangingIndex;
import io.lazyrep.dispatcher.session.PipelineState.Executing;
import io.lazyrep.dispatcher.session.PipelineState.Purpose;
import io.lazyrep.dispatcher.session.PipelineState.Simple;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.ReadAddresses;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.ConcurrentStatement;
import java.time.Duration;
import java.util.Arrays;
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

    /** The client gets these whole backend messages. */
    void onOutput(byte[] messages);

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
  private PipelineState state = Simple.READY;
  private boolean isInScript;

  /** The CommandComplete of the last {@link #commitCopy}. */
  private byte[] heldCompletion = new byte[0];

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
    return !state.acceptsMessages();
  }

  /** Returns null unless it waits for another node. */
  @Nullable WaitEvent findWaitEvent() {
    if (state instanceof Executing executing) {
      return executing.execution().getWaitEvent();
    }
    return isBusy() ? WaitEvent.REPLY : null;
  }

  /** Whether a commit can have been submitted, and the client has not got its result yet. */
  boolean mayBeCommitting() {
    WaitEvent event = findWaitEvent();
    return event == WaitEvent.CERTIFICATION || event == WaitEvent.QUEUE || event == WaitEvent.REPLY;
  }

  /** Whether the batch in flight ends with a commit. */
  boolean isCommitting() {
    return state instanceof Executing executing && executing.purpose() == Purpose.COMMIT;
  }

  boolean isBatchEmpty() {
    return batch.isEmpty();
  }

  boolean isBatchFull() {
    return batch.isFull();
  }

  boolean expectsCopyData() {
    return state == Simple.COPYING;
  }

  /** Adds an operation. {@code statement} is the one that it starts to execute, if any. */
  void forward(Operation operation, @Nullable ParsedStatement statement) {
    if (statement != null) {
      context.onStatement(statement);
    }
    batch.add(operation, statement);
  }

  /** Must precede the {@link #forward} of {@code statement}. See {@link ReadAddresses}. */
  void checkRowAddresses(ParsedStatement statement, byte[] arguments) {
    transaction.checkRowAddresses(statement, arguments, batch.getStatementCount() == 0);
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
      execute(batch.needsSnapshot() ? Purpose.RUN : Purpose.PREPARE, next, null);
    } else {
      // Describing a statement must neither take the snapshot nor keep an engine connection.
      execute(Purpose.PREPARE_DETACHED, next, null);
    }
  }

  /** Runs {@code statement} alone, and hides its result. The batch must be empty. */
  void runHidden(ParsedStatement statement, Runnable next) {
    forward(statement);
    execute(Purpose.RUN_HIDDEN, next, null);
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
      execute(Purpose.COMMIT, next, null);
    }
  }

  /**
   * Ends the {@code COPY FROM STDIN} that ends a Query message, and commits. As on one server, its
   * CommandComplete follows the commit, and an error of the commit replaces it.
   */
  void commitCopy() {
    heldCompletion = new byte[0];
    execute(
        Purpose.END_COPY,
        () -> {
          byte[] completion = heldCompletion;
          commit(() -> onOutput(completion));
        },
        null);
  }

  /**
   * Rolls back, and waits for the release of its locks. If those were lost earlier, and the client
   * does not know that yet, it gets an error instead of {@code next}. The batch must be empty.
   */
  void rollBack(Runnable next) {
    Runnable end = () -> endTransaction(DispatcherMetrics.TransactionOutcome.ROLLED_BACK, next);
    if (!transaction.needsRollback()) {
      end.run();
      return;
    }
    transitionTo(Simple.RELEASING_LOCKS);
    transaction
        .getPlacement()
        .rollBack(
            loss ->
                endWait(
                    loss.isEmpty() || transaction.hasReportedAbort()
                        ? end
                        : () ->
                            reportFailure(
                                loss.get().sqlState(),
                                ClusterErrors.encodeError(loss.get()),
                                true)));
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
                context
                    .getGuard()
                    .wrapCallback(
                        () -> {
                          cancelRequest();
                          raise(ClusterErrors.NO_QUORUM);
                        }));
    Cancellable sent =
        sender.apply(
            result -> {
              timer.cancel();
              endWait(() -> next.accept(result));
            });
    Cancellable request =
        () -> {
          timer.cancel();
          sent.cancel();
        };
    transitionTo(new AwaitingReply(request, () -> raise(ClusterErrors.CANCELED)));
  }

  /**
   * Waits for a request that has its own timeout, and never replies at once. The batch must be
   * empty.
   */
  <T> void awaitReplicas(Function<Consumer<T>, Cancellable> sender, Consumer<T> next) {
    Cancellable request = sender.apply(result -> endWait(() -> next.accept(result)));
    transitionTo(new AwaitingReply(request, () -> raise(ClusterErrors.CANCELED)));
  }

  /** Runs an index command with {@code CONCURRENTLY}. No transaction may have started. */
  void changeIndex(
      Statement statement, ConcurrentStatement.Kind kind, Consumer<IndexChangeStatus> next) {
    IndexChangeCoordinator coordinator =
        new IndexChangeCoordinator(
            cluster, context, statement, kind, status -> endWait(() -> next.accept(status)));
    transitionTo(new ChangingIndex(coordinator));
    coordinator.start();
  }

  /** Waits until the locks that {@code releaser} releases are free for other sessions. */
  void awaitRelease(Consumer<Runnable> releaser, Runnable next) {
    transitionTo(Simple.RELEASING_LOCKS);
    releaser.accept(() -> endWait(next));
  }

  /** Handles a CancelRequest. */
  void cancel() {
    if (state instanceof Executing executing) {
      executing.execution().cancel();
    } else if (state instanceof AwaitingReply awaiting) {
      cancelRequest();
      awaiting.cancelHandler().run();
    } else if (state instanceof ChangingIndex changing) {
      changing.coordinator().interrupt(ClusterErrors.CANCELED);
    } else if (state == Simple.COPYING) {
      transaction.getAttempt().cancel();
    }
  }

  /** Releases everything, because the client has gone. */
  void close() {
    PipelineState previous = state;
    transitionTo(Simple.CLOSED);
    if (previous instanceof Executing executing) {
      executing.execution().abandon();
    } else if (previous instanceof AwaitingReply awaiting) {
      awaiting.request().cancel();
    } else if (previous instanceof ChangingIndex changing) {
      changing.coordinator().cancel();
    } else if (previous == Simple.READY && transaction.needsRollback()) {
      transaction.getPlacement().rollBack(loss -> {});
    }
    transaction.abortAttempt();
    context.reset();
    context.getLocks().endTransaction(Pipeline::doNothing);
    context.getLocks().releaseSessionLocks(Pipeline::doNothing);
  }

  @Override
  public void onOutput(byte[] messages) {
    Purpose purpose = state instanceof Executing executing ? executing.purpose() : null;
    if (purpose == Purpose.END_COPY && messages.length > 0) {
      int length = WireFormat.getLengthBeforeCommandComplete(messages);
      output.getBuffer().writeBytes(heldCompletion).writeBytes(messages, 0, length);
      heldCompletion = Arrays.copyOfRange(messages, length, messages.length);
    } else if (purpose != Purpose.RUN_HIDDEN) {
      undoLog.confirmAndCopy(messages, output.getBuffer());
      owner.onOutput(messages);
      ReadAddresses addresses = transaction.getReadAddresses();
      if (addresses != null) {
        addresses.addOutput(messages);
      }
    }
  }

  @Override
  public void awaitClient(Runnable callback) {
    output.awaitWritable(callback);
  }

  @Override
  public void onOpen(boolean isCopyIn) {
    if (state == Simple.CLOSED) {
      return;
    }
    Runnable next = ((Executing) state).continuation();
    transitionTo(isCopyIn ? Simple.COPYING : Simple.READY);
    if (isCopyIn) {
      transaction.getAttempt().setCopyListener(this::pollCopy);
    }
    proceed(next);
  }

  /** Fetches the pending error or output of a COPY with a batch that has no data. */
  private void pollCopy() {
    if (state == Simple.COPYING && batch.isEmpty()) {
      batch.add(new Operation.CopyData(new byte[0]), null);
      owner.resume();
    }
  }

  @Override
  public void onCommitted(boolean isUpdate) {
    if (state == Simple.CLOSED) {
      return;
    }
    Executing executing = (Executing) state;
    Runnable next = executing.continuation();
    transitionTo(Simple.READY);
    if (executing.purpose() == Purpose.COMMIT) {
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
    if (state instanceof Executing executing
        && executing.purpose() == Purpose.PREPARE
        && sqlState.equals(SqlError.SERIALIZATION_FAILURE)
        && transaction.hasLostAttempt()) {
      // Clients expect no conflict from a Parse, and do not repeat it. The next batch gets the
      // abort.
      batch = executing.batch();
      transitionTo(Simple.READY);
      execute(Purpose.PREPARE_DETACHED, executing.continuation(), errorResponse);
    } else if (state instanceof Executing executing && executing.deferredAbort() != null) {
      reportFailure(SqlError.SERIALIZATION_FAILURE, executing.deferredAbort(), false);
    } else {
      reportFailure(sqlState, errorResponse, isCommitFailure);
    }
  }

  private void reportFailure(String sqlState, byte[] errorResponse, boolean isCommitFailure) {
    transitionTo(Simple.READY);
    if (sqlState.equals(SqlError.SERIALIZATION_FAILURE)) {
      transaction.markAbortReported();
      cluster
          .metrics()
          .recordConflict(transaction.meter.takeConflictTable(errorResponse, cluster.versions()));
    }
    undoLog.undoUnconfirmed();
    owner.onError(errorResponse);
    if (state == Simple.CLOSED) {
      return;
    }
    DispatcherMetrics.TransactionOutcome outcome =
        DispatcherMetrics.TransactionOutcome.ofError(sqlState);
    if (!transaction.needsRollback()
        || transaction.getAttempt().hasFailedRun()
        || isCommitFailure
        || transaction.canRecover()) {
      failTransaction(outcome, isCommitFailure);
    } else {
      // The engine has not seen the error, so the locks are still held.
      awaitRelease(
          callback -> transaction.getPlacement().rollBack(loss -> callback.run()),
          () -> failTransaction(outcome, false));
    }
  }

  private void failTransaction(
      DispatcherMetrics.TransactionOutcome outcome, boolean isCommitFailure) {
    if (!transaction.isExplicit() || isCommitFailure) {
      endTransaction(outcome, Pipeline::doNothing);
      return;
    }
    if (!transaction.isFailed()) {
      transaction.setFailure(outcome);
    }
    if (transaction.canRecover()) {
      awaitRelease(
          callback -> context.releaseSavepointLocks(transaction, callback), Pipeline::doNothing);
    } else {
      transaction.forbidRecovery();
      awaitRelease(context.getLocks()::endTransaction, Pipeline::doNothing);
    }
  }

  private void execute(Purpose purpose, Runnable next, byte @Nullable [] deferredAbort) {
    CachedExecution cached =
        purpose == Purpose.COMMIT
            ? CachedExecution.tryCreate(cluster, context, transaction, batch, this)
            : null;
    Execution execution =
        cached != null
            ? cached
            : new BatchExecution(
                cluster,
                context,
                purpose == Purpose.PREPARE_DETACHED ? new Transaction() : transaction,
                batch,
                purpose == Purpose.PREPARE_DETACHED || purpose == Purpose.COMMIT,
                this);
    transitionTo(new Executing(execution, batch, purpose, next, deferredAbort));
    batch = new Batch();
    execution.start();
  }

  /**
   * Throws IllegalStateException unless {@link PipelineState#canFollow} lists the transition. Any
   * callback of the owner can close the pipeline, which then stays closed.
   */
  private void transitionTo(PipelineState next) {
    if (state == Simple.CLOSED) {
      return;
    }
    if (!next.canFollow(state)) {
      throw new IllegalStateException(
          "illegal transition of a pipeline from " + state + " to " + next);
    }
    if (next instanceof Executing executing) {
      transaction.meter.beginWait(executing.batch(), cluster.getNanoTime());
    } else if (state instanceof Executing) {
      transaction.meter.endWait(cluster.getNanoTime());
    }
    state = next;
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
    if (transaction.hasStarted()
        || transaction.hasQueried()
        || transaction.meter.isCachedRead()
        || !recorded.isCommitted()) {
      cluster.metrics().recordTransaction(recorded, transaction.meter.getWaitNanos());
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
    Consumer<List<SqlError>> callback =
        warnings ->
            endWait(
                () -> {
                  warnings.forEach(
                      warning -> BackendMessages.writeWarning(output.getBuffer(), warning));
                  next.run();
                });
    transitionTo(
        new AwaitingReply(
            new MaintenanceBroadcast(cluster, context, statements, callback).start(targets),
            () -> callback.accept(List.of(ClusterErrors.CANCELED))));
  }

  private void cancelRequest() {
    ((AwaitingReply) state).request().cancel();
    transitionTo(Simple.READY);
  }

  private void endWait(Runnable next) {
    context
        .getGuard()
        .execute(
            () -> {
              transitionTo(Simple.READY);
              proceed(next);
            });
  }

  private void proceed(Runnable next) {
    if (state != Simple.CLOSED) {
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
