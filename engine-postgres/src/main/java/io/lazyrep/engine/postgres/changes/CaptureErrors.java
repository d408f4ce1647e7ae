package io.lazyrep.engine.postgres.changes;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.connection.PostgresException;
import java.util.concurrent.CompletionException;

/** The errors that end a transaction between its last statement and its certification. */
public final class CaptureErrors {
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
    // Lock timeouts, rollbacks, exhausted resources and lost connections are transient.
    if (error.isConnectionFailure() || error.getSqlState().matches("55P03|40...|5[37]...")) {
      return new SqlErrorException(
          SqlError.SERIALIZATION_FAILURE,
          "could not read the changed rows of table " + table + ": " + error.getMessage());
    }
    return error.getSqlState().equals(SqlError.FEATURE_NOT_SUPPORTED)
        ? new SqlErrorException(error.toSqlError())
        : createValueError(table, error.getField('M'));
  }

  public static SqlErrorException createSizeError() {
    return new SqlErrorException(
        new SqlError(
            SqlError.PROGRAM_LIMIT_EXCEEDED,
            "the transaction changes more than " + (Writeset.MAX_BYTES >> 20) + " MB of rows",
            null,
            "Split it into several transactions."));
  }
}
