package io.lazyrep.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No setting of a session or of the database changes what the agent's own SQL does. */
class AgentSettingsTest {
  private static final long SEED = 25;
  private static final int SESSION_ROUND_COUNT = 4;

  /**
   * Lists each parameter with other values than its current one. It omits those that would rightly
   * fail or stall the workload, or that the cluster refuses.
   */
  private static final String LIST_VALUES =
      """
      SELECT name || ',' || array_to_string(array_remove(CASE vartype
          WHEN 'bool' THEN '{on,off}' WHEN 'enum' THEN enumvals
          ELSE ARRAY[min_val, least(setting::numeric + 1, max_val::numeric)::text] END, setting), ',')
      FROM pg_settings WHERE context = 'user' AND vartype <> 'string' AND (cardinality(enumvals) = 1) IS NOT TRUE
        AND name !~ 'timeout|transaction_|^tcp_|^debug_print|^trace_|standard_conforming_strings'
      ORDER BY name""";

  private static final List<String> TEXT_SETTINGS =
      List.of(
          "DateStyle = 'German'",
          "TimeZone = 'Asia/Kolkata'",
          "timezone_abbreviations = 'India'",
          "client_encoding = 'LATIN1'",
          "search_path = public, lazyrep_internal, pg_catalog",
          "default_text_search_config = 'simple'",
          "restrict_nonsystem_relation_kind = 'view, foreign-table'",
          "plpgsql.extra_errors = 'all'",
          "plpgsql.extra_warnings = 'all'");

  /** A routine's SET clause can turn standard_conforming_strings off. */
  private static final String WORKLOAD =
      """
      CREATE FUNCTION create_parent() RETURNS void LANGUAGE plpgsql SET standard_conforming_strings = off
        AS 'BEGIN CREATE TABLE parent (id serial PRIMARY KEY, terms tsquery, kind regclass); END';
      SELECT FROM create_parent();
      CREATE TABLE child (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
        parent_id int REFERENCES parent INITIALLY DEFERRED, created timestamptz DEFAULT now());
      CREATE FUNCTION do_nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
      CREATE CONSTRAINT TRIGGER late AFTER INSERT ON parent INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION do_nothing();
      INSERT INTO parent (terms, kind) SELECT 'a & b', 'child' FROM generate_series(1, 3);
      INSERT INTO child (parent_id) VALUES (1);
      TRUNCATE child;
      COPY child (parent_id) FROM STDIN;
      1
      \\.
      BEGIN;
      SELECT FROM pg_advisory_xact_lock(1), pg_notify('channel', ''), txid_current(), pg_backend_pid();
      SAVEPOINT first;
      SELECT count(*) FROM (SELECT FROM parent FOR UPDATE) locked;
      COPY child (parent_id) FROM STDIN;
      2
      \\.
      COMMIT;
      SELECT setval('parent_id_seq', 100), nextval('parent_id_seq'), currval('parent_id_seq'), lastval();
      SELECT last_value >= 101 FROM parent_id_seq;
      ALTER SEQUENCE parent_id_seq RESTART 200;
      ALTER TABLE child ADD token uuid DEFAULT gen_random_uuid(), ADD day date DEFAULT current_date;
      CREATE INDEX CONCURRENTLY by_token ON child (token);
      DROP INDEX CONCURRENTLY by_token;
      CREATE MATERIALIZED VIEW summary AS SELECT random(), now() - created AS age FROM child;
      CREATE ROLE reader VALID UNTIL '2100-01-02';
      GRANT SELECT ON child TO reader;
      CREATE TEMP TABLE staging AS TABLE child;
      SELECT sum(parent_id) FROM staging;
      DROP TABLE staging;
      """;

  @Test
  void workloadRunsWithEverySettingChanged(@TempDir Path directory) throws Exception {
    Random random = new Random(SEED);
    try (TestCluster cluster =
        TestCluster.builder(EngineKind.POSTGRES).replicas(2).certifiers(1).dispatchers(1).start()) {
      for (int round = 0; round < SESSION_ROUND_COUNT; round++) {
        runWorkload(cluster, directory, formatSettings(cluster, random, "SET "));
      }
      // Only a superuser can store a parameter of a library that is not loaded yet.
      cluster.execute(
          "DO 'BEGIN END';" + formatSettings(cluster, random, "ALTER DATABASE lazyrep SET "));
      cluster.restart("replica-1");
      cluster.waitUntilUp();
      runWorkload(cluster, directory, "SET lazyrep.replica = 'replica-1';");
    }
  }

  private static String formatSettings(TestCluster cluster, Random random, String command)
      throws SQLException {
    List<String> settings = new ArrayList<>(TEXT_SETTINGS);
    try (Connection connection = cluster.connect()) {
      for (String row : Sql.queryColumn(connection, LIST_VALUES)) {
        String[] fields = row.split(",", -1);
        settings.add(fields[0] + " = '" + fields[random.nextInt(1, fields.length)] + "'");
      }
    }
    return settings.stream()
        .map(setting -> command + setting + ";\n")
        .collect(Collectors.joining());
  }

  /** The final DROP ROLE replaces the backends, so each round compiles the agent's functions. */
  private static void runWorkload(TestCluster cluster, Path directory, String settings)
      throws Exception {
    Path script = Files.writeString(directory.resolve("workload.sql"), settings + WORKLOAD);
    ProgramResult result =
        cluster.runProgram("psql", "-XAtq", "--set=ON_ERROR_STOP=1", "--file=" + script);
    assertThat(result.requireSuccess().lines().filter(line -> !line.isEmpty()))
        .as(settings)
        .containsExactly("3", "100|101|101|101", "t", "3");
    cluster.assertReplicasIdentical();
    cluster
        .runProgram(
            "psql",
            "-Xc",
            "DROP TABLE parent, child CASCADE; DROP FUNCTION create_parent, do_nothing; DROP ROLE reader")
        .requireSuccess();
  }
}
