package io.lazyrep.engine.postgres.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.sql.SqlLexer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressAssignmentsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ctid, label INTO r FROM t; target := r.@",
        "SELECT ctid, t.@ INTO STRICT n, target FROM t",
        "SELECT @ INTO target FROM t ORDER BY ctid",
        "SELECT INTO target @ FROM t",
        "SELECT min(@) FROM t WHERE ctid > target INTO target",
        "SELECT @ AS address, label INTO r FROM t; IF found THEN target = r.address; END IF",
        "WITH c AS (SELECT id, @ address FROM t) SELECT array_agg(address) INTO targets FROM c",
        "targets := ARRAY(SELECT @ FROM t ORDER BY ctid); target := targets[1]; target := NULL",
        "FOR r IN SELECT ctid, * FROM t LOOP targets[1] := r.@; END LOOP",
        "FOR n, target IN SELECT id, @ FROM t LOOP NULL; END LOOP",
        "FOR target IN (SELECT @ FROM t) LOOP NULL; END LOOP",
        "FOREACH target IN ARRAY ARRAY(SELECT @ FROM t) LOOP NULL; END LOOP",
        "INSERT INTO t (id) SELECT 1 RETURNING @ INTO target; INSERT INTO log (target) VALUES (1)",
        "OPEN c FOR SELECT @ FROM t; FETCH NEXT FROM c INTO target",
        "DECLARE d CURSOR FOR SELECT id, @ FROM t; BEGIN OPEN d; FETCH d INTO n, target; END",
        "EXECUTE format('SELECT @ FROM %I;', 't') INTO target USING n",
        "DECLARE other CONSTANT tid := r.@; BEGIN target := other; END"
      })
  void acceptsOnlyValuesOfCtid(String commands) {
    assertThat(assignsStoredAddress(commands.replace("@", "ctid"))).isFalse();
    assertThat(assignsStoredAddress(commands.replace("@", "label"))).isTrue();
  }

  private static boolean assignsStoredAddress(String commands) {
    return AddressAssignments.assignsStoredAddress(
        SqlLexer.tokenize(
            "DECLARE target tid; targets tid[] := '{}'; r record; n text; c refcursor; BEGIN "
                + commands
                + "; END"));
  }
}
