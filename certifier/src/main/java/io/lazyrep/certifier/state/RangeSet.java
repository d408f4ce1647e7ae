package io.lazyrep.certifier.state;

import io.lazyrep.core.writeset.KeyClass;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * A superset of the conflict keys that were added, as a bounded number of disjoint ranges. When it
 * is full, it joins the ranges with the smallest gaps. Its content depends only on the sequence of
 * additions.
 */
final class RangeSet {
  private final int maxRangeCount;

  /** The first and the last key of each range, in ascending order. */
  private final LongArrayList bounds;

  /** {@code maxRangeCount} must be at least 8, because no range spans two {@link KeyClass}es. */
  RangeSet(int maxRangeCount, long[] bounds) {
    this.maxRangeCount = maxRangeCount;
    this.bounds = new LongArrayList(bounds);
  }

  boolean contains(long key) {
    return isInRange(findPosition(key));
  }

  /** A key is in a range if it equals a bound, or an odd number of bounds precede it. */
  private static boolean isInRange(int position) {
    return position >= 0 || (-position - 1) % 2 == 1;
  }

  private int findPosition(long key) {
    return Arrays.binarySearch(bounds.elements(), 0, bounds.size(), key);
  }

  void add(long key) {
    int position = findPosition(key);
    if (!isInRange(position)) {
      bounds.addElements(-position - 1, new long[] {key, key});
      if (getRangeCount() > maxRangeCount) {
        joinRanges();
      }
    }
  }

  /** Closes the smaller half of the gaps. */
  private void joinRanges() {
    long[] old = bounds.toLongArray();
    long[] gaps = new long[getRangeCount() - 1];
    for (int index = 0; index < gaps.length; index++) {
      long last = old[2 * index + 1];
      long next = old[2 * index + 2];
      gaps[index] = KeyClass.haveSameClass(last, next) ? next - last : Long.MAX_VALUE;
    }
    long[] sortedGaps = gaps.clone();
    Arrays.sort(sortedGaps);
    long maxClosedGap = sortedGaps[gaps.length / 2];
    bounds.size(1);
    for (int index = 0; index < gaps.length; index++) {
      if (gaps[index] > maxClosedGap) {
        bounds.addElements(bounds.size(), old, 2 * index + 1, 2);
      }
    }
    bounds.add(old[old.length - 1]);
  }

  int getRangeCount() {
    return bounds.size() / 2;
  }

  long[] exportBounds() {
    return bounds.toLongArray();
  }
}
