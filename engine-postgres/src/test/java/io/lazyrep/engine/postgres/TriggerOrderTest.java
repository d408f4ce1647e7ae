package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The writes of a client's trigger can be captured before the change that fired it. */
class TriggerOrderTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  private static final String FUNCTION =
      "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NULL; END'";

  @ParameterizedTest
  @ValueSource(strings = {"a AFTER", "z AFTER"})
  void keepsRowsThatTruncateTriggerInserts(String trigger) {
    PAIR.commit(
        "CREATE DOMAIN text_image AS int",
        "CREATE TABLE t (id int PRIMARY KEY)",
        "CREATE TABLE other (id text_image) PARTITION BY LIST (id)",
        "CREATE TABLE other_default PARTITION OF other DEFAULT",
        FUNCTION.formatted("INSERT INTO t VALUES (1); INSERT INTO other VALUES (2)"),
        "CREATE TRIGGER " + trigger + " TRUNCATE ON t EXECUTE FUNCTION fire()",
        "INSERT INTO t VALUES (1), (5)",
        "INSERT INTO other VALUES (5)");
    PAIR.commit("TRUNCATE t, other", "UPDATE other SET id = id + 1");
    assertThat(PAIR.queryRows("TABLE t UNION ALL TABLE other")).containsExactly("1", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET v = 7 RETURNING rewrite()",
        "INSERT INTO t VALUES (2, 7) RETURNING rewrite()",
        "WITH changed AS (UPDATE t SET v = 7 RETURNING v) SELECT rewrite() FROM changed",
        "DO $$ DECLARE n int; BEGIN UPDATE t SET v = 7 RETURNING rewrite() INTO n; END $$"
      })
  void refusesDdlAfterFunctionChangesRowOfItsStatement(String statement) {
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, v int)",
        "INSERT INTO t VALUES (1, 6)",
        "CREATE FUNCTION rewrite() RETURNS int LANGUAGE plpgsql"
            + " AS 'BEGIN UPDATE t SET v = 8; CREATE TABLE archive (); RETURN 0; END'");
    assertThat(PAIR.getSqlState(statement)).isEqualTo("0A000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DO 'BEGIN %s; END'", "SELECT migrate()"})
  void acceptsRoutineThatRestoresRowAfterDdl(String statement) {
    String body = "DELETE FROM t; CREATE TABLE archive (); INSERT INTO t VALUES (1, 6)";
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, v int)",
        "INSERT INTO t VALUES (1, 6)",
        "CREATE FUNCTION migrate() RETURNS void LANGUAGE plpgsql AS 'BEGIN " + body + "; END'");
    PAIR.commit(statement.formatted(body));
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("1|6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE report AS WITH changed AS (UPDATE t SET v = 8 RETURNING id) TABLE changed",
        "UPDATE t SET v = 8; CREATE ROLE fan; GRANT USAGE ON SCHEMA public TO fan"
      })
  void refusesAnyStepBetweenChangesOfFunctionAndStatement(String body) {
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, v int)",
        "INSERT INTO t VALUES (1, 6)",
        "CREATE FUNCTION rewrite() RETURNS int LANGUAGE plpgsql AS 'BEGIN "
            + body
            + "; RETURN 0; END'");
    assertThat(PAIR.getSqlState("UPDATE t SET v = 7 RETURNING rewrite()")).isEqualTo("0A000");
  }

  @Test
  void acceptsRestorationOutsideNestedDdl() {
    PAIR.commit("CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 6)");
    PAIR.commit(
        "/* 42 */ DO 'BEGIN CREATE TABLE audit (); END'",
        "DELETE FROM t",
        "CREATE INDEX ON t (v)",
        "INSERT INTO t VALUES (1, 6)");
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("1|6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t; INSERT INTO t VALUES (1, 6)",
        "UPDATE t SET v = 7; UPDATE t SET v = 6",
        "DELETE FROM t; TRUNCATE t; INSERT INTO t VALUES (1, 6)",
        "UPDATE t SET v = 7; DELETE FROM t; ALTER TABLE t ALTER id TYPE bigint; INSERT INTO t VALUES (1, 5); UPDATE t SET v = 6"
      })
  void acceptsRestoredRowBesideTriggerThatRefreshesView(String script) {
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, v int)",
        "INSERT INTO t VALUES (1, 6)",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM t",
        FUNCTION.formatted("REFRESH MATERIALIZED VIEW total"),
        "CREATE TRIGGER a AFTER INSERT OR UPDATE OR DELETE ON t EXECUTE FUNCTION fire()");
    PAIR.commit(script.split("; "));
    assertThat(PAIR.queryRows("SELECT * FROM t, total")).containsExactly("1|6|6");
  }

  @ParameterizedTest
  @ValueSource(strings = {"int", "quantity", "xml", "int[]"})
  void refusesOnlyRoutineThatChangesRowOfItsStatement(String type) {
    PAIR.commit(
        "CREATE DOMAIN quantity AS int",
        "CREATE TABLE t (id int PRIMARY KEY, v int, detail " + type + ") PARTITION BY LIST (id)",
        "CREATE TABLE t_default PARTITION OF t DEFAULT",
        "CREATE TABLE migrations (version int)",
        "CREATE TABLE notes ()",
        "INSERT INTO t VALUES (1, 6)",
        "CREATE FUNCTION migrate() RETURNS int LANGUAGE plpgsql AS 'BEGIN UPDATE t SET v = 8;"
            + " ALTER TABLE notes ADD body text; INSERT INTO t VALUES (2, 9); RETURN 1; END'");
    assertThat(PAIR.getSqlState("UPDATE t SET v = 7 RETURNING migrate()")).isEqualTo("0A000");
    PAIR.commit("INSERT INTO migrations SELECT migrate()");
    assertThat(PAIR.queryRows("SELECT id, v FROM t ORDER BY id")).containsExactly("1|8", "2|9");
  }

  @Test
  void refusesRenameOfLabelBetweenChangesOfOneRow() {
    PAIR.commit(
        "CREATE TYPE tier AS ENUM ('guest')",
        "CREATE TABLE t (id int PRIMARY KEY, tier tier, v int)",
        "INSERT INTO t VALUES (1, 'guest', 6)",
        "CREATE FUNCTION rewrite() RETURNS int LANGUAGE plpgsql AS $$ BEGIN UPDATE t SET v = 8;"
            + " ALTER TYPE tier RENAME VALUE 'guest' TO 'member'; RETURN 0; END $$");
    assertThat(PAIR.getSqlState("UPDATE t SET v = 7 RETURNING rewrite()")).isEqualTo("0A000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          addresses | ROW('Oslo') | ALTER TABLE addresses ADD country text
          regclass  | 'addresses' | ALTER TABLE addresses RENAME TO cities
          tier      | 'guest'     | ALTER TYPE tier RENAME VALUE 'guest' TO 'member'
          """)
  void refusesChangedImagesOfColumnThatTransactionHasAdded(String type, String value, String ddl) {
    PAIR.commit(
        "CREATE TYPE tier AS ENUM ('guest')",
        "CREATE TABLE addresses (city text)",
        "CREATE FUNCTION rewrite() RETURNS int LANGUAGE plpgsql AS $$ BEGIN UPDATE t SET v = 8; "
            + ddl
            + "; RETURN 0; END $$");
    String creation = "CREATE TABLE t (id int PRIMARY KEY, v int)";
    String addition = "ALTER TABLE t ADD detail " + type;
    String insertion = "INSERT INTO t VALUES (1, 6, " + value + ")";
    String indexing = "CREATE INDEX ON t (v)";
    String update = "UPDATE t SET v = 7 RETURNING rewrite()";
    assertThat(PAIR.getSqlState(creation, addition, insertion, indexing, update))
        .isEqualTo("0A000");
    PAIR.commit(creation);
    assertThat(PAIR.getSqlState(addition, insertion, indexing, update)).isEqualTo("0A000");
  }

  @Test
  void acceptsInsertionsAroundNestedDdl() {
    PAIR.commit(
        "CREATE TABLE addresses (city text)",
        "CREATE PROCEDURE migrate() LANGUAGE plpgsql AS 'BEGIN"
            + " CREATE TABLE t (id int PRIMARY KEY, address addresses); INSERT INTO t VALUES (0);"
            + " UPDATE t SET id = 1; ALTER TABLE addresses ADD country text; INSERT INTO t VALUES (2); END'");
    PAIR.commit("DO 'BEGIN CALL migrate(); END'");
    assertThat(PAIR.queryRows("SELECT id FROM t ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void refusesDdlBetweenReorderedChangesOfOneRow() {
    String trigger =
        "CREATE TRIGGER a AFTER UPDATE ON t FOR EACH ROW WHEN (NEW.v = 7) EXECUTE FUNCTION fire()";
    String update = "UPDATE t SET v = 8";
    String ddl = "CREATE TABLE archive ()";
    PAIR.commit("CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 6)");
    assertThat(
            PAIR.getSqlState(
                FUNCTION.formatted(update + "; " + ddl), trigger, "UPDATE t SET v = 7"))
        .isEqualTo("0A000");
    PAIR.commit(FUNCTION.formatted(ddl + "; " + update), trigger, "UPDATE t SET v = 7");
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("1|8");
  }
}
