package io.lazyrep.system.simulation;

import static io.lazyrep.system.simulation.ScriptedCluster.Session.FIRST;
import static io.lazyrep.system.simulation.ScriptedCluster.Session.OTHER_DISPATCHER;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.simulation.SimulatedNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PausedDispatcherTest {
  /** After its pause, the dispatcher plans a lock before it has read the socket of the home. */
  @Test
  void itsOwnPauseDeposesNoHome(@TempDir Path directory) {
    ScriptedCluster cluster = new ScriptedCluster(directory);
    cluster.run(FIRST, "BEGIN", LockingStatement.formatLock(1));
    cluster.run(OTHER_DISPATCHER, LockingStatement.formatLock(2));
    SimulatedNetwork network = cluster.getNetwork();
    network.getNode("dispatcher-2").setPaused(true);
    network.blockLink(ScriptedCluster.HOME_ID, "dispatcher-2");
    network.runFor(Duration.ofSeconds(2));
    network.getNode("dispatcher-2").setPaused(false);
    network.runFor(Duration.ofMillis(20));

    CompletableFuture<SimulatedClient.Result> lock =
        cluster.start(OTHER_DISPATCHER, LockingStatement.formatLock(2));
    network.heal();

    assertThat(cluster.await(lock).sqlState()).isEmpty();
    cluster.run(FIRST, LockingStatement.formatLock(3), "COMMIT");
  }
}
