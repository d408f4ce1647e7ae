package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.catalog.BinaryValues;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A row is either refused before its commit, or is stored unchanged and can be found again. */
class ValueRoundTripTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  /** A line of extreme-values.txt. */
  private record Sample(String outcome, String type, String expression) {}

  private static List<Sample> readSamples() throws IOException {
    try (InputStream input = ValueRoundTripTest.class.getResourceAsStream("extreme-values.txt")) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split(" \\| ", 3))
          .map(fields -> new Sample(fields[0], fields[1], fields[2]))
          .toList();
    }
  }

  @Test
  void coversEveryBuiltInType() throws IOException {
    String sampleTypes =
        readSamples().stream()
            .map(sample -> "'" + sample.type() + "'::regtype")
            .collect(Collectors.joining(","));
    assertThat(
            PAIR.first.queryRows(
                "SELECT typname FROM pg_type WHERE oid < 10000 AND typarray <> 0"
                    + " AND typtype IN ('b', 'r', 'm') AND typname <> 'gtsvector' AND oid NOT IN (%s)"
                        .formatted(sampleTypes)))
        .isEmpty();
    for (String row :
        PAIR.first.queryRows(
            "SELECT oid, typinput = 'array_in'::regproc FROM pg_type"
                + " WHERE oid < 10000 AND lazyrep_internal.has_portable_binary_form(oid)")) {
      int typeOid = Integer.parseInt(row.split("\\|", -1)[0]);
      assertThat(BinaryValues.isArray(typeOid)).as(row).isEqualTo(row.endsWith("t"));
    }
  }

  @Test
  void storesOrRefusesExtremeValues() throws IOException {
    List<Sample> samples = readSamples();
    List<String> types = samples.stream().map(Sample::type).distinct().toList();
    List<String> definitions = new ArrayList<>(List.of("CREATE DOMAIN text_image AS int"));
    for (int index = 0; index < types.size(); index++) {
      String columns = "v %1$s, vs %1$s[]".formatted(types.get(index));
      definitions.add("CREATE TABLE keyed_%d (id int PRIMARY KEY, %s)".formatted(index, columns));
      definitions.add("CREATE TABLE keyless_%d (id int, v %s)".formatted(index, types.get(index)));
      definitions.add("CREATE TABLE text_%d (id text_image, %s)".formatted(index, columns));
    }
    PAIR.commit(definitions.toArray(String[]::new));
    SoftAssertions assertions = new SoftAssertions();
    for (Sample sample : samples) {
      String value = "(%s)::%s".formatted(sample.expression(), sample.type());
      for (String kind : List.of("keyed_", "keyless_", "text_")) {
        String table = kind + types.indexOf(sample.type());
        String array = kind.equals("keyless_") ? "" : ", array_fill(%s, '{2}')".formatted(value);
        String insertion = "INSERT INTO %s VALUES (1, %s%s)".formatted(table, value, array);
        String sqlState = PAIR.getSqlState(insertion);
        if (!sample.outcome().equals("any")) {
          assertions
              .assertThat(sqlState.equals("00000") ? "stored" : "refused")
              .as("%s: %s", insertion, sqlState)
              .isEqualTo(sample.outcome());
        }
        if (sqlState.equals("00000")) {
          insertAndDelete(table, insertion, value, assertions);
        }
      }
    }
    assertions.assertAll();
  }

  /** The first replica applies each writeset alone, and the second applies them in two batches. */
  private static void insertAndDelete(
      String table, String insertion, String value, SoftAssertions assertions) {
    PAIR.apply(
        PAIR.second, applyOnFirst(insertion, "UPDATE %s SET id = id + 1, v = v".formatted(table)));
    assertions
        .assertThat(PAIR.second.queryRows("SELECT md5(ROW(v)::text) FROM " + table))
        .as(insertion)
        .isEqualTo(PAIR.first.queryRows("SELECT md5(ROW(%s)::text)".formatted(value)));
    PAIR.apply(PAIR.second, applyOnFirst("DELETE FROM " + table));
  }

  private static List<Writeset> applyOnFirst(String... statements) {
    List<Writeset> writesets = new ArrayList<>();
    for (String statement : statements) {
      Writeset writeset = PAIR.first.capture(statement);
      PAIR.apply(PAIR.first, List.of(writeset));
      writesets.add(writeset);
    }
    return writesets;
  }

  @Test
  void findsArrayWhoseLastNullWasOverwritten() {
    PAIR.commit(
        "CREATE TABLE keyless (a int[], n int)",
        "CREATE TABLE keyed (a int[] PRIMARY KEY, n int)",
        "INSERT INTO keyless VALUES ('{1,NULL}', 0)",
        "INSERT INTO keyed VALUES ('{1,NULL}', 0)");
    for (String table : List.of("keyless", "keyed")) {
      PAIR.apply(
          PAIR.second,
          applyOnFirst("UPDATE " + table + " SET a[2] = 5", "UPDATE " + table + " SET n = 1"));
      assertThat(PAIR.queryRows("TABLE " + table)).containsExactly("{1,5}|1");
    }
  }

  @Test
  void keepsDeclarationAndLeadingNewlinesOfXml() {
    PAIR.commit("CREATE TABLE t (t int, unused int, v xml, vs xml[])", "ALTER TABLE t DROP unused");
    String document = "<?xml version=\"1.0\"?>\n\n<a/>";
    PAIR.commit(
        "INSERT INTO t VALUES (1, '<a/>', NULL), (1, '%1$s', ARRAY[xml '%1$s'])"
            .formatted(document));
    PAIR.commit("UPDATE t SET t = 2", "DELETE FROM t WHERE vs IS NULL");
    PAIR.commit("ALTER TABLE t ADD r float8 DEFAULT random()");
    assertThat(PAIR.queryRows("SELECT t, v::text, vs[1]::text FROM t"))
        .containsExactly("2|" + document + "|" + document);
  }

  @Test
  void keepsOrRefusesDeclarationOfNestedXml() {
    PAIR.commit(
        "CREATE DOMAIN document AS xml",
        "CREATE TYPE message AS (body document)",
        "CREATE TABLE t (d document, m message)");
    String document = "<?xml version=\"1.0\"?><a/>";
    PAIR.commit("INSERT INTO t VALUES ('%s', ROW('<b/>'))".formatted(document));
    assertThat(PAIR.getSqlState("UPDATE t SET m = ROW(d)")).isEqualTo("0A000");
    PAIR.commit("UPDATE t SET m = NULL");
    assertThat(PAIR.queryRows("SELECT d::text FROM t")).containsExactly(document);
  }

  /** Both values print alike, so replicas would find a duplicate key that the origin did not. */
  @Test
  void refusesTsqueryWhoseTextHasAnotherTree() {
    PAIR.commit(
        "CREATE DOMAIN query AS tsquery",
        "CREATE TYPE query_range AS RANGE (SUBTYPE = query)",
        "CREATE TYPE search AS (queries query[], bounds query_multirange)",
        "CREATE TABLE t (q tsquery UNIQUE, searches search[])");
    for (String template :
        List.of(
            "INSERT INTO t VALUES (%s)",
            "INSERT INTO t (searches) VALUES (ARRAY[ROW(ARRAY[%s], NULL)::search])",
            "INSERT INTO t (searches) VALUES"
                + " (ARRAY[ROW(NULL, query_multirange(query_range(NULL, %s)))::search])")) {
      assertThat(PAIR.getSqlState(template.formatted("tsquery 'a & (b & c)'")))
          .as(template)
          .isEqualTo("0A000");
      PAIR.commit(template.formatted("tsquery '(a & b) & c'"));
    }
    assertThat(PAIR.getSqlState("INSERT INTO t VALUES (tsquery 'a' && 'b & c')"))
        .isEqualTo("0A000");
    assertThat(PAIR.queryRows("SELECT count(*) FROM t")).containsExactly("3");
  }

  @Test
  void storesKeysThatContainDomainOverRange() {
    PAIR.commit(
        "CREATE DOMAIN span AS int4range",
        "CREATE DOMAIN spans AS int4multirange",
        "CREATE TYPE booking AS (seats spans)",
        "CREATE TABLE t (a span[] UNIQUE, b booking UNIQUE, c span UNIQUE)");
    PAIR.commit("INSERT INTO t VALUES ('{empty}', ROW('{}'), 'empty')");
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("{empty}|({})|empty");
  }

  @Test
  void distinguishesRowsThatPrintAlike() {
    PAIR.commit("CREATE TABLE t (v float8)", "INSERT INTO t VALUES ('NaN'), (-'NaN'::float8)");
    PAIR.commit("DELETE FROM t WHERE float8send(v) > '\\x80'");
    assertThat(PAIR.queryRows("SELECT float8send(v) FROM t"))
        .containsExactly("\\x7ff8000000000000");
  }

  @Test
  void refusesToIdentifyRowByDroppedObject() {
    PAIR.commit(
        "CREATE TABLE dropped_20300101 ()",
        "CREATE TABLE keyless (source regclass)",
        "CREATE TABLE keyed (id int PRIMARY KEY, source regclass)");
    PAIR.commit(
        "INSERT INTO keyless VALUES ('dropped_20300101')",
        "INSERT INTO keyed VALUES (1, 'dropped_20300101')");
    assertThat(PAIR.getSqlState("DROP TABLE dropped_20300101")).isEqualTo("0A000");
    assertThat(PAIR.getSqlState("DROP TABLE dropped_20300101", "DELETE FROM keyed"))
        .isEqualTo("0A000");
    assertThat(PAIR.getSqlState("CREATE TEMP TABLE x ()", "INSERT INTO keyed VALUES (2, 'x')"))
        .isEqualTo("0A000");
    PAIR.commit("DELETE FROM keyed", "TRUNCATE keyless");
  }

  @Test
  void appliesRowsThatPassedCheckUnderOtherSettings() {
    PAIR.commit("CREATE TABLE t (name text CHECK (quote_ident(name) <> name))");
    PAIR.commit("SET LOCAL quote_all_identifiers = on", "INSERT INTO t VALUES ('a')");
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("a");
  }

  @Test
  void refusesRowThatFitsOnlyWithTheCompressionOfItsOrigin() {
    PAIR.commit(
        "CREATE DOMAIN text_image AS int",
        "CREATE TABLE indexed (v text PRIMARY KEY)",
        "CREATE TABLE indexed_text (v text UNIQUE, d text_image)",
        "CREATE TABLE plain (v text)",
        "ALTER TABLE plain ALTER v SET STORAGE PLAIN");
    // The method pglz gives up if the first kilobyte has no repetition, and lz4 does not.
    String value =
        "SELECT repeat(string_agg(chr(19968 + (hashint4(i) & 16383)), ''), 4) FROM generate_series(1, 700) i";
    for (String table : List.of("indexed", "indexed_text")) {
      assertThat(
              PAIR.getSqlState(
                  "SET LOCAL default_toast_compression = lz4",
                  "INSERT INTO " + table + " " + value))
          .isEqualTo("0A000");
      PAIR.commit("INSERT INTO " + table + " VALUES (repeat('a', 20000))");
      assertThat(PAIR.queryRows("SELECT length(v) FROM " + table)).containsExactly("20000");
    }
    assertThat(PAIR.getSqlState("INSERT INTO plain TABLE indexed")).isIn("0A000", "54000");
  }

  @Test
  void appliesRowsOnWhichAnalyzeFails() {
    PAIR.commit("CREATE TABLE t (v numrange)");
    PAIR.commit("INSERT INTO t SELECT numrange(0, 1e400) FROM generate_series(1, 1000)");
    assertThat(PAIR.queryRows("SELECT count(*) FROM t")).containsExactly("1000");
  }

  @Test
  void appliesRowThatAnIndexAcceptedOnlyWhileItWasEmpty() {
    PAIR.commit("CREATE TABLE t (span numrange)", "CREATE INDEX ON t USING gist (span)");
    // Only the keys of a transaction that changes the schema are not limited.
    Writeset extreme =
        PAIR.second.capture(
            "INSERT INTO t VALUES (numrange(0, 1e400))", "COMMENT ON TABLE t IS 'extreme'");
    PAIR.commit("INSERT INTO t SELECT numrange(i, i + 1) FROM generate_series(1, 900) i");
    PAIR.apply(PAIR.first, List.of(extreme));
    PAIR.apply(PAIR.second, List.of(extreme));
    assertThat(PAIR.queryRows("SELECT count(*) FROM t WHERE span @> 1000.0")).containsExactly("1");
  }

  @Test
  void appliesRowsThatAnIndexCannotCompare() {
    PAIR.commit("CREATE TABLE t (documents json[])", "CREATE INDEX ON t (documents)");
    String insertion = "INSERT INTO t VALUES ('{1}')";
    List<Writeset> writesets =
        List.of(PAIR.first.capture(insertion), PAIR.second.capture(insertion));
    PAIR.apply(PAIR.first, writesets);
    PAIR.apply(PAIR.second, writesets);
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("{1}", "{1}");
  }

  @Test
  void ignoresVirtualColumns() {
    assumeVersion18();
    PAIR.commit(
        "CREATE DOMAIN text_image AS int",
        "CREATE TABLE as_binary (v int, inverse int GENERATED ALWAYS AS (10 / v))",
        "CREATE TABLE as_text (v int, inverse int GENERATED ALWAYS AS (10 / v), d text_image)");
    for (String table : List.of("as_binary", "as_text")) {
      PAIR.commit("INSERT INTO " + table + " VALUES (0), (1), (1)");
      PAIR.commit("UPDATE " + table + " SET v = 2 WHERE v = 1");
      PAIR.commit("ALTER TABLE " + table + " ADD r float8 DEFAULT random()");
      assertThat(PAIR.queryRows("SELECT inverse FROM " + table + " WHERE v > 0"))
          .containsExactly("5", "5");
      assertThat(
              PAIR.haveConflict("SELECT v FROM " + table + " FOR UPDATE", "DELETE FROM " + table))
          .isTrue();
      PAIR.commit("DELETE FROM " + table);
    }
  }

  @Test
  void findsNullUnderNotNullConstraintThatIsNotValid() {
    assumeVersion18();
    PAIR.commit("CREATE TABLE t (id int UNIQUE)", "INSERT INTO t VALUES (NULL), (1)");
    PAIR.commit("ALTER TABLE t ADD NOT NULL id NOT VALID");
    PAIR.commit("UPDATE t SET id = 2 WHERE id IS NULL");
    assertThat(PAIR.queryRows("TABLE t ORDER BY 1")).containsExactly("1", "2");
  }

  private static void assumeVersion18() {
    assumeTrue(Integer.parseInt(PAIR.first.queryRows("SHOW server_version_num").get(0)) >= 180000);
  }
}
