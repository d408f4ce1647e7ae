package io.lazyrep.system.embedded;

import static io.lazyrep.system.support.Sql.execute;
import static io.lazyrep.system.support.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schema changes and table locks of the embedded engine, which run at home. */
class EmbeddedLeaseTest {
  private static final int BUYER_COUNT = 12;
  private static final int SEAT_COUNT = 20;

  @RegisterExtension
  static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder.certifiers(1));

  private final TestCluster cluster = CLUSTERS.get(EngineKind.EMBEDDED);

  @BeforeEach
  void createTables() throws SQLException {
    cluster.execute(
        "DROP TABLE IF EXISTS shows, sales",
        "CREATE TABLE shows (id int PRIMARY KEY)",
        "CREATE TABLE sales (seat int)");
  }

  @Test
  void anIdleMigrationThatIsAloneCommits() throws SQLException {
    try (Connection migration = cluster.connect()) {
      execute(migration, "BEGIN; LOCK shows; ALTER TABLE sales ADD fan text");
      // Longer than the idle timeout of a lease on a busy table.
      Polling.sleep(Duration.ofSeconds(3));
      execute(migration, "INSERT INTO sales VALUES (1, 'Ann')");
      execute(migration, "COMMIT");
      assertThat(queryColumn(migration, "SELECT fan FROM sales")).containsExactly("Ann");
    }
  }

  @Test
  void aSecondLockWaitsForTheHolder() throws SQLException {
    try (Connection holder = cluster.connect(1);
        Connection waiter = cluster.connect(2)) {
      execute(holder, "BEGIN; LOCK shows");
      for (String lock :
          List.of(
              "LOCK shows NOWAIT", "SET LOCAL lock_timeout = 50; LOCK shows IN ROW SHARE MODE")) {
        Sql.assertFails(waiter, "BEGIN; " + lock, "55P03");
        execute(waiter, "ROLLBACK");
      }
      execute(holder, "ROLLBACK");
      execute(waiter, "BEGIN; LOCK shows NOWAIT");
      execute(waiter, "COMMIT");
    }
  }

  /** More buyers wait than the engine has threads. No constraint or conflict protects the seats. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lockHoldersSellEachSeatOnce(boolean sellsInSecondSession) throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(BUYER_COUNT);
    try (Connection observer = cluster.connect()) {
      List<Callable<Void>> buyers =
          IntStream.range(0, BUYER_COUNT)
              .<Callable<Void>>mapToObj(index -> () -> buySeats(index, sellsInSecondSession))
              .toList();
      for (Future<Void> buyer : threads.invokeAll(buyers)) {
        buyer.get();
      }
      assertThat(queryColumn(observer, "SELECT seat FROM sales"))
          .hasSize(SEAT_COUNT)
          .doesNotHaveDuplicates();
    } finally {
      threads.shutdownNow();
    }
    cluster.assertReplicasIdentical();
  }

  private Void buySeats(int buyerIndex, boolean sellsInSecondSession) throws SQLException {
    try (Connection holder = cluster.connect(1 + buyerIndex % 2);
        Connection second = cluster.connect(2 - buyerIndex % 2)) {
      Connection seller = sellsInSecondSession ? second : holder;
      for (int seat = 0; seat < SEAT_COUNT; seat++) {
        execute(holder, "BEGIN; LOCK shows");
        if (queryColumn(seller, "SELECT seat FROM sales WHERE seat = " + seat).isEmpty()) {
          execute(seller, "INSERT INTO sales VALUES (" + seat + ")");
        }
        execute(holder, sellsInSecondSession ? "ROLLBACK" : "COMMIT");
      }
    }
    return null;
  }

  @Test
  void aReplayDoesNotHideThatARowLockHasExcludedNobody() throws SQLException {
    cluster.execute("INSERT INTO shows VALUES (1)");
    try (Connection holder = cluster.connect(1)) {
      execute(holder, "BEGIN; SELECT id FROM shows WHERE id = 1 FOR UPDATE");
      cluster.execute("SELECT id FROM shows WHERE id = 1 FOR UPDATE");
      Sql.assertFails(holder, "COMMIT", "40001");
    }
  }

  @Test
  void aLockHolderAndASellerThatHasOnlyReadItsTableDoNotBothCommit() throws SQLException {
    try (Connection holder = cluster.connect(1);
        Connection seller = cluster.connect(2)) {
      execute(seller, "BEGIN; SELECT id FROM shows");
      execute(holder, "BEGIN; LOCK shows; SELECT seat FROM sales; INSERT INTO shows VALUES (1)");
      execute(holder, "COMMIT");
      Sql.assertFails(seller, "INSERT INTO sales VALUES (1); COMMIT", "40001");
    }
  }
}
