package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replica stores the rows that the origin has accepted, with the origin's values. */
class RowFallbackTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  /** February lasts "1 mon" in this time zone, and "28 days" in the applier's. */
  private static final String BERLIN = "SET LOCAL TimeZone = 'Europe/Berlin'";

  private static final String PERIOD =
      "starts_at timestamptz DEFAULT '2027-01-31 23:00+00', ends_at timestamptz DEFAULT '2027-02-28 23:00+00'";
  private static final String INVALID_INDEXES =
      "SELECT indexrelid::regclass FROM pg_index WHERE NOT indisvalid";

  @ParameterizedTest
  @ValueSource(strings = {"SELECT", "CREATE TABLE other ()"})
  void storesRowWhoseCheckDependsOnTimeZone(String otherStatement) {
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, "
            + PERIOD
            + ", CHECK (age(ends_at, starts_at) >= '1 month'))");
    PAIR.commit(BERLIN, otherStatement, "INSERT INTO t VALUES (1)");
    assertThat(PAIR.queryRows("SELECT id FROM t")).containsExactly("1");
    assertThat(PAIR.getSqlState("SET LOCAL TimeZone = 'UTC'", "INSERT INTO t VALUES (2)"))
        .isEqualTo("23514");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PRIMARY KEY (id)",
        "PRIMARY KEY (id, starts_at, ends_at)",
        "note xml, PRIMARY KEY (id)",
        "CHECK (true)"
      })
  void storesGeneratedValuesOfOrigin(String definition) {
    PAIR.commit(
        "CREATE TABLE t (id int, "
            + PERIOD
            + ", duration interval GENERATED ALWAYS AS (age(ends_at, starts_at)) STORED, "
            + definition
            + ")");
    PAIR.commit(BERLIN, "INSERT INTO t VALUES (1)");
    PAIR.commit("SET LOCAL TimeZone = 'UTC'", "INSERT INTO t VALUES (2), (3)");
    PAIR.commit(BERLIN, "UPDATE t SET ends_at = ends_at WHERE id = 3");
    assertThat(PAIR.queryRows("SELECT id, duration FROM t ORDER BY id"))
        .containsExactly("1|1 mon", "2|28 days", "3|1 mon");
  }

  @Test
  void storesGeneratedValueThatDependsOnAbbreviations() {
    PAIR.commit(
        "CREATE TABLE t (at timestamptz, local timestamp GENERATED ALWAYS AS (at AT TIME ZONE 'IST') STORED)");
    PAIR.commit(
        "SET LOCAL timezone_abbreviations = 'India'",
        "INSERT INTO t VALUES ('2027-02-01 12:00+00')");
    assertThat(PAIR.queryRows("SELECT local FROM t")).containsExactly("2027-02-01 17:30:00");
  }

  @Test
  void updatesRowWhoseKeyHasNoEquality() {
    PAIR.commit("CREATE TABLE t (terms json[] PRIMARY KEY, use_count int)");
    PAIR.commit("INSERT INTO t VALUES ('{1}', 0)");
    // The index is invalid on the first replica, whose catalog this command reloads.
    PAIR.commit("ALTER TABLE t ADD note text");
    List<Writeset> update = List.of(PAIR.second.capture("UPDATE t SET use_count = 1"));
    PAIR.apply(PAIR.first, update);
    PAIR.apply(PAIR.second, update);
    assertThat(PAIR.queryRows("SELECT use_count FROM t")).containsExactly("1");
  }

  /** Up to format 3, replicas stored their own value, which the image of a deletion then had. */
  @Test
  void deletesRowWhoseGeneratedValueDiffersFromLog() {
    String utc = "SET LOCAL TimeZone = 'UTC'";
    PAIR.commit(
        "CREATE TABLE t ("
            + PERIOD
            + ", duration interval GENERATED ALWAYS AS (age(ends_at, starts_at)) STORED)");
    PAIR.commit(BERLIN, "INSERT INTO t DEFAULT VALUES");
    PAIR.commit(utc, "INSERT INTO t DEFAULT VALUES");
    List<Writeset> deletion = List.of(PAIR.commit("DELETE FROM t WHERE duration = '28 days'"));
    assertThat(PAIR.queryRows("SELECT duration FROM t")).containsExactly("1 mon");
    PAIR.apply(PAIR.first, deletion);
    PAIR.apply(PAIR.second, deletion);
    assertThat(PAIR.queryRows("TABLE t")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          note text                                              | false
          note text                                              | true
          note xml                                               | true
          note text CHECK (id < 3 OR duration >= '1 month')      | false
          """)
  void replaysLegacyLogWithComputedKey(String noteDefinition, boolean isOneBatch) {
    PAIR.commit(
        "CREATE TABLE t (id int, "
            + noteDefinition
            + ", "
            + PERIOD
            + ", duration interval GENERATED ALWAYS AS (age(ends_at, starts_at)) STORED,"
            + " PRIMARY KEY (id, duration))");
    Writeset insertion = captureLegacyWriteset("INSERT INTO t VALUES (1), (2), (3)");
    PAIR.commit("SET LOCAL TimeZone = 'UTC'", "INSERT INTO t VALUES (1), (2)");
    // A row that was committed in place had the origin's value in later images.
    PAIR.commit(BERLIN, "INSERT INTO t VALUES (3)");
    List<Writeset> log =
        List.of(
            insertion,
            captureLegacyWriteset("UPDATE t SET note = 'used' WHERE id <> 2"),
            captureLegacyWriteset("DELETE FROM t WHERE id = 2"),
            PAIR.first.capture(BERLIN, "INSERT INTO t VALUES (4)"));
    PAIR.commit("DELETE FROM t");

    for (List<Writeset> batch : isOneBatch ? List.of(log) : log.stream().map(List::of).toList()) {
      PAIR.apply(PAIR.first, batch);
      PAIR.apply(PAIR.second, batch);
    }

    assertThat(PAIR.queryRows("SELECT id, duration, note IS NULL FROM t ORDER BY id"))
        .containsExactly("1|28 days|f", "3|28 days|f", "4|1 mon|t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "xml"})
  void replaysLegacyLogWhoseKeyIsOnlyComputed(String noteType) {
    PAIR.commit(
        "CREATE TABLE t (dropped int, note %s, %s,".formatted(noteType, PERIOD)
            + " duration interval GENERATED ALWAYS AS (age(ends_at, starts_at)) STORED PRIMARY KEY)",
        "ALTER TABLE t DROP dropped");
    String insertion =
        "INSERT INTO t (ends_at) VALUES (DEFAULT), ('2027-04-30 22:00+00'), ('2027-06-30 22:00+00')";
    Writeset firstWriteset = captureLegacyWriteset(insertion);
    PAIR.commit(BERLIN, insertion);
    List<Writeset> log =
        List.of(
            firstWriteset,
            captureLegacyWriteset("UPDATE t SET note = 'used' WHERE duration = '1 month'"),
            captureLegacyWriteset("DELETE FROM t WHERE duration = '3 months'"));
    PAIR.commit("DELETE FROM t");

    PAIR.apply(PAIR.first, log);
    PAIR.apply(PAIR.second, log);

    assertThat(PAIR.queryRows("SELECT extract(month FROM ends_at), note IS NULL FROM t ORDER BY 1"))
        .containsExactly("2|f", "6|t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "xml"})
  void replaysLegacyUpdateOfInputsOfComputedKey(String noteType) {
    PAIR.commit(
        "CREATE TABLE t (note %s, %s,".formatted(noteType, PERIOD)
            + " \"o'duration\" interval GENERATED ALWAYS AS (age(ends_at, starts_at)) STORED PRIMARY KEY)");
    String insertion = "INSERT INTO t (ends_at) VALUES ('2027-04-30 22:00+00'), (DEFAULT)";
    Writeset firstWriteset = captureLegacyWriteset(insertion);
    PAIR.commit(BERLIN, insertion);
    List<Writeset> log =
        List.of(
            firstWriteset,
            captureLegacyWriteset(
                "UPDATE t SET starts_at = '2027-01-01', ends_at = '2027-02-01' WHERE \"o'duration\" = '1 month'"));
    PAIR.commit("DELETE FROM t");

    PAIR.apply(PAIR.first, log);
    PAIR.apply(PAIR.second, log);

    assertThat(PAIR.queryRows("SELECT ends_at::date FROM t ORDER BY 1"))
        .containsExactly("2027-01-31", "2027-04-30");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSTEAD", "ALSO"})
  void refusesIdentityDrawThroughRuleOfEarlierFormat(String mode) {
    PAIR.commit(
        "CREATE TABLE t (id int GENERATED BY DEFAULT AS IDENTITY, n int)",
        "CREATE TABLE target (id int)",
        "INSERT INTO t VALUES (100, 1)");
    Writeset captured =
        PAIR.first.capture(
            "CREATE RULE route AS ON INSERT TO t DO "
                + mode
                + " INSERT INTO target VALUES (NEW.n)");
    List<Step> steps =
        Changes.decode(captured.changes()).steps().stream()
            .map(
                step ->
                    step instanceof Step.Ddl ddl
                        ? new Step.Ddl(ddl.settings(), ddl.sql().replace("NEW.n", "NEW.id"))
                        : step)
            .toList();
    List<Writeset> log =
        List.of(
            new Writeset(
                captured.snapshotVersion(),
                true,
                captured.tables(),
                List.of(),
                new Changes(steps).encode()));
    PAIR.apply(PAIR.first, log);
    PAIR.apply(PAIR.second, log);

    assertThat(PAIR.getSqlState("INSERT INTO t (n) VALUES (2)")).isEqualTo("0A000");
    if (!mode.equals("INSTEAD")) {
      assertThat(PAIR.getSqlState("INSERT INTO t VALUES (101, 2)")).isEqualTo("0A000");
    }
    PAIR.commit("UPDATE t SET n = 3");
    PAIR.commit("DROP RULE route ON t", "INSERT INTO t VALUES (102, 4)");
    assertThat(PAIR.queryRows("TABLE t ORDER BY id")).containsExactly("100|3", "102|4");
  }

  /** Returns the writeset of {@code sql} as format 3 has logged it, without committing it. */
  private static Writeset captureLegacyWriteset(String sql) {
    Writeset captured = PAIR.first.capture(BERLIN, sql);
    List<Step> steps =
        Changes.decode(captured.changes()).steps().stream()
            .map(
                step ->
                    step instanceof Step.Rows rows
                        ? new Step.LegacyRows(
                            rows.table(), rows.deleted(), rows.updated(), rows.inserted())
                        : step)
            .toList();
    return new Writeset(
        captured.snapshotVersion(),
        false,
        captured.tables(),
        List.of(),
        new Changes(steps).encode());
  }

  @Test
  void changesRowsWhoseKeyIsEnumDomain() {
    PAIR.commit(
        "CREATE TYPE tier AS ENUM ('guest', 'standard', 'premium')",
        "CREATE DOMAIN paid_tier AS tier CHECK (VALUE <> 'guest')",
        "CREATE TABLE t (tier paid_tier PRIMARY KEY, cents int)");
    PAIR.commit("INSERT INTO t VALUES ('standard', 1), ('premium', 2)");
    PAIR.commit("UPDATE t SET cents = 3 WHERE cents = 1", "DELETE FROM t WHERE cents = 2");
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("standard|3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ASSERT false",
        "RAISE serialization_failure",
        "RAISE disk_full",
        "RAISE query_canceled"
      })
  void storesRowThatFunctionRejects(String failure) {
    PAIR.commit(
        "CREATE TABLE expired ()",
        "CREATE FUNCTION is_valid(id int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS"
            + " 'BEGIN IF EXISTS (TABLE public.expired) THEN "
            + failure
            + "; END IF; RETURN true; END'",
        "CREATE TABLE t (id int PRIMARY KEY CHECK (is_valid(id)))",
        "CREATE INDEX rejecting ON t (is_valid(id))",
        "CREATE UNIQUE INDEX accepting ON t (abs(id))");
    PAIR.commit(
        "INSERT INTO expired DEFAULT VALUES",
        "DELETE FROM expired",
        "INSERT INTO t VALUES (1)",
        "INSERT INTO expired DEFAULT VALUES");
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("1");
    assertThat(PAIR.queryRows(INVALID_INDEXES)).containsExactly("rejecting");
  }

  @Test
  void storesRowsThatAreEqualOnlyInTimeZoneOfApplier() {
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, " + PERIOD + ")",
        "CREATE UNIQUE INDEX ON t (age(ends_at, starts_at))");
    PAIR.commit(
        BERLIN,
        "INSERT INTO t VALUES (1, DEFAULT, DEFAULT), (2, '2027-01-02 12:00', '2027-01-30 12:00')");
    assertThat(PAIR.queryRows("SELECT id FROM t ORDER BY id")).containsExactly("1", "2");
    assertThat(PAIR.queryRows(INVALID_INDEXES)).isEmpty();
    assertThat(PAIR.getSqlState(BERLIN, "INSERT INTO t VALUES (3)")).isEqualTo("23505");
  }

  @Test
  void derivesConflictKeysInTimeZoneOfOrigin() {
    PAIR.commit(
        "CREATE TABLE t (" + PERIOD + ")", "CREATE UNIQUE INDEX ON t (age(ends_at, starts_at))");
    assertThat(
            ReplicaPair.haveConflict(
                PAIR.first.capture(BERLIN, "INSERT INTO t DEFAULT VALUES"),
                PAIR.second.capture(BERLIN, "INSERT INTO t VALUES ('2027-01-05', '2027-02-05')")))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "UTC           | SELECT insert_in_berlin(1); INSERT INTO t VALUES (2)         | 1 | 2",
        "Europe/Berlin | INSERT INTO t VALUES (1); SELECT insert_in_utc(2)            | 1 | 2",
        "Europe/Berlin | INSERT INTO t SELECT insert_in_utc(2) - 1                    | 1 | 2",
        "Europe/Berlin | INSERT INTO t VALUES (1); RESET ALL; INSERT INTO t VALUES (2) | 1 | 2",
        "UTC           | INSERT INTO t VALUES (1), (2); DELETE FROM t WHERE id = 1; SELECT insert_in_berlin(1) | 1 | 2",
        "UTC           | UPDATE t SET ends_at = DEFAULT; SELECT insert_in_berlin(1)   | 1 | 0",
        "UTC           | SELECT insert_in_berlin(1); ALTER TABLE t ADD note xml; INSERT INTO t VALUES (2) | 1 | 2",
        "Europe/Berlin | SELECT insert_in_utc(1); ALTER TABLE t ADD weight float8 DEFAULT random(); SELECT insert_in_utc(2) | 1 | 2"
      })
  void computesIndexEntriesInTimeZoneOfEachWrite(
      String timeZone, String script, String berlinId, String utcId) {
    createInsertFunctions();
    PAIR.commit(
        "CREATE INDEX ON t (age(ends_at, starts_at))", "INSERT INTO t VALUES (0, DEFAULT, NULL)");
    PAIR.commit(("SET LOCAL TimeZone = '" + timeZone + "'; " + script).split("; "));
    String query =
        "SET LOCAL enable_seqscan = off; SELECT id FROM t WHERE age(ends_at, starts_at) = ";
    assertThat(PAIR.queryRows(query + "'1 month'")).containsExactly(berlinId);
    assertThat(PAIR.queryRows(query + "'28 days'")).containsExactly(utcId);
  }

  @Test
  void derivesConflictKeysInTimeZoneOfRoutine() {
    createInsertFunctions();
    PAIR.commit("CREATE UNIQUE INDEX ON t (age(ends_at, starts_at))");
    String otherInsertion = "INSERT INTO t VALUES (2, '2027-01-05', '2027-02-05')";
    assertThat(PAIR.haveConflict("SELECT insert_in_berlin(1)", otherInsertion)).isTrue();
    assertThat(PAIR.haveConflict("SELECT insert_in_utc(1)", otherInsertion)).isFalse();
  }

  private static void createInsertFunctions() {
    String definition =
        "CREATE FUNCTION insert_in_%s(int) RETURNS int LANGUAGE sql SET TimeZone = '%s'"
            + " AS 'INSERT INTO t VALUES ($1) RETURNING id'";
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, " + PERIOD + ")",
        definition.formatted("berlin", "Europe/Berlin"),
        definition.formatted("utc", "UTC"));
  }

  @Test
  void storesGinKeyThatFitsOnlyWithCompressionOfSession() {
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, tags text[])", "CREATE INDEX ON t USING gin (tags)");
    PAIR.commit(
        "SET LOCAL default_toast_compression = lz4",
        "INSERT INTO t SELECT 1, ARRAY[repeat(string_agg(encode(sha256(i::text::bytea), 'base64'), ''), 4)]"
            + " FROM generate_series(1, 45) i");
    assertThat(PAIR.queryRows("SELECT id FROM t")).containsExactly("1");
    assertThat(PAIR.queryRows(INVALID_INDEXES)).isEmpty();
  }

  @Test
  void changesRowsWhoseOwnerCannotNameCollationOrType() {
    PAIR.commit(
        "CREATE ROLE shop_owner",
        "GRANT shop_owner TO lazyrep",
        "GRANT ALL ON SCHEMA public TO shop_owner",
        "CREATE SCHEMA common",
        "CREATE COLLATION common.codes (locale = 'C')",
        "CREATE TYPE common.tier AS ENUM ('guest')",
        "CREATE DOMAIN tier AS common.tier",
        "CREATE TABLE t (code text COLLATE common.codes, tier tier, cents int, PRIMARY KEY (code, tier))",
        "ALTER TABLE t OWNER TO shop_owner");
    PAIR.commit("INSERT INTO t VALUES ('a', 'guest', 100)");
    PAIR.commit("UPDATE t SET cents = 50");
    assertThat(
            PAIR.queryRows(
                "SELECT cents, has_schema_privilege('shop_owner', 'common', 'USAGE') FROM t"))
        .containsExactly("50|f");
  }
}
