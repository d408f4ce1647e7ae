package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Operation;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A COPY into an empty table is captured by a scan, unless it can run client code. */
class BulkCopyTest extends SharedReplica {
  private static final String CONTENT =
      "SELECT t::text FROM t UNION ALL SELECT 'audit' || id FROM audit ORDER BY 1";
  private static final String CREATE_TRIGGER =
      "CREATE TRIGGER redirect BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION redirect()";

  @BeforeEach
  void createTables() {
    session.query(
        "DROP SCHEMA public CASCADE",
        "CREATE SCHEMA public",
        "CREATE TABLE t (id int PRIMARY KEY CHECK (id > 0), dropped int, t text DEFAULT 'é')",
        "ALTER TABLE t DROP dropped",
        "CREATE TABLE audit (id int)",
        "CREATE FUNCTION log_id(int) RETURNS int LANGUAGE sql AS 'INSERT INTO audit VALUES ($1) RETURNING id'",
        "CREATE FUNCTION redirect() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM log_id(NEW.id); RETURN NULL; END'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "SELECT 1 # COPY t (id) FROM STDIN # true",
        "TRUNCATE t # COPY PUBLIC.\"t\" (id) FROM STDIN (FREEZE) # true",
        "ALTER TABLE t ADD n serial, ADD at timestamptz DEFAULT now() # COPY t (id) FROM STDIN # true",
        "ALTER TABLE t ADD n int GENERATED ALWAYS AS IDENTITY # COPY t (id) FROM STDIN # true",
        "INSERT INTO t VALUES (7) # COPY t (id) FROM STDIN # true",
        "WITH i AS (INSERT INTO t VALUES (7)) SELECT 1 # COPY t (id) FROM STDIN # true",
        "SELECT 1 # COPY t (id) FROM STDIN WHERE log_id(id) > 1 # false",
        "ALTER TABLE t ALTER t SET DEFAULT log_id(5) # COPY t (id) FROM STDIN # false",
        "SET LOCAL client_encoding = 'LATIN1' # COPY t (id) FROM STDIN # false",
        CREATE_TRIGGER + " # COPY t (id) FROM STDIN # false"
      })
  void appliesWhatTheTransactionSaw(String preparation, String statement, boolean isScanned) {
    TestSession.Transaction transaction = session.begin();
    transaction.query(preparation);
    copyRows(transaction, statement, "1\n2\n");
    assertThat(
            transaction.query(
                "SELECT current_setting('lazyrep_internal.bulk_copy', true) ~ ',' IS TRUE"))
        .containsExactly(isScanned ? "t" : "f");
    transaction.query("SET LOCAL client_encoding = 'UTF8'", "SELECT log_id(9)");
    assertCommitsVisibleRows(transaction);
  }

  @Test
  void savepointRollbackRemovesCopiedRowsAndResumesTheTriggers() {
    TestSession.Transaction transaction = session.begin();
    transaction.query("SAVEPOINT s");
    copyRows(transaction, "COPY audit FROM STDIN", "1\n");
    transaction.query("ROLLBACK TO s");
    assertThat(copyRows(transaction, "COPY t (id) FROM STDIN", "1\n1\n")).isEqualTo("23505");
    transaction.query("ROLLBACK TO s", "SELECT log_id(9)");
    assertThat(assertCommitsVisibleRows(transaction)).containsExactly("audit9");
  }

  @Test
  void capturesTheWritesOfATriggerThatIsNewerThanTheSnapshot() {
    TestSession.Transaction transaction = session.begin();
    transaction.query("SELECT 1");
    otherSession.query(CREATE_TRIGGER);
    copyRows(transaction, "COPY t (id) FROM STDIN", "1\n");
    assertThat(assertCommitsVisibleRows(transaction)).containsExactly("audit1");
  }

  @Test
  void findsRowsInTheFreeSpaceOfOldPages() {
    session.query(
        "INSERT INTO audit SELECT generate_series(1000, 9000)",
        "DELETE FROM audit WHERE id < 3000");
    session.query("VACUUM audit");
    TestSession.Transaction transaction = session.begin();
    copyRows(transaction, "COPY audit FROM STDIN", "1\n2\n");
    copyRows(transaction, "COPY audit FROM STDIN", "3\n");
    assertThat(assertCommitsVisibleRows(transaction)).contains("audit1", "audit3");
  }

  @Test
  void omitsOwnRowsWithAComboCommandId() {
    TestSession.Transaction transaction = session.begin();
    for (int id = 10; id < 14; id++) {
      transaction.query("INSERT INTO audit VALUES (" + id + ")");
    }
    transaction.query("SAVEPOINT s", "DELETE FROM audit", "ROLLBACK TO s", "RELEASE s");
    copyRows(transaction, "COPY audit FROM STDIN", "1\n");
    assertThat(assertCommitsVisibleRows(transaction)).hasSize(5);
  }

  @Test
  void omitsTheRowsOfAConcurrentTransaction() {
    TestSession.Transaction transaction = session.begin();
    transaction.run("COPY audit FROM STDIN");
    otherSession.query("INSERT INTO audit VALUES (2)");
    sendRows(transaction, "1\n");
    assertThat(transaction.commit().getSqlState()).isEqualTo("ok");
    assertThat(otherSession.query(CONTENT)).containsExactly("audit1", "audit2");
  }

  private List<String> assertCommitsVisibleRows(TestSession.Transaction transaction) {
    List<String> expectedRows = transaction.query(CONTENT);
    assertThat(transaction.commit().getSqlState()).isEqualTo("ok");
    assertThat(otherSession.query(CONTENT)).isEqualTo(expectedRows).isNotEmpty();
    return expectedRows;
  }

  private static String copyRows(
      TestSession.Transaction transaction, String statement, String rows) {
    assertThat(transaction.run(statement).getMessageTypes()).isEqualTo("G");
    return sendRows(transaction, rows);
  }

  /** Returns the SQLSTATE of the COPY. */
  private static String sendRows(TestSession.Transaction transaction, String rows) {
    List<Operation> operations =
        List.of(
            new Operation.CopyData(rows.getBytes(StandardCharsets.UTF_8)),
            new Operation.CopyDone());
    return transaction.send(operations, false).awaitResult().getSqlState();
  }
}
