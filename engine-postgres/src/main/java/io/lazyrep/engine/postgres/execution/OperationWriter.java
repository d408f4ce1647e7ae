package io.lazyrep.engine.postgres.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.analysis.SessionEffects;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.calls.NotifyStatements;
import io.lazyrep.engine.postgres.calls.TransactionCalls;
import io.lazyrep.engine.postgres.capture.DequeueStatement;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.Futures;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.ddl.DdlRewriter;
import io.lazyrep.engine.postgres.execution.ReplyCollector.Filter;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the operations of one transaction to its backend, and tracks what they can have done.
 *
 * <p>Every statement uses the extended protocol, whose Parse refuses a text with two commands. The
 * leading words of a statement therefore tell reliably whether it could end the transaction.
 */
final class OperationWriter {
  /** The arguments of a Bind without parameters and with text results. */
  static final byte[] NO_ARGUMENTS = new byte[3 * Short.BYTES];

  private static final byte[] PARSE_COMPLETE =
      WireFormat.toBytes(BackendMessages::writeParseComplete);

  private record StatementKey(Statement statement, String parsingKey) {}

  private final TransactionExecutor executor;
  private final TransactionStart start;
  private final SessionContext context;
  private final PooledBackend backend;
  private final BackendConnection connection;
  private final ReplyCollector replies;
  private final SessionVariables variables;

  /** The portals whose statements need more than an Execute message. */
  private final Map<String, StatementProfile> specialPortals = new HashMap<>();

  /** The portals whose statements have the clause. */
  private final Map<String, ReturningClause> returningPortals = new HashMap<>();

  /** Null outside a transaction block, where statements have no replicated effect. */
  private @Nullable RowCaptureMode captureMode;

  /** What the statements of the current run can touch. */
  private final List<StatementFacts> runFacts = new ArrayList<>(2);

  /** The other statements of the current run: those whose analysis had not completed. */
  private final List<StatementProfile> unanalyzedStatements = new ArrayList<>(0);

  private @Nullable TransactionCapture capture;
  private @Nullable SettingTracker settingTracker;
  private @Nullable SqlPreparedStatements sqlStatements;
  private @Nullable Statement unnamedStatement;
  private ReplyCollector.@Nullable OperationHandler copyHandler;

  /** Whether the session's own state can make a statement differ from its cached form. */
  private boolean isParsingAltered;

  private boolean hasPrivateSchema;
  private boolean reportsAllParameters;
  private boolean awaitsLockedRows;

  OperationWriter(
      TransactionExecutor executor,
      TransactionStart start,
      SessionContext context,
      PooledBackend backend,
      ReplyCollector replies,
      SessionVariables variables) {
    this.executor = executor;
    this.start = start;
    this.context = context;
    this.backend = backend;
    this.connection = backend.connection;
    this.replies = replies;
    this.variables = variables;
    isParsingAltered = start.isPinned();
    hasPrivateSchema = start.isPinned();
  }

  /** Begins the transaction block. A pooled backend's default isolation is REPEATABLE READ. */
  void writeBegin() {
    // A transaction mode is a parameter assignment, after which the ROLLBACK scans all parameters.
    boolean isReadOnlyByDefault =
        "on".equals(connection.getReportedParameters().get("default_transaction_read_only"));
    String mode = start.isReadOnly() ? "BEGIN READ ONLY" : "BEGIN READ WRITE";
    writeCommand(start.isReadOnly() == isReadOnlyByDefault ? "BEGIN" : mode, 0);
    captureMode = new RowCaptureMode(connection);
  }

  /** Writes a transaction command of the engine. It replaces the unnamed portal. */
  void writeCommand(String command, int operationIndex) {
    ReplyHandler handler = replies.createHandler(operationIndex, Filter.NONE);
    String name = connection.prepare(command, command, List.of(), handler);
    connection.writeBind("", name, NO_ARGUMENTS, handler);
    connection.writeExecute("", 0, handler);
  }

