package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.engine.postgres.TestPostgres;
import io.lazyrep.engine.postgres.connection.Connector;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SessionStateTest extends SharedReplica {
  private static final String SHOW_TENANT = "SELECT current_setting('app.tenant', true)";

  @Test
  void keepsSessionSettingsAndDiscardsLocalOnes() {
    TestSession.Result result =
        session.run(
            "SET TIME ZONE 'Asia/Tokyo'",
            "SET LOCAL TimeZone = 'Europe/Paris'",
            "SET LOCAL DateStyle = German",
            "SELECT set_config('app.' || 'Tenant', 'é', false), set_config('work_mem', '9MB', true)",
            "SAVEPOINT s",
            "SET search_path = nowhere",
            "ROLLBACK TO s");
    assertThat(result.completion().reportedParameters())
        .isEqualTo(Map.of("TimeZone", "Asia/Tokyo"));
    assertThat(session.state.settings()).containsOnlyKeys("timezone", "app.tenant");
    for (int round = 0; round < 3; round++) {
      assertThat(session.query("SHOW TimeZone", SHOW_TENANT)).containsExactly("Asia/Tokyo", "é");
      assertThat(otherSession.query("SHOW TimeZone", SHOW_TENANT)).containsExactly("UTC", "NULL");
    }
  }

  @Test
  void revertsAReportedLocalSettingAtTheCommit() {
    TestSession.Transaction transaction = session.begin();
    assertThat(
            transaction.run("SET LOCAL TimeZone = 'Asia/Tokyo'").completion().reportedParameters())
        .isEqualTo(Map.of("TimeZone", "Asia/Tokyo"));
    assertThat(transaction.commit().completion().reportedParameters())
        .isEqualTo(Map.of("TimeZone", "UTC"));
  }

  @Test
  void findsSettingsThatRoutinesAssign() {
    session.query(
        """
        CREATE FUNCTION configure() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          SET app.region = 'north'; SET LOCAL app.request = '1';
          EXECUTE format('SET lock_timeout = %s', 7000);
          PERFORM set_config('app.' || 'user', 'u', false);
        END $$""");
    session.query("SET LOCAL app.region = 'south'", "SELECT 1");
    assertThat(session.state.settings()).isEmpty();
    session.query("SELECT configure()");
    assertThat(session.state.settings())
        .isEqualTo(Map.of("app.region", "north", "lock_timeout", "7s", "app.user", "u"));
    assertThat(session.run("DO 'BEGIN SET LOCAL app.region = ''east''; END'").getSqlState())
        .isEqualTo("0A000");
    session.query("DROP FUNCTION configure");
  }

  @Test
  void discardsALocalValueThatASetClauseRestores() {
    session.query(
        """
        CREATE FUNCTION use_paris() RETURNS text LANGUAGE plpgsql SET TimeZone = 'UTC'
        AS $$ BEGIN RETURN set_config('TimeZone', 'Europe/Paris', true); END $$""",
        """
        CREATE PROCEDURE use_rome(is_enabled boolean) LANGUAGE plpgsql
        AS $$ BEGIN IF is_enabled THEN SET TimeZone = 'Europe/Rome'; END IF; END $$""");
    String setLocal = "SET LOCAL TimeZone = 'Asia/Tokyo'";
    session.query(setLocal, "SELECT use_paris()");
    assertThat(session.query("SHOW TimeZone")).containsExactly("UTC");
    assertThat(session.run(setLocal, "SELECT use_paris()", "CALL use_rome(false)").getSqlState())
        .isEqualTo("0A000");
    assertThat(session.query("SHOW TimeZone")).containsExactly("UTC");
    assertThat(session.run("RESET TimeZone", "CALL use_rome(true)", setLocal).getSqlState())
        .isEqualTo("0A000");
    session.query("CALL use_rome(true)", "SELECT use_paris(), use_paris()");
    assertThat(session.query("SHOW TimeZone")).containsExactly("Europe/Rome");
    session.query("DROP ROUTINE use_paris, use_rome");
  }

  @Test
  void keepsARoutinesAssignmentAfterResetAllOrARollback() {
    session.query(
        "CREATE PROCEDURE use_memory() LANGUAGE plpgsql AS 'BEGIN SET work_mem = 9216; END'");
    String call = "CALL use_memory()";
    // In the second round, the value before RESET ALL equals the routine's.
    for (int round = 0; round < 2; round++) {
      session.query("DO 'BEGIN END'", "RESET ALL", call);
      assertThat(session.query("SHOW work_mem")).containsExactly("9MB");
    }
    session.query("RESET ALL", call);
    assertThat(session.query("SHOW work_mem")).containsExactly("9MB");
    session.query(call, "RESET ALL");
    assertThat(session.query("SHOW work_mem")).isEqualTo(otherSession.query("SHOW work_mem"));
    session.query("SAVEPOINT s", "SET work_mem = '9MB'", "DO 'BEGIN END'", "ROLLBACK TO s", call);
    assertThat(session.query("SHOW work_mem")).containsExactly("9MB");
    session.query("DROP PROCEDURE use_memory");
  }

  @Test
  void acceptsVariablesNamedLikeChannelCommands() {
    session.query(
        """
        CREATE FUNCTION get_preference() RETURNS boolean LANGUAGE plpgsql AS $$
        #variable_conflict use_variable
        DECLARE user_id int; notify boolean; listen boolean;
        BEGIN
          <<nested>> DECLARE BEGIN NOTIFY first_channel; END;
          <<labelled>> DECLARE id int; notify text; BEGIN NOTIFY second_channel; END;
          notify := true;
          RETURN notify;
        END $$""");
    assertThat(session.query("SELECT get_preference()")).containsExactly("t");
    assertThat(session.query("SELECT prosrc FROM pg_proc WHERE proname = 'get_preference'").get(0))
        .contains("pg_notify")
        .doesNotContain("NOTIFY");
    session.query("DROP FUNCTION get_preference");
  }

  @Test
  void resetsToStartupParameters() {
    TestSession configured = replica.openSession(Map.of("timezone", "Asia/Tokyo"));
    assertThat(
            configured
                .run(List.of(new Operation.ReportParameters()))
                .completion()
                .reportedParameters())
        .containsEntry("TimeZone", "Asia/Tokyo")
        .containsEntry("is_superuser", "off");
    for (String reset : List.of("RESET TimeZone", "SET TIME ZONE DEFAULT", "RESET ALL")) {
      configured.query("SET TimeZone = 'UTC'");
      assertThat(configured.query(reset, "SHOW TimeZone")).containsExactly("Asia/Tokyo");
      assertThat(configured.state.settings()).isEmpty();
    }
    assertThat(replica.openSession(Map.of("timezone", "Nowhere")).run("SELECT 1").getSqlState())
        .isEqualTo("22023");
  }

  @Test
  void keepsTheRoleWithinItsSession() {
    session.query(
        "CREATE ROLE auditor", "GRANT auditor TO lazyrep", "CREATE TABLE private (id int)");
    session.query("SET ROLE auditor");
    session.query("RESET ALL");
    assertThat(session.run("TABLE private").getSqlState()).isEqualTo("42501");
    assertThat(otherSession.query("SELECT current_user")).containsExactly("lazyrep");
    session.query("RESET ROLE");
    assertThat(session.query("SELECT current_user")).containsExactly("lazyrep");
    assertThat(session.run("SET ROLE " + Connector.SUPERUSER).getSqlState()).isEqualTo("42501");
  }

  @Test
  void keepsOnlyTheSessionLevelRoleAcrossResetAll() {
    session.query("CREATE ROLE manager", "GRANT manager TO lazyrep");
    session.query("SET LOCAL ROLE manager", "RESET ALL");
    assertThat(session.query("SELECT current_user")).containsExactly("lazyrep");
    session.query(
        "SET ROLE manager",
        "RESET ALL",
        "SAVEPOINT s",
        "RESET ROLE",
        "RESET ALL",
        "ROLLBACK TO s",
        "SET LOCAL ROLE NONE",
        "RESET ALL");
    assertThat(session.query("SELECT current_user")).containsExactly("manager");
    session.query("RESET ROLE", "SET LOCAL ROLE manager", "RESET ALL");
    assertThat(session.query("SELECT current_user")).containsExactly("lazyrep");
  }

  @Test
  void keepsTheRoleThatIsSetFromCurrent() {
    session.query("CREATE ROLE current_reader", "GRANT current_reader TO lazyrep");
    session.query("SET ROLE current_reader");
    session.query("SET role FROM CURRENT");
    assertThat(session.query("SELECT current_user")).containsExactly("current_reader");
    session.query("RESET ROLE");
  }

  @Test
  void keepsTheRoleOfARoutineAcrossResetAll() {
    String assignment = "DO 'BEGIN SET ROLE nested_reader; END'";
    session.query("CREATE ROLE nested_reader", "GRANT nested_reader TO lazyrep");
    session.query(assignment, "RESET ALL");
    assertThat(session.query("SELECT current_user")).containsExactly("nested_reader");
    session.query("RESET ROLE");
    session.query("RESET ALL", assignment);
    assertThat(session.query("SELECT current_user")).containsExactly("nested_reader");
    session.query("RESET ROLE");
    assertThat(session.run("SET LOCAL ROLE nested_reader", "RESET ALL", assignment).getSqlState())
        .isEqualTo("0A000");
  }

  @Test
  void refusesADynamicShowOfTheLoweredMessageLevel() {
    session.query(
        """
        CREATE FUNCTION show_setting(name text, OUT result text) LANGUAGE plpgsql
          AS $$ BEGIN EXECUTE 'SHOW ' || name INTO result; END $$""");
    session.query("SET work_mem = '5MB'");
    assertThat(session.query("SELECT show_setting('work_mem')")).containsExactly("5MB");
    assertThat(session.run("SELECT show_setting('client_min_' || 'messages')").getSqlState())
        .isEqualTo("0A000");
    session.query("DROP FUNCTION show_setting");
  }

  @Test
  void showAllInRoutineListsMessageLevelOfSessionOrIsRefused() {
    String function =
        "CREATE FUNCTION %s RETURNS TABLE (name text, value text, description text)"
            + " LANGUAGE plpgsql AS $$ BEGIN %s; END $$";
    session.query(
        function.formatted("list_static()", "RETURN QUERY SHOW ALL"),
        function.formatted("list_literal()", "RETURN QUERY EXECUTE 'SHOW ALL'"),
        function.formatted("list_computed(word text)", "RETURN QUERY EXECUTE 'SHOW ' || word"),
        function.formatted("list_extended()", "EXECUTE 'SHOW ALL' || '; NOTIFY lost'"),
        function.formatted("list_mixed()", "EXECUTE 'SHOW ALL'; EXECUTE 'NOTIFY ' || 'lost'"));
    session.query("SET client_min_messages = warning");
    String query = "SELECT value FROM %s WHERE name ~ '^client_min'";
    for (String call : List.of("list_static()", "list_literal()")) {
      assertThat(session.query(query.formatted(call))).as(call).containsExactly("warning");
    }
    for (String call : List.of("list_computed('ALL')", "list_extended()", "list_mixed()")) {
      assertThat(session.run(query.formatted(call)).getSqlState()).as(call).isEqualTo("0A000");
    }
    session.query(
        "DROP FUNCTION list_static, list_literal, list_computed, list_extended, list_mixed");
  }

  @Test
  void showsItsOwnMessageLevelToDynamicSql() {
    session.query(
        "CREATE TABLE audited AS SELECT 'client_min_' || 'messages' AS name",
        """
        CREATE FUNCTION read_setting(OUT result text) LANGUAGE plpgsql AS $$ BEGIN
          EXECUTE 'SELECT current_setting(name) || current_setting((TABLE audited), true) FROM audited'
          INTO result;
        END $$""");
    session.query("SET client_min_messages = error");
    assertThat(session.query("SELECT read_setting()")).containsExactly("errorerror");
    session.query("DROP FUNCTION read_setting");
  }

  @Test
  void takesARoleThatItsOwnTransactionCreates() {
    session.query(
        "CREATE ROLE fresh",
        "GRANT fresh TO lazyrep",
        "SET ROLE fresh",
        "SET TimeZone = 'Asia/Tokyo'");
    assertThat(session.query("SELECT current_user", "SHOW TimeZone"))
        .containsExactly("fresh", "Asia/Tokyo");
  }

  @Test
  void appliesTheStoredDefaultsOfARole() {
    session.query("CREATE ROLE viewer LOGIN PASSWORD 'secret'");
    String roleKey =
        TestPostgres.await(replica.reactor, () -> replica.engine.fetchVerifier("viewer"))
            .orElseThrow()
            .roleKey();
    otherSession.state = new SessionState(roleKey, Map.of(), Map.of(), Map.of());
    assertThat(otherSession.query("SHOW default_transaction_read_only")).containsExactly("off");
    session.query(
        "ALTER ROLE viewer SET default_transaction_read_only = on",
        "ALTER ROLE viewer SET work_mem = '7MB'");
    assertThat(otherSession.query("SHOW default_transaction_read_only", "SHOW work_mem"))
        .containsExactly("on", "7MB");
  }

  @Test
  void keepsARandomSeedWithinItsSession() {
    session.query("SELECT setseed(0.5)");
    List<String> first = session.query("SELECT random()");
    session.query("SET seed = 0.5");
    assertThat(otherSession.query("SELECT random()")).isNotEqualTo(first);
    assertThat(session.query("SELECT random()")).isEqualTo(first);
  }

  @Test
  void convertsTheClientEncoding() {
    session.query("CREATE TABLE encoded (label text PRIMARY KEY)", "SET client_encoding = LATIN1");
    session.run(List.of(new Operation.Query(Statement.of("INSERT INTO encoded VALUES ('é')"))));
    assertThat(otherSession.query("TABLE encoded")).containsExactly("é");
  }

  @Test
  void neverChangesTheIsolationLevel() {
    session.query("SELECT set_config('default_transaction_isolation', 'read committed', false)");
    assertThat(
            session.query(
                "SELECT set_config('transaction_isolation', NULL, true)",
                "SHOW transaction_isolation"))
        .containsOnly("repeatable read");
    assertThat(
            session
                .run("SELECT set_config('default_transaction_isolation', 'serializable', false)")
                .getSqlState())
        .isEqualTo("0A000");
    assertThat(session.run("DO 'BEGIN RESET transaction_isolation; END'").getSqlState())
        .isEqualTo("0A000");
  }

  @Test
  void keepsPreparedStatementsWithinTheirSession() {
    assertThat(session.query("PREPARE p (int) AS SELECT $1 + 1", "EXECUTE p (1)"))
        .containsExactly("2");
    assertThat(otherSession.run("EXECUTE p (1)").getSqlState()).isEqualTo("26000");
    assertThat(session.run("PREPARE p AS SELECT 0").getSqlState()).isEqualTo("42P05");
    assertThat(session.run("SELECT 1 / 0", "DEALLOCATE p").getSqlState()).isEqualTo("22012");
    assertThat(session.query("EXPLAIN EXECUTE p (1)", "EXECUTE p (2)")).endsWith("3");
    session.query("DEALLOCATE p", "PREPARE q AS SELECT 4");
    assertThat(session.run("DEALLOCATE p").getSqlState()).isEqualTo("26000");
    session.query("DEALLOCATE ALL");
    assertThat(session.run("EXECUTE q").getSqlState()).isEqualTo("26000");
  }

  @Test
  void pinsASessionWhileItHasTemporaryTablesOrHeldCursors() {
    session.query("CREATE TEMP TABLE staging (id int)", "INSERT INTO staging VALUES (1), (2)");
    session.query("DECLARE held CURSOR WITH HOLD FOR TABLE staging");
    assertThat(otherSession.run("TABLE staging").getSqlState()).isEqualTo("42P01");
    assertThat(session.run("DELETE FROM staging", "SELECT 1 / 0").getSqlState()).isEqualTo("22012");
    assertThat(session.query("SELECT count(*) FROM staging", "DROP TABLE staging"))
        .containsExactly("2");
    assertThat(session.query("FETCH 1 FROM held")).containsExactly("1");
    assertThat(session.query("FETCH 1 FROM held", "CLOSE held")).containsExactly("2");
    assertThat(session.isPinned).isFalse();
  }

  @Test
  void commitsTemporaryAndReplicatedWritesTogether() {
    session.query("CREATE TABLE target (id int PRIMARY KEY)");
    session.query("CREATE TEMP TABLE source AS SELECT 1 AS id", "INSERT INTO target TABLE source");
    session.query(
        "UPDATE source SET id = 2", "INSERT INTO target TABLE source", "SET app.step = 2");
    session.query("INSERT INTO target SELECT id + 1 FROM source");
    session.query("ALTER TABLE target ADD label text");
    assertThat(session.query("TABLE source", "SHOW app.step")).containsExactly("2", "2");
    assertThat(otherSession.query("SELECT sum(id) FROM target")).containsExactly("6");
  }

  @Test
  void refusesWritesOfAHeldCursorDuringTheCommit() {
    session.query(
        "CREATE TABLE smuggled (id int)",
        "CREATE FUNCTION smuggle() RETURNS int LANGUAGE sql AS 'INSERT INTO smuggled VALUES (1) RETURNING id'");
    assertThat(session.run("DECLARE c CURSOR WITH HOLD FOR SELECT smuggle()").getSqlState())
        .isNotEqualTo("ok");
    assertThat(otherSession.query("TABLE smuggled")).isEmpty();
  }
}
