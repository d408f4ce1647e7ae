package io.lazyrep.engine.h2;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ConflictKeysTest extends EngineTest {
  @Test
  void conflictsOnTheSameRowEvenIfAnUpdateChangesNothing() {
    assertThat(haveConflict("UPDATE t SET n = n WHERE id = 1", "DELETE FROM t WHERE id = 1"))
        .isTrue();
    assertThat(haveConflict("UPDATE t SET n = 1 WHERE id = 1", "DELETE FROM t WHERE id = 2"))
        .isFalse();
    assertThat(
            haveConflict(
                "UPDATE t SET id = 3 WHERE id = 1",
                "INSERT INTO t VALUES (3, 0) ON CONFLICT DO NOTHING"))
        .isTrue();
  }

  @Test
  void conflictsOnUniqueValuesThatAreEqualWithDifferentText() {
    database.executeSuccessfully(
        "CREATE TABLE u (a numeric UNIQUE, b timestamptz UNIQUE, c char(3) UNIQUE)");
    assertThat(haveConflict("INSERT INTO u (a) VALUES (1.0)", "INSERT INTO u (a) VALUES (1.00)"))
        .isTrue();
    assertThat(
            haveConflict(
                "INSERT INTO u (b) VALUES ('2030-01-01 01:00+01')",
                "INSERT INTO u (b) VALUES ('2030-01-01 00:00Z')"))
        .isTrue();
    assertThat(haveConflict("INSERT INTO u (c) VALUES ('a')", "INSERT INTO u (c) VALUES ('a ')"))
        .isTrue();
    assertThat(haveConflict("INSERT INTO u (a) VALUES (1)", "INSERT INTO u (a) VALUES (10)"))
        .isFalse();
  }

  @Test
  void conflictsBetweenAReferenceAndTheRemovalOfItsParentOnly() {
    database.executeSuccessfully(
        "CREATE TABLE p (a int, b int, n int, PRIMARY KEY (a, b)); INSERT INTO p VALUES (1, 2, 0);"
            + "CREATE TABLE c (id int PRIMARY KEY, x bigint, y smallint, FOREIGN KEY (x, y) REFERENCES p (b, a))");
    String reference = "INSERT INTO c VALUES (1, 2, 1)";
    assertThat(haveConflict(reference, "DELETE FROM p")).isTrue();
    assertThat(haveConflict(reference, "UPDATE p SET b = 3")).isTrue();
    assertThat(haveConflict(reference, "UPDATE p SET n = 1")).isFalse();
    assertThat(haveConflict(reference, "INSERT INTO c VALUES (2, 2, 1)")).isFalse();
  }

  @Test
  void conflictsOnLockedRows() {
    String update = "UPDATE t SET n = 1 WHERE id = 1";
    assertThat(haveConflict("SELECT n FROM t ORDER BY n + id LIMIT 1 FOR UPDATE", update)).isTrue();
    assertThat(haveConflict("SELECT n FROM t ORDER BY n - id LIMIT 1 FOR UPDATE", update))
        .isFalse();
    assertThat(haveConflict("SELECT * FROM t WHERE id = 1 FOR UPDATE", update)).isTrue();
    assertThat(haveConflict("SELECT * FROM t WHERE id = 2 FOR UPDATE", update)).isFalse();
    assertThat(haveConflict("SELECT * FROM (SELECT * FROM t FOR UPDATE) x", update)).isTrue();
    assertThat(haveConflict("SELECT * FROM t FOR SHARE", update)).isTrue();
    assertThat(haveConflict("SELECT * FROM t FOR SHARE", "SELECT * FROM t FOR SHARE")).isFalse();
  }

  @Test
  void onlyForUpdateExcludesReferencesAndKeyShareAllowsUpdates() {
    database.executeSuccessfully(
        "CREATE TABLE p (id int PRIMARY KEY, code int UNIQUE, n int); INSERT INTO p VALUES (1, 7, 0);"
            + "CREATE TABLE c (code int REFERENCES p (code))");
    for (String query : List.of("SELECT n FROM p FOR ", "SELECT n FROM p LIMIT 1 FOR ")) {
      for (String mode : List.of("KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE")) {
        String lock = query + mode;
        assertThat(haveConflict(lock, "INSERT INTO c VALUES (7)"))
            .as(lock)
            .isEqualTo(mode.equals("UPDATE"));
        assertThat(haveConflict(lock, "UPDATE p SET n = 1"))
            .as(lock)
            .isEqualTo(!mode.equals("KEY SHARE"));
        assertThat(haveConflict(lock, "DELETE FROM p")).as(lock).isTrue();
        assertThat(haveConflict(lock, "SELECT n FROM p FOR UPDATE")).as(lock).isTrue();
      }
    }
  }

  @Test
  void conflictsWithEveryWriteToATableThatDdlValidatesOrRewrites() {
    database.executeSuccessfully("UPDATE t SET n = id");
    for (String ddl :
        List.of(
            "CREATE UNIQUE INDEX ON t (n)",
            "ALTER TABLE t ADD CHECK (n > 0)",
            "ALTER TABLE t ALTER n SET NOT NULL",
            "ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES t",
            "ALTER TABLE t ADD x int",
            "TRUNCATE t",
            "LOCK t")) {
      assertThat(haveConflict(ddl, "INSERT INTO t VALUES (9, 1)")).as(ddl).isTrue();
    }
  }

  @Test
  void aTableLockConflictsWithAWriterOfAnotherTableThatItWouldBlock() {
    database.executeSuccessfully("CREATE TABLE sales (id int)");
    String sale = "; INSERT INTO sales VALUES (1)";
    assertThat(haveConflict("LOCK t", "SELECT * FROM t" + sale)).isTrue();
    assertThat(haveConflict("LOCK t", "SELECT count(*) FROM t" + sale)).isTrue();
    assertThat(haveConflict("LOCK t", "LOCK t IN ACCESS SHARE MODE" + sale)).isTrue();
    assertThat(haveConflict("LOCK t IN SHARE MODE", "DELETE FROM t WHERE id = 9" + sale)).isTrue();
    assertThat(haveConflict("LOCK t IN SHARE MODE", "LOCK t IN ROW EXCLUSIVE MODE" + sale))
        .isTrue();
    assertThat(haveConflict("LOCK t IN EXCLUSIVE MODE", "SELECT * FROM t" + sale)).isFalse();
    assertThat(haveConflict("UPDATE t SET n = 1", "SELECT * FROM t" + sale)).isFalse();
  }

  @Test
  void indexesRowsThatCommitBeforeAConcurrentCreateIndex() {
    Writeset ddl = database.capture("CREATE INDEX ON t (n)");
    assertThat(ddl.tables()).isEmpty();
    database.executeSuccessfully("INSERT INTO t VALUES (3, 5)");
    database.apply(ddl);
    assertThat(getRows(database.execute("SELECT id FROM t WHERE n = 5"))).containsExactly("3");
  }

  @Test
  void groupsOnlyStatementsThatCannotObserveTheirTransaction() {
    database.executeSuccessfully(
        "CREATE TABLE stamped (n int, stamp timestamptz DEFAULT now());"
            + "CREATE TABLE keyed (id int DEFAULT 7, n int)");
    assertThat(analyze("UPDATE stamped SET n = n + 1").isGroupable()).isTrue();
    assertThat(analyze("INSERT INTO keyed (n) VALUES (1)").isGroupable()).isTrue();
    assertThat(analyze("UPDATE stamped SET stamp = now()").isGroupable()).isFalse();
    assertThat(analyze("UPDATE stamped SET stamp = DEFAULT").isGroupable()).isFalse();
    assertThat(analyze("INSERT INTO stamped (n) VALUES (1)").isGroupable()).isFalse();
  }

  @Test
  void reportsEveryTableThatAStatementCanReach() {
    database.executeSuccessfully(
        "CREATE TABLE c (id int PRIMARY KEY REFERENCES t ON DELETE CASCADE); CREATE TABLE g (id int REFERENCES c);"
            + "CREATE VIEW v AS SELECT * FROM t; CREATE VIEW w AS SELECT * FROM v");
    assertThat(analyze("SELECT * FROM w")).isEqualTo(new Analysis(List.of("public.t"), true));
    assertThat(analyze("SELECT 1 FROM t WHERE 1 = 0 AND EXISTS (SELECT 1 FROM g)").tables())
        .containsExactly("public.g", "public.t");
    assertThat(analyze("INSERT INTO g VALUES (1)"))
        .isEqualTo(
            new Analysis(
                List.of("public.c", "public.g"), false, false, true, List.of(), true, true, null));
    assertThat(analyze("DELETE FROM t").tables())
        .containsExactly("public.c", "public.g", "public.t");
    assertThat(analyze("SELECT * FROM t FOR UPDATE").isPlainRead()).isFalse();
    assertThat(analyze("SELECT set_config('a.b', 'c', false)")).isEqualTo(Analysis.UNKNOWN);
    assertThat(analyze("SELECT * FROM missing")).isEqualTo(Analysis.UNKNOWN);
  }

  @Test
  void analysisHasScopeKeysOnlyIfConditionsBoundTheRows() {
    database.executeSuccessfully(
        "CREATE TABLE tree (id int PRIMARY KEY, parent int REFERENCES tree)");
    assertThat(List.of("SELECT sum(n) FROM t WHERE id = 1", "UPDATE t SET n = 1 WHERE id = 1"))
        .allSatisfy(sql -> assertThat(analyze(sql).scopeKeys()).hasSize(1));
    assertThat(
            List.of(
                "SELECT * FROM t a, t b WHERE a.id = 1",
                "SELECT * FROM t x (n, id) WHERE id = 1",
                "SELECT (SELECT max(n) FROM t) FROM t WHERE id = 1",
                "SELECT * FROM t WHERE id = 1 FOR UPDATE",
                "UPDATE t SET id = 2 WHERE id = 1",
                "UPDATE tree SET parent = 2 WHERE id = 1",
                "DELETE FROM t WHERE id = 1"))
        .allSatisfy(
            sql -> {
              assertThat(analyze(sql).tables()).isNotEmpty();
              assertThat(analyze(sql).scopeKeys()).isEmpty();
            });
  }

  private Analysis analyze(String sql) {
    return TestEngine.waitFor(
        database.callOnLoop(
            () -> database.engine.analyze(database.sessionState, Statement.of(sql))));
  }

  private boolean haveConflict(String firstSql, String secondSql) {
    List<TableAccess> second = database.capture(secondSql).tables();
    return database.capture(firstSql).tables().stream()
        .anyMatch(
            left ->
                second.stream()
                    .anyMatch(
                        right ->
                            left.table().equals(right.table())
                                && (excludes(left, right) || excludes(right, left))));
  }

  private static boolean excludes(TableAccess access, TableAccess other) {
    return access.mode() == TableAccess.Mode.EXCLUSIVE
        || LongStream.concat(
                Arrays.stream(other.exclusiveKeys()), Arrays.stream(other.sharedKeys()))
            .anyMatch(key -> Arrays.stream(access.exclusiveKeys()).anyMatch(own -> own == key));
  }
}