  void writeOperations(List<Operation> operations, ProfileCache.@Nullable Entry[] entries) {
    runFacts.clear();
    unanalyzedStatements.clear();
    unnamedStatement = null;
    if (backend.schemaEpoch != executor.getSchemaEpoch()) {
      backend.schemaEpoch = executor.getSchemaEpoch();
      connection.clearStatementCache();
    }
    for (int index = 0; index < entries.length; index++) {
      ProfileCache.Entry entry = entries[index];
      if (entry != null) {
        writeStatementOperation(index, operations.get(index), entry);
      } else {
        writeOtherOperation(index, operations.get(index));
      }
    }
  }

  private void writeStatementOperation(int index, Operation operation, ProfileCache.Entry entry) {
    StatementProfile profile = entry.profile;
    SqlError refusal = findRefusal(profile);
    if (refusal != null) {
      connection.writeInternalStatement(
          "SELECT pg_catalog.lazyrep_raise($1, $2, $3)",
          createHiddenHandler(index),
          refusal.sqlState(),
          refusal.message(),
          refusal.hint());
      return;
    }
    StatementFacts facts = findFacts(profile);
    ReturningClause clause =
        captureMode == null
            ? null
            : captureMode.beforeStatement(profile.kind(), facts, createHiddenHandler(index));
    if (profile.kind() == StatementKind.COPY_IN) {
      // COPY FREEZE fails while any other portal is open.
      connection.writeClose('P', BackendConnection.INTERNAL_PORTAL, createHiddenHandler(index));
    }
    if (profile.preparedName() != null) {
      unnamedStatement = null;
      getSqlStatements()
          .writeDefinition(profile, profile.preparedName(), createHiddenHandler(index));
    }
    boolean isQuery = operation instanceof Operation.Query;
    ReplyCollector.OperationHandler handler =
        replies.createHandler(index, isQuery ? Filter.SIMPLE_QUERY : Filter.ALL);
    // The catalog does not know the session's temporary objects or its uncommitted DDL.
    String lockingText =
        hasPrivateSchema ? null : entry.findLockingText(executor.getDatabase().getCatalog());
    String name =
        prepareStatement(
            index, entry, clause == null ? lockingText : entry.getReturningText(clause));
    if (operation instanceof Operation.Parse) {
      replies.addLocalReply(index, PARSE_COMPLETE);
    } else if (operation instanceof Operation.DescribeStatement) {
      ReplyHandler filtered = lockingText == null ? handler : hideLockColumn(handler);
      connection.writeDescribe(
          'S', name, clause == null ? filtered : hideReturnedRows(clause, handler));
    } else if (operation instanceof Operation.Bind bind) {
      trackPortal(bind.portal(), profile, facts, lockingText, clause);
      connection.writeBind(
          bind.portal(), name, adaptArguments(bind.arguments(), lockingText, clause), handler);
    } else {
      trackPortal("", profile, facts, lockingText, clause);
      connection.writeBind(
          "",
          name,
          adaptArguments(
              profile.kind() == StatementKind.FETCH
                  ? BinaryCursors.getBindArguments(profile.statement().text(), variables)
                  : NO_ARGUMENTS,
              lockingText,
              clause),
          handler);
      connection.writeDescribe('P', "", filterReplies("", handler));
      writeExecute(index, "", 0, handler);
      if (copyHandler == null) {
        connection.writeClose('P', "", handler);
      }
    }
  }

  private void writeOtherOperation(int index, Operation operation) {
    ReplyCollector.OperationHandler handler = replies.createHandler(index, Filter.ALL);
    if (operation instanceof Operation.Execute execute) {
      writeExecute(index, execute.portal(), execute.maxRows(), handler);
    } else if (operation instanceof Operation.DescribePortal describe) {
      connection.writeDescribe('P', describe.portal(), filterReplies(describe.portal(), handler));
    } else if (operation instanceof Operation.ClosePortal close) {

      returningPortals.remove(close.portal());
      connection.writeClose('P', close.portal(), handler);
    } else if (operation instanceof Operation.Echo echo) {
      replies.addLocalReply(index, echo.messages());
    } else if (operation instanceof Operation.ReportParameters) {
      reportsAllParameters = true;
    } else if (copyHandler != null) {
      copyHandler.moveTo(index);
      if (operation instanceof Operation.CopyData copyData) {
        connection.writeWithoutReply(output -> WireFormat.writeCopyData(output, copyData.data()));
      } else if (operation instanceof Operation.CopyFail copyFail) {
        failCopy(copyFail.message());
      } else {
        connection.writeWithoutReply(FrontendMessages::writeCopyDone);
        copyHandler = null;
      }
    }
  }

