package io.lazyrep.engine.postgres.apply;

import java.time.Duration;

/**
 * Chooses the worker count of each batch. Workers cost CPU and delay readers, and a burst or a
 * pause also makes a batch large. So they are used only from a lasting backlog until one connection
 * would do. See journal/parallel-apply.md.
 */
final class WorkerPolicy {
  /** A batch of this many times {@code writesetsPerWorker} is a backlog. */
  private static final int BACKLOG_FACTOR = 8;

  private static final long MIN_BACKLOG_NANOS = Duration.ofMillis(100).toNanos();

  /** After a longer pause, the next batch was not waiting for its predecessor. */
  private static final long MAX_GAP_NANOS = Duration.ofMillis(10).toNanos();

  private static final long WINDOW_NANOS = Duration.ofMillis(250).toNanos();

  /** One connection can do the work of this many workers, because its batches are larger. */
  private static final double MIN_BUSY_WORKERS = 1.5;

  private final int maxWorkerCount;
  private final int writesetsPerWorker;
  private boolean isParallel;
  private long lastEndNanos;
  private long backlogNanos;
  private long windowStartNanos;
  private long windowWorkerNanos;

  /** With a {@code writesetsPerWorker} of 0, every batch gets {@code maxWorkerCount}. */
  WorkerPolicy(int maxWorkerCount, int writesetsPerWorker) {
    this.maxWorkerCount = maxWorkerCount;
    this.writesetsPerWorker = writesetsPerWorker;
  }

  int chooseWorkerCount(int batchSize) {
    if (writesetsPerWorker == 0) {
      return maxWorkerCount;
    }
    return isParallel ? Math.max(1, Math.min(maxWorkerCount, batchSize / writesetsPerWorker)) : 1;
  }

  void recordBatch(int batchSize, int workerCount, long startNanos, long endNanos) {
    if (startNanos - lastEndNanos > MAX_GAP_NANOS) {
      backlogNanos = 0;
    }
    lastEndNanos = endNanos;
    // The cap keeps one batch that was stalled, by a lock for example, from counting as lasting.
    backlogNanos =
        batchSize / BACKLOG_FACTOR < writesetsPerWorker
            ? 0
            : backlogNanos + Math.min(endNanos - startNanos, MIN_BACKLOG_NANOS / 2);
    windowWorkerNanos += workerCount * (endNanos - startNanos);

    if (backlogNanos >= MIN_BACKLOG_NANOS) {
      isParallel = true;
      startWindow(endNanos);
    } else if (endNanos - windowStartNanos >= WINDOW_NANOS) {
      isParallel &= windowWorkerNanos >= MIN_BUSY_WORKERS * (endNanos - windowStartNanos);
      startWindow(endNanos);
    }
  }

  private void startWindow(long nowNanos) {
    windowStartNanos = nowNanos;
    windowWorkerNanos = 0;
  }
}
