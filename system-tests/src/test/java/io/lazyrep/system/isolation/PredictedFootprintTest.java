package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** User code at READ COMMITTED leases the tables that it can reach, and no others. */
class PredictedFootprintTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS = new SharedClusters(PredictedFootprintTest::configure);

  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED";
  private static final String SELL = "UPDATE seats SET is_sold = true";

  @ParameterizedTest
  @ValueSource(
      strings = {
        SELL,
        "SELECT sell_seats()",
        "CALL run_sale()",
        "SET LOCAL search_path = public; SELECT FROM seats FOR UPDATE; " + SELL,
        "SELECT pg_advisory_xact_lock(1); " + SELL
      })
  void userCodeDoesNotDisturbAWriterOfAnotherTable(String statements) throws SQLException {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    String homeId = createSchema(cluster);
    try (Connection seller = cluster.connect(1);
        Connection writer = connectTo(cluster, getOtherId(homeId))) {
      // No replay can repeat this value, so a drain of the table would abort it.
      Sql.execute(writer, "BEGIN; INSERT INTO visits VALUES (clock_timestamp()) RETURNING *");

      Sql.execute(seller, BEGIN);
      for (String statement : statements.split("; ", -1)) {
        Sql.execute(seller, statement);
      }

      assertThat(getLeasedTables(cluster).names()).containsExactly("public.holds", "public.seats");
      Sql.execute(writer, "COMMIT");
      Sql.execute(seller, "COMMIT");
      assertThat(Sql.queryValue(writer, "SELECT count(*) FROM visits, seats WHERE is_sold"))
          .isEqualTo("1");
    }
  }

  @Test
  void triggerSeesACommitThatPrecedesTheEndOfItsLockWait() throws Exception {
    assertThat(sellBesideAHold(CLUSTERS.get(EngineKind.POSTGRES))).isEqualTo("P0004");
  }

  @Test
  void triggerOutsideTheFootprintSellsAHeldSeat() throws Exception {
    try (TestCluster cluster =
        configure(TestCluster.builder(EngineKind.POSTGRES))
            .injectFault(InjectedFault.SKIP_TRIGGER_FOOTPRINTS)
            .start()) {
      assertThat(sellBesideAHold(cluster)).isEmpty();
    }
  }

  /** Returns the SQLSTATE of a sale, during whose lock wait another replica commits a hold. */
  private static String sellBesideAHold(TestCluster cluster) throws Exception {
    String homeId = createSchema(cluster);
    try (Connection locker = cluster.connect(1);
        Connection seller = cluster.connect(1);
        Connection observer = connectTo(cluster, homeId);
        Connection holder = connectTo(cluster, getOtherId(homeId))) {
      Sql.execute(locker, BEGIN + "; SELECT FROM seats FOR UPDATE");
      Sql.execute(seller, BEGIN);
      CompletableFuture<String> sale = Sql.startStatement(seller, SELL);
      String query = "SELECT 1 / count(*) FROM pg_locks WHERE NOT granted";
      cluster.waitUntil(
          "the sale waits", () -> Sql.startStatement(observer, query).join().isEmpty());
      // The home can lag behind the commits of a table only if that is not leased.
      try (AutoCloseable lag =
          getLeasedTables(cluster).contains("public.holds")
              ? () -> {}
              : cluster.holdApply(homeId, "public.holds")) {
        Sql.execute(holder, "INSERT INTO holds VALUES (1)");
        Sql.execute(locker, "ROLLBACK");
        return sale.get();
      }
    }
  }

  /** Returns the id of the home, once that leases no table. */
  private static String createSchema(TestCluster cluster) throws SQLException {
    cluster.execute(
        """
        DROP SCHEMA public CASCADE; CREATE SCHEMA public;
        CREATE TABLE seats (id int PRIMARY KEY, is_sold boolean); INSERT INTO seats VALUES (1, false);
        CREATE TABLE holds (id int);
        CREATE TABLE visits (started timestamptz);
        CREATE FUNCTION check_holds() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN ASSERT NOT EXISTS (TABLE holds); RETURN NULL; END';
        CREATE TRIGGER check_holds AFTER UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION check_holds();
        CREATE FUNCTION sell_seats() RETURNS void LANGUAGE sql AS '%s';
        CREATE PROCEDURE run_sale() LANGUAGE sql AS 'SELECT sell_seats()'"""
            .formatted(SELL));
    cluster.waitUntil("no table is leased", () -> getLeasedTables(cluster).isEmpty());
    return cluster.getStatus().lease().homeId();
  }

  private static TableSet getLeasedTables(TestCluster cluster) {
    return cluster.getStatus().lease().tables();
  }

  private static String getOtherId(String replicaId) {
    return replicaId.equals("replica-1") ? "replica-2" : "replica-1";
  }

  private static Connection connectTo(TestCluster cluster, String replicaId) throws SQLException {
    Connection connection = cluster.connect(1);
    Sql.execute(connection, "SET lazyrep.replica = '" + replicaId + "'");
    return connection;
  }

  private static TestCluster.Builder configure(TestCluster.Builder builder) {
    return builder.replicas(2).certifiers(1).dispatchers(1);
  }
}
