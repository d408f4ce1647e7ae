package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.capture.CallEffects;
import io.lazyrep.replica.engine.EngineTransaction;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run returns the result of a finish only if that finish would do nothing else. */
class FinishPreviewTest extends SharedReplica {
  private static final String UPDATE = "UPDATE items SET amount = amount + 1 WHERE id = -1";

  @BeforeAll
  static void createTables() {
    replica
        .openSession()
        .query(
            "CREATE TABLE items (id int PRIMARY KEY, amount int, note text)",
            "INSERT INTO items VALUES (-1, 0), (-2, 0), (-3, 0)");
  }

  @Test
  void equalsTheWritesetOfTheFinish() {
    TestSession.Transaction transaction = session.begin();
    Outcome.Finished preview =
        runAnalyzed(
            transaction,
            UPDATE,
            "INSERT INTO items VALUES (5)",
            "DELETE FROM items WHERE id = -2",
            "SELECT amount FROM items WHERE id = -3 FOR SHARE",
            UPDATE,
            "SELECT count(*) FROM items");
    Writeset finished = transaction.finishWithoutCommit();
    assertThat(finished.tables()).hasSize(1);
    assertThat(preview.writeset()).usingRecursiveComparison().isEqualTo(finished);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE items SET id = -4 WHERE id = -3",
        "SET work_mem = '8MB'",
        "NOTIFY changes",
        "LOCK TABLE items",
        "SELECT pg_advisory_xact_lock(1)",
        "SELECT FROM (SELECT FROM items FOR UPDATE) locked",
        "INSERT INTO items VALUES (-5, 0, repeat('x', 30000))"
      })
  void isAbsentAfterAStatementWhoseEffectsItWouldLack(String statement) {
    TestSession.Transaction transaction = session.begin();
    assertThat(runAnalyzed(transaction, UPDATE)).isNotNull();
    assertThat(runAnalyzed(transaction, statement)).isNull();
    assertThat(runAnalyzed(transaction, UPDATE)).isNull();
    transaction.call(EngineTransaction::abort);
  }

  @Test
  void hasTheKeyOfAnAdvisoryLockThatOpensTheTransaction() {
    TestSession.Transaction transaction = session.begin();
    runAnalyzed(transaction, "SELECT pg_advisory_xact_lock(hashtext('show'))");
    Outcome.Finished preview = runAnalyzed(transaction, UPDATE);
    Writeset finished = transaction.finishWithoutCommit();
    assertThat(finished.tables())
        .extracting(TableAccess::table)
        .contains(CallEffects.ADVISORY_LOCK_TABLE);
    assertThat(preview.writeset()).usingRecursiveComparison().isEqualTo(finished);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_advisory_xact_lock(1::int2)", "pg_advisory_xact_lock(add_item())"})
  void isAbsentAfterAClientFunctionInALockCall(String call) {
    session.query(
        "CREATE FUNCTION add_item() RETURNS int LANGUAGE sql"
            + " AS 'INSERT INTO items VALUES (-9) RETURNING id'",
        "CREATE FUNCTION pg_advisory_xact_lock(int2) RETURNS int LANGUAGE sql RETURN add_item()");
    TestSession.Transaction transaction = session.begin();
    assertThat(runAnalyzed(transaction, "SELECT " + call)).isNull();
    assertThat(transaction.finishWithoutCommit().tables())
        .extracting(TableAccess::table)
        .contains("public.items");
    session.query("DROP FUNCTION public.pg_advisory_xact_lock(int2), add_item()");
  }

  @Test
  void isAbsentWhileAConstraintIsDeferred() {
    session.query(
        "CREATE TABLE parents (id int PRIMARY KEY)",
        "CREATE TABLE children (id int PRIMARY KEY REFERENCES parents INITIALLY DEFERRED)");
    TestSession.Transaction transaction = session.begin();
    assertThat(runAnalyzed(transaction, "INSERT INTO children VALUES (1)")).isNull();
    assertThat(transaction.commit().getSqlState()).isEqualTo("23503");
    session.query("DROP TABLE children, parents");
  }

  @Test
  void isOmittedForAStatementThatNeverPrecedesTheCommit() {
    String first = "UPDATE items SET note = 'first' WHERE id = -1";
    for (int round = 0; round < 20; round++) {
      TestSession.Transaction transaction = session.begin();
      assertThat(runAnalyzed(transaction, first) != null).isEqualTo(round < 16);
      assertThat(runAnalyzed(transaction, UPDATE)).isNotNull();
      transaction.call(EngineTransaction::abort);
    }
  }

  @Test
  void isOmittedOnlyInTheTransactionsThatContinueAfterAStatement() {
    String start = "UPDATE items AS start SET amount = 1 WHERE id = -2";
    String common = "UPDATE items AS common SET amount = 1 WHERE id = -3";
    for (int round = 0; round < 20; round++) {
      TestSession.Transaction longer = session.begin();
      assertThat(runAnalyzed(longer, start, common) != null).isEqualTo(round < 16);
      runAnalyzed(longer, UPDATE);
      longer.call(EngineTransaction::abort);
      TestSession.Transaction shorter = session.begin();
      assertThat(runAnalyzed(shorter, common)).isNotNull();
      shorter.call(EngineTransaction::abort);
    }
  }

  @Test
  void costsLinearWorkInALongTransaction() {
    TestSession.Transaction transaction = session.begin();
    long previewBytes = 0;
    for (int id = 0; id < 100; id++) {
      // Each statement has a new shape, so that the predictor omits no preview.
      Outcome.Finished preview =
          runAnalyzed(transaction, "INSERT INTO items AS i" + id + " VALUES (100" + id + ")");
      previewBytes += preview == null ? 0 : preview.writeset().changes().length;
    }
    long finalBytes = transaction.finishWithoutCommit().changes().length;
    assertThat(previewBytes).isBetween(finalBytes, 8 * finalBytes);
  }

  /** Returns the preview after the last statement. Each one is a run. */
  private Outcome.Finished runAnalyzed(TestSession.Transaction transaction, String... statements) {
    List.of(statements).forEach(session::analyze);
    Outcome.Finished preview = null;
    for (String statement : statements) {
      preview = ((Outcome.Open) transaction.run(statement).getOutcome()).preview();
    }
    return preview;
  }
}
