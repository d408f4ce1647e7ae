package io.lazyrep.dispatcher.routing;

import io.lazyrep.dispatcher.model.MedianLatency;

/**
 * Limits the duplicate attempts that hide a slow replica. The delay follows the typical latency and
 * the count is a fixed share of the traffic, so an overloaded cluster gets little extra work.
 */
public final class ResendPolicy {
  private static final long MIN_DELAY_NANOS = 4_000_000;
  private static final int LATENCY_FACTOR = 4;
  private static final int ATTEMPTS_PER_RESEND = 25;
  private static final int MAX_CREDIT = 100 * ATTEMPTS_PER_RESEND;

  private final MedianLatency medianLatency = new MedianLatency();
  private int credit = MAX_CREDIT;

  /** Records the time from a first Run to its first reply. */
  public void recordLatency(long latencyNanos) {
    medianLatency.addSample(latencyNanos);
    credit = Math.min(MAX_CREDIT, credit + 1);
  }

  /** The age at which an attempt is slow, if its statements usually take {@code usualNanos}. */
  public long getDelayNanos(long usualNanos) {
    return Math.max(
        MIN_DELAY_NANOS, LATENCY_FACTOR * Math.max(medianLatency.getNanos(), usualNanos));
  }

  long getMedianLatencyNanos() {
    return medianLatency.getNanos();
  }

  public boolean tryAcquirePermit() {
    if (credit < ATTEMPTS_PER_RESEND) {
      return false;
    }
    credit -= ATTEMPTS_PER_RESEND;
    return true;
  }
}
