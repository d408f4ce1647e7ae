package io.lazyrep.cli.admin;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent transactions of one dispatcher.
 *
 * @param intervals consecutive ones of {@link #INTERVAL_SECONDS}, newest first, back to the
 *     dispatcher's start at most. The first one ends now.
 * @param conflicts by table; the empty name stands for those without one
 */
public record Traffic(List<Interval> intervals, Map<String, Conflicts> conflicts) {
  public static final int INTERVAL_SECONDS = 5;
  public static final int MAX_INTERVALS = 60;

  public static double roundRate(double rate) {
    return Math.rint(rate * 10) / 10;
  }

  /**
   * Transactions per second, by how they ended.
   *
   * @param updates the commits that took a version
   * @param aborted with 40001
   * @param refused with 57P03
   * @param unknown with 08007
   * @param failed with any other error
   */
  public record Rates(
      double commits,
      double updates,
      double aborted,
      double refused,
      double unknown,
      double failed) {
    public double sumErrors() {
      return aborted + refused + unknown + failed;
    }

    Rates add(Rates other) {
      return new Rates(
          commits + other.commits,
          updates + other.updates,
          aborted + other.aborted,
          refused + other.refused,
          unknown + other.unknown,
          failed + other.failed);
    }
  }

  /**
   * The transactions that ended in one interval.
   *
   * @param startCount the number of start delays that {@code startDelaySeconds} sums
   * @param latencyCounts the nonempty buckets of a histogram, by their upper bound in microseconds
   */
  public record Interval(
      Rates rates, long startCount, double startDelaySeconds, Map<Long, Long> latencyCounts) {
    public Interval add(Interval other) {
      Map<Long, Long> counts = new TreeMap<>(latencyCounts);
      other.latencyCounts.forEach((bound, count) -> counts.merge(bound, count, Long::sum));
      return new Interval(
          rates.add(other.rates),
          startCount + other.startCount,
          startDelaySeconds + other.startDelaySeconds,
          counts);
    }

    /** Returns the upper bound of the bucket with the 99th percentile, or null without traffic. */
    public @Nullable Double findP99Ms() {
      long remaining = latencyCounts.values().stream().mapToLong(Long::longValue).sum() / 100;
      for (Map.Entry<Long, Long> bucket : new TreeMap<>(latencyCounts).descendingMap().entrySet()) {
        remaining -= bucket.getValue();
        if (remaining < 0) {
          return bucket.getKey() / 1000.0;
        }
      }
      return null;
    }

    public @Nullable Double findMeanStartDelayMs() {
      return startCount == 0 ? null : Math.rint(1e6 * startDelaySeconds / startCount) / 1000;
    }
  }

  /**
   * The conflicts of one table.
   *
   * @param totalCount the errors that clients got since the dispatcher started
   * @param recentCount those of the last minute
   * @param recentRetryCount the conflicts of the last minute that an internal retry hid
   */
  public record Conflicts(long totalCount, long recentCount, long recentRetryCount) {
    Conflicts add(Conflicts other) {
      return new Conflicts(
          totalCount + other.totalCount,
          recentCount + other.recentCount,
          recentRetryCount + other.recentRetryCount);
    }
  }
}
