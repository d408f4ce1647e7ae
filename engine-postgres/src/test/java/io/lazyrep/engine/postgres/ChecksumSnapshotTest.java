package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.backup.ChecksumPlan;
import io.lazyrep.core.backup.ChecksumRounds;
import io.lazyrep.core.backup.TableChecksums;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.replica.engine.EngineSnapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChecksumSnapshotTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE plain ADD COLUMN added int DEFAULT 1",
        "ALTER TABLE plain DROP COLUMN created",
        "ALTER TABLE plain ALTER created TYPE timestamptz",
        "ALTER TABLE plain ALTER id TYPE bigint",
        "ALTER TABLE plain RENAME TO renamed",
        "ALTER TABLE plain RENAME TO renamed; ALTER TABLE labels RENAME TO plain",
        "DROP TABLE plain",
        "DROP TABLE plain; CREATE TABLE plain (id int)",
        "TRUNCATE plain",
        "ALTER TYPE label RENAME VALUE 'old' TO 'new'",
        "ALTER TYPE pair ADD ATTRIBUTE added int",
        "REFRESH MATERIALIZED VIEW totals WITH NO DATA"
      })
  void ddlAfterTheSnapshotCausesNoDifference(String script) {
    createTables();
    ChecksumRounds rounds = compareAcrossDdl(script);
    if (rounds.needsRound()) {
      rounds.addRound(
          Map.of(
              "first", computeChecksums(PAIR.first, openSnapshot(PAIR.first), rounds),
              "second", computeChecksums(PAIR.second, openSnapshot(PAIR.second), rounds)));
    }

    assertThat(rounds.listPendingTables()).isEmpty();
    assertThat(rounds.getChecksums("first")).isEqualTo(rounds.getChecksums("second"));
    assertThat(rounds.listComparedTables()).containsAll(PAIR.first.computeChecksums().keySet());
  }

  @Test
  void scanWithALockEndsBeforeAWaitingTruncation() {
    createTables();
    Map<String, String> expected = PAIR.first.computeChecksums();
    Set<String> excludedTables = new HashSet<>(expected.keySet());
    excludedTables.remove("public.plain");
    EngineSnapshot snapshot = openSnapshot(PAIR.second);
    BackendConnection session = changeSecondReplica("BEGIN; LOCK TABLE plain");
    String truncation =
        """
        DO $$ BEGIN
          WHILE NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'plain'::regclass AND NOT granted)
          LOOP PERFORM pg_sleep(0.01); END LOOP;
        END $$;
        COMMIT; TRUNCATE plain""";

    TableChecksums result =
        PAIR.second.server.await(
            () ->
                snapshot
                    .computeRemainingChecksums(
                        new ChecksumPlan(
                            List.copyOf(excludedTables),
                            List.of("public.plain"),
                            ChecksumPlan.UNLIMITED,
                            Map.of()))
                    .thenCombine(
                        session.executeScript(truncation), (checksums, done) -> checksums));

    assertThat(result.checksums()).containsEntry("public.plain", expected.get("public.plain"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE members (LIKE fans INCLUDING ALL)",
        "CREATE TABLE members (LIKE fans INCLUDING ALL) PARTITION BY LIST (email);"
            + " CREATE TABLE others PARTITION OF members DEFAULT;"
            + " CREATE TABLE guests (email text);"
            + " ALTER TABLE members ATTACH PARTITION guests FOR VALUES IN ('')"
      })
  void copiedIndexesHaveTheSameNamesAfterALocalReindex(String script) {
    PAIR.commit(
        "CREATE TABLE fans (email text)",
        "CREATE UNIQUE INDEX older ON fans (email)",
        "CREATE INDEX newer ON fans (email text_pattern_ops)");
    reindexSecondReplica("REINDEX INDEX CONCURRENTLY older");
    PAIR.commit(script.split("; ", -1));

    assertThat(PAIR.second.computeChecksums()).isEqualTo(PAIR.first.computeChecksums());
  }

  @Test
  void unrelatedDdlHidesNoDifference() {
    createTables();
    changeSecondReplica("DELETE FROM plain WHERE id = 30000");
    ChecksumRounds rounds = compareAcrossDdl("CREATE TABLE unrelated (id int)");

    assertThat(rounds.needsRound()).isFalse();
    assertThat(rounds.getChecksums("first").get("public.plain")).startsWith("30000:");
    assertThat(rounds.getChecksums("second").get("public.plain")).startsWith("29999:");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE fans RENAME email TO address",
        "ALTER TABLE fans ALTER email TYPE varchar",
        "ALTER TABLE fans ALTER email SET DEFAULT ''",
        "ALTER TABLE fans ALTER email SET NOT NULL",
        "ALTER TABLE fans ADD CHECK (id > 0)",
        "ALTER TABLE fans DROP CONSTRAINT fans_pkey, ADD PRIMARY KEY (id) DEFERRABLE",
        "DROP INDEX by_email",
        "DROP INDEX by_email; CREATE INDEX by_email ON fans (email text_pattern_ops)",
        "GRANT SELECT ON fans TO PUBLIC",
        "GRANT SELECT (id) ON fans TO PUBLIC",
        "GRANT USAGE ON fans_id_seq TO PUBLIC",
        "CREATE POLICY own ON fans USING (id = 1)"
      })
  void changedDefinitionChangesTheChecksums(String script) {
    PAIR.commit(
        "CREATE TABLE fans (id serial PRIMARY KEY, email text)",
        "CREATE INDEX by_email ON fans (email)");
    assertThat(PAIR.second.computeChecksums()).isEqualTo(PAIR.first.computeChecksums());

    changeSecondReplica(script);
    assertThat(PAIR.second.computeChecksums()).isNotEqualTo(PAIR.first.computeChecksums());
  }

  @Test
  void everyKindOfObjectChangesTheChecksums() {
    PAIR.commit(
        "CREATE TABLE fans (id serial, email text) PARTITION BY LIST (id)",
        "CREATE TABLE first_fans PARTITION OF fans FOR VALUES IN (1)",
        "CREATE VIEW emails AS SELECT email FROM fans",
        "CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "CREATE FUNCTION get_fee(int) RETURNS int RETURN (SELECT max(id) FROM fans)",
        "CREATE AGGREGATE total (int) (sfunc = int4pl, stype = int)",
        "CREATE TRIGGER skip BEFORE UPDATE ON fans FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
        "CREATE TYPE label AS ENUM ('old')",
        "CREATE TYPE pair AS (id int)",
        "CREATE DOMAIN price AS int",
        "CREATE TEXT SEARCH CONFIGURATION words (COPY = english)");
    PAIR.commit("CREATE ROLE checksum_clerk");
    Map<String, String> previous = PAIR.second.computeChecksums();
    assertThat(previous).isEqualTo(PAIR.first.computeChecksums());

    for (String script :
        List.of(
            "CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 2'",
            "CREATE OR REPLACE FUNCTION get_fee(int) RETURNS int RETURN (SELECT min(id) FROM fans)",
            "ALTER FUNCTION get_fee() SECURITY DEFINER",
            "REVOKE ALL ON FUNCTION get_fee() FROM PUBLIC",
            "CREATE OR REPLACE AGGREGATE total (int) (sfunc = int4mi, stype = int)",
            "CREATE OR REPLACE VIEW emails AS SELECT email FROM fans WHERE id > 0",
            "ALTER VIEW emails SET (security_invoker)",
            "CREATE RULE ignored AS ON DELETE TO emails DO INSTEAD NOTHING",
            "ALTER TABLE first_fans DISABLE TRIGGER skip",
            "ALTER TABLE fans DETACH PARTITION first_fans",
            "ALTER SEQUENCE fans_id_seq INCREMENT 2",
            "ALTER TYPE label ADD VALUE 'new'",
            "ALTER TYPE pair ADD ATTRIBUTE added int",
            "ALTER DOMAIN price ADD CHECK (VALUE > 0)",
            "ALTER DOMAIN price SET DEFAULT 1",
            "CREATE OPERATOR ### (rightarg = int, function = get_fee)",
            "CREATE CAST (label AS int) WITH INOUT",
            "CREATE COLLATION bytes FROM \"C\"",
            "ALTER TEXT SEARCH CONFIGURATION words DROP MAPPING FOR email",
            "GRANT CREATE ON SCHEMA public TO checksum_clerk",
            "ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO PUBLIC",
            "ALTER ROLE checksum_clerk LOGIN",
            "ALTER ROLE checksum_clerk PASSWORD 'changed'",
            "ALTER ROLE checksum_clerk SET TimeZone = 'Asia/Tokyo'",
            "GRANT pg_monitor TO checksum_clerk")) {
      BackendConnection session = changeSecondReplica(script);
      PAIR.second.server.getEventLoop().execute(session::close);
      Map<String, String> current = PAIR.second.computeChecksums();
      assertThat(current).as(script).isNotEqualTo(previous);
      previous = current;
    }
    PAIR.commit("DROP SCHEMA public CASCADE", "CREATE SCHEMA public");
    PAIR.commit("DROP ROLE checksum_clerk");
  }

  @Test
  void commentsParametersAndExtensionMembersChangeTheChecksums() {
    PAIR.commit(
        "CREATE EXTENSION citext",
        "CREATE EXTENSION btree_gist",
        "CREATE TABLE fans (id serial PRIMARY KEY, email citext)",
        "CREATE INDEX by_email ON fans (lower(email))",
        "COMMENT ON CONSTRAINT fans_pkey ON fans IS 'logged'",
        "CREATE STATISTICS pairs ON id, email FROM fans");
    Map<String, String> previous = PAIR.second.computeChecksums();
    assertThat(previous).isEqualTo(PAIR.first.computeChecksums());

    for (String script :
        List.of(
            "COMMENT ON TABLE fans IS 'local'",
            "COMMENT ON COLUMN fans.email IS 'local'",
            "COMMENT ON INDEX by_email IS 'local'",
            "COMMENT ON CONSTRAINT fans_pkey ON fans IS 'local'",
            "COMMENT ON TYPE citext IS 'local'",
            "ALTER TABLE fans SET (autovacuum_enabled = off)",
            "ALTER TABLE fans ALTER email SET STORAGE EXTERNAL",
            "ALTER TABLE fans ALTER email SET COMPRESSION pglz",
            "ALTER TABLE fans ALTER email SET STATISTICS 10",
            "ALTER TABLE fans ALTER email SET (n_distinct = 10)",
            "ALTER TABLE fans REPLICA IDENTITY FULL",
            "ALTER INDEX by_email SET (fillfactor = 50)",
            "ALTER INDEX by_email ALTER 1 SET STATISTICS 10",
            "ALTER SEQUENCE fans_id_seq OWNED BY fans.email",
            "ALTER STATISTICS pairs SET STATISTICS 10",
            "DROP STATISTICS pairs",
            "CREATE OPERATOR FAMILY ranks USING btree",
            "CREATE OPERATOR CLASS ranks FOR TYPE int USING btree FAMILY ranks AS FUNCTION 1 btint4cmp(int, int)",
            "ALTER OPERATOR FAMILY ranks USING btree ADD OPERATOR 1 < (int, int)",
            "ALTER FUNCTION citext_eq COST 5",
            "ALTER FUNCTION citext_eq CALLED ON NULL INPUT",
            "ALTER TYPE citext SET (storage = main)")) {
      BackendConnection session = changeSecondReplica(script);
      PAIR.second.server.getEventLoop().execute(session::close);
      Map<String, String> current = PAIR.second.computeChecksums();
      assertThat(current).as(script).isNotEqualTo(previous);
      previous = current;
    }
    PAIR.commit("DROP SCHEMA public CASCADE", "CREATE SCHEMA public");
  }

  @Test
  void localMaintenanceAndTemporaryCommentsChangeNoChecksum() {
    PAIR.commit(
        "CREATE TABLE fans (id int PRIMARY KEY, email text) WITH (toast.autovacuum_enabled = off)",
        "CREATE INDEX by_email ON fans (lower(email)) WITH (fillfactor = 50)",
        "ALTER INDEX by_email ALTER 1 SET STATISTICS 10",
        "COMMENT ON INDEX by_email IS 'logged'",
        "COMMENT ON CONSTRAINT fans_pkey ON fans IS 'logged'",
        "CREATE STATISTICS pairs ON id, email FROM fans");
    BackendConnection session =
        changeSecondReplica(
            """
            CREATE TEMP TABLE guests (LIKE fans INCLUDING ALL);
            COMMENT ON COLUMN guests.id IS 'local';
            ALTER TABLE fans SET (fillfactor = 70)""");
    changeSecondReplica("VACUUM (FULL, ANALYZE) fans");
    reindexSecondReplica("REINDEX TABLE CONCURRENTLY fans");

    assertThat(PAIR.second.computeChecksums()).isEqualTo(PAIR.first.computeChecksums());
    PAIR.second.server.await(() -> session.executeScript("DROP TABLE guests"));
  }

  @Test
  void localRemovalOfAToastTableChangesNoChecksum() {
    PAIR.commit("CREATE TABLE fans (id int, email text) WITH (toast.autovacuum_enabled = off)");
    PAIR.commit("ALTER TABLE fans DROP email");
    changeSecondReplica("VACUUM FULL fans");
    assertThat(PAIR.second.computeChecksums()).isEqualTo(PAIR.first.computeChecksums());

    PAIR.commit("ALTER TABLE fans ADD address text");
    assertThat(PAIR.second.computeChecksums()).isEqualTo(PAIR.first.computeChecksums());
  }

  @Test
  void temporaryRangeTypeChangesNoChecksum() {
    BackendConnection session =
        changeSecondReplica("CREATE TYPE pg_temp.span AS RANGE (subtype = int)");
    Map<String, String> checksums = PAIR.second.computeChecksums();
    PAIR.second.server.await(() -> session.executeScript("DROP TYPE pg_temp.span"));

    assertThat(checksums).isEqualTo(PAIR.first.computeChecksums());
  }

  @Test
  void rowWhoseTextExceedsOneGigabyteHasAChecksum() {
    PAIR.commit(
        "CREATE TYPE note AS (body text, tags name[])",
        "CREATE TABLE offers (note note, prices numeric[])");
    // The text of a bit string has eight times its size, and fails before it is built.
    changeSecondReplica(
        """
        ALTER TABLE offers ADD bits varbit;
        DO $$ DECLARE bits varbit := '0'; BEGIN
          FOR step IN 1..30 LOOP bits := bits || bits; END LOOP;
          INSERT INTO offers VALUES (ROW('', '{a,b}'), '{1.0,NULL}', bits);
        END $$""");
    String checksum = PAIR.second.computeChecksums().get("public.offers");
    changeSecondReplica("UPDATE offers SET note.tags = '{b,a}'");

    assertThat(PAIR.second.computeChecksums().get("public.offers"))
        .startsWith("1:")
        .isNotEqualTo(checksum);
  }

  @Test
  void localObjectsChangeNoChecksum() {
    PAIR.commit("CREATE TABLE fans (id int PRIMARY KEY)");
    BackendConnection session =
        changeSecondReplica(
            "CREATE TEMP TABLE guests (LIKE fans INCLUDING ALL); CREATE INDEX lazyrep_pending_1 ON fans (id)");
    EngineSnapshot snapshot = openSnapshot(PAIR.second);
    changeSecondReplica(
        "ALTER INDEX fans_pkey RENAME TO fans_pkey_ccold; DROP INDEX lazyrep_pending_1");

    assertThat(PAIR.second.server.await(snapshot::computeChecksums))
        .isEqualTo(PAIR.first.computeChecksums());
    PAIR.second.server.await(() -> session.executeScript("DROP TABLE guests"));
  }

  @Test
  void foreignKeyUsesTheSameIndexAfterALocalReindex() {
    PAIR.commit(
        "CREATE TABLE fans (email text)",
        "CREATE UNIQUE INDEX older ON fans (email)",
        "CREATE UNIQUE INDEX newer ON fans (email)");
    reindexSecondReplica("REINDEX INDEX CONCURRENTLY older");
    PAIR.commit("CREATE TABLE orders (email text REFERENCES fans (email))");
    PAIR.commit("DROP INDEX newer");

    assertThat(
            PAIR.queryRows(
                "SELECT conindid::regclass FROM pg_constraint WHERE conname = 'orders_email_fkey'"))
        .containsExactly("older");
  }

  /** Runs {@code statement} with the steps of {@code IndexChange} that keep the indexes' ids. */
  private static void reindexSecondReplica(String statement) {
    changeSecondReplica(
        """
        INSERT INTO lazyrep_internal.index_changes
        VALUES ('test', session_user, 0, '', NULL, false, 'reindexing', 0);
        SELECT lazyrep_internal.mark_index_ids()""");
    changeSecondReplica(statement);
    changeSecondReplica(
        "DELETE FROM lazyrep_internal.index_changes; SELECT lazyrep_internal.restore_index_ids()");
  }

  /** Runs {@code script} without the agent, and returns its open connection. */
  private static BackendConnection changeSecondReplica(String script) {
    return PAIR.second.server.await(
        () ->
            PAIR.second
                .connector
                .connectAsSuperuser(
                    Map.of("session_replication_role", "replica", "search_path", "public"))
                .thenCompose(
                    connection ->
                        connection.executeScript(script).thenApply(result -> connection)));
  }

  private static void createTables() {
    PAIR.commit(
        "CREATE TYPE label AS ENUM ('old')",
        "CREATE TYPE pair AS (id int)",
        "CREATE TABLE plain (id int, created timestamp)",
        "CREATE TABLE labels (value label)",
        "CREATE TABLE label_arrays (value label[])",
        "CREATE TABLE pairs (value pair)",
        "CREATE TABLE names (value regtype)",
        "CREATE MATERIALIZED VIEW totals AS SELECT 1 AS total");
    PAIR.commit(
        "INSERT INTO plain SELECT generate_series(1, 30000), '2030-01-01'",
        "INSERT INTO labels VALUES ('old')",
        "INSERT INTO label_arrays VALUES ('{old}')",
        "INSERT INTO pairs VALUES (ROW(1))",
        "INSERT INTO names VALUES ('labels')");
  }

  /** The first replica reads its snapshot before {@code script}, and the second after it. */
  private static ChecksumRounds compareAcrossDdl(String script) {
    ChecksumRounds rounds = new ChecksumRounds(ChecksumPlan.UNLIMITED);
    TableChecksums first = computeChecksums(PAIR.first, openSnapshot(PAIR.first), rounds);
    EngineSnapshot snapshot = openSnapshot(PAIR.second);
    for (String statement : script.split("; ", -1)) {
      PAIR.commit(statement);
    }
    rounds.addRound(
        Map.of("first", first, "second", computeChecksums(PAIR.second, snapshot, rounds)));
    return rounds;
  }

  private static EngineSnapshot openSnapshot(ReplicaPair.Node node) {
    return node.server.await(node.database::openSnapshot);
  }

  private static TableChecksums computeChecksums(
      ReplicaPair.Node node, EngineSnapshot snapshot, ChecksumRounds rounds) {
    return node.server.await(() -> snapshot.computeRemainingChecksums(rounds.createPlan()));
  }
}
