package io.lazyrep.engine.postgres.connection;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.WireFormat;
import java.time.Duration;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The errors with which the engine ends a transaction. */
public final class ExecutionErrors {
  public static final SqlError ENGINE_FAILED = Outcome.Aborted.REPLICA_FAILED;
  public static final SqlError BLOCKED_APPLIER =
      createRetryable("could not serialize access due to a concurrent commit");
  public static final SqlError SCHEMA_CHANGED =
      createRetryable("could not serialize access due to a concurrent schema change or TRUNCATE");
  public static final SqlError LOCK_TABLE_FULL =
      new SqlError(
          "53200",
          "out of shared memory: the transaction was aborted because it has the most locks in the replica's full lock table",
          null,
          "Release savepoints, or use fewer tables in one transaction.");
  public static final SqlError CANCELED =
      SqlError.of(SqlError.QUERY_CANCELED, "canceling statement due to user request");
  public static final SqlError TOO_MANY_PINNED_SESSIONS =
      new SqlError(
          "53300",
          "too many sessions with temporary tables or held cursors on this replica",
          null,
          "Close such sessions, or raise " + PostgresSettings.MAX_CONNECTIONS.key() + ".");

  public static final SqlError SCHEMA_CHANGE_WITH_LOCAL_STATE =
      SqlError.ofUnsupported(
          "a transaction that changes the schema cannot also change temporary tables or held cursors that outlive it",
          "Drop them before COMMIT, or change them in a transaction of their own.");

  private static final SqlError COMMIT_IN_ROUTINE =
      SqlError.ofUnsupported(
          "COMMIT and ROLLBACK inside a procedure or DO block cannot be replicated",
          "Send each transaction from the client.");

  private ExecutionErrors() {}

  public static SqlError createPoolExhausted(int connectionCount) {
    return new SqlError(
        SqlError.CANNOT_CONNECT_NOW,
        "all " + connectionCount + " connections of the replica are in use",
        null,
        "End idle transactions, or raise " + PostgresSettings.MAX_CONNECTIONS.key() + ".");
  }

  public static SqlError createTooOld(Duration maxAge) {
    return new SqlError(
        "25P04",
        "the transaction was aborted because it was open for more than "
            + maxAge.toMillis()
            + " ms",
        null,
        "Use shorter transactions, or raise " + PostgresSettings.MAX_TRANSACTION_AGE.key() + ".");
  }

  /** Keeps an error about the role, its rights or its defaults. Any other allows a retry. */
  public static SqlError convertLoginFailure(Throwable failure) {
    SqlError error = convertFailure(failure);
    return Stream.of("22", "28", "42").anyMatch(error.sqlState()::startsWith)
        ? error
        : SqlError.of(SqlError.CANNOT_CONNECT_NOW, error.message());
  }

  /** Keeps the error of a timeout that the session has set itself, and a lack of memory. */
  public static SqlError convertConnectionLoss(PostgresException cause) {
    return cause.getSqlState().matches("25...|53200|57P03") ? cause.toSqlError() : ENGINE_FAILED;
  }

  /** Converts the failure of a future. */
  public static SqlError convertFailure(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    if (cause instanceof PostgresException error) {
      return isStorageFailure(error) ? createStorageFailure(error) : error.toSqlError();
    } else if (cause instanceof SqlErrorException error) {
      return error.getError();
    }
    LoggerFactory.getLogger(ExecutionErrors.class).error("aborting a transaction", cause);
    return SqlError.of("XX000", "internal error: " + cause);
  }

  /**
   * Whether {@code error} is a full or failing disk of this replica, so that another replica can
   * run the transaction. A statement whose own temporary files fill the disk would fail on every
   * one.
   */
  public static boolean isStorageFailure(PostgresException error) {
    return (error.getSqlState().equals("53100")
            || error.getSqlState().equals("58030")
            || error.isFileAccessFailure()
            || error.isCorruptPage())
        && !error.getField('M').contains("pgsql_tmp")
        && !error.getField('R').equals("exec_stmt_raise");
  }

  public static SqlError createStorageFailure(PostgresException cause) {
    return createRetryable(ENGINE_FAILED.message() + ": " + cause.toSqlError().message());
  }

  /** Whether {@code error} only says that a cached statement is out of date or gone. */
  public static boolean isStaleStatement(PostgresException error, BackendConnection connection) {
    return error.getField('W').isEmpty()
        && (error.getField('R').equals("RevalidateCachedQuery")
            || (error.getSqlState().equals("26000")
                && connection.mentionsCachedStatement(error.getField('M'))));
  }

  /** Returns the outcome of a failed operation, without the effects of how the engine ran it. */
  public static Outcome.Failed createFailed(
      int operationIndex, PostgresException error, boolean isExplicit) {
    if (!isExplicit && error.getSqlState().equals("2D000")) {
      return createFailed(operationIndex, COMMIT_IN_ROUTINE);
    }
    if (error.getField('W').contains("lazyrep_raise(") && error.getField('H').isEmpty()) {
      // It stands for an error of the server, which has no hint.
      return createFailed(operationIndex, SqlError.of(error.getSqlState(), error.getField('M')));
    }
    if (error.getField('W').contains(BackendConnection.INTERNAL_PORTAL)) {
      // With log_parameter_max_length_on_error, the context lists an internal statement's
      // parameters.
      return createFailed(operationIndex, error.toSqlError());
    }
    if (error.getField('W').contains("lazyrep_internal.refuse(")) {
      // The context of a refusal lists only the agent's functions.
      return createFailed(operationIndex, error.toSqlError());
    }
    return new Outcome.Failed(operationIndex, error.getSqlState(), error.getErrorResponse());
  }

  public static Outcome.Failed createFailed(int operationIndex, SqlError error) {
    return new Outcome.Failed(
        operationIndex,
        error.sqlState(),
        WireFormat.toBytes(output -> BackendMessages.writeError(output, error)));
  }

  /** The dispatcher reads {@code table} from the message. */
  public static SqlError createRowConflict(String table) {
    return createRetryable("could not serialize access due to concurrent update of table " + table);
  }

  private static SqlError createRetryable(String message) {
    return SqlError.of(SqlError.SERIALIZATION_FAILURE, message);
  }
}
