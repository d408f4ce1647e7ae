package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.Step;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas compute a value again only if they must get the origin's result. */
class DdlValuesTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | ALTER n TYPE timestamp USING current_timestamp::timestamp
          true  | ALTER n TYPE text USING current_date::text
          true  | ALTER n TYPE text USING localtime :: text, ALTER id TYPE bigint USING id::bigint
          true  | ALTER n TYPE text USING/**/now()
          true  | ALTER n TYPE text USING tableoid::text
          true  | ALTER word TYPE timestamptz USING word::timestamptz
          true  | ALTER word TYPE timestamp USING word::timestamptz at time zone 'UTC'
          true  | ADD g text GENERATED ALWAYS AS (read_clock()) STORED
          true  | ADD c text DEFAULT read_clock() CHECK (c > '')
          false | ALTER n TYPE bigint
          false | ALTER n TYPE numeric(9, 2) USING "n"::numeric(9, 2), ALTER id TYPE text
          false | ALTER n TYPE double precision USING n::double precision
          false | ALTER word TYPE moment USING word::public.moment
          false | ADD g text GENERATED ALWAYS AS (coalesce(upper(n::text), word)) STORED
          false | ADD c text DEFAULT read_clock()
          false | ADD c stamp DEFAULT now(), ALTER c SET DEFAULT '2030-01-01'
          """)
  void copiesRowsUnlessRewriteIsRepeatable(boolean isCopied, String action) {
    PAIR.commit(
        "CREATE TYPE moment AS ENUM ('now')",
        "CREATE DOMAIN stamp AS timestamptz",
        "CREATE FUNCTION read_clock() RETURNS text IMMUTABLE RETURN clock_timestamp()::text",
        "CREATE TABLE t (id int PRIMARY KEY, n int, word text)",
        "INSERT INTO t VALUES (1, 1, 'now')");
    String statement = "ALTER TABLE t " + action;
    assertThat(hasRows(PAIR.commit(statement))).isEqualTo(isCopied);
    assertThat(PAIR.queryRows("TABLE t")).hasSize(1);
  }

  @Test
  void copiesObjectIdsThatBecomeNumbers() {
    PAIR.commit("CREATE TABLE t (source regclass)", "INSERT INTO t VALUES ('t')");
    PAIR.commit("ALTER TABLE t ALTER source TYPE bigint");
    assertThat(PAIR.queryRows("TABLE t")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          bytea_output = escape      | content::text                | abc
          bytea_output = escape      | textin(byteaout(content))    | abc
          extra_float_digits = -12   | ratio::text                  | 0.333
          quote_all_identifiers = on | quote_ident(name)            | "a"
          """)
  void storesGeneratedValueOfTheOrigin(String setting, String expression, String expected) {
    PAIR.commit(
        "CREATE TABLE t (content bytea, ratio float8, name text,"
            + " g text GENERATED ALWAYS AS (%s) STORED)".formatted(expression));
    PAIR.commit("SET LOCAL " + setting, "INSERT INTO t VALUES ('abc', 1 / 3.0, 'a')");
    assertThat(PAIR.queryRows("SELECT g FROM t")).containsExactly(expected);
    PAIR.commit("DELETE FROM t");
  }

  @Test
  void replicatesEvaluatedPartitionBounds() {
    PAIR.commit(
        "CREATE TABLE t (at timestamptz) PARTITION BY RANGE (at)",
        "CREATE TABLE attached (LIKE t)",
        "CREATE TABLE others PARTITION OF t DEFAULT",
        "SET LOCAL TimeZone = 'Asia/Tokyo'",
        "CREATE TABLE past PARTITION OF t FOR VALUES FROM (MINVALUE) TO ((now())) WITH (fillfactor = 90)",
        "ALTER TABLE t ATTACH PARTITION attached FOR VALUES FROM (clock_timestamp()) TO ('infinity')");
    assertThat(
            PAIR.queryRows(
                "SELECT pg_get_expr(relpartbound, 0) FROM pg_class WHERE relispartition ORDER BY 1"))
        .hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ALTER day SET DEFAULT 'now'",
        "ALTER TABLE t ALTER day SET DEFAULT $$tomorrow$$",
        "ALTER TABLE t ALTER day SET DEFAULT E'tod\\x61y'",
        "ALTER TABLE t ALTER day SET DEFAULT 'to'\n'day'",
        "ALTER TABLE t ADD CHECK (day = ANY ('{yesterday}'))",
        "CREATE FUNCTION f(day date = 'today') RETURNS int RETURN 1",
        "CREATE FUNCTION f() RETURNS date RETURN date 'today'"
      })
  void refusesRelativeDateConstants(String statement) {
    PAIR.commit("CREATE TABLE t (day date, label text DEFAULT 'today')");
    assertThat(PAIR.getSqlState(statement)).isEqualTo("0A000");
  }

  @Test
  void replicatesEveryCommandOfRepeatedAndNestedScripts() {
    PAIR.commit(
        "CREATE TABLE database (id int)",
        """
        DO $outer$ BEGIN FOR round IN 1..2 LOOP EXECUTE $script$
          GRANT SELECT ON database TO PUBLIC;
          DO $inner$ BEGIN EXECUTE 'CREATE TABLE x (); DROP TABLE x'; END $inner$;
          COMMENT ON TABLE database IS 'last';
          DO $inner$ BEGIN CREATE TABLE y (); EXCEPTION WHEN duplicate_table THEN END $inner$;
          REVOKE SELECT ON database FROM PUBLIC;
        $script$; END LOOP; END $outer$""");
    assertThat(
            PAIR.queryRows(
                "SELECT has_table_privilege('public', 'database', 'SELECT'),"
                    + " obj_description('database'::regclass), to_regclass('x'), to_regclass('y')"))
        .containsExactly("f|last|null|y");
  }

  private static boolean hasRows(Writeset writeset) {
    return Changes.decode(writeset.changes()).steps().stream()
        .anyMatch(Step.Rows.class::isInstance);
  }
}
