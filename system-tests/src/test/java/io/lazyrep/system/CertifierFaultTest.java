package io.lazyrep.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.bench.BenchListener;
import io.lazyrep.check.CheckReport;
import io.lazyrep.check.CheckSettings;
import io.lazyrep.check.HistoryCheck;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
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
            getCertifierIds(cluster).forEach(cluster::saveDisk);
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

            getCertifierIds(cluster).forEach(cluster::powerOff);
            cluster.wipe("certifier-1");
            getCertifierIds(cluster).forEach(cluster::startNode);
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
            assertRefused(reader, "SELECT * FROM seats");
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
      List<String> otherIds = new ArrayList<>(getCertifierIds(cluster));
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
        assertRefused(reader, "SELECT * FROM seats");
        resumed.join();
      }
    }
  }

  private static void assertRefused(Connection connection, String sql) {
    assertThatThrownBy(() -> Sql.execute(connection, sql))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("57P03"));
  }

  /**
   * Runs {@code faults} under load, and then requires commits, a valid history and equal replicas.
   */
  private static void checkHistory(TestCluster cluster, Runnable faults) throws Exception {
    CheckSettings settings = new CheckSettings();
    settings.durationSeconds = 500;
    settings.clientCount = 8;
    settings.maxRate = 500;
    CompletableFuture<Void> loadStart = new CompletableFuture<>();
    CompletableFuture<Void> faultsEnd =
        loadStart.thenRunAsync(
            () -> {
              cluster.waitForCommits(50);
              faults.run();
              cluster.waitUntilUp();
              cluster.waitForCommits(50);
            });
    BenchListener listener =
        new BenchListener() {
          @Override
          public void onProgress(String line) {}

          @Override
          public void onMeasurementStart() {
            loadStart.complete(null);
          }
        };
    CheckReport report;
    try {
      report = HistoryCheck.run(cluster.getTarget(), settings, listener, faultsEnd::isDone);
    } finally {
      if (loadStart.isDone()) {
        faultsEnd.join();
      }
    }
    assertThat(report.passed()).as(report::format).isTrue();
    cluster.assertReplicasIdentical();
  }

  private static List<String> getCertifierIds(TestCluster cluster) {
    return cluster.getConfig().getNodes(Role.CERTIFIER).stream().map(NodeConfig::id).toList();
  }

  /** Returns the leader and as many followers as the cluster can lose with it. */
  private static List<String> selectMinority(TestCluster cluster) {
    List<String> ids = getCertifierIds(cluster);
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
