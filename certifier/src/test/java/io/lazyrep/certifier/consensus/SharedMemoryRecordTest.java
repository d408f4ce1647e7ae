package io.lazyrep.certifier.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedMemoryRecordTest {
  private static final long LIFETIME_MILLIS = 3000;
  private static final Map<String, String> SHORT_LIFETIME =
      Map.of(ConsensusSettings.SHARED_MEMORY_LIFETIME.key(), String.valueOf(LIFETIME_MILLIS));

  @TempDir Path directory;

  @Test
  void oldDiskWithRestoredRecordElectsNoLeaderThatLacksCommit() throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      saveDiskOfStoppedNode(cluster);
      Path recordFile = cluster.getSharedMemoryFile("certifier-2");
      byte[] oldRecord = Files.readAllBytes(recordFile);
      ConsensusCluster.sleepMillis(200);
      commitWithoutThirdNode(cluster);
      Files.write(recordFile, oldRecord);
      assertOldDiskIsUnconfirmed(cluster);
    }
  }

  /** The node runs on another machine, and then returns to the one that still has its record. */
  @Test
  void oldDiskWithUntouchedRecordElectsNoLeaderThatLacksCommit() throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      saveDiskOfStoppedNode(cluster);
      cluster.overrideSettings(
          "certifier-2",
          Map.of(
              ConsensusSettings.SHARED_MEMORY_DIRECTORY.key(),
              directory.resolve("absent").toString()));
      commitWithoutThirdNode(cluster);
      cluster.overrideSettings("certifier-2", Map.of());
      assertOldDiskIsUnconfirmed(cluster);
    }
  }

  @Test
  void majorityServesAfterOneOfItsNodesWasStoppedForLong() throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3, SHORT_LIFETIME)) {
      String leaderId = cluster.commitValue("first").id();
      cluster.assertConvergence();
      List<String> followerIds = cluster.getOtherIds(leaderId);
      cluster.stopNode(followerIds.get(0));
      cluster.stopNode(followerIds.get(1));
      ConsensusCluster.sleepMillis(LIFETIME_MILLIS);
      cluster.startNodes(List.of(followerIds.get(1)));
      cluster.assertConvergence();
    }
  }

  private static void saveDiskOfStoppedNode(ConsensusCluster cluster) throws IOException {
    cluster.commitValue("first");
    cluster.assertConvergence();
    cluster.stopNode("certifier-2");
    cluster.saveDisk("certifier-2");
  }

  private static void commitWithoutThirdNode(ConsensusCluster cluster) {
    cluster.startNodes(List.of("certifier-2"));
    cluster.assertConvergence();
    cluster.stopNode("certifier-3");
    cluster.commitValue("X");
    cluster.stopNode("certifier-1");
    cluster.stopNode("certifier-2");
    cluster.startNodes(List.of("certifier-3"));
  }

  private static void assertOldDiskIsUnconfirmed(ConsensusCluster cluster) throws IOException {
    cluster.restoreDisk("certifier-2");
    cluster.startNodes(List.of("certifier-2"));
    cluster.assertNoLeader();
    assertThat(cluster.getNode("certifier-2").consensus().getConfirmedTerm())
        .isEqualTo(Consensus.NO_TERM);
    cluster.startNodes(List.of("certifier-1"));
    cluster.commitValue("last");
    cluster.assertConvergence();
  }
}
