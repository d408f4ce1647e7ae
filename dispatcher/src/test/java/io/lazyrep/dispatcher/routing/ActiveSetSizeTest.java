package io.lazyrep.dispatcher.routing;

import static io.lazyrep.dispatcher.routing.ActiveSet.Tier.ACTIVE;
import static io.lazyrep.dispatcher.routing.ActiveSet.Tier.LAZY;
import static io.lazyrep.dispatcher.routing.ActiveSet.Tier.STANDBY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.dispatcher.barrier.CommitHistory;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The number of active replicas, of eight, follows the queue lengths in their heartbeats. */
class ActiveSetSizeTest {
  private final Scheduler scheduler = new SimulatedNetwork(1).startNode("dispatcher-1");
  private final ActiveSet activeSet = new ActiveSet();

  @ParameterizedTest
  @CsvSource({"false, 8, 1", "false, 40, 3", "false, 200, 5", "true, 36, 5", "true, 200, 8"})
  void followsTheQueueLengthInBothDirections(
      boolean hasSeparateHosts, int totalQueueLength, int activeCount) {
    setMembers(hasSeparateHosts);
    runUpdates(10, replica -> totalQueueLength / countActive());
    assertThat(countActive()).isEqualTo(activeCount);
    runUpdates(100, replica -> totalQueueLength * 9 / 10 / countActive());
    assertThat(countActive()).isEqualTo(activeCount);
    runUpdates(150, replica -> 0);
    assertThat(countActive()).isEqualTo(hasSeparateHosts ? 3 : 1);
  }

  @Test
  void ignoresAShortPause() {
    setMembers(false);
    runUpdates(1, replica -> 1000);
    runUpdates(1, replica -> 0);
    assertThat(countActive()).isEqualTo(1);
  }

  @Test
  void addsOnlyOneReplicaBesideAHomeWithManyLockWaiters() {
    setMembers(false);
    runUpdates(15, replica -> replica.getId().equals("replica-1") ? 500 : 1);
    assertThat(countActive()).isEqualTo(2);
  }

  @Test
  void usesOnlyItsSubsetUntilItHasManyRequestsInFlight() {
    activeSet.setSubset(new ReplicaSubset(4, 8));
    setMembers(true);
    assertThat(listTiers())
        .containsExactly(ACTIVE, ACTIVE, ACTIVE, STANDBY, LAZY, LAZY, LAZY, LAZY);

    runUpdates(20, replica -> 100);
    assertThat(listTiers())
        .containsExactly(STANDBY, STANDBY, STANDBY, LAZY, ACTIVE, ACTIVE, ACTIVE, ACTIVE);

    for (int count = 0; count < 32; count++) {
      activeSet.getMembers().get(4).connection().onRequestStarted();
    }
    runUpdates(1, replica -> 100);
    assertThat(listTiers()).containsOnly(ACTIVE);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 16, 1",
    "3, 16, 3",
    "4, 16, 3",
    "12, 16, 3",
    "16, 16, 4",
    "12, 4, 12",
    "6, 32, 3"
  })
  void subsetsCoverEachActiveReplicaEqually(
      int dispatcherCount, int activeCount, long expectedUserCount) {
    for (int index = 0; index < activeCount; index++) {
      int replicaIndex = index;
      assertThat(
              IntStream.range(0, dispatcherCount)
                  .mapToObj(dispatcherIndex -> new ReplicaSubset(dispatcherIndex, dispatcherCount))
                  .filter(subset -> subset.containsReplica(replicaIndex, activeCount, 0))
                  .count())
          .as("dispatchers of the replica at index %d", index)
          .isEqualTo(expectedUserCount);
    }
  }

  private List<ActiveSet.Tier> listTiers() {
    return activeSet.getMembers().stream().map(member -> member.connection().getTier()).toList();
  }

  private void setMembers(boolean hasSeparateHosts) {
    List<NodeConfig> nodes =
        IntStream.rangeClosed(1, 8)
            .mapToObj(number -> "replica-" + number)
            .map(
                id ->
                    new NodeConfig(
                        id, Role.REPLICA, hasSeparateHosts ? id : "", 0, 0, 0, Path.of(id)))
            .toList();
    activeSet.setMembers(
        nodes,
        replica -> false,
        id ->
            new ReplicaConnection(
                id, 0, scheduler, new CommitHistory(), () -> {}, Optional::empty));
    runUpdates(1, replica -> 0);
  }

  private void runUpdates(int updateCount, ToIntFunction<ReplicaConnection> queueLength) {
    for (int update = 0; update < updateCount; update++) {
      for (ActiveSet.Member member : activeSet.getMembers()) {
        ReplicaConnection replica = member.connection();
        replica.onMessage(
            null,
            new ReplicaResponse.Heartbeat(
                true,
                0,
                0,
                queueLength.applyAsInt(replica),
                0,
                false,
                Long.MAX_VALUE,
                false,
                true,
                false));
      }
      activeSet.update(scheduler.getNanoTime());
    }
  }

  private int countActive() {
    return (int)
        activeSet.getMembers().stream()
            .filter(member -> member.connection().getTier() == ActiveSet.Tier.ACTIVE)
            .count();
  }
}
