package io.lazyrep.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.BenchListener;
import io.lazyrep.bench.PlainPostgres;
import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.check.model.ModelKind;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class HistoryCheckTest {
  @RegisterExtension static final PlainPostgres POSTGRES = new PlainPostgres();

  private static final String TRUE_STATUS =
      "IF pg_xact_status(id::xid8) = 'in progress' THEN RAISE SQLSTATE '57P03'; END IF; RETURN pg_xact_status(id::xid8)";

  private final CheckSettings settings = new CheckSettings();

  @BeforeEach
  void chooseSmallRun() {
    settings.durationSeconds = 2;
    settings.minTransactionCount = 6000;
    settings.clientCount = 6;
  }

  private CheckReport runCheck(Runnable fault) throws Exception {
    return HistoryCheck.run(
        POSTGRES.getTarget(), settings, BenchListener.runAtStart(fault), () -> false);
  }

  private List<String> findAnomalyKinds(ModelKind model, Runnable fault) throws Exception {
    settings.models = List.of(model);
    return runCheck(fault).anomalies().stream().map(Anomaly::kind).toList();
  }

  private static void createStatusFunctions(String statusBody) {
    POSTGRES.execute(
        "CREATE SCHEMA lazyrep; CREATE FUNCTION lazyrep.transaction_id() RETURNS text LANGUAGE sql AS 'SELECT pg_current_xact_id()::text';"
            + " CREATE FUNCTION lazyrep.transaction_status(id text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN "
            + statusBody
            + "; END $$");
  }

  /** Makes a fifth of the commits of inserts abort, and report an unknown outcome. */
  private static void injectUnknownOutcomes(String detailExpression) {
    POSTGRES.execute(
        "CREATE FUNCTION fail_commit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF random() < 0.2 THEN RAISE SQLSTATE '08007' USING DETAIL = "
            + detailExpression
            + "; END IF; RETURN NULL; END $$;"
            + " CREATE CONSTRAINT TRIGGER fault AFTER INSERT ON history_check_users INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION fail_commit()");
  }

  @Test
  void acceptsRepeatableReadWhileConnectionsAreKilled(@TempDir Path directory) throws Exception {
    createStatusFunctions(TRUE_STATUS);
    settings.historyFile = directory.resolve("history.jsonl");
    CheckReport report =
        runCheck(() -> IntStream.range(0, 10).forEach(index -> POSTGRES.terminateConnections()));
    assertThat(report.passed()).as(report.format()).isTrue();
    assertThat(report.errors())
        .containsKey("40001")
        .extractingFromEntries(Map.Entry::getKey)
        .containsAnyOf("57P01", "08006");
    assertThat(Files.readString(settings.historyFile))
        .contains("\"sql\":\"UPDATE history_check_lists_0");
  }

  @Test
  void flagsReadCommitted() {
    var output = new StringWriter();
    var arguments =
        new ArrayList<>(
            List.of(
                "--isolation",
                "read-committed",
                "--duration",
                "3",
                "--min-transactions",
                "3000",
                "--models",
                "list-append,bank,seats"));
    arguments.addAll(POSTGRES.getOptions());
    int exitCode =
        new CommandLine(new CheckCommand())
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(new StringWriter()))
            .execute(arguments.toArray(String[]::new));
    assertThat(exitCode).isEqualTo(1);
    assertThat(output.toString())
        .contains("lost_update: ", "G-single: ", "wrong_total: ", "wrong_balance: ");
  }

  @Test
  void resolvesUnknownOutcomesWithTheIdInTheErrorDetail() throws Exception {
    createStatusFunctions(TRUE_STATUS);
    settings.models = List.of(ModelKind.UNIQUE);
    CheckReport report =
        runCheck(
            () ->
                injectUnknownOutcomes(
                    "'The transaction id is ' || lazyrep.transaction_id() || '.'"));
    assertThat(report.passed()).as(report.format()).isTrue();
    assertThat(report.outcomes().get("unknown_resolved_as_aborted"))
        .isPositive()
        .isEqualTo(report.outcomes().get("unknown"));
  }

  @Test
  void flagsFalseStatusAndMissingId() throws Exception {
    // Only about one transaction in 1,200 asks for its status before its COMMIT.
    settings.minTransactionCount = 25_000;
    createStatusFunctions("RETURN 'committed'");
    assertThat(findAnomalyKinds(ModelKind.UNIQUE, () -> injectUnknownOutcomes("'none'")))
        .contains("lost_write", "missing_transaction_id", "wrong_status");
  }

  @Test
  void flagsCommitAfterStatusAborted() throws Exception {
    createStatusFunctions("RETURN 'aborted'");
    assertThat(findAnomalyKinds(ModelKind.UNIQUE, () -> {})).containsExactly("wrong_status");
  }

  @Test
  void flagsMissingUniqueConstraint() throws Exception {
    assertThat(
            findAnomalyKinds(
                ModelKind.UNIQUE,
                () ->
                    POSTGRES.execute(
                        "ALTER TABLE history_check_users DROP CONSTRAINT history_check_users_name_key")))
        .containsExactly("duplicate_unique_value", "wrong_owner");
  }

  @Test
  void flagsMissingForeignKey() throws Exception {
    assertThat(
            findAnomalyKinds(
                ModelKind.FOREIGN_KEY,
                () -> {
                  POSTGRES.execute(
                      "ALTER DATABASE "
                          + POSTGRES.getTarget().database()
                          + " SET session_replication_role = replica");
                  POSTGRES.terminateConnections();
                }))
        .contains("orphan_row");
  }

  @Test
  void flagsConstraintViolationsWithoutCause() throws Exception {
    assertThat(
            findAnomalyKinds(
                ModelKind.UNIQUE,
                () ->
                    POSTGRES.createTrigger(
                        "BEFORE INSERT ON history_check_users", "RAISE SQLSTATE '23505'")))
        .contains("false_unique_violation");
    POSTGRES.execute("DROP FUNCTION inject_fault CASCADE");
    assertThat(
            findAnomalyKinds(
                ModelKind.FOREIGN_KEY,
                () ->
                    POSTGRES.createTrigger(
                        "BEFORE INSERT ON history_check_children", "RAISE SQLSTATE '23503'")))
        .contains("false_foreign_key_violation");
  }

  @Test
  void flagsHoldsThatAreNotStored() throws Exception {
    assertThat(
            findAnomalyKinds(
                ModelKind.SEATS,
                () -> POSTGRES.createTrigger("BEFORE UPDATE ON history_check_seats", "NEW := OLD")))
        .containsExactly("wrong_held_seats");
  }

  @Test
  void flagsLostLocksAndStaleStatements() throws Exception {
    assertThat(
            findAnomalyKinds(
                ModelKind.ROW_LOCKS,
                () -> {
                  POSTGRES.execute("DELETE FROM history_check_mutexes");
                  POSTGRES.createTrigger(
                      "BEFORE UPDATE ON history_check_counters",
                      "IF NEW.sign = 1 THEN NEW := OLD; END IF");
                }))
        .contains(
            "shared_lock",
            "lock_overlap",
            "lost_update",
            "wrong_counter",
            "stale_statement",
            "fractured_statement");
  }

  @Test
  void flagsUnexpectedErrorsAndCommitGaps() throws Exception {
    settings.maxCommitGapMs = 100;
    assertThat(
            findAnomalyKinds(
                ModelKind.BANK,
                () ->
                    POSTGRES.createTrigger(
                        "BEFORE UPDATE ON history_check_accounts", "RAISE SQLSTATE 'XX000'")))
        .contains("commit_gap", "unexpected_error");
  }
}
