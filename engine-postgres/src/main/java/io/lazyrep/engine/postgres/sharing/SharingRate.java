package io.lazyrep.engine.postgres.sharing;

import java.time.Duration;

/** Tells whether updates and interactive transactions start often enough to share backends. */
final class SharingRate {
  static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  /** A pause of the load does not end the sharing, so that its backlog needs no new backends. */
  private static final long HOLD_NANOS = Duration.ofSeconds(2).toNanos();

  private final long thresholdCount;
  private long windowStartNanos;
  private long startCount;
  private long highUntilNanos;

  SharingRate(int thresholdPerSecond, long nowNanos) {
    thresholdCount = thresholdPerSecond * WINDOW_NANOS / Duration.ofSeconds(1).toNanos();
    windowStartNanos = nowNanos;
    highUntilNanos = nowNanos;
  }

  void recordStart(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      startCount = 0;
    }
    if (++startCount >= thresholdCount) {
      highUntilNanos = nowNanos + HOLD_NANOS;
    }
  }

  boolean isHigh(long nowNanos) {
    return highUntilNanos - nowNanos > 0;
  }

  /** Whether it has no state that a new instance would lack. */
  boolean isExpired(long nowNanos) {
    return !isHigh(nowNanos) && nowNanos - windowStartNanos >= WINDOW_NANOS;
  }
}
