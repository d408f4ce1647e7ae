package io.lazyrep.system.backups;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.admin.VersionSkipper;
import io.lazyrep.cli.transfer.BackupDirectory;
import io.lazyrep.core.Hashing;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.system.support.NodeMetrics;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SkipVersionTest {
  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void omitsOnlyTheFailingVersionNowAndOnEveryReplay(EngineKind engine, @TempDir Path directory)
      throws Exception {
    Path backup = directory.resolve("backup");
    try (TestCluster cluster = startCluster(engine, 2)) {
      cluster.execute(
          "CREATE TABLE fans (id int PRIMARY KEY, name text, credit numeric)",
          "INSERT INTO fans VALUES (1, 'Ann', -10000.50)",
          "INSERT INTO fans VALUES (2, 'Bob', 0)",
          "DELETE FROM fans WHERE id = 2");
      cluster.runOnDirectory("skip-version", "4").requireFailure("not every replica fails");
      List<CommittedWriteset> log = readLog(cluster, backup);
      // The first is a duplicate key, and the second is valid.
      String skippedId = createTransactionId(cluster);
      String appliedId = createTransactionId(cluster);
      commitAgain(cluster, log.get(1), skippedId);
      commitAgain(cluster, log.get(2), appliedId);

      assertThat(cluster.runOnDirectory("skip-version", "5", "--dry-run").requireSuccess())
          .contains("INSERT public.fans: 1 row", "INSERT public.fans (1, 'Ann', -10000.50)");
      assertThat(cluster.runOnDirectory("status").stdout()).contains("cannot apply version 5");
      cluster.runOnDirectory("skip-version", "6").requireFailure("cannot apply version 5");
      cluster.wipe("replica-2");
      cluster.runOnDirectory("skip-version", "5", "--timeout=1").requireFailure("does not answer");
      assertThat(
              cluster.runOnDirectory("skip-version", "5", "--without=replica-2").requireSuccess())
          .contains("replica-1 has skipped it and is up at version 7");

      cluster.restart("certifier-1");
      cluster.startNode("replica-2");
      cluster.waitUntilUp();
      cluster.assertReplicasIdentical();
      assertThat(readNames(cluster)).containsExactly("Ann", "Bob");
      assertThat(queryStatus(cluster, skippedId)).isEqualTo("aborted");
      assertThat(queryStatus(cluster, appliedId)).isEqualTo("committed");
      readLog(cluster, backup);
    }
    try (TestCluster restored = startCluster(engine, 1)) {
      restored.runOnDirectory("restore", "--from=" + backup).requireSuccess();
      assertThat(readNames(restored)).containsExactly("Ann", "Bob");
    }
  }

  @Test
  void replicasAnnounceTheDecisionOfAnInterruptedCommand(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = startCluster(EngineKind.EMBEDDED, 2)) {
      commitDuplicateKey(cluster, directory);
      VersionSkipper skipper =
          new VersionSkipper(cluster.getClient(), 3, List.of(), Duration.ofMinutes(2));
      LogPosition position = skipper.waitForCommonFailure().position();
      skipper.recordDecision(position);
      var absence =
          (Command.RaiseCounter) SkippedVersions.createAbsenceCommand("replica-1", position);
      var counters =
          (CommandResult.Counters)
              cluster.getClient().submitCommand(new Command.ReadCounters()).join();
      assertThat(counters.values())
          .as("the counter that the previous release acknowledges")
          .containsKey(absence.name());

      cluster.waitUntilUp();
      assertThat(cluster.getClient().requestCommittedVersion().join()).isEqualTo(4);
      assertThat(cluster.runOnDirectory("skip-version", "3").requireSuccess())
          .contains("already skipped");
      assertThat(cluster.getClient().requestCommittedVersion().join()).isEqualTo(4);
      assertThat(readNames(cluster)).containsExactly("Ann");
      for (String replicaId : List.of("replica-1", "replica-2")) {
        assertThat(cluster.readLog(replicaId)).doesNotContain("in this replica's absence");
      }
    }
  }

  @Test
  void restoresReadsWhileCertifiersRefuseUpdates(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = startCluster(EngineKind.EMBEDDED, 1)) {
      commitDuplicateKey(cluster, directory);
      cluster.kill("certifier-1");
      // This command fails with a timeout, because the replica cannot apply version 3.
      cluster.runOnDirectory(
          "cluster", "up", "--timeout=1", "--set=certifier.min_free_disk_mb=" + Integer.MAX_VALUE);
      waitForLowDisk(cluster);

      cluster.runOnDirectory("skip-version", "3").requireSuccess();
      cluster.waitUntilUp();
      assertThat(readNames(cluster)).containsExactly("Ann");
      waitForLowDisk(cluster);
    }
  }

  @Test
  void dispatchersDropTheCachedRowsOfASkippedVersion(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            TestCluster.builder(EngineKind.POSTGRES)
                .certifiers(1)
                .replicas(1)
                .dispatchers(1)
                .set("dispatcher.result_cache_mb", 0)
                .start();
        Connection connection = cluster.connect()) {
      cluster.execute(
          "CREATE TABLE fans (id int PRIMARY KEY, name text)",
          "INSERT INTO fans VALUES (1, 'Bob')",
          "UPDATE fans SET name = 'Ann'");
      List<CommittedWriteset> log = readLog(cluster, directory.resolve("backup"));
      assertThat(readCachedName(cluster, connection)).isEqualTo("Ann");

      long seed = Hashing.hash(ScopeKey.hashTable("public.fans"), "id");
      long[] scopes = {Hashing.combine(seed, 1)};
      TableAccess access =
          new TableAccess(
              "public.fans", TableAccess.Mode.WRITE, 0, new long[0], new long[0], scopes);
      commitAgain(cluster, log.get(1), createTransactionId(cluster), access);

      cluster.runOnDirectory("skip-version", "4").requireSuccess();
      cluster.waitUntilUp();
      assertThat(readCachedName(cluster, connection)).isEqualTo("Ann");
    }
  }

  /** Repeats a read until the row cache answers it. */
  private static String readCachedName(TestCluster cluster, Connection connection)
      throws SQLException {
    LongSupplier hitCount =
        () -> NodeMetrics.readCounter(cluster, "dispatcher-1", "dispatcher_row_cache_hits");
    long initialCount = hitCount.getAsLong();
    for (int count = 0; count < 10_000; count++) {
      String name = Sql.queryValue(connection, "SELECT name FROM fans WHERE id = 1");
      if (hitCount.getAsLong() > initialCount) {
        return name;
      }
    }
    throw new AssertionError("the row cache has answered none of 10,000 reads");
  }

  private static void waitForLowDisk(TestCluster cluster) {
    cluster.waitUntil(
        "the certifier refuses updates",
        () -> cluster.getStatus().toJson().findPath("low_disk").asBoolean());
  }

  /** Commits three versions, of which no replica can apply the last. */
  private static void commitDuplicateKey(TestCluster cluster, Path directory)
      throws IOException, SQLException {
    cluster.execute(
        "CREATE TABLE fans (id int PRIMARY KEY, name text)", "INSERT INTO fans VALUES (1, 'Ann')");
    List<CommittedWriteset> log = readLog(cluster, directory.resolve("backup"));
    commitAgain(cluster, log.get(1), createTransactionId(cluster));
  }

  private static TestCluster startCluster(EngineKind engine, int replicaCount) {
    return TestCluster.builder(engine).certifiers(1).replicas(replicaCount).dispatchers(1).start();
  }

  private static List<CommittedWriteset> readLog(TestCluster cluster, Path backupPath)
      throws IOException {
    cluster.runOnDirectory("backup", "--to=" + backupPath).requireSuccess();
    BackupDirectory backup = new BackupDirectory(backupPath);
    BackupDirectory.Manifest manifest = backup.readManifest();
    List<CommittedWriteset> log = new ArrayList<>();
    backup.readLog(manifest, manifest.base(), manifest.end().version(), log::addAll);
    return log;
  }

  /** Commits the changes of {@code original} without the checks of a replica. */
  private static void commitAgain(
      TestCluster cluster, CommittedWriteset original, String id, TableAccess... tables) {
    long[] fields =
        Stream.of(id.split("-", -1))
            .limit(3)
            .mapToLong(field -> Long.parseUnsignedLong(field, 16))
            .toArray();
    long version = cluster.getClient().requestCommittedVersion().join();
    cluster
        .getClient()
        .submitCommand(
            new Command.Certify(
                new TransactionId(fields[0], fields[1], fields[2]),
                new Writeset(version, false, List.of(tables), List.of(), original.changes()),
                new SessionId(1, 1),
                List.of()))
        .join();
  }

  private static String createTransactionId(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect()) {
      Sql.execute(connection, "BEGIN");
      return Sql.queryValue(connection, "SELECT lazyrep.transaction_id()");
    }
  }

  private static String queryStatus(TestCluster cluster, String id) throws SQLException {
    try (Connection connection = cluster.connect()) {
      return Sql.queryValue(connection, "SELECT lazyrep.transaction_status('" + id + "')");
    }
  }

  private static List<String> readNames(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect()) {
      return Sql.queryColumn(connection, "SELECT name FROM fans ORDER BY id");
    }
  }
}
