package io.lazyrep.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.BenchSettings;
import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.cli.admin.Polling;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.system.support.BackgroundOnSale;
import io.lazyrep.system.support.TestCluster;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the benchmark's check of the freshness promise can fail. */
class StaleReadCheckTest {
  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void firesWithoutTheBarrier(EngineKind engine) throws Exception {
    try (TestCluster cluster = TestCluster.builder(engine).certifiers(1).replicas(1).start()) {

      // The loader needs fresh reads too, so the fault begins after it.
      BenchSettings settings = BackgroundOnSale.createSettings(8);
      settings.loadOnly = true;
      BackgroundOnSale.start(cluster, settings).waitForReport();
      cluster.restartDispatchersWith(InjectedFault.SKIP_BARRIER);
      settings.loadOnly = false;
      settings.skipLoad = true;
      BackgroundOnSale load = BackgroundOnSale.start(cluster, settings);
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
