package io.lazyrep.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.check.CheckReport;
import io.lazyrep.check.CheckSettings;
import io.lazyrep.check.model.ModelKind;
import io.lazyrep.cli.admin.Polling;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.system.support.FaultHistory;
import io.lazyrep.system.support.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the history check fails when a mechanism behind a promise is removed. */
class InjectedDefectTest {
  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void historyCheckCatchesSkippedBarrier(EngineKind engine) throws Exception {
    try (TestCluster cluster = startCluster(engine, InjectedFault.SKIP_BARRIER)) {
      CheckReport report =
          FaultHistory.recordHistory(
              cluster,
              createSettings(ModelKind.LIST_APPEND),
              () -> {
                // A dispatcher still waits for its own commits, so a hold exposes the other's.
                for (int round = 0; round < 40; round++) {
                  try (AutoCloseable ignored =
                      cluster.holdApply("replica-1", "public.history_check_lists_0")) {
                    Polling.sleep(Duration.ofMillis(50));
                  }
                  cluster.waitForCommits(5);
                }
              });
      assertThat(report.anomalies()).extracting(Anomaly::kind).contains("stale_read");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void historyCheckCatchesSkippedConflictKeys(EngineKind engine) throws Exception {
    try (TestCluster cluster = startCluster(engine, InjectedFault.SKIP_CONFLICT_KEYS)) {
      CheckReport report =
          FaultHistory.recordHistory(
              cluster, createSettings(ModelKind.BANK), () -> cluster.waitForCommits(500));
      assertThat(report.anomalies()).extracting(Anomaly::kind).contains("wrong_total");
    }
  }

  private static TestCluster startCluster(EngineKind engine, InjectedFault fault) {
    return TestCluster.builder(engine).certifiers(1).replicas(1).injectFault(fault).start();
  }

  private static CheckSettings createSettings(ModelKind model) {
    CheckSettings settings = new CheckSettings();
    settings.models = List.of(model);
    return settings;
  }
}
