package io.lazyrep.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Real drivers against the dispatcher. */
class ClientProtocolTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder.certifiers(1));

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void refusesAWrongPasswordAndAnUnknownUserAlike(EngineKind engine) {
    String url = CLUSTERS.get(engine).getJdbcUrl(1);
    for (String user : List.of(TestCluster.USER, "nobody")) {
      assertThatThrownBy(() -> DriverManager.getConnection(url, user, "wrong").close())
          .isInstanceOfSatisfying(
              SQLException.class,
              exception -> assertThat(exception.getSQLState()).isEqualTo("28P01"));
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void psqlRunsAScriptWithTransactions(EngineKind engine) {
    ProgramResult result =
        CLUSTERS
            .get(engine)
            .runProgram(
                "psql",
                "-XqAt",
                "-c",
                "CREATE TABLE script (id int PRIMARY KEY)",
                "-c",
                "BEGIN; INSERT INTO script VALUES (1); SAVEPOINT s; INSERT INTO script VALUES (2); ROLLBACK TO s; COMMIT",
                "-c",
                "INSERT INTO script VALUES (3); INSERT INTO script VALUES (1)",
                "-c",
                "SELECT id FROM script",
                "-c",
                "SHOW transaction_isolation");
    assertThat(result.stdout().lines()).as(result.stderr()).containsExactly("1", "repeatable read");
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void writesALongBatchAndFetchesItInParts(EngineKind engine) throws SQLException {
    int rowCount = 10_000;
    TestCluster cluster = CLUSTERS.get(engine);
    cluster.execute("CREATE TABLE batch (id int PRIMARY KEY, label text)");
    try (Connection connection = cluster.connect();
        PreparedStatement insert = connection.prepareStatement("INSERT INTO batch VALUES (?, ?)");
        PreparedStatement select =
            connection.prepareStatement("SELECT id, label FROM batch ORDER BY id")) {
      connection.setAutoCommit(false);
      for (int id = 0; id < rowCount; id++) {
        insert.setInt(1, id);
        insert.setString(2, "é".repeat(200));
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(rowCount).containsOnly(1);
      connection.commit();
      select.setFetchSize(3000);
      List<Integer> ids = new ArrayList<>();
      try (ResultSet rows = select.executeQuery()) {
        while (rows.next()) {
          ids.add(rows.getInt(1));
        }
      }
      assertThat(ids).isEqualTo(IntStream.range(0, rowCount).boxed().toList());
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void theStatusOfATransactionIsFinalOnEveryDispatcher(EngineKind engine) throws SQLException {
    TestCluster cluster = CLUSTERS.get(engine);
    cluster.execute("CREATE TABLE outcomes (id int PRIMARY KEY)");
    try (Connection writer = cluster.connect(1);
        Connection observer = cluster.connect(2)) {
      writer.setAutoCommit(false);
      Sql.execute(writer, "INSERT INTO outcomes VALUES (1)");
      String committedId = Sql.queryValue(writer, "SELECT lazyrep.transaction_id()");
      writer.commit();
      assertThat(queryStatus(observer, committedId)).isEqualTo("committed");

      Sql.execute(writer, "INSERT INTO outcomes VALUES (2)");
      assertThat(queryStatus(observer, Sql.queryValue(writer, "SELECT lazyrep.transaction_id()")))
          .isEqualTo("aborted");
      Sql.assertFails(writer, "COMMIT", "40001");
      assertThat(Sql.queryColumn(observer, "SELECT id FROM outcomes")).containsExactly("1");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void concurrentAutocommitUpdatesOfOneRowAllCommit(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    cluster.execute(
        "CREATE TABLE counter (id int PRIMARY KEY, total int)",
        "INSERT INTO counter VALUES (1, 0)");
    List<Callable<Void>> writers =
        IntStream.range(0, 4)
            .<Callable<Void>>mapToObj(
                index ->
                    () -> {
                      try (Connection connection = cluster.connect(1 + index % 2)) {
                        for (int round = 0; round < 25; round++) {
                          Sql.execute(
                              connection, "UPDATE counter SET total = total + 1 WHERE id = 1");
                        }
                        return null;
                      }
                    })
            .toList();
    ExecutorService executor = Executors.newCachedThreadPool();
    try (Connection connection = cluster.connect()) {
      for (Future<Void> writer : executor.invokeAll(writers)) {
        writer.get();
      }
      assertThat(Sql.queryValue(connection, "SELECT total FROM counter")).isEqualTo("100");
    } finally {
      executor.shutdown();
    }
  }

  private static String queryStatus(Connection connection, String id) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT lazyrep.transaction_status(?)")) {
      statement.setString(1, id);
      try (ResultSet rows = statement.executeQuery()) {
        assertThat(rows.next()).isTrue();
        return rows.getString(1);
      }
    }
  }
}
