package io.lazyrep.bench.workload;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The most recently added holds. Lock-free; a reader may miss one that is just being added. */
final class RecentHolds {
  private static final int CAPACITY = 64;

  private final AtomicReferenceArray<@Nullable Hold> ring = new AtomicReferenceArray<>(CAPACITY);
  private final AtomicInteger lastIndex = new AtomicInteger();

  void add(Hold hold) {
    ring.set(Math.floorMod(lastIndex.incrementAndGet(), CAPACITY), hold);
  }

  /** Returns the newest hold that matches, after skipping the {@code skipCount} newest. */
  @Nullable Hold findNewest(int skipCount, Predicate<Hold> filter) {
    int firstIndex = lastIndex.get() - skipCount;
    for (int age = 0; age < CAPACITY; age++) {
      Hold hold = ring.get(Math.floorMod(firstIndex - age, CAPACITY));
      if (hold != null && filter.test(hold)) {
        return hold;
      }
    }
    return null;
  }
}
