package io.lazyrep.core;

import org.jspecify.annotations.Nullable;

/** An error for a SQL client, with PostgreSQL's SQLSTATE. */
public record SqlError(
    String sqlState, String message, @Nullable String detail, @Nullable String hint) {
  public static final String SERIALIZATION_FAILURE = "40001";
  public static final String CANNOT_CONNECT_NOW = "57P03";
  public static final String TRANSACTION_RESOLUTION_UNKNOWN = "08007";
  public static final String FEATURE_NOT_SUPPORTED = "0A000";
  public static final String PROGRAM_LIMIT_EXCEEDED = "54000";
  public static final String PROTOCOL_VIOLATION = "08P01";
  public static final String QUERY_CANCELED = "57014";

  /** A schema change has altered the description of a prepared statement. */
  public static final SqlError RESULT_TYPE_CHANGED =
      of(FEATURE_NOT_SUPPORTED, "cached plan must not change result type");

  public static SqlError of(String sqlState, String message) {
    return new SqlError(sqlState, message, null, null);
  }

  /** A refusal that names its cause and what to use instead. */
  public static SqlError ofUnsupported(String cause, String alternative) {
    return new SqlError(FEATURE_NOT_SUPPORTED, cause, null, alternative);
  }
}
