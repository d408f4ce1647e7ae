package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGNotification;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** A connection that returns what a client observes of each command as a comparable value. */
final class RecordingSession implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 120;

  record Outcome(
      List<String> results,
      List<String> notices,
      String sqlState,
      String message,
      TransactionState state) {
    Outcome withoutMessage() {
      return new Outcome(results, notices, sqlState, "", state);
    }
  }

  private final BaseConnection connection;
  private final Map<String, PreparedStatement> preparedStatements = new HashMap<>();

  RecordingSession(String url) throws SQLException {
    connection =
        DriverManager.getConnection(
                url + "&socketTimeout=" + TIMEOUT_SECONDS, TestCluster.USER, TestCluster.PASSWORD)
            .unwrap(BaseConnection.class);
  }

  Connection getConnection() {
    return connection;
  }

  TransactionState getState() {
    return connection.getTransactionState();
  }

  Outcome execute(SqlCommand command) {
    try {
      if (command.isPrepared()) {
        PreparedStatement statement = bindParameters(command);
        return readOutcome(statement, statement.execute());
      }
      try (Statement statement = connection.createStatement()) {
        return readOutcome(statement, statement.execute(command.sql()));
      }
    } catch (SQLException exception) {
      return new Outcome(
          List.of(), List.of(), exception.getSQLState(), exception.getMessage(), getState());
    }
  }

  /** Returns the payloads of the notifications up to {@code lastPayload}, in order. */
  List<String> receivePayloads(String lastPayload) throws SQLException {
    List<String> payloads = new ArrayList<>();
    while (!payloads.contains(lastPayload)) {
      PGNotification[] notifications = connection.getNotifications(TIMEOUT_SECONDS * 1000);
      assertThat(notifications).as("notifications after %s", payloads).isNotEmpty();
      for (PGNotification notification : notifications) {
        payloads.add(notification.getParameter());
      }
    }
    return payloads;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private PreparedStatement bindParameters(SqlCommand command) throws SQLException {
    PreparedStatement statement = preparedStatements.get(command.sql());
    if (statement == null) {
      statement = connection.prepareStatement(command.sql());
      preparedStatements.put(command.sql(), statement);
    }
    for (int index = 0; index < command.parameters().size(); index++) {
      statement.setObject(index + 1, command.parameters().get(index));
    }
    return statement;
  }

  private Outcome readOutcome(Statement statement, boolean isFirstResultRows) throws SQLException {
    List<String> notices = new ArrayList<>();
    for (SQLWarning notice = statement.getWarnings();
        notice != null;
        notice = notice.getNextWarning()) {
      notices.add(notice.getMessage());
    }
    List<String> results = new ArrayList<>();
    for (boolean hasRows = isFirstResultRows;
        hasRows || statement.getUpdateCount() >= 0;
        hasRows = statement.getMoreResults()) {
      results.add(
          hasRows
              ? formatRows(statement.getResultSet())
              : "row count " + statement.getUpdateCount());
    }
    return new Outcome(results, notices, "00000", "", getState());
  }

  /** For a bytea value in binary format, pgjdbc's {@code getString} returns an object's address. */
  private static @Nullable String formatValue(ResultSet rows, int column) throws SQLException {
    String text = rows.getString(column);
    return text != null && text.startsWith("[B@") ? Arrays.toString(rows.getBytes(column)) : text;
  }

  private static String formatRows(ResultSet rows) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      List<String> values = new ArrayList<>();
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        String value = formatValue(rows, column);
        values.add(
            rows.getMetaData().getColumnLabel(column)
                + (value == null ? "=null" : "='" + value + "'"));
      }
      lines.add(values.toString());
    }
    return lines.stream().sorted().collect(Collectors.joining("\n"));
  }
}
