package io.lazyrep.system.backups;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Base backups on a low disk, and the health while they fail. */
class LowDiskBackupTest {
  @Test
  void lowDiskStillTakesTheBackupThatFreesIt() throws SQLException {
    try (TestCluster cluster =
        TestCluster.builder(EngineKind.POSTGRES).replicas(1).certifiers(1).dispatchers(1).start()) {
      cluster.execute(
          "CREATE TABLE notes (id integer PRIMARY KEY)", "INSERT INTO notes VALUES (1)");
      cluster.kill("certifier-1");
      cluster
          .runOnDirectory("cluster", "up", "--set=certifier.min_free_disk_mb=" + Integer.MAX_VALUE)
          .requireSuccess();

      cluster.waitUntil(
          "a backup is logged",
          () ->
              BackupTest.readGauge(cluster, "certifier-1", "lazyrep_certifier_retained_version")
                  > 1);
      cluster.waitUntil(
          "the replica has reported the size of the next backup",
          () ->
              BackupTest.readGauge(cluster, "certifier-1", "lazyrep_certifier_next_backup_bytes")
                  > 10 << 20);
    }
  }

  @Test
  void healthReportsFailedBackupUntilNextOne() throws SQLException {
    try (TestCluster cluster =
        TestCluster.builder(EngineKind.EMBEDDED)
            .replicas(2)
            .certifiers(1)
            .dispatchers(1)
            // The note of 20 KB makes a backup due, which still waits for a second replica.
            .set("backup.interval_kb", 18)
            .start()) {
      cluster.execute("CREATE TABLE notes (note text)");
      cluster.kill("replica-2");
      cluster.waitUntil("a write commits", () -> insertLongNote(cluster));
      cluster.waitUntil(
          "the failure is reported",
          () ->
              cluster
                  .getStatus()
                  .toJson()
                  .path("problems")
                  .toString()
                  .contains("The last base backup has failed"));

      cluster.startNode("replica-2");
      cluster.waitUntil(
          "health is ok", () -> cluster.getStatus().toJson().path("health").asText().equals("ok"));
      assertThat(cluster.readLog("certifier-1")).contains("stored backup");
    }
  }

  /** The first attempt can reach the killed replica. */
  private static boolean insertLongNote(TestCluster cluster) {
    try {
      cluster.execute("INSERT INTO notes VALUES ('%s')".formatted("x".repeat(20_000)));
      return true;
    } catch (SQLException failure) {
      assertThat(failure.getSQLState()).isIn("40001", "57P03");
      return false;
    }
  }
}
