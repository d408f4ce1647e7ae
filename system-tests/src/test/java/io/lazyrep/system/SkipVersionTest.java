package io.lazyrep.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.transfer.BackupDirectory;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.PostgresSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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

  private static TestCluster startCluster(EngineKind engine, int replicaCount) {
    // The parts of a slow CREATE TABLE would shift the versions.
    return TestCluster.builder(engine)
        .set(PostgresSettings.SLOW_DDL.key(), Integer.MAX_VALUE)
        .certifiers(1)
        .replicas(replicaCount)
        .dispatchers(1)
        .start();
  }

  private static List<CommittedWriteset> readLog(TestCluster cluster, Path backupPath)
      throws IOException {
    cluster.runOnDirectory("backup", "--to=" + backupPath).requireSuccess();
    BackupDirectory backup = new BackupDirectory(backupPath);
    BackupDirectory.Manifest manifest = backup.readManifest();
    List<CommittedWriteset> log = new ArrayList<>();
    backup.readLog(manifest, manifest.end().version(), log::addAll);
    return log;
  }

  /** Commits the changes of {@code original} without the checks of a replica. */
  private static void commitAgain(TestCluster cluster, CommittedWriteset original, String id) {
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
                new Writeset(version, false, List.of(), List.of(), original.changes()),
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
