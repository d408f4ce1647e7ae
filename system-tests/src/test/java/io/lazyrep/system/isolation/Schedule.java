package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs interleaved statements of several sessions. Each line of a schedule is like {@code A:
 * COMMIT}, and starts once every earlier line has ended or waits for a lock.
 */
final class Schedule implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** Opens a session. */
  interface Connector {
    Connection connect() throws SQLException;
  }

  private static final class Session {
    final Connection connection;
    final String processId;
    CompletableFuture<String> lastResult = CompletableFuture.completedFuture("");

    Session(Connection connection) throws SQLException {
      this.connection = connection;
      processId = Sql.queryValue(connection, "SELECT pg_backend_pid()");
    }
  }

  private final Connector connector;
  private final Connection observer;
  private final Map<String, Session> sessions = new HashMap<>();

  /** The {@code pg_locks} of {@code observer} must show the lock waits of the sessions. */
  Schedule(Connector connector, Connection observer) {
    this.connector = connector;
    this.observer = observer;
  }

  /** Returns each line, with whether it has waited, and its rows, row count or SQLSTATE. */
  List<String> runLines(String lines) throws SQLException {
    List<CompletableFuture<String>> transcript = new ArrayList<>();
    for (String line : lines.lines().toList()) {
      String[] parts = line.split(": ", 2);
      if (!sessions.containsKey(parts[0])) {
        sessions.put(parts[0], new Session(connector.connect()));
      }
      Session session = sessions.get(parts[0]);
      CompletableFuture<String> result =
          session.lastResult.thenApplyAsync(
              previous -> executeStatement(session.connection, parts[1]),
              task -> new Thread(task).start());
      session.lastResult = result;
      waitUntilIdleOrBlocked(line);
      String prefix = line + (result.isDone() ? " => " : " (waits) => ");
      transcript.add(result.thenApply(prefix::concat));
    }
    assertThat(transcript).as("the results of %s", lines).allMatch(CompletableFuture::isDone);
    return transcript.stream().map(CompletableFuture::join).toList();
  }

  private void waitUntilIdleOrBlocked(String line) throws SQLException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      List<String> busyIds =
          sessions.values().stream()
              .filter(session -> !session.lastResult.isDone())
              .map(session -> session.processId)
              .toList();
      if (busyIds.isEmpty()
          || Sql.queryColumn(observer, "SELECT pid FROM pg_locks WHERE NOT granted")
              .containsAll(busyIds)) {
        return;
      }
      assertThat(deadlineNanos - System.nanoTime())
          .as("remaining nanoseconds after %s", line)
          .isPositive();
    }
  }

  private static String executeStatement(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return "count " + statement.getUpdateCount();
      }
      ResultSet rows = statement.getResultSet();
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getMetaData().getColumnCount() == 0 ? "row" : rows.getString(1));
      }
      return values.toString();
    } catch (SQLException exception) {
      return "error " + exception.getSQLState();
    }
  }

  @Override
  public void close() throws SQLException {
    observer.close();
    for (Session session : sessions.values()) {
      session.connection.abort(Runnable::run);
    }
  }
}
