package io.lazyrep.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.driver.StepRecorder.Ending;
import io.lazyrep.bench.report.SecondResult;
import io.lazyrep.bench.report.StepResult;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MeasurementTest {
  private static void recordUpdate(
      StepRecorder recorder, long intendedMs, long endMs, Ending ending) {
    recorder.recordTransaction(
        "update", true, intendedMs * 1_000_000, endMs * 1_000_000, 1, ending);
  }

  @Test
  void commitGapCountsInEverySecondThatItOverlaps() {
    var recorder = new StepRecorder(4);
    for (long endMs : new long[] {500, 2500, 3100, 3900}) {
      recordUpdate(recorder, 0, endMs, Ending.CHANGED);
    }
    recordUpdate(recorder, 0, 1500, Ending.UNCHANGED);
    assertThat(recorder.finish(0).seconds())
        .extracting(SecondResult::longestCommitGapMs)
        .containsExactly(2000.0, 2000.0, 2000.0, 800.0);
  }

  @Test
  void warmupAndLateCommitsDoNotCountAsThroughput() {
    var recorder = new StepRecorder(1);
    recordUpdate(recorder, -20, -10, Ending.CHANGED);
    recordUpdate(recorder, 10, 20, Ending.CHANGED);
    recordUpdate(recorder, 990, 1500, Ending.CHANGED);
    StepResult step = recorder.finish(0);
    assertThat(step.committedPerSecond()).isEqualTo(1);
    assertThat(step.updates().count()).isEqualTo(2);
    assertThat(step.meetsLimit(25)).isFalse();
  }

  @Test
  void oneFailureInAThousandMissesTheLimit() {
    var recorder = new StepRecorder(1);
    IntStream.range(0, 1000)
        .forEach(
            index -> recordUpdate(recorder, 0, 1, index == 0 ? Ending.UNKNOWN : Ending.CHANGED));
    assertThat(recorder.finish(0).meetsLimit(25)).isFalse();
  }

  @Test
  void arrivalsArePoisson() {
    var schedule = new ArrivalSchedule(second -> 1000, 0);
    long[] arrivals =
        LongStream.generate(() -> schedule.claimArrivalBefore(Long.MAX_VALUE).orElseThrow())
            .limit(100_000)
            .toArray();
    long intervalsAboveMean =
        IntStream.range(1, arrivals.length)
            .filter(index -> arrivals[index] - arrivals[index - 1] > 1_000_000)
            .count();
    assertThat(arrivals[arrivals.length - 1] / 1e9).isBetween(97.0, 103.0);
    assertThat(intervalsAboveMean / 1e5).as("expected 1/e").isBetween(0.355, 0.38);
  }

  @ParameterizedTest
  @ValueSource(doubles = {500, 7000, 13_000})
  void searchFindsTheHighestPassingRate(double capacity) {
    var search = new GoodputSearch(10_000);
    double best = 0;
    while (!search.isFinished()) {
      boolean passed = search.getRate() <= capacity;
      best = passed ? search.getRate() : best;
      search.recordResult(passed);
    }
    assertThat(best).isBetween(capacity / 1.04, capacity);
  }

  @Test
  void burstRecoveryEndsWithTheLastSlowSecond() {
    var recorder = new StepRecorder(Burst.DURATION_SECONDS);
    recordUpdate(recorder, 22_500, 22_600, Ending.CHANGED);
    assertThat(Burst.computeRecoverySeconds(recorder.finish(0).seconds(), 25)).isEqualTo(3);
    assertThat(
            IntStream.of(-1, 5, 10, 20).mapToDouble(Burst.createProfile(1000, 7000).updateRate()))
        .containsExactly(20.0, 200.0, 7000.0, 200.0);
  }
}
