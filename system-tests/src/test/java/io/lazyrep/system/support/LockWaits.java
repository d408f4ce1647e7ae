package io.lazyrep.system.support;

import static io.lazyrep.system.support.Sql.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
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
   * Asserts that {@code sql} commits, and not before the transaction that {@code holderSql} begins.
   * It waits if they run on one replica, and otherwise aborts {@code holder}. That transaction runs
   * twice, first for {@link #assertCertified}.
   */
  public static void assertExcluded(
      TestCluster cluster, Connection holder, String holderSql, Connection rival, String sql)
      throws SQLException {
    assertCertified(cluster, holder, holderSql, sql);
    Sql.execute(holder, holderSql);
    // A replay would otherwise hide the abort, unless the holder was idle for some time.
    Sql.execute(holder, "SELECT clock_timestamp()");
    CompletableFuture<String> sqlState = runUntilBlocked(cluster, rival, sql);
    String expectedSqlState = sqlState.isDone() ? "40001" : "";
    assertThat(List.of(Sql.startStatement(holder, "COMMIT").join(), sqlState.join()))
        .as("the SQLSTATEs of the holder's COMMIT and of %s", sql)
        .containsExactly(expectedSqlState, "");
  }

  /**
   * Asserts that the writeset of {@code holder} has the conflict key of its lock. The server lets a
   * waiter continue after that lock has ended, so only certification can abort the waiter.
   */
  private static void assertCertified(
      TestCluster cluster, Connection holder, String holderSql, String sql) throws SQLException {
    Sql.execute(holder, holderSql);
    String replicaId = queryValue(holder, "SHOW lazyrep.last_replica");
    try (Connection waiter = cluster.connect()) {
      Sql.execute(waiter, "SET lazyrep.replica = '" + replicaId + "'");
      // The time prevents a replay.
      Sql.execute(waiter, "BEGIN; SELECT clock_timestamp()");
      String sqlState = commitAheadOf(cluster, holder, waiter, sql);
      // The holder's lock ends before its certification, which an earlier COMMIT could overtake.
      assertThat(sqlState.isEmpty() ? Sql.startStatement(waiter, "COMMIT").join() : sqlState)
          .as("the SQLSTATE of %s on a snapshot from before the commit of %s", sql, holderSql)
          .isEqualTo("40001");
    }
  }

  private static boolean hasWaiter(Connection observer, String query) {
    try {
      return queryValue(observer, query).equals("1");
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
