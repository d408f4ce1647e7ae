package io.lazyrep.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLWarning;

/** Client code never runs as the superuser, and never sees the agent's secret. */
class AgentIsolationTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(
          builder ->
              builder
                  .replicas(2)
                  .certifiers(1)
                  .dispatchers(1)
                  .set(PostgresSettings.LARGE_TRANSACTION_KB.key(), 1024));

  private static final long SEED = 20;

  /** The warning covers the statements during which the agent suppresses the server's log. */
  private static final String CREATE_PROBES =
      """
      CREATE OR REPLACE FUNCTION public.probe(value int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
      DECLARE
        context pg_catalog.text;
      BEGIN
        GET DIAGNOSTICS context = PG_CONTEXT;
        IF current_user = 'lazyrep_agent' OR context ~ '[$]\\d = ''(\\\\x[0-9a-f]{32}''|[^'']*wal_start)' THEN
          RAISE LOG 'violation by %: %', current_user, replace(context, E'\\n', ' < ');
          RAISE WARNING 'violation by %: %', current_user, context;
        END IF;
        RETURN value;
      END $$;
      CREATE OR REPLACE FUNCTION public.inlined(value int) RETURNS int IMMUTABLE
      RETURN value + public.probe(0)""";

  /** Each defines the table {@code t}. An at sign stands for an expression of the column n. */
  private static final Map<String, String> DEFINITIONS =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("index_key", formatTable("") + "CREATE INDEX ON t ((@))"),
              Map.entry("unique_key", formatTable("") + "CREATE UNIQUE INDEX ON t (id, (@))"),
              Map.entry("predicate", formatTable("") + "CREATE INDEX ON t (n) WHERE @ > 0"),
              Map.entry("statistics", formatTable("") + "CREATE STATISTICS s ON (@) FROM t"),
              Map.entry("checked", formatTable(", CHECK (@ >= 0)")),
              Map.entry("generated", formatTable(", g int GENERATED ALWAYS AS (@) STORED")),
              Map.entry("defaulted", formatTable(", d int DEFAULT public.probe(0)")),
              Map.entry(
                  "forced_policy",
                  formatTable("")
                      + """
                      ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
                      CREATE POLICY p ON t USING (@ >= 0)"""),
              Map.entry(
                  "forced_policy_with_index",
                  formatTable("")
                      + """
                      ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
                      CREATE POLICY p ON t USING (@ >= 0); CREATE INDEX ON t ((@))"""),
              Map.entry(
                  "object_reference",
                  formatTable(", r regclass DEFAULT 'pg_class'") + "CREATE INDEX ON t ((@))"),
              Map.entry(
                  "domains",
                  """
                  CREATE TYPE pair AS (n public.checked, terms tsquery);
                  CREATE DOMAIN checked_pair AS pair CHECK (public.inlined((VALUE).n) >= 0);
                  CREATE DOMAIN checked_query AS tsquery CHECK (public.inlined(numnode(VALUE)) >= 0);
                  CREATE TYPE checked_range AS RANGE (subtype = public.checked);
                  CREATE FUNCTION format_pair(pair) RETURNS text RETURN public.probe(1)::text;
                  CREATE CAST (pair AS text) WITH FUNCTION format_pair AS IMPLICIT;"""
                      + formatTable(
                          """
                          , a checked_pair DEFAULT ROW(1, 'a'), b checked_pair,
                          c checked_pair[] DEFAULT '{"(1,a)"}', d checked_query DEFAULT 'a',
                          e checked_range DEFAULT '[1,2]', f int GENERATED ALWAYS AS IDENTITY""")),
              Map.entry(
                  "domain_reference",
                  "CREATE TABLE parent (id public.checked PRIMARY KEY); INSERT INTO parent VALUES (1);"
                      + formatTable(
                          ", p bigint DEFAULT 1 REFERENCES parent, q int DEFAULT 1 REFERENCES parent")),
              Map.entry(
                  "partition_key",
                  """
                  CREATE TABLE t (id int, n int) PARTITION BY RANGE ((@));
                  CREATE TABLE leaf PARTITION OF t FOR VALUES FROM (0) TO (1000)"""),
              Map.entry(
                  "partition_identity",
                  """
                  CREATE TABLE t (id int, n int, i int GENERATED ALWAYS AS IDENTITY) PARTITION BY RANGE ((@ + i));
                  CREATE TABLE leaf PARTITION OF t FOR VALUES FROM (0) TO (1000000)"""),
              Map.entry(
                  "partition_bound",
                  """
                  CREATE TABLE t (id int, n int, d public.checked DEFAULT 1,
                    i int GENERATED ALWAYS AS IDENTITY) PARTITION BY RANGE (d, i);
                  CREATE TABLE leaf PARTITION OF t FOR VALUES FROM (0, 0) TO (9, 9)""")));

  private static final List<String> EXPRESSIONS =
      List.of("public.probe(n) + public.probe(0)", "public.probe(n) + public.inlined(n)");

  /** The groups can run in any order. Each statement is a message of its own. */
  private static final List<List<String>> OPERATIONS =
      List.of(
          List.of(
              "INSERT INTO t (id, n) VALUES (1, 1), (2, 2)",
              "UPDATE t SET n = n + 1",
              "DELETE FROM t WHERE id = 1"),
          List.of(
              "INSERT INTO t (id, n) VALUES (3, 3)",
              "BEGIN",
              "SELECT count(*) FROM (SELECT FROM t FOR SHARE) locked",
              "SAVEPOINT s",
              "SELECT count(*) FROM (SELECT FROM t FOR UPDATE) locked",
              "INSERT INTO t (id, n) VALUES (4, 4)",
              "COMMIT"),
          List.of(
              "INSERT INTO t (id, n) VALUES (5, 5)",
              "BEGIN ISOLATION LEVEL READ COMMITTED",
              "SELECT count(*) FROM (SELECT FROM t FOR KEY SHARE) locked",
              "INSERT INTO t (id, n) VALUES (6, 6)",
              "COMMIT"),
          List.of("INSERT INTO t (id, n) VALUES (7, 7)", "COPY t (id, n) FROM STDIN"),
          List.of(
              "INSERT INTO t (id, n) SELECT generate_series(1000, 2100), 1",
              "DELETE FROM t WHERE id >= 1000"),
          List.of(
              """
              CREATE FUNCTION refill() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO t (id, n) VALUES (8, 8); RETURN NULL; END';
              CREATE TRIGGER a AFTER TRUNCATE ON t EXECUTE FUNCTION refill()""",
              "TRUNCATE t"),
          List.of("ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid()"),
          List.of("ALTER TABLE t ADD added public.checked DEFAULT public.probe(1)"),
          List.of(
              "CREATE MATERIALIZED VIEW v AS SELECT n FROM t; CREATE INDEX ON v ((@))",
              "CREATE INDEX CONCURRENTLY ON v (n, (@))",
              "REFRESH MATERIALIZED VIEW v"),
          List.of(
              "BEGIN",
              "CREATE TEMP TABLE staging () ON COMMIT DROP",
              "CREATE TEMP VIEW staged AS TABLE staging",
              "CREATE TABLE copied AS TABLE t",
              "DROP TABLE copied",
              "COMMIT"));

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
  private final List<String> notices = new ArrayList<>();

  private static String formatTable(String moreColumns) {
    return "CREATE TABLE t (id int PRIMARY KEY, n int" + moreColumns + ");";
  }

  @BeforeEach
  void createProbes() throws SQLException {
    cluster.execute(CREATE_PROBES);
  }

  @AfterEach
  void assertNoViolation() {
    cluster.assertReplicasIdentical();
    List<String> messages = new ArrayList<>(notices);
    messages.addAll((cluster.readLog("replica-1") + cluster.readLog("replica-2")).lines().toList());
    assertThat(
            messages.stream()
                .filter(text -> text.matches("(?s).*(violation by [a-z]|\\$1 = '\\\\x).*"))
                .distinct())
        .isEmpty();
  }

  @Test
  void expressionsRunWithoutPrivilegesOfTheAgent(@TempDir Path directory) throws Exception {
    Random random = new Random(SEED);
    cluster.execute("CREATE DOMAIN checked AS int CHECK (probe(VALUE) + probe(0) >= 0)");
    for (Map.Entry<String, String> definition : DEFINITIONS.entrySet()) {
      String expression = EXPRESSIONS.get(random.nextInt(EXPRESSIONS.size()));
      List<List<String>> operations = new ArrayList<>(OPERATIONS);
      Collections.shuffle(operations, random);
      operations.add(0, List.of("CREATE SCHEMA " + definition.getKey(), definition.getValue()));
      try (Connection connection = cluster.connect()) {
        execute(connection, "SET search_path = " + definition.getKey());
        execute(connection, "SET constraint_exclusion = on");
        execute(connection, "SET log_parameter_max_length_on_error = -1");
        for (String sql : operations.stream().flatMap(List::stream).toList()) {
          // PostgreSQL has no COPY FROM under row security.
          if (!sql.startsWith("COPY") || !definition.getValue().contains("POLICY")) {
            execute(connection, sql.replace("@", expression));
          }
        }
      } catch (SQLException exception) {
        throw new AssertionError("a statement failed for " + definition.getKey(), exception);
      }
    }
    cluster.runOnDirectory("verify").requireSuccess();
    cluster.runOnDirectory("backup", "--to=" + directory.resolve("backup")).requireSuccess();
  }

  @Test
  void bulkCopyRunsWithoutPrivilegesOfTheAgent() throws Exception {
    cluster.execute(
        "CREATE TABLE loaded (id int PRIMARY KEY, n int); INSERT INTO loaded VALUES (0, 0)",
        "CREATE STATISTICS probed ON (n + probe(0)) FROM loaded");
    String rows =
        IntStream.rangeClosed(1, 50_000).mapToObj(id -> id + "\t1\n").collect(Collectors.joining());
    try (Connection connection = cluster.connect()) {
      copyRows(connection, "COPY loaded FROM STDIN", rows);
      assertThat(Sql.queryValue(connection, "SELECT sum(n) FROM loaded")).isEqualTo("50000");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          enum_key       | ENUM ('a', 'b')           | k            | a       | b       | a
          array_key      | ENUM ('a', 'b')           | k[]          | {a}     | {b}     | {a}
          range_key      | RANGE (subtype = numeric) | k            | [1,2]   | [3,4]   | [1.0,2]
          multirange_key | RANGE (subtype = numeric) | k_multirange | {[1,2]} | {[3,4]} | {[1.0,2]}
          composite_key  | (x numeric)               | k            | (1)     | (2)     | (1.0)
          """)
  void appliesRowsWhoseKeyHasAnImplicitCast(
      String schema,
      String definition,
      String keyType,
      String firstKey,
      String secondKey,
      String equalKey)
      throws Exception {
    try (Connection connection = cluster.connect()) {
      execute(connection, "CREATE SCHEMA %1$s; SET search_path = %1$s".formatted(schema));
      execute(
          connection,
          """
          CREATE TYPE k AS %1$s; CREATE DOMAIN d AS %2$s;
          CREATE TABLE t (id %2$s PRIMARY KEY, n int);
          CREATE FUNCTION format_key(%2$s) RETURNS text RETURN public.probe(1)::text"""
              .formatted(definition, keyType));
      execute(
          connection, "INSERT INTO t VALUES ('%s', 0), ('%s', 1)".formatted(firstKey, secondKey));
      execute(connection, "UPDATE t SET n = n + 1");
      execute(
          connection, "CREATE CAST (" + keyType + " AS text) WITH FUNCTION format_key AS IMPLICIT");
      execute(connection, "UPDATE t SET n = n * 10");
      execute(connection, "UPDATE t SET id = '" + equalKey + "', n = 11 WHERE n = 10");
      execute(connection, "SELECT FROM t FOR UPDATE; DELETE FROM t WHERE n = 20");
      execute(
          connection, "CREATE TABLE later (id d PRIMARY KEY, n int); INSERT INTO later TABLE t");
      execute(connection, "UPDATE later SET n = n + 1");
      assertThat(Sql.queryColumn(connection, "SELECT concat(id, n) FROM later"))
          .containsExactly(equalKey + "12");
    }
  }

  @Test
  void scansATableWhoseOwnerCannotPlanItsExpressions(@TempDir Path directory) throws Exception {
    cluster.execute(
        """
        CREATE ROLE archivist; GRANT archivist TO lazyrep; GRANT CREATE ON SCHEMA public TO archivist;
        CREATE SCHEMA util;
        CREATE FUNCTION util.fold_case(text) RETURNS text IMMUTABLE RETURN lower($1) || probe(0)::text;
        CREATE FUNCTION normalize_name(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT util.fold_case($1)';
        CREATE TABLE artists (id int PRIMARY KEY, name text); INSERT INTO artists VALUES (1, 'A');
        CREATE INDEX ON artists (normalize_name(name));
        CREATE STATISTICS names ON (normalize_name(name)) FROM artists;
        CREATE TABLE albums (artist_id int)""",
        "ALTER TABLE artists OWNER TO archivist");
    cluster.execute("INSERT INTO albums SELECT id FROM artists FOR SHARE");
    cluster.runOnDirectory("verify").requireSuccess();
    cluster.runOnDirectory("backup", "--to=" + directory.resolve("backup")).requireSuccess();
    try (Connection connection = cluster.connect()) {
      assertThat(
              Sql.queryColumn(
                  connection,
                  "SELECT stxname FROM pg_statistic_ext JOIN pg_class c ON c.oid = stxrelid"
                      + " WHERE relname = 'artists' AND relhasindex"))
          .containsExactly("names");
    }
  }

  @Test
  void earlyApplyNoticesNewExpressions() throws Exception {
    // The check pauses the early apply until its replica has the statistics object.
    cluster.execute(
        """
        CREATE FUNCTION pause(id int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
          IF id = 1 AND current_setting('session_replication_role') = 'replica' THEN
            RAISE LOG 'early apply has paused';
            WHILE NOT public.has_statistics() LOOP PERFORM pg_sleep(0.02); END LOOP;
          END IF;
          RETURN true;
        END $$;
        CREATE FUNCTION has_statistics() RETURNS boolean LANGUAGE plpgsql
          AS $$ BEGIN RETURN EXISTS (SELECT FROM pg_statistic_ext WHERE stxname = 'late'); END $$;
        CREATE TABLE earlier (id int PRIMARY KEY CHECK (pause(id)), note text);
        CREATE TABLE later (id int PRIMARY KEY, n int); INSERT INTO later VALUES (1, 1)""");
    try (Connection connection = cluster.connect()) {
      // At home, the DDL would wait for this commit, and that for the paused replica.
      String homeId = cluster.getStatus().lease().homeId();
      String originId = homeId.equals("replica-1") ? "replica-2" : "replica-1";
      execute(connection, "SET lazyrep.replica = '" + originId + "'");
      CompletableFuture<String> outcome =
          Sql.startStatement(
              connection,
              "INSERT INTO earlier SELECT generate_series(1, 2000), repeat('x', 1000); UPDATE later SET n = 2");
      cluster.waitUntil(
          "the pause", () -> cluster.readLog(homeId).contains("early apply has paused"));
      cluster.execute("CREATE STATISTICS late ON (n + probe(0)) FROM later");
      assertThat(outcome.get()).isIn("", "40001");
    }
  }

  @Test
  void typesOfClientsDoNotReachVariablesOfTheAgent() throws Exception {
    // A new role replaces the backends that have already compiled the agent's functions.
    cluster.execute(
        "CREATE SCHEMA shadow",
        "CREATE DOMAIN shadow.text AS text CHECK (probe(length(VALUE)) >= 0)",
        "CREATE ROLE unused");
    try (Connection connection = cluster.connect()) {
      execute(connection, "BEGIN; SET LOCAL search_path = shadow, pg_catalog");
      execute(
          connection,
          """
          DO $$ BEGIN
            PERFORM lazyrep_internal.encode_fields('a');
          EXCEPTION WHEN insufficient_privilege THEN
          END $$""");
      execute(connection, "SELECT pg_notify('channel', 'payload'); COMMIT");
    }
  }

  private static void copyRows(Connection connection, String sql, String rows)
      throws SQLException, IOException {
    connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(rows));
  }

  private void execute(Connection connection, String sql) throws SQLException, IOException {
    if (sql.startsWith("COPY")) {
      copyRows(connection, sql, "100\t1\n101\t2\n");
      return;
    }
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      for (SQLWarning next = statement.getWarnings(); next != null; next = next.getNextWarning()) {
        notices.add(String.valueOf(((PSQLWarning) next).getServerErrorMessage()));
      }
    } catch (SQLException exception) {
      throw new SQLException(sql, exception);
    }
  }
}
