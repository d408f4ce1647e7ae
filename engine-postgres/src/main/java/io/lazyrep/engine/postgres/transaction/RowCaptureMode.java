package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.sql.StatementKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides how the rows that one transaction writes are captured.
 *
 * <p>A pooled backend starts each transaction with the row triggers suspended, and simple DML
 * returns its row images. The triggers are resumed for good before any other statement that can
 * write. So the returned images of writes precede all other events. {@link SavepointNumbers} tells
 * which of them a partial rollback undoes.
 */
final class RowCaptureMode {
  private enum State {
    RETURNING,
    /** {@code RESET ALL} may have resumed the triggers. No statement has needed them yet. */
    UNKNOWN,
    TRIGGERS
  }

  private final BackendConnection connection;
  private final boolean isReadCommitted;

  /** The analyses by which the current run has done without triggers. */
  private final List<StatementFacts> trustedFacts = new ArrayList<>(2);

  private State state = State.RETURNING;
  private boolean hasOpaqueStatement;
  private boolean mayHaveMissedRows;

  RowCaptureMode(BackendConnection connection, boolean isReadCommitted) {
    this.isReadCommitted = isReadCommitted;
    this.connection = connection;
  }

  /**
   * Must precede the first request for a statement, because even a Parse can run client code.
   * Returns the clause that the statement must get, if any.
   *
   * @param bindsNamedPortal whether FETCH or a routine could read the added column
   */
  @Nullable ReturningClause beforeStatement(
      StatementKind kind,
      StatementFacts facts,
      boolean bindsNamedPortal,
      ReplyHandler errorHandler) {
    hasOpaqueStatement |= facts.isOpaque();
    ReturningClause clause = facts.returningClause();
    if (clause != null && !bindsNamedPortal && canReturnLocksBesideTriggers(clause)) {
      trustedFacts.add(facts);
      return clause;
    }
    if (state == State.TRIGGERS || kind == StatementKind.LOCK) {
      return null;
    }
    if (kind == StatementKind.SET) {
      // Like LOCK, it runs no client code, and resuming the triggers would take the snapshot.
      state = State.UNKNOWN;
      return null;
    }
    boolean needsNoTriggers =
        clause == null
            ? !facts.mayWriteRows()
            : state == State.RETURNING && isClientUtf8() && !bindsNamedPortal;
    if (needsNoTriggers) {
      trustedFacts.add(facts);
      return clause;
    }
    resumeTriggers(errorHandler);
    return null;
  }

  /** No trigger reports a lock, and its place among the events does not matter. */
  private boolean canReturnLocksBesideTriggers(ReturningClause clause) {
    return state == State.TRIGGERS && clause.isLock() && !hasOpaqueStatement && isClientUtf8();
  }

  private boolean isClientUtf8() {
    return "UTF8".equals(connection.getReportedParameters().get("client_encoding"));
  }

  /**
   * Must precede the Execute of a statement that has the clause. Returns whether its images count,
   * which they do not if a statement since its Bind has needed the triggers.
   *
   * @param rowLimit 0, or the limit after which the remaining images would stay in the portal
   */
  boolean beforeExecute(ReturningClause clause, int rowLimit, ReplyHandler errorHandler) {
    if (state == State.UNKNOWN || (state == State.RETURNING && rowLimit > 0)) {
      resumeTriggers(errorHandler);
    }
    return state == State.RETURNING || (rowLimit <= 0 && canReturnLocksBesideTriggers(clause));
  }

  /** Must follow the Execute of {@code RESET ALL}, which removes the mark of READ COMMITTED. */
  void afterResetAll(ReplyHandler errorHandler) {
    if (isReadCommitted) {
      afterRollbackToSavepoint(errorHandler);
    }
  }

  /** Must follow the Execute of a {@code ROLLBACK TO}, which can undo the resumption. */
  void afterRollbackToSavepoint(ReplyHandler errorHandler) {
    if (state == State.TRIGGERS) {
      resumeTriggers(errorHandler);
    }
  }

  /**
   * A schema change that overlaps a run can give its statements effects that their analysis lacks.
   */
  boolean mayRunMissRows() {
    return trustedFacts.stream().anyMatch(facts -> !facts.validity().hasSameWrites());
  }

  /** {@code hasSchemaChanged} is false for a run that was undone. */
  void afterRun(boolean hasSchemaChanged) {
    mayHaveMissedRows |= hasSchemaChanged && mayRunMissRows();
    trustedFacts.clear();
  }

  boolean mayHaveMissedRows() {
    return mayHaveMissedRows;
  }

  boolean usesTriggers() {
    return state != State.RETURNING;
  }

  private void resumeTriggers(ReplyHandler errorHandler) {
    state = State.TRIGGERS;
    connection.writeInternalStatement(
        isReadCommitted
            ? "SELECT lazyrep_internal.resume_row_triggers_at_read_committed()"
            : "SELECT lazyrep_internal.resume_row_triggers()",
        errorHandler);
  }
}
