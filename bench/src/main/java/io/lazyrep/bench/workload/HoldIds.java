package io.lazyrep.bench.workload;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Generates the hold ids of one run. The top bits are the driver's index, and the rest counts up
 * from the start time in microseconds. A run draws fewer than one id per microsecond, so ids are
 * distinct from those of other drivers and of earlier runs.
 */
public final class HoldIds {
  private static final int DRIVER_INDEX_SHIFT = 55;

  private final long firstId;
  private final AtomicLong nextId;

  public HoldIds(int driverIndex, Instant startTime) {
    firstId =
        ((long) driverIndex << DRIVER_INDEX_SHIFT)
            + ChronoUnit.MICROS.between(Instant.EPOCH, startTime);
    nextId = new AtomicLong(firstId);
  }

  long generateId() {
    return nextId.getAndIncrement();
  }

  long getFirstId() {
    return firstId;
  }

  long getLastId() {
    return nextId.get() - 1;
  }

  boolean contains(long id) {
    return id >= firstId && id <= getLastId();
  }

  /** Returns how many ids were generated before {@code id}. */
  int getIndex(long id) {
    return Math.toIntExact(id - firstId);
  }
}
