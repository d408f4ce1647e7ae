package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Signature;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.analysis.SettingChange;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.calls.NotifyStatements;
import io.lazyrep.engine.postgres.calls.TransactionCalls;
import io.lazyrep.engine.postgres.capture.BulkCopy;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.ddl.DdlRewriter;
import io.lazyrep.engine.postgres.ddl.PrivilegedClause;
import io.lazyrep.engine.postgres.ddl.RoleCreation;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import io.lazyrep.engine.postgres.reply.ReplyCollector.Filter;
import io.lazyrep.engine.postgres.reply.ReturnedRowFilter;
import io.lazyrep.engine.postgres.session.SessionVariables;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes the operations of one transaction to its backend.
 *
 * <p>Every statement uses the extended protocol, whose Parse refuses a text with two commands. The
 * leading words of a statement therefore tell reliably whether it could end the transaction.
 */
public final class OperationWriter {
  /** The arguments of a Bind without parameters and with text results. */
  @SuppressWarnings("MutablePublicArray") // Messages carry byte arrays, which nothing modifies.
  public static final byte[] NO_ARGUMENTS = new byte[3 * Short.BYTES];

  private static final String COMMAND_PORTAL = "lazyrep:command";

  private record StatementKey(Statement statement, String parsingKey, long epoch) {}

  private final TransactionServices services;
  private final TransactionStart start;
  private final AnalysisContext context;
  private final PooledBackend backend;
  private final BackendConnection connection;
  private final ReplyCollector replies;
  private final SessionVariables variables;

  private final TransactionEffects effects;
  private final Portals portals;
  private final SavepointNumbers savepoints;
  private final SavepointStack savepointStack;
  private final HeldCursors heldCursors;
  private final LaterDefaults laterDefaults;
  private final SnapshotCheck snapshotCheck;

  private final SignatureWriter signatures;
  private List<Operation> operations = List.of();
  private ProfileCache.@Nullable Entry[] entries = new ProfileCache.Entry[0];
  private int nextIndex;
  private int runCount;

  /** The last execution in this run that may have changed how statements are parsed, or -1. */
  private int alteringIndex;

  /** Null outside a transaction block. */
  private @Nullable SnapshotGuard snapshotGuard;

  private StatementTracker tracker;

  private @Nullable SqlPreparedStatements sqlStatements;
  private @Nullable Statement unnamedStatement;
  private ReplyCollector.@Nullable OperationHandler copyHandler;
  private @Nullable BulkCopy bulkCopy;
  private boolean reportsAllParameters;

  public OperationWriter(
      TransactionServices services,
      TransactionStart start,
      AnalysisContext context,
      PooledBackend backend,
      ReplyCollector replies,
      SessionVariables variables) {
    this.services = services;
    this.start = start;
    this.context = context;
    this.backend = backend;
    this.connection = backend.connection;
    this.replies = replies;
    this.variables = variables;
    effects = new TransactionEffects(services, start, backend, variables);
    portals = new Portals();
    savepoints = new SavepointNumbers(connection);
    savepointStack = new SavepointStack(connection);
    heldCursors = new HeldCursors(connection);
    laterDefaults =
        new LaterDefaults(
            context.pool().getRoleDefaults(), context.settings().getLogin(), start.state());
    snapshotCheck = new SnapshotCheck(services, context, backend);
    tracker = new VersionTracker(services, start, connection);
    signatures =
        new SignatureWriter(services.getUserTypes(), context.settings(), backend, effects, replies);
  }

  /** Begins the transaction block, or sets the modes of an empty one that is open. */
  void writeBegin(SnapshotGuard guard, LockProtocol protocol) {
    snapshotGuard = guard;
    // A transaction mode is a parameter assignment, after which the ROLLBACK scans all parameters.
    boolean isReadOnlyByDefault =
        "on".equals(connection.getReportedParameters().get("default_transaction_read_only"));
    String mode = start.isReadOnly() ? " READ ONLY" : " READ WRITE";
    String command =
        connection.getTransactionStatus() == 'T'
            ? "SET TRANSACTION" + mode
            : start.isReadOnly() == isReadOnlyByDefault ? "BEGIN" : "BEGIN" + mode;
    if (start.isReadCommitted()) {
      command += " ISOLATION LEVEL READ COMMITTED";
      tracker = protocol.createTracker(backend);
      if (tracker.reliesOnNativeLocks()) {
        effects.disableWalInspection();
        snapshotCheck.disable();
      }
    } else if (context.settings().hasDefaultIsolation()) {
      command += " ISOLATION LEVEL REPEATABLE READ";
    }
    writeCommand(command, 0);
    effects.beginBlock();
  }

