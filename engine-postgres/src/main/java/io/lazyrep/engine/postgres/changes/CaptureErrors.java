package io.lazyrep.engine.postgres.changes;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.writeset.Writeset;

/** The errors that end a transaction between its last statement and its certification. */
public final class CaptureErrors {
  private CaptureErrors() {}

  public static SqlErrorException createSchemaConflict() {
    return new SqlErrorException(
        SqlError.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent schema change");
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
