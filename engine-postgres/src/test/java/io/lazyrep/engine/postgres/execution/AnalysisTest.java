package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Analysis;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnalysisTest extends SharedReplica {
  @Test
  void findsTablesBehindViewsAndPolicies() {
    session.query(
        "CREATE TABLE a (id int PRIMARY KEY)",
        "CREATE TABLE b (id int PRIMARY KEY)",
        "CREATE VIEW v AS TABLE a",
        "ALTER TABLE a ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
        "CREATE POLICY p ON a USING (id IN (TABLE b))");
    Analysis analysis = session.analyze("SELECT count(*), max(id), now() FROM v WHERE 1 = 0");
    assertThat(analysis.tables()).containsExactlyInAnyOrder("public.a", "public.b");
    assertThat(analysis.isPlainRead()).isTrue();
    for (String text :
        List.of(
            "DELETE FROM b",
            "WITH d AS (DELETE FROM b RETURNING id) TABLE d",
            "SELECT FROM (SELECT FROM b FOR SHARE) s")) {
      assertThat(session.analyze(text))
          .as(text)
          .isEqualTo(new Analysis(List.of("public.b"), false));
    }
  }

  @Test
  void givesNoScopeToAnUpdateThatChecksOtherRowsOfItsTree() {
    String update = "UPDATE staff SET manager = 2 WHERE id = 1";
    session.query("CREATE TABLE staff (id int PRIMARY KEY, manager int)");
    assertThat(session.analyze(update).scopeKeys()).hasSize(1);
    session.query("CREATE TABLE interns (FOREIGN KEY (manager) REFERENCES staff) INHERITS (staff)");
    assertThat(session.analyze(update).scopeKeys()).isEmpty();
  }

  @Test
  void knowsNoTablesForTheStateOfASequence() {
    session.query("CREATE SEQUENCE counted");
    assertThat(session.analyze("SELECT last_value FROM counted").tables()).isNull();
  }

  @Test
  void knowsNoTablesWhereUserCodeCanRun() {
    session.query(
        "CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1'",
        "CREATE VIEW calling AS SELECT f(1)",
        "CREATE OPERATOR ~~~ (RIGHTARG = int, FUNCTION = f)",
        "CREATE DOMAIN checked AS int CHECK (f(VALUE) = 1)",
        "CREATE TABLE indexed (id int)",
        "CREATE INDEX ON indexed (f(id))");
    for (String text :
        List.of(
            "TABLE calling",
            "SELECT ~~~ 1",
            "SELECT '{1}'::checked[]",
            "SELECT $1::checked",
            "TABLE indexed",
            "SELECT set_config('a.b', 'c', false)",
            "SELECT query_to_xml('SELECT 1', true, true, '')",
            "SELECT 1 INTO created",
            "SELECT FROM missing",
            "DO ''")) {
      assertThat(session.analyze(text)).as(text).isEqualTo(Analysis.UNKNOWN);
    }
  }

  @Test
  void followsTheSearchPathAndSchemaChanges() {
    session.query(
        "CREATE SCHEMA s",
        "CREATE TABLE s.t (id int)",
        "CREATE TABLE t (id int)",
        "SET search_path = s, public");
    assertThat(session.analyze("TABLE t").tables()).containsExactly("s.t");
    assertThat(otherSession.analyze("TABLE t").tables()).containsExactly("public.t");
    session.query("DROP TABLE s.t");
    assertThat(session.analyze("TABLE t").tables()).containsExactly("public.t");
  }
}
