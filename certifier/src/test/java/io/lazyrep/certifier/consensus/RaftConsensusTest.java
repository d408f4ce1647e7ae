package io.lazyrep.certifier.consensus;

import static io.lazyrep.certifier.consensus.ConsensusCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.consensus.ConsensusCluster.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RaftConsensusTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void keepsCommitsThroughPowerLossOfAllNodes(int nodeCount) throws IOException {
    try (var cluster = new ConsensusCluster(directory, nodeCount)) {
      cluster.commitValue("before the snapshot").saveSnapshot();
      cluster.commitValue("after the snapshot");
      for (String id : cluster.getIds()) {
        cluster.cutPower(id);
      }
      cluster.startNodes(cluster.getIds());
      cluster.commitValue("after the restart");
      cluster.assertConvergence();
    }
  }

  @Test
  void restartedProcessFormsQuorumWhileAnotherNodeIsDown() throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      String leaderId = cluster.commitValue("first").id();
      cluster.assertConvergence();
      cluster.stopNode(cluster.getOtherIds(leaderId).get(0));
      cluster.stopNode(leaderId);
      cluster.startNodes(List.of(leaderId));
      cluster.commitValue("second");
      cluster.assertConvergence();
    }
  }

  @Test
  void deposedLeaderLacksTermQuorumAndDropsItsUncommittedEntries() throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      Node oldLeader = cluster.commitValue("first");
      cluster.assertConvergence();
      long oldTerm = oldLeader.consensus().getConfirmedTerm();
      List<String> others = cluster.getOtherIds(oldLeader.id());
      cluster.blockMessages(List.of(oldLeader.id()), others);
      cluster.blockMessages(others, List.of(oldLeader.id()));
      oldLeader.propose("never committed");

      cluster.commitValue("second", others);
      assertThat(others)
          .allMatch(id -> cluster.getNode(id).consensus().getConfirmedTerm() > oldTerm);
      waitUntil("the old leader steps down", () -> !oldLeader.state().isLeader());
      assertThat(readBarrierTerm(oldLeader)).isEqualTo(Consensus.NO_TERM);
      cluster.healNetwork();
      cluster.assertConvergence();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacesLeaderThatIsCutOffInOneDirection(boolean canLeaderSend) throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      List<String> leader = List.of(cluster.commitValue("first").id());
      cluster.assertConvergence();
      List<String> others = cluster.getOtherIds(leader.get(0));
      cluster.blockMessages(canLeaderSend ? others : leader, canLeaderSend ? leader : others);
      cluster.commitValue("second", others);
      cluster.healNetwork();
      cluster.assertConvergence();
    }
  }

  /** The long election timeout rules out other elections. */
  @ParameterizedTest
  @CsvSource({"3, 0", "3, 1", "5, 2"})
  void transferElectsTheSuccessorWhileTheLeaderIsAlive(int nodeCount, int stoppedCount)
      throws IOException {
    Map<String, String> settings = Map.of("certifier.election_timeout_ms", "5000");
    try (var cluster = new ConsensusCluster(directory, nodeCount, settings)) {
      Node leader = cluster.commitValue("first");
      cluster.assertConvergence();
      List<String> followerIds = cluster.getOtherIds(leader.id());
      followerIds.subList(0, stoppedCount).forEach(cluster::stopNode);
      String successorId = followerIds.get(followerIds.size() - 1);

      leader.reactor().execute(() -> leader.consensus().transferLeadership(successorId));
      cluster.commitValue("second", List.of(successorId));
      cluster.assertConvergence();
      assertThat(leader.state().isLeader()).isFalse();
    }
  }

  @Test
  void barrierWaitsUntilCommittedEntriesAreApplied() throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      Node leader = cluster.commitValue("first");
      Node follower = cluster.getNode(cluster.getOtherIds(leader.id()).get(0));
      leader.reactor().execute(() -> leader.consensus().setDeliveryPaused(true));
      leader.propose("second");
      waitUntil("a follower shows the entry", () -> follower.state().getValues().size() == 2);
      assertThat(leader.state().getValues()).containsExactly("first");

      List<String> valuesAtBarrier =
          leader.callOnReactor(
              done -> {
                leader
                    .consensus()
                    .awaitCommitIndex(term -> done.accept(leader.state().getValues()));
                leader.consensus().setDeliveryPaused(false);
              });
      assertThat(valuesAtBarrier).containsExactly("first", "second");
      assertThat(readBarrierTerm(follower)).isEqualTo(Consensus.NO_TERM);
    }
  }

  @Test
  void followerWithFullDeliveryQueueCountsTowardQuorum() throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      Node follower =
          cluster.getNode(cluster.getOtherIds(cluster.commitValue("first").id()).get(0));
      cluster.assertConvergence();
      // As the leader, a node with paused delivery would commit nothing.
      cluster.blockRequests(follower.id());
      follower.reactor().execute(() -> follower.consensus().setDeliveryPaused(true));
      Node leader = cluster.awaitLeader(cluster.getOtherIds(follower.id()));
      List<String> stoppedIds = new ArrayList<>(cluster.getOtherIds(follower.id()));
      stoppedIds.remove(leader.id());
      stoppedIds.forEach(cluster::stopNode);
      String padding = "x".repeat(1 << 20);
      for (int number = 0; number < 24; number++) {
        cluster.commitValue(number + padding, List.of(leader.id()));
      }
      assertThat(follower.state().getValues()).containsExactly("first");
      follower.reactor().execute(() -> follower.consensus().setDeliveryPaused(false));
      cluster.assertConvergence();
    }
  }

  private static long readBarrierTerm(Node node) {
    return node.callOnReactor(done -> node.consensus().awaitCommitIndex(done::accept));
  }
}
