package io.lazyrep.system.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One-line JDBC calls. */
public final class Sql {
  private Sql() {}

  public static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Executes {@code sql} on a new thread. The result is the SQLSTATE, or empty after a success. */
  public static CompletableFuture<String> startStatement(Connection connection, String sql) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            execute(connection, sql);
            return "";
          } catch (SQLException exception) {
            return exception.getSQLState();
          }
        },
        task -> new Thread(task).start());
  }

  /** Returns the text of the first column of every row. */
  public static List<String> queryColumn(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getString(1));
      }
      return values;
    }
  }

  /** Returns the text of the first column of the only row. */
  public static String queryValue(Connection connection, String sql) throws SQLException {
    List<String> values = queryColumn(connection, sql);
    assertThat(values).as(sql).hasSize(1);
    return values.get(0);
  }

  /** Asserts that {@code sql} fails with {@code expectedSqlState}. */
  public static void assertFails(Connection connection, String sql, String expectedSqlState) {
    assertThatThrownBy(() -> execute(connection, sql), "%s", sql)
        .isInstanceOfSatisfying(
            SQLException.class,
            exception ->
                assertThat(exception.getSQLState())
                    .as("%s", exception)
                    .isEqualTo(expectedSqlState));
  }
}
