package io.lazyrep.system.simulation;

import static io.lazyrep.system.simulation.ScriptedCluster.SETTLING_TIME;
import static io.lazyrep.system.simulation.ScriptedCluster.Session.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.simulation.SimulatedNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledHomeTest {
  @Test
  void aStatementThatNeedsNoLeaseCausesNoTakeover(@TempDir Path directory) {
    ScriptedCluster cluster = new ScriptedCluster(directory);
    SimulatedNetwork network = cluster.getNetwork();
    LockingEngine home = cluster.getHomeEngine();
    cluster.run(FIRST, LockingStatement.formatLock(1));
    // The lease of the table ends.
    network.runFor(Duration.ofSeconds(6));

    CompletableFuture<SimulatedClient.Result> unknownCode =
        cluster.send(FIRST, LockingStatement.formatHiddenLock(1));
    cluster.waitUntil(() -> !home.listTransactions().isEmpty());
    network.getNode(ScriptedCluster.HOME_ID).setPaused(true);
    assertThat(cluster.await(unknownCode).sqlState()).isEmpty();
    network.getNode(ScriptedCluster.HOME_ID).setPaused(false);
    network.runFor(SETTLING_TIME);

    cluster.run(FIRST, "BEGIN ISOLATION LEVEL READ COMMITTED", LockingStatement.formatLock(2));
    assertThat(home.findHolder("shows 2")).as("the lock holder on the first home").isNotNull();
  }
}
