package io.lazyrep.engine.postgres.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * Runs the policy against a model: 45 microseconds per writeset, and 0.4 ms per worker and batch.
 */
class WorkerPolicyTest {
  private final WorkerPolicy policy = new WorkerPolicy(6, 32);
  private long nowNanos;
  private double queuedCount;
  private int parallelBatchCount;
  private int maxBatchSize;

  @Test
  void rateThatOneConnectionAppliesGetsNoWorkersAfterPauses() {
    for (int round = 0; round < 10; round++) {
      queuedCount += 14_000 * 0.05;
      simulate(14_000, Duration.ZERO);
    }
    assertThat(parallelBatchCount).isZero();
  }

  @Test
  void largeBatchesOfAnIdleReplicaGetNoWorkers() {
    simulate(12_000, Duration.ofMillis(150));
    assertThat(maxBatchSize).isGreaterThan(1000);
    assertThat(parallelBatchCount).isZero();
  }

  @Test
  void workersStayInUseExactlyWhileTheRateNeedsThem() {
    simulate(40_000, Duration.ZERO);
    simulate(40_000, Duration.ZERO);
    assertThat(parallelBatchCount).isPositive();
    assertThat(maxBatchSize).isLessThan(200);

    simulate(14_000, Duration.ZERO);
    assertThat(policy.chooseWorkerCount(2000)).isEqualTo(1);
  }

  /** Applies for one second, and starts a batch at most once per {@code interval}. */
  private void simulate(int rate, Duration interval) {
    parallelBatchCount = 0;
    maxBatchSize = 0;
    long endNanos = nowNanos + Duration.ofSeconds(1).toNanos();
    while (nowNanos < endNanos) {
      int batchSize = (int) Math.min(2000, queuedCount);
      int workerCount = policy.chooseWorkerCount(batchSize);
      long durationNanos = 400_000 + 45_000L * batchSize / workerCount;
      policy.recordBatch(batchSize, workerCount, nowNanos, nowNanos + durationNanos);
      long elapsedNanos = Math.max(durationNanos, interval.toNanos());
      nowNanos += elapsedNanos;
      queuedCount += rate * elapsedNanos / 1e9 - batchSize;
      parallelBatchCount += workerCount > 1 ? 1 : 0;
      maxBatchSize = Math.max(maxBatchSize, batchSize);
    }
  }
}
