package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value that replicas would store or index differently is refused before the commit. */
class UnportableValuesTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t (id, source) VALUES (2, 4000000000)",
        "UPDATE t SET types = '{int4,4000000000}'",
        "CREATE TABLE copied AS SELECT 4000000000::regproc",
        "DROP TABLE target",
        "DROP TYPE mood",
        "DROP ROLE reader"
      })
  void refusesDanglingObjectReference(String statement) {
    PAIR.commit(
        "DROP ROLE IF EXISTS reader",
        "CREATE ROLE reader",
        "CREATE TABLE target ()",
        "CREATE TABLE unrelated ()",
        "CREATE TYPE mood AS ENUM ()",
        "CREATE TABLE t (id int PRIMARY KEY, source regclass, types regtype[], owner regrole)");
    PAIR.commit("INSERT INTO t VALUES (1, 'target', '{mood}', 'reader')");
    assertThat(PAIR.getSqlState(statement)).isEqualTo("0A000");
    assertThat(PAIR.haveConflict("DROP TABLE unrelated", "UPDATE t SET source = 'unrelated'"))
        .isTrue();
    PAIR.commit("DELETE FROM t", "DROP TABLE target", "DROP TYPE mood", "DROP ROLE reader");
    assertThat(PAIR.queryRows("TABLE t")).isEmpty();
  }

  @Test
  void copiesRowsOfCastBetweenReferenceAndNumber() {
    PAIR.commit("CREATE TABLE t (source regclass)", "INSERT INTO t VALUES ('t')");
    PAIR.commit("ALTER TABLE t ALTER source TYPE oid");
    assertThat(PAIR.queryRows("TABLE t")).hasSize(1);
    PAIR.commit("ALTER TABLE t ALTER source TYPE regclass");
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("t");
  }

  @Test
  void checksRowsAfterTheirCompositeTypeGainsReference() {
    PAIR.commit("CREATE TYPE entry AS (id int)", "CREATE TABLE t (v entry)");
    PAIR.commit("ALTER TYPE entry ADD ATTRIBUTE source regclass");
    assertThat(PAIR.getSqlState("INSERT INTO t VALUES ('(1,4000000000)')")).isEqualTo("0A000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tsquery DEFAULT '%s'", "tsquery[] DEFAULT '{\"%s\"}'"})
  void refusesLossyDefaultForExistingRows(String definition) {
    PAIR.commit("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)");
    String statement = "ALTER TABLE t ADD q " + definition;
    assertThat(PAIR.getSqlState(statement.formatted("a & (b & c)"))).isEqualTo("0A000");
    PAIR.commit(statement.formatted("(a & b) & c"));
    PAIR.commit("UPDATE t SET id = 2");
    assertThat(PAIR.queryRows("SELECT id FROM t WHERE q IS NOT NULL")).containsExactly("2");
  }

  @Test
  void keepsTreeOfDefaultThatReplicasComputeDifferently() {
    PAIR.commit("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)");
    PAIR.commit(
        "SET LOCAL app.search = 'a & b & c'",
        "ALTER TABLE t ADD q tsquery"
            + " DEFAULT coalesce(nullif(current_setting('app.search', true), ''), 'a & (b & c)')::tsquery");
    assertThat(PAIR.queryRows("SELECT count(*) FROM t WHERE q = 'a & b & c'")).containsExactly("1");
  }

  @Test
  void refusesIntervalThatOverflowsWhenRoundedAgain() {
    PAIR.commit("CREATE TABLE t (v interval(4), vs interval(4)[])");
    String value = "interval '2562047788:00:54.775757'";
    assertThat(PAIR.getSqlState("INSERT INTO t VALUES (" + value + ")")).isEqualTo("0A000");
    assertThat(PAIR.getSqlState("INSERT INTO t (vs) VALUES (ARRAY[-" + value + "])"))
        .isEqualTo("0A000");
    PAIR.commit("INSERT INTO t VALUES ('2562047788:00:54.7757')");
    assertThat(PAIR.queryRows("SELECT v FROM t")).containsExactly("2562047788:00:54.7757");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "gist (span)",
        "gist (area) WHERE id > 0",
        "spgist (area)",
        "gist (numrange(0, amount))"
      })
  void refusesKeyOnWhichAnIndexCanOverflow(String index) {
    PAIR.commit(
        "CREATE TABLE t (id int, span numrange, area box, amount numeric)",
        "CREATE INDEX ON t USING " + index);
    String insertion =
        "INSERT INTO t VALUES (1, numrange(0, %1$s), box(point(0, 0), point(%1$s, 1)), %1$s)";
    assertThat(PAIR.getSqlState(insertion.formatted("1e300"))).isEqualTo("0A000");
    assertThat(PAIR.getSqlState(insertion.formatted("1e-300"))).isEqualTo("0A000");
    PAIR.commit(insertion.formatted("1e90"));
    assertThat(PAIR.queryRows("SELECT id FROM t")).containsExactly("1");
  }
}
