package io.lazyrep.core;

/** Carries a {@link SqlError} to the code that reports it to the client. */
public final class SqlErrorException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient SqlError error;

  public SqlErrorException(SqlError error) {
    super(error.sqlState() + ": " + error.message(), null, false, false);
    this.error = error;
  }

  public SqlErrorException(String sqlState, String message) {
    this(SqlError.of(sqlState, message));
  }

  public SqlError getError() {
    return error;
  }
}
