package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.BenchSettings;
import io.lazyrep.bench.Variant;
import io.lazyrep.check.CheckReport;
import io.lazyrep.check.CheckSettings;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.Role;
import io.lazyrep.system.support.BackgroundOnSale;
import io.lazyrep.system.support.FaultHistory;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Hot rows, through the dispatchers' groups and permits. */
class ContentionTest {
  @RegisterExtension static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder);

  private static final int CLIENT_COUNT = 32;
  private static final int STATEMENTS_PER_CLIENT = 25;

  /** One autocommit transaction, which returns a description of its result. */
  private interface Work {
    String run(Connection connection) throws SQLException;
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void eachIncrementSeesItsPredecessorUntilTheConstraintFails(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    cluster.execute(
        "CREATE TABLE admissions (id int PRIMARY KEY, sold int NOT NULL CHECK (sold <= 600))",
        "INSERT INTO admissions VALUES (1, 0)");
    double groupedCount = sumCounter(cluster, "grouped_statements");

    List<String> results =
        runClients(
            cluster,
            connection ->
                Sql.queryValue(
                    connection,
                    "UPDATE admissions SET sold = sold + 1 WHERE id = 1 RETURNING sold"));

    assertThat(results)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, results.size())
                .mapToObj(sold -> sold <= 600 ? Integer.toString(sold) : "error 23514")
                .toList());
    assertThat(sumCounter(cluster, "grouped_statements")).isGreaterThan(groupedCount);
    cluster.assertReplicasIdentical();
  }

  @Test
  void aGroupDefersNoConstraintBeyondItsStatement() throws Exception {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    cluster.execute(
        "CREATE TABLE owners (id int PRIMARY KEY)",
        "CREATE TABLE claims (id int PRIMARY KEY, owner_id int REFERENCES owners INITIALLY DEFERRED)",
        "INSERT INTO owners VALUES (1)",
        "INSERT INTO claims VALUES (1, 1)");
    AtomicInteger statementCount = new AtomicInteger();

    List<String> results =
        runClients(
            cluster,
            connection -> {
              int ownerId = statementCount.incrementAndGet() % 10 == 0 ? 2 : 1;
              return Sql.queryValue(
                  connection, "UPDATE claims SET owner_id = " + ownerId + " RETURNING owner_id");
            });

    assertThat(results).containsOnly("1", "error 23503");
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void contendedUpdatesKeepTheirSessionsSequenceValues(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    cluster.execute(
        "CREATE SEQUENCE tokens",
        "CREATE TABLE latest (id int PRIMARY KEY, token bigint)",
        "INSERT INTO latest VALUES (1, 0)");

    List<String> results =
        runClients(
            cluster,
            connection -> {
              String token =
                  Sql.queryValue(
                      connection, "UPDATE latest SET token = nextval('tokens') RETURNING token");
              assertThat(Sql.queryValue(connection, "SELECT currval('tokens')")).isEqualTo(token);
              return token;
            });

    assertThat(results).doesNotHaveDuplicates().allMatch(token -> token.matches("\\d+"));
  }

  @Test
  void aLockInTheLastBatchOfATransactionIsCertified() throws Exception {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    cluster.execute(
        "CREATE TABLE shows (id int PRIMARY KEY)",
        "CREATE TABLE entries (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), show_id int REFERENCES shows, position int)",
        "INSERT INTO shows VALUES (1)");

    List<String> results =
        runClients(
            cluster,
            connection -> {
              Sql.execute(
                  connection,
                  "SELECT id FROM shows FOR UPDATE;"
                      + " INSERT INTO entries (show_id, position) SELECT 1, count(*) FROM entries");
              return "inserted";
            });

    assertThat(results).containsOnly("inserted");
    try (Connection connection = cluster.connect()) {
      assertThat(Sql.queryColumn(connection, "SELECT position FROM entries"))
          .hasSameSizeAs(results)
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void theHistoryIsValidWhileReplicasAndTheLeaderAreKilled(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    double groupCount = sumCounter(cluster, "groups");
    double queuedCount = sumCounter(cluster, "queued_transactions");
    CheckSettings settings = new CheckSettings();
    settings.clientCount = 64;

    CheckReport report =
        FaultHistory.recordHistoryAtRate(
            cluster,
            settings,
            () -> {
              cluster.waitUntil(
                  "groups and permits are in use",
                  () ->
                      sumCounter(cluster, "groups") > groupCount
                          && sumCounter(cluster, "queued_transactions") > queuedCount);
              killNodesInTurn(cluster);
            });

    assertThat(report.passed()).as(report::format).isTrue();
    cluster.assertReplicasIdentical();
  }

  @ParameterizedTest
  @EnumSource(names = {"COUNTER", "BEST_AVAILABLE", "TRANSFERS"})
  void aHotVariantStaysCorrectWhileReplicasAndTheLeaderAreKilled(Variant variant) {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    String counter = variant == Variant.COUNTER ? "groups" : "home_commits";
    double initialCount = sumCounter(cluster, counter);
    BenchSettings settings = new BenchSettings();
    settings.variant = variant;
    settings.scale = 4;
    settings.accountCount = 100;
    settings.connections = CLIENT_COUNT;
    settings.warmupSeconds = 1;
    settings.durationSeconds = 15;

    BackgroundOnSale load = BackgroundOnSale.start(cluster, settings);
    cluster.waitUntil(counter + " rises", () -> sumCounter(cluster, counter) > initialCount);
    killNodesInTurn(cluster);

    load.assertPassed();
  }

  /** One of the replicas has the semaphore. The load may end before the last kill. */
  private static void killNodesInTurn(TestCluster cluster) {
    List<String> nodeIds = new ArrayList<>(cluster.getNodeIds(Role.REPLICA));
    nodeIds.add(1, cluster.getLeaderId());
    for (String nodeId : nodeIds) {
      cluster.kill(nodeId);
      cluster.startNode(nodeId);
      cluster.waitUntilUp();
    }
  }

  /** Returns all results. A retryable error is retried, and another one is a result. */
  private static List<String> runClients(TestCluster cluster, Work work) throws Exception {
    List<Callable<List<String>>> clients = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      int dispatcherNumber = 1 + index % 2;
      clients.add(() -> runClient(cluster, dispatcherNumber, work));
    }
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      List<String> results = new ArrayList<>();
      for (Future<List<String>> client : executor.invokeAll(clients, 3, TimeUnit.MINUTES)) {
        results.addAll(client.get());
      }
      return results;
    } finally {
      executor.shutdownNow();
    }
  }

  private static List<String> runClient(TestCluster cluster, int dispatcherNumber, Work work)
      throws SQLException {
    List<String> results = new ArrayList<>();
    try (Connection connection = cluster.connect(dispatcherNumber)) {
      while (results.size() < STATEMENTS_PER_CLIENT) {
        try {
          results.add(work.run(connection));
        } catch (SQLException exception) {
          if (!Set.of("40001", "57P03").contains(exception.getSQLState())) {
            results.add("error " + exception.getSQLState());
          }
        }
      }
    }
    return results;
  }

  private static double sumCounter(TestCluster cluster, String name) {
    String prefix = "lazyrep_dispatcher_" + name + "_total ";
    return cluster.getNodeIds(Role.DISPATCHER).stream()
        .flatMap(id -> cluster.fetchHttp(id, "/metrics").body().lines())
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
        .sum();
  }
}
