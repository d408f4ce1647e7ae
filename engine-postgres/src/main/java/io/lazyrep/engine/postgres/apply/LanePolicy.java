package io.lazyrep.engine.postgres.apply;

import java.time.Duration;

/**
 * Chooses the lane count of each batch. Lanes cost CPU and delay readers, and a burst or a pause
 * also makes a batch large. So they are used only from a lasting backlog until one connection would
 * do. See journal/parallel-apply.md.
 */
final class LanePolicy {
  /** A batch of this many times {@code writesetsPerLane} is a backlog. */
  private static final int BACKLOG_FACTOR = 8;

  private static final long MIN_BACKLOG_NANOS = Duration.ofMillis(100).toNanos();

  /** After a longer pause, the next batch was not waiting for its predecessor. */
  private static final long MAX_GAP_NANOS = Duration.ofMillis(10).toNanos();

  private static final long WINDOW_NANOS = Duration.ofMillis(250).toNanos();

  /** One connection can do the work of this many lanes, because its batches are larger. */
  private static final double MIN_BUSY_LANES = 1.5;

  private final int maxLaneCount;
  private final int writesetsPerLane;
  private boolean isParallel;
  private long lastEndNanos;
  private long backlogNanos;
  private long windowStartNanos;
  private long windowLaneNanos;

  /** With a {@code writesetsPerLane} of 0, every batch gets {@code maxLaneCount}. */
  LanePolicy(int maxLaneCount, int writesetsPerLane) {
    this.maxLaneCount = maxLaneCount;
    this.writesetsPerLane = writesetsPerLane;
  }

  int chooseLaneCount(int batchSize) {
    if (writesetsPerLane == 0) {
      return maxLaneCount;
    }
    return isParallel ? Math.max(1, Math.min(maxLaneCount, batchSize / writesetsPerLane)) : 1;
  }

  void recordBatch(int batchSize, int laneCount, long startNanos, long endNanos) {
    if (startNanos - lastEndNanos > MAX_GAP_NANOS) {
      backlogNanos = 0;
    }
    lastEndNanos = endNanos;
    // The cap keeps one batch that was stalled, by a lock for example, from counting as lasting.
    backlogNanos =
        batchSize / BACKLOG_FACTOR < writesetsPerLane
            ? 0
            : backlogNanos + Math.min(endNanos - startNanos, MIN_BACKLOG_NANOS / 2);
    windowLaneNanos += laneCount * (endNanos - startNanos);

    if (backlogNanos >= MIN_BACKLOG_NANOS) {
      isParallel = true;
      startWindow(endNanos);
    } else if (endNanos - windowStartNanos >= WINDOW_NANOS) {
      isParallel &= windowLaneNanos >= MIN_BUSY_LANES * (endNanos - windowStartNanos);
      startWindow(endNanos);
    }
  }

  private void startWindow(long nowNanos) {
    windowStartNanos = nowNanos;
    windowLaneNanos = 0;
  }
}
