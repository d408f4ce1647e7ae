package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.backup.ChecksumRounds;
import io.lazyrep.core.backup.TableChecksums;
import io.lazyrep.replica.engine.EngineSnapshot;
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
  void unrelatedDdlHidesNoDifference() {
    createTables();
    PAIR.second.server.await(
        () ->
            PAIR.second
                .connector
                .connectAsSuperuser(Map.of("session_replication_role", "replica"))
                .thenCompose(
                    connection ->
                        connection.executeScript("DELETE FROM public.plain WHERE id = 30000")));
    ChecksumRounds rounds = compareAcrossDdl("CREATE TABLE unrelated (id int)");

    assertThat(rounds.needsRound()).isFalse();
    assertThat(rounds.getChecksums("first").get("public.plain")).startsWith("30000:");
    assertThat(rounds.getChecksums("second").get("public.plain")).startsWith("29999:");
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
        () -> snapshot.computeRemainingChecksums(Set.copyOf(rounds.listComparedTables())));
  }
}
