package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.transaction.OperationWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements are analyzed beforehand, so the eligible ones return their row images. */
class ReturningCaptureTest extends SharedReplica {
  private static final String CONTENT =
      "SELECT t::text FROM t UNION ALL SELECT 'child' || child::text FROM child ORDER BY 1";

  /** Resumes the triggers, and changes nothing. */
  private static final String KEY_UPDATE = "UPDATE t SET id = id WHERE false";

  @BeforeEach
  void createTables() {
    session.query(
        "DROP SCHEMA public CASCADE",
        "CREATE SCHEMA public",
        "CREATE TABLE t (id int PRIMARY KEY, dropped int, code int UNIQUE, v text)",
        "ALTER TABLE t DROP dropped",
        "CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t ON DELETE CASCADE, v int)",
        "INSERT INTO t VALUES (1, 1, 'a'), (2, 2, 'b'), (3, 3, 'c')",
        "INSERT INTO child VALUES (1, 1, 0), (2, 2, 0)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET v = 'x' WHERE id < 3; -- comment",
        "UPDATE ONLY public.t AS \"A\" SET v = c.v FROM child c WHERE c.id = \"A\".id",
        "UPDATE t u SET v = 'x' # UPDATE t SET v = 'a' WHERE id = 1 # UPDATE t SET v = v",
        "INSERT INTO t VALUES (4, 4, 'd') # UPDATE t SET v = 'x' # DELETE FROM child",
        "UPDATE child SET v = 1 # DELETE FROM child c WHERE c.id = 1 # INSERT INTO child VALUES (1, 3, 0) # UPDATE child SET v = 2",
        "UPDATE t SET v = 'x' # UPDATE t SET id = 9 WHERE id = 3 # UPDATE t SET v = 'a'",
        "UPDATE t SET v = 'x' # DELETE FROM t WHERE id = 1",
        "UPDATE t SET v = (1 IS DISTINCT FROM 2)::text, code = code + 10",
        "UPDATE t SET v = 'x' RETURNING id, v # DELETE FROM child RETURNING *",
        "UPDATE t SET v = (SELECT 'x' AS returning), code = code + 10",
        "UPDATE t SET (v, code) = ('x', code + 10)",
        "INSERT INTO t VALUES (1, 1, 'x'), (4, 4, 'd') ON CONFLICT DO NOTHING",
        "INSERT INTO t VALUES (1, 1, 'x'), (4, 4, 'd') ON CONFLICT (id) DO UPDATE SET v = 'x'",
        "UPDATE t SET v = 'x' WHERE id = 1 # SAVEPOINT s # UPDATE t SET v = 'y' # ROLLBACK TO s # INSERT INTO t VALUES (4)",
        "SAVEPOINT s # UPDATE t SET id = 9 WHERE id = 3 # ROLLBACK TO s # UPDATE t SET id = 8 WHERE id = 3",
        "SAVEPOINT s # INSERT INTO t VALUES (4) # SAVEPOINT u # SAVEPOINT s # INSERT INTO t VALUES (5) # RELEASE u # ROLLBACK TO s # INSERT INTO t VALUES (6)",
        "SAVEPOINT s # INSERT INTO t VALUES (4) # RESET ALL # INSERT INTO t VALUES (5) # ROLLBACK TO s # INSERT INTO t VALUES (6)",
        "INSERT INTO t VALUES (4) # SAVEPOINT s # INSERT INTO t VALUES (5) # SET lazyrep_internal.savepoint_number = 0 # ROLLBACK TO s",
        "INSERT INTO t VALUES (4) # RESET ALL # INSERT INTO t VALUES (5)",
        "INSERT INTO t VALUES (4) # DO $$ BEGIN INSERT INTO t VALUES (5); END $$",
        "UPDATE t SET v = 'x' # ALTER TABLE t ADD added int DEFAULT 7 # UPDATE t SET v = 'y' WHERE id = 1",
        "UPDATE child SET v = 1 # TRUNCATE child # INSERT INTO child VALUES (1, 1, 5)",
        "SELECT FROM t WHERE id = 1 FOR UPDATE # UPDATE t SET v = 'x' WHERE id = 1",
      })
  void appliesWhatTheTransactionSaw(String script) {
    String[] statements = script.split(" # ", -1);
    List<String> initialRows = session.query(CONTENT);
    analyzeAll(statements);
    TestSession.Transaction transaction = session.begin();
    Arrays.stream(statements).forEach(transaction::query);
    List<String> expectedRows = transaction.query(CONTENT);
    assertThat(transaction.commit().getSqlState()).isEqualTo("ok");
    assertThat(otherSession.query(CONTENT)).isEqualTo(expectedRows).isNotEqualTo(initialRows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO child VALUES (3, 3, 0)",
        "UPDATE child SET v = 1",
        "UPDATE child SET parent = 3",
        "DELETE FROM child WHERE id = 1"
      })
  void buildsTheSameWritesetAsTheTriggers(String statement) {
    // Like KEY_UPDATE, it targets that table and matches no row.
    String query = "UPDATE t SET v = v WHERE false";
    analyzeAll(query, statement);
    assertThat(captureWriteset(query, statement))
        .usingRecursiveComparison()
        .isEqualTo(captureWriteset(KEY_UPDATE, statement));
  }

