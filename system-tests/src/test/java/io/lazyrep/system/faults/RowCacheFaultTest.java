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
import io.lazyrep.system.support.NodeMetrics;
import io.lazyrep.system.support.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads from cached rows are fresh and atomic while nodes fail. */
class RowCacheFaultTest {
  private static final String TABLE = "history_check_groups";
  private static final int HITS_PER_PHASE = 200;

  @Test
  void cachedRowsStayExactThroughFailures() throws Exception {
    try (TestCluster cluster = TestCluster.builder(EngineKind.POSTGRES).start()) {
      CheckReport report =
          FaultHistory.recordHistory(cluster, createSettings(), () -> injectFaults(cluster));
      assertThat(report.passed()).as(report::format).isTrue();
      cluster.assertReplicasIdentical();
    }
  }

  private static void injectFaults(TestCluster cluster) throws Exception {
    waitForHits(cluster);
    String leaderId = cluster.getLeaderId();
    cluster.kill(leaderId);
    waitForHits(cluster);
    cluster.startNode(leaderId);
    cluster.waitUntilUp();

    leaderId = cluster.getLeaderId();
    cluster.pause(leaderId);
    waitForHits(cluster);
    cluster.resume(leaderId);

    cluster.pause("dispatcher-1");
    Polling.sleep(Duration.ofMillis(500));
    cluster.resume("dispatcher-1");
    waitForHits(cluster);

    // The empty cache is loaded while one replica is behind.
    try (AutoCloseable ignored = cluster.holdApply("replica-1", "public." + TABLE)) {
      cluster.waitForCommits(20);
      cluster.restart("dispatcher-1");
      waitForHits(cluster);
    }
    cluster.kill("replica-2");
    // This schema change is not confined, so it empties the cache again.
    cluster.execute("CREATE ROLE unrelated");
    waitForHits(cluster);
    cluster.startNode("replica-2");
  }

  @Test
  void theHistoryCheckCatchesSkippedPatches() throws Exception {
    try (TestCluster cluster =
        TestCluster.builder(EngineKind.POSTGRES)
            .certifiers(1)
            .replicas(1)
            .injectFault(InjectedFault.SKIP_ROW_PATCHES)
            .start()) {
      CheckReport report =
          FaultHistory.recordHistory(
              cluster,
              createSettings(),
              () -> {
                waitForHits(cluster);
                waitForHits(cluster);
              });
      assertThat(report.anomalies()).extracting(Anomaly::kind).contains("stale_read");
    }
  }

  private static void waitForHits(TestCluster cluster) {
    long expectedCount = countHits(cluster) + HITS_PER_PHASE;
    cluster.waitUntil("hits in the row cache", () -> countHits(cluster) >= expectedCount);
  }

  private static long countHits(TestCluster cluster) {
    return NodeMetrics.readCounter(cluster, "dispatcher-1", "dispatcher_row_cache_hits");
  }

  private static CheckSettings createSettings() {
    CheckSettings settings = new CheckSettings();
    settings.models = List.of(ModelKind.CACHED_ROWS);
    return settings;
  }
}
