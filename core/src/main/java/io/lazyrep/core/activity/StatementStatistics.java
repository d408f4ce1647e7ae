package io.lazyrep.core.activity;

/**
 * One row of {@code pg_stat_statements}, or the part of it that one event loop has counted. Times
 * are microseconds since 1970.
 *
 * @param query the text without its constants
 * @param cachedCallCount the calls that a dispatcher's cache has answered
 * @param extremesStartMicros since when the minimum and the maximum are collected
 */
public record StatementStatistics(
    Key key,
    String query,
    long cachedCallCount,
    long rowCount,
    Durations durations,
    long startMicros,
    long extremesStartMicros) {

  /** {@code user} is the key of the session's role. */
  public record Key(String user, long queryId) {}

  /** {@code minNanos} exceeds {@code maxNanos} if no call has followed their reset. */
  public record Durations(
      long callCount, long totalNanos, long minNanos, long maxNanos, double squaredDeviationSum) {
    public static final Durations NONE = new Durations(0, 0, Long.MAX_VALUE, 0, 0);

    public static Durations ofCall(long nanos) {
      return new Durations(1, nanos, nanos, nanos, 0);
    }

    public Durations merge(Durations other) {
      long mergedCount = callCount + other.callCount;
      double difference = getMeanNanos() - other.getMeanNanos();
      return new Durations(
          mergedCount,
          totalNanos + other.totalNanos,
          Math.min(minNanos, other.minNanos),
          Math.max(maxNanos, other.maxNanos),
          squaredDeviationSum
              + other.squaredDeviationSum
              + difference * difference * callCount * other.callCount / Math.max(1, mergedCount));
    }

    public Durations resetExtremes() {
      return new Durations(callCount, totalNanos, Long.MAX_VALUE, 0, squaredDeviationSum);
    }

    public double getMeanNanos() {
      return (double) totalNanos / Math.max(1, callCount);
    }

    /** The standard deviation of the population, as in PostgreSQL. */
    public double getDeviationNanos() {
      return Math.sqrt(squaredDeviationSum / Math.max(1, callCount));
    }
  }

  /** {@code other} must have the same key. */
  public StatementStatistics merge(StatementStatistics other) {
    return new StatementStatistics(
        key,
        startMicros <= other.startMicros ? query : other.query,
        cachedCallCount + other.cachedCallCount,
        rowCount + other.rowCount,
        durations.merge(other.durations),
        Math.min(startMicros, other.startMicros),
        Math.min(extremesStartMicros, other.extremesStartMicros));
  }
}
