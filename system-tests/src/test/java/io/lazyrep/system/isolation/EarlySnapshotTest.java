package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Interactive transactions and insertions, while the only replica is behind on their tables. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EarlySnapshotTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS = new SharedClusters(EarlySnapshotTest::configure);

  private static final long WAIT_MILLIS = 200;
  private static final String FIRST_STATEMENT = "UPDATE seats SET revision = 1 WHERE id = 1";

  @Test
  void writesOfOtherKeysDelayNoStatementOfATransaction() throws Exception {
    TestCluster cluster = createTables();
    try (Connection connection = cluster.connect();
        PreparedStatement payment =
            connection.prepareStatement("INSERT INTO payments VALUES (?, ?)")) {
      connection.setAutoCommit(false);
      SqlTask transaction =
          () -> {
            Sql.execute(connection, FIRST_STATEMENT);
            Sql.execute(connection, "INSERT INTO orders (note, id) VALUES (0, 5)");
            payment.setString(1, "k5");
            payment.setLong(2, 5);
            payment.executeUpdate();
            Sql.execute(connection, "UPDATE orders SET note = 1 WHERE id = 2");
            connection.rollback();
          };
      repeat(transaction);
      try (AutoCloseable ignored = holdApply(cluster)) {
        cluster.execute("INSERT INTO orders VALUES (6); INSERT INTO payments VALUES ('k6', 6)");
        transaction.run();
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INSERT INTO orders VALUES (7)          | INSERT INTO orders VALUES (7)                      | 23505
          DELETE FROM orders WHERE id = 2        | INSERT INTO orders VALUES (2)                      | 1
          INSERT INTO orders VALUES (7)          | INSERT INTO payments VALUES ('k7', 7)              | 1
          DELETE FROM orders WHERE id = 2        | INSERT INTO payments VALUES ('k7', 2)              | 23503
          INSERT INTO payments VALUES ('k7', 1)  | INSERT INTO payments VALUES ('k7 ', 2)             | 23505
          INSERT INTO orders VALUES (7)          | INSERT INTO orders VALUES (8), (7)                 | 23505
          INSERT INTO orders VALUES (7)          | INSERT INTO orders VALUES (7) ON CONFLICT DO NOTHING | 0
          INSERT INTO orders VALUES (7)          | UPDATE payments SET order_id = 7 WHERE code = 'k1' | 1
          INSERT INTO orders VALUES (7)          | UPDATE orders SET note = 1 WHERE id = 7            | 1
          INSERT INTO payments VALUES ('k7', 2)  | DELETE FROM orders WHERE id = 2                    | 23503
          """)
  void aLaterStatementHasTheResultOfAFreshSnapshot(
      String unappliedWrite, String statement, String expectedResult) throws Exception {
    TestCluster cluster = createTables();
    assertThat(runAfterUnappliedWrite(cluster, unappliedWrite, statement))
        .isEqualTo(expectedResult);
  }

  /** It is the last test, because the shared cluster keeps the fault. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aLaterStatementIsStaleWithoutItsCheck() throws Exception {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    cluster.restartDispatchersWith(InjectedFault.SKIP_LATER_STATEMENT_CHECK);
    assertThat(
            runAfterUnappliedWrite(
                createTables(),
                "INSERT INTO orders VALUES (7)",
                "UPDATE orders SET note = 1 WHERE id = 7"))
        .isEqualTo("0");
  }

  @Test
  void anAutocommitInsertionWaitsOnlyIfItsOutcomeIsInDoubt() throws Exception {
    TestCluster cluster = createTables();
    try (Connection connection = cluster.connect()) {
      for (String[] testCase :
          new String[][] {
            {"INSERT INTO orders VALUES (7)", "INSERT INTO orders VALUES (8), (7)", "23505"},
            {"DELETE FROM orders WHERE id = 7", "INSERT INTO orders VALUES (8), (7)", "2"}
          }) {
        AutoCloseable hold = holdApply(cluster);
        cluster.execute(testCase[0]);
        assertThat(runAndRelease(hold, () -> executeUpdate(connection, testCase[1])))
            .isEqualTo(testCase[2]);
      }
      try (AutoCloseable ignored = holdApply(cluster)) {
        cluster.execute("INSERT INTO orders VALUES (9)");
        assertThat(executeUpdate(connection, "INSERT INTO orders VALUES (10), (11)"))
            .isEqualTo("2");
      }
    }
  }

  private interface SqlTask {
    void run() throws SQLException;
  }

  /** Returns the row count of {@code statement} if its transaction commits, or the SQLSTATE. */
  private static String runAfterUnappliedWrite(
      TestCluster cluster, String unappliedWrite, String statement) throws Exception {
    // Every call has its own shape, so that none depends on what an earlier one has taught.
    String firstStatement =
        FIRST_STATEMENT.replace(
            "seats", "seats AS s" + Math.abs((long) (unappliedWrite + statement).hashCode()));
    try (Connection connection = cluster.connect()) {
      connection.setAutoCommit(false);
      repeat(
          () -> {
            Sql.execute(connection, firstStatement);
            connection.rollback();
          });
      AutoCloseable hold = holdApply(cluster);
      cluster.execute(unappliedWrite);
      Sql.execute(connection, firstStatement);
      return runAndRelease(
          hold,
          () -> {
            String result = executeUpdate(connection, statement);
            try {
              Sql.execute(connection, "COMMIT");
              return result;
            } catch (SQLException exception) {
              return exception.getSQLState();
            }
          });
    }
  }

  /** Gives {@code task} time to get a stale result, and then lets the replica catch up. */
  private static String runAndRelease(AutoCloseable hold, Supplier<String> task) throws Exception {
    FutureTask<String> result = new FutureTask<>(task::get);
    try (hold) {
      new Thread(result).start();
      try {
        return result.get(WAIT_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException expected) {
        // The task waits for the replica.
      }
    }
    return result.get();
  }

  private static String executeUpdate(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      return Integer.toString(statement.executeUpdate(sql));
    } catch (SQLException exception) {
      return exception.getSQLState();
    }
  }

  /** Runs {@code transaction} often enough for the dispatcher to predict its shape. */
  private static void repeat(SqlTask transaction) throws SQLException {
    for (int index = 0; index < 30; index++) {
      transaction.run();
    }
  }

  private static AutoCloseable holdApply(TestCluster cluster) throws SQLException {
    cluster.assertReplicasIdentical();
    AutoCloseable hold = cluster.holdApply("replica-1", "public.seats");
    cluster.execute("UPDATE seats SET revision = revision + 1 WHERE id = 2");
    return hold;
  }

  private static TestCluster.Builder configure(TestCluster.Builder builder) {
    return builder.certifiers(1).replicas(1).dispatchers(1).set("dispatcher.target_lag_ms", 60_000);
  }

  private static TestCluster createTables() throws SQLException {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    cluster.execute(
        "DROP TABLE IF EXISTS payments, orders, seats",
        "CREATE TABLE seats (id int PRIMARY KEY, revision int)",
        "CREATE TABLE orders (id int PRIMARY KEY, note int)",
        "CREATE TABLE payments (code varchar(2) PRIMARY KEY, order_id int REFERENCES orders)",
        "INSERT INTO seats VALUES (1, 0), (2, 0)",
        "INSERT INTO orders VALUES (1, 0), (2, 0)",
        "INSERT INTO payments VALUES ('k1', 1)");
    return cluster;
  }
}
