package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A schema change that has passed its trial applies, whatever its functions do afterwards. */
class DdlReplayTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  /** Each function fails once the table {@code expired} has a row. */
  private static void createSchema() {
    PAIR.commit(
        "CREATE TABLE expired ()",
        "CREATE FUNCTION invert(v int) RETURNS int IMMUTABLE"
            + " RETURN v / (SELECT 1 - count(*)::int FROM expired)",
        "CREATE FUNCTION is_valid(v int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql"
            + " AS 'BEGIN RETURN NOT EXISTS (TABLE public.expired); END'",
        "CREATE DOMAIN amount AS int",
        "CREATE TABLE t (id int PRIMARY KEY, v amount, n int, note text)",
        "CREATE INDEX old_index ON t (invert(n))",
        "ALTER TABLE t ADD CONSTRAINT pending CHECK (is_valid(v)) NOT VALID",
        "CREATE TABLE u (id int, n int)",
        "CREATE INDEX ON u (invert(n))",
        "CREATE TABLE parent (LIKE t) PARTITION BY LIST (invert(id))",
        "INSERT INTO t SELECT i, i, i, 'x' FROM generate_series(1, 300) i",
        "INSERT INTO u VALUES (1, 1)",
        "CREATE MATERIALIZED VIEW m AS SELECT 1 AS id");
  }

  /** Only the second replica sees the functions fail. */
  private static void applyAfterExpiry(String statement) {
    Writeset expiry = PAIR.first.capture("INSERT INTO expired DEFAULT VALUES");
    Writeset change = PAIR.first.capture(statement);
    PAIR.apply(PAIR.first, List.of(change));
    PAIR.apply(PAIR.first, List.of(expiry));
    PAIR.apply(PAIR.second, List.of(expiry));
    PAIR.apply(PAIR.second, List.of(change));
    PAIR.commit("DELETE FROM expired");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX ON t (invert(id))",
        "CREATE INDEX ON t (id) WHERE id > invert(1)",
        "CREATE INDEX ON m (invert(id))",
        "ALTER TABLE t ADD CHECK (is_valid(id) IS TRUE), ADD UNIQUE (n)",
        "ALTER TABLE t VALIDATE CONSTRAINT pending",
        "ALTER TABLE t ADD w int NOT NULL DEFAULT invert(4)",
        "ALTER TABLE t ALTER id TYPE bigint",
        "ALTER TABLE u ALTER id TYPE text",
        "ALTER TABLE parent ATTACH PARTITION t DEFAULT",
        "ALTER DOMAIN amount ADD CHECK (is_valid(VALUE) IS TRUE)"
      })
  void appliesDdlWhoseFunctionFailsLater(String statement) {
    createSchema();
    applyAfterExpiry(statement);
    PAIR.commit("UPDATE t SET note = 'y' WHERE id = 7");
    assertThat(PAIR.queryRows("SELECT count(*), sum(invert(n)), max(note) FROM t"))
        .containsExactly("300|45150|y");
  }

  @Test
  void buildsTheIndexesThatAcceptTheRows() {
    createSchema();
    applyAfterExpiry("ALTER TABLE t ADD CHECK (is_valid(id)), ADD UNIQUE (n)");
    assertThat(
            PAIR.queryRows(
                "SELECT indisvalid, pg_relation_size(indexrelid) > 8192 FROM pg_index"
                    + " WHERE indexrelid = 't_n_key'::regclass"))
        .containsExactly("t|t");
  }
}
