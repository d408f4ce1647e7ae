package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Functions that are declared immutable and have side effects. */
class SideEffectCheckTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  private static final String DEFINE_WRAPPER =
      "CREATE OR REPLACE FUNCTION wrap(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $body$ BEGIN %s; RETURN $1; END $body$";
  private static final String CREATE_INDEX = "CREATE INDEX ON t (wrap(id))";

  @BeforeEach
  void createSchema() {
    PAIR.commit(
        "CREATE TABLE t (id int)",
        "CREATE TABLE calls (id int)",
        "CREATE FUNCTION \"Log call\"(int) RETURNS int LANGUAGE sql AS 'INSERT INTO public.calls VALUES ($1) RETURNING id'",
        "CREATE FUNCTION log_call(int) RETURNS int LANGUAGE sql RETURN \"Log call\"($1)");
  }

  @Test
  void refusesEveryExpressionThatReplicasEvaluate() {
    PAIR.commit(DEFINE_WRAPPER.formatted("PERFORM public.log_call($1)"));

    assertThat(
            List.of(
                CREATE_INDEX,
                "CREATE INDEX ON t (id) WHERE wrap(id) > 0",
                "ALTER TABLE t ADD CHECK (wrap(id) > 0)",
                "ALTER TABLE t ADD other int DEFAULT wrap(1)",
                "CREATE TABLE other (a int, b int GENERATED ALWAYS AS (wrap(a)) STORED)",
                "CREATE TABLE other (id int) PARTITION BY LIST (wrap(id))",
                "CREATE DOMAIN other AS int CHECK (wrap(VALUE) > 0)",
                "CREATE STATISTICS other ON (wrap(id)) FROM t",
                "DO 'BEGIN CREATE OPERATOR !! (RIGHTARG = int, FUNCTION = wrap); CREATE INDEX ON t ((!! id)); END'",
                "DO 'BEGIN CREATE TABLE p (id int) PARTITION BY LIST (id); CREATE TABLE c PARTITION OF p FOR VALUES IN (log_call(1)); END'"))
        .allSatisfy(sql -> assertThat(PAIR.getSqlState(sql)).isEqualTo("0A000"));
  }

  @Test
  void refusesEveryPathToASideEffect() {
    PAIR.commit(
        "CREATE VIEW logging_view AS SELECT log_call(1)",
        "CREATE TABLE guarded (id int)",
        "CREATE POLICY logging ON guarded USING (log_call(id) > 0)",
        "CREATE FUNCTION add_logged(int, int) RETURNS int LANGUAGE sql RETURN $1 + log_call($2)",
        "CREATE AGGREGATE sum_logged(int) (SFUNC = add_logged, STYPE = int)",
        "CREATE FUNCTION take_default(n int DEFAULT log_call(1)) RETURNS int LANGUAGE sql RETURN n",
        "CREATE FUNCTION alter_role() RETURNS void LANGUAGE sql AS 'ALTER ROLE lazyrep SET work_mem = 5000'",
        DEFINE_WRAPPER.formatted("NULL"),
        CREATE_INDEX);

    assertThat(
            List.of(
                "PERFORM LOG_CALL(1)",
                "PERFORM $$'$$, log_call(1), $$'$$",
                "/* /* */ ' */ PERFORM log_call(1); -- '\nNULL",
                "PERFORM FROM logging_view",
                "PERFORM FROM guarded",
                "PERFORM sum_logged(1)",
                "PERFORM take_default()",
                "PERFORM alter_role()",
                "PERFORM nextval('any')",
                "PERFORM pg_advisory_xact_lock(1)",
                "PERFORM query_to_xml('SELECT log_call(1)', true, true, '')",
                "EXECUTE 'SELECT log' || '_call(1)'"))
        .allSatisfy(
            body ->
                assertThat(PAIR.getSqlState(DEFINE_WRAPPER.formatted(body))).isEqualTo("0A000"));
    assertThat(PAIR.getSqlState("CREATE OPERATOR !! (RIGHTARG = int, FUNCTION = log_call)"))
        .isEqualTo("0A000");
  }

  @Test
  void acceptsVolatileFunctionsThatReplicasDoNotCallOrThatWriteNothing() {
    PAIR.commit(
        """
        CREATE FUNCTION require_positive(int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          -- It doesn't call log_call. /* Nor execute anything. */
          IF $1 < 0 THEN RAISE 'cannot insert or update'; END IF; END $$""",
        DEFINE_WRAPPER.formatted("PERFORM public.require_positive($1)"),
        CREATE_INDEX,
        "INSERT INTO t VALUES (1), (2)");
    PAIR.commit("ALTER TABLE t ADD logged int DEFAULT log_call(7)");

    assertThat(PAIR.queryRows("TABLE calls")).containsExactly("7", "7");
  }
}
