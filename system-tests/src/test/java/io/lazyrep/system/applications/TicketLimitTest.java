package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Buyers take a lock, count the sold tickets and insert one if the count is below the limit. */
class TicketLimitTest {
  private static final int TICKET_LIMIT = 100;
  private static final int BUYER_COUNT = 8;

  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  @BeforeEach
  void createTables() throws SQLException {
    CLUSTER
        .get()
        .execute(
            "CREATE TABLE events (id int PRIMARY KEY)",
            "INSERT INTO events VALUES (1)",
            "CREATE TABLE tickets (id bigserial PRIMARY KEY, event_id int NOT NULL REFERENCES events)",
            """
        CREATE FUNCTION lock_event(event_id int) RETURNS void LANGUAGE plpgsql
        AS 'BEGIN PERFORM FROM events WHERE id = event_id FOR UPDATE; END'
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_advisory_xact_lock(1)",
        "SELECT count(*) FROM tickets; SELECT pg_advisory_xact_lock(1, 2)",
        "SELECT * FROM events WHERE id = 1 FOR UPDATE",
        "SELECT * FROM events WHERE id = 1 FOR NO KEY UPDATE",
        "SELECT lock_event(1)",
        "LOCK TABLE tickets IN EXCLUSIVE MODE",
        "LOCK TABLE events"
      })
  void transactionLockSellsExactlyTheLimit(String lockStatement) throws Exception {
    assertSellsExactlyTheLimit(
        connection ->
            Transactions.commitWithRetry(
                connection,
                () -> {
                  Sql.execute(connection, lockStatement);
                  return insertIfAvailable(connection);
                }));
  }

  @Test
  void sessionLockSellsExactlyTheLimit() throws Exception {
    assertSellsExactlyTheLimit(
        connection -> {
          Sql.execute(connection, "SELECT pg_advisory_lock(1)");
          boolean hasBought = insertIfAvailable(connection);
          assertThat(Sql.queryValue(connection, "SELECT pg_advisory_unlock(1)")).isEqualTo("t");
          return hasBought;
        });
  }

  private interface Purchase {
    /** Returns false if the event is sold out. */
    boolean tryBuy(Connection connection) throws Exception;
  }

  private static boolean insertIfAvailable(Connection connection) throws SQLException {
    boolean isAvailable = countTickets(connection) < TICKET_LIMIT;
    if (isAvailable) {
      Sql.execute(connection, "INSERT INTO tickets (event_id) VALUES (1)");
    }
    return isAvailable;
  }

  private static int countTickets(Connection connection) throws SQLException {
    return Integer.parseInt(Sql.queryValue(connection, "SELECT count(*) FROM tickets"));
  }

  private static void assertSellsExactlyTheLimit(Purchase purchase) throws Exception {
    TestCluster cluster = CLUSTER.get();
    AtomicInteger acknowledgedCount = new AtomicInteger();
    Transactions.runConcurrently(
        BUYER_COUNT,
        buyerIndex -> {
          try (Connection connection = Transactions.connectClient(cluster, buyerIndex)) {
            while (purchase.tryBuy(connection)) {
              acknowledgedCount.incrementAndGet();
            }
            return null;
          }
        });

    assertThat(acknowledgedCount).hasValue(TICKET_LIMIT);
    try (Connection connection = cluster.connect()) {
      assertThat(countTickets(connection)).isEqualTo(TICKET_LIMIT);
    }
  }
}
