package io.lazyrep.system.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Locks, migrations and dumps on PostgreSQL replicas, through real clients. */
class PostgresDataTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.replicas(2).certifiers(1));

  private static final int WORKER_COUNT = 4;

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
  private final ExecutorService executor = Executors.newCachedThreadPool();

  /** The statements of one transaction. */
  private interface Work {
    /** Returns whether the worker has more to do. */
    boolean run(Connection connection) throws SQLException;
  }

  @BeforeEach
  void createEmptySchema() throws SQLException {
    cluster.execute("DROP SCHEMA public CASCADE", "CREATE SCHEMA public");
  }

  @AfterEach
  void checkReplicas() {
    executor.shutdownNow();
    cluster.assertReplicasIdentical();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM events WHERE id = 1 FOR UPDATE",
        "SELECT lock_event()",
        "LOCK TABLE tickets IN EXCLUSIVE MODE"
      })
  void lockThenCountNeverOversells(String lockStatement) throws Exception {
    cluster.execute(
        "CREATE TABLE events (id int PRIMARY KEY)",
        "CREATE TABLE tickets (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), event_id int REFERENCES events)",
        "CREATE FUNCTION lock_event() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM FROM events FOR UPDATE; END'",
        "INSERT INTO events VALUES (1)");
    List<Future<Integer>> workers =
        startWorkers(
            connection -> {
              Sql.execute(connection, lockStatement);
              if (Integer.parseInt(Sql.queryValue(connection, "SELECT count(*) FROM tickets"))
                  >= 40) {
                return false;
              }
              Sql.execute(connection, "INSERT INTO tickets (event_id) VALUES (1)");
              return true;
            });
    assertThat(sumCommits(workers)).isEqualTo(40);
    assertThat(queryValue("SELECT count(*) FROM tickets")).isEqualTo("40");
  }

  @Test
  void migrationsUnderLoadLoseNoRow() throws Exception {
    cluster.execute(
        "CREATE TABLE entries (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), amount int)");
    AtomicBoolean isMigrating = new AtomicBoolean(true);
    List<Future<Integer>> workers =
        startWorkers(
            connection -> {
              boolean continues = isMigrating.get();
              if (continues) {
                Sql.execute(connection, "INSERT INTO entries (amount) VALUES (1)");
              }
              return continues;
            });
    try {
      for (String migration :
          List.of(
              "ALTER TABLE entries ADD created_at timestamptz DEFAULT now()",
              "ALTER TABLE entries ADD token uuid NOT NULL DEFAULT gen_random_uuid()",
              "CREATE UNIQUE INDEX CONCURRENTLY ON entries (token)",
              "ALTER TABLE entries ALTER amount TYPE bigint",
              "ALTER TABLE entries ADD CHECK (amount > 0)",
              "ALTER TABLE entries DROP created_at")) {
        cluster.waitForCommits(20);
        cluster.execute(migration);
      }
    } finally {
      isMigrating.set(false);
    }
    int commitCount = sumCommits(workers);
    assertThat(queryValue("SELECT count(DISTINCT token) FROM entries")).isEqualTo("" + commitCount);
  }

  @Test
  void olderSnapshotNeverSeesRewrittenTableAsEmpty() throws SQLException {
    cluster.execute("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)", "CREATE TABLE other ()");
    try (Connection reader = cluster.connect(2)) {
      reader.setAutoCommit(false);
      Sql.execute(reader, "TABLE other");
      cluster.execute("ALTER TABLE t ALTER id TYPE bigint");
      cluster.assertReplicasIdentical();
      Sql.assertFails(reader, "TABLE t", "40001");
    }
  }

  @Test
  void dumpOmitsAgentObjectsAndRestores(@TempDir Path directory) throws Exception {
    cluster.execute(
        "CREATE EXTENSION citext",
        "CREATE TYPE mood AS ENUM ('sad', 'glad')",
        "CREATE TABLE fans (id int PRIMARY KEY, email citext UNIQUE, moods mood[])",
        "CREATE TABLE visits (fan_id int REFERENCES fans, at date) PARTITION BY RANGE (at)",
        "CREATE TABLE all_visits PARTITION OF visits DEFAULT",
        "INSERT INTO fans VALUES (1, 'A@example.com', '{glad}')",
        "INSERT INTO visits VALUES (1, '2030-01-01')",
        "CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM visits");
    String dump = dumpDatabase();
    assertThat(dump).contains("A@example.com").doesNotContain("lazyrep_");
    Path file = Files.writeString(directory.resolve("dump.sql"), dump);
    createEmptySchema();
    cluster
        .runProgram("psql", "-X", "-1", "-v", "ON_ERROR_STOP=1", "-f", file.toString())
        .requireSuccess();
    assertThat(dumpDatabase()).isEqualTo(dump);
    assertThat(queryValue("TABLE totals")).isEqualTo("1");
  }

  /** Omits the lines with psql's random restriction key. */
  private String dumpDatabase() throws IOException {
    Path server =
        PostgresInstallation.locate(cluster.getConfig()).binDirectory().resolve("postgres");
    return cluster
        .runProgram(server.toRealPath().resolveSibling("pg_dump").toString())
        .requireSuccess()
        .replaceAll("(?m)^\\\\(un)?restrict .*$", "");
  }

  private String queryValue(String sql) throws SQLException {
    try (Connection connection = cluster.connect()) {
      return Sql.queryValue(connection, sql);
    }
  }

  private List<Future<Integer>> startWorkers(Work work) {
    return IntStream.range(0, WORKER_COUNT)
        .mapToObj(index -> executor.submit(() -> runWorker(1 + index % 2, work)))
        .toList();
  }

  /** Repeats {@code work} while it returns true, and returns how often that committed. */
  private int runWorker(int dispatcherNumber, Work work) throws SQLException {
    int commitCount = 0;
    try (Connection connection = cluster.connect(dispatcherNumber)) {
      connection.setAutoCommit(false);
      while (true) {
        try {
          if (!work.run(connection)) {
            return commitCount;
          }
          connection.commit();
          commitCount++;
        } catch (SQLException exception) {
          if (!Set.of("40001", "57P03").contains(exception.getSQLState())) {
            throw exception;
          }
          connection.rollback();
        }
      }
    }
  }

  private static int sumCommits(List<Future<Integer>> workers) throws Exception {
    int commitCount = 0;
    for (Future<Integer> worker : workers) {
      commitCount += worker.get(2, TimeUnit.MINUTES);
    }
    return commitCount;
  }
}
