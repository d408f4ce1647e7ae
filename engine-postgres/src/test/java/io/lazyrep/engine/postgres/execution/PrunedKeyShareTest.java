package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.replica.engine.EngineTransaction;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lock at READ COMMITTED keeps its conflict key after the locked row version is pruned. */
class PrunedKeyShareTest extends SharedReplica {
  private static final String LOCK_ROW =
      "SELECT count(*) FROM (SELECT FROM parents WHERE id = %d FOR KEY SHARE) locked";
  private static final String BEGIN_UNCAPTURED =
      "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL session_replication_role = replica; ";

  private BackendConnection superuser;
  private TestSession.Transaction locker;
  private long expectedKey;
  private String lockedTupleId;

  @BeforeEach
  void createTables() throws IOException {
    superuser = replica.connectSuperuser();
    session.query("DROP SCHEMA public CASCADE", "CREATE SCHEMA public");
    session.query("CREATE TABLE parents (id int PRIMARY KEY, value int)");
    session.query("CREATE TABLE children (parent_id int REFERENCES parents)");
    session.query("INSERT INTO parents SELECT id, 0 FROM generate_series(1, 3) id");
    // Pruning frees the line pointer of a heap-only tuple for reuse.
    session.query("UPDATE parents SET value = 1 WHERE id = 1");
    lockedTupleId = getTupleId(1);
    locker = session.beginAtHome();
    locker.query(LOCK_ROW.formatted(1));
    expectedKey = finishAndListSharedKeys().get(0);
  }

  @AfterEach
  void releaseLocks() {
    locker.call(EngineTransaction::abort);
    replica.reactor.execute(superuser::close);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "DELETE FROM parents WHERE id = 2",
        "DELETE FROM parents WHERE id = 2; INSERT INTO children VALUES (3)",
        "INSERT INTO children VALUES (2)"
      })
  void lockKeepsItsKeyAfterOtherStatements(String statements) {
    lockAndPrune();
    locker.query(statements.split("; "));

    assertThat(finishAndListSharedKeys()).contains(expectedKey);
  }

  @Test
  void lockOfASubtransactionKeepsItsKeyInAMultixact() {
    lockAndPrune("SAVEPOINT first");
    locker.query("RELEASE first", "INSERT INTO children VALUES (2)");
    executeScript("BEGIN; SELECT FROM public.parents FOR KEY SHARE; ROLLBACK");

    assertThat(finishAndListSharedKeys()).contains(expectedKey).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void lockKeepsItsKeyIfAnotherRowReusesItsTupleId(int otherLockedId) {
    lockAndPrune(LOCK_ROW.formatted(otherLockedId));
    reuseTupleId();

    assertThat(finishAndListSharedKeys()).contains(expectedKey);
  }

  @Test
  void lockKeepsItsKeyIfAReferencedRowReusesItsTupleId() {
    String reference = "INSERT INTO children VALUES (2)";
    session.analyze(reference);

    lockAndPrune(reference);
    reuseTupleId();

    assertThat(finishAndListSharedKeys()).contains(expectedKey);
  }

  @Test
  void prunedReferenceOfAPlainInsertionNeedsNoScan() {
    String reference = "INSERT INTO children VALUES (1)";
    String renaming = BEGIN_UNCAPTURED + "ALTER FUNCTION lazyrep_internal.%s RENAME TO %s; COMMIT";
    session.analyze(reference);
    session.analyze("SELECT 1");
    executeScript(BEGIN_UNCAPTURED + "UPDATE public.parents SET value = 2 WHERE id = 1");
    locker = session.beginAtHome();
    locker.query(reference);
    executeScript("COMMIT");
    locker.query("SELECT 1", "SAVEPOINT first");
    executeScript("VACUUM (TRUNCATE false) public.parents");
    reuseTupleId();

    executeScript(renaming.formatted("scan_locked_rows", "disabled_scan"));
    try {
      assertThat(finishAndListSharedKeys()).containsExactly(expectedKey);
    } finally {
      executeScript(renaming.formatted("disabled_scan", "scan_locked_rows"));
    }
  }

  @Test
  void transactionCanDeleteTheRowThatItHasLocked() {
    locker = session.beginAtHome();
    locker.query(LOCK_ROW.formatted(1), "DELETE FROM parents WHERE id = 1");

    assertThat(locker.finishWithoutCommit().tables())
        .anyMatch(
            access -> Arrays.stream(access.exclusiveKeys()).anyMatch(key -> key == expectedKey));
  }

  /** Begins {@code locker}, which runs {@code firstStatements} and locks row 1. */
  private void lockAndPrune(String... firstStatements) {
    // Only an updater with a lower transaction id than the locker's makes the version removable.
    executeScript(BEGIN_UNCAPTURED + "UPDATE public.parents SET value = 2 WHERE id = 1");
    locker = session.beginAtHome();
    Arrays.stream(firstStatements).forEach(locker::query);
    locker.query(LOCK_ROW.formatted(1));
    executeScript("COMMIT");
    locker.query("SELECT 1");
    executeScript("VACUUM (TRUNCATE false) public.parents");
  }

  private void reuseTupleId() {
    for (int count = 0; count < 10 && !getTupleId(2).equals(lockedTupleId); count++) {
      executeScript(BEGIN_UNCAPTURED + "UPDATE public.parents SET value = 1 WHERE id = 2; COMMIT");
    }
    assertThat(getTupleId(2)).isEqualTo(lockedTupleId);
  }

  private List<Long> finishAndListSharedKeys() {
    Writeset writeset = locker.finishWithoutCommit();
    locker.call(EngineTransaction::abort);
    return writeset.tables().stream()
        .filter(access -> access.table().equals("public.parents"))
        .flatMap(access -> Arrays.stream(access.sharedKeys()).boxed())
        .toList();
  }

  private String getTupleId(int id) {
    return replica
        .await(() -> superuser.query("SELECT ctid::text FROM public.parents WHERE id = " + id))
        .getOnlyRow()
        .getString(0);
  }

  private void executeScript(String sql) {
    replica.await(() -> superuser.executeScript(sql));
  }
}
