package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.core.memory.Reservation;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.execution.SyntaxCheck;
import io.lazyrep.dispatcher.lock.LockMonitor;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import io.lazyrep.dispatcher.transaction.UnreportedCommits;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlScript;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The message loop of an authenticated client. */
final class Session implements Pipeline.Owner {
  /**
   * PostgreSQL runs each message on arrival, and sends an error at once. Operations that run before
   * their Sync cannot be retried, so they wait this long for the client's next message.
   */
  private static final Duration BATCH_TIMEOUT = Duration.ofMillis(200);

  private final SqlServer server;
  private final ClientConnection connection;
  private final ClientInput input;
  private final ClientOutput output;
  private final SessionContext context;
  private final Pipeline pipeline;
  private final PreparedStatements statements = new PreparedStatements();
  private final Reservation stateMemory = MemoryBudget.getNodeBudget().createReservation();
  private final PortalTable portals = new PortalTable();
  private final NotificationQueue notifications;
  private final StatementRunner runner;
  private final ExtendedProtocol extendedProtocol;
  private final SessionRegistry.CancelKey cancelKey;
  private final SessionMonitor monitor;
  private final StatementRecorder recorder;
  private final @Nullable ReplicationSession replication;
  private final Map<TrackedSetting, String> startupSettings;

  /** The remaining statements of the Query message in progress. */
  private @Nullable Iterator<String> script;

  /** The Query message in progress, if it began outside a transaction block. */
  private @Nullable String openingScript;

  /** Present while {@code script} has a semicolon, and other characters than ASCII. */
  private @Nullable ScriptEncoding scriptEncoding;

  private boolean hasSyntaxError;
  private Cancellable limitCheck = () -> {};
  private LoginQueue.@Nullable Login login;
  private Cancellable batchTimer = () -> {};
  private boolean isAdmitted;
  private boolean hasStarted;
  private boolean skipsUntilSync;

  /** Whether no message has followed the last ReadyForQuery, which reported no transaction. */
  private boolean isIdle;

  /** Whether the buffered output must not wait for the result of the batch in flight. */
  private boolean needsFlush;

  Session(
      SqlServer server,
      ClientConnection connection,
      ClientInput input,
      ClientOutput output,
      StartupParameters parameters,
      String roleKey) {
    this.server = server;
    this.connection = connection;
    this.input = input;
    this.output = output;
    ClusterAccess cluster = server.cluster;
    SessionState state =
        new SessionState(
            roleKey, parameters.engineSettings(), parameters.createAssignments(), Map.of());
    cancelKey =
        server.registry.register(
            completion ->
                cluster
                    .scheduler()
                    .execute(
                        () -> {
                          cancel();
                          completion.run();
                        }));
    context =
        new SessionContext(
            cluster,
            server.groups,
            state,
            parameters.dispatcherSettings(),
            cancelKey.processId(),
            connection.getGuard());
    context.setAddresses(connection.getAddresses());
    context.setOwner(roleKey.equals(server.config.owner()));
    startupSettings = parameters.dispatcherSettings();
    pipeline = new Pipeline(cluster, context, output, this);
    monitor = new SessionMonitor(cluster.scheduler(), context, pipeline, connection);
    recorder =
        new StatementRecorder(
            server, context, WireFormat.decodeUtf8(parameters.user()), monitor::decodeText);
    notifications = new NotificationQueue(cluster, server.notifications, context, connection);
    runner =
        new StatementRunner(
            cluster, context, pipeline, statements, portals, notifications, server.statusSource);
    extendedProtocol =
        new ExtendedProtocol(
            server.statements, pipeline, statements, portals, runner, monitor, recorder);
    replication =
        parameters.isReplication()
            ? new ReplicationSession(server, connection, input, output, context, pipeline, runner)
            : null;
  }

  void start(String user, boolean hasConnectionLimit) {
    startupSettings.forEach(context::checkSetting);
    if (!hasConnectionLimit) {
      enqueueLogin();
      return;
    }
    server.sessions.put(cancelKey.processId(), monitor);
    limitCheck = ConnectionLimitCheck.checkLimit(server, connection, user, this::enqueueLogin);
  }

  private void enqueueLogin() {
    login = server.logins.enqueue(context.getGuard().wrapCallback(this::reportParameters));
  }

