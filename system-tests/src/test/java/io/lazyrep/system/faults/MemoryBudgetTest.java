package io.lazyrep.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Clients that together want several times the heap of each node. */
class MemoryBudgetTest {
  private static final String SUCCESS = "00000";

  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.certifiers(1).dispatchers(1).addJavaOption("-Xmx384m"));

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);

  @AfterEach
  void assertEveryNodeServesAndHasReleasedItsMemory() {
    for (NodeConfig node : cluster.getConfig().nodes()) {
      assertThat(cluster.getProcess(node.id()).isAlive()).as(node.id()).isTrue();
      if (node.role() != Role.CERTIFIER) {
        cluster.waitUntil(
            node.id() + " has no reservation",
            () ->
                cluster
                    .fetchHttp(node.id(), "/metrics")
                    .body()
                    .lines()
                    .anyMatch(line -> line.matches("lazyrep_memory_reserved_bytes\\S* 0.0")));
      }
    }
  }

  @Test
  void pausesTheBackendOfAClientThatStopsReading() throws Exception {
    try (Connection reader = cluster.connect();
        Connection observer = cluster.connect()) {
      Sql.execute(reader, "SET lazyrep.replica = 'replica-1'");
      Sql.execute(observer, "SET lazyrep.replica = 'replica-1'");
      CopyOut copy =
          reader
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY (SELECT repeat('x', 100000) FROM generate_series(1, 8000)) TO STDOUT");
      String progress = "SELECT coalesce(max(bytes_processed), -1) FROM pg_stat_progress_copy";
      long previousBytes;
      long copiedBytes = 0;
      do {
        previousBytes = copiedBytes;
        Sql.execute(observer, "SELECT pg_sleep(0.5)");
        copiedBytes = Long.parseLong(Sql.queryValue(observer, progress));
      } while (copiedBytes != previousBytes);
      assertThat(copiedBytes).isBetween(1L, 50_000_000L);

      int rowCount = 0;
      while (copy.readFromCopy() != null) {
        rowCount++;
      }
      assertThat(rowCount).isEqualTo(8000);
    }
  }

  @Test
  void commitsOrRefusesConcurrentLargeTransactions() throws Exception {
    cluster.execute("CREATE TABLE documents (id uuid PRIMARY KEY, body text)");

    List<String> sqlStates =
        runConcurrently(
            8,
            "INSERT INTO documents SELECT gen_random_uuid(), repeat('x', 100000) FROM generate_series(1, 350)");

    assertThat(sqlStates).contains(SUCCESS).isSubsetOf(SUCCESS, "57P03");
    cluster.assertReplicasIdentical();
    try (Connection connection = cluster.connect()) {
      assertThat(Sql.queryValue(connection, "SELECT count(*) / 350 FROM documents"))
          .isEqualTo(Long.toString(sqlStates.stream().filter(SUCCESS::equals).count()));
    }
  }

  @Test
  void commitsATransactionThatExceedsEveryHeap() throws Exception {
    cluster.execute(
        "CREATE TABLE pages (id int PRIMARY KEY, body text)",
        "INSERT INTO pages SELECT id, repeat('x', 100000) FROM generate_series(1, 5000) id");
    try (Connection connection = cluster.connect()) {
      assertThat(Sql.queryValue(connection, "SELECT sum(octet_length(body)) FROM pages"))
          .isEqualTo("500000000");
    }
  }

  @Test
  void refusesWhatExceedsAWholeBudget() throws Exception {
    cluster.execute("CREATE TABLE texts (body text)");
    try (Connection connection = cluster.connect()) {
      Sql.assertFails(connection, "SELECT repeat('x', 200000000)", "53200");
      Sql.assertFails(connection, "INSERT INTO texts SELECT repeat('x', 100000000)", "53200");
      assertThat(Sql.queryValue(connection, "SELECT count(*) FROM texts")).isEqualTo("0");
    }
  }

  @Test
  void servesOrRefusesConcurrentLargeRowsAndStatements() throws Exception {
    assertThat(runConcurrently(12, "SELECT repeat('x', 30000000)"))
        .contains(SUCCESS)
        .isSubsetOf(SUCCESS, "57P03");
    assertThat(runConcurrently(12, "SELECT length('" + "x".repeat(20_000_000) + "')"))
        .contains(SUCCESS)
        .isSubsetOf(SUCCESS, "57P03");
  }

  @Test
  void refusesCodeWhoseTokensExceedTheBudget() throws Exception {
    String block = "DO $$BEGIN PERFORM length('[" + "1,".repeat(5_000_000) + "1]'); END$$";
    assertThat(runConcurrently(1, block)).containsExactly("53200");
  }

  @Test
  void boundsTheSettingsOfSessions() throws Exception {
    try (Connection connection = cluster.connect()) {
      String assignment = "SELECT length(set_config('app.context', repeat('x', %d), false))";
      Sql.assertFails(connection, assignment.formatted(8_000_000), "54000");
      Sql.execute(connection, assignment.formatted(900_000));
      assertThat(Sql.queryValue(connection, "SELECT length(current_setting('app.context'))"))
          .isEqualTo("900000");
    }
  }

  private List<String> runConcurrently(int clientCount, String sql) throws Exception {
    Callable<String> client =
        () -> {
          try (Connection connection = cluster.connect()) {
            Sql.execute(connection, sql);
            return SUCCESS;
          } catch (SQLException error) {
            return error.getSQLState();
          }
        };
    ExecutorService threads = Executors.newFixedThreadPool(clientCount);
    List<String> sqlStates = new ArrayList<>();
    for (Future<String> result :
        threads.invokeAll(IntStream.range(0, clientCount).mapToObj(index -> client).toList())) {
      sqlStates.add(result.get());
    }
    threads.shutdown();
    return sqlStates;
  }
}
