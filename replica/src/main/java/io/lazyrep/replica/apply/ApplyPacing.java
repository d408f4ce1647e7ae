package io.lazyrep.replica.apply;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.certification.message.StreamResponse;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;

/**
 * How long writesets may wait for a larger batch while no transaction needs them. A batch has a
 * fixed cost, starts with cold caches, and writes each row once. See journal/lazy-replicas.md.
 */
public final class ApplyPacing {
  /** A batch that a transaction waits for becomes visible at once, so its size is limited. */
  static final Limits CATCH_UP = new Limits(0, 2000, 1 << 20);

  /** After the stream has paused for this long, a batch will not grow soon and is due. */
  static final long MAX_QUIET_NANOS = Duration.ofMillis(500).toNanos();

  private static final long IDLE_AFTER_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MIN_ACTIVE_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MAX_ACTIVE_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  /** Between these two, the interval is this multiple of the duration of the last batch. */
  private static final int INTERVAL_PER_DURATION = 10;

  /** A smaller batch means a light load, at which no transaction should wait for a deferred one. */
  private static final int MIN_LOADED_WRITESETS = 4;

  /** An idle replica may be needed at once, so it keeps a backlog of only about 15 ms of work. */
  private static final Limits IDLE = new Limits(Duration.ofMillis(150).toNanos(), 500, 1 << 20);

  /** The largest backlog of a lazy replica, which it applies in about 0.5 s. */
  private static final Limits LAZY = new Limits(Duration.ofSeconds(5).toNanos(), 32_000, 16 << 20);

  /**
   * Each lazy batch draws its share of the limits, so that the replicas' batches do not coincide.
   */
  private static final int MIN_LAZY_PERCENT = 70;

  private static final long OBSERVATION_NANOS = Duration.ofSeconds(10).toNanos();

  /** A batch is due {@code intervalNanos} after the start of the last one, or once it is full. */
  record Limits(long intervalNanos, int writesetCount, int byteCount) {}

  private final Scheduler scheduler;
  private long lastTransactionNanos;
  private long activeIntervalNanos = MIN_ACTIVE_INTERVAL_NANOS;
  private long observationEndNanos;
  private Limits lazyLimits = LAZY;
  private boolean areLinksDeferred;

  public ApplyPacing(Scheduler scheduler) {
    this.scheduler = scheduler;
    lastTransactionNanos = scheduler.getNanoTime();
    observationEndNanos = lastTransactionNanos;
  }

  public void recordTransaction() {
    lastTransactionNanos = scheduler.getNanoTime();
  }

  /** An operator's command polls the applied version, so the replica is not lazy for a while. */
  public void recordObservation() {
    observationEndNanos = scheduler.getNanoTime() + OBSERVATION_NANOS;
  }

  /** {@code deferred} is whether every dispatcher has announced that it sends no transactions. */
  public void setLinksDeferred(boolean deferred) {
    areLinksDeferred = deferred;
  }

  public boolean isLazy() {
    return areLinksDeferred && isIdle() && scheduler.getNanoTime() - observationEndNanos >= 0;
  }

  /** Whether it has had no transaction recently, which also defers the stream. */
  boolean isIdle() {
    return scheduler.getNanoTime() - lastTransactionNanos > IDLE_AFTER_NANOS;
  }

  /** The time by which {@link StreamApplier#updateSubscription} may delay the stream. */
  public long getStreamDelayNanos() {
    long intervalNanos = StreamResponse.PROGRESS_INTERVAL.toNanos();
    return isLazy() ? StreamResponse.THROTTLE_FACTOR * intervalNanos : isIdle() ? intervalNanos : 0;
  }

  void recordBatch(int writesetCount, long durationNanos) {
    int percent =
        MIN_LAZY_PERCENT
            + Math.floorMod(Hashing.combine(0, scheduler.getNanoTime()), 101 - MIN_LAZY_PERCENT);
    lazyLimits =
        new Limits(
            LAZY.intervalNanos() / 100 * percent,
            LAZY.writesetCount() / 100 * percent,
            LAZY.byteCount() / 100 * percent);
    long scaledNanos =
        writesetCount < MIN_LOADED_WRITESETS ? 0 : INTERVAL_PER_DURATION * durationNanos;
    activeIntervalNanos =
        Math.max(MIN_ACTIVE_INTERVAL_NANOS, Math.min(MAX_ACTIVE_INTERVAL_NANOS, scaledNanos));
  }

  /**
   * Returns the limits of a queue that no transaction waits for. One that {@code isUrgent} is never
   * lazy.
   */
  Limits getLimits(boolean isUrgent) {
    if (!isIdle()) {
      return new Limits(activeIntervalNanos, CATCH_UP.writesetCount(), CATCH_UP.byteCount());
    }
    return isLazy() && !isUrgent ? lazyLimits : IDLE;
  }
}
