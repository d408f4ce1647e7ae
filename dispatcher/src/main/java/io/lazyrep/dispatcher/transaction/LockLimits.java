package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.TimeoutSettings;
import io.lazyrep.dispatcher.model.WaitLimit;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Derives the limit of a wait for a cluster-wide lock from the session's timeouts. */
public final class LockLimits {
  private static final Pattern DURATION =
      Pattern.compile(
          "\\s*\\+?((?i:0x\\p{XDigit}+|0o[0-7]+|0b[01]+|(?:\\d++\\.?\\d*|\\.\\d+)(?:e[+-]?\\d+)?))"
              + "\\s*+(us|ms|s|min|h|d|)\\s*+");
  private static final Map<String, Double> NANOS_PER_UNIT =
      Map.of("us", 1e3, "ms", 1e6, "", 1e6, "s", 1e9, "min", 6e10, "h", 3.6e12, "d", 8.64e13);

  private static final SqlError LOCK_TIMEOUT =
      SqlError.of(WaitLimit.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
  private static final SqlError STATEMENT_TIMEOUT =
      SqlError.of(SqlError.QUERY_CANCELED, "canceling statement due to statement timeout");
  private static final SqlError TRANSACTION_TIMEOUT =
      SqlError.of("25P04", "terminating transaction due to transaction timeout");

  private LockLimits() {}

  /** Returns the limit of a statement that has waited since {@code startNanos}, or null. */
  public static @Nullable WaitLimit create(
      SessionContext session, TimeoutSettings timeouts, long startNanos) {
    return WaitLimit.findEarlier(
        findLockLimit(timeouts, startNanos), findExecutionLimit(session, timeouts, startNanos));
  }

  /** Returns the lock_timeout of a wait that began at {@code startNanos}, or null. */
  public static @Nullable WaitLimit findLockLimit(TimeoutSettings timeouts, long startNanos) {
    return parseLimit(timeouts.lock(), startNanos, LOCK_TIMEOUT);
  }

  /** Returns the earlier of the transaction_timeout and the statement_timeout, or null. */
  public static @Nullable WaitLimit findExecutionLimit(
      SessionContext session, TimeoutSettings timeouts, long statementStartNanos) {
    return WaitLimit.findEarlier(
        parseLimit(timeouts.statement(), statementStartNanos, STATEMENT_TIMEOUT),
        findTransactionLimit(session, timeouts, statementStartNanos));
  }

  /**
   * Returns the transaction_timeout, or null. Unless the session's own setting has started the
   * timer, it starts at {@code startNanos}.
   */
  public static @Nullable WaitLimit findTransactionLimit(
      SessionContext session, TimeoutSettings timeouts, long startNanos) {
    OptionalLong timerStartNanos = session.getTransactionTimerStartNanos();
    // A new value does not restart a running timer, and 0 stops it.
    return timerStartNanos.isPresent() && parseNanos(timeouts.transaction()) != 0
        ? parseLimit(
            session.getSetting(TrackedSetting.TRANSACTION_TIMEOUT),
            timerStartNanos.getAsLong(),
            TRANSACTION_TIMEOUT)
        : parseLimit(timeouts.transaction(), startNanos, TRANSACTION_TIMEOUT);
  }

  /** Returns the statement_timeout of a statement that began at {@code startNanos}, or null. */
  public static @Nullable WaitLimit findStatementLimit(SessionContext session, long startNanos) {
    return parseLimit(
        session.getSetting(TrackedSetting.STATEMENT_TIMEOUT), startNanos, STATEMENT_TIMEOUT);
  }

  /** Returns null if {@code value}, a duration in the syntax of a setting, is 0 or empty. */
  public static @Nullable WaitLimit parseLimit(String value, long startNanos, SqlError error) {
    long timeoutNanos = parseNanos(value);
    return timeoutNanos == 0 ? null : new WaitLimit(startNanos + timeoutNanos, error);
  }

  /** Whether {@code value} is a duration that is not negative, in the syntax of a setting. */
  public static boolean isDuration(String value) {
    return DURATION.matcher(value.replace("_", "")).matches();
  }

  /** Returns 0 if {@code value} is no duration. */
  public static long parseNanos(String value) {
    if (value.isEmpty()) {
      return 0;
    }
    Matcher matcher = DURATION.matcher(value.replace("_", ""));
    if (!matcher.matches()) {
      return 0;
    }
    return (long)
        (parseNumber(matcher.group(1))
            * Objects.requireNonNull(NANOS_PER_UNIT.get(matcher.group(2))));
  }

  private static double parseNumber(String text) {
    int radix =
        switch (text.length() < 2 ? ' ' : Character.toLowerCase(text.charAt(1))) {
          case 'x' -> 16;
          case 'o' -> 8;
          case 'b' -> 2;
          default -> 10;
        };
    if (radix == 10) {
      return Double.parseDouble(text);
    }
    return text.chars()
        .skip(2)
        .mapToDouble(digit -> Character.digit(digit, radix))
        .reduce(0, (number, digit) -> number * radix + digit);
  }
}
