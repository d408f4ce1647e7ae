package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** pgjdbc with a multi-host URL, behind HikariCP. */
class ConnectionPoolTest {
  private static final int CLIENT_COUNT = 4;
  private static final int INSERTS_PER_CLIENT = 100;

  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  @Test
  void failsOverToAnotherDispatcherAndKeepsEveryAcknowledgedInsert() throws Exception {
    TestCluster cluster = CLUSTER.get();
    cluster.execute("CREATE TABLE entries (id int PRIMARY KEY)");
    AtomicInteger acknowledgedCount = new AtomicInteger();
    AtomicInteger lostConnectionCount = new AtomicInteger();

    try (HikariDataSource pool = createPool(cluster, "targetServerType=primary")) {
      Transactions.runConcurrently(
          CLIENT_COUNT,
          clientIndex -> {
            for (int index = 0; index < INSERTS_PER_CLIENT; index++) {
              lostConnectionCount.addAndGet(
                  insertUntilAcknowledged(pool, index * CLIENT_COUNT + clientIndex));
              if (acknowledgedCount.incrementAndGet() == INSERTS_PER_CLIENT / 2) {
                try (Connection connection = pool.getConnection()) {
                  cluster.kill("dispatcher-1");
                  assertThat(connection.isValid(10)).isFalse();
                  pool.evictConnection(connection);
                }
                lostConnectionCount.incrementAndGet();
              }
            }
            return null;
          });

      assertThat(lostConnectionCount).hasPositiveValue();
      try (Connection connection = pool.getConnection()) {
        assertThat(Sql.queryValue(connection, "SELECT count(*) FROM entries"))
            .isEqualTo(Integer.toString(CLIENT_COUNT * INSERTS_PER_CLIENT));
      }
    }
    cluster.startNode("dispatcher-1");
    cluster.waitUntilUp();
  }

  @Test
  void supportsBatchesCursorsSavepointsAndMetadata() throws Exception {
    CLUSTER
        .get()
        .execute("CREATE TABLE items (id bigserial PRIMARY KEY, label text NOT NULL UNIQUE)");
    try (HikariDataSource pool =
            createPool(CLUSTER.get(), "loadBalanceHosts=true&autosave=conservative");
        Connection connection = pool.getConnection()) {
      connection.setAutoCommit(false);
      List<Long> generatedIds = new ArrayList<>();
      try (PreparedStatement insert =
          connection.prepareStatement(
              "INSERT INTO items (label) VALUES (?)", new String[] {"id"})) {
        for (int index = 0; index < 1000; index++) {
          insert.setString(1, "label " + index);
          insert.addBatch();
        }
        assertThat(insert.executeBatch()).hasSize(1000).containsOnly(1);
        generatedIds.addAll(readIds(insert.getGeneratedKeys()));
      }
      var savepoint = connection.setSavepoint();
      Sql.assertFails(connection, "INSERT INTO items (label) VALUES ('label 1')", "23505");
      connection.rollback(savepoint);
      connection.commit();

      connection.setReadOnly(true);
      try (PreparedStatement select = connection.prepareStatement("SELECT id FROM items")) {
        select.setFetchSize(64);
        assertThat(readIds(select.executeQuery()))
            .hasSize(1000)
            .containsExactlyInAnyOrderElementsOf(generatedIds);
      }
      try (ResultSet keys = connection.getMetaData().getPrimaryKeys(null, "public", "items")) {
        assertThat(keys.next()).isTrue();
        assertThat(keys.getString("COLUMN_NAME")).isEqualTo("id");
      }
      assertThat(connection.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_REPEATABLE_READ);
      Sql.assertFails(connection, "DELETE FROM items", "25006");
    }
  }

  private static List<Long> readIds(ResultSet rows) throws SQLException {
    List<Long> ids = new ArrayList<>();
    while (rows.next()) {
      ids.add(rows.getLong(1));
    }
    return ids;
  }

  /**
   * The insert is idempotent, so it can be repeated after a lost connection. Returns their count.
   */
  private static int insertUntilAcknowledged(HikariDataSource pool, int id) throws SQLException {
    for (int lostConnectionCount = 0; ; ) {
      try (Connection connection = pool.getConnection();
          PreparedStatement insert =
              connection.prepareStatement(
                  "INSERT INTO entries VALUES (?) ON CONFLICT DO NOTHING")) {
        insert.setInt(1, id);
        insert.executeUpdate();
        return lostConnectionCount;
      } catch (SQLException exception) {
        if (String.valueOf(exception.getSQLState()).startsWith("08")
            && lostConnectionCount <= CLIENT_COUNT) {
          lostConnectionCount++;
        } else if (!Transactions.isRetryable(exception)) {
          throw exception;
        }
      }
    }
  }

  private static HikariDataSource createPool(TestCluster cluster, String urlParameters) {
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(
        "jdbc:postgresql://%s/%s?%s"
            .formatted(
                String.join(",", cluster.getSqlAddresses()), TestCluster.DATABASE, urlParameters));
    config.setUsername(TestCluster.USER);
    config.setPassword(TestCluster.PASSWORD);
    config.setMaximumPoolSize(CLIENT_COUNT);
    return new HikariDataSource(config);
  }
}
