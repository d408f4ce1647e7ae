package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A statement at home waits for the pending commits of its own rows, and for no others. */
class HomeGateTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS = new SharedClusters(HomeGateTest::configure);

  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED";
  private static final String SERIALIZATION_FAILURE = "40001";
  private static final int MAX_ATTEMPT_COUNT = 20;

  /** A statement that does not wait at the gate usually ends within this time. */
  private static final long STATEMENT_MILLIS = 300;

  /** {@code statement} gets {@code staleSqlState} unless it sees show 2. */
  record Schedule(String earlierStatement, String statement, String staleSqlState) {}

  static Stream<Schedule> listSchedules() {
    String read = "SELECT 1 / count(*) FROM shows WHERE id = 2";
    return Stream.of(
        new Schedule("SELECT FROM shows WHERE id = 1", read, "22012"),
        new Schedule("INSERT INTO sales VALUES (1, 1)", "INSERT INTO sales VALUES (2, 2)", "23503"),
        new Schedule("INSERT INTO holds VALUES (1, 2)", "COMMIT", "23503"));
  }

  @ParameterizedTest
  @MethodSource("listSchedules")
  void statementSeesACommitThatAnotherReplicaHasShown(Schedule schedule) throws Exception {
    assertThat(runWithoutTakeover(CLUSTERS.get(EngineKind.POSTGRES), schedule)).isEmpty();
  }

  @Test
  void statementsMissThatCommitWithoutTheGate() throws Exception {
    try (TestCluster cluster =
        configure(TestCluster.builder(EngineKind.POSTGRES))
            .injectFault(InjectedFault.SKIP_OWN_GATE)
            .start()) {
      for (Schedule schedule : listSchedules().toList()) {
        String sqlState = "";
        // A slow statement can follow the release of the commit.
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && sqlState.isEmpty(); attempt++) {
          sqlState = runWithoutTakeover(cluster, schedule);
        }
        assertThat(sqlState).as("%s", schedule).isEqualTo(schedule.staleSqlState());
      }
    }
  }

  /** A home whose apply is held for over a second is replaced, which aborts the schedule. */
  private static String runWithoutTakeover(TestCluster cluster, Schedule schedule)
      throws Exception {
    String sqlState = SERIALIZATION_FAILURE;
    for (int attempt = 0;
        attempt < MAX_ATTEMPT_COUNT && sqlState.equals(SERIALIZATION_FAILURE);
        attempt++) {
      try {
        sqlState = runBesidePendingCommit(cluster, schedule);
      } catch (SQLException exception) {
        assertThat(exception.getSQLState()).isEqualTo(SERIALIZATION_FAILURE);
      }
    }
    return sqlState;
  }

  private static String runBesidePendingCommit(TestCluster cluster, Schedule schedule)
      throws Exception {
    cluster.execute(
        """
        DROP TABLE IF EXISTS shows, sales, holds;
        CREATE TABLE shows (id int PRIMARY KEY, title text); INSERT INTO shows VALUES (1);
        CREATE TABLE sales (id int PRIMARY KEY, show_id int REFERENCES shows);
        CREATE TABLE holds (id int PRIMARY KEY, show_id int REFERENCES shows INITIALLY DEFERRED)""");
    try (Connection reader = cluster.connect(1);
        Connection writer = cluster.connect(1);
        Connection observer = cluster.connect(1)) {
      Sql.execute(reader, BEGIN + "; UPDATE shows SET title = 'a' WHERE id = 1");
      Sql.execute(reader, schedule.earlierStatement());
      Sql.execute(writer, BEGIN + "; INSERT INTO shows VALUES (2)");
      String homeId = cluster.getStatus().lease().homeId();
      String otherId = homeId.equals("replica-1") ? "replica-2" : "replica-1";
      Sql.execute(observer, "SET lazyrep.replica = '" + otherId + "'");
      CompletableFuture<String> commit;
      CompletableFuture<String> result;
      try (AutoCloseable hold = cluster.holdApply(homeId, "public.shows")) {
        commit = Sql.startStatement(writer, "COMMIT");
        while (Sql.queryColumn(observer, "SELECT id FROM shows WHERE id = 2").isEmpty()) {
          if (commit.isDone() && !commit.get().isEmpty()) {
            return commit.get();
          }
        }
        // If this waited too, every attempt would end with a takeover.
        Sql.execute(reader, "UPDATE shows SET title = 'b' WHERE id = 1");
        result = Sql.startStatement(reader, schedule.statement());
        result.copy().completeOnTimeout("", STATEMENT_MILLIS, TimeUnit.MILLISECONDS).get();
      }
      commit.get();
      return result.get();
    }
  }

  private static TestCluster.Builder configure(TestCluster.Builder builder) {
    return builder.replicas(2).certifiers(1).dispatchers(1);
  }
}
