package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Objects have the same ids on all replicas. */
class ObjectIdTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  private static final String OLD_LOG_SETTING = "\"lazyrep_internal.unused\": \"\"";

  private static final String LIST_IDS =
      """
      SELECT relname, oid FROM pg_class
      WHERE relnamespace = 'public'::regnamespace
      UNION ALL SELECT typname, oid FROM pg_type WHERE typnamespace = 'public'::regnamespace
      ORDER BY 1, 2
      """;

  @Test
  void assignsEqualIdsAndKeepsDefinitions() throws IOException {
    String[] schema = readStatements("schema.sql");
    PAIR.first.execute("BEGIN");
    List.of(schema).forEach(PAIR.first::execute);
    List<String> expected = PAIR.first.queryRows(readScript("describe.sql"));
    PAIR.first.execute("ROLLBACK");

    PAIR.commit(schema);

    assertThat(PAIR.queryRows(LIST_IDS)).hasSizeGreaterThan(50);
    assertIntactSchema(expected);
  }

  @Test
  void objectsKeepTheIdsThatTheirTransactionHasSeen() throws IOException {
    List<String> statements = new ArrayList<>(List.of(readStatements("schema.sql")));
    statements.add("CREATE FUNCTION noop() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'");
    statements.add("CREATE TRIGGER noop AFTER DELETE ON shows EXECUTE FUNCTION noop()");
    statements.add("CREATE STATISTICS pairs ON id, good FROM shows");
    String listIds =
        """
        SELECT catalog_id::text, object_id FROM (
          SELECT tableoid::regclass, oid FROM pg_class WHERE relnamespace = 'public'::regnamespace
          UNION ALL SELECT tableoid, oid FROM pg_type WHERE typnamespace = 'public'::regnamespace
          UNION ALL SELECT tableoid, oid FROM pg_proc WHERE proname = 'noop'
          UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE connamespace = 'public'::regnamespace
          UNION ALL SELECT tableoid, oid FROM pg_trigger WHERE tgname !~ 'lazyrep'
          UNION ALL SELECT tableoid, oid FROM pg_rewrite
            WHERE ev_class IN (SELECT oid FROM pg_class WHERE relnamespace = 'public'::regnamespace)
          UNION ALL SELECT tableoid, oid FROM pg_enum UNION ALL SELECT tableoid, oid FROM pg_policy
          UNION ALL SELECT tableoid, oid FROM pg_statistic_ext
        ) objects (catalog_id, object_id) WHERE catalog_id <> 'pg_class'::regclass OR object_id::regclass::text <> 'seen'
        """;
    statements.add(0, "CREATE TABLE seen (catalog_name text, id oid)");
    statements.add("INSERT INTO seen " + listIds);

    PAIR.commit(statements.toArray(String[]::new));

    assertThat(PAIR.queryRows("SELECT DISTINCT catalog_name FROM seen ORDER BY 1")).hasSize(9);
    assertThat(PAIR.queryRows("TABLE seen ORDER BY 1, 2"))
        .isEqualTo(PAIR.queryRows(listIds + " ORDER BY 1, 2"));
    checkCatalogs();
  }

  @Test
  void numbersAddedEnumValueAndKeepsItUnusableUntilCommit() {
    PAIR.commit("CREATE TYPE size AS ENUM ('small', 'large')");
    String addition = "ALTER TYPE size ADD VALUE 'medium' BEFORE 'large'";
    assertThat(PAIR.getSqlState(addition, "SELECT 'medium'::size")).isEqualTo("55P04");
    PAIR.commit(addition);
    assertThat(PAIR.queryRows("SELECT oid FROM pg_enum ORDER BY enumlabel")).hasSize(3);
    assertThat(PAIR.queryRows("SELECT unnest('{large,medium,small}'::size[]) ORDER BY 1"))
        .containsExactly("small", "medium", "large");
  }

  @Test
  void skipsAssignedIdsThatTheCounterHasLost() {
    long firstId = ReplicaPair.NEXT_OBJECT_ID.get();
    PAIR.commit("CREATE TABLE earlier (id int PRIMARY KEY)");
    long lastId = ReplicaPair.NEXT_OBJECT_ID.get() - 1;
    PAIR.commit("DROP TABLE earlier");
    ReplicaPair.NEXT_OBJECT_ID.set(firstId);
    PAIR.commit("CREATE TABLE later ()");
    assertThat(PAIR.queryRows("SELECT 'later'::regclass::oid > " + lastId)).containsExactly("t");
  }

  @Test
  void assignsEqualIdsToOtherKindsOfObjects() throws IOException {
    PAIR.commit(
        "CREATE ROLE seller",
        """
        CREATE SCHEMA sales CREATE TABLE tickets (id int PRIMARY KEY)
          CREATE VIEW ids AS SELECT 'sales'::regnamespace, '{sales}'::regnamespace[] AS schemas,
            'tickets_pkey'::regclass""",
        "GRANT USAGE ON SCHEMA sales TO seller",
        "CREATE FUNCTION sales.sell(a int, b int DEFAULT 1) RETURNS int IMMUTABLE RETURN a + b",
        "CREATE PROCEDURE sales.refund() LANGUAGE plpgsql AS 'BEGIN END'",
        "CREATE AGGREGATE sales.total(int) (sfunc = sales.sell, stype = int, initcond = 0)",
        "CREATE OPERATOR ### (leftarg = int, rightarg = int, function = sales.sell, commutator = ###)",
        "CREATE TYPE sales.span AS RANGE (subtype = int)",
        "CREATE COLLATION sales.bytewise (locale = 'C')",
        "CREATE TEXT SEARCH DICTIONARY sales.words (template = simple)",
        "CREATE TEXT SEARCH CONFIGURATION sales.titles (copy = simple)",
        "INSERT INTO sales.tickets VALUES (1), (2)",
        "CREATE UNIQUE INDEX by_price ON sales.tickets (sales.sell(id))");
    PAIR.commit("CREATE INDEX by_id ON sales.tickets (id)", "INSERT INTO sales.tickets VALUES (3)");

    assertThat(
            PAIR.queryRows(
                """
                SELECT unnest(ARRAY['seller'::regrole::oid, 'sales'::regnamespace, 'sales.sell'::regproc,
                  'sales.refund'::regproc, 'sales.total'::regproc, '###'::regoper, 'sales.span(int, int)'::regprocedure,
                  'sales.bytewise'::regcollation, 'sales.words'::regdictionary, 'sales.titles'::regconfig,
                  'sales.tickets_pkey'::regclass, 'sales.by_price'::regclass, 'sales.by_id'::regclass]::oid[])"""))
        .allMatch(id -> Long.parseLong(id) >= 1 << 30);
    assertThat(PAIR.queryRows("TABLE sales.ids"))
        .containsExactly("sales|{sales}|sales.tickets_pkey");
    assertThat(
            PAIR.queryRows(
                """
                SELECT sales.total(id ### 1), sales.span(1, 2)::sales.span_multirange, to_tsvector('sales.titles', 'A'),
                  has_schema_privilege('seller', 'sales', 'USAGE') FROM sales.tickets"""))
        .containsExactly("9|{[1,2)}|'a':1|t");
    checkCatalogs();
    PAIR.commit("DROP SCHEMA sales CASCADE", "DROP ROLE seller");
  }

  @Test
  void keepsIndexesInOrderOfCreation() {
    String list =
        "SELECT indexrelid::regclass FROM pg_index WHERE indrelid = 't'::regclass ORDER BY indexrelid";
    PAIR.commit("CREATE TABLE t (z int UNIQUE, id int PRIMARY KEY, a int UNIQUE)");
    PAIR.commit("CREATE UNIQUE INDEX later ON t (a, z)");
    assertThat(PAIR.queryRows(list)).containsExactly("t_pkey", "t_z_key", "t_a_key", "later");
    commitWithSetting(
        "\"lazyrep_internal.first_object_id\": \"2073741823\"", "CREATE TABLE old (a int UNIQUE)");
    PAIR.commit("CREATE UNIQUE INDEX newer ON old (a)");
    assertThat(PAIR.queryRows(list.replace("'t'", "'old'"))).containsExactly("old_a_key", "newer");

    PAIR.commit("INSERT INTO t VALUES (1, 1, 1)", "ALTER TABLE t ALTER z TYPE bigint");
    PAIR.commit("ALTER TABLE t ALTER a TYPE int", "CREATE TABLE copy (LIKE t INCLUDING ALL)");
    assertThat(PAIR.queryRows(LIST_IDS)).isNotEmpty();
    assertThat(PAIR.getSqlState("INSERT INTO t VALUES (2, 2, 1)")).isEqualTo("23505");
  }

  @Test
  void keepsIdAfterRenameAndDoesNotReuseIt() {
    PAIR.commit("CREATE TABLE t (id int)");
    List<String> id = PAIR.queryRows("SELECT 't'::regclass::oid");
    PAIR.commit("ALTER TABLE t RENAME TO renamed");
    PAIR.second.reopenDatabase();
    assertThat(PAIR.queryRows("SELECT 'renamed'::regclass::oid")).isEqualTo(id);
    PAIR.commit("DROP TABLE renamed", "CREATE TABLE t (id int)");
    assertThat(PAIR.queryRows("SELECT 't'::regclass::oid")).isNotEqualTo(id);
  }

  @Test
  void keepsObjectsOfOldLogAndNumbersNewOnes() {
    for (String statement :
        List.of(
            "CREATE TYPE mood AS ENUM ('sad')",
            "CREATE TABLE fans (id int PRIMARY KEY, moods mood[])",
            "INSERT INTO fans VALUES (1, '{sad}')")) {
      commitWithSetting(OLD_LOG_SETTING, statement);
    }
    List<String> oldIds = PAIR.first.queryRows(LIST_IDS);
    PAIR.first.reopenDatabase();
    PAIR.commit(
        "CREATE TABLE guests (id int REFERENCES fans, fan fans)",
        "INSERT INTO guests SELECT id, f FROM fans f");

    assertThat(PAIR.first.queryRows(LIST_IDS)).containsAll(oldIds);
    assertThat(PAIR.queryRows("SELECT tableoid, (fan).moods FROM guests"))
        .singleElement()
        .asString()
        .endsWith("|{sad}");
  }

  @Test
  void renumbersRelationsOfOldLogOnRequest() throws IOException {
    String call = "CALL lazyrep_internal.renumber_relations()";
    String relationIds =
        "SELECT relname, oid FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1";
    commitWithSetting(
        OLD_LOG_SETTING, "CREATE SCHEMA old", "CREATE TABLE old.audit (source regclass)");
    assertThat(PAIR.getSqlState(call)).isEqualTo("0A000");
    PAIR.commit("DROP TABLE old.audit");
    commitWithSetting(OLD_LOG_SETTING, readSchemaWithoutStoredIds());
    commitWithSetting(
        OLD_LOG_SETTING,
        "CREATE TYPE link AS (source regclass)",
        "CREATE VIEW links AS SELECT '(fans)'::link, 'old'::regnamespace, 'fans_pkey'::regclass");
    executeAsAgent(PAIR.first, "ANALYZE public.shows, public.artists");
    List<String> expected = PAIR.first.queryRows(readScript("describe.sql"));
    assertThat(PAIR.first.queryRows(relationIds)).isNotEqualTo(PAIR.second.queryRows(relationIds));

    PAIR.commit(call);

    List<String> ids = PAIR.queryRows(relationIds);
    assertThat(PAIR.queryRows("SELECT l.*, regnamespace::oid > 1 << 30 FROM links l"))
        .containsExactly("(fans)|old|fans_pkey|t");
    assertIntactSchema(expected);
    assertThat(PAIR.first.capture(call)).isNull();
    assertThat(PAIR.queryRows(relationIds)).isEqualTo(ids);
    PAIR.commit("DROP SCHEMA old CASCADE");
  }

  @Test
  void upgradeGivesOldObjectsEqualIdsWhateverTheVersionOfEachReplica() throws IOException {
    String listIds =
        """
        SELECT 'relation', oid FROM pg_class WHERE relnamespace = 'public'::regnamespace
        UNION ALL SELECT 'row type', 'renamed'::regtype
        UNION ALL SELECT 'constraint', oid FROM pg_constraint WHERE connamespace = 'public'::regnamespace
        UNION ALL SELECT 'trigger', oid FROM pg_trigger WHERE tgname !~ 'lazyrep'
        UNION ALL SELECT 'schema', 'old'::regnamespace ORDER BY 1, 2""";
    commitWithSetting(OLD_LOG_SETTING, readSchemaWithoutStoredIds());
    commitWithSetting(
        OLD_LOG_SETTING,
        "CREATE SCHEMA old",
        "CREATE TABLE first (id serial PRIMARY KEY)",
        "CREATE TABLE second (id int REFERENCES first)");
    Writeset rename =
        captureWithSetting(
            OLD_LOG_SETTING,
            "ALTER TABLE first RENAME TO renamed",
            "ALTER TABLE second RENAME TO first",
            "CREATE TABLE third (id int PRIMARY KEY)");
    PAIR.apply(PAIR.first, List.of(rename));
    List<String> expected = PAIR.first.queryRows(readScript("describe.sql"));

    for (ReplicaPair.Node node : List.of(PAIR.first, PAIR.second)) {
      executeAsAgent(node, "DELETE FROM lazyrep_internal.completed_id_upgrades");
      node.reopenDatabase();
    }
    PAIR.apply(PAIR.second, List.of(rename));

    List<String> ids = PAIR.queryRows(listIds);
    PAIR.commit("INSERT INTO renamed VALUES (1)", "INSERT INTO first VALUES (1)");
    assertIntactSchema(expected);
    PAIR.commit("ALTER TABLE third RENAME TO fourth");
    PAIR.second.reopenDatabase();
    assertThat(PAIR.queryRows(listIds)).isEqualTo(ids);
    PAIR.commit("DROP SCHEMA old");
  }

  @Test
  void doesNotGiveIdOfDroppedDomainToAnother() {
    for (String statement :
        List.of(
            "CREATE DOMAIN price AS numeric(10, 2)",
            "CREATE TABLE t (price price)",
            "INSERT INTO t VALUES (1.2345)",
            "DROP TABLE t",
            "DROP DOMAIN price",
            "CREATE DOMAIN price AS numeric(12, 4)",
            "CREATE TABLE t (price price)",
            "INSERT INTO t VALUES (1.2345)")) {
      commitWithSetting("\"lazyrep_internal.first_object_id\": \"2060000000\"", statement);
    }
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("1.2345");
  }

  @Test
  void trialUsesNoIdOfTheCluster() {
    executeAsAgent(
        PAIR.first,
        """
        BEGIN;
        SET LOCAL lazyrep_internal.fillfactor = 100;
        SELECT lazyrep_internal.apply_ddl(
            jsonb_build_object('role', 'lazyrep', 'lazyrep_internal.object_ids',
                jsonb_build_object(left(md5('pg_type public.t'), 16) || 1, 2050000000)),
            'CREATE TABLE public.t ()', true);
        DO $$ BEGIN ASSERT 'public.t'::regtype::bigint < 1 << 30; END $$;
        ROLLBACK
        """);
  }

  @Test
  void dropsTableAfterConcurrentDropOfOneThatStoresIds() {
    PAIR.commit("CREATE TABLE audit (source regclass)", "CREATE TABLE t ()");
    Writeset drop = PAIR.second.capture("DROP TABLE audit");
    PAIR.apply(PAIR.second, List.of(drop));

    Writeset writeset =
        PAIR.first.capture(() -> PAIR.apply(PAIR.first, List.of(drop)), "DROP TABLE t");

    assertThat(writeset.changesSchema()).isTrue();
  }

  @Test
  void storesValueThatItsTransactionAddsToNewEnum() {
    String[] statements = {
      "CREATE TYPE size AS ENUM ('small', 'large')",
      "ALTER TYPE size ADD VALUE 'medium' BEFORE 'large'",
      "CREATE TABLE t (size size)",
      "INSERT INTO t VALUES ('large'), ('medium'), ('small')"
    };
    if (Integer.parseInt(PAIR.first.queryRows("SHOW server_version_num").get(0)) < 170_000) {
      assertThat(PAIR.getSqlState(statements)).isEqualTo("55P04");
    } else {
      PAIR.commit(statements);
      assertThat(PAIR.queryRows("TABLE t ORDER BY 1")).containsExactly("small", "medium", "large");
    }
  }

  private static void assertIntactSchema(List<String> expected) throws IOException {
    assertThat(PAIR.queryRows(readScript("describe.sql"))).containsExactlyElementsOf(expected);
    checkCatalogs();
    assertThat(PAIR.getSqlState("INSERT INTO shows (id, moods) VALUES (9, '{sad,glad}')"))
        .isEqualTo("23505");
    assertThat(PAIR.getSqlState("INSERT INTO shows (id, good) VALUES (9, 'sad')"))
        .isEqualTo("23514");
    assertThat(PAIR.getSqlState("INSERT INTO sales VALUES (9, 'sad')")).isEqualTo("23503");
    PAIR.commit("UPDATE shows SET moods = moods || moods", "INSERT INTO sales VALUES (2, 'calm')");
    assertThat(PAIR.queryRows("TABLE other_sales ORDER BY 1")).containsExactly("1|glad", "2|calm");
    PAIR.commit("ALTER TABLE secrets NO FORCE ROW LEVEL SECURITY");
    assertThat(PAIR.queryRows("TABLE secrets")).containsExactly("{sad}");
  }

  private static void checkCatalogs() throws IOException {
    executeAsAgent(PAIR.first, readScript("check-catalogs.sql"));
    executeAsAgent(PAIR.second, readScript("check-catalogs.sql"));
  }

  /** Commits {@code statements} with {@code setting} in the place of the ids of each step. */
  private static void commitWithSetting(String setting, String... statements) {
    Writeset writeset = captureWithSetting(setting, statements);
    PAIR.apply(PAIR.first, List.of(writeset));
    PAIR.apply(PAIR.second, List.of(writeset));
  }

  private static Writeset captureWithSetting(String setting, String... statements) {
    Writeset captured = PAIR.first.capture(statements);
    List<Step> steps =
        Changes.decode(captured.changes()).steps().stream()
            .map(
                step ->
                    step instanceof Step.Ddl ddl
                        ? new Step.Ddl(
                            ddl.settings()
                                .replaceFirst(
                                    "\"lazyrep_internal.object_ids\": \\{[^}]*}", setting),
                            ddl.sql())
                        : step)
            .toList();
    return new Writeset(
        captured.snapshotVersion(),
        captured.changesSchema(),
        captured.tables(),
        List.of(),
        new Changes(steps).encode());
  }

  private static void executeAsAgent(ReplicaPair.Node node, String sql) {
    BackendConnection connection =
        node.server.await(
            () -> node.connector.connectAsSuperuser(SessionSettings.createAgentSettings()));
    node.server.await(
        () -> connection.executeScript(sql).whenComplete((result, failure) -> connection.close()));
  }

  /** The rows of this schema store no id, but its constants do. */
  private static String[] readSchemaWithoutStoredIds() throws IOException {
    return Stream.of(readStatements("schema.sql"))
        .map(
            sql ->
                sql.replace("source regclass", "source text")
                    .replace("regtype DEFAULT 'venues'", "text DEFAULT 'venues'::regtype")
                    .replace(
                        "regclass[] DEFAULT '{venues}'", "text[] DEFAULT '{venues}'::regclass[]"))
        .toArray(String[]::new);
  }

  private static String[] readStatements(String name) throws IOException {
    return readScript(name).split(";\n", 0);
  }

  private static String readScript(String name) throws IOException {
    try (InputStream input = ObjectIdTest.class.getResourceAsStream("/object-ids/" + name)) {
      return new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
