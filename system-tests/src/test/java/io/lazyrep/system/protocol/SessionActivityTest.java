package io.lazyrep.system.protocol;

import static io.lazyrep.system.support.Sql.assertFails;
import static io.lazyrep.system.support.Sql.execute;
import static io.lazyrep.system.support.Sql.queryColumn;
import static io.lazyrep.system.support.Sql.queryValue;
import static io.lazyrep.system.support.Sql.startStatement;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.TestCluster;
import java.io.DataOutputStream;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutorBase;

/** A session of one dispatcher sees and signals those of another. */
class SessionActivityTest {
  @RegisterExtension static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder);

  private static final int CANCEL_REQUEST_CODE = 80_877_102;

  private TestCluster cluster;
  private Connection operator;
  private Connection client;
  private int clientId;

  @BeforeEach
  void connect() throws SQLException {
    cluster = CLUSTERS.get(EngineKind.POSTGRES);
    operator = cluster.connect(1);
    client = cluster.connect(2);
    clientId = client.unwrap(PGConnection.class).getBackendPID();
    execute(operator, "SET lazyrep.replica = 'replica-1'");
  }

  @AfterEach
  void disconnect() throws SQLException {
    operator.close();
    client.close();
  }

  @Test
  void keepsProcessIdOnEveryReplicaAndInEveryKindOfCode() throws SQLException {
    execute(
        client,
        """
        CREATE TABLE audit (pid int DEFAULT pg_backend_pid());
        CREATE VIEW own_id AS SELECT pg_backend_pid();
        CREATE FUNCTION get_id() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN pg_backend_pid(); END'""");
    for (String replicaId : new String[] {"replica-1", "replica-2"}) {
      execute(client, "SET lazyrep.replica = '" + replicaId + "'");
      for (String query :
          new String[] {
            "SELECT pg_backend_pid()",
            "SELECT * FROM pg_backend_pid()",
            "TABLE own_id",
            "SELECT get_id()",
            "INSERT INTO audit DEFAULT VALUES RETURNING pid",
            "SELECT pid FROM pg_locks WHERE relation = 'pg_locks'::regclass AND pid = pg_backend_pid()",
            "SELECT pid FROM pg_stat_ssl WHERE pid = pg_backend_pid() AND NOT ssl"
          }) {
        assertThat(queryValue(client, query)).as(query).isEqualTo(Integer.toString(clientId));
      }
    }
    execute(client, "ALTER TABLE audit ADD added_by int DEFAULT pg_backend_pid()");
    assertThat(queryColumn(operator, "SELECT DISTINCT added_by FROM audit"))
        .containsExactly(Integer.toString(clientId));
    execute(operator, "LISTEN news");
    execute(client, "NOTIFY news");
    assertThat(operator.unwrap(PGConnection.class).getNotifications(30_000)[0].getPID())
        .isEqualTo(clientId);
    cluster.assertReplicasIdentical();
  }

  @Test
  void showsClientStateAndQuery() throws SQLException {
    execute(client, "SET application_name = 'checkout'");
    assertThat(
            describeClient(
                "usename, datname, application_name, host(client_addr), state, wait_event, xact_start IS NULL"))
        .isEqualTo("lazyrep|lazyrep|checkout|127.0.0.1|idle|ClientRead|t");
    String query = "SELECT 'é \"\\ 🎫'";
    execute(client, "BEGIN");
    execute(client, query);
    assertThat(describeClient("state, query, backend_start < xact_start, xact_start < query_start"))
        .isEqualTo("idle in transaction|" + query + "|t|t");
    assertFails(client, "SELECT 1 / 0 -- " + "é".repeat(1000), "22012");
    assertThat(describeClient("state, octet_length(query) < 1030"))
        .isEqualTo("idle in transaction (aborted)|t");
  }

  @Test
  void findsAndTerminatesForgottenTransaction() throws Exception {
    execute(client, "CREATE TABLE seats AS SELECT 1 AS id, 0 AS holder");
    execute(client, "SET lazyrep.replica = 'replica-2'");
    execute(client, "BEGIN; UPDATE seats SET holder = 1");
    try (Connection waiter = cluster.connect(1)) {
      execute(waiter, "SET lazyrep.replica = 'replica-2'; SET application_name = 'waiter'");
      CompletableFuture<String> update = startStatement(waiter, "UPDATE seats SET holder = 2");
      String waits = "FROM pg_stat_activity WHERE application_name = 'waiter'";
      waitForValue(
          "SELECT concat(wait_event_type, pg_blocking_pids(pid)) " + waits,
          "Lock{" + clientId + "}");
      execute(operator, "BEGIN READ ONLY");
      assertThat(
              queryColumn(
                  operator,
                  "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity"
                      + " WHERE state = 'idle in transaction' AND pid <> pg_backend_pid()"))
          .containsExactly("t");
      execute(operator, "COMMIT");
      assertThat(update).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("");
    }
    assertFails(client, "COMMIT", "57P01");
    assertThat(queryValue(operator, "SELECT holder FROM seats")).isEqualTo("2");
    assertThat(queryValue(operator, "SELECT pg_terminate_backend(" + clientId + ")"))
        .isEqualTo("f");
  }

  @Test
  void showsAndEndsWaitForAdvisoryLock() throws Exception {
    execute(operator, "SELECT pg_advisory_lock(-1, 7)");
    CompletableFuture<String> wait = startStatement(client, "SELECT pg_advisory_lock(-1, 7)");
    waitForValue("SELECT wait_event FROM pg_stat_activity WHERE pid = " + clientId, "advisory");
    assertThat(describeClient("pg_blocking_pids(pid) = ARRAY[pg_backend_pid()]")).isEqualTo("t");
    assertThat(
            queryColumn(
                operator,
                "SELECT concat_ws(' ', classid, objid, objsubid, mode, granted, state) FROM pg_locks"
                    + " JOIN pg_stat_activity USING (pid) WHERE locktype = 'advisory' ORDER BY granted"))
        .containsExactly(
            "4294967295 7 2 ExclusiveLock f active", "4294967295 7 2 ExclusiveLock t active");
    execute(operator, "SELECT pg_terminate_backend(" + clientId + ")");
    assertThat(wait).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("57P01");
  }

  @Test
  void cancelsStatementByFunctionOrThroughAnotherDispatcher() throws Exception {
    CompletableFuture<String> sleep = startSleep();
    assertThat(queryValue(operator, "SELECT pg_cancel_backend(" + clientId + ")")).isEqualTo("t");
    assertThat(sleep).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("57014");

    sleep = startSleep();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getSqlPort(1))) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(4 * Integer.BYTES);
      output.writeInt(CANCEL_REQUEST_CODE);
      output.writeInt(clientId);
      output.write(readCancelSecret(client));
      assertThat(sleep).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("57014");
    }
    assertFails(client, "SELECT pg_cancel_backend(pg_backend_pid()), pg_sleep(60)", "57014");
    assertFails(client, "SELECT pg_terminate_backend(pg_backend_pid())", "57P01");
  }

  @Test
  void requiresPrivilegesOfTheSessionsRole() throws SQLException {
    execute(operator, "CREATE ROLE visitor LOGIN PASSWORD 'visitor'");
    String query = "SELECT concat(usename, query, state) FROM pg_stat_activity WHERE pid = ";
    try (Connection visitor =
        DriverManager.getConnection(cluster.getJdbcUrl(2), "visitor", "visitor")) {
      assertThat(queryValue(visitor, query + clientId))
          .isEqualTo("lazyrep<insufficient privilege>");
      assertFails(visitor, "SELECT pg_cancel_backend(" + clientId + ")", "42501");
      assertFails(visitor, "SELECT pg_terminate_backend(" + clientId + ")", "42501");
      assertFails(visitor, "SELECT lazyrep_internal.call_dispatchers(NULL, 'list')", "42501");
      assertFails(visitor, "TABLE lazyrep_internal.view_key", "42501");
      execute(
          operator,
          "CREATE FUNCTION cancel_session(int) RETURNS boolean SECURITY DEFINER RETURN pg_cancel_backend($1)");
      assertThat(queryValue(visitor, "SELECT cancel_session(" + clientId + ")")).isEqualTo("t");

      String visitorId = queryValue(visitor, "SELECT pg_backend_pid()");
      assertFails(operator, "SELECT pg_terminate_backend(" + visitorId + ")", "42501");
      execute(operator, "GRANT visitor TO CURRENT_USER");
      assertThat(queryValue(operator, query + visitorId))
          .isEqualTo("visitorSELECT pg_backend_pid()idle");
      assertThat(queryValue(operator, "SELECT pg_terminate_backend(" + visitorId + ")"))
          .isEqualTo("t");
    }
  }

  @Test
  void endsSessionsAtTheirIdleTimeouts() throws SQLException {
    String count = "SELECT count(*) FROM pg_stat_activity WHERE pid = ";
    execute(
        client,
        "BEGIN; SELECT pg_advisory_xact_lock(5); SET LOCAL idle_in_transaction_session_timeout = 50");
    execute(operator, "SELECT pg_advisory_xact_lock(5)");
    assertFails(client, "COMMIT", "25P03");
    try (Connection idle = cluster.connect(2)) {
      String idleId = queryValue(idle, "SELECT pg_backend_pid()");
      execute(idle, "SET idle_session_timeout = 50");
      waitForValue(count + idleId, "0");
      assertFails(idle, "SELECT 1", "57P05");
    }
  }

  @Test
  void storesUnloggedRelationsAsOrdinaryOnes() throws SQLException {
    execute(
        client,
        """
        CREATE UNLOGGED TABLE peers (id serial PRIMARY KEY, unlogged int);
        CREATE UNLOGGED SEQUENCE peer_numbers;
        DO $$BEGIN CREATE UNLOGGED TABLE peer_copies AS SELECT 1 AS id; END$$;
        ALTER TABLE peers ADD name text, SET UNLOGGED;
        INSERT INTO peers DEFAULT VALUES""");
    assertThat(
            queryColumn(
                operator, "SELECT DISTINCT relpersistence FROM pg_class WHERE relname ~ '^peer'"))
        .containsExactly("p");
    cluster.assertReplicasIdentical();
  }

  @Test
  void warnsOfDispatcherThatDoesNotReply() throws SQLException {
    String count = "SELECT count(*) FROM pg_stat_activity WHERE pid = " + clientId;
    cluster.pause("dispatcher-2");
    try (Statement statement = operator.createStatement()) {
      statement.execute(count);
      assertThat((Throwable) statement.getWarnings()).hasMessageContaining("dispatcher-2");
    } finally {
      cluster.resume("dispatcher-2");
    }
    waitForValue(count, "1");
  }

  private CompletableFuture<String> startSleep() {
    CompletableFuture<String> sleep = startStatement(client, "SELECT pg_sleep(60)");
    waitForValue("SELECT wait_event FROM pg_stat_activity WHERE pid = " + clientId, "PgSleep");
    return sleep;
  }

  private String describeClient(String columns) throws SQLException {
    return queryValue(
        operator,
        "SELECT concat_ws('|', %s) FROM pg_stat_activity WHERE pid = %d"
            .formatted(columns, clientId));
  }

  private void waitForValue(String query, String expected) {
    cluster.waitUntil(
        query + " gives " + expected,
        () -> {
          try {
            return queryColumn(operator, query).contains(expected);
          } catch (SQLException exception) {
            throw new IllegalStateException(exception);
          }
        });
  }

  private static byte[] readCancelSecret(Connection connection) throws Exception {
    Field field = QueryExecutorBase.class.getDeclaredField("cancelKey");
    field.setAccessible(true);
    return (byte[]) field.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
  }
}
