package io.lazyrep.system.simulation;

import static io.lazyrep.system.simulation.ScriptedCluster.Session.FIRST;
import static io.lazyrep.system.simulation.ScriptedCluster.Session.OTHER_DISPATCHER;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.simulation.SimulatedReactor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PausedDispatcherTest {
  /** The dispatcher plans a lock before it has read the heartbeats that arrived in its pause. */
  @Test
  void itsOwnPauseDeposesNoHome(@TempDir Path directory) {
    ScriptedCluster cluster = new ScriptedCluster(directory);
    cluster.run(FIRST, "BEGIN", LockingStatement.formatLock(1));
    cluster.run(OTHER_DISPATCHER, LockingStatement.formatLock(2));
    SimulatedReactor dispatcher = cluster.getNetwork().getNode("dispatcher-2");

    CompletableFuture<SimulatedClient.Result> lock =
        cluster.send(OTHER_DISPATCHER, LockingStatement.formatLock(2));
    dispatcher.setPaused(true);
    cluster.getNetwork().runFor(Duration.ofSeconds(2));
    dispatcher.setPaused(false);

    assertThat(cluster.await(lock).sqlState()).isEmpty();
    cluster.run(FIRST, LockingStatement.formatLock(3), "COMMIT");
  }
}
