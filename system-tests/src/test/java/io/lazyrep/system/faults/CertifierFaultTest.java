package io.lazyrep.system.faults;

import static io.lazyrep.system.support.FaultHistory.checkHistory;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.Role;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Certifier faults under the history check. The engine plays no part in them, so each uses one. */
class CertifierFaultTest {
  @ParameterizedTest
  @CsvSource({"POSTGRES, 3", "EMBEDDED, 5"})
  void killedAndPausedCertifiersLoseNothing(EngineKind engine, int certifierCount)
      throws Exception {
    try (TestCluster cluster = TestCluster.builder(engine).certifiers(certifierCount).start()) {
      checkHistory(
          cluster,
          () -> {
            List<String> minority = selectMinority(cluster);
            minority.forEach(cluster::pause);
            cluster.waitForCommits(50);
            minority.forEach(cluster::resume);
            cluster.waitUntilUp();

            minority = selectMinority(cluster);
            minority.forEach(cluster::kill);
            cluster.waitForCommits(50);
            // A plain restart must not cost the remaining quorum.
            cluster.restart(cluster.getLeaderId());
            cluster.waitForCommits(50);
            minority.forEach(cluster::startNode);
          });
    }
  }

  @ParameterizedTest
  @CsvSource({"EMBEDDED, 3", "POSTGRES, 5"})
  void emptyOldAndCorruptDisksLoseNothing(EngineKind engine, int certifierCount) throws Exception {
    try (TestCluster cluster = TestCluster.builder(engine).certifiers(certifierCount).start()) {
      checkHistory(
          cluster,
          () -> {
            cluster.getNodeIds(Role.CERTIFIER).forEach(cluster::saveDisk);
            List<Consumer<String>> diskFaults =
                List.of(cluster::restoreDisk, id -> flipBitInLog(cluster, id), cluster::wipe);
            for (Consumer<String> diskFault : diskFaults) {
              cluster.waitForCommits(50);
              List<String> minority = selectMinority(cluster);
              minority.forEach(cluster::powerOff);
              minority.forEach(diskFault);
              minority.forEach(cluster::startNode);
              cluster.waitUntilUp();
            }

            cluster.getNodeIds(Role.CERTIFIER).forEach(cluster::powerOff);
            cluster.wipe("certifier-1");
            cluster.getNodeIds(Role.CERTIFIER).forEach(cluster::startNode);
          });
    }
  }

  /** A and B commit while C lags, B returns with an old disk, and A is unreachable. */
  @Test
  void oldDiskAndLaggingCertifierFormNoQuorum() throws Exception {
    try (TestCluster cluster = TestCluster.builder(EngineKind.EMBEDDED).start();
        Connection reader = cluster.connect()) {
      cluster.execute("CREATE TABLE seats (id int PRIMARY KEY)");
      checkHistory(
          cluster,
          () -> {
            cluster.saveDisk("certifier-2");
            cluster.kill("certifier-3");
            cluster.waitForCommits(200);
            cluster.pause("certifier-1");
            cluster.powerOff("certifier-2");
            cluster.restoreDisk("certifier-2");
            cluster.startNode("certifier-2");
            cluster.startNode("certifier-3");
            cluster.waitUntil(
                "certifier-2 waits for certifier-1",
                () ->
                    cluster
                        .getStatus()
                        .toJson()
                        .toString()
                        .contains("no reply from certifier-1\""));
            Sql.assertFails(reader, "SELECT * FROM seats", "57P03");
            cluster.resume("certifier-1");
          });
    }
  }

  /** The deposed leader and a dispatcher resume together, and both believe that it still leads. */
  @Test
  void deposedLeaderServesNoBarrier() throws SQLException {
    try (TestCluster cluster = TestCluster.builder(EngineKind.EMBEDDED).start()) {
      cluster.execute("CREATE TABLE seats (id int PRIMARY KEY)");
      String leaderId = cluster.getLeaderId();
      List<String> otherIds = new ArrayList<>(cluster.getNodeIds(Role.CERTIFIER));
      otherIds.remove(leaderId);
      try (Connection reader = cluster.connect(2)) {
        Sql.execute(reader, "SELECT * FROM seats");
        cluster.pause("dispatcher-2");
        cluster.pause(leaderId);
        cluster.execute("INSERT INTO seats VALUES (1)");
        otherIds.forEach(cluster::pause);
        cluster.resume("dispatcher-2");
        CompletableFuture<Void> resumed =
            CompletableFuture.runAsync(() -> cluster.resume(leaderId));
        Sql.assertFails(reader, "SELECT * FROM seats", "57P03");
        resumed.join();
      }
    }
  }

  /** Returns the leader and as many followers as the cluster can lose with it. */
  private static List<String> selectMinority(TestCluster cluster) {
    List<String> ids = cluster.getNodeIds(Role.CERTIFIER);
    return Stream.concat(Stream.of(cluster.getLeaderId()), ids.stream())
        .distinct()
        .limit(ids.size() / 2)
        .toList();
  }

  private static void flipBitInLog(TestCluster cluster, String id) {
    try (Stream<Path> files = Files.list(cluster.getDataDirectory(id).resolve("raft/log"));
        FileChannel channel =
            FileChannel.open(
                files.sorted().findFirst().orElseThrow(),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE)) {
      ByteBuffer content = channel.map(FileChannel.MapMode.READ_WRITE, 1000, 1);
      content.put(0, (byte) (content.get(0) ^ 1));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
