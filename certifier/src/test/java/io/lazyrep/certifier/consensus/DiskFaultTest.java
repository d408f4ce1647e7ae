package io.lazyrep.certifier.consensus;

import static io.lazyrep.certifier.consensus.ConsensusCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.certifier.consensus.ConsensusCluster.Node;
import io.lazyrep.certifier.consensus.storage.FaultyDisk;
import io.lazyrep.core.certification.message.Terms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public class DiskFaultTest {
  @TempDir Path directory;

  /** Runs one test in a process of its own, for {@link InjectedFaultTest}. */
  public static void main(String[] arguments) throws IOException {
    DiskFaultTest test = new DiskFaultTest();
    test.directory = Path.of(arguments[0]);
    test.oldDiskElectsNoLeaderThatLacksCommit(true);
  }

  /** A and B commit X while C lags, B returns with an old disk, and A is down. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oldDiskElectsNoLeaderThatLacksCommit(boolean isSharedMemoryLost) throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      cluster.commitValue("first");
      cluster.assertConvergence();
      cluster.stopNode("certifier-2");
      cluster.saveDisk("certifier-2");
      cluster.startNodes(List.of("certifier-2"));
      cluster.stopNode("certifier-3");
      cluster.commitValue("X");
      cluster.stopNode("certifier-1");
      if (isSharedMemoryLost) {
        cluster.cutPower("certifier-2");
      } else {
        cluster.stopNode("certifier-2");
      }
      cluster.restoreDisk("certifier-2");

      cluster.startNodes(List.of("certifier-2", "certifier-3"));
      cluster.assertNoLeader();
      Consensus restored = cluster.getNode("certifier-2").consensus();
      assertThat(restored.getConfirmedTerm()).isEqualTo(Consensus.NO_TERM);
      cluster.startNodes(List.of("certifier-1"));
      cluster.commitValue("last");
      cluster.assertConvergence();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void replacementsWithEmptyDisksAndNewAddressesInstallSnapshot(int nodeCount) throws IOException {
    try (var cluster = new ConsensusCluster(directory, nodeCount)) {
      String leaderId = truncateLogs(cluster);
      List<String> replacedIds = cluster.getOtherIds(leaderId).subList(0, nodeCount / 2);
      for (String id : replacedIds) {
        cluster.cutPower(id);
        cluster.wipeDisk(id);
        cluster.moveNode(id);
      }
      cluster.startNodes(replacedIds);
      cluster.assertConvergence();
      assertThat(replacedIds).allMatch(id -> cluster.getNode(id).state().getLoadCount() == 1);

      cluster.stopNode(leaderId);
      cluster.commitValue("without the old leader");
      cluster.assertConvergence();
    }
  }

  @Test
  void installedSnapshotIsDeletedAfterTheNextOne() throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      String id = cluster.getOtherIds(truncateLogs(cluster)).get(0);
      cluster.cutPower(id);
      cluster.wipeDisk(id);
      cluster.startNodes(List.of(id));
      cluster.assertConvergence();
      Path installedFile = findFile(cluster, id, "__manifest");

      cluster.getNode(id).saveSnapshot();
      assertThat(installedFile).doesNotExist();
    }
  }

  @Test
  void majorityOfEmptyDisksElectsNoLeaderUntilFormatted() throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      cluster.commitValue("first");
      cluster.assertConvergence();
      List<String> wipedIds = List.of("certifier-1", "certifier-2");
      for (String id : cluster.getIds()) {
        cluster.cutPower(id);
      }
      assertThatThrownBy(() -> cluster.formatNode("certifier-3"))
          .hasMessageContaining("already formatted");
      for (String id : wipedIds) {
        cluster.wipeDisk(id);
      }
      cluster.startNodes(cluster.getIds());
      Consensus survivor = cluster.getNode("certifier-3").consensus();
      waitUntil("the loss is reported", () -> survivor.getRecoveryDetail().contains("majority"));
      cluster.assertNoLeader();

      wipedIds.forEach(cluster::stopNode);
      for (String id : wipedIds) {
        cluster.acceptDataLoss(id, Instant.now());
      }
      cluster.startNodes(wipedIds);
      cluster.assertConvergence();
      assertThat(Terms.getHistoryId(survivor.getConfirmedTerm())).isPositive();
    }
  }

  @Test
  void eachAcceptedDataLossRaisesHistoryIdDespiteEarlierClock() throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      cluster.assertConvergence();
      List<String> wipedIds = List.of("certifier-1", "certifier-2");
      long previousHistoryId = 0;
      for (long epochSecond : new long[] {2000, 1000}) {
        for (String id : cluster.getIds()) {
          cluster.cutPower(id);
        }
        for (String id : wipedIds) {
          cluster.wipeDisk(id);
          cluster.acceptDataLoss(id, Instant.ofEpochSecond(epochSecond));
        }
        cluster.startNodes(cluster.getIds());
        cluster.assertConvergence();

        long historyId =
            Terms.getHistoryId(cluster.getNode("certifier-3").consensus().getConfirmedTerm());
        assertThat(historyId).isGreaterThan(previousHistoryId);
        previousHistoryId = historyId;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".log", "voter", "values", "__manifest", "__raft_snapshot_meta"})
  void repairsFlippedBitAtStart(String fileSuffix) throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      String id = truncateLogs(cluster);
      cluster.cutPower(id);
      FaultyDisk.flipBit(findFile(cluster, id, fileSuffix), 9);
      cluster.startNodes(List.of(id));
      cluster.commitValue("last");
      cluster.assertConvergence();
      waitUntil(
          "the corrupt files are deleted",
          () -> cluster.getDataDirectory(id).toFile().list().length == 1);
    }
  }

  /** The leader finds the corruption when it reads the file for a follower that was down. */
  @ParameterizedTest
  @ValueSource(strings = {".log", "values"})
  void repairsFlippedBitWhileRunning(String fileSuffix) throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      String laggingId = cluster.getOtherIds(cluster.commitValue("first").id()).get(0);
      cluster.assertConvergence();
      cluster.stopNode(laggingId);
      cluster.commitValue("too large to be cached".repeat(10_000));
      Node leader = cluster.commitValue("second");
      if (fileSuffix.equals("values")) {
        leader.saveSnapshot();
        leader.saveSnapshot();
      }
      FaultyDisk.flipBit(findFile(cluster, leader.id(), fileSuffix), 100_000);
      long oldTerm = leader.consensus().getConfirmedTerm();

      cluster.startNodes(List.of(laggingId));
      waitUntil("the old leader rejoins", () -> leader.consensus().getConfirmedTerm() > oldTerm);
      cluster.commitValue("last");
      cluster.assertConvergence();
    }
  }

  @Test
  void leaderWithFullDiskIsReplacedAndRejoinsOnceItHasSpace() throws IOException {
    try (var cluster = new ConsensusCluster(directory, 3)) {
      Node leader = cluster.commitValue("first");
      cluster.assertConvergence();
      cluster.getDisk(leader.id()).setFull(true);
      leader.propose("second");
      waitUntil(
          "the error is reported",
          () -> String.valueOf(leader.consensus().getRecoveryDetail()).contains("No space left"));
      cluster.commitValue("second", cluster.getOtherIds(leader.id()));
      cluster.getDisk(leader.id()).setFull(false);
      cluster.commitValue("third");
      cluster.assertConvergence();
    }
  }

  /** Leaves every node with a snapshot and only later entries, and returns the leader's id. */
  private static String truncateLogs(ConsensusCluster cluster) {
    for (String value : List.of("the first value", "the second value")) {
      cluster.commitValue(value);
      cluster.assertConvergence();
      cluster.getIds().forEach(id -> cluster.getNode(id).saveSnapshot());
    }
    String leaderId = cluster.commitValue("the third value").id();
    cluster.assertConvergence();
    return leaderId;
  }

  private static Path findFile(ConsensusCluster cluster, String id, String suffix)
      throws IOException {
    try (Stream<Path> files = Files.walk(cluster.getDataDirectory(id))) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().findFirst().get();
    }
  }
}
