package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConflictKeyTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  private static void assertConflict(String firstSql, String secondSql) {
    assertThat(PAIR.haveConflict(firstSql, secondSql)).as("%s, %s", firstSql, secondSql).isTrue();
  }

  private static void assertNoConflict(String firstSql, String secondSql) {
    assertThat(PAIR.haveConflict(firstSql, secondSql)).as("%s, %s", firstSql, secondSql).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          numeric          | 1.0        | 1.00        | 10
          float8           | 0          | -0          | 1
          bpchar           | a          | 'a  '       | b
          interval         | 1 day      | 24 hours    | 1 hour
          jsonb            | {"a": 1.0} | {"a": 1}    | {"a": 2}
          citext           | Ab         | aB          | b
          text COLLATE ci  | Ab         | aB          | b
          numeric[]        | {1.0}      | {1}         | {2}
          numrange         | [1.0,2]    | [1,2.00]    | [1,3]
          mood             | sad        | sad         | glad
          mood[]           | {sad}      | {sad}       | {glad}
          amount           | 1.0        | 1           | 2
          regclass         | t          | public.t    | pg_class
          inet             | 10.0.0.1   | 10.0.0.1/32 | 10.0.0.2
          varbit           | 01         | 01          | 010
          """)
  void keysFollowIndexEquality(String type, String value, String equalValue, String otherValue) {
    PAIR.commit(
        "CREATE EXTENSION citext",
        "CREATE COLLATION ci (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
        "CREATE TYPE mood AS ENUM ('sad', 'glad')",
        "CREATE DOMAIN amount AS numeric",
        "CREATE TABLE t (id " + type + " PRIMARY KEY, total int)",
        "CREATE TABLE child (id " + type + " REFERENCES t)");
    String insert = "INSERT INTO t VALUES ('%s')";
    assertConflict(insert.formatted(value), insert.formatted(equalValue));
    assertNoConflict(insert.formatted(value), insert.formatted(otherValue));
    PAIR.commit(insert.formatted(value));
    assertConflict("DELETE FROM t", "INSERT INTO child VALUES ('%s')".formatted(equalValue));
    PAIR.commit("UPDATE t SET total = 1");
    assertThat(PAIR.queryRows("SELECT total FROM t")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          numeric   | 3          | 3.00
          float8    | 0          | -0
          bpchar    | a          | 'a  '
          interval  | 1 day      | 24 hours
          jsonb     | {"a": 1.0} | {"a": 1}
          numeric[] | {1.0}      | {1}
          """)
  void changeOfAKeyToAnEqualValueExcludesNewReferences(
      String type, String value, String equalValue) {
    PAIR.commit(
        "CREATE TABLE t (id " + type + " PRIMARY KEY, code int UNIQUE)",
        "CREATE TABLE child (id " + type + " REFERENCES t ON UPDATE CASCADE)",
        "INSERT INTO t VALUES ('%s')".formatted(value));
    String reference = "INSERT INTO child VALUES ('%s')".formatted(value);
    assertConflict("UPDATE t SET id = '%s'".formatted(equalValue), reference);
    assertNoConflict("UPDATE t SET id = '%s'".formatted(value), reference);
  }

  @Test
  void expressionPartialAndNullableIndexes() {
    PAIR.commit(
        "CREATE TABLE t (code text, seat int, nullable int UNIQUE)",
        "CREATE UNIQUE INDEX ON t (lower(code))",
        "CREATE UNIQUE INDEX ON t ((100 / seat)) WHERE seat > 0",
        "CREATE TABLE strict (a int, b int, UNIQUE NULLS NOT DISTINCT (a, b))");
    assertConflict("INSERT INTO t VALUES ('a')", "INSERT INTO t VALUES ('A')");
    assertConflict("INSERT INTO t VALUES ('a', 99)", "INSERT INTO t VALUES ('b', 100)");
    assertNoConflict("INSERT INTO t VALUES ('a', 0)", "INSERT INTO t VALUES ('b', 0)");
    assertConflict("INSERT INTO strict VALUES (1, NULL)", "INSERT INTO strict VALUES (1, NULL)");
    assertNoConflict("INSERT INTO strict VALUES (1, NULL)", "INSERT INTO strict VALUES (NULL, 1)");
  }

  @Test
  void referenceConflictsOnlyWithRemovalOfParentKey() {
    PAIR.commit(
        "CREATE TABLE parent (a bigint, b text, note text, PRIMARY KEY (a, b)) PARTITION BY HASH (a)",
        "CREATE TABLE parent_all PARTITION OF parent FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
        """
        CREATE TABLE child (id int PRIMARY KEY, b varchar(5), a int2,
          FOREIGN KEY (b, a) REFERENCES parent (b, a) DEFERRABLE INITIALLY DEFERRED)""",
        "INSERT INTO parent VALUES (1, 'x'), (2, 'x')");
    String reference = "INSERT INTO child VALUES (1, 'x', 1)";
    assertConflict(reference, "DELETE FROM parent WHERE a = 1");
    assertConflict(reference, "UPDATE parent_all SET b = 'y' WHERE a = 1");
    assertNoConflict(reference, "DELETE FROM parent WHERE a = 2");
    assertNoConflict(reference, "UPDATE parent SET note = 'changed'");
    assertNoConflict(reference, "INSERT INTO child VALUES (2, 'x', 1)");
    assertThat(PAIR.getSqlState("INSERT INTO child VALUES (1, 'x', 3)")).isEqualTo("23503");
  }

  @Test
  void exclusionConstraintIsNarrowedByEqualityColumns() {
    PAIR.commit(
        "CREATE EXTENSION btree_gist",
        """
        CREATE TABLE t (id int PRIMARY KEY, room int, span int4range, note text,
          EXCLUDE USING gist (room WITH =, span WITH &&))""",
        "INSERT INTO t VALUES (1, 1, '[1,2)')");
    String insert = "INSERT INTO t VALUES (2, 1, '[5,7)')";
    assertConflict(insert, "INSERT INTO t VALUES (3, 1, '[6,9)')");
    assertConflict(insert, "UPDATE t SET span = '[1,6)'");
    assertNoConflict(insert, "INSERT INTO t VALUES (3, 2, '[6,9)')");
    assertNoConflict(insert, "UPDATE t SET note = 'changed'");
  }

  @Test
  void updateWithoutNetChangeConflicts() {
    PAIR.commit(
        "CREATE TYPE mood AS ENUM ('sad')",
        "CREATE TABLE t (id int PRIMARY KEY, total int)",
        "CREATE TABLE keyless (id int, m mood)",
        "INSERT INTO t VALUES (1, 0), (2, 0)",
        "INSERT INTO keyless VALUES (1, 'sad'), (2, 'sad')");
    assertConflict(
        "UPDATE t SET total = total WHERE id = 1", "UPDATE t SET total = 1 WHERE id = 1");
    assertNoConflict("UPDATE t SET total = 1 WHERE id = 2", "UPDATE t SET total = 1 WHERE id = 1");
    assertConflict("UPDATE keyless SET id = 3 WHERE id = 1", "DELETE FROM keyless WHERE id = 1");
    assertNoConflict("UPDATE keyless SET id = 3 WHERE id = 1", "DELETE FROM keyless WHERE id = 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT * FROM t WHERE id = 1 FOR UPDATE
          SELECT x.total FROM public.t AS x JOIN child ON child.id = x.id ORDER BY x.id LIMIT 1 FOR UPDATE OF x SKIP LOCKED
          SELECT count(*) FROM (SELECT FROM t WHERE id = 1 FOR NO KEY UPDATE) s
          SELECT * FROM v WHERE id = 1 FOR UPDATE
          SELECT lock_first()
          SELECT skip_first()
          DO 'BEGIN INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET total = 2 WHERE false; END'
          """)
  void rowLockConflictsWithWriteOfThatRow(String lockingSql) {
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, total int)",
        "CREATE TABLE child (id int REFERENCES t)",
        "CREATE VIEW v AS TABLE t",
        """
        CREATE FUNCTION lock_first() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          PERFORM FROM t WHERE id = 1 FOR UPDATE; EXCEPTION WHEN division_by_zero THEN NULL; END $$""",
        """
        CREATE FUNCTION skip_first() RETURNS void LANGUAGE sql AS $$
          INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET total = length(';') WHERE false $$""",
        "INSERT INTO t VALUES (1, 0), (2, 0)",
        "INSERT INTO child VALUES (1), (2)");
    assertConflict(lockingSql, "UPDATE t SET total = 1 WHERE id = 1");
    assertConflict(lockingSql, lockingSql);
    assertNoConflict(lockingSql, "UPDATE t SET total = 1 WHERE id = 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE t SET note = 'skipped' WHERE id = 1", "DELETE FROM t WHERE id = 1"})
  void rowThatATriggerSkipsIsLocked(String skippedWrite) {
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id)",
        "CREATE TABLE t_all PARTITION OF t DEFAULT",
        "INSERT INTO t VALUES (1), (2)",
        """
        CREATE FUNCTION skip_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          RETURN CASE WHEN NEW.note = 'kept' THEN NEW END; END $$""");
    String trigger =
        "CREATE TRIGGER a BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION skip_write()";
    assertThat(PAIR.first.capture(trigger, skippedWrite)).isNotNull();
    PAIR.commit(trigger);

    assertConflict(skippedWrite, "UPDATE t SET note = 'kept' WHERE id = 1");
    assertNoConflict(skippedWrite, "UPDATE t SET note = 'kept' WHERE id = 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE"})
  void weakTableLockConflictsOnlyWithAStrongOne(String mode) {
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY)",
        "CREATE TABLE other (id int)",
        "CREATE PROCEDURE lock_weakly() LANGUAGE plpgsql AS 'BEGIN LOCK t IN "
            + mode
            + " MODE; END'");

    for (String lock : List.of("LOCK t IN " + mode + " MODE", "CALL lock_weakly()")) {
      String writer = lock + "; INSERT INTO other VALUES (1)";
      assertConflict(writer, "LOCK t");
      assertNoConflict(writer, writer);
      assertNoConflict(writer, "INSERT INTO t VALUES (1)");
    }
  }

  @Test
  void shareUpdateExclusiveLockConflictsWithItselfButNoWriter() {
    PAIR.commit("CREATE TABLE t (id int PRIMARY KEY)");
    String lock = "DO $$ BEGIN EXECUTE 'LOCK t IN SHARE UPD' || 'ATE EXCLUSIVE MODE'; END $$";
    assertConflict(lock, lock);
    assertConflict(lock, "LOCK t IN SHARE MODE");
    assertNoConflict(lock, "INSERT INTO t VALUES (1)");
  }

  @Test
  void rowLockSurvivesACheckpoint() {
    PAIR.commit("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)");
    Writeset writeset = PAIR.first.capture(this::recycleWal, "SELECT FROM t FOR NO KEY UPDATE");
    assertThat(writeset.tables().get(0).exclusiveKeys()).hasSize(1);
  }

  /** Pauses for several samples of the WAL position, and then ends two segments. */
  private void recycleWal() {
    TestPostgres server = PAIR.first.server;
    BackendConnection superuser =
        server.await(() -> PAIR.first.connector.connectAsSuperuser(Map.of()));
    for (int round = 0; round < 2; round++) {
      server.await(
          () -> superuser.executeScript("SELECT pg_switch_wal(), pg_sleep(0.3); CHECKPOINT"));
    }
    server.await(() -> superuser.sync().thenRun(superuser::close));
  }

  @Test
  void shareLocksAndTableLocks() {
    PAIR.commit("CREATE TABLE t (id int PRIMARY KEY, total int)", "INSERT INTO t VALUES (1, 0)");
    assertNoConflict("SELECT * FROM t FOR SHARE", "SELECT FROM (SELECT FROM t FOR SHARE) s");
    assertConflict("SELECT * FROM t FOR SHARE", "UPDATE t SET total = 1");
    assertConflict("SELECT FROM (SELECT FROM t FOR SHARE) s", "UPDATE t SET total = 1");
    assertConflict("DO 'BEGIN LOCK t IN SHARE MODE; END'", "INSERT INTO t VALUES (2)");
    assertConflict("TRUNCATE t", "INSERT INTO t VALUES (2)");
    assertConflict("CREATE UNIQUE INDEX ON t (total)", "INSERT INTO t VALUES (2, 0)");
    assertThat(PAIR.first.capture("LOCK t IN ACCESS SHARE MODE", "TABLE t")).isNull();
  }
}
