package io.lazyrep.engine.postgres.execution;

import static io.lazyrep.engine.postgres.execution.TestReplica.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.lease.LockMarker;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.replica.engine.EngineTransaction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * After a random schedule at snapshot isolation, each row lock that the contrib module pgrowlocks
 * reports has a conflict key. {@code -Dlazyrep.first_seed} and {@code -Dlazyrep.seed_count} select
 * other schedules.
 */
class HeldLockKeyTest extends SharedReplica {
  private static final int ROW_COUNT = 3;
  private static final int MAX_STATEMENT_COUNT = 4;
  private static final List<String> LOCK_MODES =
      List.of("UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE");

  /** Formats with a row id and a lock mode. */
  private static final List<String> STATEMENTS =
      List.of(
          "UPDATE parents SET note = 1 WHERE id = %d AND value = 0",
          "UPDATE parents SET note = 2 WHERE id >= %d",
          "DELETE FROM parents WHERE id = %d AND value = 0",
          "SELECT id FROM parents WHERE id = %d AND value = 0 FOR %s",
          "SELECT id FROM parents WHERE id >= %d AND value = 0 ORDER BY id LIMIT 1 FOR %s",
          "SELECT count(*) FROM (SELECT FROM parents WHERE id = %d AND value = 0 FOR %s) locked",
          "DO 'BEGIN PERFORM FROM parents WHERE id = %d FOR %s; END'",
          "DO 'BEGIN UPDATE parents SET note = 3 WHERE id + 0 = %d AND value = 0; END'",
          "INSERT INTO children VALUES (%d)",
          "INSERT INTO parents VALUES (%d, 0, 0) ON CONFLICT (id) DO UPDATE SET note = 4 WHERE parents.value = 0",
          "MERGE INTO parents USING (SELECT %d) source (id) ON parents.id = source.id WHEN MATCHED AND value = 0 THEN UPDATE SET note = 5",
          "WITH deleted AS (DELETE FROM parents WHERE id = %d AND value = 0 RETURNING id) TABLE deleted");

  private final List<Long> rowKeys = new ArrayList<>();
  private final List<Long> valueKeys = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private BackendConnection superuser;
  private int waitCount;
  private int lockCount;

  @BeforeEach
  void createTables() throws IOException {
    session.query(
        "CREATE TABLE parents (id int PRIMARY KEY, value int, note int)",
        "CREATE TABLE children (parent_id int REFERENCES parents ON DELETE CASCADE)");
    session.query(
        "INSERT INTO parents SELECT generate_series(0, %d), 0, 0".formatted(ROW_COUNT - 1));
    for (int id = 0; id < ROW_COUNT; id++) {
      rowKeys.add(findOnlyKey(id, "NO KEY UPDATE"));
      valueKeys.add(findOnlyKey(id, "KEY SHARE"));
    }
    superuser = replica.connectSuperuser();
    executeScript(
        """
        SET session_replication_role = replica;
        CREATE FUNCTION pg_temp.pgrowlocks(text, OUT locked_row tid, OUT locker xid, OUT multi boolean,
            OUT xids xid[], OUT modes text[], OUT pids int[])
          RETURNS SETOF record LANGUAGE C STRICT AS '$libdir/pgrowlocks', 'pgrowlocks'""");
  }

  @AfterEach
  void closeConnection() {
    replica.reactor.execute(superuser::close);
  }

  @Test
  void everyHeldLockHasAKey() {
    long firstSeed = Long.getLong("lazyrep.first_seed", 1);
    for (long seed = firstSeed;
        seed < firstSeed + Long.getLong("lazyrep.seed_count", 400);
        seed++) {
      history.clear();
      history.add("seed " + seed);
      runSchedule(new Random(new Random(seed).nextLong()));
    }
    assertThat(waitCount).isPositive();
    assertThat(lockCount).isPositive();
  }

  private void runSchedule(Random random) {
    executeScript("UPDATE public.parents SET value = 0");
    TestSession.Transaction transaction = session.begin();
    boolean isOpen = true;
    for (int count = random.nextInt(MAX_STATEMENT_COUNT); count >= 0 && isOpen; count--) {
      String statement =
          choose(random, STATEMENTS)
              .formatted(random.nextInt(ROW_COUNT), choose(random, LOCK_MODES));
      boolean hasSavepoint = random.nextInt(4) == 0;
      if (hasSavepoint) {
        history.add("SAVEPOINT start");
        transaction.query("SAVEPOINT start");
      }
      isOpen = runBesideWriter(random, transaction, statement);
      if (hasSavepoint) {
        String end = isOpen && random.nextBoolean() ? "RELEASE start" : "ROLLBACK TO start";
        history.add(end);
        transaction.query(end);
        isOpen = true;
      }
    }
    if (isOpen) {
      checkKeys(transaction);
    }
    transaction.call(EngineTransaction::abort);
    waitUntil(
        () -> executeScript("SELECT FROM pg_locks WHERE locktype = 'transactionid'").isEmpty());
  }

