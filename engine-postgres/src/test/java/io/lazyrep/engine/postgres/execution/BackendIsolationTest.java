package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.replica.engine.EngineTransaction;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions that take turns on the same backends see nothing of each other. */
class BackendIsolationTest extends SharedReplica {
  private static final int ROUND_COUNT = 8;
  private static final String CREATE_EPOCH_FUNCTION =
      """
      CREATE FUNCTION get_epoch() RETURNS bigint LANGUAGE plpgsql
      AS $$ BEGIN RETURN extract(epoch FROM timestamptz '1970-01-02 00:00'); END $$""";

  @AfterEach
  void dropRoutines() {
    replica
        .openSession()
        .query("DROP SCHEMA IF EXISTS public, first, second CASCADE", "CREATE SCHEMA public");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT get_tenant()", "SELECT call_get_tenant()", "TABLE tenant_view"})
  void foldsAnImmutableFunctionForEachSession(String query) {
    session.query(
        "CREATE FUNCTION get_tenant() RETURNS text IMMUTABLE LANGUAGE sql RETURN current_setting('app.tenant')",
        "CREATE FUNCTION call_get_tenant() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN get_tenant(); END'",
        "CREATE VIEW tenant_view AS SELECT get_tenant()");
    session.query("SET app.tenant = a");
    otherSession.query("SET app.tenant = b");
    for (int round = 0; round < ROUND_COUNT; round++) {
      assertThat(session.query(query)).containsExactly("a");
      // The error skips the statements that would discard the plans.
      assertThat(otherSession.run("SET work_mem = wrong", query).getSqlState()).isEqualTo("22023");
      assertThat(otherSession.query(query)).containsExactly("b");
    }
  }

  @Test
  void discardsTheErrorOfAnAbandonedCopy() throws Exception {
    session.query("CREATE TABLE orders (id int)");
    TestSession.Transaction copy = session.begin();
    assertThat(copy.run("COPY orders FROM STDIN").getOutcome()).isInstanceOf(Outcome.CopyIn.class);
    // The run ends with the write to the socket, before the event loop can read the error.
    byte[] data = "private\n".getBytes(StandardCharsets.US_ASCII);
    assertThat(copy.send(List.of(new Operation.CopyData(data)), false).awaitResult().getOutcome())
        .isInstanceOf(Outcome.CopyIn.class);
    copy.copyFailure.get(30, TimeUnit.SECONDS);
    copy.call(EngineTransaction::abort);
    for (int round = 0; round < ROUND_COUNT; round++) {
      assertThat(otherSession.query("INSERT INTO orders VALUES (1) RETURNING id"))
          .containsExactly("1");
    }
  }

  @Test
  void foldsTheCheckOfADomainForEachSession() {
    session.query(
        "CREATE FUNCTION get_tenant() RETURNS text IMMUTABLE LANGUAGE sql RETURN current_setting('app.tenant', true)",
        "CREATE DOMAIN own_tenant AS text CHECK (VALUE = get_tenant())");
    session.query("SET app.tenant = a");
    otherSession.query("SET app.tenant = b");
    for (int round = 0; round < ROUND_COUNT; round++) {
      assertThat(session.query("SELECT 'a'::own_tenant")).containsExactly("a");
      assertThat(otherSession.query("SELECT 'b'::own_tenant")).containsExactly("b");
    }
  }

  @Test
  void discardsThePlansOfASessionInEveryBackend() {
    session.query(
        "CREATE FUNCTION get_start() RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN RETURN timestamptz 'now'; END $$");
    for (int round = 0; round < ROUND_COUNT; round++) {
      // The open transaction occupies the backend that has the session's plans.
      TestSession.Transaction occupant = otherSession.begin();
      occupant.query("SHOW work_mem");
      session.query("DISCARD PLANS");
      occupant.commit();
      assertThat(session.query("SELECT get_start() = now()")).containsExactly("t");
    }
  }

  @Test
  void plansARepeatedQueryOfOneSessionAgain() {
    session.query(
        "CREATE FUNCTION get_tenant() RETURNS text IMMUTABLE LANGUAGE sql RETURN current_setting('app.tenant')");
    for (int round = 0; round < ROUND_COUNT; round++) {
      assertThat(session.query("SET LOCAL app.tenant = " + round, "SELECT get_tenant()"))
          .containsExactly(Integer.toString(round));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET TIME ZONE 1",
        "SET LOCAL TIME ZONE 1",
        "DO $$ BEGIN PERFORM set_config('Time' || 'Zone', '1', true); END $$"
      })
  void readsTheLiteralOfARoutineUnderTheSettingsOfTheCaller(String assignment) {
    session.query(CREATE_EPOCH_FUNCTION);
    for (int round = 0; round < ROUND_COUNT; round++) {
      assertThat(session.query("SELECT get_epoch()")).containsExactly("86400");
      assertThat(otherSession.query(assignment, "SELECT get_epoch()")).containsExactly("82800");
    }
  }

  @Test
  void readsTheClockLiteralOfARoutineForEachSession() {
    session.query(
        "CREATE FUNCTION get_start() RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN RETURN timestamptz 'now'; END $$");
    for (int round = 0; round < ROUND_COUNT; round++) {
      assertThat(replica.openSession().query("SELECT get_start() = now()")).containsExactly("t");
    }
  }

  @Test
  void resolvesTheDeclarationsOfARoutineInTheSearchPathOfTheCaller() {
    session.query(
        "CREATE SCHEMA first CREATE TABLE orders (id int)",
        "CREATE SCHEMA second CREATE TABLE orders (id text)",
        "SET LOCAL check_function_bodies = off",
        """
        CREATE FUNCTION get_id_type() RETURNS text LANGUAGE plpgsql
        AS 'DECLARE id orders.id%TYPE; BEGIN RETURN pg_typeof(id); END'""");
    session.query("SET search_path = first, public");
    otherSession.query("SET search_path = second, public");
    for (int round = 0; round < ROUND_COUNT; round++) {
      assertThat(session.query("SELECT get_id_type()")).containsExactly("integer");
      assertThat(otherSession.query("SELECT get_id_type()")).containsExactly("text");
    }
  }

  @Test
  void resolvesDeclaredTypesAgainAfterASchemaChange() {
    session.query(
        "CREATE TABLE prices (amount int)",
        """
        CREATE FUNCTION get_amount() RETURNS text LANGUAGE plpgsql
        AS 'DECLARE amount prices.amount%TYPE := 10.49; BEGIN RETURN amount; END'""");
    // The backend with the compiled routine is borrowed during the change.
    TestSession.Transaction caller = otherSession.begin();
    assertThat(caller.query("SELECT get_amount()")).containsExactly("10");
    session.query("ALTER TABLE prices ALTER amount TYPE numeric");
    caller.commit();
    for (int round = 0; round < ROUND_COUNT; round++) {
      assertThat(replica.openSession().query("SELECT get_amount()")).containsExactly("10.49");
    }
  }

  @Test
  void plansARoutineAgainAfterANewTableHidesAnother() {
    session.query(
        "CREATE SCHEMA first",
        "CREATE TABLE public.holders AS SELECT 'old' AS name",
        """
        CREATE FUNCTION count_holders() RETURNS bigint LANGUAGE plpgsql SET search_path = first, public
        AS 'BEGIN RETURN (SELECT count(*) FROM holders); END'""");
    assertThat(session.query("SELECT count_holders()")).containsExactly("1");
    session.query("CREATE TABLE first.holders (name text)");
    assertThat(replica.openSession().query("SELECT count_holders()")).containsExactly("0");
  }

  @Test
  void definesACustomParameterOnlyForItsSession() {
    session.query(
        "CREATE FUNCTION set_local() RETURNS int LANGUAGE sql AS 'SET LOCAL leak.a = 1; SELECT 0'");
    List<String> statements =
        List.of(
            "SELECT set_local()",
            "SELECT 1 / set_local()",
            "SELECT set_config('leak' || '.a', '1', true)::int / 0",
            "DO $$ BEGIN PERFORM set_config('leak' || '.a', '1', true); RAISE 'undone'; EXCEPTION WHEN OTHERS THEN END $$");
    for (String statement : statements) {
      replica.openSession().run(statement);
      assertThat(replica.openSession().query("SELECT current_setting('leak.a', true)"))
          .as(statement)
          .containsExactly("NULL");
    }
  }
}
