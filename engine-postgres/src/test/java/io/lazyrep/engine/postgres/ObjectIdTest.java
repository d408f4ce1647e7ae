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
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Relations and types have the same object ids on all replicas. */
class ObjectIdTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  private static final String LIST_IDS =
      """
      SELECT relname, oid FROM pg_class
      WHERE relnamespace = 'public'::regnamespace AND relkind NOT IN ('i', 'I')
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

    assertIntactSchema(expected);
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
      commitWithSetting("\"lazyrep_internal.unused\": \"\"", statement);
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
      commitWithSetting("\"lazyrep_internal.first_object_id\": \"2100000000\"", statement);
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
            '{"role": "lazyrep"}' || lazyrep_internal.propose_object_ids(), 'CREATE TABLE public.t ()', true);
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
    assertThat(PAIR.queryRows(LIST_IDS)).hasSizeGreaterThan(50);
    assertThat(PAIR.queryRows(readScript("describe.sql"))).containsExactlyElementsOf(expected);
    executeAsAgent(PAIR.first, readScript("check-catalogs.sql"));
    executeAsAgent(PAIR.second, readScript("check-catalogs.sql"));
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

  /** Commits {@code statement} with {@code setting} in the place of its first object id. */
  private static void commitWithSetting(String setting, String statement) {
    Writeset captured = PAIR.first.capture(statement);
    List<Step> steps =
        Changes.decode(captured.changes()).steps().stream()
            .map(
                step ->
                    step instanceof Step.Ddl ddl
                        ? new Step.Ddl(
                            ddl.settings()
                                .replaceFirst(
                                    "\"lazyrep_internal.first_object_id\": \"\\d+\"", setting),
                            ddl.sql())
                        : step)
            .toList();
    Writeset writeset =
        new Writeset(
            captured.snapshotVersion(),
            captured.changesSchema(),
            captured.tables(),
            List.of(),
            new Changes(steps).encode());
    PAIR.apply(PAIR.first, List.of(writeset));
    PAIR.apply(PAIR.second, List.of(writeset));
  }

  private static void executeAsAgent(ReplicaPair.Node node, String sql) {
    BackendConnection connection =
        node.server.await(
            () -> node.connector.connectAsSuperuser(SessionSettings.createAgentSettings()));
    node.server.await(
        () -> connection.executeScript(sql).whenComplete((result, failure) -> connection.close()));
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
