package io.lazyrep.engine.postgres.sharing;

import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The reserved backends of one lane. It keeps the spare ones in their blocks for a short time,
 * because a release to the pool would cost each transaction a second round trip.
 */
final class BackendReservations {
  private static final Duration SPARE_TIMEOUT = Duration.ofMillis(50);

  private final BackendSharing sharing;
  private final SharingLane lane;
  private final Scheduler scheduler;

  /** The most recently used first, because its caches are warm. */
  private final Deque<ReservedBackend> spares = new ArrayDeque<>();

  private boolean isSweepScheduled;

  BackendReservations(BackendSharing sharing, SharingLane lane) {
    this.sharing = sharing;
    this.lane = lane;
    scheduler = sharing.getServices().getScheduler();
  }

  /** Begins a block for {@code transaction}, which a failure aborts later. */
  ReservedBackend reserveBackend(SharedTransaction transaction) {
    ReservedBackend spare = spares.peekFirst();
    if (spare != null && spare.canServe(transaction)) {
      spares.removeFirst();
      spare.reserveFor(transaction);
      return spare;
    }
    ReservedBackend created = new ReservedBackend(sharing, lane, transaction);
    lane.getContext().pool().acquire(created);
    return created;
  }

  void addSpare(ReservedBackend spare) {
    spares.addFirst(spare);
    scheduleSweep();
  }

  void removeSpare(ReservedBackend spare) {
    spares.remove(spare);
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !spares.isEmpty()) {
      isSweepScheduled = true;
      scheduler.schedule(SPARE_TIMEOUT, this::releaseExpiredSpares);
    }
  }

  private void releaseExpiredSpares() {
    isSweepScheduled = false;
    for (ReservedBackend spare : List.copyOf(spares)) {
      if (scheduler.getNanoTime() - spare.getBlockStartNanos() >= SPARE_TIMEOUT.toNanos()) {
        spare.release();
      }
    }
    scheduleSweep();
  }
}
