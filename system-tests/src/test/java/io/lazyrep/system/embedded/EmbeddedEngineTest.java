package io.lazyrep.system.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;

/** What is particular to the embedded engine, on real processes with small heaps. */
class EmbeddedEngineTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(
          builder ->
              builder
                  .certifiers(1)
                  .addJavaOption("-Xmx256m")
                  .set("embedded.checkpoint_interval_ms", 100));

  private final TestCluster cluster = CLUSTERS.get(EngineKind.EMBEDDED);

  @Test
  void recoversFromItsCheckpointAndReusesNoSerialValue() throws Exception {
    cluster.execute("CREATE TABLE tickets (id serial PRIMARY KEY, label text)");
    for (int round = 0; round < 2; round++) {
      cluster.execute("INSERT INTO tickets (label) SELECT 'x' FROM generate_series(1, 500)");
      List<String> replicas = List.of("replica-1", "replica-2");
      for (String replica : replicas) {
        cluster.kill(replica);
      }
      for (String replica : replicas) {
        cluster.startNode(replica);
      }
      cluster.waitUntilUp();
    }
    try (Connection connection = cluster.connect()) {
      assertThat(Sql.queryValue(connection, "SELECT count(DISTINCT id) FROM tickets"))
          .isEqualTo("1000");
    }
    cluster.assertReplicasIdentical();
  }

  @Test
  void abortsDdlThatHasValidatedOutdatedRows() throws SQLException {
    cluster.execute("CREATE TABLE codes (code text)", "INSERT INTO codes VALUES ('a')");
    try (Connection connection = cluster.connect(2)) {
      Sql.execute(connection, "BEGIN");
      // The time prevents a replay on a later snapshot.
      Sql.execute(connection, "SELECT now() FROM codes");
      cluster.execute("INSERT INTO codes VALUES ('a')");
      Sql.assertFails(connection, "CREATE UNIQUE INDEX ON codes (code); COMMIT", "40001");
      Sql.execute(connection, "ROLLBACK");
      Sql.assertFails(connection, "CREATE UNIQUE INDEX ON codes (code)", "23505");
    }
    cluster.assertReplicasIdentical();
  }

  @Test
  void aWriterCannotPassDdlThatHasValidatedItsTable() throws Exception {
    cluster.execute("CREATE TABLE gates (code text)", "INSERT INTO gates VALUES ('a')");
    try (Connection migration = cluster.connect(2);
        Connection writer = cluster.connect(1)) {
      Sql.execute(writer, "BEGIN; INSERT INTO gates VALUES ('a'); SET LOCAL lock_timeout = 50");
      Sql.execute(migration, "BEGIN; CREATE UNIQUE INDEX ON gates (code)");
      assertThat(Sql.startStatement(writer, "COMMIT").get()).isIn("55P03", "40001");
      Sql.execute(migration, "COMMIT");
      Sql.assertFails(writer, "INSERT INTO gates VALUES ('a')", "23505");
    }
    cluster.assertReplicasIdentical();
  }

  @Test
  void copiesRowsIn() throws Exception {
    cluster.execute("CREATE TABLE imports (id int PRIMARY KEY, label text)");
    try (Connection connection = cluster.connect()) {
      assertThat(
              connection
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn("COPY imports FROM STDIN CSV", new StringReader("1,a\n2,\n")))
          .isEqualTo(2);
      assertThat(Sql.queryValue(connection, "SELECT count(label) FROM imports")).isEqualTo("1");
    }
  }

  @Test
  void failsAStatementThatWouldExhaustTheHeap() throws SQLException {
    try (Connection connection = cluster.connect()) {
      Sql.execute(connection, "SET lazyrep.replica = 'replica-1'");
      Sql.assertFails(connection, "SELECT * FROM generate_series(1, 1000000000)", "53200");
      assertThat(Sql.queryValue(connection, "SELECT 1")).isEqualTo("1");
    }
    cluster.assertReplicasIdentical();
  }
}
