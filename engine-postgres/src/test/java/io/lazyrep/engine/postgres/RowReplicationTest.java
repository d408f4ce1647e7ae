package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RowReplicationTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  @Test
  void swapsUniqueValuesAndReusesKeys() {
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, label text NOT NULL UNIQUE, note text)",
        "INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')");
    PAIR.commit(
        "UPDATE t SET label = 'x' WHERE id = 1",
        "UPDATE t SET label = 'a' WHERE id = 2",
        "UPDATE t SET label = 'b' WHERE id = 1",
        "UPDATE t SET note = 'kept' WHERE id = 3",
        "INSERT INTO t VALUES (4, 'd')",
        "DELETE FROM t WHERE id = 4");
    assertThat(PAIR.queryRows("TABLE t ORDER BY id"))
        .containsExactly("1|b|null", "2|a|null", "3|c|kept");
  }

  @Test
  void ignoresOutputSettingsAndLocalOids() {
    PAIR.commit(
        "CREATE EXTENSION citext",
        "CREATE EXTENSION seg",
        "CREATE TYPE mood AS ENUM ('sad', 'glad')",
        "CREATE DOMAIN positive AS int CHECK (VALUE > 0)",
        "CREATE TYPE pair AS (m mood, at timestamptz)",
        "CREATE TABLE simple (id int PRIMARY KEY, m mood, f float8, at timestamptz, s text, i interval)",
        """
        CREATE TABLE rich (id citext PRIMARY KEY, ms mood[], p positive, c pair, r regclass,
          g seg, f float8, b bytea, i interval, s text, x xml, a aclitem)""");
    PAIR.commit(
        "SET LOCAL DateStyle = 'SQL, DMY'",
        "SET LOCAL TimeZone = 'Asia/Kolkata'",
        "SET LOCAL IntervalStyle = sql_standard",
        "SET LOCAL extra_float_digits = -10",
        "SET LOCAL bytea_output = escape",
        "SET LOCAL client_encoding = LATIN1",
        "INSERT INTO simple VALUES (1, 'glad', 0.1::float8 + 0.2, '2030-02-01Z', chr(127915), 'P-1DT2H')",
        """
        INSERT INTO rich VALUES ('A,"b', '{sad,NULL}', 1, ('glad', '2030-02-01Z'), 'simple', '1 .. 2',
          0.1::float8 + 0.2, '\\x005c', 'P-1DT2H', chr(127915) || '''\\', 'a<b/>', 'lazyrep=r/lazyrep')""");
    PAIR.commit("UPDATE rich SET p = 2", "UPDATE simple SET m = 'sad'");
    assertThat(PAIR.queryRows("TABLE simple"))
        .containsExactly("1|sad|0.30000000000000004|2030-02-01 00:00:00+00|🎫|-1 days +02:00:00");
    assertThat(PAIR.queryRows("TABLE rich"))
        .containsExactly(
            "A,\"b|{sad,NULL}|2|(glad,\"2030-02-01 00:00:00+00\")|simple|1 .. 2|0.30000000000000004"
                + "|\\x005c|-1 days +02:00:00|🎫'\\|a<b/>|lazyrep=r/lazyrep");
    PAIR.commit("DELETE FROM rich");
    assertThat(PAIR.queryRows("TABLE rich")).isEmpty();
  }

  @Test
  void storesBuiltInTypesUnchangedInBothImageFormats() {
    String values =
        """
        SELECT 1 AS id, B'101'::bit(3) AS bits, box '((0,0),(1,1))', 'a'::char(4), cidr '10/8',
          circle '<(0,0),1>', date 'infinity', float4 '-0', json ' [ 1 ] ', jsonb '1.0',
          jsonpath '$.a ? (@ > 1)', line '{1,2,3}', macaddr8 '08:00:2b:01:02:03:04:05', money '1.5',
          name 'n', numeric 'NaN', path '[(0,0),(1,1)]', pg_lsn '0/1', pg_snapshot '10:20:14',
          point '(1,NaN)', timetz '1:00+05:45', tsvector 'a:1A b', int4range 'empty',
          nummultirange '{[1,2),[3.0,4]}', int2vector '1 2', tid '(1,2)',
          '[2:3][1:1]={{a},{NULL}}'::text[]""";
    PAIR.commit(
        "CREATE TABLE as_binary AS " + values,
        "CREATE TABLE as_text AS " + values + ", tsquery 'a & b', regprocedure 'abs(int)'");
    PAIR.commit("UPDATE as_binary SET id = id + 1", "UPDATE as_text SET id = id + 1");
    String expectedRow = "2" + PAIR.first.queryRows(values).get(0).substring(1);
    assertThat(PAIR.queryRows("TABLE as_binary")).containsExactly(expectedRow);
    assertThat(PAIR.queryRows("TABLE as_text"))
        .containsExactly(expectedRow + "|'a' & 'b'|abs(integer)");
  }

  @Test
  void replicatesInheritanceTreesAndUnusualNames() {
    PAIR.commit(
        "CREATE TABLE \"%s. n'é\" (u int PRIMARY KEY, row_id text, t text)",
        "CREATE UNIQUE INDEX ON \"%s. n'é\" (lower(t))",
        "CREATE TABLE child (k int) INHERITS (\"%s. n'é\")",
        "INSERT INTO \"%s. n'é\" VALUES (1)",
        "INSERT INTO child VALUES (1), (1)");
    Writeset writeset = PAIR.commit("UPDATE \"%s. n'é\" SET row_id = 'a'");
    assertThat(writeset.tables())
        .extracting(access -> access.mode() + " " + access.table())
        .containsExactly(
            "WRITE public.%s. n'é", "REFERENCE public.%s. n'é (only)", "REFERENCE public.child");
    PAIR.commit("ALTER TABLE \"%s. n'é\" ADD score float8 DEFAULT random()");
    assertThat(PAIR.queryRows("SELECT row_id, count(DISTINCT score) FROM \"%s. n'é\" GROUP BY 1"))
        .containsExactly("a|3");
  }

  @Test
  void replicatesGeneratedIdentityDroppedAndToastedColumns() {
    PAIR.commit(
        """
        CREATE TABLE t (id int PRIMARY KEY, unused text, serial_no int GENERATED ALWAYS AS IDENTITY,
          quantity int, total int GENERATED ALWAYS AS (quantity * 2) STORED, body text)""",
        "ALTER TABLE t DROP unused",
        "CREATE TABLE no_columns ()");
    PAIR.commit(
        "INSERT INTO t (id, serial_no, quantity, body) OVERRIDING SYSTEM VALUE"
            + " SELECT 1, 1, 1, string_agg(md5(i::text), '') FROM generate_series(1, 50000) i",
        "INSERT INTO no_columns SELECT FROM generate_series(1, 2)");
    PAIR.commit("UPDATE t SET quantity = 4");
    PAIR.commit(
        "WITH old AS (DELETE FROM t RETURNING *) INSERT INTO t (id, serial_no, quantity, body)"
            + " OVERRIDING SYSTEM VALUE SELECT id, 2, quantity, body FROM old",
        "DELETE FROM no_columns");
    assertThat(PAIR.queryRows("SELECT serial_no, total, length(body) FROM t"))
        .containsExactly("2|8|1600000");
  }

  @Test
  void changesOneOfSeveralIdenticalRows() {
    PAIR.commit(
        "CREATE TABLE t (t text, image json)",
        "INSERT INTO t VALUES ('a', '1'), ('a', '1'), ('a', '1'), (NULL, NULL), (NULL, NULL)");
    PAIR.commit(
        "DELETE FROM t WHERE ctid IN (SELECT ctid FROM t WHERE t = 'a' LIMIT 2)",
        "UPDATE t SET t = 'b' WHERE ctid = (SELECT ctid FROM t WHERE t IS NULL LIMIT 1)");
    assertThat(PAIR.queryRows("TABLE t ORDER BY 1")).containsExactly("a|1", "b|null", "null|null");
  }

  @Test
  void truncatesInStatementOrderAndInvalidatesOlderSnapshots() {
    PAIR.commit(
        "CREATE TABLE parent (id int PRIMARY KEY)",
        "CREATE TABLE child (id int REFERENCES parent) PARTITION BY LIST (id)",
        "CREATE TABLE child_all PARTITION OF child DEFAULT",
        "INSERT INTO parent VALUES (1)",
        "INSERT INTO child VALUES (1)");
    Writeset writeset =
        PAIR.commit(
            "INSERT INTO parent VALUES (2)",
            "TRUNCATE parent CASCADE",
            "INSERT INTO parent VALUES (3)");
    assertThat(writeset.changesSchema()).isFalse();
    assertThat(PAIR.queryRows("TABLE parent UNION ALL TABLE child")).containsExactly("3");
    ReplicatedDatabase database = PAIR.second.database;
    long version = writeset.snapshotVersion();
    assertThat(database.isSnapshotValid(version, List.of("public.child"))).isFalse();
    assertThat(database.isSnapshotValid(version, null)).isFalse();
    assertThat(database.isSnapshotValid(version, List.of("public.other"))).isTrue();
    assertThat(database.isSnapshotValid(version + 1, null)).isTrue();
  }

  @Test
  void coalescedBatchEqualsSingleApplies() {
    PAIR.commit(
        "CREATE DOMAIN amount AS int",
        "CREATE TABLE keyed (id int PRIMARY KEY, code int UNIQUE, total int)",
        "CREATE TABLE as_text (id int PRIMARY KEY, code int UNIQUE, total amount)",
        "CREATE TABLE keyless (id int, code int UNIQUE, total int)");
    Random random = new Random(7);
    for (int round = 0; round < 6; round++) {
      List<Writeset> batch = new ArrayList<>();
      while (batch.size() < 40) {
        String table = List.of("keyed", "as_text", "keyless").get(random.nextInt(3));
        String template =
            List.of(
                    "INSERT INTO %s VALUES (%d, %d, 0) ON CONFLICT DO NOTHING",
                    "UPDATE %s SET total = total + 1 WHERE id IN (%d, %d)",
                    "UPDATE %1$s SET code = %3$d WHERE ctid = (SELECT ctid FROM %1$s WHERE id = %2$d"
                        + " LIMIT 1) AND NOT EXISTS (SELECT FROM %1$s WHERE code = %3$d)",
                    "DELETE FROM %s WHERE id = %d AND code <> %d")
                .get(random.nextInt(4));
        Writeset writeset =
            PAIR.first.capture(template.formatted(table, random.nextInt(4), random.nextInt(6)));
        if (writeset != null) {
          PAIR.apply(PAIR.first, List.of(writeset));
          batch.add(writeset);
        }
      }
      PAIR.apply(PAIR.second, batch);
      assertThat(PAIR.second.computeChecksums()).isEqualTo(PAIR.first.computeChecksums());
    }
  }

  @Test
  void updatesRowsWithEveryKindOfKey() {
    PAIR.commit("CREATE TYPE mood AS ENUM ('sad', 'glad')");
    Map<String, List<String>> valuesByType =
        Map.of(
            "int[]", List.of("{1}", "{1,2}"),
            "int2vector", List.of("1", "1 2"),
            "oidvector", List.of("1", "1 2"),
            "varchar(9) COLLATE \"POSIX\"", List.of("a", "b"),
            "char(4)", List.of("a", "b"),
            "name", List.of("a", "b"),
            "cidr", List.of("10/8", "11/8"),
            "jsonb", List.of("[1]", "1"),
            "int4range", List.of("empty", "[1,2)"),
            "mood", List.of("sad", "glad"));
    valuesByType.forEach(
        (type, values) -> {
          PAIR.commit(
              "DROP TABLE IF EXISTS t",
              "CREATE TABLE t (id %s PRIMARY KEY, total int)".formatted(type),
              "INSERT INTO t VALUES ('%s', 1), ('%s', 2)".formatted(values.get(0), values.get(1)));
          PAIR.commit("UPDATE t SET total = 3 WHERE total = 1");
          assertThat(PAIR.queryRows("SELECT total FROM t ORDER BY 1"))
              .as(type)
              .containsExactly("2", "3");
        });
  }

  @Test
  void updatesTableThatHasRule() {
    PAIR.commit("CREATE TABLE t (id int PRIMARY KEY, total int)", "INSERT INTO t VALUES (1, 0)");
    PAIR.commit("UPDATE t SET total = 1");
    PAIR.commit("CREATE RULE keep AS ON DELETE TO t DO INSTEAD NOTHING");
    PAIR.commit("UPDATE t SET total = total + 1");
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("1|2");
  }

  @Test
  void appliesWritesetOfSeveralChunks() {
    PAIR.commit("CREATE TABLE t (id int PRIMARY KEY, body text)");
    PAIR.commit("INSERT INTO t SELECT i, repeat('x', 200) FROM generate_series(1, 20000) i");
    PAIR.commit(
        "UPDATE t SET body = body || 'y' WHERE id % 2 = 0", "DELETE FROM t WHERE id % 2 = 1");
    assertThat(PAIR.queryRows("SELECT count(*), min(length(body)) FROM t"))
        .containsExactly("10000|201");
  }

  @Test
  void missingRowFailsBatchWithoutAdvancingPosition() {
    PAIR.commit(
        "CREATE TABLE keyed (id int PRIMARY KEY, total int)",
        "CREATE TABLE keyless (id int)",
        "INSERT INTO keyed VALUES (1, 0)",
        "INSERT INTO keyless VALUES (1)");
    List<Writeset> writesets =
        Stream.of("UPDATE keyed SET total = 1", "DELETE FROM keyed", "DELETE FROM keyless")
            .map(PAIR.first::capture)
            .toList();
    PAIR.commit("DELETE FROM keyed", "DELETE FROM keyless");
    LogPosition position = PAIR.second.database.getPosition();
    for (Writeset writeset : writesets) {
      assertThatThrownBy(() -> PAIR.apply(PAIR.second, List.of(writeset)))
          .hasMessageContaining("lacks a row");
    }
    ReplicaPair.Node node = PAIR.second;
    QueryResult stored =
        node.server.await(
            () ->
                node.connector
                    .connectAsSuperuser(Map.of())
                    .thenCompose(
                        connection ->
                            connection.query(
                                "SELECT max(version) FROM lazyrep_internal.applied_positions")));
    assertThat(stored.getOnlyRow().getLong(0)).isEqualTo(position.version());
  }

  @Test
  void refusesABatchWhoseFirstVersionIsAlreadyApplied() {
    PAIR.commit("CREATE TABLE keyless (id int)");
    Writeset writeset = PAIR.first.capture("INSERT INTO keyless VALUES (1)");
    long version = PAIR.second.database.getPosition().version() + 1;
    PAIR.second.executeAsSuperuser(
        "INSERT INTO lazyrep_internal.applied_positions VALUES (" + version + ", 0)");
    assertThatThrownBy(() -> PAIR.apply(PAIR.second, List.of(writeset, writeset)))
        .hasMessageContaining("version " + version + " is already applied");
    PAIR.second.executeAsSuperuser(
        "DELETE FROM lazyrep_internal.applied_positions WHERE version = " + version);
    assertThat(PAIR.queryRows("TABLE keyless")).isEmpty();
  }
}
