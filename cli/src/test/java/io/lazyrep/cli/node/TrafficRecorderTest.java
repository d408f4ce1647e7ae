package io.lazyrep.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.admin.Traffic;
import io.lazyrep.dispatcher.model.DispatcherMetrics;
import io.lazyrep.dispatcher.model.DispatcherMetrics.TransactionOutcome;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TrafficRecorderTest {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final DispatcherMetrics metrics = new DispatcherMetrics(registry);
  private final TrafficRecorder recorder = new TrafficRecorder(registry, 0);
  private long nowNanos;

  @Test
  void separatesCommitsFromErrorsInEachInterval() {
    runSeconds(400, () -> record(TransactionOutcome.READ, 100, 1));
    runSeconds(
        5,
        () -> {
          record(TransactionOutcome.UPDATE, 37, 40);
          record(TransactionOutcome.ABORTED, 1963, 2);
          record(TransactionOutcome.ROLLED_BACK, 9, 2);
        });

    Traffic traffic = recorder.summarize(nowNanos);
    assertThat(traffic.intervals()).hasSize(Traffic.MAX_INTERVALS);
    assertThat(traffic.intervals().get(0).rates())
        .isEqualTo(new Traffic.Rates(37, 37, 1963, 0, 0, 0));
    assertThat(traffic.intervals().get(0).findP99Ms()).isEqualTo(50);
    assertThat(traffic.intervals().subList(1, Traffic.MAX_INTERVALS))
        .allSatisfy(
            interval -> {
              assertThat(interval.rates()).isEqualTo(new Traffic.Rates(100, 0, 0, 0, 0, 0));
              assertThat(interval.findP99Ms()).isEqualTo(1);
            });
  }

  @Test
  void countsTheConflictsOfTheLastMinute() {
    runSeconds(10, () -> metrics.recordConflict("public.old"));
    runSeconds(70, () -> metrics.recordConflict("public.hot"));

    assertThat(recorder.summarize(nowNanos).conflicts())
        .containsEntry("public.old", new Traffic.Conflicts(10, 0, 0))
        .containsEntry("public.hot", new Traffic.Conflicts(70, 60, 0));
  }

  @Test
  void spreadsTheTransactionsOfAPauseOverItsIntervals() {
    record(TransactionOutcome.READ, 200, 1);
    nowNanos = TimeUnit.SECONDS.toNanos(20);

    assertThat(recorder.summarize(nowNanos).intervals())
        .extracting(interval -> interval.rates().commits())
        .containsExactly(10.0, 10.0, 10.0, 10.0);
  }

  private void runSeconds(int secondCount, Runnable traffic) {
    for (int second = 0; second < secondCount; second++) {
      traffic.run();
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      recorder.recordSample(nowNanos);
    }
  }

  private void record(TransactionOutcome outcome, int count, long latencyMs) {
    for (int index = 0; index < count; index++) {
      metrics.recordTransaction(outcome, TimeUnit.MILLISECONDS.toNanos(latencyMs));
    }
  }
}
