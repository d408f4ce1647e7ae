package io.lazyrep.dispatcher.routing;

/** Predicts the duration of the next transaction of a session, or of one with a first statement. */
public final class DurationHistory {
  private long latestNanos = -1;
  private long expectedNanos;

  public void addSample(long durationNanos) {
    // A stall of the cluster makes one transaction of every session long, but not two.
    expectedNanos = latestNanos < 0 ? durationNanos : Math.min(latestNanos, durationNanos);
    latestNanos = durationNanos;
  }

  /** Returns 0 before the first sample. */
  public long getExpectedNanos() {
    return expectedNanos;
  }
}
