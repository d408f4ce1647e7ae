package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A schema change that has passed its trial applies, whatever its functions do afterwards. */
class DdlReplayTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  /** Each function fails once the table {@code expired} has a row. */
  private static void createSchema() {
    PAIR.commit(
        "CREATE TABLE expired ()",
        "CREATE FUNCTION invert(v int) RETURNS int IMMUTABLE"
            + " RETURN v / (SELECT 1 - count(*)::int FROM expired)",
        "CREATE FUNCTION is_valid(v int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql"
            + " AS 'BEGIN RETURN NOT EXISTS (TABLE public.expired); END'",
        "CREATE DOMAIN amount AS int",
        "CREATE TABLE t (id int PRIMARY KEY, v amount, n int, note text)",
        "CREATE INDEX old_index ON t (invert(n))",
        "ALTER TABLE t ADD CONSTRAINT pending CHECK (is_valid(v)) NOT VALID",
        "CREATE TABLE u (id int, n int)",
        "CREATE INDEX ON u (invert(n))",
        "CREATE TABLE parent (LIKE t) PARTITION BY LIST (invert(id))",
        "INSERT INTO t SELECT i, i, i, 'x' FROM generate_series(1, 300) i",
        "INSERT INTO u VALUES (1, 1)",
        "CREATE MATERIALIZED VIEW m AS SELECT 1 AS id");
  }

  /** Only the second replica sees the functions fail. */
  private static void applyAfterExpiry(String statement) {
    Writeset expiry = PAIR.first.capture("INSERT INTO expired DEFAULT VALUES");
    Writeset change = PAIR.first.capture(statement);
    PAIR.apply(PAIR.first, List.of(change));
    PAIR.apply(PAIR.first, List.of(expiry));
    PAIR.apply(PAIR.second, List.of(expiry));
    PAIR.apply(PAIR.second, List.of(change));
    PAIR.commit("DELETE FROM expired");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX ON t (invert(id))",
        "CREATE INDEX ON t (id) WHERE id > invert(1)",
        "CREATE INDEX ON m (invert(id))",
        "ALTER TABLE t ADD CHECK (is_valid(id) IS TRUE), ADD UNIQUE (n)",
        "ALTER TABLE t VALIDATE CONSTRAINT pending",
        "ALTER TABLE t ADD w int NOT NULL DEFAULT invert(4)",
        "ALTER TABLE t ALTER id TYPE bigint",
        "ALTER TABLE u ALTER id TYPE text",
        "ALTER TABLE parent ATTACH PARTITION t DEFAULT",
        "ALTER DOMAIN amount ADD CHECK (is_valid(VALUE) IS TRUE)"
      })
  void appliesDdlWhoseFunctionFailsLater(String statement) {
    createSchema();
    applyAfterExpiry(statement);
    PAIR.commit("UPDATE t SET note = 'y' WHERE id = 7");
    assertThat(PAIR.queryRows("SELECT count(*), sum(invert(n)), max(note) FROM t"))
        .containsExactly("300|45150|y");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "int NOT NULL DEFAULT nullif(count_expired() - 1, 0)|-1",
        "int DEFAULT nullif(count_expired(), 0)|null",
        "int UNIQUE CHECK (w IS NULL) DEFAULT nullif(count_expired(), 0)|null"
      })
  void givesExistingRowsDefaultOfOrigin(String definition, String expectedValue) {
    createSchema();
    PAIR.commit(
        "CREATE FUNCTION count_expired() RETURNS bigint STABLE RETURN (SELECT count(*) FROM expired)");
    applyAfterExpiry("ALTER TABLE t ADD w " + definition);
    assertThat(PAIR.queryRows("SELECT DISTINCT w FROM t")).containsExactly(expectedValue);
    assertThat(PAIR.queryRows("SELECT bool_and(indisvalid) FROM pg_index")).containsExactly("t");
  }

  @Test
  void keepsOlderDefaultThatOriginHasMovedIntoRows() {
    PAIR.commit("CREATE TABLE t AS SELECT 1 AS id", "ALTER TABLE t ADD v int DEFAULT 7");
    PAIR.first.execute("VACUUM FULL t");
    PAIR.commit("ALTER TABLE t ALTER v SET NOT NULL, ADD w int");
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("1|7|null");
  }

  @Test
  void createsTableAfterRenameOfDefaultTextSearchConfiguration() {
    PAIR.commit("CREATE TEXT SEARCH CONFIGURATION titles (COPY = english)");
    PAIR.first.execute("SET default_text_search_config = 'public.titles'");
    try {
      PAIR.commit("ALTER TEXT SEARCH CONFIGURATION titles RENAME TO event_titles");
      PAIR.commit("CREATE TABLE t (id int)");
    } finally {
      PAIR.first.execute("RESET default_text_search_config");
    }
    assertThat(PAIR.queryRows("TABLE t")).isEmpty();
  }

  @Test
  void buildsIndexThatRejectsRowOfOlderSnapshot() {
    PAIR.commit(
        "CREATE TABLE t (label text)",
        "CREATE TABLE history (old_row t)",
        "INSERT INTO t VALUES ('unknown'), ('17')");
    PAIR.second.execute("BEGIN; SELECT 1");
    try {
      PAIR.commit("DELETE FROM t WHERE label = 'unknown'");
      PAIR.first.execute("VACUUM t");
      PAIR.commit("CREATE INDEX ON t ((label::int))");
    } finally {
      PAIR.second.execute("ROLLBACK");
    }
    assertThat(PAIR.queryRows("SELECT label, (SELECT bool_and(indisvalid) FROM pg_index) FROM t"))
        .containsExactly("17|t");
  }

  @Test
  void buildsIndexThatRejectsRowBeforeOwnUpdate() {
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, label text)", "INSERT INTO t VALUES (1, 'unknown')");
    PAIR.commit("UPDATE t SET label = '0'", "CREATE INDEX ON t ((label::int))");
    assertThat(PAIR.queryRows("SELECT label, (SELECT bool_and(indisvalid) FROM pg_index) FROM t"))
        .containsExactly("0|t");
  }

  @Test
  void copiesRowsThatViolateUnvalidatedCheck() {
    PAIR.commit(
        "CREATE TABLE t AS SELECT 0 AS cents", "ALTER TABLE t ADD CHECK (cents > 0) NOT VALID");
    PAIR.commit("ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid()");
    assertThat(PAIR.queryRows("SELECT cents, token IS NULL FROM t")).containsExactly("0|f");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TO bookings", "CONSTRAINT tickets_event_id_fkey TO event"})
  void tableCopyConflictsWithRenameInReferencingTable(String rename) {
    PAIR.commit(
        "CREATE TABLE events (id int PRIMARY KEY)",
        "CREATE TABLE tickets (event_id int REFERENCES events)");
    assertThat(
            PAIR.haveConflict(
                "ALTER TABLE events ADD token uuid DEFAULT gen_random_uuid()",
                "ALTER TABLE tickets RENAME " + rename))
        .isTrue();
  }

  @Test
  void repeatsEachCommandOfScriptWithSelectInto() {
    PAIR.commit("CREATE TABLE a (cents int)", "CREATE TABLE b (cents int)");
    PAIR.commit(
        "DO $$ BEGIN EXECUTE 'SELECT * INTO a_copy FROM a; ALTER TABLE a ALTER cents SET NOT NULL;"
            + " SELECT * INTO b_copy FROM b; ALTER TABLE b ALTER cents SET NOT NULL'; END $$");
    assertThat(
            PAIR.queryRows(
                "SELECT attrelid::regclass::text FROM pg_attribute WHERE attname = 'cents' AND attnotnull ORDER BY 1"))
        .containsExactly("a", "b");
  }

  @Test
  void usesFinalNamesOfTransactionThatEndsReadOnly() {
    PAIR.commit("CREATE TABLE t (id int)");
    PAIR.commit(
        "ALTER TABLE t RENAME TO old",
        "CREATE TABLE t (id int)",
        "INSERT INTO old VALUES (1)",
        "SET TRANSACTION READ ONLY");
    assertThat(PAIR.queryRows("TABLE old")).containsExactly("1");
    assertThat(PAIR.queryRows("TABLE t")).isEmpty();
  }

  @Test
  void refusesDanglingReferenceOfTransactionThatEndsReadOnly() {
    PAIR.commit("CREATE TABLE t ()", "CREATE TABLE links AS SELECT 't'::regclass AS target");
    assertThat(PAIR.getSqlState("DROP TABLE t", "SET TRANSACTION READ ONLY")).isEqualTo("0A000");
  }

  @Test
  void abortsForeignKeyToPendingIndex() {
    PAIR.commit("CREATE TABLE t (code int)");
    BackendConnection agent =
        PAIR.first.server.await(
            () -> PAIR.first.connector.connectAsSuperuser(SessionSettings.createAgentSettings()));
    PAIR.first.server.await(
        () -> agent.executeScript("CREATE UNIQUE INDEX lazyrep_pending_1 ON public.t (code)"));
    assertThat(PAIR.getSqlState("CREATE TABLE scans (code int REFERENCES t (code))"))
        .isEqualTo("40001");
  }

  /** The function stands for a defect by which the capture loses a command. */
  @Test
  void refusesChangeThatReplicasWouldNotRepeat() {
    PAIR.commit("CREATE TABLE t (id int)");
    BackendConnection agent =
        PAIR.first.server.await(
            () -> PAIR.first.connector.connectAsSuperuser(SessionSettings.createAgentSettings()));
    PAIR.first.server.await(
        () ->
            agent.executeScript(
                "CREATE FUNCTION lazyrep_internal.run_lost_command() RETURNS void LANGUAGE sql SECURITY DEFINER"
                    + " SET session_replication_role = replica AS 'ALTER TABLE public.t ALTER id SET NOT NULL'"));
    assertThat(
            PAIR.getSqlState(
                "ALTER TABLE t ADD v int", "SELECT lazyrep_internal.run_lost_command()"))
        .isEqualTo("0A000");
  }

  @Test
  void copiesRowsThatViolateUnvalidatedNotNull() {
    assumeTrue(Integer.parseInt(PAIR.first.queryRows("SHOW server_version_num").get(0)) >= 180_000);
    PAIR.commit(
        "CREATE TABLE t AS SELECT NULL::int AS cents",
        "ALTER TABLE t ADD NOT NULL cents NOT VALID");
    PAIR.commit("ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid()");
    assertThat(PAIR.queryRows("SELECT cents, token IS NULL FROM t")).containsExactly("null|f");
  }

  @Test
  void buildsTheIndexesThatAcceptTheRows() {
    createSchema();
    applyAfterExpiry("ALTER TABLE t ADD CHECK (is_valid(id)), ADD UNIQUE (n)");
    assertThat(
            PAIR.queryRows(
                "SELECT indisvalid, pg_relation_size(indexrelid) > 8192 FROM pg_index"
                    + " WHERE indexrelid = 't_n_key'::regclass"))
        .containsExactly("t|t");
  }
}
