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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    upgradeNode(PAIR.first);
    upgradeNode(PAIR.second);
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
  void upgradeGivesEqualIdsToOldEnumsAndRoutines() throws IOException {
    String listIds =
        """
        SELECT 'state'::regtype::oid, 'state[]'::regtype::oid, 'pick_mood'::regproc::oid, 'skip_row'::regproc::oid,
          'best_mood'::regproc::oid, 'akeys'::regproc::oid, '##(mood, mood)'::regoperator::oid""";
    String countSeats =
        "SELECT count(*), min(later) FROM stock WHERE state = 'sold' AND later < 'sold' AND id % 4 > 0";
    String listStatistics =
        "SELECT attname, most_common_vals FROM pg_stats WHERE tablename = 'stock' AND attname <> 'id' ORDER BY 1";
    commitWithSetting(OLD_LOG_SETTING, readSchemaWithoutStoredIds());
    commitWithSetting(
        OLD_LOG_SETTING,
        "CREATE TYPE state AS ENUM ('free', 'sold')",
        "CREATE TABLE stock (id int PRIMARY KEY, state state CHECK (state = ANY ('{free,sold}')))",
        "CREATE INDEX ON stock (state) WHERE state <> 'free'",
        "CREATE STATISTICS stock_statistics ON id, state, (coalesce(state, 'free')) FROM stock",
        "INSERT INTO stock SELECT n, CASE WHEN n > 10 THEN 'sold'::state END FROM generate_series(1, 50) n",
        "ALTER TABLE stock ADD later state DEFAULT 'free'");
    List<ReplicaPair.Node> nodes = List.of(PAIR.first, PAIR.second);
    nodes.forEach(node -> executeAsAgent(node, "ANALYZE public.stock"));
    List<String> expected = PAIR.first.queryRows(readScript("describe.sql"));
    assertThat(PAIR.first.queryRows(listIds)).isNotEqualTo(PAIR.second.queryRows(listIds));

    nodes.forEach(ObjectIdTest::upgradeNode);

    assertThat(PAIR.queryRows(listIds)).hasSize(1);
    assertThat(PAIR.queryRows(countSeats)).containsExactly("30|free");
    assertThat(PAIR.queryRows(listStatistics)).containsExactly("later|{free}", "state|{sold}");
    assertThat(PAIR.queryRows(readScript("describe.sql"))).containsExactlyElementsOf(expected);
    // The id follows the name while the replicas replay old versions.
    commitWithSetting(
        OLD_LOG_SETTING,
        "ALTER TYPE state RENAME TO status",
        "ALTER FUNCTION skip_row RENAME TO omit_row");
    PAIR.commit("INSERT INTO stock VALUES (51, 'sold')", "UPDATE artists SET mood = 'sad'");
    commitWithSetting(
        OLD_LOG_SETTING,
        "ALTER TYPE status RENAME TO state",
        "ALTER FUNCTION omit_row RENAME TO skip_row");
    PAIR.commit("DELETE FROM stock WHERE id = 1", "UPDATE stock SET state = 'free' WHERE id = 51");
    assertThat(PAIR.queryRows(countSeats)).containsExactly("30|free");
    assertThat(PAIR.queryRows(listIds)).hasSize(1);
    assertIntactSchema(expected);
  }

  @Test
  void upgradeGivesEqualIdsToOldRolesAndKeepsTheirPrivileges() throws IOException {
    String listIds = "SELECT 'seller'::regrole::oid, 'clerk'::regrole::oid";
    String describeRoles =
        """
        SELECT relowner::regrole, relacl, attacl, nspacl, polroles::regrole[], datacl,
          (SELECT defaclacl FROM pg_default_acl WHERE defaclrole = 'seller'::regrole),
          pg_has_role('clerk', 'seller', 'MEMBER'), shobj_description('clerk'::regrole, 'pg_authid'),
          (SELECT rolconfig FROM pg_roles WHERE rolname = 'clerk')
        FROM pg_class c, pg_attribute, pg_namespace n, pg_policy, pg_database
        WHERE relname = 'notes' AND attrelid = c.oid AND attname = 'body' AND n.oid = relnamespace
          AND polrelid = c.oid AND datname = current_database()""";
    PAIR.first.capture("CREATE TABLE advances_the_local_counter ()");
    commitAgentStatement(
        """
        CREATE ROLE seller ADMIN lazyrep; CREATE ROLE clerk ADMIN lazyrep; GRANT seller TO clerk;
        COMMENT ON ROLE clerk IS 'front desk'; ALTER ROLE clerk SET work_mem = '5MB';
        GRANT CREATE ON DATABASE lazyrep TO seller""");
    commitWithSetting(
        OLD_LOG_SETTING,
        "GRANT ALL ON SCHEMA public TO seller",
        "SET LOCAL ROLE seller",
        "CREATE TABLE notes (id int PRIMARY KEY, body text)",
        "GRANT SELECT (body), INSERT ON notes TO clerk",
        "CREATE POLICY own ON notes TO clerk USING (true)",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk");
    List<String> expected = PAIR.queryRows(describeRoles);
    assertThat(PAIR.first.queryRows(listIds)).isNotEqualTo(PAIR.second.queryRows(listIds));

    for (ReplicaPair.Node node : List.of(PAIR.first, PAIR.second)) {
      executeAsAgent(
          node,
          "TRUNCATE lazyrep_internal.assigned_role_keys, lazyrep_internal.role_origins,"
              + " lazyrep_internal.adopts_old_roles");
      upgradeNode(node);
    }

    assertThat(PAIR.queryRows(listIds)).hasSize(1);
    assertThat(PAIR.queryRows(describeRoles)).hasSize(1).isEqualTo(expected);
    commitAgentStatement("ALTER ROLE seller RENAME TO agent; CREATE ROLE seller");
    assertThat(
            PAIR.queryRows(
                "SELECT relowner::regrole, relowner FROM pg_class WHERE relname = 'notes'"))
        .singleElement()
        .asString()
        .startsWith("agent|");
    commitAgentStatement("DROP ROLE seller; ALTER ROLE agent RENAME TO seller");
    // Sessions can be open from format 5 on, so the id no longer follows the name.
    List<String> clerkId = PAIR.queryRows("SELECT 'clerk'::regrole::oid");
    PAIR.commit("ALTER ROLE clerk RENAME TO cashier");
    assertThat(PAIR.queryRows("SELECT 'cashier'::regrole::oid")).isEqualTo(clerkId);
    PAIR.commit("ALTER ROLE cashier RENAME TO clerk");
    PAIR.commit(
        "SET LOCAL ROLE clerk",
        "INSERT INTO notes VALUES (1, 'sold')",
        "CREATE INDEX ON notes (body)");
    PAIR.commit("ALTER ROLE clerk CONNECTION LIMIT 5");
    assertThat(PAIR.queryRows(listIds)).hasSize(1);
    assertThat(PAIR.queryRows(describeRoles)).isEqualTo(expected);
    assertThat(PAIR.getSqlState("DROP ROLE seller")).isEqualTo("2BP01");
    checkCatalogs();
    commitAgentStatement("DROP OWNED BY clerk; DROP OWNED BY seller; DROP ROLE seller, clerk");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE TABLE t AS SELECT '{free}'::state[]             | {free}
          CREATE TABLE t AS SELECT 'state'::regtype              | state
          CREATE TABLE t AS SELECT 'is_free'::regproc            | is_free
          CREATE VIEW t AS SELECT 'is_free(state)'::regprocedure | is_free(state)
          CREATE TABLE t AS SELECT 'porter'::regrole             | porter
          """)
  void upgradeKeepsTheIdsThatValuesHold(String statement, String value) {
    commitAgentStatement("CREATE ROLE porter");
    commitWithSetting(
        OLD_LOG_SETTING,
        "CREATE TYPE state AS ENUM ('free')",
        "CREATE FUNCTION is_free(state) RETURNS boolean RETURN true",
        statement);
    upgradeNode(PAIR.first);
    upgradeNode(PAIR.second);
    assertThat(PAIR.queryRows("TABLE t")).containsExactly(value);
    commitAgentStatement("DROP ROLE porter");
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

  /** Formats 1 to 3 log a change of roles like this, without ids or keys. */
  private static void commitAgentStatement(String script) {
    byte[] changes = new Changes(List.of(new Step.AgentStatement(script))).encode();
    Writeset writeset = new Writeset(0, true, List.of(), List.of(), changes);
    PAIR.apply(PAIR.first, List.of(writeset));
    PAIR.apply(PAIR.second, List.of(writeset));
  }

  private static void upgradeNode(ReplicaPair.Node node) {
    executeAsAgent(node, "DELETE FROM lazyrep_internal.completed_id_upgrades");
    node.reopenDatabase();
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