  /**
   * Has an engine validate the startup parameters and report the initial ones. This must be the
   * session's first transaction and have no statement, because its variables become the defaults.
   */
  private void reportParameters() {
    isAdmitted = true;
    pipeline.forward(new Operation.ReportParameters(), null);
    pipeline.commit(
        () -> {
          context.adoptDefaults();
          if (replication == null) {
            completeStartup();
          } else {
            replication.checkPrivilege(() -> pipeline.commit(this::completeStartup));
          }
        });
  }

  private void completeStartup() {
    hasStarted = true;
    Optional.ofNullable(login).ifPresent(LoginQueue.Login::onStarted);
    server.sessions.put(cancelKey.processId(), monitor);
    context.getParameters().writeChanges(output.getBuffer());
    BackendMessages.writeBackendKeyData(
        output.getBuffer(), cancelKey.processId(), cancelKey.secret());
    writeReadyForQuery();
  }

  /** Throws a SqlErrorException if the connection must end. */
  void processInput() {
    batchTimer.cancel();
    if (replication != null) {
      replication.processInput();
    }
    if (monitor.isTerminating() && !pipeline.isBusy()) {
      if (awaitsOnlyReadyForQuery()) {
        writeReadyForQuery();
      }
      throw new SqlErrorException(SqlServer.SHUTDOWN);
    }
    boolean hasProgressed = isAdmitted;
    while (hasProgressed && !pipeline.isBusy() && output.hasCapacity()) {
      if (isIdle && server.isDraining()) {
        throw new SqlErrorException(SqlServer.SHUTDOWN);
      }
      if (script == null && pipeline.isBatchEmpty()) {
        input.onMessagesCompleted();
      } else if (pipeline.isBatchEmpty()) {
        input.onCopyDataCompleted();
      }
      hasProgressed =
          (script == null || pipeline.expectsCopyData())
              ? processMessage()
              : continueScript(script);
    }
    if (connection.isClosed()) {
      return;
    }
    if (isIdle) {
      notifications.deliver(output);
      if (context.getFatalError() != null) {
        throw new SqlErrorException(context.getFatalError());
      }
    }
    if (needsFlush || !pipeline.isBusy()) {
      needsFlush = false;
      output.flush();
    }
    if (!pipeline.isBusy() && !pipeline.isBatchEmpty() && output.hasCapacity()) {
      batchTimer =
          server
              .cluster
              .scheduler()
              .schedule(BATCH_TIMEOUT, context.getGuard().wrapCallback(this::onBatchTimeout));
    }
  }

  private void onBatchTimeout() {
    if (!pipeline.isBusy()) {
      pipeline.runBatch();
    }
  }

  /**
   * Whether the client has sent Terminate behind work that can commit. As on PostgreSQL, that work
   * runs although the client has closed its socket.
   */
  boolean hasWorkBeforeTerminate() {
    int messageCount = input.countMessagesBefore('X');
    return hasStarted
        && messageCount >= 0
        && (messageCount > 0
            || (script != null && (script.hasNext() || !pipeline.getTransaction().isExplicit()))
            || pipeline.isCommitting());
  }

  /** Whether a commit has ended the Query message, or only a Sync follows it. */
  private boolean awaitsOnlyReadyForQuery() {
    return context.getCommits().hasUnansweredSubmission()
        && pipeline.isBatchEmpty()
        && !pipeline.getTransaction().hasStarted()
        && (script == null ? input.peekType(server.maxMessageBytes) == 'S' : !script.hasNext());
  }

  UnreportedCommits getCommits() {
    return context.getCommits();
  }

  LockMonitor getLockMonitor() {
    return context.getLocks().getMonitor();
  }

  private void cancel() {
    context.getGuard().execute(pipeline::cancel);
  }

  void release() {
    limitCheck.cancel();
    Optional.ofNullable(login).ifPresent(Cancellable::cancel);
    batchTimer.cancel();
    server.sessions.remove(cancelKey.processId());
    server.registry.unregister(cancelKey);
    pipeline.close();
    recorder.countSuspendedCalls();
    if (replication != null) {
      replication.release();
    }
    notifications.release();
    statements.release();
    stateMemory.release();
  }

