package io.lazyrep.replica.apply;

import io.lazyrep.core.certification.message.StreamResponse;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;

/**
 * How long writesets may wait for a larger batch while no transaction needs them. Each batch wakes
 * the engine with cold caches, so an idle replica waits longer. See journal/batching.md.
 */
public final class ApplyPacing {
  private static final long IDLE_AFTER_NANOS = Duration.ofMillis(50).toNanos();
  private static final long INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final long EXTRA_IDLE_NANOS = Duration.ofMillis(148).toNanos();

  private final Scheduler scheduler;
  private long lastTransactionNanos;

  public ApplyPacing(Scheduler scheduler) {
    this.scheduler = scheduler;
    lastTransactionNanos = scheduler.getNanoTime();
  }

  public void recordTransaction() {
    lastTransactionNanos = scheduler.getNanoTime();
  }

  boolean isIdle() {
    return scheduler.getNanoTime() - lastTransactionNanos > IDLE_AFTER_NANOS;
  }

  long getIntervalNanos() {
    return isIdle() ? INTERVAL_NANOS + EXTRA_IDLE_NANOS : INTERVAL_NANOS;
  }

  /** The part of the lag that is due to having no transactions, which also defers the stream. */
  public long getIdleDelayNanos() {
    return isIdle() ? EXTRA_IDLE_NANOS + StreamResponse.PROGRESS_INTERVAL.toNanos() : 0;
  }
}