  private @Nullable SqlError findRefusal(StatementProfile profile) {
    return switch (profile.kind()) {
      case TWO_PHASE ->
          SqlError.ofUnsupported("prepared transactions are not supported", "Use COMMIT.");
      case BEGIN, COMMIT, ROLLBACK, LISTEN, UNLISTEN ->
          SqlError.ofUnsupported(
              "this command is supported only as a statement of its own",
              "Remove the semicolons before it.");
      case DDL, PROCEDURAL -> NotifyStatements.findRefusal(profile.statement().text());
      case PREPARE ->
          variables.hasCapacity(profile.statement().text().length())
              ? null
              : new SqlError(
                  SqlError.PROGRAM_LIMIT_EXCEEDED,
                  "the statements of PREPARE exceed 1 MB in this session",
                  null,
                  "DEALLOCATE some, or use the driver's prepared statements.");
      default -> null;
    };
  }

  /** Returns the name under which the backend has the statement, after a Parse if it needs one. */
  private String prepareStatement(
      int index, ProfileCache.Entry entry, @Nullable String rewrittenText) {
    Statement original = entry.profile.statement();
    Statement statement =
        rewrittenText == null ? original : new Statement(rewrittenText, original.parameterTypes());
    if (entry.isWorthPreparing() && !isParsingAltered && !executor.isSchemaChanging()) {
      return connection.prepare(
          new StatementKey(statement, context.getParsingKey()),
          statement.text(),
          statement.parameterTypes(),
          createHiddenHandler(index));
    }
    if (!statement.equals(unnamedStatement)) {
      unnamedStatement = statement;
      String text =
          (entry.profile.kind() == StatementKind.DDL || entry.profile.runsOutsideTransaction())
                  && !start.isExplicit()
              ? DdlRewriter.removeConcurrently(statement.text())
              : statement.text();
      connection.writeParse("", text, statement.parameterTypes(), createHiddenHandler(index));
    }
    return "";
  }

  private void trackPortal(
      String portal,
      StatementProfile profile,
      StatementFacts facts,
      @Nullable String lockingText,
      @Nullable ReturningClause clause) {
    if (facts.isOpaque() && profile.shape() != null && !isParsingAltered) {
      unanalyzedStatements.add(profile);
    } else if (profile.kind() != StatementKind.SET) {
      runFacts.add(facts);
    }
    if (!facts.isPlainRead()) {
      trackEffects(profile, lockingText, facts);
    }
    if (profile.shape() == null || lockingText != null) {
      specialPortals.put(portal, profile);
    } else {
      specialPortals.remove(portal);
    }
    if (clause == null) {
      returningPortals.remove(portal);
    } else {
      returningPortals.put(portal, clause);
    }
  }

  private static byte[] adaptArguments(
      byte[] arguments, @Nullable String lockingText, @Nullable ReturningClause clause) {
    if (clause != null) {
      return ReturnedRowFilter.adaptArguments(clause, arguments);
    }
    return lockingText == null ? arguments : LockColumnFilter.extendArguments(arguments);
  }

  private static ReplyHandler hideReturnedRows(ReturningClause clause, ReplyHandler handler) {
    return ReturnedRowFilter.create(clause, handler, image -> {});
  }

  private ReplyHandler filterReplies(String portal, ReplyHandler handler) {
    ReturningClause clause = returningPortals.get(portal);
    if (clause != null) {
      return hideReturnedRows(clause, handler);
    }
    StatementProfile profile = specialPortals.get(portal);
    return profile != null && profile.mayHaveLockingClause() ? hideLockColumn(handler) : handler;
  }

