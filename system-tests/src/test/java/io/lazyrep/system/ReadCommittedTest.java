package io.lazyrep.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.PostgresSettings;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transactions at READ COMMITTED beside applied writesets, a lagging replica and migrations. */
class ReadCommittedTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(
          builder ->
              builder
                  .replicas(2)
                  .certifiers(1)
                  .set(PostgresSettings.LARGE_TRANSACTION_KB.key(), 64));

  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED";

  /** A replay gives another result, so the client gets every conflict. */
  private static final String PREVENT_REPLAY = "SELECT clock_timestamp()";

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
  private final List<Connection> connections = new ArrayList<>();
  private Connection local;
  private Connection otherLocal;
  private Connection remote;

  @BeforeEach
  void openSessions() throws SQLException {
    cluster.execute(
        "DROP SCHEMA IF EXISTS public, tenant CASCADE; CREATE SCHEMA public",
        "CREATE TABLE visits (id int)");
    local = connectTo("replica-1");
    otherLocal = connectTo("replica-1");
    remote = connectTo("replica-2");
  }

  @AfterEach
  void closeSessions() throws SQLException {
    for (Connection connection : connections) {
      connection.abort(Runnable::run);
    }
  }

  /** The last statement commits in place with a key of the first, and does not wait for it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO bookings VALUES ('[1,5)') | INSERT INTO bookings VALUES ('[2,3)') | INSERT INTO bookings VALUES ('[8,9)')
          INSERT INTO tickets VALUES (1, 7)     | INSERT INTO tickets VALUES (2, 7)     | SELECT FROM tickets FOR UPDATE
          DELETE FROM shows WHERE id = 1        | INSERT INTO orders VALUES (1, 1)      | INSERT INTO orders VALUES (2, 1); UPDATE orders SET show_id = 2 WHERE id = 2
          DELETE FROM shows WHERE id = 1        | SELECT FROM shows FOR KEY SHARE       | INSERT INTO orders VALUES (2, 1); UPDATE orders SET show_id = 2 WHERE id = 2
          """)
  void commitInPlaceHidesNoAppliedConflict(String localSql, String remoteSql, String inPlaceSql)
      throws SQLException {
    createDeferrableConstraints();
    executeEach(local, BEGIN, PREVENT_REPLAY, localSql);
    executeEach(remote, remoteSql);
    executeEach(otherLocal, BEGIN, inPlaceSql, "COMMIT", "SELECT FROM bookings, tickets, orders");

    assertThat(Sql.startStatement(local, "COMMIT").join()).isIn("40001", "23P01", "23505", "23503");
  }

  @Test
  void deferrableConstraintsCauseNoConflictBesideOtherAppliedTables() throws SQLException {
    createDeferrableConstraints();
    String writes =
        """
        INSERT INTO bookings VALUES ('[%1$d,%1$d]'); INSERT INTO tickets VALUES (%1$d, %1$d);
        INSERT INTO orders VALUES (%1$d, 1)""";
    executeEach(local, BEGIN, PREVENT_REPLAY, writes.formatted(1));
    executeEach(remote, "INSERT INTO visits VALUES (1)");
    executeEach(otherLocal, BEGIN, writes.formatted(2), "COMMIT");

    executeEach(local, "UPDATE tickets SET seat = 3 - seat", "TABLE shows FOR UPDATE", "COMMIT");

    assertThat(Sql.queryColumn(remote, "SELECT seat FROM tickets ORDER BY id"))
        .containsExactly("2", "1");
  }

  private void createDeferrableConstraints() throws SQLException {
    cluster.execute(
        """
        CREATE TABLE bookings (period int4range, EXCLUDE USING gist (period WITH &&) DEFERRABLE);
        CREATE TABLE tickets (id int PRIMARY KEY, seat int UNIQUE DEFERRABLE);
        CREATE TABLE shows (id int PRIMARY KEY);
        CREATE TABLE orders (id int PRIMARY KEY,
          show_id int REFERENCES shows ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO shows VALUES (1), (2)""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO visits SELECT id FROM scans            | TRUNCATE scans
          INSERT INTO visits SELECT id FROM scans            | TRUNCATE all_scans
          INSERT INTO visits SELECT id FROM scans            | LOCK TABLE scans; DELETE FROM scans
          DO 'BEGIN INSERT INTO visits TABLE scans; END'     | DO 'BEGIN TRUNCATE scans; END'
          INSERT INTO visits VALUES (0); SELECT id FROM scans | DROP TABLE scans
          """)
  void jobThatReadsAndThenEmptiesATableLosesNoRow(String reads, String removal)
      throws SQLException {
    cluster.execute(
        "CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY LIST (id)",
        "CREATE TABLE all_scans PARTITION OF scans DEFAULT");
    Connection job = connectTo("");
    Connection writer = connectTo("");
    // A read is detached only once the dispatcher has its analysis.
    for (int count = 0; count < 20; count++) {
      executeEach(job, "SELECT id FROM scans");
    }
    executeEach(job, BEGIN);
    executeEach(job, reads.startsWith("DO") ? new String[] {reads} : reads.split("; "));
    executeEach(writer, "INSERT INTO scans VALUES (-1)");

    assertThat(Sql.startStatement(job, removal + "; COMMIT").join()).isIn("", "40001");

    executeEach(job, "ROLLBACK", "CREATE TABLE IF NOT EXISTS scans (id int)");
    assertThat(Sql.queryColumn(writer, "TABLE scans UNION TABLE visits")).contains("-1");
  }

  /** With an empty {@code replicaId}, the dispatcher chooses the replica. */
  private Connection connectTo(String replicaId) throws SQLException {
    Connection connection = cluster.connect(1);
    connections.add(connection);
    executeEach(connection, "SET lazyrep.replica = '" + replicaId + "'");
    return connection;
  }

  private static void executeEach(Connection session, String... statements) throws SQLException {
    for (String sql : statements) {
      Sql.execute(session, sql);
    }
  }
}
