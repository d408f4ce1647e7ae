package io.lazyrep.system.faults;

import static io.lazyrep.system.support.FaultHistory.checkHistory;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Handovers between certifier processes, under the history check. */
class LeaderHandoverTest {
  private static final String HANDOVER_MESSAGE = "handing the leadership over";

  @Test
  void stoppingAndSlowLeadersHandOver() throws Exception {
    // No pause of this test lasts long enough for an election.
    try (TestCluster cluster =
        TestCluster.builder(EngineKind.EMBEDDED)
            .replicas(2)
            .set("certifier.election_timeout_ms", 10_000)
            .start()) {
      checkHistory(
          cluster,
          () -> {
            // A leader that has just been descheduled knows no successor, and only stops.
            cluster.waitUntil("a leader hands over after SIGTERM", () -> restartLeader(cluster));
            cluster.waitForCommits(50);

            String slowId = cluster.getLeaderId();
            cluster.waitUntil(
                slowId + " hands over",
                () -> {
                  cluster.pause(slowId);
                  Polling.sleep(Duration.ofSeconds(1));
                  cluster.resume(slowId);
                  return !cluster.getLeaderId().equals(slowId);
                });
            cluster.waitForCommits(50);
          });
    }
  }

  /** Returns whether it has started a handover. */
  private static boolean restartLeader(TestCluster cluster) {
    String leaderId = cluster.getLeaderId();
    int logOffset = cluster.readLog(leaderId).length();
    ProcessHandle process = cluster.getProcess(leaderId);
    process.destroy();
    process.onExit().join();
    boolean hasHandedOver = cluster.readLog(leaderId).indexOf(HANDOVER_MESSAGE, logOffset) >= 0;
    cluster.startNode(leaderId);
    cluster.waitUntilUp();
    return hasHandedOver;
  }
}
