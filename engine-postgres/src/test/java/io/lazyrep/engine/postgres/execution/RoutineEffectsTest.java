package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.writeset.Notification;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What routines, rules and extensions do to a session takes effect, or is refused. */
class RoutineEffectsTest extends SharedReplica {
  private static List<String> listNotifications(TestSession.Result result) {
    assertThat(result.getSqlState()).as("%s", result).isEqualTo("ok");
    List<Notification> notifications =
        ((Outcome.Finished) result.getOutcome()).writeset().notifications();
    return notifications.stream()
        .filter(item -> !item.isSender())
        .map(item -> item.channel() + ":" + item.payload())
        .toList();
  }

  @Test
  void deliversTheNotifyStatementsOfRoutines() {
    session.query(
        "CREATE FUNCTION announce() RETURNS void AS 'NOTIFY \"Plain\", ''it''''s''' LANGUAGE sql",
        """
        CREATE PROCEDURE announce_some() LANGUAGE plpgsql AS $$ BEGIN
          PERFORM WHERE false;
          NOTIFY News;
          IF FOUND THEN NOTIFY news, 'found'; END IF;
          BEGIN NOTIFY news, 'undone'; RAISE 'failure'; EXCEPTION WHEN OTHERS THEN NOTIFY news, $p$handled$p$; END;
          PERFORM CASE WHEN true THEN notify ELSE notify END FROM (VALUES (1)) AS v (notify);
        END $$""");
    assertThat(
            listNotifications(
                session.run(
                    "SELECT announce()", "CALL announce_some()", "DO 'BEGIN NOTIFY block; END'")))
        .containsExactly("Plain:it's", "news:", "news:handled", "block:");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(NOTIFY news)", "(NOTIFY news; SELECT 1)", "(SELECT 1; NOTIFY \"a b\")"})
  void refusesARuleThatNotifies(String actions) {
    assertThat(
            session
                .run(
                    "CREATE TABLE announced (id int)",
                    "CREATE RULE announce AS ON INSERT TO announced DO ALSO " + actions)
                .getSqlState())
        .isEqualTo("0A000");
  }

  @Test
  void limitsTheNestingOfDefinitions() {
    String block = "NULL";
    for (int depth = 0; depth < 12; depth++) {
      block = "DO $d" + depth + "$ BEGIN " + block + "; END $d" + depth + "$";
    }
    assertThat(session.run(block).getSqlState()).isEqualTo("54000");
  }

  @Test
  void returnsTheRowsOfARuleThatReplacesAWriteByAQuery() {
    session.query(
        "CREATE TABLE replaced (id int)",
        "CREATE RULE echo AS ON INSERT TO replaced DO INSTEAD SELECT NEW.id * 2");
    session.analyze("INSERT INTO replaced VALUES (4)");
    assertThat(session.query("INSERT INTO replaced VALUES (4)")).containsExactly("8");
  }

  @Test
  void returnsTheRowsThatARuleSelects() {
    session.query(
        "CREATE TABLE echoed (id int PRIMARY KEY)",
        "CREATE RULE echo AS ON INSERT TO echoed DO ALSO SELECT NEW.id * 2");
    for (int id = 1; id <= 3; id++) {
      assertThat(session.query("INSERT INTO echoed VALUES (" + id + ")", "SELECT 0"))
          .containsExactly(Integer.toString(2 * id), "0");
    }
    TestSession.Transaction transaction = session.begin();
    assertThat(
            transaction
                .run("SAVEPOINT s", "INSERT INTO echoed VALUES (1)", "ROLLBACK TO s")
                .getSqlState())
        .isEqualTo("23505");
    assertThat(transaction.run("SELECT 1").getSqlState()).isEqualTo("25P02");
    transaction.call(target -> target.abort());
    assertThat(session.run("SELECT 1 / 0", "INSERT INTO echoed VALUES (4)").getSqlState())
        .isEqualTo("22012");
    assertThat(otherSession.query("SELECT count(*) FROM echoed")).containsExactly("3");
  }

  @Test
  void keepsTheSettingThatAnExtensionAssigns() {
    session.query("CREATE EXTENSION pg_trgm");
    for (String limit : List.of("0.9", "0.5")) {
      session.query("SELECT set_limit(" + limit + ")");
      assertThat(session.query("SELECT show_limit()")).containsExactly(limit);
      assertThat(otherSession.query("SELECT show_limit()")).containsExactly("0.3");
    }
    session.query("SET LOCAL pg_trgm.similarity_threshold = 0.10", "SELECT show_limit()");
    assertThat(session.query("SELECT show_limit()")).containsExactly("0.5");
  }

  @Test
  void refusesAResetOfAStartupParameterInARoutine() {
    session.query(
        "CREATE PROCEDURE reset_zone() LANGUAGE sql AS 'SET TIME ZONE DEFAULT'",
        "CREATE PROCEDURE do_nothing() LANGUAGE sql AS 'SELECT 1'");
    session.query("SET TIME ZONE 'Europe/Paris'");
    session.query("CALL reset_zone()");
    assertThat(session.query("SHOW TimeZone")).containsExactly("UTC");
    TestSession configured = replica.openSession(Map.of("timezone", "Asia/Tokyo"));
    configured.query("SET TIME ZONE 'UTC'", "CALL do_nothing()");
    for (String statement :
        List.of("CALL reset_zone()", "DO 'BEGIN SET LOCAL timezone TO DEFAULT; END'")) {
      assertThat(configured.run(statement).getSqlState()).as(statement).isEqualTo("0A000");
    }
  }

  @Test
  void refusesALocalValueThatHidesTheAssignmentOfARoutine() {
    session.query("CREATE PROCEDURE set_memory() LANGUAGE sql AS 'SET work_mem = 999'");
    session.query("SET LOCAL work_mem = 888", "SELECT set_config('a.b', 'c', true)");
    assertThat(session.run("CALL set_memory()", "SET LOCAL work_mem = 888").getSqlState())
        .isEqualTo("0A000");
    assertThat(session.run("SET LOCAL work_mem = 999", "CALL set_memory()").getSqlState())
        .isEqualTo("0A000");
  }

  @Test
  void keepsChangedTemporaryDefinitionsInATransactionThatWrites() {
    session.query("CREATE TABLE written (id int)");
    session.query(
        "CREATE FUNCTION pg_temp.get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "CREATE DOMAIN pg_temp.fee AS int",
        "CREATE TYPE pg_temp.tier AS ENUM ('a')");
    for (String change :
        List.of(
            "CREATE OR REPLACE FUNCTION pg_temp.get_fee() RETURNS int LANGUAGE sql AS 'SELECT 2'",
            "ALTER FUNCTION pg_temp.get_fee RENAME TO get_price",
            "ALTER DOMAIN pg_temp.fee ADD CHECK (VALUE > 0)",
            "ALTER TYPE pg_temp.tier ADD VALUE 'b'")) {
      session.query(change, "INSERT INTO written VALUES (1)");
    }
    assertThat(session.query("SELECT pg_temp.get_price(), 'b'::pg_temp.tier"))
        .containsExactly("2|b");
    assertThat(session.run("SELECT 0::pg_temp.fee").getSqlState()).isEqualTo("23514");
  }
}
