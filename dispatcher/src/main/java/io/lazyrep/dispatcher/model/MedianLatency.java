package io.lazyrep.dispatcher.model;

/** A running estimate of a median, which a few long samples do not move. */
public final class MedianLatency {
  private long nanos = 1_000_000;

  public void addSample(long sampleNanos) {
    // Equal steps in both directions converge on the median.
    long step = nanos / 128 + 1;
    nanos += sampleNanos > nanos ? step : -step;
  }

  public long getNanos() {
    return nanos;
  }
}
