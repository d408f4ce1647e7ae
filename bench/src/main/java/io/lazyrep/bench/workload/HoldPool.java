package io.lazyrep.bench.workload;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds that wait for their next transaction. Thread-safe. */
final class HoldPool {
  /**
   * Without a reserve the pool is nearly always empty, so a hold is freed right after its
   * acknowledgement, and few stale-read probes would find a seat that must still be held.
   */
  static final int RESERVE = 32;

  private final int delayedCount;
  private final Deque<Hold> delayedHolds = new ArrayDeque<>();
  private final List<Hold> holds = new ArrayList<>();

  /** A hold can be taken only after {@code delayedCount} later ones have been added. */
  HoldPool(int delayedCount) {
    this.delayedCount = delayedCount;
  }

  synchronized void add(Hold hold) {
    delayedHolds.add(hold);
    if (delayedHolds.size() > delayedCount) {
      holds.add(delayedHolds.remove());
    }
  }

  /** Removes a random hold, or returns null if only the reserve is left. */
  synchronized @Nullable Hold take() {
    if (holds.size() <= RESERVE) {
      return null;
    }
    Collections.swap(holds, ThreadLocalRandom.current().nextInt(holds.size()), holds.size() - 1);
    return holds.remove(holds.size() - 1);
  }

  synchronized List<Hold> toList() {
    return Stream.concat(holds.stream(), delayedHolds.stream()).toList();
  }
}