  @Override
  public void onError(byte[] errorResponse) {
    if (!hasStarted) {
      connection.close(
          ErrorFields.read(Unpooled.wrappedBuffer(errorResponse).skipBytes(WireFormat.HEADER_BYTES))
              .toSqlError());
      return;
    }
    output.getBuffer().writeBytes(errorResponse);
    recorder.onError(errorResponse);
    if (!pipeline.getTransaction().isFailed()) {
      portals.onFailure();
    }
    if (script == null) {
      skipsUntilSync = true;
    } else {
      script = Collections.emptyIterator();
      hasSyntaxError =
          ErrorFields.read(Unpooled.wrappedBuffer(errorResponse).skipBytes(WireFormat.HEADER_BYTES))
              .getSqlState()
              .equals(SyntaxCheck.SYNTAX_ERROR);
    }
  }

  @Override
  public void onOutput(byte[] messages) {
    recorder.onOutput(messages, pipeline.getTransaction().meter.isCachedRead());
  }

  @Override
  public void onTransactionEnd() {
    recorder.countSuspendedCalls();
    portals.onTransactionEnd();
    monitor.onTransactionEnd();
    notifications.onTransactionEnd();
  }

  @Override
  public void resume() {
    connection.processInput();
  }

  private boolean continueScript(Iterator<String> remaining) {
    if (!remaining.hasNext()) {
      synchronize();
    } else if (pipeline.isBatchFull()
        || (scriptEncoding != null
            && scriptEncoding.mayHaveChanged()
            && !pipeline.isBatchEmpty())) {
      pipeline.runBatch();
    } else {
      try {
        String text = remaining.next();
        if (remaining.hasNext()) {
          pipeline.setInScript(true);
        }
        if (scriptEncoding != null) {
          text = scriptEncoding.convertStatement(text, context.getParameters().getEncoding());
        }
        ParsedStatement statement = server.statements.parseSimple(text);
        if (scriptEncoding != null) {
          scriptEncoding.addStatement(statement);
        }
        updateLogThreshold();
        recorder.onExecute(recorder.createCall(statement));
        runner.runSimple(statement);
      } catch (SqlErrorException exception) {
        pipeline.raise(exception.getError());
      }
    }
    return true;
  }

  private boolean processMessage() {
    int type = input.peekType(server.maxMessageBytes);
    boolean isCopyPending = pipeline.expectsCopyData() && !pipeline.isBatchEmpty();
    // An error in the extended messages before a Query or a FunctionCall must skip it.
    boolean endsBatch = (type == 'Q' || type == 'F') && !pipeline.isBatchEmpty();
    if (type < 0 ? isCopyPending : endsBatch || (type != 'S' && pipeline.isBatchFull())) {
      pipeline.runBatch();
      return true;
    }
    if (type < 0) {
      return false;
    }
    if ("QPBDECHSXFdcf".indexOf(type) < 0) {
      throw new SqlErrorException(
          SqlError.PROTOCOL_VIOLATION, "invalid frontend message type " + type);
    }
    ByteBuf body = input.readBody();
    try {
      if (type == 'X') {
        connection.close(null);
      } else if (pipeline.expectsCopyData()) {
        handleCopyMessage(type, body);
      } else if (!skipsUntilSync || type == 'S') {
        handleMessage(type, body);
      }
    } catch (SqlErrorException exception) {
      pipeline.raise(exception.getError());
    } catch (IndexOutOfBoundsException exception) {
      pipeline.raise(SqlError.of(SqlError.PROTOCOL_VIOLATION, "insufficient data left in message"));
    }
    return true;
  }

  private void handleMessage(int type, ByteBuf body) {
    if (type == 'd' || type == 'c' || type == 'f') {
      // A client may keep sending the data of a COPY that has failed.
      return;
    }
    isIdle = false;
    if (type != 'Q' && type != 'S') {
      updateLogThreshold();
    }
    switch (type) {
      case 'Q' -> handleQuery(body);
      case 'P' -> extendedProtocol.handleParse(body);
      case 'B' -> extendedProtocol.handleBind(body);
      case 'D' -> extendedProtocol.handleDescribe(body);
      case 'E' -> extendedProtocol.handleExecute(body);
      case 'C' -> extendedProtocol.handleClose(body);
      case 'H' -> pipeline.runBatch(() -> needsFlush = true);
      case 'S' -> {
        // Like the end of a Query message, a Sync is answered also if its batch fails.
        skipsUntilSync = false;
        script = Collections.emptyIterator();
      }
      default -> {
        script = Collections.emptyIterator();
        throw new SqlErrorException(
            SqlError.ofUnsupported(
                "the FunctionCall message is not supported",
                "Call the function in a SELECT statement."));
      }
    }
  }