  /** Takes the place of {@link #writeBegin} in a block that other transactions share. */
  void joinSharedBlock() {
    effects.beginBlock();
    signatures.setResultsDiscardable();
  }

  /** Writes the statement of a completed shared {@code run} again, without result and capture. */
  void writeRepetition(Run run) {
    ReplyHandler handler = createHiddenHandler(0);
    for (int index = 0; index < run.entries().length; index++) {
      ProfileCache.Entry entry = run.entries()[index];
      Operation operation = run.operations().get(index);
      if (entry != null && !(operation instanceof Operation.Parse)) {
        long epoch = services.getDefinitionChanges().getPreparationEpoch(findFacts(entry.profile));
        unnamedStatement = null;
        connection.writeBind(
            "",
            prepareStatement(0, entry, epoch, null),
            operation instanceof Operation.Bind bind ? bind.arguments() : NO_ARGUMENTS,
            handler);
        connection.writeExecute("", 0, handler);
      }
    }
  }

  /** Writes a transaction command of the engine. It replaces the unnamed portal. */
  void writeCommand(String command, int operationIndex) {
    ReplyHandler handler = replies.createHandler(operationIndex, Filter.NONE);
    String name = connection.prepare(command, command, List.of(), handler);
    connection.writeBind("", name, NO_ARGUMENTS, handler);
    connection.writeExecute("", 0, handler);
  }

  /** Writes a run, up to its end or until {@link #isPaused}. */
  public void writeOperations(
      List<Operation> runOperations, ProfileCache.@Nullable Entry[] runEntries) {
    operations = runOperations;
    entries = runEntries;
    nextIndex = 0;
    runCount++;
    alteringIndex = -1;
    signatures.beginRun();
    snapshotCheck.beginRun();
    if (!isCopying()) {
      tracker.beginRun();
    }
    effects.getDrawPlanner().beginRun();
    unnamedStatement = null;
    if (backend.schemaEpoch < services.getDefinitionChanges().getGlobalEpoch()) {
      connection.clearStatementCache();
    }
    backend.schemaEpoch = services.getSchemaEpoch();
    writeRemainingOperations();
  }

  /** Whether the rest of the run depends on the replies to its requests so far. */
  boolean isPaused() {
    return signatures.isPaused();
  }

  /** Continues once those replies have arrived. After an error it skips the rest of the run. */
  void resume() {
    Runnable continuation = signatures.takeContinuation();
    if (continuation != null && replies.getError() == null) {
      continuation.run();
      writeRemainingOperations();
    }
  }

  /**
   * Whether a statement with a discardable result has run with other types than its Parse fixed.
   */
  public boolean hasTypeMismatch() {
    return signatures.hasMismatch();
  }

  private void writeRemainingOperations() {
    while (nextIndex < entries.length && !isPaused()) {
      int index = nextIndex++;
      ProfileCache.Entry entry = entries[index];
      Operation operation = operations.get(index);
      if (entry == null) {
        writeOtherOperation(index, operation);
      } else if (!awaitParseResult(index, operation, entry)) {
        writeStatementOperation(index, operation, entry);
      }
    }
  }

  private boolean awaitParseResult(int index, Operation operation, ProfileCache.Entry entry) {
    return alteringIndex >= 0
        && (operation instanceof Operation.Bind || operation instanceof Operation.DescribeStatement)
        && signatures.awaitParseResult(
            entry.profile.statement(),
            alteringIndex,
            fixed ->
                writeStatementOperation(index, operation, services.getProfiles().findEntry(fixed)));
  }

