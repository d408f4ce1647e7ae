package io.lazyrep.system.protocol;

import static io.lazyrep.system.support.Sql.assertFails;
import static io.lazyrep.system.support.Sql.execute;
import static io.lazyrep.system.support.Sql.queryColumn;
import static io.lazyrep.system.support.Sql.queryValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;

/** Session state and protocol features of PostgreSQL replicas, as real clients use them. */
class PostgresSessionTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.replicas(2).certifiers(1));

  private static final List<String> REPLICAS = List.of("replica-1", "replica-2");

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);

  private static void useReplica(Connection connection, String replicaId) throws SQLException {
    execute(connection, "SET lazyrep.replica = '" + replicaId + "'");
  }

  @Test
  void sessionStateFollowsItsClientAndReachesNoOther() throws SQLException {
    String show =
        "SELECT concat(current_setting('TimeZone') = 'Asia/Tokyo', current_setting('app.tenant', true))";
    try (Connection configured = cluster.connect();
        Connection other = cluster.connect()) {
      execute(
          configured, "SET TIME ZONE 'Asia/Tokyo'; SELECT set_config('app.tenant', '7', false)");
      execute(configured, "PREPARE increment (int) AS SELECT $1 + 1");
      for (String replicaId : REPLICAS) {
        useReplica(configured, replicaId);
        useReplica(other, replicaId);
        assertThat(queryValue(configured, show)).isEqualTo("t7");
        assertThat(queryValue(configured, "EXECUTE increment (1)")).isEqualTo("2");
        assertThat(queryValue(other, show)).isEqualTo("f");
        assertFails(other, "EXECUTE increment (1)", "26000");
      }
      execute(configured, "DISCARD ALL");
      assertThat(queryValue(configured, show)).isEqualTo("f");
      assertFails(configured, "EXECUTE increment (1)", "26000");
    }
  }

  @Test
  void objectIdsStayValidWithinASession() throws SQLException {
    try (Connection connection = cluster.connect()) {
      // Temporary objects advance the id counter of one replica only.
      execute(connection, "CREATE TEMP TABLE skew (id int PRIMARY KEY, note text)");
    }
    cluster.execute("CREATE TYPE mood AS ENUM ('calm')", "CREATE TABLE described (value mood)");
    for (int round = 0; round < 4; round++) {
      ProgramResult described = cluster.runProgram("psql", "-X", "-c", "\\d described");
      assertThat(described.stdout()).as(described.stderr()).contains("value", "mood");
      try (Connection connection = cluster.connect();
          Statement statement = connection.createStatement();
          ResultSet rows = statement.executeQuery("TABLE described")) {
        assertThat(rows.getMetaData().getColumnTypeName(1)).isEqualTo("mood");
      }
    }
  }

  @Test
  void temporaryAndReplicatedWritesCommitTogetherUnderLoad() throws Exception {
    cluster.execute("CREATE TABLE imported (id int PRIMARY KEY)");
    CompletableFuture<Void> otherWriter =
        CompletableFuture.runAsync(
            () -> {
              try (Connection connection = cluster.connect()) {
                for (int id = 1; id <= 100; id++) {
                  execute(connection, "INSERT INTO imported VALUES (" + -id + ")");
                }
              } catch (SQLException exception) {
                throw new CompletionException(exception);
              }
            });
    try (Connection connection = cluster.connect()) {
      connection.setAutoCommit(false);
      execute(connection, "CREATE TEMP TABLE staging (id int)");
      for (int id = 1; id <= 30; id++) {
        execute(connection, "INSERT INTO staging VALUES (" + id + ")");
        execute(connection, "INSERT INTO imported SELECT max(id) FROM staging");
        connection.commit();
      }
      otherWriter.get();
      assertThat(
              queryColumn(
                  connection,
                  "SELECT count(*) FROM staging UNION ALL SELECT count(*) FROM imported"))
          .containsExactly("30", "130");
    }
    cluster.assertReplicasIdentical();
  }

  @Test
  void losingTransactionLeavesTemporaryTablesUnchanged() throws SQLException {
    cluster.execute("CREATE TABLE raced (id int PRIMARY KEY)");
    try (Connection loser = cluster.connect();
        Connection winner = cluster.connect()) {
      useReplica(loser, "replica-1");
      useReplica(winner, "replica-2");
      execute(loser, "CREATE TEMP TABLE attempts (id int)");
      execute(loser, "BEGIN; INSERT INTO attempts VALUES (1); INSERT INTO raced VALUES (1)");
      execute(winner, "INSERT INTO raced VALUES (1)");
      assertFails(loser, "COMMIT", "40001");
      assertThat(queryValue(loser, "SELECT count(*) FROM attempts")).isEqualTo("0");
    }
  }

  @Test
  void copiesAndStreamsLargeResults() throws Exception {
    cluster.execute("CREATE TABLE lines (id int PRIMARY KEY, body text)");
    String text =
        IntStream.range(0, 20_000)
            .mapToObj(id -> id + "\t" + "x".repeat(200) + "\n")
            .collect(Collectors.joining());
    try (Connection connection = cluster.connect()) {
      var copier = connection.unwrap(PGConnection.class).getCopyAPI();
      assertThatThrownBy(
              () -> copier.copyIn("COPY lines FROM STDIN", new StringReader("bad\n" + text)))
          .hasMessageContaining("invalid input syntax");
      assertThat(copier.copyIn("COPY lines FROM STDIN", new StringReader(text))).isEqualTo(20_000);
      StringWriter copied = new StringWriter();
      copier.copyOut("COPY (TABLE lines ORDER BY id) TO STDOUT", copied);
      assertThat(copied.toString().equals(text)).isTrue();

      connection.setAutoCommit(false);
      try (PreparedStatement select =
          connection.prepareStatement("SELECT id FROM lines ORDER BY id")) {
        select.setFetchSize(1000);
        int rowCount = 0;
        for (ResultSet rows = select.executeQuery(); rows.next(); rowCount++) {
          assertThat(rows.getInt(1)).isEqualTo(rowCount);
        }
        assertThat(rowCount).isEqualTo(20_000);
      }
    }
    cluster.assertReplicasIdentical();
  }

  @Test
  void replicaReturnsAfterItsServerIsKilled() throws SQLException {
    cluster.execute(
        "CREATE TABLE survivors (id int PRIMARY KEY)", "INSERT INTO survivors VALUES (1)");
    long processId = findServerProcessId();
    ProcessHandle.of(processId).orElseThrow().destroyForcibly();
    cluster.execute("INSERT INTO survivors VALUES (2)");
    cluster.waitUntil(
        "the server restarts", () -> !List.of(0L, processId).contains(findServerProcessId()));
    cluster.waitUntilUp();
    try (Connection connection = cluster.connect()) {
      useReplica(connection, "replica-1");
      assertThat(queryValue(connection, "SELECT sum(id) FROM survivors")).isEqualTo("3");
    }
    cluster.assertReplicasIdentical();
  }

  @Test
  void serverEndsWithItsKilledAgent() {
    ProcessHandle server = ProcessHandle.of(findServerProcessId()).orElseThrow();
    cluster.getProcess("replica-1").destroyForcibly();
    cluster.waitUntil("the server exits", () -> server.info().command().isEmpty());
    cluster.startNode("replica-1");
    cluster.waitUntilUp();
  }

  /** Returns 0 while replica-1 has no server. */
  private long findServerProcessId() {
    return cluster
        .getProcess("replica-1")
        .children()
        .filter(child -> child.info().command().orElse("").endsWith("/postgres"))
        .mapToLong(ProcessHandle::pid)
        .findFirst()
        .orElse(0);
  }

  @Test
  void refusesAnotherIsolationLevelAfterTheFirstQuery() throws SQLException {
    try (Connection connection = cluster.connect()) {
      execute(connection, "BEGIN; SELECT count(*) FROM pg_class");
      execute(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
      assertFails(connection, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "25001");
    }
  }

  @Test
  void refusesAModeChangeAfterASavepoint() throws SQLException {
    try (Connection connection = cluster.connect()) {
      execute(connection, "BEGIN; SAVEPOINT a; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
      assertFails(connection, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "25001");
      execute(connection, "ROLLBACK TO a");
      execute(connection, "RELEASE a; SET TRANSACTION ISOLATION LEVEL READ COMMITTED, DEFERRABLE");
      assertThat(queryValue(connection, "SHOW transaction_isolation")).isEqualTo("read committed");
    }
  }

  @Test
  void refusesReadOnlyModeAfterPermanentAndTemporaryWrites() throws SQLException {
    cluster.execute("CREATE TABLE divisors (id int PRIMARY KEY)");
    try (Connection connection = cluster.connect()) {
      execute(connection, "CREATE TEMP TABLE staging AS SELECT 7 AS id");
      execute(connection, "BEGIN; INSERT INTO divisors VALUES (1); INSERT INTO staging VALUES (8)");
      assertFails(connection, "SET TRANSACTION READ ONLY; COMMIT", "0A000");
      assertThat(queryValue(connection, "SELECT count(*) FROM divisors")).isEqualTo("0");
      assertThat(queryValue(connection, "TABLE staging")).isEqualTo("7");
    }
  }

  @Test
  void aHeldCursorKeepsItsPositionAcrossTheCommitOfAWrite() throws SQLException {
    cluster.execute("CREATE TABLE fetches (row_count int)");
    for (int fetchedCount = 0; fetchedCount <= 4; fetchedCount++) {
      try (Connection connection = cluster.connect()) {
        execute(connection, "BEGIN; INSERT INTO fetches VALUES (1)");
        execute(
            connection, "DECLARE numbers CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 3)");
        execute(connection, "MOVE " + fetchedCount + " IN numbers; COMMIT");
        assertThat(Sql.queryColumn(connection, "FETCH ALL FROM numbers"))
            .isEqualTo(List.of("1", "2", "3").subList(Math.min(fetchedCount, 3), 3));
      }
    }
  }

  @Test
  void recoversFromASyntaxErrorInASavepointCommand() throws SQLException {
    try (Connection connection = cluster.connect()) {
      execute(connection, "BEGIN; SELECT count(*) FROM pg_class; SAVEPOINT attempt");
      assertFails(connection, "SAVEPOINT select", "42601");
      execute(connection, "ROLLBACK TO attempt");
      assertThat(queryValue(connection, "SELECT 1")).isEqualTo("1");
    }
  }

  @Test
  void retriesAFailedTableLockAfterAQuery() throws SQLException {
    cluster.execute("CREATE TABLE locked_seats (id int); CREATE TABLE migrations (id int)");
    try (Connection writer = cluster.connect();
        Connection migration = cluster.connect()) {
      useReplica(writer, "replica-1");
      useReplica(migration, "replica-1");
      execute(writer, "BEGIN; INSERT INTO locked_seats VALUES (1)");
      execute(migration, "BEGIN; SELECT count(*) FROM migrations; SAVEPOINT attempt");
      assertFails(migration, "LOCK TABLE locked_seats NOWAIT", "55P03");
      execute(migration, "ROLLBACK TO attempt");
      execute(writer, "COMMIT");
      execute(migration, "LOCK TABLE locked_seats");
      assertThat(queryValue(migration, "TABLE locked_seats")).isEqualTo("1");
      execute(migration, "COMMIT");
    }
  }

  @Test
  void idleTimeoutsSpareASessionThatWaitsForALock() throws Exception {
    cluster.execute("CREATE TABLE fenced (id int)");
    try (Connection holder = cluster.connect();
        Connection waiter = cluster.connect();
        Connection blockWaiter = cluster.connect()) {
      execute(holder, "SELECT pg_advisory_lock(71)");
      execute(waiter, "CREATE TEMP TABLE basket AS SELECT 7 AS id");
      execute(blockWaiter, "CREATE TEMP TABLE basket AS SELECT 7 AS id");
      execute(
          blockWaiter, "SET idle_in_transaction_session_timeout = 3000; SET lock_timeout = '1min'");
      execute(holder, "BEGIN; LOCK TABLE fenced");
      var release =
          Sql.startStatement(holder, "SELECT pg_sleep(5); COMMIT; SELECT pg_advisory_unlock(71)");
      var block =
          Sql.startStatement(blockWaiter, "BEGIN; SAVEPOINT first; LOCK TABLE fenced; COMMIT");
      execute(waiter, "SET idle_session_timeout = 3000");
      execute(waiter, "SELECT pg_advisory_lock(71)");
      assertThat(queryValue(waiter, "TABLE basket")).isEqualTo("7");
      assertThat(release.get()).isEmpty();
      assertThat(block.get()).isEmpty();
      assertThat(queryValue(blockWaiter, "TABLE basket")).isEqualTo("7");
    }
  }

  @Test
  void anIdleTimeoutFromSetConfigEndsItsTransaction() throws Exception {
    try (Connection connection = cluster.connect()) {
      execute(
          connection,
          "BEGIN; SELECT set_config('idle_in_transaction_session_timeout', '200', true), count(*) FROM pg_class");
      Thread.sleep(2000);
      assertFails(connection, "SELECT count(*) FROM pg_class", "25P03");
    }
  }

  @Test
  void deliversTheNotificationsOfTcnFromEveryReplica() throws SQLException {
    cluster.execute(
        """
        CREATE EXTENSION tcn;
        CREATE TABLE "a""b" (removed int, note text, code text, flag boolean, PRIMARY KEY (flag, code) INCLUDE (note));
        ALTER TABLE "a""b" DROP removed;
        CREATE TRIGGER notify_change AFTER INSERT OR UPDATE OR DELETE ON "a""b"
          FOR EACH ROW EXECUTE FUNCTION triggered_change_notification()
        """);
    try (Connection listener = cluster.connect();
        Connection writer = cluster.connect()) {
      execute(listener, "LISTEN tcn");
      for (String replicaId : REPLICAS) {
        useReplica(writer, replicaId);
        execute(writer, "INSERT INTO \"a\"\"b\" VALUES (NULL, '('',\"\\)', true)");
        execute(writer, "UPDATE \"a\"\"b\" SET code = ''");
        execute(writer, "DELETE FROM \"a\"\"b\"");
        execute(writer, "NOTIFY tcn, 'last'");
        List<String> payloads = new ArrayList<>();
        while (!payloads.contains("last")) {
          PGNotification[] received = listener.unwrap(PGConnection.class).getNotifications(30_000);
          assertThat(received).isNotEmpty();
          Arrays.stream(received).map(PGNotification::getParameter).forEach(payloads::add);
        }
        assertThat(String.join("\n", payloads))
            .isEqualTo(
                """
                "a""b",I,"flag"='t',"code"='('',"\\)'
                "a""b",U,"flag"='t',"code"='('',"\\)'
                "a""b",D,"flag"='t',"code"=''
                last""");
      }
    }
  }

  @Test
  void setConfigAcceptsOnlyTheCurrentIsolationLevel() throws SQLException {
    String sql = "SELECT set_config('transaction_isolation', ";
    try (Connection connection = cluster.connect()) {
      assertFails(connection, sql + "'invalid', true)", "22023");
      execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED");
      assertThat(queryValue(connection, sql + "'READ COMMITTED', true)"))
          .isEqualTo("read committed");
      assertFails(connection, sql + "'repeatable read', true)", "25001");
    }
  }

  @Test
  void aRevertedIdleTimeoutKeepsTheSession() throws Exception {
    String assignment = "SET LOCAL idle_in_transaction_session_timeout = 200; ";
    try (Connection overridden = cluster.connect();
        Connection failed = cluster.connect()) {
      execute(
          overridden,
          "BEGIN; "
              + assignment
              + "SELECT set_config('idle_in_transaction_session_timeout', '0', true)");
      assertFails(failed, "BEGIN; SAVEPOINT attempt; " + assignment + "SELECT 1 / 0", "22012");
      Thread.sleep(1000);
      execute(overridden, "COMMIT");
      execute(failed, "ROLLBACK");
    }
  }
}