  private ReplyHandler hideLockColumn(ReplyHandler handler) {
    awaitsLockedRows = true;
    return new LockColumnFilter(
        handler, column -> Objects.requireNonNull(capture).onLockedRow(column));
  }

  /** For {@code EXECUTE}, the text of its {@code PREPARE}. */
  private String findExecutedText(StatementProfile profile) {
    String preparedText =
        profile.kind() == StatementKind.EXECUTE && profile.preparedName() != null
            ? getSqlStatements().findText(profile.preparedName())
            : null;
    return preparedText != null ? preparedText : profile.statement().text();
  }

  private void trackEffects(
      StatementProfile profile, @Nullable String lockingText, StatementFacts facts) {
    if (capture == null) {
      capture = executor.getDatabase().createCapture();
    }
    hasPrivateSchema |= profile.kind() == StatementKind.DDL;

    String text = lockingText != null ? lockingText : findExecutedText(profile);
    Table queue =
        facts.mayLockRows() && lockingText == null && !hasPrivateSchema
            ? DequeueStatement.findTable(text, executor.getDatabase().getCatalog())
            : null;
    if (queue != null) {
      capture.onDequeue(queue.oid());
    }
    boolean reportsLocks = (lockingText != null || queue != null) && facts.hasOneLockingQuery();
    capture.onStatement(
        queue == null ? text : "",
        !facts.isOpaque() && (!facts.mayLockRows() || reportsLocks),
        executor.getAppliedVersion());
    // VACUUM must be the first statement of its segment, and undoes the SET of any routine.
    if (facts.isOpaque() && profile.kind() != StatementKind.MAINTENANCE) {
      SessionEffects routineEffects = executor.getSchemaFacts().routineEffects();
      getSettingTracker().beforeStatement(profile, routineEffects);
      isParsingAltered |=
          profile.affectsParsing()
              || (profile.kind() != StatementKind.SET && routineEffects.affectsParsing());
    }
  }

  private void writeExecute(
      int index, String portal, int maxRows, ReplyCollector.OperationHandler handler) {
    ReturningClause clause = returningPortals.get(portal);
    // A row limit has no effect on a statement without a result.
    int rowLimit = clause == null || clause.extendsResult() ? maxRows : 0;
    if (clause != null
        && Objects.requireNonNull(captureMode)
            .beforeExecute(rowLimit, createHiddenHandler(index))) {
      TransactionCapture receiver = Objects.requireNonNull(capture);
      connection.writeExecute(
          portal,
          rowLimit,
          ReturnedRowFilter.create(
              clause, handler, image -> receiver.onReturnedRow(clause, image)));
    } else {
      connection.writeExecute(portal, rowLimit, filterReplies(portal, handler));
    }
    unnamedStatement = null;
    StatementProfile profile = specialPortals.get(portal);
    if (profile == null) {
      return;
    }
    if (profile.preparedName() != null) {
      getSqlStatements().recordExecution(profile, profile.preparedName(), index);
    }
    if (profile.settingChange() != null) {
      getSettingTracker().writeRecord(profile.settingChange(), createHiddenHandler(index));
    } else if (profile.kind() == StatementKind.ROLLBACK_TO && capture != null) {
      capture.onSavepointRollback();
    } else if (profile.kind() == StatementKind.DECLARE) {
      BinaryCursors.recordDeclaration(profile.statement().text(), variables, index);
    } else if (profile.kind() == StatementKind.NOTIFY) {
      NotifyStatements.writeCapture(
          profile.statement().text(), connection, createHiddenHandler(index));
    } else if (profile.kind() == StatementKind.DISCARD
        && SqlLexer.tokenize(profile.statement().text()).stream()
            .anyMatch(token -> token.isWord("sequences"))) {
      variables.update(index, TransactionCalls::discardSequences);
    } else if (profile.readsStandardInput()) {
      copyHandler = handler;
      replies.awaitCopyStart();
    } else if (profile.kind() == StatementKind.DDL && capture != null) {
      capture.enqueueAfterStatement(connection);
      // If those statements fail, the skipped Close attributes the error to this operation.
      connection.writeClose('P', "lazyrep:none", createHiddenHandler(index));
    }
  }

