package io.lazyrep.system.support;

import static io.lazyrep.system.support.Sql.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.postgresql.PGConnection;

/** Statements that can wait for the lock of another session. */
public final class LockWaits {
  private LockWaits() {}

  /** As {@link Sql#startStatement}, but returns only once {@code sql} has ended or is blocked. */
  public static CompletableFuture<String> runUntilBlocked(
      TestCluster cluster, Connection connection, String sql) throws SQLException {
    String query =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND pid = "
            + connection.unwrap(PGConnection.class).getBackendPID();
    CompletableFuture<String> sqlState = Sql.startStatement(connection, sql);
    try (Connection observer = cluster.connect()) {
      cluster.waitUntil(
          "the end or a lock wait of " + sql,
          () -> sqlState.isDone() || hasWaiter(observer, query));
    }
    return sqlState;
  }

  /**
   * Asserts that {@code sql} waits for the open transaction of {@code holder}, and commits that.
   * Returns the result of {@link Sql#startStatement}.
   */
  public static String commitAheadOf(
      TestCluster cluster, Connection holder, Connection waiter, String sql) throws SQLException {
    CompletableFuture<String> sqlState = runUntilBlocked(cluster, waiter, sql);
    assertThat(sqlState).as(sql).isNotDone();
    Sql.execute(holder, "COMMIT");
    return sqlState.join();
  }

  /**
   * Asserts that {@code sql} commits, and not before the transaction of {@code holder} does. It
   * waits if they run on one replica, and otherwise aborts {@code holder}.
   */
  public static void assertExcluded(
      TestCluster cluster, Connection holder, Connection rival, String sql) throws SQLException {
    CompletableFuture<String> sqlState = runUntilBlocked(cluster, rival, sql);
    if (sqlState.isDone()) {
      Sql.assertFails(holder, "COMMIT", "40001");
    } else {
      Sql.execute(holder, "COMMIT");
    }
    assertThat(sqlState.join()).as(sql).isEmpty();
  }

  private static boolean hasWaiter(Connection observer, String query) {
    try {
      return queryValue(observer, query).equals("1");
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
