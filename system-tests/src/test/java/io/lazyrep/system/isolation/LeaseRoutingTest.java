package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the clients of two dispatchers get under the home's lease. */
class LeaseRoutingTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder.certifiers(1));

  private static final String LOCK_STOCK = "SELECT sold FROM stock WHERE id = 1 FOR UPDATE";
  private static final String SELL = "UPDATE stock SET sold = sold + 1 WHERE id = 1";
  private static final String READ_STOCK = "SELECT sold FROM stock WHERE id = 1";
  private static final String REQUIRE_LOCK_WAITER =
      "SELECT 1 / count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
  private static final int SALE_COUNT = 20;

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
  private Connection first;
  private Connection second;

  @BeforeEach
  void createStock() throws SQLException {
    cluster.execute(
        "DROP TABLE IF EXISTS stock",
        "CREATE TABLE stock (id int PRIMARY KEY, sold int NOT NULL DEFAULT 0)",
        "INSERT INTO stock VALUES (1), (2)");
    first = cluster.connect(1);
    second = cluster.connect(2);
  }

  @AfterEach
  void closeSessions() throws SQLException {
    first.close();
    second.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"REPEATABLE READ", "READ COMMITTED"})
  void aRowLockExcludesTheSessionOfAnotherDispatcher(String level) throws SQLException {
    executeEach(first, "BEGIN ISOLATION LEVEL " + level, READ_STOCK, LOCK_STOCK);
    Sql.execute(second, "SET default_transaction_isolation = '" + level + "'");

    Sql.assertFails(second, LOCK_STOCK + " NOWAIT", "55P03");
    Sql.execute(second, "SET lock_timeout = 100");
    Sql.assertFails(second, SELL, "55P03");

    executeEach(first, SELL, "COMMIT");
    assertThat(Sql.queryValue(second, LOCK_STOCK + " NOWAIT")).isEqualTo("1");
  }

  @Test
  void concurrentSalesAtReadCommittedAllSucceed() throws SQLException {
    AtomicInteger startedCount = new AtomicInteger();
    startSellers(false, () -> startedCount.incrementAndGet() > 4 * SALE_COUNT)
        .forEach(CompletableFuture::join);

    assertThat(Sql.queryValue(first, READ_STOCK)).isEqualTo(Integer.toString(4 * SALE_COUNT));
    cluster.assertReplicasIdentical();
  }

  @ParameterizedTest
  @ValueSource(strings = {"REPEATABLE READ", "READ COMMITTED"})
  void aClientThatIsAloneMigratesWithoutAConflict(String level) throws SQLException {
    executeEach(
        first,
        "BEGIN ISOLATION LEVEL " + level,
        READ_STOCK,
        "CREATE SCHEMA jobs",
        "CREATE TABLE jobs.queue (id serial PRIMARY KEY, stock_id int REFERENCES stock)",
        "INSERT INTO jobs.queue (stock_id) VALUES (1) RETURNING id",
        "COMMIT",
        "BEGIN ISOLATION LEVEL " + level,
        READ_STOCK,
        "LOCK TABLE jobs.queue",
        "DO $$ BEGIN EXECUTE 'ALTER TABLE jobs.queue ADD COLUMN note text'; END $$",
        "UPDATE jobs.queue SET note = 'migrated'",
        SELL,
        "COMMIT");

    assertThat(Sql.queryValue(second, "SELECT note FROM jobs.queue")).isEqualTo("migrated");
    Sql.execute(second, "DROP SCHEMA jobs CASCADE");
    cluster.assertReplicasIdentical();
  }

  @Test
  void aForeignKeyIsAddedBesideWritersAtReadCommitted() throws SQLException {
    cluster.execute("CREATE TABLE items (id int PRIMARY KEY)", "INSERT INTO items VALUES (1), (2)");
    AtomicBoolean isAdded = new AtomicBoolean();
    CountDownLatch sales = new CountDownLatch(SALE_COUNT);
    List<CompletableFuture<Void>> sellers =
        startSellers(
            true,
            () -> {
              sales.countDown();
              return isAdded.get();
            });
    try {
      cluster.waitUntil("the sellers run", () -> sales.getCount() == 0);
      Sql.execute(first, "ALTER TABLE stock ADD FOREIGN KEY (id) REFERENCES items");
    } finally {
      isAdded.set(true);
    }
    sellers.forEach(CompletableFuture::join);

    Sql.assertFails(second, "INSERT INTO stock VALUES (3)", "23503");
    cluster.execute("DROP TABLE items CASCADE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK; BEGIN", "ROLLBACK TO attempt"})
  void aTableLockPrecedesTheSnapshot(String recovery) throws Exception {
    executeEach(first, "BEGIN", "LOCK TABLE stock", SELL);
    executeEach(second, "BEGIN", "SAVEPOINT attempt");
    Sql.assertFails(second, "LOCK TABLE stock NOWAIT", "55P03");
    Sql.execute(second, recovery);

    lockStockAfterFirstSession();

    assertThat(Sql.queryValue(second, READ_STOCK)).isEqualTo("1");
    executeEach(second, SELL, "COMMIT");
    assertThat(Sql.queryValue(first, READ_STOCK)).isEqualTo("2");
  }

  @Test
  void aTransactionThatOnlyLocksATableCommitsAfterAWait() throws Exception {
    executeEach(first, "BEGIN", "LOCK TABLE stock", SELL);
    Sql.execute(second, "BEGIN");

    lockStockAfterFirstSession();

    assertThat(Sql.startStatement(second, "COMMIT").get()).isEmpty();
  }

  private void lockStockAfterFirstSession() throws Exception {
    CompletableFuture<String> waiter = Sql.startStatement(second, "LOCK TABLE stock");
    try (Connection observer = cluster.connect()) {
      cluster.waitUntil(
          "the second session waits for the lock",
          () -> Sql.startStatement(observer, REQUIRE_LOCK_WAITER).join().isEmpty());
    }
    Sql.execute(first, "COMMIT");
    assertThat(waiter.get()).isEmpty();
  }

  @Test
  void theRollbackOfAHolderReportsATakeover() throws SQLException {
    executeEach(first, "BEGIN", LOCK_STOCK);
    String home = Sql.queryValue(first, "SHOW lazyrep.last_replica");
    cluster.pause(home);
    try {
      Sql.execute(second, LOCK_STOCK + " NOWAIT");
    } finally {
      cluster.resume(home);
    }

    Sql.assertFails(first, "ROLLBACK", "40001");

    Sql.execute(first, SELL);
    assertThat(Sql.queryValue(second, READ_STOCK)).isEqualTo("1");
    cluster.waitUntilUp(home);
  }

  @Test
  void theRollbackOfAWriterElsewhereReportsADrain() throws SQLException {
    beginAwayFromHome(second);
    Sql.execute(second, "INSERT INTO stock VALUES (3) RETURNING now()");

    executeEach(first, "BEGIN ISOLATION LEVEL READ COMMITTED", "INSERT INTO stock VALUES (3)");

    Sql.assertFails(second, "ROLLBACK", "40001");
    Sql.execute(first, "COMMIT");
  }

  /** The locker writes nothing, so certification finds no conflict. */
  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "COMMIT", "ROLLBACK"})
  void aWriterElsewhereLearnsOfALeaseThatItsDispatcherHasMissed(String message)
      throws SQLException {
    beginAwayFromHome(second);
    Sql.execute(second, SELL);
    cluster.pause("dispatcher-2");
    try {
      executeEach(first, "BEGIN", "LOCK TABLE stock", "ROLLBACK");
      cluster.waitForReleaseOfTables();
    } finally {
      cluster.resume("dispatcher-2");
    }

    Sql.assertFails(second, message, "40001");
    assertThat(Sql.queryValue(first, READ_STOCK)).isEqualTo("0");
  }

  private void beginAwayFromHome(Connection connection) throws SQLException {
    cluster.waitForReleaseOfTables();
    boolean isFirstHome = cluster.getStatus().lease().homeId().equals("replica-1");
    executeEach(
        connection, "BEGIN", "SET LOCAL lazyrep.replica = 'replica-" + (isFirstHome ? 2 : 1) + "'");
  }

  /**
   * Starts four sellers, which evaluate {@code isDone} before each sale. The commit of DDL aborts
   * those that wait for its locks, so beside it they must accept {@code 40001}.
   */
  private List<CompletableFuture<Void>> startSellers(
      boolean acceptsConflicts, BooleanSupplier isDone) {
    return IntStream.range(0, 4)
        .mapToObj(
            index ->
                CompletableFuture.runAsync(
                    () -> sellWithLocks(1 + index % 2, acceptsConflicts, isDone),
                    task -> new Thread(task).start()))
        .toList();
  }

  private void sellWithLocks(
      int dispatcherNumber, boolean acceptsConflicts, BooleanSupplier isDone) {
    try (Connection connection = cluster.connect(dispatcherNumber)) {
      while (!isDone.getAsBoolean()) {
        try {
          sellOnce(connection);
        } catch (SQLException exception) {
          if (!acceptsConflicts || !exception.getSQLState().equals("40001")) {
            throw exception;
          }
          Sql.execute(connection, "ROLLBACK");
        }
      }
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static void sellOnce(Connection connection) throws SQLException {
    Sql.execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED");
    int sold = Integer.parseInt(Sql.queryValue(connection, LOCK_STOCK));
    executeEach(connection, "UPDATE stock SET sold = " + (sold + 1) + " WHERE id = 1", "COMMIT");
  }

  private static void executeEach(Connection connection, String... statements) throws SQLException {
    for (String statement : statements) {
      Sql.execute(connection, statement);
    }
  }
}
