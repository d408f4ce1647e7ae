package io.lazyrep.engine.postgres.connection;

import java.nio.charset.StandardCharsets;

/** An ErrorResponse of the server, or the loss of a connection. */
public final class PostgresException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final String CONNECTION_FAILURE = "08006";
  private static final int HEADER_BYTES = 5;

  private final byte[] errorResponse;
  private final String sqlState;
  private final boolean isConnectionFailure;

  private PostgresException(
      String sqlState, String message, byte[] errorResponse, boolean isConnectionFailure) {
    super(sqlState + ": " + message, null, false, false);
    this.sqlState = sqlState;
    this.errorResponse = errorResponse;
    this.isConnectionFailure = isConnectionFailure;
  }

  static PostgresException ofErrorResponse(byte[] errorResponse) {
    String severity = findField(errorResponse, 'V');
    return new PostgresException(
        findField(errorResponse, 'C'),
        findField(errorResponse, 'M'),
        errorResponse,
        severity.equals("FATAL") || severity.equals("PANIC"));
  }

  static PostgresException ofConnectionFailure(String message) {
    return new PostgresException(CONNECTION_FAILURE, message, new byte[0], true);
  }

  public String getSqlState() {
    return sqlState;
  }

  /** The complete message, or no bytes if the connection ended without one. */
  public byte[] getErrorResponse() {
    return errorResponse;
  }

  /** Returns the field with the protocol's {@code code}, such as 'M', or an empty string. */
  public String getField(char code) {
    return findField(errorResponse, code);
  }

  /** Whether the connection ends with this error. */
  public boolean isConnectionFailure() {
    return isConnectionFailure;
  }

  private static String findField(byte[] message, char code) {
    int start = HEADER_BYTES;
    while (start < message.length && message[start] != 0) {
      int end = start + 1;
      while (message[end] != 0) {
        end++;
      }
      if (message[start] == code) {
        return new String(message, start + 1, end - start - 1, StandardCharsets.UTF_8);
      }
      start = end + 1;
    }
    return "";
  }
}
