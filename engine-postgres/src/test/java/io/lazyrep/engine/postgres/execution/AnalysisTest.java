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
          .isEqualTo(
              new Analysis(
                  List.of("public.b"),
                  false,
                  false,
                  true,
                  List.of(),
                  !text.contains("FOR SHARE"),
                  null));
    }
  }

  @Test
  void groupsOnlyStatementsThatCannotObserveTheirTransaction() {
    session.query(
        "CREATE TABLE stamped (id uuid DEFAULT gen_random_uuid(), n int, at timestamptz DEFAULT now())");
    for (String text :
        List.of(
            "UPDATE stamped SET n = n + 1",
            "INSERT INTO stamped (at) VALUES (clock_timestamp())")) {
      assertThat(session.analyze(text).isGroupable()).as(text).isTrue();
    }
    for (String text :
        List.of(
            "INSERT INTO stamped (n) VALUES (1)",
            "UPDATE stamped SET at = current_timestamp",
            "UPDATE stamped SET at = n::text::timestamptz",
            "UPDATE stamped SET n = 1 WHERE xmin = '5'",
            "DELETE FROM stamped RETURNING transaction_timestamp()")) {
      assertThat(session.analyze(text).isGroupable()).as(text).isFalse();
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
  void knowsNoTablesWhereTheSchemaAddsCodeToAStatement() {
    session.query(
        "CREATE FUNCTION one() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1'",
        "CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
        "CREATE TABLE base (id int PRIMARY KEY)",
        "CREATE VIEW intercepted AS TABLE base",
        "CREATE TRIGGER pass INSTEAD OF INSERT ON intercepted FOR EACH ROW EXECUTE FUNCTION pass()",
        "CREATE VIEW outer_view AS TABLE intercepted",
        "CREATE TABLE top (id int PRIMARY KEY)",
        "CREATE TABLE middle (id int PRIMARY KEY REFERENCES top ON UPDATE CASCADE)",
        "CREATE TABLE bottom (id int DEFAULT one() REFERENCES middle ON UPDATE SET DEFAULT)",
        "CREATE TABLE parted (id int) PARTITION BY LIST (id)",
        "CREATE TABLE part PARTITION OF parted (CHECK (id > one())) DEFAULT",
        "CREATE TABLE keyed (id int) PARTITION BY LIST ((id + one()))",
        "CREATE DOMAIN guarded AS int CHECK (VALUE > one())",
        "CREATE TYPE wrapper AS (members guarded[])",
        "CREATE TABLE typed (id int CHECK (id::guarded > 0))",
        "CREATE TYPE mood AS ENUM ('calm')",
        "CREATE FUNCTION describe(mood) RETURNS json LANGUAGE sql AS 'SELECT json_build_array()'",
        "CREATE CAST (mood AS json) WITH FUNCTION describe",
        "CREATE AGGREGATE total (int) (SFUNC = int4pl, STYPE = int, FINALFUNC = int4abs)");
    for (String text :
        List.of(
            "INSERT INTO intercepted VALUES (1)",
            "INSERT INTO outer_view VALUES (1)",
            "WITH added AS (INSERT INTO intercepted VALUES (1)) SELECT",
            "UPDATE top SET id = 2",
            "TABLE parted",
            "TABLE keyed",
            "TABLE typed",
            "SELECT json_populate_record(NULL::wrapper, '{}')",
            "SELECT to_json('calm'::mood)",
            "SELECT total(id) FROM base",
            "SELECT table_to_xml('base', true, true, '')",
            "DELETE FROM base WHERE CURRENT OF some_cursor")) {
      assertThat(session.analyze(text)).as(text).isEqualTo(Analysis.UNKNOWN);
    }
    assertThat(session.analyze("TABLE intercepted").tables()).containsExactly("public.base");
  }

  @Test
  void knowsTheTablesOfOrdinaryStatements() {
    session.query(
        "CREATE EXTENSION citext",
        "CREATE TYPE phase AS ENUM ('open', 'closed')",
        "CREATE DOMAIN positive AS int CHECK (VALUE > 0)",
        "CREATE TABLE people (email citext UNIQUE, age positive)",
        """
        CREATE TABLE items (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, number serial,
          name varchar(20000) COLLATE "POSIX" CHECK (name <> ''), price numeric(12, 2), phase phase,
          tags text[], body jsonb, created timestamptz DEFAULT now())""",
        "CREATE INDEX ON items (lower(name)) WHERE phase = 'open'");
    for (String text :
        List.of(
            "SELECT * FROM people WHERE email = 'a' AND age > 1 ORDER BY email",
            "SELECT DISTINCT ON (phase) i, i.* FROM items i ORDER BY phase, name COLLATE \"C\"",
            "SELECT CASE id WHEN 1 THEN 2 END, coalesce(price, 0), nullif(id, 1), greatest(id, 2) FROM items",
            "SELECT tags[1], ARRAY[id], ROW(id, 1) < ROW(2, 3), id IS DISTINCT FROM 1, (id = 1) IS TRUE FROM items",
            "SELECT sum(price) OVER (ORDER BY created RANGE '1 day' PRECEDING) FROM items",
            "SELECT grouping(phase), json_agg(body -> 'a') FROM items GROUP BY ROLLUP (phase)",
            "SELECT FROM items a LEFT JOIN items b USING (id), unnest(a.tags) WHERE a.id = ANY ($1) AND b.name IS NULL",
            "WITH RECURSIVE r (n) AS (VALUES (1) UNION SELECT id FROM items, r WHERE id > n) TABLE r",
            "SELECT to_char(created + '1 day', 'YYYY'), current_date, id::text, (i).name FROM items i TABLESAMPLE SYSTEM (5)",
            "INSERT INTO items (name) VALUES ('a'), ('b') ON CONFLICT (id) DO UPDATE SET name = excluded.name RETURNING *",
            "UPDATE items SET tags[1] = 'a', (price, phase) = (SELECT 1, 'open'::phase)",
            "MERGE INTO items USING (VALUES (1)) v (n) ON id = n WHEN MATCHED THEN DELETE")) {
      assertThat(session.analyze(text).tables()).as(text).hasSize(1);
    }
  }

  @Test
  void distinguishesTheTypesThatAPrecisionSelects() {
    session.query(
        "CREATE FUNCTION abs_of(real) RETURNS real LANGUAGE sql AS 'SELECT 1'",
        "CREATE OPERATOR |/ (RIGHTARG = real, FUNCTION = abs_of)");
    assertThat(session.analyze("SELECT |/ 1::float(50)").tables()).isEmpty();
    assertThat(session.analyze("SELECT |/ 1::float(10)").tables()).isNull();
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