  /** Whether the backend is in, or about to enter, {@code COPY FROM STDIN}. */
  boolean isCopying() {
    return copyHandler != null;
  }

  /** Ends the copy, if there is one, with an error. A backend that has left it ignores this. */
  void failCopy(String message) {
    if (copyHandler != null) {
      copyHandler = null;
      connection.writeWithoutReply(output -> FrontendMessages.writeCopyFail(output, message));
    }
  }

  /** Whether {@link #completeAnalyses} could make {@link #isSnapshotValid} true. */
  boolean needsAnalyses(long snapshotVersion) {
    return !unanalyzedStatements.isEmpty()
        && !executor.getDatabase().isSnapshotValid(snapshotVersion, null);
  }

  /** Finds the tables of the current run's statements, unless the schema has changed since. */
  CompletableFuture<Void> completeAnalyses() {
    List<StatementProfile> profiles = List.copyOf(unanalyzedStatements);
    unanalyzedStatements.clear();
    return Futures.forEachInOrder(
        profiles,
        profile ->
            executor
                .getAnalyzer()
                .analyze(profile, context)
                .exceptionally(failure -> StatementFacts.UNKNOWN)
                .thenAccept(
                    facts ->
                        runFacts.add(
                            backend.schemaEpoch == executor.getSchemaEpoch()
                                ? facts
                                : StatementFacts.UNKNOWN)));
  }

  /** Whether no table of the current run was truncated or rewritten after the snapshot. */
  boolean isSnapshotValid(long snapshotVersion) {
    if (needsAnalyses(snapshotVersion)) {
      return false;
    }
    for (StatementFacts facts : runFacts) {
      if (!executor.getDatabase().isSnapshotValid(snapshotVersion, facts.analysis().tables())) {
        return false;
      }
    }
    return true;
  }

  /** Must follow each run. Returns false if the transaction's writeset could lack rows. */
  boolean checkCaptureAfterRun() {
    if (captureMode == null) {
      return true;
    }
    captureMode.afterRun(
        executor.isSchemaChanging() || backend.schemaEpoch != executor.getSchemaEpoch());
    return capture == null || !captureMode.mayHaveMissedRows();
  }

  /**
   * Whether the backend knows effects that its replies have not shown. In a failed transaction, the
   * extraction fails too.
   */
  boolean needsExtraction() {
    return capture != null
        && (captureMode == null
            || captureMode.usesTriggers()
            || capture.needsExtraction()
            || connection.getTransactionStatus() == 'E');
  }

  /** Null while the transaction has only run plain reads. */
  @Nullable TransactionCapture getCapture() {
    return capture;
  }

  /** Whether a statement can have changed the session. */
  boolean hasSessionEffects() {
    return settingTracker != null;
  }

  /** Whether the requests since the previous call can return rows that the capture must know. */
  boolean takeAwaitsLockedRows() {
    boolean awaited = awaitsLockedRows;
    awaitsLockedRows = false;
    return awaited;
  }

  boolean reportsAllParameters() {
    return reportsAllParameters;
  }

  SettingTracker getSettingTracker() {
    if (settingTracker == null) {
      settingTracker = new SettingTracker(start.state(), variables, backend);
    }
    return settingTracker;
  }

  /** Removes what a rollback leaves in the backend. */
  void cleanUp() {
    failCopy("the transaction was aborted");
    if (sqlStatements != null) {
      sqlStatements.discardDefinitions();
    }
  }

  private StatementFacts findFacts(StatementProfile profile) {
    return isParsingAltered && profile.shape() != null
        ? StatementFacts.UNKNOWN
        : executor.getAnalyzer().findFacts(profile, context);
  }

  private SqlPreparedStatements getSqlStatements() {
    if (sqlStatements == null) {
      sqlStatements = new SqlPreparedStatements(variables, connection);
    }
    return sqlStatements;
  }

  private ReplyHandler createHiddenHandler(int index) {
    return replies.createHandler(index, Filter.NONE);
  }
}
