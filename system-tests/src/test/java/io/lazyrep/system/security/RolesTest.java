package io.lazyrep.system.security;

import static io.lazyrep.system.support.Sql.assertFails;
import static io.lazyrep.system.support.Sql.execute;
import static io.lazyrep.system.support.Sql.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;

/** Logins, the identity of open sessions, and the checks of privileges. */
class RolesTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.replicas(2).certifiers(1).dispatchers(2));

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);

  private Connection connectAs(String user) throws SQLException {
    return connectAs(user, 1);
  }

  private Connection connectAs(String user, int dispatcherNumber) throws SQLException {
    return DriverManager.getConnection(cluster.getJdbcUrl(dispatcherNumber), user, "secret");
  }

  private String findLoginState(String user, int dispatcherNumber) {
    try (Connection connection = connectAs(user, dispatcherNumber)) {
      return queryValue(connection, "SELECT '00000'");
    } catch (SQLException exception) {
      return exception.getSQLState();
    }
  }

  @Test
  void passwordExpiresAfterALogin() throws SQLException {
    try (Connection owner = cluster.connect()) {
      String expiryTime = queryValue(owner, "SELECT quote_literal(now() + interval '20 s')");
      execute(owner, "CREATE USER contractor PASSWORD 'secret' VALID UNTIL " + expiryTime);
      assertThat(findLoginState("contractor", 1)).isEqualTo("00000");
      execute(owner, "SELECT pg_sleep_until(" + expiryTime + ")");
    }
    // Each event loop of the dispatcher has its own cache.
    for (int loginCount = 0; loginCount < 40; loginCount++) {
      assertThat(findLoginState("contractor", 1)).isEqualTo("28P01");
    }
  }

  @Test
  void onlyTheOwnerGrantsBypassRls() throws SQLException {
    cluster.execute(
        "CREATE TABLE hidden_sales AS SELECT 1 AS id",
        "ALTER TABLE hidden_sales ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
        "CREATE ROLE bypassrls",
        "CREATE USER \"Exporter\" WITH BYPASSRLS PASSWORD 'secret' IN ROLE bypassrls",
        "CREATE USER recruiter CREATEROLE NOBYPASSRLS PASSWORD 'secret' IN ROLE bypassrls",
        "GRANT SELECT ON hidden_sales TO bypassrls");
    String query = "SELECT count(*) FROM hidden_sales";
    try (Connection owner = cluster.connect();
        Connection exporter = connectAs("Exporter");
        Connection recruiter = connectAs("recruiter")) {
      for (String replicaId : List.of("replica-1", "replica-2")) {
        execute(exporter, "SET lazyrep.replica = '" + replicaId + "'");
        assertThat(queryValue(exporter, query)).isEqualTo("1");
      }
      assertFails(recruiter, "CREATE ROLE intruder BYPASSRLS", "42501");
      assertFails(recruiter, "ALTER ROLE CURRENT_USER BYPASSRLS", "42501");
      assertFails(owner, "ALTER ROLE lazyrep_agent NOBYPASSRLS", "42501");
      assertThat(queryValue(owner, "SELECT to_regrole('intruder') IS NULL")).isEqualTo("t");
      assertThat(queryValue(recruiter, query)).isEqualTo("0");

      execute(owner, "BEGIN; ALTER ROLE CURRENT_USER BYPASSRLS");
      assertThat(queryValue(owner, query)).isEqualTo("1");
      execute(owner, "ROLLBACK");
      assertThat(queryValue(owner, query)).isEqualTo("0");
      execute(owner, "ALTER ROLE \"Exporter\" NOBYPASSRLS");
      assertThat(queryValue(exporter, query)).isEqualTo("0");
    }
    cluster.assertReplicasIdentical();
  }

  @Test
  void refusesALoginAfterRevokeConnect() throws SQLException {
    for (String user : List.of("team_lead", "direct", "cascaded")) {
      cluster.execute("CREATE USER " + user + " PASSWORD 'secret'");
    }
    cluster.execute(
        "REVOKE CONNECT ON DATABASE lazyrep FROM PUBLIC",
        "GRANT CONNECT ON DATABASE lazyrep TO team_lead WITH GRANT OPTION");
    try (Connection grantor = connectAs("team_lead")) {
      execute(grantor, "GRANT CONNECT ON DATABASE lazyrep TO direct, cascaded");
      assertThat(findLoginState("direct", 2)).isEqualTo("00000");
      execute(grantor, "REVOKE CONNECT ON DATABASE lazyrep FROM direct");
      assertThat(findLoginState("direct", 2)).isEqualTo("28P01");
      assertThat(findLoginState("cascaded", 2)).isEqualTo("00000");
      cluster.execute("REVOKE CONNECT ON DATABASE lazyrep FROM team_lead CASCADE");
      assertThat(findLoginState("cascaded", 2)).isEqualTo("28P01");
    } finally {
      cluster.execute("GRANT CONNECT ON DATABASE lazyrep TO PUBLIC");
    }
  }

  @Test
  void sessionNeverBecomesANewRoleWithItsName() throws SQLException {
    cluster.execute(
        "CREATE USER dropped PASSWORD 'secret'; CREATE USER renamed PASSWORD 'secret'",
        "CREATE TABLE payments (id int)");
    try (Connection dropped = connectAs("dropped", 2);
        Connection renamed = connectAs("renamed", 2)) {
      String processId = queryValue(renamed, "SELECT pg_backend_pid()");
      cluster.execute(
          "DROP ROLE dropped; ALTER ROLE renamed RENAME TO retired",
          "CREATE USER dropped; CREATE USER renamed PASSWORD 'secret'; GRANT SELECT ON payments TO dropped, renamed");
      try (Connection successor = connectAs("renamed", 2)) {
        execute(successor, "SELECT * FROM payments");
        assertFails(successor, "SELECT pg_terminate_backend(" + processId + ")", "42501");
        assertThat(
                queryValue(
                    successor,
                    "SELECT usename || query FROM pg_stat_activity WHERE pid = " + processId))
            .isEqualTo("retired<insufficient privilege>");
      }
      assertFails(dropped, "SELECT * FROM payments", "28000");
      assertFails(renamed, "SELECT * FROM payments", "42501");
      for (String replicaId : List.of("replica-1", "replica-2")) {
        execute(renamed, "SET lazyrep.replica = '" + replicaId + "'");
        assertThat(queryValue(renamed, "SELECT session_user")).isEqualTo("retired");
      }
    }
  }

  @Test
  void sessionResetsARoleThatItHasLost() throws SQLException {
    cluster.execute("CREATE ROLE tenant", "CREATE USER visitor PASSWORD 'secret' IN ROLE tenant");
    try (Connection connection = connectAs("visitor")) {
      execute(connection, "SET ROLE tenant");
      cluster.execute("REVOKE tenant FROM visitor");
      execute(connection, "RESET ROLE");
      assertThat(queryValue(connection, "SELECT current_user")).isEqualTo("visitor");
    }
  }

  @Test
  void connectionLimitCountsTheSessionsOfAllDispatchers() throws SQLException {
    cluster.execute(
        "CREATE USER limited PASSWORD 'secret' CONNECTION LIMIT 2", "ALTER ROLE limited NOINHERIT");
    try (Connection first = connectAs("limited", 1)) {
      assertThat(
              queryValue(first, "SELECT rolconnlimit FROM pg_roles WHERE rolname = current_user"))
          .isEqualTo("2");
      // A backend with a custom parameter serves no other session, so the pool grows.
      for (int index = 0; index < 6; index++) {
        try (Connection second = connectAs("limited", 2)) {
          execute(second, "SET app.job_" + index + " = 'on'");
          execute(second, "SELECT random()");
          assertThat(findLoginState("limited", 1 + index % 2)).isEqualTo("53300");
        }
        while (!queryValue(first, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'limited'")
            .equals("1")) {
          execute(first, "SELECT pg_sleep(0.05)");
        }
      }
    }
    cluster.execute("ALTER ROLE limited CONNECTION LIMIT 0");
    assertThat(findLoginState("limited", 1)).isEqualTo("53300");
  }

  @Test
  void sessionLeavesItsDefaultRole() throws SQLException {
    cluster.execute("CREATE ROLE manager", "CREATE USER clerk PASSWORD 'secret' IN ROLE manager");
    try (Connection connection = connectAs("clerk")) {
      execute(connection, "ALTER ROLE clerk SET role = manager");
    }
    try (Connection connection = connectAs("clerk")) {
      execute(connection, "SET ROLE NONE");
      assertThat(queryValue(connection, "SELECT current_user")).isEqualTo("clerk");
      execute(connection, "RESET ALL");
      assertThat(queryValue(connection, "SELECT current_user")).isEqualTo("clerk");
      execute(connection, "RESET ROLE");
      assertThat(queryValue(connection, "SELECT current_user")).isEqualTo("manager");
    }
  }

  @Test
  void readOnlyTransactionNotifies() throws SQLException {
    try (Connection listener = cluster.connect(2);
        Connection sender = cluster.connect()) {
      execute(listener, "LISTEN changes");
      execute(sender, "SET default_transaction_read_only = on");
      assertFails(sender, "NOTIFY changes, 'refused'; RESET ALL", "0A000");
      execute(sender, "NOTIFY changes, 'first'");
      execute(
          sender, "BEGIN ISOLATION LEVEL READ COMMITTED; NOTIFY changes, 'second'; SAVEPOINT s");
      execute(
          sender,
          "NOTIFY changes, 'undone'; ROLLBACK TO s; SELECT pg_notify('changes', 'é'); COMMIT");
      assertThat(receivePayloads(listener, "é")).containsExactly("first", "second", "é");
    }
  }

  @Test
  void notificationsOfAReadOnlySubtransactionKeepTheirOrder() throws SQLException {
    try (Connection listener = cluster.connect(2);
        Connection sender = cluster.connect()) {
      execute(listener, "LISTEN numbers");
      execute(
          sender,
          """
          BEGIN; NOTIFY numbers, '0'; SAVEPOINT s; SET TRANSACTION READ ONLY;
          SELECT count(pg_notify('numbers', n::text)) FROM generate_series(1, 1000) n;
          SAVEPOINT undone;
          SELECT count(pg_notify('numbers', n::text)) FROM generate_series(-100, -1) n;
          ROLLBACK TO undone; RELEASE s; NOTIFY numbers, '1001'; COMMIT""");
      assertThat(receivePayloads(listener, "1001"))
          .isEqualTo(IntStream.rangeClosed(0, 1001).mapToObj(Integer::toString).toList());
    }
  }

  private static List<String> receivePayloads(Connection listener, String lastPayload)
      throws SQLException {
    List<String> payloads = new ArrayList<>();
    for (int attempt = 0; attempt < 30 && !payloads.contains(lastPayload); attempt++) {
      for (PGNotification received : listener.unwrap(PGConnection.class).getNotifications(1000)) {
        payloads.add(received.getParameter());
      }
    }
    return payloads;
  }

  @Test
  void readOnlyTransactionDrawsOnlyFromATemporarySequence() throws SQLException {
    cluster.execute("CREATE SEQUENCE shared");
    try (Connection connection = cluster.connect()) {
      execute(connection, "CREATE TEMP SEQUENCE own; SET default_transaction_read_only = on");
      assertThat(
              queryValue(
                  connection,
                  "SELECT concat(setval('own', 4), currval('own'), nextval('own'), lastval())"))
          .isEqualTo("4455");
      assertFails(connection, "SELECT nextval('shared')", "25006");
    }
  }

  @Test
  void lastValuesOfASequenceNeedAPrivilege() throws SQLException {
    cluster.execute(
        "CREATE USER drawer PASSWORD 'secret'; CREATE SEQUENCE ids; GRANT USAGE ON ids TO drawer");
    try (Connection connection = connectAs("drawer")) {
      assertThat(queryValue(connection, "SELECT concat(nextval('ids'), currval('ids'), lastval())"))
          .isEqualTo("111");
      cluster.execute("REVOKE USAGE ON ids FROM drawer");
      assertFails(connection, "SELECT currval('ids')", "42501");
      assertFails(connection, "SELECT lastval()", "42501");
    }
  }

  @Test
  void largeIndexedValueNeedsNoTemporaryPrivilege() throws SQLException {
    cluster.execute(
        "CREATE USER crawler PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO crawler",
        "REVOKE TEMP ON DATABASE lazyrep FROM PUBLIC");
    try (Connection connection = connectAs("crawler")) {
      execute(connection, "CREATE TABLE pages (url text PRIMARY KEY)");
      execute(connection, "INSERT INTO pages VALUES (repeat('x', 2100))");
      assertThat(queryValue(connection, "SELECT length(url) FROM pages")).isEqualTo("2100");
    }
  }
}