  private void writeStatementOperation(int index, Operation operation, ProfileCache.Entry entry) {
    if (snapshotGuard != null) {
      snapshotGuard.beforeOperation(operation, index, entries, replies);
    }
    StatementProfile profile = entry.profile;
    SqlError refusal = StatementRefusals.findRefusal(profile, variables);
    if (refusal == null && !(operation instanceof Operation.Parse)) {
      refusal = laterDefaults.findRefusal(profile, services.getSchemaFacts().code());
    }
    if (refusal != null) {
      StatementRefusals.writeError(refusal, connection, createHiddenHandler(index));
    } else if (profile.preparedName() != null) {
      unnamedStatement = null;
      // Discarding plans after the definition would make the server read its literals again.
      effects.beforeParse(profile, findFacts(profile), context.getParsingKey());
      getSqlStatements()
          .writeDefinition(
              index,
              profile,
              profile.preparedName(),
              () -> writeStatement(index, operation, entry));
    } else {
      writeStatement(index, operation, entry);
    }
  }

  private void writeStatement(int index, Operation operation, ProfileCache.Entry entry) {
    StatementProfile profile = entry.profile;
    StatementFacts facts = findFacts(profile);
    RowCaptureMode captureMode = effects.getCaptureMode();
    ReturningClause captureClause =
        captureMode == null
            ? null
            : captureMode.beforeStatement(
                profile.kind(),
                facts,
                operation instanceof Operation.Bind bind && !bind.portal().isEmpty(),
                createHiddenHandler(index));
    ReturningClause clause =
        captureClause == null
            ? null
            : effects.getDrawPlanner().planIdentity(captureClause, operations, index, replies);
    effects.beforeParse(profile, facts, context.getParsingKey());
    boolean isShared = effects.canSharePlan(facts) && !isRuleQuery(operation, profile, facts);
    String name =
        prepareStatement(
            index,
            entry,
            isShared ? services.getDefinitionChanges().getPreparationEpoch(facts) : -1,
            clause == null ? null : entry.getReturningText(clause));
    UnaryOperator<ReplyHandler> filter = handler -> Portals.hideColumn(clause, handler);
    Signature signature = profile.statement().signature();
    Runnable use = () -> writeStatementUse(index, operation, entry, facts, name, clause);
    if (operation instanceof Operation.Parse) {
      signatures.writeParseReply(index, profile, name, filter);
    } else if (signatures.isVerified(signature, name)) {
      use.run();
    } else {
      signatures.writeCheck(index, Objects.requireNonNull(signature), name, filter, use);
    }
  }

  /** Describes, binds or runs the statement that the backend has as {@code name}. */
  private void writeStatementUse(
      int index,
      Operation operation,
      ProfileCache.Entry entry,
      StatementFacts facts,
      String name,
      @Nullable ReturningClause clause) {
    StatementProfile profile = entry.profile;
    boolean isQuery = operation instanceof Operation.Query;
    ReplyCollector.OperationHandler handler =
        replies.createHandler(index, isQuery ? Filter.SIMPLE_QUERY : Filter.ALL);
    if (operation instanceof Operation.DescribeStatement) {
      connection.writeDescribe('S', name, Portals.hideColumn(clause, handler));
      return;
    }
    effects.getReachableCode().recordOperation(operation);
    snapshotCheck.addStatement(profile, facts, !effects.isParsingAltered());
    CodeIndex.Reach reach =
        facts.isOpaque()
            ? services.getSchemaFacts().code().findReach(profile, findExecutedText(profile))
            : null;
    tracker.addStatement(profile, facts, reach);
    if (!facts.isPlainRead()) {
      effects.addStatement(profile, findExecutedText(profile), facts, clause);
    }
    if (reach != null) {
      effects.getLockTimeoutUse().addStatement(profile, reach.lockUse());
      effects
          .getReachableCode()
          .beforeStatement(profile, operation, reach, createHiddenHandler(index));
    }
    effects.getTrace().beforeStatement(profile, operation, reach);
    if (profile.kind() == StatementKind.COPY_IN) {
      // COPY FREEZE fails while any other portal is open.
      connection.writeClose('P', BackendConnection.INTERNAL_PORTAL, createHiddenHandler(index));
    }
    if (operation instanceof Operation.Bind bind) {
      addPortal(bind.portal(), profile, facts, clause);
      connection.writeBind(
          bind.portal(), name, Portals.adaptArguments(bind.arguments(), clause), handler);
    } else if (isRuleQuery(operation, profile, facts)) {
      unnamedStatement = null;
      addPortal("", profile, facts, null);
      RuleQuery.write(profile.statement().text(), connection, handler, createHiddenHandler(index));
    } else {
      // The dispatcher sends these as a Query also for a named portal, which keeps the unnamed one.
      String portal =
          switch (profile.kind()) {
            case SAVEPOINT, RELEASE, ROLLBACK_TO, SET, DEALLOCATE -> COMMAND_PORTAL;
            default -> "";
          };
      if (!portal.isEmpty()) {
        // It remains after a failure inside a savepoint.
        connection.writeClose('P', portal, handler);
      }
      addPortal(portal, profile, facts, clause);
      byte[] arguments =
          profile.kind() == StatementKind.FETCH
              ? BinaryCursors.getBindArguments(profile.statement().text(), variables)
              : NO_ARGUMENTS;
      connection.writeBind(portal, name, Portals.adaptArguments(arguments, clause), handler);
      connection.writeDescribe('P', portal, portals.filterReplies(portal, handler));
      writeExecute(index, portal, 0, handler);
      if (copyHandler == null) {
        connection.writeClose('P', portal, handler);
      }
    }
  }

