package io.lazyrep.dispatcher.contention;

import io.lazyrep.core.writeset.Writeset;
import java.util.Arrays;

/**
 * Learns whether the values in the first statement of a shape determine a row that its transaction
 * writes. They do if transactions with equal values share a conflict key, and others mostly do not.
 */
public final class RowPredictor {
  private static final int SLOT_COUNT = 64;
  private static final int MAX_KEY_COUNT = 16;
  private static final double MIN_EQUAL_OVERLAP_RATIO = 0.75;
  private static final double MAX_OTHER_OVERLAP_RATIO = 0.6;
  private static final double MAX_READ_ONLY_RATIO = 0.5;

  private record Sample(long statementHash, long[] keys) {}

  /** The latest writesets, in a direct-mapped cache. */
  private final Sample[] samples = new Sample[SLOT_COUNT];

  private final MovingAverage equalOverlapRatio = new MovingAverage(8);
  private final MovingAverage otherOverlapRatio = new MovingAverage(32);
  private final MovingAverage readOnlyRatio = new MovingAverage(32);

  boolean isPredictive() {
    return equalOverlapRatio.get() >= MIN_EQUAL_OVERLAP_RATIO
        && otherOverlapRatio.get() <= MAX_OTHER_OVERLAP_RATIO
        && readOnlyRatio.get() <= MAX_READ_ONLY_RATIO;
  }

  public void recordEnd(boolean isReadOnly) {
    readOnlyRatio.add(isReadOnly);
  }

  /** {@code statementHash} covers the text and the parameter values of the first statement. */
  void recordWriteset(long statementHash, Writeset writeset) {
    long[] keys =
        writeset.tables().stream()
            .flatMapToLong(access -> Arrays.stream(access.exclusiveKeys()).limit(MAX_KEY_COUNT))
            .limit(MAX_KEY_COUNT)
            .sorted()
            .toArray();
    int slot = Math.floorMod(statementHash, SLOT_COUNT);
    Sample previous = samples[slot];
    samples[slot] = new Sample(statementHash, keys);
    if (previous != null) {
      (previous.statementHash() == statementHash ? equalOverlapRatio : otherOverlapRatio)
          .add(Arrays.stream(previous.keys()).anyMatch(key -> Arrays.binarySearch(keys, key) >= 0));
    }
  }
}
