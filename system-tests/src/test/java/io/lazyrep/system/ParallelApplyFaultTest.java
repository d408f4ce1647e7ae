package io.lazyrep.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.check.CheckReport;
import io.lazyrep.check.CheckSettings;
import io.lazyrep.check.model.ModelKind;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.engine.postgres.PostgresSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The history check with every batch applied in parallel. */
class ParallelApplyFaultTest {
  private static final int MAX_ROUND_COUNT = 20;

  @Test
  void historyIsValidWhileReplicasAreKilled() throws Exception {
    try (TestCluster cluster = createBuilder().replicas(2).start()) {
      FaultHistory.checkHistory(
          cluster,
          () -> {
            for (String replicaId : List.of("replica-1", "replica-2")) {
              cluster.waitForCommits(200);
              cluster.restart(replicaId);
              cluster.waitUntilUp();
            }
          });
      assertThat(readMetric(cluster, "lazyrep_postgres_apply_lanes_sum"))
          .isGreaterThan(2 * readMetric(cluster, "lazyrep_postgres_apply_lanes_count"));
    }
  }

  @Test
  void historyCheckCatchesSkippedSnapshotCheck() throws Exception {
    try (TestCluster cluster =
        createBuilder().replicas(1).injectFault(InjectedFault.SKIP_SNAPSHOT_CHECK).start()) {
      CheckSettings settings = new CheckSettings();
      settings.models = List.of(ModelKind.BANK);
      // The gate remains, so only a snapshot that was requested before it closed can be partial.
      CheckReport report;
      int roundCount = 0;
      do {
        report =
            FaultHistory.recordHistoryAtRate(cluster, settings, () -> cluster.waitForCommits(300));
      } while (report.anomalies().isEmpty() && ++roundCount < MAX_ROUND_COUNT);
      assertThat(report.anomalies()).extracting(Anomaly::kind).contains("wrong_total");
    }
  }

  private static TestCluster.Builder createBuilder() {
    return TestCluster.builder(EngineKind.POSTGRES)
        .certifiers(1)
        .set(PostgresSettings.MAX_APPLY_LANES.key(), 4)
        .set(PostgresSettings.WRITESETS_PER_LANE.key(), 0);
  }

  private static double readMetric(TestCluster cluster, String name) {
    return cluster
        .fetchHttp("replica-1", "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .findFirst()
        .orElseThrow();
  }
}