  /** Without the old image, an update that changes nothing cannot be omitted. */
  @Test
  void simpleUpdateBypassesTheTriggers() {
    String statement = "UPDATE t SET v = v";
    analyzeAll(statement);
    assertThat(countUpdatedRows(captureWriteset(statement))).isEqualTo(3);
    assertThat(countUpdatedRows(captureWriteset(KEY_UPDATE, statement))).isZero();
  }

  @Test
  void clientSeesNoResultAndRowLimitHasNoEffect() {
    String statement = "UPDATE t SET v = 'x'";
    analyzeAll(statement);
    assertThat(session.run(statement).getMessageTypes()).isEqualTo("C");
    TestSession.Result result =
        session.run(
            List.of(
                new Operation.DescribeStatement(Statement.of(statement)),
                new Operation.Bind("", Statement.of(statement), OperationWriter.NO_ARGUMENTS),
                new Operation.DescribePortal(""),
                new Operation.Execute("", 1)));
    assertThat(result.getMessageTypes()).isEqualTo("tn2nC");
    assertThat(countUpdatedRows(((Outcome.Finished) result.getOutcome()).writeset())).isEqualTo(3);
  }

  @Test
  void clientSeesOnlyItsOwnReturningColumns() {
    String statement = "UPDATE t SET v = v RETURNING id, v;";
    analyzeAll(statement);
    TestSession.Result result = session.run(statement);
    assertThat(result.getRows()).containsExactlyInAnyOrder("1|a", "2|b", "3|c");
    assertThat(countUpdatedRows(((Outcome.Finished) result.getOutcome()).writeset())).isEqualTo(3);
  }

  @Test
  void rowsThatTheClientDoesNotFetchAreCaptured() {
    String statement = "UPDATE t SET v = 'x' RETURNING v";
    analyzeAll(statement);
    TestSession.Result result =
        session.run(
            List.of(
                new Operation.Bind("", Statement.of(statement), OperationWriter.NO_ARGUMENTS),
                new Operation.Execute("", 1)));
    assertThat(result.getRows()).containsExactly("x");
    assertThat(session.query("SELECT v FROM t")).containsExactly("x", "x", "x");
  }

  @Test
  void isolationStaysRepeatableReadWhateverTheClientAssigns() {
    TestSession client =
        replica.openSession(Map.of("DEFAULT_transaction_isolation", "read committed"));
    client.query("SET default_transaction_isolation = 'read committed'");
    assertThat(client.query("SHOW transaction_isolation")).containsExactly("repeatable read");
  }

  @Test
  void portalThatRunsAfterASavepointIsCapturedOnce() {
    String statement = "INSERT INTO t VALUES (4)";
    analyzeAll(statement);
    TestSession.Result result =
        session.run(
            List.of(
                new Operation.Bind("p", Statement.of(statement), OperationWriter.NO_ARGUMENTS),
                new Operation.Query(Statement.of("SAVEPOINT s")),
                new Operation.Execute("p", 0)));
    assertThat(result.getMessageTypes()).isEqualTo("2CC");
    assertThat(session.query("SELECT count(*) FROM t")).containsExactly("4");
  }

  @Test
  void schemaChangeThatOvertakesAnAnalyzedStatementAbortsIt() {
    String delay = "SELECT pg_sleep(4)";
    analyzeAll(delay, "INSERT INTO t VALUES (4)");
    TestSession.Transaction overtaken = session.send(delay, "INSERT INTO t VALUES (4)");
    otherSession.query("CREATE RULE r AS ON INSERT TO t DO ALSO DELETE FROM child");
    assertThat(overtaken.awaitResult().getSqlState()).isEqualTo("40001");
  }

  @Test
  void resumingTheTriggersDoesNotPreventCopyFreeze() {
    TestSession.Transaction transaction = session.begin();
    transaction.query("TRUNCATE child");
    assertThat(transaction.run("COPY child FROM STDIN (FREEZE)").getOutcome())
        .isInstanceOf(Outcome.CopyIn.class);
    transaction.send(List.of(new Operation.CopyDone()), true).awaitResult();
    assertThat(session.query("TABLE child")).isEmpty();
  }

  @Test
  void extractionWorksOnANewBackendWhileViewsAreRestricted() {
    session.query("CREATE ROLE dumper LOGIN");
    assertThat(
            session
                .run(
                    "SELECT set_config(name, 'view', false) FROM pg_settings WHERE name = 'restrict_nonsystem_relation_kind'")
                .getSqlState())
        .isEqualTo("ok");
  }

