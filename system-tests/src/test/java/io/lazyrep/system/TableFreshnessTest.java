package io.lazyrep.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A read waits only for the versions of its own tables, and is never shown old rows. */
class TableFreshnessTest {
  private static final String READ_SEAT = "SELECT status FROM seats WHERE id = 1";
  private static final String READ_EVENT = "SELECT title FROM events WHERE id = 1";

  @RegisterExtension
  static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder.certifiers(1));

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void aReplicaThatIsBehindOnSeatsServesEvents(EngineKind engine) throws Exception {
    TestCluster cluster = createTables(engine);
    try (AutoCloseable ignored = sellSeatWhileHolding(cluster);
        Connection reader = connectToReplica1(cluster)) {
      assertThat(Sql.queryValue(reader, READ_EVENT)).isEqualTo("opening night");
      assertThat(Sql.queryValue(reader, "SHOW lazyrep.last_replica")).isEqualTo("replica-1");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void aDeclaredTableSetStartsOnThatReplicaButCannotReadSeats(EngineKind engine) throws Exception {
    TestCluster cluster = createTables(engine);
    try (AutoCloseable ignored = sellSeatWhileHolding(cluster);
        Connection reader = connectToReplica1(cluster)) {
      Sql.execute(reader, "BEGIN");
      Sql.execute(reader, "SET LOCAL lazyrep.tables = 'events'");
      assertThat(Sql.queryValue(reader, READ_EVENT)).isEqualTo("opening night");
      Sql.assertFails(reader, READ_SEAT, "40001");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void aReadOfSeatsGoesElsewhere(EngineKind engine) throws Exception {
    TestCluster cluster = createTables(engine);
    try (AutoCloseable ignored = sellSeatWhileHolding(cluster);
        Connection reader = cluster.connect(2)) {
      for (int count = 0; count < 20; count++) {
        assertThat(Sql.queryValue(reader, READ_SEAT)).isEqualTo("sold");
        assertThat(Sql.queryValue(reader, "SHOW lazyrep.last_replica")).isEqualTo("replica-2");
      }
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void aReadOfSeatsOnThatReplicaWaits(EngineKind engine) throws Exception {
    TestCluster cluster = createTables(engine);
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try (Connection reader = connectToReplica1(cluster)) {
      Future<String> status;
      try (AutoCloseable ignored = sellSeatWhileHolding(cluster)) {
        status = executor.submit(() -> Sql.queryValue(reader, READ_SEAT));
        assertThat(status)
            .failsWithin(Duration.ofMillis(500))
            .withThrowableOfType(TimeoutException.class);
      }
      assertThat(status.get()).isEqualTo("sold");
    } finally {
      executor.shutdown();
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void aReadOfSeatsIsRefusedWhileEveryReplicaIsBehind(EngineKind engine) throws Exception {
    TestCluster cluster = createTables(engine);
    try (Connection reader = cluster.connect(2)) {
      try (AutoCloseable first = cluster.holdApply("replica-2", "public.seats");
          AutoCloseable second = sellSeatWhileHolding(cluster)) {
        Sql.assertFails(reader, READ_SEAT, "57P03");
        assertThat(Sql.queryValue(reader, READ_EVENT)).isEqualTo("opening night");
      }
      assertThat(Sql.queryValue(reader, READ_SEAT)).isEqualTo("sold");
    }
  }

  private static TestCluster createTables(EngineKind engine) throws SQLException {
    TestCluster cluster = CLUSTERS.get(engine);
    cluster.execute(
        "DROP TABLE IF EXISTS seats",
        "DROP TABLE IF EXISTS events",
        "CREATE TABLE events (id integer PRIMARY KEY, title text)",
        "CREATE TABLE seats (id integer PRIMARY KEY, status text)",
        "INSERT INTO events VALUES (1, 'opening night')",
        "INSERT INTO seats VALUES (1, 'free')");
    // It also waits until every replica has applied these statements.
    cluster.assertReplicasIdentical();
    return cluster;
  }

  /** Commits a change of {@code seats} that replica-1 does not apply until the result is closed. */
  private static AutoCloseable sellSeatWhileHolding(TestCluster cluster) throws SQLException {
    AutoCloseable hold = cluster.holdApply("replica-1", "public.seats");
    cluster.execute("UPDATE seats SET status = 'sold' WHERE id = 1");
    return hold;
  }

  private static Connection connectToReplica1(TestCluster cluster) throws SQLException {
    Connection connection = cluster.connect(2);
    Sql.execute(connection, "SET lazyrep.replica = 'replica-1'");
    return connection;
  }
}
