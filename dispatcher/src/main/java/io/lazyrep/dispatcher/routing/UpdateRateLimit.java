package io.lazyrep.dispatcher.routing;

/**
 * A token bucket for the updates of one event loop, whose rate follows the apply lag.
 *
 * <p>The rate is the average of the admitted rate, times a factor that is 1 at the target lag. The
 * factor is a proportional term and the average an integral one, so the rate settles at what the
 * replicas can apply. It is finite with any backlog, because the updates that enter before an
 * overload shows in the lag are those that delay reads most. See journal/admission-control.md.
 */
final class UpdateRateLimit {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double AVERAGING_SECONDS = 0.4;
  private static final double MAX_FACTOR = 4;

  /** For this long after a time without a backlog, the average follows a rising rate quickly. */
  private static final long RAMP_NANOS = 400_000_000;

  private static final double RAMP_AVERAGING_SECONDS = 0.05;

  /** Commits continue at this rate per second even if no replica applies anything. */
  private static final double MIN_RATE = 250;

  /** The same for every loop, so that their shares converge although their measurements differ. */
  private static final double ADDED_RATE = 50;

  /** The limit is relaxed once the lag has been within its target for this long. */
  private static final long RELAX_DELAY_NANOS = 100_000_000;

  private static final double MIN_RELAXED_RATE = 1500;
  private static final double MIN_RELAXED_FACTOR = 1.5;
  private static final int RELAXED_BURST_COUNT = 16;
  private static final double BURST_SECONDS = 0.01;

  private double averageRate;
  private double permits = Double.POSITIVE_INFINITY;
  private int admittedCount;
  private long updateNanos;
  private long excessNanos;
  private long rampEndNanos;

  UpdateRateLimit(long nowNanos) {
    updateNanos = nowNanos;
    rampEndNanos = nowNanos + RAMP_NANOS;
    excessNanos = nowNanos - RELAX_DELAY_NANOS;
  }

  /**
   * Adds the permits of the time since the last call.
   *
   * @param lagRatio the lag divided by its target, or 0 without a backlog
   */
  void update(long nowNanos, double lagRatio) {
    double seconds = (nowNanos - updateNanos) / NANOS_PER_SECOND;
    updateNanos = nowNanos;
    double averagingSeconds =
        nowNanos - rampEndNanos < 0 ? RAMP_AVERAGING_SECONDS : AVERAGING_SECONDS;
    averageRate =
        (averageRate + admittedCount / averagingSeconds) * Math.exp(-seconds / averagingSeconds);
    admittedCount = 0;
    if (lagRatio > 1) {
      excessNanos = nowNanos;
      rampEndNanos = nowNanos;
    }
    double factor = Math.min(MAX_FACTOR, 1 / Math.sqrt(lagRatio));
    boolean isRelaxed = nowNanos - excessNanos >= RELAX_DELAY_NANOS;
    if (isRelaxed && lagRatio == 0) {
      rampEndNanos = nowNanos + RAMP_NANOS;
      permits = Double.POSITIVE_INFINITY;
      return;
    }
    double rate =
        isRelaxed
            ? Math.max(MIN_RELAXED_RATE, averageRate * Math.max(MIN_RELAXED_FACTOR, factor))
            : Math.max(MIN_RATE, averageRate * factor + ADDED_RATE);
    double capacity = (isRelaxed ? RELAXED_BURST_COUNT : 1) + rate * BURST_SECONDS;
    permits = Math.min(capacity, permits + rate * seconds);
  }

  boolean tryAcquirePermit() {
    if (permits < 1) {
      return false;
    }
    permits--;
    admittedCount++;
    return true;
  }
}
