package io.lazyrep.system.backups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Dispatchers and replicas keep running through {@code format --accept-data-loss}. */
class AcceptedDataLossTest {
  private static final List<String> LOST_IDS = List.of("certifier-1", "certifier-2");

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void runningNodesServeNothingOfLostHistory(EngineKind engine) throws SQLException {
    try (TestCluster cluster = TestCluster.builder(engine).replicas(2).dispatchers(2).start();
        Connection oldSession = cluster.connect()) {
      cluster.execute(
          "CREATE TABLE seats (id int PRIMARY KEY, owner text)",
          "INSERT INTO seats VALUES (1, 'kept')");
      long keptVersion = cluster.getStatus().committedVersion();
      long keptEpoch = cluster.getStatus().lease().epoch();
      cluster.waitUntil(
          "certifier-3 holds version " + keptVersion,
          () ->
              cluster.getStatus().nodes().stream()
                  .filter(node -> node.config().id().equals("certifier-3"))
                  .allMatch(
                      node -> Long.valueOf(keptVersion).equals(node.status().appliedVersion())));
      cluster.kill("certifier-3");
      // The new history reuses the epochs of these two takeovers.
      for (int count = 0; count < 2; count++) {
        String homeId = cluster.getStatus().lease().homeId();
        cluster.pause(homeId);
        updateUnderLock(cluster, "lost");
        cluster.resume(homeId);
        cluster.waitUntilUp("replica-1", "replica-2");
      }
      for (int count = 0; count < 5; count++) {
        cluster.execute("UPDATE seats SET owner = 'lost' WHERE id = 1");
      }
      assertOwner(cluster, "lost");

      LOST_IDS.forEach(cluster::powerOff);
      for (String id : LOST_IDS) {
        cluster.wipe(id);
        String configFile = cluster.getDirectory().resolve("lazyrep.toml").toString();
        assertThat(
                cluster
                    .runCommand("format", "--accept-data-loss", "--config", configFile, "--id", id)
                    .exitCode())
            .isZero();
      }
      LOST_IDS.forEach(cluster::startNode);
      cluster.startNode("certifier-3");
      cluster.waitUntil("a read succeeds", () -> canRead(cluster));
      assertThatThrownBy(() -> readOwner(oldSession))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isIn("57P01", "08006"));
      cluster.waitUntilUp();
      assertOwner(cluster, "kept");

      updateUnderLock(cluster, "new");
      assertThat(cluster.getStatus().lease().epoch()).isEqualTo(keptEpoch + 1);
      assertOwner(cluster, "new");
      cluster.assertReplicasIdentical();
    }
  }

  private static void updateUnderLock(TestCluster cluster, String owner) throws SQLException {
    try (Connection connection = cluster.connect()) {
      Sql.execute(connection, "BEGIN; LOCK seats");
      Sql.execute(connection, "UPDATE seats SET owner = '" + owner + "' WHERE id = 1");
      Sql.execute(connection, "COMMIT");
    }
  }

  private static boolean canRead(TestCluster cluster) {
    try (Connection connection = cluster.connect()) {
      assertThat(readOwner(connection)).isEqualTo("kept");
      return true;
    } catch (SQLException refusal) {
      return false;
    }
  }

  /** Repeats the read, so that it reaches every event loop, replica and result cache. */
  private static void assertOwner(TestCluster cluster, String expectedOwner) throws SQLException {
    for (int connectionCount = 0; connectionCount < 8; connectionCount++) {
      try (Connection connection = cluster.connect(1 + connectionCount % 2)) {
        for (int readCount = 0; readCount < 10; readCount++) {
          assertThat(readOwner(connection)).isEqualTo(expectedOwner);
        }
      }
    }
  }

  private static String readOwner(Connection connection) throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement("SELECT owner FROM seats WHERE id = ?")) {
      query.setInt(1, 1);
      try (ResultSet rows = query.executeQuery()) {
        assertThat(rows.next()).isTrue();
        return rows.getString(1);
      }
    }
  }
}
