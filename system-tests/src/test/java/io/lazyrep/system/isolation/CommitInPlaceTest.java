package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.client.Parallel;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.system.support.FaultHistory;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** The locks of a transaction at home last until its rows are visible there. */
class CommitInPlaceTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(
          builder ->
              builder
                  .replicas(2)
                  .certifiers(1)
                  .set(PostgresSettings.LARGE_TRANSACTION_KB.key(), 64));

  private TestCluster cluster;

  @BeforeEach
  void createTables() throws SQLException {
    cluster = CLUSTERS.get(EngineKind.POSTGRES);
    cluster.execute(
        "DROP TABLE IF EXISTS orders, events, visits",
        "CREATE TABLE events (id int PRIMARY KEY, sold_count int)",
        "CREATE TABLE orders (id int PRIMARY KEY, event_id int REFERENCES events)",
        "CREATE TABLE visits (id int)",
        "INSERT INTO events VALUES (1, 0)");
  }

  /** The applier takes no lock for these keys, so the second transaction must run at home. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE FROM events                        | INSERT INTO orders VALUES (1, 1)
          DELETE FROM events                        | SELECT id FROM events FOR KEY SHARE
          UPDATE events SET sold_count = 1          | SELECT id FROM events FOR UPDATE
          SELECT id FROM events OFFSET 0 FOR UPDATE | SELECT id FROM events FOR SHARE
          """)
  void sessionOfAnotherReplicaWaitsForTheKeysOfAHolder(String heldStatement, String otherStatement)
      throws SQLException {
    try (Connection holder = connectTo("replica-1");
        Connection other = connectTo("replica-2")) {
      Sql.execute(holder, "BEGIN ISOLATION LEVEL READ COMMITTED");
      Sql.execute(holder, heldStatement);
      Sql.execute(other, "SET lock_timeout = 100");
      Sql.assertFails(
          other, "BEGIN; " + otherStatement + "; INSERT INTO visits VALUES (1); COMMIT", "55P03");
      Sql.execute(other, "ROLLBACK");

      Sql.execute(holder, "INSERT INTO visits VALUES (2); COMMIT");
      assertThat(Sql.queryColumn(other, "TABLE visits")).containsExactly("2");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE IF EXISTS missing",
        "RESET application_name",
        "CREATE INDEX ON visits (id)"
      })
  void waiterForATableLockSeesACommitThatIsNotInPlace(String statement) throws Exception {
    assertWaiterSeesVisit(
        () -> connectTo("replica-1"),
        statement,
        "INSERT INTO orders SELECT count(*) FROM visits RETURNING id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count_visits()",
        "SELECT evaluate_query('SELECT count_' || 'visits()')",
        "SAVEPOINT before_query; SELECT count(*) FROM visits; ROLLBACK TO before_query"
      })
  void waiterThatReleasesItsTableLockSeesACommitThatIsNotInPlace(String query) throws Exception {
    cluster.execute(
        """
        CREATE FUNCTION count_visits() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE visit_count int;
        BEGIN
          SELECT count(*) INTO visit_count FROM visits;
          RAISE no_data_found;
        EXCEPTION WHEN no_data_found THEN RETURN visit_count;
        END $$
        """,
        """
        CREATE FUNCTION evaluate_query(query text, OUT result int) LANGUAGE plpgsql
        AS 'BEGIN EXECUTE query INTO result; END'
        """);
    try {
      // With lazyrep.replica, the statements after a savepoint could not be repeated.
      assertWaiterSeesVisit(cluster::connect, "DROP TABLE IF EXISTS missing", query);
    } finally {
      cluster.execute("DROP FUNCTION count_visits, evaluate_query");
    }
  }

  /** On the old rows, the first query fails. The second leaves no lock either. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 / count(*), now() FROM visits",
        "SELECT count(*), now() FROM visits; COMMIT"
      })
  void waiterThatEndsWithoutLocksSeesACommitThatIsNotInPlace(String query) throws Exception {
    try (Connection connection = connectTo("replica-1")) {
      // Only a query with a cached analysis is sent together with its rollback.
      Sql.execute(connection, "SELECT count(*), now() FROM visits");
    }
    assertWaiterSeesVisit(() -> connectTo("replica-1"), "RESET application_name", query);
  }

  /** The holder runs {@code statement}, and {@code countQuery} waits for its table lock. */
  private void assertWaiterSeesVisit(
      Callable<Connection> connector, String statement, String countQuery) throws Exception {
    try (Connection holder = connector.call();
        Connection waiter = connector.call();
        Connection observer = connectTo("replica-2")) {
      String waiterPid = Sql.queryValue(waiter, "SELECT pg_backend_pid()");
      Sql.execute(holder, "SET application_name = 'holder'");
      Sql.execute(holder, "BEGIN ISOLATION LEVEL READ COMMITTED");
      Sql.execute(holder, "LOCK TABLE visits");
      Sql.execute(holder, statement);
      Sql.execute(holder, "INSERT INTO visits VALUES (1)");
      Sql.execute(waiter, "BEGIN ISOLATION LEVEL READ COMMITTED");
      FutureTask<String> visitCount = new FutureTask<>(() -> queryFirstResult(waiter, countQuery));
      new Thread(visitCount).start();
      cluster.waitUntil("the statement waits for the lock", () -> hasBlocker(observer, waiterPid));

      Sql.execute(holder, "COMMIT");

      assertThat(visitCount.get()).isEqualTo("1");
    }
  }

  private static String queryFirstResult(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        statement.getMoreResults();
      }
      ResultSet rows = statement.getResultSet();
      rows.next();
      return rows.getString(1);
    }
  }

  private static boolean hasBlocker(Connection observer, String pid) {
    try {
      return !"{}".equals(Sql.queryValue(observer, "SELECT pg_blocking_pids(" + pid + ")::text"));
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
  }

  @Test
  void rowOfAnotherReplicaIsNoConflictBeforeItsTableIsWritten() throws SQLException {
    try (Connection writer = connectTo("replica-1");
        Connection other = connectTo("replica-2")) {
      Sql.execute(writer, "BEGIN ISOLATION LEVEL READ COMMITTED");
      Sql.execute(writer, "INSERT INTO visits VALUES (1)");
      Sql.execute(other, "UPDATE events SET sold_count = sold_count + 1");
      Sql.execute(writer, "UPDATE events SET sold_count = sold_count + 1");
      Sql.execute(writer, "COMMIT");

      assertThat(Sql.queryValue(other, "SELECT sold_count FROM events")).isEqualTo("2");
    }
  }

  /** The large transaction waits for the first writer, and the second writer waits for it. */
  @Test
  void largeTransactionCommitsBetweenOtherWritersOfItsRows() throws Exception {
    cluster.execute("INSERT INTO events SELECT id, 0 FROM generate_series(2, 5000) id");
    String increment = "UPDATE events SET sold_count = sold_count + 1";
    try (Connection writer = connectAtReadCommitted();
        Connection job = connectAtReadCommitted()) {
      Sql.execute(writer, "BEGIN; " + increment + " WHERE id = 1");
      Sql.execute(job, "BEGIN; " + increment + " WHERE id = 2");
      Sql.execute(writer, "COMMIT; BEGIN; INSERT INTO events VALUES (0, 0); COMMIT");
      Sql.execute(job, increment + " WHERE id > 0");
      Sql.execute(writer, "BEGIN; " + increment + " WHERE id = 0");
      FutureTask<Void> waiter =
          new FutureTask<>(
              () -> {
                Sql.execute(writer, increment + " WHERE id = 3; COMMIT");
                return null;
              });
      new Thread(waiter).start();
      Sql.execute(job, "COMMIT");
      waiter.get();

      assertThat(Sql.queryValue(job, "SELECT sum(sold_count) FROM events")).isEqualTo("5004");
    }
    cluster.assertReplicasIdentical();
  }

  /** Each transaction has written before the others commit, and then waits for their locks. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "LOCK TABLE events IN SHARE ROW EXCLUSIVE MODE",
        "ANALYZE visits",
        "SELECT set_config('application_name', random()::text, false)",
        "DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); UPDATE events SET id = id; END $$",
        "CREATE TEMPORARY TABLE staged (id int) ON COMMIT DROP",
        "INSERT INTO orders VALUES (txid_current() % 1000000, 1)"
      })
  void concurrentWritersAtReadCommittedAllCommit(String statement) throws Exception {
    Parallel.runThreads(
        4,
        index -> {
          try (Connection connection = connectAtReadCommitted()) {
            for (int round = 0; round < 3; round++) {
              Sql.execute(connection, "BEGIN; INSERT INTO visits VALUES (1)");
              Sql.execute(connection, statement);
              Sql.execute(connection, "UPDATE events SET sold_count = sold_count + 1");
              Sql.execute(connection, "COMMIT");
            }
          }
        });

    try (Connection connection = cluster.connect()) {
      assertThat(Sql.queryValue(connection, "SELECT sold_count FROM events")).isEqualTo("12");
    }
  }

  /** All rows have one conflict key, and a generated id prevents a replay. */
  @Test
  void exclusionConstraintRejectsOnlyOverlapsAtReadCommitted() throws Exception {
    cluster.execute(
        "DROP TABLE IF EXISTS bookings",
        "CREATE TABLE bookings (id serial, during int4range, EXCLUDE USING gist (during WITH &&))");
    String insertion = "INSERT INTO bookings (during) VALUES ('[%1$d,%1$d]') RETURNING id";
    Parallel.runThreads(
        4,
        index -> {
          try (Connection connection = connectAtReadCommitted()) {
            for (int round = 0; round < 10; round++) {
              Sql.execute(connection, "BEGIN");
              Sql.queryValue(connection, insertion.formatted(10 * index + round));
              Sql.execute(connection, "COMMIT");
            }
            Sql.assertFails(connection, insertion.formatted(10 * index), "23P01");
          }
        });

    try (Connection connection = cluster.connect()) {
      assertThat(Sql.queryValue(connection, "SELECT count(*) FROM bookings")).isEqualTo("40");
    }
  }

  @Test
  void commandsOutsideTransactionsWorkWithADefaultOfReadCommitted() throws SQLException {
    try (Connection connection = connectAtReadCommitted()) {
      Sql.execute(connection, "CREATE INDEX CONCURRENTLY orders_index ON orders (event_id)");
      Sql.execute(connection, "VACUUM orders");

      assertThat(Sql.queryColumn(connection, "SELECT indexname FROM pg_indexes"))
          .contains("orders_index");
    }
  }

  @Test
  void copyCapturesNoRowThatOthersInsertMeanwhile() throws SQLException {
    try (Connection loader = connectAtReadCommitted();
        Connection other = connectAtReadCommitted()) {
      CopyIn copy = loader.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY visits FROM STDIN");
      copy.writeToCopy(new byte[] {'1', '\n'}, 0, 2);
      Sql.execute(other, "INSERT INTO visits VALUES (2)");
      assertThat(Sql.queryColumn(other, "TABLE visits")).containsExactly("2");
      copy.endCopy();

      assertThat(Sql.queryColumn(other, "TABLE visits")).containsExactlyInAnyOrder("1", "2");
    }
    cluster.assertReplicasIdentical();
  }

  @Test
  void historyIsValidWhileTheHomeIsKilledAndPaused() throws Exception {
    FaultHistory.checkHistory(
        cluster,
        () -> {
          String homeId = waitForHome();
          cluster.restart(homeId);
          cluster.waitUntilUp();
          homeId = waitForHome();
          cluster.pause(homeId);
          String successorId = homeId.equals("replica-1") ? "replica-2" : "replica-1";
          double commitCount = countCommitsInPlace(successorId);
          cluster.waitUntil(
              "the home has moved", () -> countCommitsInPlace(successorId) > commitCount + 20);
          cluster.resume(homeId);
        });
  }

  /** Returns the first replica that commits 50 further transactions in place. */
  private String waitForHome() {
    double firstCount = countCommitsInPlace("replica-1");
    double secondCount = countCommitsInPlace("replica-2");
    cluster.waitUntil(
        "a replica commits in place",
        () ->
            countCommitsInPlace("replica-1") > firstCount + 50
                || countCommitsInPlace("replica-2") > secondCount + 50);
    return countCommitsInPlace("replica-1") > firstCount + 50 ? "replica-1" : "replica-2";
  }

  private double countCommitsInPlace(String replicaId) {
    return cluster
        .fetchHttp(replicaId, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith("lazyrep_postgres_commits_in_place_total"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private Connection connectAtReadCommitted() throws SQLException {
    Connection connection = cluster.connect();
    Sql.execute(connection, "SET default_transaction_isolation = 'read committed'");
    return connection;
  }

  private Connection connectTo(String replicaId) throws SQLException {
    Connection connection = cluster.connect();
    Sql.execute(connection, "SET lazyrep.replica = '" + replicaId + "'");
    return connection;
  }
}
