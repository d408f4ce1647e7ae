package io.lazyrep.bench.workload;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** Draws ranks from 1 to a maximum, with a Zipf distribution of exponent 0.99. */
final class Zipf {
  private static final double EXPONENT = 0.99;

  private final double[] cumulativeWeights;

  Zipf(int rankCount) {
    cumulativeWeights = new double[rankCount];
    Arrays.setAll(cumulativeWeights, index -> Math.pow(index + 1, -EXPONENT));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  int drawRank() {
    int index =
        Arrays.binarySearch(
            cumulativeWeights,
            ThreadLocalRandom.current()
                .nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
    return index >= 0 ? index + 1 : -index;
  }
}
