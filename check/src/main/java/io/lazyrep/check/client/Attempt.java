package io.lazyrep.check.client;

import io.lazyrep.bench.client.Session;
import io.lazyrep.check.history.ListOperation;
import io.lazyrep.check.history.ListTransaction;
import io.lazyrep.check.history.Outcome;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a transaction, which is never retried. It belongs to its client's thread until
 * all clients have stopped.
 */
public final class Attempt {
  final long id;
  final String name;
  final long startNanos;
  final List<Exchange> exchanges = new ArrayList<>(0);
  long endNanos;
  Outcome outcome = Outcome.UNKNOWN;
  boolean sentWrite;
  boolean changedRows;
  @Nullable String sqlState;
  @Nullable String transactionId;
  private final Session session;

  /** A statement and its result: rows, a row count, or null if it failed. */
  record Exchange(String sql, List<Object> parameters, @Nullable Object result) {}

  Attempt(long id, String name, long startNanos, Session session) {
    this.id = id;
    this.name = name;
    this.startNanos = startNanos;
    this.session = session;
  }

  /** Returns the rows of a query as text, with an empty string for NULL. */
  public List<List<String>> query(String sql, Object... parameters) throws SQLException {
    var rows = new ArrayList<List<String>>();
    return recordExchange(
        sql,
        parameters,
        () -> {
          session.query(sql, row -> rows.add(readColumns(row)), parameters);
          return rows;
        });
  }

  /** Returns the first column of a query as numbers. */
  public List<Long> queryNumbers(String sql, Object... parameters) throws SQLException {
    return query(sql, parameters).stream().map(row -> Long.parseLong(row.get(0))).toList();
  }

  /** Returns the number of changed rows. */
  public int update(String sql, Object... parameters) throws SQLException {
    sentWrite = true;
    int rowCount = recordExchange(sql, parameters, () -> session.update(sql, parameters));
    changedRows |= rowCount > 0;
    return rowCount;
  }

  /** Must be the first statement of an interactive transaction. */
  public void requestReadCommitted() throws SQLException {
    String sql = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED";
    recordExchange(sql, new Object[0], () -> session.update(sql));
  }

  private <T> T recordExchange(String sql, Object[] parameters, Session.Work<T> work)
      throws SQLException {
    T result = null;
    try {
      result = work.execute();
      return result;
    } finally {
      exchanges.add(new Exchange(sql, List.of(parameters), result));
    }
  }

  private static List<String> readColumns(ResultSet row) throws SQLException {
    var columns = new ArrayList<String>();
    for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
      columns.add(Objects.requireNonNullElse(row.getString(column), ""));
    }
    return columns;
  }

  public long getId() {
    return id;
  }

  public Outcome getOutcome() {
    return outcome;
  }

  public boolean isCommitted() {
    return outcome == Outcome.COMMITTED;
  }

  public boolean hasFailedWith(String expectedSqlState) {
    return expectedSqlState.equals(sqlState);
  }

  public ListTransaction toListTransaction(List<ListOperation> operations) {
    return new ListTransaction(id, startNanos, endNanos, outcome, operations);
  }

  @Override
  public String toString() {
    return "T" + id + " " + name + " " + outcome + (sqlState == null ? "" : " after " + sqlState);
  }
}
