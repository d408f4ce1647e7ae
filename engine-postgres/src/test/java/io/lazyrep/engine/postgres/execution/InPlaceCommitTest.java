package io.lazyrep.engine.postgres.execution;

import static io.lazyrep.engine.postgres.execution.TestReplica.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.replica.engine.EngineTransaction;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Transactions at READ COMMITTED that keep their locks until the stream reaches their writesets.
 */
class InPlaceCommitTest extends SharedReplica {
  private static final String LIST_VALUES = "SELECT value FROM counters ORDER BY id";
  private static final String COUNT_WAITERS = "SELECT count(*) FROM pg_locks WHERE NOT granted";

  private BackendConnection superuser;

  @BeforeEach
  void createTables() throws IOException {
    superuser = replica.connectSuperuser();
    session.query("DROP SCHEMA public CASCADE", "CREATE SCHEMA public");
    session.query("CREATE TABLE counters (id int PRIMARY KEY, value int)");
    session.query("INSERT INTO counters SELECT id, 0 FROM generate_series(1, 4) id");
  }

  @AfterEach
  void removePositionTrigger() {
    executeScript("DROP FUNCTION IF EXISTS lazyrep_internal.on_position() CASCADE");
    replica.reactor.execute(superuser::close);
  }

  @Test
  void batchMixesCommitsInPlaceWithAppliedWritesets() throws IOException {
    double commitCount = getCount("commits_in_place");
    TestSession.Transaction abandoned = beginLeased().transaction;
    abandoned.query(increment(4));
    Writeset rolledBack = abandoned.finishWithoutCommit();
    abandoned.call(EngineTransaction::abort);
    Writeset notifier =
        finishAtHome("SELECT id FROM counters WHERE id = 3 FOR UPDATE", "NOTIFY sales");

    replica
        .startBatch(finishAtHome(increment(1)), rolledBack, finishAtHome(increment(2)), notifier)
        .join();

    assertThat(getCount("commits_in_place")).isEqualTo(commitCount + 3);
    executeScript("CHECKPOINT");
    long version = replica.getVersion();
    assertThat(replica.start()).isEqualTo(version);
    superuser = replica.connectSuperuser();
    assertThat(session.query(LIST_VALUES)).containsExactly("1", "1", "0", "1");
    assertThat(queryNumber("SELECT count(*) FROM lazyrep_internal.events")).isZero();
  }

  @Test
  void laterVersionIsInvisibleUntilItsPredecessorHasCommitted() {
    addPositionTrigger(1, "LOCK TABLE pg_am IN SHARE ROW EXCLUSIVE MODE;");
    executeScript("BEGIN ISOLATION LEVEL READ COMMITTED; LOCK TABLE pg_am IN SHARE MODE");

    CompletableFuture<Void> applied =
        replica.startBatch(finishAtHome(increment(1)), finishAtHome(increment(2)));
    waitUntil(() -> queryNumber(COUNT_WAITERS) == 2);

    assertThat(session.query(LIST_VALUES)).containsExactly("0", "0", "0", "0");
    executeScript("COMMIT");
    applied.join();
    assertThat(session.query(LIST_VALUES)).containsExactly("1", "1", "0", "0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RAISE division_by_zero;",
        "SET LOCAL log_replication_commands = off; SET LOCAL log_temp_files = 2147483647; INSERT INTO public.counters VALUES (9, 9);",
        "PERFORM lazyrep_pg_terminate_backend(pg_backend_pid(), 0), pg_sleep(60);"
      })
  void failedCommitAndItsSuccessorsAreApplied(String failure) {
    double commitCount = getCount("commits_in_place");
    addPositionTrigger(2, failure);

    replica
        .startBatch(
            finishAtHome(increment(1)), finishAtHome(increment(2)), finishAtHome(increment(3)))
        .join();

    assertThat(getCount("commits_in_place")).isEqualTo(commitCount + 1);
    assertThat(session.query(LIST_VALUES)).containsExactly("1", "1", "1", "0");
  }

  @Test
  void sessionSettingsOfACommitDoNotReachOtherSessions() {
    replica
        .startBatch(
            finishAtHome("SELECT lazyrep_set_config('work_mem', '77MB', false)", increment(1)))
        .join();

    assertThat(otherSession.query("SHOW work_mem")).doesNotContain("77MB");
  }

  @Test
  void clientCannotPrepareOrOrderACommit() {
    assertThat(session.run("SELECT lazyrep_internal.prepare_commit('', true)").getSqlState())
        .isEqualTo("42501");
    assertThat(session.run("SELECT lazyrep_internal.order_commit('', 99, 0, 0)").getSqlState())
        .isEqualTo("42501");
    assertThat(session.run("SELECT lazyrep_pg_advisory_lock(1)").getSqlState()).isEqualTo("42501");
  }

  @Test
  void writesAreCapturedAfterResetAllAndRollbackTo() {
    TestSession.Transaction transaction = beginLeased().transaction;
    transaction.query("SAVEPOINT first", "UPDATE counters SET id = 9 WHERE id = 1");
    transaction.query("ROLLBACK TO first", "UPDATE counters SET id = 8 WHERE id = 2");
    transaction.query("RESET ALL", "UPDATE counters SET id = 7 WHERE id = 3");
    Writeset writeset = transaction.finishWithoutCommit();
    transaction.call(EngineTransaction::abort);

    replica.commit(writeset, version -> {});

    assertThat(session.query("SELECT id FROM counters ORDER BY id"))
        .containsExactly("1", "4", "7", "8");
  }

  private static String increment(int id) {
    return "UPDATE counters SET value = value + 1 WHERE id = " + id;
  }

  private static LeasedAttempt beginLeased() {
    return new LeasedAttempt(replica, true, TableSet.ALL);
  }

  private static Writeset finishAtHome(String... statements) {
    LeasedAttempt attempt = beginLeased();
    attempt.transaction.query(statements);
    return attempt.submit();
  }

  /** Runs {@code body} when a client's backend commits the version {@code offset} from now. */
  private void addPositionTrigger(int offset, String body) {
    executeScript(
        """
        CREATE FUNCTION lazyrep_internal.on_position() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN %s RETURN NULL; END $$;
        CREATE TRIGGER on_position AFTER INSERT ON lazyrep_internal.applied_positions
        FOR EACH ROW WHEN (NEW.version = %d) EXECUTE FUNCTION lazyrep_internal.on_position()
        """
            .formatted(body, replica.getVersion() + offset));
  }

  private void executeScript(String sql) {
    replica.await(() -> superuser.executeScript(sql));
  }

  private long queryNumber(String sql) {
    return replica.await(() -> superuser.query(sql)).getOnlyRow().getLong(0);
  }

  private static double getCount(String name) {
    return replica.metrics.counter("lazyrep.postgres." + name).count();
  }
}
