package io.lazyrep.core.runtime;

/**
 * The interval between overlapping requests, as a fraction of their mean round trip. It lengthens
 * when the receiver slows down, so that the receiver gets fewer packets just then.
 */
public final class PacingInterval {
  private static final int MAX_GROWTH = 4;
  private static final int SMOOTHING_SAMPLES = 16;

  private final long minNanos;
  private final int requestsPerRoundTrip;
  private long nanos;

  /** The interval stays between {@code minNanos} and four times as much. */
  public PacingInterval(long minNanos, int requestsPerRoundTrip) {
    this.minNanos = minNanos;
    this.requestsPerRoundTrip = requestsPerRoundTrip;
    nanos = minNanos;
  }

  public void recordRoundTrip(long roundTripNanos) {
    long targetNanos = Math.min(MAX_GROWTH * minNanos, roundTripNanos / requestsPerRoundTrip);
    nanos = Math.max(minNanos, nanos + (targetNanos - nanos) / SMOOTHING_SAMPLES);
  }

  public long getNanos() {
    return nanos;
  }
}
