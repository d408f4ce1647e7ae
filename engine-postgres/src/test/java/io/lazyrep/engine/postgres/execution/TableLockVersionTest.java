package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which commits between a migration's snapshot and its table lock conflict with it. */
class TableLockVersionTest extends SharedReplica {
  private static final String ADD_CHECKED_COLUMN =
      "ALTER TABLE prices ADD added timestamptz DEFAULT now() CHECK (added > '2000-01-01')";

  @BeforeEach
  void createTables() {
    session.query(
        "DROP TABLE IF EXISTS prices, copies",
        "CREATE TABLE prices (id int PRIMARY KEY, euros int)",
        "CREATE TABLE copies (id int, euros int)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE prices ADD cents int | UPDATE prices SET cents = euros | ALTER TABLE prices DROP euros",
        "ALTER TABLE prices RENAME TO old | INSERT INTO copies TABLE old | DROP TABLE old",
        "INSERT INTO copies TABLE prices | TRUNCATE prices",
        "CREATE TABLE renamed AS TABLE prices | DROP TABLE prices",
        "DO $$ BEGIN LOCK prices; INSERT INTO copies TABLE prices; TRUNCATE prices; END $$",
        "ALTER TABLE prices ADD cents int | SAVEPOINT s | TABLE prices | ROLLBACK TO s"
      })
  void aQueriedTableMustBeUnchangedSinceTheSnapshot(String migration) {
    Writeset writeset = migrateAfterAnInsert(migration);
    assertThat(getStableSinceVersion(writeset)).isEqualTo(writeset.snapshotVersion());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE prices ADD cents int DEFAULT 1 | INSERT INTO copies VALUES (1)",
        "ALTER TABLE prices ALTER euros SET NOT NULL, ADD CHECK (euros > 0)",
        "ALTER TABLE prices ADD cents int CHECK (euros > 0)",
        "ALTER TABLE prices ADD cents int UNIQUE NULLS NOT DISTINCT",
        "ALTER TABLE prices ADD cents int, ALTER euros SET NOT NULL",
        "ALTER TABLE prices ADD cents int | ALTER TABLE prices ALTER euros SET NOT NULL",
        "CREATE INDEX ON prices (euros)",
        "TRUNCATE prices"
      })
  void ddlAloneSeesTheCommitsBeforeItsLock(String migration) {
    Writeset writeset = migrateAfterAnInsert(migration);
    assertThat(getStableSinceVersion(writeset)).isEqualTo(writeset.snapshotVersion() + 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE prices ADD cents int",
        "ALTER TABLE prices ADD cents int NOT NULL DEFAULT 1, ADD added timestamptz DEFAULT now()"
      })
  void noCommitConflictsWithAColumnThatChecksNoRow(String migration) {
    assertThat(getStableSinceVersion(migrateAfterAnInsert(migration))).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aCopiedTableMustBeUnchangedSinceTheSnapshot() {
    otherSession.query("INSERT INTO prices VALUES (1, 1)");
    TestSession.Transaction transaction = session.begin();
    transaction.query("SELECT 1");
    otherSession.query("UPDATE prices SET euros = 2");
    transaction.query(ADD_CHECKED_COLUMN);
    Writeset writeset = transaction.finishWithoutCommit();

    assertThat(getStableSinceVersion(writeset)).isEqualTo(writeset.snapshotVersion());
  }

  @Test
  void theTrialRefusesACopyThatLacksARow() {
    TestSession.Transaction transaction = session.begin();
    transaction.query("SELECT 1");
    otherSession.query("INSERT INTO prices VALUES (1, 1)");
    transaction.query(ADD_CHECKED_COLUMN);

    Outcome outcome = transaction.send(List.of(), true).takeResult().getOutcome();

    assertThat(outcome.toString())
        .contains("40001", "the copy of table public.prices has 0 rows, but replaces 1");
  }

  private Writeset migrateAfterAnInsert(String migration) {
    TestSession.Transaction transaction = session.begin();
    transaction.query("SELECT 1");
    otherSession.query("INSERT INTO prices VALUES (1, 1)");
    transaction.query(migration.split(" \\| ", -1));
    return transaction.finishWithoutCommit();
  }

  private static long getStableSinceVersion(Writeset writeset) {
    return writeset.tables().stream()
        .filter(access -> access.table().equals("public.prices"))
        .filter(access -> access.mode() == TableAccess.Mode.EXCLUSIVE)
        .findFirst()
        .orElseThrow()
        .stableSinceVersion();
  }
}
