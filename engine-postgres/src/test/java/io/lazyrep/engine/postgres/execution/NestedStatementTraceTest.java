package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Statement;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NestedStatementTraceTest extends SharedReplica {
  @BeforeAll
  static void createRoutines() {
    replica
        .openSession()
        .query(
            "CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END'",
            "CREATE FUNCTION run_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.command; RETURN NULL; END'",
            "CREATE FUNCTION set_region() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET app.region = 1; END'",
            "CREATE FUNCTION run_quietly(command text) RETURNS void LANGUAGE sql SET client_min_messages = error RETURN run(command)",
            "CREATE FUNCTION be_quiet() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL client_min_messages = error; END'",
            "CREATE FUNCTION append(suffix text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE ''SELECT 1'' || suffix; END'",
            "CREATE TABLE commands (command text)",
            "CREATE CONSTRAINT TRIGGER deferred AFTER INSERT ON commands INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run_row()");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT run('NOTIFY news')",
        "SELECT run('SELECT 1; /* comment */ NOT' || 'IFY news')",
        "SELECT run('LISTEN news')",
        "SELECT append('; NOTIFY news')",
        "SELECT run_quietly('NOTIFY news')",
        "SELECT be_quiet(), run('NOTIFY news')",
        "SELECT run('SET LOCAL client_min' || '_messages = error'), run('NOTIFY news')",
        "SELECT set_config('client_min' || '_messages', 'error', true), run('NOTIFY news')",
        "SELECT current_setting('client_min_messages'), run('NOTIFY news')",
        "DO 'BEGIN SET LOCAL client_min_messages = error; EXECUTE ''NOTIFY news''; END'",
        "DO 'BEGIN SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY; END'",
        "SELECT run('UNLISTEN *')",
        "SELECT run('DO ''BEGIN NOTIFY news; END''')",
        "SELECT run('CREATE RULE announce AS ON INSERT TO commands DO NOTIFY news')",
        "SELECT run('SET app.tenant = 1')",
        "SELECT run('RESET work_mem')",
        "DO 'DECLARE command text := ''SET '' || ''work_mem = 999''; BEGIN EXECUTE command; END'",
        "DO 'BEGIN RESET ALL; END'",
        "INSERT INTO commands VALUES ('NOTIFY news')",
      })
  void refusesACommandWhoseEffectTheRollbackWouldLose(String statement) {
    assertThat(session.run(statement).getSqlState()).isEqualTo("0A000");
    session.query("SET client_min_messages = error");
    assertThat(session.run("SELECT run('SELECT 1')", "SHOW work_mem", statement).getSqlState())
        .isEqualTo("0A000");
    assertThat(session.run(statement, "SET CONSTRAINTS ALL IMMEDIATE").getSqlState())
        .isEqualTo("0A000");
    assertThat(session.query("TABLE commands")).isEmpty();
  }

  @Test
  void readsTheTemporaryFunctionsOfAPinnedSession() {
    session.query(
        "CREATE FUNCTION pg_temp.configure() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET app.shard = 1; END'");
    session.query("SELECT pg_temp.configure()");
    assertThat(session.query("SHOW app.shard")).containsExactly("1");
  }

  @Test
  void acceptsAnotherMessageLevelWithoutDynamicSql() {
    for (int round = 0; round < 2; round++) {
      session.query("SELECT be_quiet()", "SELECT run('SELECT 1')");
      session.query(
          "SELECT set_config('client_min_messages', 'error', false)", "SELECT run('SELECT 1')");
    }
  }

  @Test
  void acceptsTheCommandsWhoseEffectIsKept() {
    assertThat(
            session.query(
                "DO $$ BEGIN PERFORM run('SELECT ''; NOTIFY news'' AS notify'); END $$",
                "DO 'BEGIN PERFORM run(''SET LOCAL app.request = 7; SET app.region = 2''); END'",
                "SHOW app.request"))
        .containsExactly("7");
    assertThat(session.state.settings()).isEqualTo(Map.of("app.region", "2"));
    assertThat(otherSession.query("SELECT current_setting('app.request', true)"))
        .containsExactly("NULL");
  }

  @Test
  void leavesNoPreparedStatementToAnotherSession() {
    session.query("SELECT run('PREPARE leaked AS SELECT 1')");
    assertThat(otherSession.run("SELECT run('EXECUTE leaked')").getSqlState()).isEqualTo("26000");
  }

  @Test
  void keepsTheMessageLevelOfTheClient() {
    String raise =
        "DO 'BEGIN PERFORM run(''SELECT''); RAISE LOG ''a''; RAISE NOTICE ''b''; RAISE WARNING ''c''; END'";
    assertThat(session.run(raise, raise).getMessageTypes()).isEqualTo("NNCNNC");
    assertThat(session.run(raise, "SET client_min_messages = warning", raise).getMessageTypes())
        .isEqualTo("NNCCNC");
    TestSession.Transaction transaction = session.begin();
    transaction.query(raise, "SAVEPOINT s");
    assertThat(transaction.run("SELECT run('SELECT 1 / 0')").getSqlState()).isEqualTo("22012");
    assertThat(
            transaction.query(
                "ROLLBACK TO s",
                "SHOW client_min_messages",
                raise,
                "SELECT current_setting('client_min_messages')",
                "SHOW log_min_messages"))
        .containsExactly("warning", "warning", "log");
    assertThat(transaction.run("SET client_min_messages = log", raise).getMessageTypes())
        .isEqualTo("CNNNC");
    transaction.commit();
    assertThat(session.state.settings()).isEqualTo(Map.of("client_min_messages", "log"));
  }

  @Test
  void leavesNoPortalOpenThatPreventsCopyFreeze() {
    TestSession.Transaction transaction = session.begin();
    transaction.query("CREATE TABLE frozen (id int)");
    transaction
        .send(List.of(new Operation.Query(Statement.of("COPY frozen FROM STDIN (FREEZE)"))), false)
        .awaitResult();
    TestSession.Result result =
        transaction
            .send(
                List.of(
                    new Operation.CopyData("1\n".getBytes(StandardCharsets.US_ASCII)),
                    new Operation.CopyDone()),
                true)
            .awaitResult();
    assertThat(result.getSqlState()).as("%s", result).isEqualTo("ok");
    assertThat(session.query("TABLE frozen")).containsExactly("1");
  }
}
