package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** A session on the reference server and one on the cluster, which run the same statements. */
final class SessionPair implements AutoCloseable {
  private final String name;
  private final Connection reference;
  private final Connection cluster;
  private final List<String> history;

  /**
   * @param queryMode pgjdbc's {@code preferQueryMode}
   * @param history receives each statement and its outcome on the reference server
   */
  SessionPair(
      String name, String referenceUrl, String clusterUrl, String queryMode, List<String> history)
      throws SQLException {
    this.name = name;
    this.history = history;
    String parameters = "?socketTimeout=120&preferQueryMode=" + queryMode;
    reference =
        DriverManager.getConnection(
            referenceUrl + parameters, TestCluster.USER, TestCluster.PASSWORD);
    cluster =
        DriverManager.getConnection(
            clusterUrl + parameters, TestCluster.USER, TestCluster.PASSWORD);
  }

  /** Asserts that the results or the SQLSTATE, and the transaction state, are equal. */
  void compareOutcomes(String sql) throws SQLException {
    Outcome expected = execute(reference, sql);
    Outcome actual = execute(cluster, sql);
    history.add("/* %s */ %s; -- %s".formatted(name, sql, expected.sqlState()));
    assertThat(actual)
        .as("%s%n%s", sql, actual.message())
        .usingRecursiveComparison()
        .ignoringFields("message")
        .isEqualTo(expected);
  }

  boolean hasFailedTransaction() throws SQLException {
    return getState(reference) == TransactionState.FAILED;
  }

  /** Returns the generated tables that the reference session sees. */
  List<RandomSql.Table> readTables() throws SQLException {
    List<RandomSql.Table> tables = new ArrayList<>();
    try (Statement statement = reference.createStatement();
        ResultSet rows =
            statement.executeQuery(
                """
            SELECT relname, EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary),
              bool_or(attname = 'parent_id'),
              array_agg(attname::text ORDER BY attnum), array_agg(atttypid::regtype::text ORDER BY attnum)
            FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
            WHERE relname ~ '^t[0-9]+$' GROUP BY c.oid, relname ORDER BY relname
            """)) {
      while (rows.next()) {
        String[] names = (String[]) rows.getArray(4).getArray();
        String[] types = (String[]) rows.getArray(5).getArray();
        List<RandomSql.Column> columns =
            IntStream.range(0, names.length)
                .filter(index -> names[index].startsWith("c"))
                .mapToObj(index -> new RandomSql.Column(names[index], types[index]))
                .toList();
        tables.add(
            new RandomSql.Table(
                rows.getString(1), rows.getBoolean(2), rows.getBoolean(3), columns));
      }
    }
    return tables;
  }

  @Override
  public void close() throws SQLException {
    reference.close();
    cluster.close();
  }

  private record Outcome(
      List<String> results, String sqlState, String message, TransactionState state) {}

  private static Outcome execute(Connection connection, String sql) throws SQLException {
    List<String> results = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      for (boolean hasRows = statement.execute(sql);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        results.add(
            hasRows
                ? formatRows(statement.getResultSet())
                : "row count " + statement.getUpdateCount());
      }
      return new Outcome(results, "00000", "", getState(connection));
    } catch (SQLException exception) {
      return new Outcome(
          List.of(), exception.getSQLState(), exception.getMessage(), getState(connection));
    }
  }

  private static String formatRows(ResultSet rows) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      Map<String, String> values = new LinkedHashMap<>();
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        String value = rows.getString(column);
        values.put(
            rows.getMetaData().getColumnLabel(column), value == null ? null : "'" + value + "'");
      }
      lines.add(values.toString());
    }
    return lines.stream().sorted().collect(Collectors.joining("\n"));
  }

  private static TransactionState getState(Connection connection) throws SQLException {
    return connection.unwrap(BaseConnection.class).getTransactionState();
  }
}
