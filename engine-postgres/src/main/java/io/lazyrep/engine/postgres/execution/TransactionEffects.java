package io.lazyrep.engine.postgres.execution;

import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.analysis.SessionEffects;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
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
  }

  void beginBlock() {
    captureMode = new RowCaptureMode(backend.connection);
  }

  /**
   * Precedes a statement that is not a plain read. {@code executedText} is what it runs, with
   * {@code clause}.
   */
  void addStatement(
      StatementProfile profile,
      String executedText,
      StatementFacts facts,
      @Nullable ReturningClause clause) {
    if (capture == null) {
      capture = executor.getDatabase().createCapture();
    }
    boolean hasUnreportedLocks = facts.mayLockRows() && (clause == null || !clause.isLock());
    capture.onStatement(
        executedText, !facts.isOpaque() && !hasUnreportedLocks, executor.getAppliedVersion());
    // SET and LOCK lock no row, and a query before them would take the snapshot.
    if (hasUnreportedLocks
        && captureMode != null
        && profile.kind() != StatementKind.SET
        && profile.kind() != StatementKind.LOCK) {
      capture.trackRowLocks(backend.connection);
    }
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

  /** Must follow the end of the transaction. */
  void close() {
    if (capture != null) {
      capture.close();
    }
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