  private void updateLogThreshold() {
    if (pipeline.isBatchEmpty()) {
      recorder.updateThreshold();
    }
  }

  private void handleQuery(ByteBuf body) {
    script = Collections.emptyIterator();
    String text = WireFormat.readString(body);
    WireFormat.requireEnd(body);

    monitor.onQuery(text);
    if (replication != null && replication.tryRunCommand(text)) {
      return;
    }
    statements.replace("", null);
    Iterator<String> texts = text.indexOf(';') < 0 ? List.of(text).iterator() : new SqlScript(text);
    script = texts.hasNext() ? texts : List.of("").iterator();
    scriptEncoding =
        texts instanceof SqlScript
            ? ScriptEncoding.find(text, context.getParameters().getEncoding())
            : null;
    openingScript = pipeline.getTransaction().isExplicit() ? null : text;
    if (texts instanceof SqlScript && SyntaxCheck.commitsEarly(text)) {
      pipeline.runBatch(() -> checkSyntax(text, error -> error.ifPresent(pipeline::raise)));
    }
  }

  private void checkSyntax(String text, Consumer<Optional<SqlError>> next) {
    pipeline.awaitReplicas(
        callback -> SyntaxCheck.start(server.cluster, context, text, callback), next);
  }

  private void handleCopyMessage(int type, ByteBuf body) {
    if (type == 'd') {
      pipeline.forward(new Operation.CopyData(ByteBufUtil.getBytes(body)), null);
    } else if (type != 'H' && type != 'S') {
      String failure =
          type == 'f'
              ? body.toString(StandardCharsets.ISO_8859_1).replace("\0", "")
              : "unexpected message type " + type;
      pipeline.forward(
          type == 'c' ? new Operation.CopyDone() : new Operation.CopyFail(failure), null);
      if (script != null && !script.hasNext() && !pipeline.getTransaction().isExplicit()) {
        pipeline.commitCopy();
      } else {
        pipeline.runBatch();
      }
    }
  }

  /** Runs what is pending, ends an implicit transaction, and reports that the session is ready. */
  private void synchronize() {
    String text = openingScript;
    openingScript = null;
    if (hasSyntaxError && text != null && pipeline.getTransaction().isFailed()) {
      // If the message does not parse, PostgreSQL would not have run its BEGIN.
      checkSyntax(text, error -> error.ifPresent(found -> pipeline.rollBack(() -> {})));
    } else if (pipeline.getTransaction().isExplicit()) {
      pipeline.runBatch(this::writeReadyForQuery);
    } else {
      pipeline.commit(this::awaitOwnNotifications);
    }
  }

  private void awaitOwnNotifications() {
    if (notifications.awaitsOwnCommit()) {
      pipeline.awaitRelease(notifications::awaitOwnCommit, this::writeReadyForQuery);
    } else {
      writeReadyForQuery();
    }
  }

  private void writeReadyForQuery() {
    Transaction transaction = pipeline.getTransaction();
    script = null;
    hasSyntaxError = false;
    pipeline.setInScript(false);
    isIdle = !transaction.isExplicit();
    monitor.onReadyForQuery(!isIdle);
    recorder.onReadyForQuery();
    if (isIdle) {
      notifications.deliver(output);
    }
    context.getParameters().writeChanges(output.getBuffer());
    BackendMessages.writeReadyForQuery(
        output.getBuffer(), isIdle ? 'I' : transaction.isFailed() ? 'E' : 'T');
    context.getCommits().markAnswered();
    // The reply to a BEGIN that a statement follows shares the packet of that statement's result.
    needsFlush |= isIdle || transaction.hasStarted() || transaction.isFailed();
    long stateBytes = context.estimateStateBytes() + transaction.getSavepointBytes();
    if (context.getFatalError() != null) {
      connection.close(context.getFatalError());
    } else if (!stateMemory.tryResizeAllocated(stateBytes)) {
      connection.close(
          MemoryBudget.getNodeBudget().createRefusal("the session's state", stateBytes));
    }
  }
}
