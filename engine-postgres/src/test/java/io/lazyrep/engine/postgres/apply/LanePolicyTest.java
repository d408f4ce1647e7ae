package io.lazyrep.engine.postgres.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Runs the policy against a model: 45 microseconds per writeset, and 0.4 ms per lane and batch. */
class LanePolicyTest {
  private final LanePolicy policy = new LanePolicy(6, 32);
  private long nowNanos;
  private double queuedCount;
  private int epochCount;
  private int maxBatchSize;

  @Test
  void rateThatOneConnectionAppliesGetsNoLanesAfterPauses() {
    for (int round = 0; round < 10; round++) {
      queuedCount += 14_000 * 0.05;
      simulate(14_000, Duration.ZERO);
    }
    assertThat(epochCount).isZero();
  }

  @Test
  void largeBatchesOfAnIdleReplicaGetNoLanes() {
    simulate(12_000, Duration.ofMillis(150));
    assertThat(maxBatchSize).isGreaterThan(1000);
    assertThat(epochCount).isZero();
  }

  @Test
  void lanesStayInUseExactlyWhileTheRateNeedsThem() {
    simulate(40_000, Duration.ZERO);
    simulate(40_000, Duration.ZERO);
    assertThat(epochCount).isPositive();
    assertThat(maxBatchSize).isLessThan(200);

    simulate(14_000, Duration.ZERO);
    assertThat(policy.chooseLaneCount(2000)).isEqualTo(1);
  }

  /** Applies for one second, and starts a batch at most once per {@code interval}. */
  private void simulate(int rate, Duration interval) {
    epochCount = 0;
    maxBatchSize = 0;
    long endNanos = nowNanos + Duration.ofSeconds(1).toNanos();
    while (nowNanos < endNanos) {
      int batchSize = (int) Math.min(2000, queuedCount);
      int laneCount = policy.chooseLaneCount(batchSize);
      long durationNanos = 400_000 + 45_000L * batchSize / laneCount;
      policy.recordBatch(batchSize, laneCount, nowNanos, nowNanos + durationNanos);
      long elapsedNanos = Math.max(durationNanos, interval.toNanos());
      nowNanos += elapsedNanos;
      queuedCount += rate * elapsedNanos / 1e9 - batchSize;
      epochCount += laneCount > 1 ? 1 : 0;
      maxBatchSize = Math.max(maxBatchSize, batchSize);
    }
  }
}
