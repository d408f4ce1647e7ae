package io.lazyrep.dispatcher.barrier;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatencyBudgetTest {
  private static final long MILLISECOND = 1_000_000;

  private final LatencyBudget budget = new LatencyBudget(0);
  private long nowNanos;

  @Test
  void fewClientsNeverWait() {
    runWindow(4, 5 * MILLISECOND, 1, 100_000);
    assertThat(budget.allotRoundInterval()).isZero();
    assertThat(budget.allotEntryInterval()).isZero();
  }

  @Test
  void meanWaitsAreAShareOfTheLatencyThatEarnsBudget() {
    // Of 8 clients, 4 earn budget: a mean wait of 0.4 * 0.5 ms, and an interval of twice as much.
    runWindow(8, MILLISECOND, 2, 100_000);
    assertThat(budget.allotRoundInterval()).isEqualTo(400_000);
    assertThat(budget.allotEntryInterval()).isEqualTo(800_000);
  }

  @Test
  void intervalsHaveALimitAndEndWithTheLoad() {
    runWindow(1000, 10 * MILLISECOND, 5, 100_000);
    assertThat(budget.allotRoundInterval()).isEqualTo(LatencyBudget.MAX_ROUND_INTERVAL_NANOS);
    assertThat(budget.allotEntryInterval()).isEqualTo(LatencyBudget.MAX_ENTRY_INTERVAL_NANOS);

    runWindow(1, 10 * MILLISECOND, 5, 100_000);
    assertThat(budget.allotRoundInterval()).isZero();
    assertThat(budget.allotEntryInterval()).isZero();
  }

  @Test
  void rareCommitsAmongManyReadsDoNotWait() {
    runWindow(100, 5 * MILLISECOND, 50, 500);
    assertThat(budget.allotRoundInterval()).isPositive();
    assertThat(budget.allotEntryInterval()).isZero();
  }

  @Test
  void slowStatementEarnsNoBudget() {
    budget.recordStage(60_000 * MILLISECOND);
    runWindow(1, MILLISECOND, 1, 100_000);
    assertThat(budget.allotRoundInterval()).isZero();
  }

  /** Simulates a closed loop in which one transaction of {@code commitPeriod} is an update. */
  private void runWindow(
      int clientCount, long latencyNanos, int commitPeriod, double clusterCommitsPerSecond) {
    for (long index = 0; index < clientCount * LatencyBudget.WINDOW_NANOS / latencyNanos; index++) {
      budget.allotRoundInterval();
      budget.recordStage(latencyNanos);
      if (index % commitPeriod == 0) {
        budget.allotEntryInterval();
      }
    }
    nowNanos += LatencyBudget.WINDOW_NANOS;
    budget.update(nowNanos, clusterCommitsPerSecond);
  }
}
