package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Key-prefix versions and cached results spare waits, and never give a stale answer. */
class ScopesAndCachingTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.certifiers(1).set("dispatcher.start_timeout_ms", 3000));

  private static final String UUID_TEXT = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
  private static final Pattern CACHED_READS =
      Pattern.compile("(?m)^lazyrep_dispatcher_cached_reads_total\\S* (\\S+)");

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void aReplicaThatIsBehindOnOnePrefixServesTheOthers(EngineKind engine) throws Exception {
    TestCluster cluster = createTable(engine);
    try (Connection connection = cluster.connect(2);
        PreparedStatement read =
            connection.prepareStatement(
                "SELECT sum(revision) FROM seats WHERE event = ? AND section = ?")) {
      Sql.execute(connection, "SET lazyrep.replica = 'replica-1'");
      try (AutoCloseable ignored = cluster.holdApply("replica-1", "public.seats")) {
        cluster.execute("UPDATE seats SET revision = 1 WHERE event = 1 AND section = 1");
        assertThat(queryValue(read, 1, 2)).isEqualTo("0");
        assertThat(Sql.queryValue(connection, "SELECT sum(revision) FROM seats WHERE event = 2"))
            .isEqualTo("0");
        Sql.execute(connection, "UPDATE seats SET revision = 5 WHERE event = 2 AND section = 2");
        Sql.assertFails(connection, "SELECT sum(revision) FROM seats WHERE event = 1", "57P03");
      }
      assertThat(queryValue(read, 1, 1)).isEqualTo("1");
      assertThat(queryValue(read, 2, 2)).isEqualTo("5");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void everyKindOfWriteInvalidatesTheResultsThatItChanges(EngineKind engine) throws Exception {
    TestCluster cluster = createTable(engine);
    List<String> conditions =
        List.of(
            "event = 1",
            "event = '1' AND section = 2",
            "event = 3",
            "label = 'a'",
            "label = 'e'",
            "event = 2 OR event = 1",
            "event = 01",
            "event = 1.0",
            "token = '" + UUID_TEXT.toUpperCase(Locale.ROOT) + "'");
    List<String> writes =
        List.of(
            "UPDATE seats SET revision = 1 WHERE label = 'a'",
            "UPDATE seats SET event = 3 WHERE event = 1 AND section = 2",
            "UPDATE seats SET label = 'e' WHERE label = 'a'",
            "UPDATE seats SET token = '" + UUID_TEXT + "' WHERE event = 3",
            "INSERT INTO seats VALUES (1, 2, NULL, NULL, 7)",
            "INSERT INTO seats SELECT n, 9, NULL, NULL, 1 FROM generate_series(1, 500) AS numbers (n)",
            "DELETE FROM seats WHERE revision = 7",
            "ALTER TABLE seats ADD COLUMN extra int DEFAULT 3",
            "UPDATE seats SET revision = revision + 1",
            "TRUNCATE seats");
    try (Connection writer = cluster.connect(1);
        Connection reader = cluster.connect(2)) {
      writer.setAutoCommit(false);
      for (String write : writes) {
        Sql.execute(writer, write);
        Map<String, String> expected = new LinkedHashMap<>();
        for (String condition : conditions) {
          String query =
              "SELECT count(*) * 1000 + coalesce(sum(revision), 0) FROM seats WHERE " + condition;
          expected.put(query, Sql.queryValue(writer, query));
        }
        writer.commit();
        for (int round = 0; round < 3; round++) {
          for (Map.Entry<String, String> query : expected.entrySet()) {
            assertThat(Sql.queryValue(reader, query.getKey()))
                .as("%s after %s", query.getKey(), write)
                .isEqualTo(query.getValue());
          }
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void reusesOnlyResultsThatDependOnNothingButRows(EngineKind engine) throws Exception {
    TestCluster cluster = createTable(engine);
    try (Connection connection = cluster.connect(1)) {
      List<String> values = new ArrayList<>(List.of("now()", "current_timestamp", "random()"));
      if (engine == EngineKind.POSTGRES) {
        // The embedded engine refuses the input "now".
        values.addAll(List.of("'now'::timestamp", "label::timestamp"));
      }
      double initialCount = countCachedReads(cluster);
      for (int round = 0; round < 20; round++) {
        for (String value : values) {
          Sql.execute(connection, "SELECT " + value + " FROM seats WHERE event = 9");
        }
      }
      assertThat(countCachedReads(cluster)).isEqualTo(initialCount);
      for (int round = 0; round < 1000 && countCachedReads(cluster) == initialCount; round++) {
        assertThat(
                Sql.queryValue(
                    connection, "SELECT label FROM seats WHERE event = 1 AND section = 1"))
            .isEqualTo("a");
      }
      assertThat(countCachedReads(cluster)).isGreaterThan(initialCount);
    }
  }

  @Test
  void aResultIsNotSharedAcrossRolesSettingsOrTimes() throws Exception {
    TestCluster cluster = createTable(EngineKind.POSTGRES);
    cluster.execute(
        "ALTER TABLE seats ADD COLUMN data bytea DEFAULT 'x'",
        "CREATE ROLE visitor",
        "GRANT visitor TO lazyrep");
    String query = "SELECT data FROM seats WHERE event = 1 AND section = 1";
    try (Connection connection = cluster.connect(1);
        PreparedStatement readTime =
            connection.prepareStatement("SELECT ?::timestamp FROM seats WHERE label = 'a'")) {
      Set<String> times = new HashSet<>();
      readTime.setObject(1, "now", Types.OTHER);
      for (int round = 0; round < 20; round++) {
        assertThat(Sql.queryValue(connection, query)).isEqualTo("\\x78");
        times.add(queryValue(readTime));
      }
      assertThat(times).hasSize(20);
      Sql.execute(connection, "SET bytea_output = 'escape'");
      assertThat(Sql.queryValue(connection, query)).isEqualTo("x");
      Sql.execute(connection, "SET ROLE visitor");
      Sql.assertFails(connection, query, "42501");
    }
  }

  @Test
  void theObjectIdsOfACachedResultAreLookedUpOnItsReplica() throws Exception {
    TestCluster cluster = createTable(EngineKind.POSTGRES);
    String query = "SELECT label FROM seats WHERE event = 1";
    for (String replica : List.of("replica-1", "replica-2")) {
      try (Connection connection = cluster.connect(1);
          PreparedStatement read = connection.prepareStatement(query)) {
        for (int round = 0; round < 20; round++) {
          queryValue(read);
        }
        Sql.execute(connection, "SET lazyrep.replica = '" + replica + "'");
        queryValue(read);
        Sql.execute(connection, "RESET lazyrep.replica");
        try (ResultSet rows = read.executeQuery()) {
          // The driver reads the catalog, with the table's object id from the RowDescription.
          assertThat(rows.getMetaData().getTableName(1)).isEqualTo("seats");
        }
      }
    }
  }

  private static String queryValue(PreparedStatement statement, long... parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setLong(index + 1, parameters[index]);
    }
    try (ResultSet rows = statement.executeQuery()) {
      rows.next();
      return rows.getString(1);
    }
  }

  private static double countCachedReads(TestCluster cluster) throws Exception {
    Matcher sample = CACHED_READS.matcher(cluster.fetchHttp("dispatcher-1", "/metrics").body());
    assertThat(sample.find()).isTrue();
    return Double.parseDouble(sample.group(1));
  }

  private static TestCluster createTable(EngineKind engine) throws SQLException {
    TestCluster cluster = CLUSTERS.get(engine);
    cluster.execute(
        "DROP TABLE IF EXISTS seats",
        "CREATE TABLE seats (event int, section smallint, label varchar(9) UNIQUE, token uuid UNIQUE, revision int, PRIMARY KEY (event, section))",
        "INSERT INTO seats VALUES (1, 1, 'a', NULL, 0), (1, 2, 'b', NULL, 0), (2, 1, 'c', NULL, 0), (2, 2, 'd', NULL, 0)");
    cluster.assertReplicasIdentical();
    return cluster;
  }
}