  @Test
  void failedTransactionHasNoWriteset() {
    analyzeAll("INSERT INTO t VALUES (4)");
    TestSession.Transaction transaction = session.begin();
    transaction.query("INSERT INTO t VALUES (4)");
    assertThat(transaction.run("INSERT INTO t VALUES (1)").getSqlState()).isEqualTo("23505");
    assertThat(transaction.commit().getSqlState()).isEqualTo("25P02");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE SELECT ON t FROM lazyrep",
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY p ON t FOR INSERT WITH CHECK (true)",
        "CREATE RULE r AS ON INSERT TO t DO ALSO DELETE FROM child"
      })
  void insertWorksWhereReturningWouldNot(String script) {
    session.query(script.split("; ", -1));
    analyzeAll("INSERT INTO t VALUES (4)");
    session.query("INSERT INTO t VALUES (4)");
    session.query("GRANT SELECT ON t TO lazyrep", "ALTER TABLE t DISABLE ROW LEVEL SECURITY");
    assertThat(session.query("SELECT count(*) FROM t")).containsExactly("4");
    assertThat(session.query("SELECT count(*) FROM child"))
        .containsExactly(script.contains("RULE") ? "0" : "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET log_replication_commands = on",
        "SELECT set_config('log_replication_commands', 'on', true)",
        "SELECT lazyrep_internal.suspend_row_triggers('guess')"
      })
  void clientCannotSuspendTheTriggers(String statement) {
    assertThat(session.run(statement).getSqlState()).isEqualTo("42501");
  }

  @Test
  void commitReleasesLocksWithoutAnotherTransaction() {
    analyzeAll("UPDATE t SET v = 'x'");
    TestSession.Transaction observer = otherSession.begin();
    observer.query("SELECT 1");
    captureWriteset("UPDATE t SET v = 'x'");
    observer.query("SET LOCAL lock_timeout = '10s'", "LOCK TABLE t");
    observer.finishWithoutCommit();
  }

  @Test
  void savepointKeepsTheTriggersSuspended() {
    String statement = "UPDATE t SET v = v";
    analyzeAll(statement);
    assertThat(countUpdatedRows(captureWriteset("SAVEPOINT s", "ROLLBACK TO s", statement)))
        .isEqualTo(3);
  }

  /** Errors skip the rest of a run, with the statements that the engine has added to it. */
  @Test
  void appliesWhatRandomSavepointScriptsSaw() {
    List<String> statements =
        List.of(
            "SAVEPOINT a",
            "SAVEPOINT b",
            "RELEASE b",
            "ROLLBACK TO a",
            "ROLLBACK TO b",
            "INSERT INTO t VALUES (%d)",
            "UPDATE t SET v = '%d' WHERE id < 3",
            "UPDATE child SET v = %d",
            "UPDATE t SET code = %d WHERE id = 3",
            "INSERT INTO t VALUES (%d), (1)");
    statements.forEach(statement -> session.analyze(statement.replace("%d", "10")));
    session.analyze(CONTENT);
    Random random = new Random(1);
    AtomicInteger nextValue = new AtomicInteger(10);
    for (int round = 0; round < 60; round++) {
      TestSession.Transaction transaction = session.begin();
      transaction.query(
          "INSERT INTO t VALUES (" + nextValue.getAndIncrement() + ")", "SAVEPOINT a");
      for (int run = 0; run < 6; run++) {
        String[] script =
            random
                .ints(1 + random.nextInt(3), 0, statements.size())
                .mapToObj(
                    index -> statements.get(index).replace("%d", "" + nextValue.getAndIncrement()))
                .toArray(String[]::new);
        if (transaction.run(script).getOutcome() instanceof Outcome.Failed
            && transaction.run("ROLLBACK TO b").getOutcome() instanceof Outcome.Failed) {
          transaction.query("ROLLBACK TO a");
        }
      }
      List<String> expectedRows = transaction.query(CONTENT);
      assertThat(transaction.commit().getSqlState()).isEqualTo("ok");
      assertThat(otherSession.query(CONTENT)).isEqualTo(expectedRows);
    }
  }

  @Test
  void lockAfterTheResumptionHasTheKeysThatTheWalShows() {
    String lock = "SELECT id FROM t WHERE id = 1 FOR UPDATE";
    String subquery = "SELECT * FROM (" + lock + ") locked";
    analyzeAll(lock, subquery);
    assertThat(captureWriteset(KEY_UPDATE, lock))
        .isNotNull()
        .usingRecursiveComparison()
        .isEqualTo(captureWriteset(KEY_UPDATE, subquery));
    assertThat(captureWriteset(KEY_UPDATE, "SAVEPOINT s", lock, "ROLLBACK TO s")).isNull();
  }

  private void analyzeAll(String... statements) {
    Arrays.stream(statements).forEach(session::analyze);
    session.analyze(CONTENT);
    session.analyze(KEY_UPDATE);
  }

  private Writeset captureWriteset(String... statements) {
    TestSession.Transaction transaction = session.begin();
    transaction.query(statements);
    return transaction.finishWithoutCommit();
  }

  private static int countUpdatedRows(Writeset writeset) {
    return ((Step.Rows) Changes.decode(writeset.changes()).steps().get(0)).updated().size();
  }
}
