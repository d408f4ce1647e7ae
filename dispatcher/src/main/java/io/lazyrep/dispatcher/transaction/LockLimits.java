package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.dispatcher.lock.WaitLimit;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Derives the limit of a wait for a cluster-wide lock from the session's timeouts. */
public final class LockLimits {
  private static final Pattern DURATION =
      Pattern.compile(
          "\\s*\\+?((?i:0x\\p{XDigit}+|0o[0-7]+|0b[01]+|(?:\\d++\\.?\\d*|\\.\\d+)(?:e[+-]?\\d+)?))"
              + "\\s*(us|ms|s|min|h|d|)\\s*");
  private static final Map<String, Double> NANOS_PER_UNIT =
      Map.of("us", 1e3, "ms", 1e6, "", 1e6, "s", 1e9, "min", 6e10, "h", 3.6e12, "d", 8.64e13);

  private static final SqlError LOCK_TIMEOUT =
      SqlError.of(WaitLimit.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
  private static final SqlError STATEMENT_TIMEOUT =
      SqlError.of(SqlError.QUERY_CANCELED, "canceling statement due to statement timeout");
  private static final SqlError DEADLOCK =
      new SqlError(
          "40P01",
          "deadlock suspected",
          "The session holds locks and waited for another one for longer than dispatcher.deadlock_timeout_ms.",
          "Retry the transaction.");

  private LockLimits() {}

  /**
   * Returns the limit of a wait that began at {@code startNanos}, or null if there is none.
   *
   * @param mayDeadlock whether the session holds something that the lock's owner could wait for
   */
  static @Nullable WaitLimit create(
      ClusterAccess cluster, SessionContext session, long startNanos, boolean mayDeadlock) {
    WaitLimit limit =
        WaitLimit.findEarlier(
            parseLimit(session.getSetting(TrackedSetting.LOCK_TIMEOUT), startNanos, LOCK_TIMEOUT),
            findStatementLimit(session, startNanos));
    if (!mayDeadlock) {
      return limit;
    }
    // The random share makes one member of a cycle give up well before the others.
    long timeoutNanos =
        (long) (cluster.timeouts().deadlock().toNanos() * (1 + cluster.random().nextDouble() / 2));
    return WaitLimit.findEarlier(
        limit, new WaitLimit(cluster.getNanoTime() + timeoutNanos, DEADLOCK));
  }

  /** Returns the statement_timeout of a statement that began at {@code startNanos}, or null. */
  static @Nullable WaitLimit findStatementLimit(SessionContext session, long startNanos) {
    return parseLimit(
        session.getSetting(TrackedSetting.STATEMENT_TIMEOUT), startNanos, STATEMENT_TIMEOUT);
  }

  /** Returns null if {@code value}, a duration in the syntax of a setting, is 0 or empty. */
  public static @Nullable WaitLimit parseLimit(String value, long startNanos, SqlError error) {
    Matcher matcher = DURATION.matcher(value.replace("_", ""));
    if (!matcher.matches()) {
      return null;
    }
    long timeoutNanos =
        (long)
            (parseNumber(matcher.group(1))
                * Objects.requireNonNull(NANOS_PER_UNIT.get(matcher.group(2))));
    return timeoutNanos == 0 ? null : new WaitLimit(startNanos + timeoutNanos, error);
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
