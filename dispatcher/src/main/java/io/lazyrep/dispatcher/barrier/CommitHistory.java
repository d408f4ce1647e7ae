package io.lazyrep.dispatcher.barrier;

/** Samples of when this event loop learned of committed versions. It converts lag into time. */
public final class CommitHistory {
  /** The history must be longer than the deferral of a lazy replica and the lag of a failed one. */
  private static final int CAPACITY = 8192;

  private static final long SAMPLE_INTERVAL_NANOS = 1_000_000;

  private final long[] versions = new long[CAPACITY];
  private final long[] times = new long[CAPACITY];
  private long sampleCount;

  void addSample(long committedVersion, long nowNanos) {
    if (sampleCount > 0) {
      int last = toSlot(sampleCount - 1);
      if (committedVersion <= versions[last] || nowNanos - times[last] < SAMPLE_INTERVAL_NANOS) {
        return;
      }
    }
    int slot = toSlot(sampleCount++);
    versions[slot] = committedVersion;
    times[slot] = nowNanos;
  }

  /** A lower bound of how long a version above {@code appliedVersion} has been committed. */
  public long getLagNanos(long appliedVersion, long nowNanos) {
    long low = Math.max(0, sampleCount - CAPACITY);
    long high = sampleCount;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (versions[toSlot(middle)] > appliedVersion) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low == sampleCount ? 0 : nowNanos - times[toSlot(low)];
  }

  private static int toSlot(long sampleIndex) {
    return (int) (sampleIndex % CAPACITY);
  }
}
