package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** State that lasts as long as its session, whichever backends run the session's transactions. */
class SessionLifetimeStateTest {
  private static final List<String> REPLICA_IDS = List.of("replica-1", "replica-2");

  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  @Test
  void keepsTheDefaultsOfItsLogin() throws SQLException {
    String query =
        "SELECT concat_ws(' ', current_setting('work_mem'),"
            + " current_setting('transaction_read_only'), (SELECT origin FROM places))";
    CLUSTER
        .get()
        .execute(
            "CREATE SCHEMA other",
            "CREATE TABLE places AS SELECT 'public' AS origin",
            "CREATE TABLE other.places AS SELECT 'other' AS origin");
    try (Connection first = CLUSTER.get().connect()) {
      String original = Sql.queryValue(first, query);
      Sql.execute(first, "ALTER DATABASE lazyrep SET work_mem = '7MB'");
      Sql.execute(first, "ALTER ROLE lazyrep SET work_mem = '9MB'");
      Sql.execute(first, "ALTER ROLE lazyrep SET search_path = other");
      Sql.execute(first, "ALTER ROLE lazyrep SET default_transaction_read_only = on");
      try (Connection second = CLUSTER.get().connect()) {
        assertOnEveryReplica(first, query, original);
        assertOnEveryReplica(second, query, "9MB on other");
        Sql.execute(first, "ALTER ROLE lazyrep RESET ALL; ALTER DATABASE lazyrep RESET work_mem");
        assertOnEveryReplica(second, query, "9MB on other");
        Sql.execute(second, "SET work_mem = '1MB'; RESET work_mem");
        assertOnEveryReplica(second, query, "9MB on other");
        Sql.execute(second, "DISCARD ALL");
        assertOnEveryReplica(second, query, "9MB on other");
      }
      try (Connection third = CLUSTER.get().connect()) {
        assertOnEveryReplica(third, query, original);
      }
    }
  }

  @Test
  void keepsCustomSettingsDefined() throws SQLException {
    String query = "SELECT current_setting('app.tenant', true)";
    for (String script :
        List.of(
            "SET app.tenant = '7'|RESET ALL",
            "SET app.tenant = '7'|DISCARD ALL",
            "BEGIN|SET app.tenant = '7'|ROLLBACK",
            "BEGIN|SET LOCAL app.tenant = '7'|COMMIT",
            "SELECT set_config('app.tenant', '7', true)")) {
      try (Connection connection = CLUSTER.get().connect()) {
        assertOnEveryReplica(connection, query, null);
        for (String sql : script.split("\\|", -1)) {
          Sql.execute(connection, sql);
        }
        assertOnEveryReplica(connection, query, "");
      }
    }
  }

  @Test
  void neverRepeatsTheMoveOfAHeldCursor() throws Exception {
    TestCluster cluster = CLUSTER.get();
    cluster.execute(
        "CREATE TABLE totals (id int PRIMARY KEY, amount int)", "INSERT INTO totals VALUES (1, 0)");
    try (Connection reader = cluster.connect();
        Connection writer = cluster.connect()) {
      Sql.execute(reader, "SET lazyrep.replica = 'replica-1'");
      Sql.execute(writer, "SET lazyrep.replica = 'replica-2'");
      Sql.execute(reader, "DECLARE jobs CURSOR WITH HOLD FOR SELECT generate_series(1, 100)");
      String script = "MOVE jobs; SELECT pg_sleep(0.2); UPDATE totals SET amount = 0";
      CompletableFuture<Void> loser =
          CompletableFuture.runAsync(() -> Sql.assertFails(reader, script, "40001"));
      while (!loser.isDone()) {
        Sql.execute(writer, "UPDATE totals SET amount = amount + 1");
      }
      loser.get();
      assertThat(Sql.queryValue(reader, "FETCH jobs")).isEqualTo("2");
    }
  }

  private static void assertOnEveryReplica(Connection connection, String query, String expected)
      throws SQLException {
    for (String replicaId : REPLICA_IDS) {
      Sql.execute(connection, "SET lazyrep.replica = '" + replicaId + "'");
      assertThat(Sql.queryValue(connection, query)).as(replicaId).isEqualTo(expected);
    }
  }
}
