package io.lazyrep.engine.postgres.changes;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.large.LargeUpload;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.connection.PostgresException;
import java.util.concurrent.CompletionException;

/** The errors that end a transaction between its last statement and its certification. */
public final class CaptureErrors {
  private static final String LOCK_TIMEOUT_DETAIL = "The table is locked exclusively.";

  private CaptureErrors() {}

  public static SqlErrorException createSchemaConflict() {
    return new SqlErrorException(
        SqlError.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent schema change");
  }

  /** Refuses a row of {@code table} that replicas could not store or find again. */
  public static SqlErrorException createValueError(TableName table, String cause) {
    return new SqlErrorException(
        SqlError.ofUnsupported(
            "a row of table " + table + " cannot be replicated: " + cause,
            "Store only values that their type accepts as input."));
  }

  /** Converts the failure of a query that reads row images of {@code table}. */
  public static RuntimeException convertImageFailure(TableName table, Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    if (!(cause instanceof PostgresException error)) {
      return new CompletionException(cause);
    }
    if (isTransient(error)) {
      return new SqlErrorException(
          new SqlError(
              SqlError.SERIALIZATION_FAILURE,
              "could not read the changed rows of table " + table + ": " + error.getMessage(),
              error.getSqlState().equals("55P03") ? LOCK_TIMEOUT_DETAIL : null,
              null));
    }
    return error.getSqlState().equals(SqlError.FEATURE_NOT_SUPPORTED)
        ? new SqlErrorException(error.toSqlError())
        : createValueError(table, error.getField('M'));
  }

  /** Whether {@code failure} is the result of {@link #convertImageFailure} for a lock timeout. */
  public static boolean isLockTimeout(Throwable failure) {
    return Futures.unwrap(failure) instanceof SqlErrorException exception
        && LOCK_TIMEOUT_DETAIL.equals(exception.getError().detail());
  }

  public static SqlErrorException createSizeError() {
    return new SqlErrorException(
        new SqlError(
            SqlError.PROGRAM_LIMIT_EXCEEDED,
            "a row, or the notifications and DDL of the transaction, exceed "
                + (Writeset.MAX_BYTES >> 20)
                + " MB",
            null,
            "Store less in one row, or split the transaction."));
  }

  public static SqlError createTotalSizeError() {
    return new SqlError(
        SqlError.PROGRAM_LIMIT_EXCEEDED,
        "the transaction changes more than " + (LargeUpload.MAX_BYTES >> 30) + " GB of rows",
        null,
        "Split it into several transactions.");
  }

  /** Another replica can run the transaction. */
  public static SqlError createSpoolError(Throwable cause) {
    return SqlError.of(
        SqlError.SERIALIZATION_FAILURE,
        "the replica cannot keep the changed rows in a temporary file: " + cause.getMessage());
  }

  /** Lock timeouts, rollbacks, exhausted resources and lost connections are transient. */
  public static boolean isTransient(PostgresException error) {
    return error.isConnectionFailure() || error.getSqlState().matches("55P03|40...|5[37]...");
  }
}
