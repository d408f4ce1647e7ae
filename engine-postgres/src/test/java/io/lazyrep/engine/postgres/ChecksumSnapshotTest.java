package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.backup.ChecksumRounds;
import io.lazyrep.core.backup.TableChecksums;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.replica.engine.EngineSnapshot;
import java.util.HashSet;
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
                    .computeRemainingChecksums(excludedTables, true)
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
    changeSecondReplica("REINDEX INDEX CONCURRENTLY older");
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
    changeSecondReplica("REINDEX INDEX CONCURRENTLY older");
    PAIR.commit("CREATE TABLE orders (email text REFERENCES fans (email))");
    PAIR.commit("DROP INDEX newer");

    assertThat(
            PAIR.queryRows(
                "SELECT conindid::regclass FROM pg_constraint WHERE conname = 'orders_email_fkey'"))
        .containsExactly("older");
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
    ChecksumRounds rounds = new ChecksumRounds();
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
    return node.server.await(
        () ->
            snapshot.computeRemainingChecksums(
                Set.copyOf(rounds.listComparedTables()), rounds.needsLocks()));
  }
}
