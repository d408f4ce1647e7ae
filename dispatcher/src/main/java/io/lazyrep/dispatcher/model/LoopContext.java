package io.lazyrep.dispatcher.model;

import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.config.Timeouts;
import java.time.Duration;
import java.util.Random;

/** The clock, timers, limits and meters of one event loop. */
public record LoopContext(
    Scheduler scheduler,
    Random random,
    Timeouts timeouts,
    DispatcherMetrics metrics,
    Watchdog watchdog) {
  public long getNanoTime() {
    return scheduler.getNanoTime();
  }

  /** A random delay whose bound doubles with {@code failureCount}, up to {@code maxDelay}. */
  public Duration computeBackoff(int failureCount, Duration maxDelay) {
    long boundNanos = Math.min(maxDelay.toNanos(), 500_000L << Math.min(failureCount, 20));
    return Duration.ofNanos(boundNanos / 2 + random.nextLong(boundNanos / 2));
  }
}
