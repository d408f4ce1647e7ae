package io.lazyrep.engine.postgres.execution;

import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.engine.postgres.analysis.SessionEffects;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.capture.DequeueStatement;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.sql.StatementKind;
import org.jspecify.annotations.Nullable;

/** Tracks what the statements of one transaction can have done to its tables and its session. */
final class TransactionEffects {
  private final TransactionExecutor executor;
  private final TransactionStart start;
  private final PooledBackend backend;
  private final SessionVariables variables;
  private final NestedStatementTrace trace;

  /** Null outside a transaction block, where statements have no replicated effect. */
  private @Nullable RowCaptureMode captureMode;

  private @Nullable TransactionCapture capture;
  private @Nullable SettingTracker settingTracker;
  private boolean isParsingAltered;
  private boolean hasPrivateSchema;

  TransactionEffects(
      TransactionExecutor executor,
      TransactionStart start,
      PooledBackend backend,
      SessionVariables variables) {
    this.executor = executor;
    this.start = start;
    this.backend = backend;
    this.variables = variables;
    trace = new NestedStatementTrace(backend);
    isParsingAltered = start.isPinned();
    hasPrivateSchema = start.isPinned();
  }

  void beginBlock() {
    captureMode = new RowCaptureMode(backend.connection);
  }

  /** Precedes a statement that is not a plain read. {@code executedText} is what it runs. */
  void addStatement(
      StatementProfile profile,
      String executedText,
      @Nullable String lockingText,
      StatementFacts facts) {
    if (capture == null) {
      capture = executor.getDatabase().createCapture();
    }
    hasPrivateSchema |= profile.kind() == StatementKind.DDL;

    String text = lockingText != null ? lockingText : executedText;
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
      // SchemaFacts does not cover the temporary functions of a pinned session.
      if (profile.kind() != StatementKind.SET
          && (profile.effects().hasComputedCommand()
              || routineEffects.hasComputedCommand()
              || start.isPinned())) {
        trace.require();
      }
      isParsingAltered |=
          profile.affectsParsing()
              || (profile.kind() != StatementKind.SET && routineEffects.affectsParsing());
    }
  }

  /** Whether the session's own state can make a statement differ from its cached form. */
  boolean isParsingAltered() {
    return isParsingAltered;
  }

  /** Whether the session can have temporary objects or uncommitted DDL, which the catalog lacks. */
  boolean hasPrivateSchema() {
    return hasPrivateSchema;
  }

  NestedStatementTrace getTrace() {
    return trace;
  }

  @Nullable RowCaptureMode getCaptureMode() {
    return captureMode;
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
            || backend.connection.getTransactionStatus() == 'E');
  }

  /** Null while the transaction has only run plain reads. */
  @Nullable TransactionCapture getCapture() {
    return capture;
  }

  /** Whether a statement can have changed the session. */
  boolean hasSessionEffects() {
    return settingTracker != null;
  }

  SettingTracker getSettingTracker() {
    if (settingTracker == null) {
      settingTracker = new SettingTracker(start.state(), variables, backend);
    }
    return settingTracker;
  }
}
