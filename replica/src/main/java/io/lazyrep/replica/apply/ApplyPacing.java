package io.lazyrep.replica.apply;

import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;

/**
 * How long writesets may wait for a larger batch while no transaction needs them. A batch has a
 * fixed cost, starts with cold caches, and writes each row once. See journal/lazy-replicas.md.
 */
public final class ApplyPacing {
  /** A batch that a transaction waits for becomes visible at once, so its size is limited. */
  static final Limits CATCH_UP = new Limits(0, 2000, 1 << 20);

  private static final long IDLE_AFTER_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MIN_ACTIVE_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MAX_ACTIVE_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  /** Between these two, the interval is this multiple of the duration of the last batch. */
  private static final int INTERVAL_PER_DURATION = 10;

  /** An idle replica may be needed at once, so it keeps a backlog of only about 15 ms of work. */
  private static final Limits IDLE = new Limits(Duration.ofMillis(150).toNanos(), 500, 1 << 20);

  private static final Limits LAZY = new Limits(Duration.ofSeconds(1).toNanos(), 8000, 4 << 20);

  /** At a lower rate of writesets, a lazy replica would save almost nothing. */
  private static final int MIN_LAZY_WRITESETS = 16;

  /** A batch is due {@code intervalNanos} after the start of the last one, or once it is full. */
  record Limits(long intervalNanos, int writesetCount, int byteCount) {}

  private final Scheduler scheduler;
  private long lastTransactionNanos;
  private long activeIntervalNanos = MIN_ACTIVE_INTERVAL_NANOS;
  private boolean isLazy;

  public ApplyPacing(Scheduler scheduler) {
    this.scheduler = scheduler;
    lastTransactionNanos = scheduler.getNanoTime();
  }

  public void recordTransaction() {
    lastTransactionNanos = scheduler.getNanoTime();
  }

  /** {@code lazy} is whether every dispatcher has announced that it sends no transactions. */
  public void setLazy(boolean lazy) {
    isLazy = lazy;
  }

  /** Whether it has had no transaction recently, which also defers the stream. */
  public boolean isIdle() {
    return scheduler.getNanoTime() - lastTransactionNanos > IDLE_AFTER_NANOS;
  }

  void recordBatch(long durationNanos) {
    activeIntervalNanos =
        Math.max(
            MIN_ACTIVE_INTERVAL_NANOS,
            Math.min(MAX_ACTIVE_INTERVAL_NANOS, INTERVAL_PER_DURATION * durationNanos));
  }

  /** Returns the limits of a queue of {@code queuedCount} writesets that nothing waits for. */
  Limits getLimits(int queuedCount) {
    if (!isIdle()) {
      return new Limits(activeIntervalNanos, CATCH_UP.writesetCount(), CATCH_UP.byteCount());
    }
    return isLazy && queuedCount >= MIN_LAZY_WRITESETS ? LAZY : IDLE;
  }
}
