package io.lazyrep.dispatcher.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Twelve event loops in front of one apply queue, in steps of a millisecond. */
class UpdateRateLimitTest {
  private static final int LOOP_COUNT = 12;
  private static final int FEEDBACK_DELAY_MILLIS = 35;
  private static final double TARGET_LAG_MILLIS = 23;
  private static final double BASE_LAG_MILLIS = 10;

  private final List<UpdateRateLimit> limits =
      Stream.generate(() -> new UpdateRateLimit(0)).limit(LOOP_COUNT).toList();
  private final Deque<Double> delayedLagMillis =
      new ArrayDeque<>(Collections.nCopies(FEEDBACK_DELAY_MILLIS, BASE_LAG_MILLIS));
  private long nowNanos;
  private double backlog;

  /** {@code minLoopRate} is the admitted rate of the loop that got the least. */
  private record Result(double admittedRate, double minLoopRate, double maxLagMillis) {}

  @Test
  void admitsEverythingThatTheReplicasCanApply() {
    assertThat(runForSeconds(2, 12_000, 16_000).admittedRate()).isEqualTo(12_000);
  }

  @Test
  void followsAJumpFromAnIdleCluster() {
    assertThat(runForSeconds(1, 36_000, 64_000).admittedRate()).isGreaterThan(34_000);
  }

  @Test
  void boundsTheLagAtTheStartOfAnOverloadAndThenUsesTheCapacity() {
    runForSeconds(2, 12_000, 16_000);
    assertThat(runForSeconds(1, 48_000, 16_000).maxLagMillis()).isLessThan(60);

    Result steady = runForSeconds(9, 48_000, 16_000);
    assertThat(steady.maxLagMillis()).isLessThan(2 * TARGET_LAG_MILLIS);
    assertThat(steady.admittedRate()).isGreaterThan(15_500);
    assertThat(steady.minLoopRate()).isGreaterThan(steady.admittedRate() / LOOP_COUNT / 3);
  }

  @Test
  void findsACapacityThatRisesOrFalls() {
    runForSeconds(2, 96_000, 16_000);
    runForSeconds(2, 96_000, 64_000);
    assertThat(runForSeconds(1, 96_000, 64_000).admittedRate()).isGreaterThan(62_000);
    runForSeconds(3, 96_000, 16_000);
    assertThat(runForSeconds(1, 96_000, 16_000).maxLagMillis()).isLessThan(2 * TARGET_LAG_MILLIS);
  }

  private Result runForSeconds(int seconds, int offeredRate, int applyRate) {
    int[] admittedCounts = new int[LOOP_COUNT];
    double maxLagMillis = 0;
    for (int step = 0; step < seconds * 1000; step++) {
      nowNanos += 1_000_000;
      double observedLagMillis = delayedLagMillis.remove();
      for (int loop = 0; loop < LOOP_COUNT; loop++) {
        UpdateRateLimit limit = limits.get(loop);
        // The loops' measurements differ by up to 1 ms.
        limit.update(
            nowNanos, (observedLagMillis + (double) loop / LOOP_COUNT) / TARGET_LAG_MILLIS);
        for (int count = offeredRate / LOOP_COUNT / 1000;
            count > 0 && limit.tryAcquirePermit();
            count--) {
          admittedCounts[loop]++;
          backlog++;
        }
      }
      backlog = Math.max(0, backlog - applyRate / 1000.0);
      double lagMillis = BASE_LAG_MILLIS + 1000 * backlog / applyRate;
      delayedLagMillis.add(lagMillis);
      maxLagMillis = Math.max(maxLagMillis, lagMillis);
    }
    IntSummaryStatistics counts = Arrays.stream(admittedCounts).summaryStatistics();
    return new Result(
        (double) counts.getSum() / seconds, (double) counts.getMin() / seconds, maxLagMillis);
  }
}