  private void addPortal(
      String portal,
      StatementProfile profile,
      StatementFacts facts,
      @Nullable ReturningClause clause) {
    portals.addPortal(portal, profile, clause);
    tracker.addPortal(portal, profile, facts);
  }

  private boolean isRuleQuery(Operation operation, StatementProfile profile, StatementFacts facts) {
    return operation instanceof Operation.Query && effects.mayFireRule(profile, facts);
  }

  private void writeOtherOperation(int index, Operation operation) {
    ReplyCollector.OperationHandler handler = replies.createHandler(index, Filter.ALL);
    if (operation instanceof Operation.Execute execute) {
      writeExecute(index, execute.portal(), execute.maxRows(), handler);
    } else if (operation instanceof Operation.DescribePortal describe) {
      connection.writeDescribe(
          'P', describe.portal(), portals.filterReplies(describe.portal(), handler));
    } else if (operation instanceof Operation.ClosePortal close) {
      portals.removePortal(close.portal());
      tracker.removePortal(close.portal());
      connection.writeClose('P', close.portal(), handler);
    } else if (operation instanceof Operation.Echo echo) {
      replies.addLocalReply(index, echo.messages());
    } else if (operation instanceof Operation.ReportParameters) {
      reportsAllParameters = true;
      Map<String, String> defaults =
          services
              .getRoleDefaults()
              .roles()
              .bindInitialRole(start.state(), context.settings().getLogin().defaults());
      variables.update(index, map -> map.putAll(defaults));
    } else if (copyHandler != null) {
      copyHandler.moveTo(index);
      if (operation instanceof Operation.CopyData copyData) {
        connection.writeWithoutReply(output -> WireFormat.writeCopyData(output, copyData.data()));
      } else if (operation instanceof Operation.CopyFail copyFail) {
        failCopy(copyFail.message());
      } else {
        connection.writeWithoutReply(FrontendMessages::writeCopyDone);
        copyHandler = null;
        if (bulkCopy != null) {
          bulkCopy.writeEnd(connection, createHiddenHandler(index));
        }
      }
    }
  }

