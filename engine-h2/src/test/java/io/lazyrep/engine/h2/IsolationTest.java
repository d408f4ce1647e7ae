package io.lazyrep.engine.h2;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IsolationTest extends EngineTest {
  @Test
  void refusesTheCurrentValueOfARowsOwnSequence() {
    database.executeSuccessfully(
        "CREATE TABLE parents (id serial, n bigint); CREATE TABLE children (id serial, n bigint)");
    database.executeSuccessfully("INSERT INTO parents (n) VALUES (0)");
    database.executeSuccessfully("INSERT INTO children (n) VALUES (currval('parents_id_seq'))");
    assertThat(database.execute("INSERT INTO parents (n) VALUES (currval('parents_id_seq'))"))
        .isEqualTo("refused");
    assertThat(database.execute("INSERT INTO parents (n) VALUES (lastval())")).isEqualTo("refused");
  }

  @Test
  void lockedRowsAreSkippedUntilTheirTransactionOrSavepointEnds() {
    String lockFirst = "SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    String lockAll = "SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED";
    TestEngine.Client first = database.begin(false);
    assertThat(getRows(first.query(lockFirst))).containsExactly("1");
    assertThat(getRows(first.query(lockFirst))).containsExactly("1");
    TestEngine.Client second = database.begin(false);
    assertThat(getRows(second.query("SAVEPOINT s; " + lockFirst))).containsExactly("2");
    assertThat(getRows(database.execute(lockAll))).isEmpty();
    assertThat(database.execute("SELECT * FROM t FOR UPDATE NOWAIT")).isEqualTo("ERROR 55P03");
    assertThat(getRows(database.execute("SELECT id FROM t FOR UPDATE"))).hasSize(2);

    second.query("ROLLBACK TO s");
    assertThat(getRows(database.execute(lockAll))).containsExactly("2");
    first.finish();
    assertThat(getRows(second.query(lockAll))).containsExactly("1", "2");
    database.runOnLoop(second.transaction::abort);
    assertThat(database.execute(lockAll + "; SELECT 1 / 0")).isEqualTo("ERROR 22012");
    assertThat(getRows(database.execute(lockAll))).containsExactly("1", "2");
  }

  @Test
  void aLockingSubqueryHasOneResultWhileAnotherTransactionLocksRows() {
    database.executeSuccessfully("INSERT INTO t SELECT i, 0 FROM generate_series(3, 8) i");
    TestEngine.Client claimer = database.begin(false);
    // H2 evaluates the subquery again for each row of the outer query.
    CompletableFuture<Reply> claim =
        claimer.startRun(
            TestEngine.toQueries(
                "SELECT id FROM t WHERE pg_sleep(0.03) IS NULL OR id IN (SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"),
            false);
    database.begin(false).query("SELECT pg_sleep(0.1); SELECT id FROM t WHERE id < 8 FOR UPDATE");
    assertThat(getRows(TestEngine.waitFor(claim).formatLastResult())).hasSize(1);
  }

  @Test
  void neverServesAResultThatH2CachedForAnOlderSnapshot() {
    database.executeSuccessfully("CREATE VIEW v AS SELECT n FROM t WHERE id = 1");
    List<String> queries =
        List.of(
            "SELECT n FROM t WHERE id = 1",
            "SELECT (SELECT n FROM v)",
            "SELECT * FROM (SELECT max(n) FROM t) x",
            "SELECT i FROM generate_series(0, 9) i WHERE i IN (SELECT n FROM v)");
    for (int n = 0; n < 5; n++) {
      TestEngine.Client oldReader = database.begin(false);
      oldReader.query("SELECT 1");
      database.executeSuccessfully("UPDATE t SET n = n + 1 WHERE id = 1");
      for (String query : queries) {
        assertThat(getRows(oldReader.query(query))).containsExactly("" + n);
        assertThat(getRows(database.execute(query))).containsExactly("" + (n + 1));
      }
    }
  }

  @Test
  void appliesWritesetsWhileATransactionHasWrittenTheSameRows() {
    TestEngine.Client writer = database.begin(false);
    assertThat(writer.query("UPDATE t SET n = 7; INSERT INTO t VALUES (3, 7)"))
        .isEqualTo("INSERT 0 1");
    database.executeSuccessfully(
        "UPDATE t SET n = 1; INSERT INTO t VALUES (3, 1); ALTER TABLE t ADD extra int");
    assertThat(getRows(writer.query("SELECT * FROM t"))).containsExactly("1,7", "2,7", "3,7");
    assertThat(writer.finish().snapshotVersion()).isEqualTo(1);
    assertThat(getRows(database.execute("SELECT sum(n) FROM t"))).containsExactly("3");
  }

  @Test
  void omitsFailedStatementsAndRolledBackSavepointsFromTheWriteset() {
    TestEngine.Client client = database.begin(false);
    client.query(
        "INSERT INTO t VALUES (3, 0); SAVEPOINT a; DELETE FROM t; SAVEPOINT b; CREATE TABLE u (a int); RELEASE b");
    assertThat(client.query("INSERT INTO t VALUES (4, 0), (4, 0)")).isEqualTo("ERROR 23505");
    assertThat(client.query("ROLLBACK TO b")).isEqualTo("ERROR 3B001");
    assertThat(client.query("ROLLBACK TO SAVEPOINT a; INSERT INTO t VALUES (5, 0)"))
        .isEqualTo("INSERT 0 1");
    Writeset writeset = client.finish();
    assertThat(writeset.changesSchema()).isFalse();
    database.apply(writeset);
    assertThat(getRows(database.execute("SELECT id FROM t"))).containsExactly("1", "2", "3", "5");
  }

  @Test
  void givesDdlAndTruncateNoEffectBeforeTheyAreApplied() {
    Map<String, String> checksums = database.computeChecksums();
    Writeset writeset =
        database.capture(
            "INSERT INTO t VALUES (3, 0); CREATE TABLE u AS SELECT * FROM t; TRUNCATE t");
    assertThat(database.computeChecksums()).isEqualTo(checksums);
    database.apply(writeset);
    assertThat(getRows(database.execute("SELECT count(*), (SELECT count(*) FROM t) FROM u")))
        .containsExactly("3,0");
  }

  @Test
  void startsARecreatedTableEmpty() {
    database.executeSuccessfully(
        "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, n int); CREATE INDEX ON t (n)");
    assertThat(getRows(database.execute("SELECT * FROM t"))).isEmpty();
  }

  @Test
  void appliesASwapOfUniqueValues() {
    database.executeSuccessfully("UPDATE t SET n = id; CREATE UNIQUE INDEX ON t (n)");
    database.executeSuccessfully(
        "UPDATE t SET n = 0 WHERE id = 1; UPDATE t SET n = 1 WHERE id = 2; UPDATE t SET n = 2 WHERE id = 1");
    assertThat(getRows(database.execute("SELECT id FROM t WHERE n > 0 ORDER BY n")))
        .containsExactly("2", "1");
  }

  @Test
  void failsToApplyAWritesetWhoseRowIsMissing() {
    Writeset update = database.capture("UPDATE t SET n = 1");
    database.executeSuccessfully("DELETE FROM t WHERE id = 2");
    assertThatThrownBy(() -> database.apply(update))
        .hasMessageContaining("cannot UPDATE a row of public.t");
    assertThat(getRows(database.execute("SELECT * FROM t"))).containsExactly("1,0");
  }

  @Test
  void rejectsWritesInAReadOnlyTransaction() {
    for (String sql :
        List.of(
            "DELETE FROM t",
            "TRUNCATE t",
            "DROP TABLE t",
            "SELECT * FROM t FOR UPDATE",
            "COPY t FROM STDIN")) {
      assertThat(database.begin(true).query(sql)).as(sql).isEqualTo("ERROR 25006");
    }
  }

  @Test
  void keepsSettingsWithinTheirSession() {
    String query =
        "SELECT '2030-01-01 00:00+00'::timestamptz::text, current_setting('app.name', true)";
    TestEngine.Client client = database.begin(false);
    client.query(
        "SET TIME ZONE 'Asia/Tokyo'; SAVEPOINT a; SET app.name = 'lost'; ROLLBACK TO a; SET LOCAL application_name = 'local'");
    assertThat(getRows(client.query(query))).containsExactly("2030-01-01 09:00:00+09,");
    assertThat(getRows(database.execute(query))).containsExactly("2030-01-01 00:00:00+00,NULL");
    Completion completion = client.run(List.of(), true).completion();
    assertThat(((Outcome.Finished) completion.outcome()).settings())
        .isEqualTo(Map.of("timezone", "Asia/Tokyo"));
    assertThat(completion.reportedParameters()).isEqualTo(Map.of("application_name", ""));
  }
}
