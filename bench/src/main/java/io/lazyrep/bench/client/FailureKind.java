package io.lazyrep.bench.client;

import java.sql.SQLException;
import java.util.Objects;

/** What a failed attempt means for its transaction. */
public enum FailureKind {
  /** Not committed; retry at once. */
  CONFLICT,
  /** Not committed; retry with backoff. */
  UNAVAILABLE,
  /** It may have committed, or may still commit. A retry could apply it twice. */
  UNKNOWN_OUTCOME,
  /** Not committed; a retry would get the same error. */
  REJECTED;

  /** Classifies {@code error}; {@code commitSent} says whether the request could commit a write. */
  static FailureKind classify(SQLException error, boolean commitSent) {
    if (isConnectionFailure(error)) {
      return commitSent ? UNKNOWN_OUTCOME : UNAVAILABLE;
    }
    return switch (getSqlState(error)) {
      case "40001", "40P01" -> CONFLICT;
      case "57P03", "53300" -> UNAVAILABLE;
      case "08007" -> UNKNOWN_OUTCOME;
      default -> REJECTED;
    };
  }

  static boolean isConnectionFailure(SQLException error) {
    String sqlState = getSqlState(error);
    return (sqlState.startsWith("08") && !sqlState.equals("08007"))
        || sqlState.equals("57P01")
        || sqlState.equals("57P02");
  }

  /** Returns the SQLSTATE of {@code error}, or an empty string if it has none. */
  public static String getSqlState(SQLException error) {
    return Objects.requireNonNullElse(error.getSQLState(), "");
  }
}