  /** Returns whether {@code statement} has succeeded. Another transaction ends while it waits. */
  private boolean runBesideWriter(
      Random random, TestSession.Transaction transaction, String statement) {
    session.analyze(statement);
    String write =
        "UPDATE public.parents SET value = %d WHERE id IN (SELECT id FROM public.parents WHERE id <= %d FOR %s SKIP LOCKED)"
            .formatted(
                random.nextInt(2),
                random.nextInt(ROW_COUNT + 1) - 1,
                choose(random, LOCK_MODES.subList(0, 2)));
    history.add("concurrently: " + write);
    history.add(statement);
    executeScript("BEGIN ISOLATION LEVEL READ COMMITTED; " + write);
    CompletableFuture<TestSession.Result> result =
        CompletableFuture.supplyAsync(() -> transaction.run(statement));
    waitUntil(
        () ->
            result.isDone() || !executeScript("SELECT FROM pg_locks WHERE NOT granted").isEmpty());
    waitCount += result.isDone() ? 0 : 1;
    String end = random.nextInt(4) == 0 ? "COMMIT" : "ROLLBACK";
    history.add("concurrently: " + end);
    executeScript(end);
    String sqlState = result.join().getSqlState();
    assertThat(sqlState).as("%s", history).isIn("ok", "23503", "40001");
    if (random.nextBoolean()) {
      history.add("concurrently: VACUUM");
      executeScript("VACUUM (TRUNCATE false) public.parents");
    }
    return sqlState.equals("ok");
  }

  private void checkKeys(TestSession.Transaction transaction) {
    List<Row> locks =
        executeScript(
            """
            SELECT id::text, mode FROM pg_temp.pgrowlocks('public.parents')
              JOIN public.parents ON ctid = locked_row, unnest(xids, modes) member (member_id, mode)
            WHERE pg_xact_status(member_id::text::xid8) = 'in progress'""");
    Writeset writeset = transaction.finishWithoutCommit();
    for (Row lock : locks) {
      lockCount++;
      int id = Integer.parseInt(lock.getString(0));
      String mode = lock.getString(1).replace("For ", "");
      List<Long> expectedKeys =
          switch (mode) {
            // Each statement that it blocks takes the row key too, which a write of the row has.
            case "Key Share" ->
                List.of(
                    (listKeys(writeset, false).contains(rowKeys.get(id)) ? rowKeys : valueKeys)
                        .get(id));
            case "Update" -> List.of(valueKeys.get(id), rowKeys.get(id));
            default -> List.of(rowKeys.get(id));
          };
      assertThat(listKeys(writeset, mode.endsWith("Share")))
          .as("lock %s of row %d after %s", mode, id, history)
          .containsAll(expectedKeys);
    }
  }

  private long findOnlyKey(int id, String mode) {
    TestSession.Transaction transaction = session.begin();
    transaction.query("SELECT FROM parents WHERE id = %d FOR %s".formatted(id, mode));
    List<Long> keys = listKeys(transaction.finishWithoutCommit(), true);
    keys.remove((Long) LockMarker.getKey("public.parents"));
    keys.remove((Long) LockMarker.getExplicitKey("public.parents"));
    assertThat(keys).hasSize(1);
    return keys.get(0);
  }

  private static List<Long> listKeys(Writeset writeset, boolean includesSharedKeys) {
    List<Long> keys = new ArrayList<>();
    for (TableAccess access : writeset == null ? List.<TableAccess>of() : writeset.tables()) {
      Arrays.stream(access.exclusiveKeys()).forEach(keys::add);
      if (includesSharedKeys) {
        Arrays.stream(access.sharedKeys()).forEach(keys::add);
      }
    }
    return keys;
  }

  private static String choose(Random random, List<String> values) {
    return values.get(random.nextInt(values.size()));
  }

  private List<Row> executeScript(String sql) {
    return replica.await(() -> superuser.executeScript(sql)).rows();
  }
}
