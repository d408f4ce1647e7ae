package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a transaction waits for while replicas are behind. */
class FreshnessTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.certifiers(1).set("dispatcher.start_timeout_ms", 3000));

  private static final String READ_SEAT = "SELECT revision FROM seats";
  private static final String READ_EVENT = "SELECT revision FROM events";

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void aWriteIsVisibleAtOnceThroughTheOtherDispatcher(EngineKind engine) throws SQLException {
    TestCluster cluster = createTables(engine);
    try (Connection writer = cluster.connect(1);
        Connection reader = cluster.connect(2)) {
      for (int revision = 1; revision <= 200; revision++) {
        Sql.execute(writer, "UPDATE seats SET revision = " + revision);
        assertThat(Sql.queryValue(reader, READ_SEAT)).isEqualTo(Integer.toString(revision));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void aReplicaThatIsBehindOnOneTableServesTheOthers(EngineKind engine) throws Exception {
    TestCluster cluster = createTables(engine);
    try (Connection connection = cluster.connect();
        AutoCloseable ignored = cluster.holdApply("replica-1", "public.seats")) {
      cluster.execute("UPDATE seats SET revision = 1");
      for (int round = 0; round < 10; round++) {
        assertThat(Sql.queryValue(connection, READ_SEAT)).isEqualTo("1");
        assertThat(Sql.queryValue(connection, "SHOW lazyrep.last_replica")).isEqualTo("replica-2");
      }
      Sql.execute(connection, "SET lazyrep.replica = 'replica-1'");
      assertThat(Sql.queryValue(connection, READ_EVENT)).isEqualTo("0");
      assertThat(Sql.queryValue(connection, "SHOW lazyrep.last_replica")).isEqualTo("replica-1");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void aReadWaitsUntilItsReplicaHasAppliedTheTable(EngineKind engine) throws Exception {
    TestCluster cluster = createTables(engine);
    try (Connection connection = cluster.connect(2)) {
      Sql.execute(connection, "SET lazyrep.replica = 'replica-1'");
      FutureTask<String> read = new FutureTask<>(() -> Sql.queryValue(connection, READ_SEAT));
      try (AutoCloseable ignored = cluster.holdApply("replica-1", "public.seats")) {
        cluster.execute("UPDATE seats SET revision = 1");
        new Thread(read).start();
        assertThat(read)
            .failsWithin(Duration.ofMillis(500))
            .withThrowableOfType(TimeoutException.class);
      }
      assertThat(read.get()).isEqualTo("1");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void withoutAFreshReplicaAReadIsRefusedAndNeverStale(EngineKind engine) throws Exception {
    TestCluster cluster = createTables(engine);
    try (AutoCloseable ignoredFirst = cluster.holdApply("replica-1", "public.seats");
        AutoCloseable ignoredSecond = cluster.holdApply("replica-2", "public.seats")) {
      cluster.execute("UPDATE seats SET revision = 1");
      try (Connection connection = cluster.connect(2)) {
        assertThat(Sql.queryValue(connection, READ_EVENT)).isEqualTo("0");
        Sql.assertFails(connection, READ_SEAT, "57P03");

        connection.setAutoCommit(false);
        Sql.execute(connection, "SET LOCAL lazyrep.tables = 'events'");
        assertThat(Sql.queryValue(connection, READ_EVENT)).isEqualTo("0");
        Sql.assertFails(connection, READ_SEAT, "57P03");
      }
    }
    try (Connection connection = cluster.connect(2)) {
      assertThat(Sql.queryValue(connection, READ_SEAT)).isEqualTo("1");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void aPausedReplicaAbortsOnlyItsOpenTransactions(EngineKind engine) throws SQLException {
    TestCluster cluster = createTables(engine);
    try (Connection open = cluster.connect();
        Connection autocommit = cluster.connect()) {
      open.setAutoCommit(false);
      Sql.execute(open, "UPDATE events SET revision = 1");
      String replicaId = Sql.queryValue(open, "SHOW lazyrep.last_replica");
      cluster.pause(replicaId);
      try {
        for (int round = 0; round < 20; round++) {
          Sql.execute(autocommit, "UPDATE seats SET revision = revision + 1");
        }
        Sql.assertFails(open, "COMMIT", "40001");
      } finally {
        cluster.resume(replicaId);
      }
      assertThat(Sql.queryValue(autocommit, READ_SEAT)).isEqualTo("20");
      assertThat(Sql.queryValue(autocommit, READ_EVENT)).isEqualTo("0");
    }
    cluster.assertReplicasIdentical();
  }

  /** Returns once both replicas have the rows. */
  private static TestCluster createTables(EngineKind engine) throws SQLException {
    TestCluster cluster = CLUSTERS.get(engine);
    for (String table : List.of("seats", "events")) {
      cluster.execute(
          "DROP TABLE IF EXISTS " + table,
          "CREATE TABLE " + table + " (id int PRIMARY KEY, revision int)",
          "INSERT INTO " + table + " VALUES (1, 0)");
    }
    cluster.assertReplicasIdentical();
    return cluster;
  }
}
