package io.lazyrep.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.cli.admin.Polling;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.InjectedFault;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the benchmark's check of the freshness promise can fail. */
class StaleReadCheckTest {
  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void firesWithoutTheBarrier(EngineKind engine) throws Exception {
    try (TestCluster cluster =
        TestCluster.builder(engine)
            .certifiers(1)
            .replicas(1)
            .injectFault(InjectedFault.SKIP_BARRIER)
            .start()) {
      BackgroundOnSale load = BackgroundOnSale.start(cluster, 8);
      // A dispatcher still waits for its own commits, so each hold exposes those of the other one.
      while (load.isRunning()) {
        try (AutoCloseable ignored = cluster.holdApply("replica-1", "public.seats")) {
          Polling.sleep(Duration.ofMillis(100));
        }
        Polling.sleep(Duration.ofMillis(50));
      }
      assertThat(load.waitForReport().anomalies()).extracting(Anomaly::kind).contains("stale_read");
    }
  }
}
