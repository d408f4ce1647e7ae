package io.lazyrep.system.simulation;

import static io.lazyrep.system.simulation.ScriptedCluster.HOME_ID;
import static io.lazyrep.system.simulation.ScriptedCluster.Session.FIRST;
import static io.lazyrep.system.simulation.ScriptedCluster.Session.FIXED_AT_HOME;
import static io.lazyrep.system.simulation.ScriptedCluster.Session.FIXED_AWAY;
import static io.lazyrep.system.simulation.ScriptedCluster.Session.OTHER_DISPATCHER;
import static io.lazyrep.system.simulation.ScriptedCluster.Session.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.system.simulation.ScriptedCluster.Session;
import io.lazyrep.system.simulation.SimulatedClient.Result;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drains, and changes of the home in partial partitions, in virtual time. */
class LeaseEpochTest {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED";
  private static final Duration HOLD_TIME = Duration.ofMillis(50);

  private ScriptedCluster cluster;
  private SimulatedNetwork network;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new ScriptedCluster(directory);
    network = cluster.getNetwork();
  }

  @Test
  void homeSettlesOnTheReplicaThatBothDispatchersReach() {
    cutLinks("dispatcher-1", "replica-1");
    cutLinks("dispatcher-2", HOME_ID);
    holdLocksRepeatedly(Duration.ofSeconds(6));
    long epoch = cluster.getEpoch();

    assertThat(holdLocksRepeatedly(Duration.ofSeconds(10)))
        .containsOnlyKeys(FIRST, OTHER_DISPATCHER);
    assertThat(cluster.getEpoch()).isEqualTo(epoch);
  }

  @Test
  void dispatchersWithoutACommonReplicaCommitInTurns() {
    long epoch = cluster.getEpoch();
    cutLinks("dispatcher-1", "replica-1", "replica-2");
    cutLinks("dispatcher-2", HOME_ID);

    assertThat(holdLocksRepeatedly(Duration.ofSeconds(20)))
        .containsOnlyKeys(FIRST, OTHER_DISPATCHER)
        .allSatisfy((session, commitCount) -> assertThat(commitCount).isGreaterThan(20));
    assertThat(cluster.getEpoch() - epoch).isLessThan(10);
  }

  @Test
  void dispatcherWhoseLinksRecoverOneByOneDeposesNoHome() {
    long epoch = cluster.getEpoch();
    network.isolate("dispatcher-2");
    CompletableFuture<Result> lock = cluster.send(OTHER_DISPATCHER, LockingStatement.formatLock(1));
    network.runFor(Duration.ofSeconds(3));
    network.heal();
    cutLinks("dispatcher-2", HOME_ID);
    network.runFor(Duration.ofMillis(700));
    network.heal();

    assertThat(cluster.await(lock).sqlState()).isEmpty();
    assertThat(cluster.getEpoch()).isEqualTo(epoch);
  }

  /** The writer's dispatcher misses the whole lease of the next home, and its drain. */
  @Test
  void writerAtADeposedHomeLearnsOfItsLostLock() {
    cluster.run(FIXED_AT_HOME, "BEGIN", ListStatement.formatAppend("a 1", "x"));
    cluster.run(SECOND, LockingStatement.formatLock("a 2"));
    cutLinks("dispatcher-1", "replica-1", "replica-2");
    cutLinks("dispatcher-2", HOME_ID);
    cluster.run(OTHER_DISPATCHER, BEGIN, LockingStatement.formatLock("a 1"), "COMMIT");
    network.runFor(Duration.ofSeconds(6));
    network.heal();

    assertThat(cluster.await(cluster.send(FIXED_AT_HOME, "ROLLBACK")).sqlState())
        .isEqualTo("40001");
  }

  /** A statement whose analysis is cached runs during its barrier. */
  @Test
  void drainWaitsForASpeculatedWrite() {
    // A transaction is predicted to need the home while a table is leased, or its shape is new.
    network.runFor(Duration.ofSeconds(6));
    for (int count = 0; count < 30; count++) {
      cluster.run(FIXED_AWAY, "BEGIN", ListStatement.formatAppend("a 1", "x"), "ROLLBACK");
    }
    cluster.run(FIXED_AWAY, "BEGIN", ListStatement.formatAppend("a 1", "y"));
    CompletableFuture<Result> lock = cluster.start(FIRST, LockingStatement.formatLock("a 1"));

    assertThat(lock).isNotDone();
    cluster.run(FIXED_AWAY, "COMMIT");
    assertThat(cluster.await(lock)).isEqualTo(new Result("y,", ""));
  }

  private void cutLinks(String dispatcherId, String... replicaIds) {
    for (String replicaId : replicaIds) {
      network.blockLink(dispatcherId, replicaId);
      network.blockLink(replicaId, dispatcherId);
    }
  }

  /** Runs a session of each dispatcher on a row of its own, and counts their commits, if any. */
  private Map<Session, Integer> holdLocksRepeatedly(Duration duration) {
    Map<Session, Integer> commitCounts = new EnumMap<>(Session.class);
    long endNanos = network.getNanoTime() + duration.toNanos();
    List<CompletableFuture<Void>> sessions =
        List.of(FIRST, OTHER_DISPATCHER).stream()
            .map(session -> holdLockUntil(session, endNanos, commitCounts))
            .toList();
    cluster.waitUntil(() -> sessions.stream().allMatch(CompletableFuture::isDone));
    sessions.forEach(CompletableFuture::join);
    return commitCounts;
  }

  private CompletableFuture<Void> holdLockUntil(
      Session session, long endNanos, Map<Session, Integer> commitCounts) {
    if (network.getNanoTime() >= endNanos) {
      return CompletableFuture.completedFuture(null);
    }
    return cluster
        .send(session, BEGIN + "; " + LockingStatement.formatLock(session == FIRST ? 1 : 2))
        .thenCompose(
            locked -> {
              CompletableFuture<Void> pause = new CompletableFuture<>();
              network.getNode("dispatcher-1").schedule(HOLD_TIME, () -> pause.complete(null));
              return pause
                  .thenCompose(paused -> cluster.send(session, "COMMIT"))
                  .thenApply(ended -> locked.sqlState().isEmpty() && ended.sqlState().isEmpty());
            })
        .thenCompose(
            hasCommitted -> {
              if (hasCommitted) {
                commitCounts.merge(session, 1, Integer::sum);
              }
              return holdLockUntil(session, endNanos, commitCounts);
            });
  }
}