  /**
   * Returns the name under which the backend has the statement, after a Parse if it needs one.
   *
   * @param epoch part of the key of a shared statement, or -1 if it must not be shared
   */
  private String prepareStatement(
      int index, ProfileCache.Entry entry, long epoch, @Nullable String rewrittenText) {
    Statement original = entry.profile.statement();
    Statement statement =
        rewrittenText == null
            ? original
            : new Statement(rewrittenText, original.parameterTypes(), original.signature());
    if (epoch >= 0
        && entry.isWorthPreparing()
        && !effects.isParsingAltered()
        && SignatureWriter.acceptsSettings(statement, context.settings())) {
      return connection.prepare(
          new StatementKey(statement, context.getParsingKey(), epoch),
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
      String parsedText =
          entry.profile.kind() == StatementKind.DDL ? PrivilegedClause.removeClauses(text) : text;
      signatures.writeParse(
          index,
          statement,
          () ->
              connection.writeParse(
                  "", parsedText, statement.parameterTypes(), createHiddenHandler(index)));
    }
    return "";
  }

  /** For {@code EXECUTE}, the text of its {@code PREPARE}. */
  private String findExecutedText(StatementProfile profile) {
    String preparedText =
        profile.kind() == StatementKind.EXECUTE && profile.preparedName() != null
            ? getSqlStatements().findText(profile.preparedName())
            : null;
    return preparedText != null ? preparedText : profile.statement().text();
  }

  private void writeExecute(
      int index, String portal, int maxRows, ReplyCollector.OperationHandler handler) {
    TransactionCapture capture = effects.getCapture();
    StatementProfile profile = portals.findSpecialStatement(portal);
    tracker.addExecution(portal, maxRows);
    if (profile == null && !portal.isEmpty()) {
      effects.getTrace().resume();
    } else if (profile != null && profile.kind() == StatementKind.LOCK) {
      tracker.beforeTableLock();
    } else if (profile != null && profile.readsStandardInput()) {
      beginCopy(index, portal, profile);
    } else if (profile != null && profile.kind() == StatementKind.SAVEPOINT) {
      if (effects.hasSessionEffects()) {
        effects.getSettingTracker().writeDeferredRecords();
      }
      savepoints.writeNextNumber(
          createHiddenHandler(index), snapshotGuard != null && !snapshotGuard.hasSentQuery());
    } else if (profile != null
        && profile.settingChange() != null
        && profile.settingChange().name().equals(SettingChange.ALL)) {
      effects.getSettingTracker().beforeResetAll(createHiddenHandler(index));
    }
    ReturningClause clause = portals.findReturningClause(portal);
    if (clause != null && !clause.extendsResult() && !portals.markExecuted(portal)) {
      // The server would accept it, because the added clause gives the portal a result.
      StatementRefusals.writeError(
          SqlError.of("55000", "portal \"" + portal + "\" cannot be run"),
          connection,
          createHiddenHandler(index));
      return;
    }
    // A row limit has no effect on a statement without a result.
    int rowLimit = clause == null || clause.extendsResult() ? maxRows : 0;
    if (clause != null
        && Objects.requireNonNull(effects.getCaptureMode())
            .beforeExecute(clause, rowLimit, createHiddenHandler(index))) {
      TransactionCapture receiver = Objects.requireNonNull(capture);
      int savepointNumber = savepoints.getLastNumber();
      if (clause.draw() != null) {
        effects.getDrawPlanner().writePlan(clause.draw(), createHiddenHandler(index));
      }
      connection.writeExecute(
          portal,
          rowLimit,
          ReturnedRowFilter.create(
              clause, handler, image -> receiver.onReturnedRow(clause, image, savepointNumber)));
    } else {
      if (clause != null && clause.isLock()) {
        effects.trackRowLocks();
      }
      connection.writeExecute(
          portal,
          rowLimit,
          profile != null && profile.kind() == StatementKind.FETCH
              ? heldCursors.countRows(handler)
              : portals.filterReplies(portal, handler));
    }
    if (clause != null && !clause.extendsResult() && start.isReadCommitted()) {
      releasePortalSnapshot(portal, createHiddenHandler(index));
    }
    effects.getDrawPlanner().afterExecute(() -> createHiddenHandler(index));
    unnamedStatement = null;
    alteringIndex = effects.isParsingAltered() ? index : alteringIndex;
    if (profile == null) {
      return;
    }
    savepointStack.afterExecute(profile);
    if (profile.preparedName() != null) {
      getSqlStatements().recordExecution(profile, profile.preparedName(), index);
    }
    if (profile.settingChange() != null) {
      effects.getSettingTracker().writeRecord(profile.settingChange(), createHiddenHandler(index));
      RowCaptureMode captureMode = effects.getCaptureMode();
      if (captureMode != null && profile.settingChange().name().equals(SettingChange.ALL)) {
        captureMode.afterResetAll(createHiddenHandler(index));
      }
    } else if (profile.kind() == StatementKind.ROLLBACK_TO) {
      effects.getReachableCode().getConstraintModes().onRollbackToSavepoint();
      if (effects.hasSessionEffects()) {
        effects.getSettingTracker().discardDeferredRecords();
      }
      afterRollbackToSavepoint(index);
    } else if (profile.kind() == StatementKind.DECLARE) {
      BinaryCursors.recordDeclaration(profile.statement().text(), variables, index);
    } else if (profile.kind() == StatementKind.DDL) {
      RoleCreation.writeRenumbering(
          profile.statement().text(), connection, createHiddenHandler(index));
      PrivilegedClause.writeCalls(
          profile.statement().text(), connection, createHiddenHandler(index));
      if (capture != null) {
        capture.enqueueAfterStatement(connection);
        // If those statements fail, the skipped Close attributes the error to this operation.
        connection.writeClose('P', "lazyrep:none", createHiddenHandler(index));
      }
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
    }
  }

  /**
   * The added RETURNING clause makes a completed {@code portal} keep its snapshot, for which
   * concurrent index builds would wait. An empty portal replaces it, so its name remains defined.
   */
  private void releasePortalSnapshot(String portal, ReplyHandler handler) {
    connection.writeClose('P', portal, handler);
    connection.writeBind(
        portal, connection.prepare("", "", List.of(), handler), NO_ARGUMENTS, handler);
  }

  /** Must directly precede the {@code SAVEPOINT} of a {@link RunSavepoint}. */
  void beforeHiddenSavepoint() {
    effects.getTrace().stop();
    savepoints.writeNextNumber(createHiddenHandler(0), false);
  }

  /** Must directly follow the {@code ROLLBACK TO} of a {@link RunSavepoint}. */
  void afterHiddenRollback(Operation.Query rollback) {
    effects.getTrace().beforeStatement(StatementProfile.of(rollback.statement()), rollback, null);
    afterRollbackToSavepoint(0);
  }

  private void afterRollbackToSavepoint(int index) {
    effects.onSubtransactionRollback();
    TransactionCapture capture = effects.getCapture();
    if (capture != null) {
      savepoints.readRestoredNumber(createHiddenHandler(index), capture::onRollbackToSavepoint);
    }
    RowCaptureMode captureMode = effects.getCaptureMode();
    if (captureMode != null) {
      captureMode.afterRollbackToSavepoint(createHiddenHandler(index));
    }
  }

  private void beginCopy(int index, String portal, StatementProfile profile) {
    TransactionCapture capture = effects.getCapture();
    RowCaptureMode captureMode = effects.getCaptureMode();
    // A cursor can take over the name of any other portal.
    bulkCopy =
        capture == null || captureMode == null || !portal.isEmpty()
            ? null
            : capture.findBulkCopy(profile.statement().text());
    if (bulkCopy != null) {
      bulkCopy.writeBegin(connection, createHiddenHandler(index));
    }
    // COPY FREEZE fails while any other portal is open.
    connection.writeClose('P', BackendConnection.INTERNAL_PORTAL, createHiddenHandler(index));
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

  StatementTracker getTracker() {
    return tracker;
  }

  SavepointStack getSavepointStack() {
    return savepointStack;
  }

  HeldCursors getHeldCursors() {
    return heldCursors;
  }

  TransactionEffects getEffects() {
    return effects;
  }

  public SnapshotCheck getSnapshotCheck() {
    return snapshotCheck;
  }

  boolean reportsAllParameters() {
    return reportsAllParameters;
  }

  /** Removes what a rollback leaves in the backend. */
  void cleanUp() {
    failCopy("the transaction was aborted");
    effects.close();
    if (sqlStatements != null) {
      backend.isRetired |= !sqlStatements.tryDiscardDefinitions();
    }
  }

  private StatementFacts findFacts(StatementProfile profile) {
    StatementFacts facts =
        effects.isParsingAltered() && profile.shape() != null
            ? StatementFacts.UNKNOWN
            : services.getAnalyzer().findFacts(profile, context);
    // Only such a run waits for its lock without a backend, and is repeated after an abort.
    return facts.onlyTakesAdvisoryLocks() && runCount == 1 && isOnlyStatement(profile)
        ? facts.toLockCallFacts()
        : facts;
  }

  private boolean isOnlyStatement(StatementProfile profile) {
    return Arrays.stream(entries)
        .allMatch(entry -> entry == null || entry.profile.statement().equals(profile.statement()));
  }

  private SqlPreparedStatements getSqlStatements() {
    if (sqlStatements == null) {
      sqlStatements = new SqlPreparedStatements(variables, connection, signatures, replies);
    }
    return sqlStatements;
  }

  private ReplyHandler createHiddenHandler(int index) {
    return replies.createHandler(index, Filter.NONE);
  }
}
