package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.postgresql.core.TransactionState;

/** A session on the reference server and one on the cluster, which run the same statements. */
final class SessionPair implements AutoCloseable {
  private final String name;
  private final RecordingSession reference;
  private final RecordingSession cluster;
  private final List<String> history;

  /**
   * @param referenceUrl has at least one parameter, as has {@code clusterUrl}
   * @param history receives each statement and its outcome on the reference server
   */
  SessionPair(String name, String referenceUrl, String clusterUrl, List<String> history)
      throws SQLException {
    this.name = name;
    this.history = history;
    reference = new RecordingSession(referenceUrl);
    cluster = new RecordingSession(clusterUrl);
  }

  void compareOutcomes(String sql) throws SQLException {
    compareOutcomes(SqlCommand.of(sql));
  }

  /** Asserts that the results or the SQLSTATE, the notices and the transaction state are equal. */
  void compareOutcomes(SqlCommand command) throws SQLException {
    RecordingSession.Outcome expected = reference.execute(command);
    history.add("/* %s */ %s; -- %s".formatted(name, command, expected.sqlState()));
    RecordingSession.Outcome actual = cluster.execute(command);
    assertThat(actual.withoutMessage())
        .withFailMessage(
            "in the session %s, the cluster gave %s, and one server gave %s, for: %s",
            name, actual, expected, command)
        .isEqualTo(expected.withoutMessage());
  }

  /** Asserts that both sessions have received the same payloads before {@code lastPayload}. */
  void compareNotifications(String lastPayload) throws SQLException {
    assertThat(cluster.receivePayloads(lastPayload))
        .as("notifications of %s", name)
        .isEqualTo(reference.receivePayloads(lastPayload));
  }

  boolean hasFailedTransaction() throws SQLException {
    return reference.getState() == TransactionState.FAILED;
  }

  /** Returns the generated tables that the reference session sees. */
  List<RandomSql.Table> readTables() throws SQLException {
    List<RandomSql.Table> tables = new ArrayList<>();
    try (Statement statement = reference.getConnection().createStatement();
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
}
