package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.system.support.NodeMetrics;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The row cache loads the block of 32 integer keys in which two reads have missed. */
class AdjacentScopesTest {
  private static final int MAX_READS_UNTIL_HIT = 10_000;

  private TestCluster cluster;
  private Connection connection;

  @AfterEach
  void stopCluster() throws SQLException {
    try (TestCluster ignored = cluster) {
      connection.close();
    }
  }

  @Test
  void theScopesOfABlockNeedNoFurtherLoadAndFollowWrites() throws SQLException {
    startCluster(createBuilder());
    for (long firstKey : new long[] {Long.MIN_VALUE, -32, 0, 128, Long.MAX_VALUE - 31}) {
      cluster.execute(
          ("INSERT INTO t SELECT zone, %s + n, id, zone || n || '.' || id"
                  + " FROM unnest('{a,b}'::text[]) zone, generate_series(0, 30, 2) n,"
                  + " generate_series(1, 2) id")
              .formatted("(" + firstKey + ")::bigint"));
      loadBlock(firstKey);
      cluster.execute("DELETE FROM t WHERE id = 1 AND item = " + (firstKey + 4));
      cluster.execute("INSERT INTO t VALUES ('a', " + (firstKey + 31) + ", 1, 'new')");
      long loadCount = countLoads();
      for (int offset = 0; offset < 32; offset++) {
        List<String> expected =
            switch (offset) {
              case 4 -> List.of("a4.2");
              case 31 -> List.of("new");
              default ->
                  offset % 2 == 0 ? List.of("a" + offset + ".1", "a" + offset + ".2") : List.of();
            };
        assertThat(readUntilHit(firstKey + offset)).isEqualTo(expected);
      }
      assertThat(countLoads()).isEqualTo(loadCount);
    }
  }

  @Test
  void aSingleMissInABlockLoadsNoOtherScope() throws SQLException {
    startCluster(createBuilder());
    readUntilHit(64);
    long hitCount = countHits();
    readScope(65);
    assertThat(countHits()).isEqualTo(hitCount);
  }

  @Test
  void theScopesOfAnOversizedBlockAreLoadedSeparately() throws SQLException {
    startCluster(createBuilder());
    cluster.execute(
        "INSERT INTO t SELECT 'a', item, id, 'v'"
            + " FROM generate_series(64, 95) item, generate_series(1, 100) id");
    for (int key = 64; key < 96; key++) {
      assertThat(readUntilHit(key)).hasSize(100);
    }
  }

  @Test
  void aLaggingReplicaLoadsNoStaleAdjacentScope() throws Exception {
    startCluster(createBuilder());
    try (AutoCloseable ignored = updateWithoutApply()) {
      long loadCount = countLoads();
      readScope(65);
      cluster.waitUntil("the load of the block", () -> countLoads() > loadCount);
      for (int count = 0; count < 50; count++) {
        readScope(65);
      }
    }
    assertThat(readUntilHit(70)).containsExactly("new");
  }

  @Test
  void aLoadWithoutTheVersionsOfAdjacentScopesIsStale() throws Exception {
    startCluster(createBuilder().injectFault(InjectedFault.SKIP_ADJACENT_SCOPE_VERSIONS));
    try (AutoCloseable ignored = updateWithoutApply()) {
      readUntilHit(65);
    }
    assertThat(readUntilHit(70)).containsExactly("old");
  }

  /** Loads key 64, and updates key 70 while the only replica applies nothing. */
  private AutoCloseable updateWithoutApply() throws SQLException {
    cluster.execute("INSERT INTO t VALUES ('a', 70, 1, 'old')");
    readUntilHit(64);
    assertThat(Sql.queryValue(connection, "SELECT count(*) FROM t")).isEqualTo("1");
    AutoCloseable hold = cluster.holdApply("replica-1", "public.t");
    cluster.execute("UPDATE t SET value = 'new' WHERE zone = 'a' AND item = 70");
    return hold;
  }

  /** The second miss starts the load of the whole block, and so does its repetition. */
  private void loadBlock(long firstKey) throws SQLException {
    readUntilHit(firstKey);
    readUntilHit(firstKey + 1);
  }

  private List<String> readUntilHit(long key) throws SQLException {
    long initialHitCount = countHits();
    for (int count = 0; count < MAX_READS_UNTIL_HIT; count++) {
      List<String> values = readScope(key);
      if (countHits() > initialHitCount) {
        return values;
      }
    }
    throw new AssertionError("no hit for key " + key + " in " + MAX_READS_UNTIL_HIT + " reads");
  }

  private List<String> readScope(long key) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(
            "SELECT value FROM t WHERE zone = 'a' AND item = ? ORDER BY id")) {
      statement.setLong(1, key);
      List<String> values = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          values.add(rows.getString(1));
        }
      }
      return values;
    }
  }

  private void startCluster(TestCluster.Builder builder) throws SQLException {
    cluster = builder.start();
    connection = cluster.connect();
    cluster.execute(
        "CREATE TABLE t (zone text, item bigint, id integer, value text,"
            + " PRIMARY KEY (zone, item, id))");
    cluster.waitForReleaseOfTables();
    // The driver's first executions have other messages, and so another template.
    for (int count = 0; count < 10; count++) {
      readScope(1_000_000);
    }
    readUntilHit(1_000_000);
  }

  private long countHits() {
    return NodeMetrics.readCounter(cluster, "dispatcher-1", "dispatcher_row_cache_hits");
  }

  private long countLoads() {
    return NodeMetrics.readCounter(cluster, "dispatcher-1", "dispatcher_row_cache_loads");
  }

  private static TestCluster.Builder createBuilder() {
    return TestCluster.builder(EngineKind.POSTGRES)
        .certifiers(1)
        .dispatchers(1)
        .replicas(1)
        .set("dispatcher.result_cache_mb", 0);
  }
}
