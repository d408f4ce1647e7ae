package io.lazyrep.dispatcher.cluster;

/** A running estimate of a median, which a few long samples do not move. */
final class MedianLatency {
  private long nanos = 1_000_000;

  void addSample(long sampleNanos) {
    // Equal steps in both directions converge on the median.
    long step = nanos / 128 + 1;
    nanos += sampleNanos > nanos ? step : -step;
  }

  long getNanos() {
    return nanos;
  }
}
