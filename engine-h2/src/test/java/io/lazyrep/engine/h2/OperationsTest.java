package io.lazyrep.engine.h2;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.replica.engine.TransactionListener;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperationsTest extends EngineTest {
  @Test
  void infersParameterTypesThatH2ReportsAsVarchar() {
    Statement statement =
        Statement.of(
            "SELECT n + $1 AS a, $2::date AS b, $3 AS c FROM t WHERE id BETWEEN $4 AND $5 LIMIT $6");
    assertThat(run(new Operation.DescribeStatement(statement)))
        .isEqualTo("$23,$1082,$25,$23,$23,$20 | a:23,b:1082,c:25");
  }

  @Test
  void convertsBetweenTextAndBinaryFormatsAsPostgresDoes() {
    checkBinaryFormat(16, "t", "01");
    checkBinaryFormat(17, "\\x00ff", "00ff");
    checkBinaryFormat(21, "-2", "fffe");
    checkBinaryFormat(20, "4294967296", "0000000100000000");
    checkBinaryFormat(701, "1.5", "3ff8000000000000");
    checkBinaryFormat(1700, "-12345.670", "0003000140000003000109291a2c");
    checkBinaryFormat(1700, "0.00001", "0001fffe0000000503e8");
    checkBinaryFormat(1700, "10000", "00010001000000000001");
    checkBinaryFormat(1082, "1999-12-31", "ffffffff");
    checkBinaryFormat(1083, "00:00:01", "00000000000f4240");
    checkBinaryFormat(1114, "2000-01-01 00:00:00.000001", "0000000000000001");
    checkBinaryFormat(1184, "1999-12-31 23:59:59.999999+00", "ffffffffffffffff");
  }

  private void checkBinaryFormat(int oid, String text, String hex) {
    Statement statement = new Statement("SELECT $1", List.of(oid));
    byte[] binary = HexFormat.of().parseHex(hex);
    assertThat(run(bind(statement, true, false, binary), new Operation.Execute("", 0)))
        .isEqualTo("<2> | " + text + " | SELECT 1");
    Reply reply =
        database
            .begin(false)
            .run(
                List.of(
                    bind(statement, false, true, text.getBytes(StandardCharsets.UTF_8)),
                    new Operation.Execute("", 0)),
                true);
    assertThat(HexFormat.of().formatHex(reply.messages()))
        .contains("0001%08x%s43".formatted(binary.length, hex));
  }

  @Test
  void acceptsATypedParameterAsLimitOrOffset() {
    assertThat(runWithParameter("SELECT id FROM t ORDER BY id LIMIT $1", 23, "1"))
        .isEqualTo("<2> | 1 | SELECT 1");
    assertThat(runWithParameter("SELECT id FROM t ORDER BY id OFFSET $1 + 0", 21, "1"))
        .isEqualTo("<2> | 2 | SELECT 1");
    assertThat(runWithParameter("SELECT id FROM t LIMIT $1", 701, "1")).isEqualTo("refused");
    assertThat(runWithParameter("SELECT id FROM t LIMIT $1", 25, "1")).isEqualTo("ERROR 42804");
  }

  @Test
  void usesAParameterAsSeparator() {
    String query = "SELECT string_agg(id::text, %s ORDER BY id) FROM t";
    for (String separator : List.of("$1", "$1::text", "CAST($1 AS varchar)")) {
      for (int oid : List.of(0, 25, 1043)) {
        assertThat(runWithParameter(query.formatted(separator), oid, "+")).contains("| 1+2 |");
        assertThat(runWithParameter(query.formatted(separator), oid, "-")).contains("| 1-2 |");
      }
    }
    assertThat(runWithParameter(query.formatted("' ' || $1"), 25, "+")).isEqualTo("refused");
    assertThat(database.execute(query.formatted("(SELECT max(id)::text FROM t)")))
        .isEqualTo("refused");
    assertThat(database.execute(query.formatted("current_setting('TimeZone')")))
        .isEqualTo("refused");
    for (String separator :
        List.of(
            "'+' || '+'",
            "'++'::character varying",
            "repeat('+', 2)",
            "left('++-', 2)",
            "'++'::char(2)",
            "'++'::pg_catalog.text",
            "substring('++-', 1, 2)",
            "trim(both 'x' from 'x++x')",
            "CASE WHEN true AND 1 IS NOT NULL THEN '++' ELSE '-' END",
            "pg_catalog.lower('++')",
            "greatest('+', '++')",
            "repeat('+', length('ab')::int)")) {
      assertThat(database.execute(query.formatted(separator))).as(separator).contains("| 1++2 |");
    }
  }

  @Test
  void refusesASeparatorThatH2WouldPrintDifferently() {
    for (String separator :
        List.of("true::text", "(1 = 1)::text", "'' || (1 <> 2)", "(1.0 / 3)::text")) {
      assertThat(database.execute("SELECT string_agg('a', " + separator + ") FROM t"))
          .as(separator)
          .isEqualTo("refused");
    }
  }

  @Test
  void refusesAColumnAsSeparator() {
    for (String name : List.of("label", "lower", "text")) {
      assertThat(
              database.execute(
                  "SELECT string_agg('a', %s) FROM (SELECT id::text AS %s FROM t) s"
                      .formatted(name, name)))
          .as(name)
          .isEqualTo("refused");
    }
  }

  @Test
  void resolvesAnUntypedArgumentOfMinAndMaxAsText() {
    assertThat(runWithParameter("SELECT min($1) FROM t", 0, "abc")).contains("| abc |");
    assertThat(runWithParameter("SELECT max($1) || '!' FROM t", 0, "007")).contains("| 007! |");
  }

  @Test
  void refusesAPatternThatEndsWithItsEscapeCharacter() {
    for (String source :
        List.of(
            "(SELECT id::text AS name FROM t) s WHERE name LIKE $1%s",
            "(SELECT id FROM t WHERE id::text LIKE $1%s) s")) {
      for (String escape : List.of("\\", "!")) {
        String query =
            "SELECT count(*) FROM " + source.formatted(escape.equals("!") ? " ESCAPE '!'" : "");
        assertThat(runWithParameter(query, 25, "1" + escape)).as(query).endsWith("refused");
        assertThat(runWithParameter(query, 25, "1" + escape + escape)).as(query).contains("| 0 |");
        assertThat(runWithParameter(query, 25, "1%")).as(query).contains("| 1 |");
      }
    }
  }

  private String runWithParameter(String sql, int oid, String value) {
    return run(
        bind(
            new Statement(sql, List.of(oid)), false, false, value.getBytes(StandardCharsets.UTF_8)),
        new Operation.Execute("", 0));
  }

  @Test
  void suspendsAPortalAtItsRowLimit() {
    TestEngine.Client client = database.begin(false);
    List<Operation> first =
        List.of(bind(Statement.of("SELECT id FROM t"), false, false), new Operation.Execute("", 1));
    assertThat(client.run(first, false).formatLastResult()).isEqualTo("<2> | 1 | <s>");
    assertThat(client.run(List.of(new Operation.Execute("", 5)), true).formatLastResult())
        .isEqualTo("2 | SELECT 1");
  }

  @Test
  void portalReadsTheStateAtItsBind() {
    for (String write :
        List.of(
            "DELETE FROM t",
            "UPDATE t SET n = 9",
            "INSERT INTO t VALUES (3, 0)",
            "CREATE TABLE a (id int); DELETE FROM t")) {
      TestEngine.Client client = database.begin(false);
      client.query("UPDATE t SET n = id");
      assertThat(executePortalAfter(client, "SELECT n, (SELECT count(*) FROM t) FROM t", write))
          .as(write)
          .isEqualTo("1,2 | 2,2 | SELECT 2");
      assertThat(getRows(client.query("SELECT n FROM t"))).isNotEqualTo(List.of("1", "2"));
    }
  }

  @Test
  void refusesAPortalWhoseLocksOrNamesChangedAfterItsBind() {
    assertThat(
            executePortalAfter(
                database.begin(false), "SELECT n FROM t FOR UPDATE", "DELETE FROM t"))
        .isEqualTo("refused");
    database.executeSuccessfully("CREATE SCHEMA s; CREATE TABLE s.t (n int)");
    assertThat(executePortalAfter(database.begin(false), "SELECT n FROM t", "SET search_path = s"))
        .isEqualTo("refused");
  }

  /** Runs {@code interveningSql} between the Bind and the Execute of {@code query}. */
  private static String executePortalAfter(
      TestEngine.Client client, String query, String interveningSql) {
    client.run(List.of(bind(Statement.of(query), false, false)), false);
    client.query(interveningSql);
    return client.run(List.of(new Operation.Execute("", 0)), false).formatLastResult();
  }

  @Test
  void comparesABpcharParameterAsPostgresDoes() {
    database.executeSuccessfully(
        "CREATE TABLE u (v varchar(5) PRIMARY KEY, x text UNIQUE, c char(3) UNIQUE);"
            + "INSERT INTO u VALUES ('a  ', 'a ', 'a')");
    for (String condition :
        List.of(
            "v = $1",
            "NOT (v <> $1)",
            "v <= $1",
            "c IN ($1, 'b')",
            "x <> $1",
            "c = $1",
            "$1 = 'a  '",
            "length($1) = 1",
            "$1 || 'b' = 'ab'",
            "v = c")) {
      assertThat(runWithBpchar("SELECT count(*) FROM u WHERE " + condition))
          .as(condition)
          .isEqualTo("<2> | 1 | SELECT 1");
    }
    assertThat(runWithBpchar("UPDATE u SET v = $1, x = $1, c = $1 RETURNING *"))
        .isEqualTo("<2> | a,a,a   | UPDATE 1");
    for (String query :
        List.of(
            "SELECT $1",
            "SELECT concat($1, 'b')",
            "SELECT $1 LIKE 'a'",
            "SELECT v IN ($1, 'b') FROM u",
            "SELECT c IN (v, x) FROM u")) {
      assertThat(runWithBpchar(query)).as(query).isEqualTo("refused");
    }
  }

  @Test
  void refusesAListInWhichPostgresComparesTextAsChar() {
    database.executeSuccessfully(
        "CREATE TABLE u (c char(3) PRIMARY KEY); INSERT INTO u VALUES ('a')");
    String query = "SELECT count(*) FROM u WHERE ";
    for (String condition :
        List.of(
            "c IN ($1, 'b'::text)",
            "c IN ($1, 'b')",
            "c BETWEEN 'a ' AND $1",
            "(c, 1) IN (('a ', 1), ($1, 1))",
            "c IN (VALUES ($1::varchar), ('b'))",
            "c IN (SELECT $1::varchar UNION ALL SELECT 'b')")) {
      assertThat(runWithParameter(query + condition, 25, "a ")).as(condition).isEqualTo("refused");
    }
    for (String condition :
        List.of(
            "c BETWEEN $1 AND 'b'::text",
            "c IN (SELECT $1 FROM u)",
            "'a ' IN (c, CAST(c || $1 AS varchar))")) {
      assertThat(runWithParameter(query + condition, 0, "a ")).as(condition).endsWith("refused");
    }
    for (String condition :
        List.of("c NOT IN ($1)", "c BETWEEN ''::text AND $1", "c NOT IN (VALUES ($1), ('b'))")) {
      assertThat(runWithParameter(query + condition, 25, "a ")).as(condition).contains("| 1 |");
    }
  }

  /** The counts are those of PostgreSQL 15. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          c IN ('a '::varchar, 'z') AND $1 <> ''                 | 0    | 2
          c = (SELECT $1)                                        | 0    | 0
          CASE $1 WHEN c THEN true END                           | 0    | 0
          v = $1 AND c = $1                                      | 0    | 0
          v BETWEEN $1 AND 'z' AND c = $1                        | 0    | 0
          v IN (SELECT lower(w.v) FROM u z LEFT JOIN u w ON w.v IN (z.c, z.c)) AND $1 <> '' | 0 | 3
          c = $1 AND v = $1                                      | 0    | 2
          c IN ($1, 'z', NULL)                                   | 0    | 2
          c IN ($1, 'z')                                         | 1043 | 2
          c BETWEEN $1 AND 'a '                                  | 1043 | 2
          $1 BETWEEN c AND c                                     | 0    | 2
          $1 IN (c, c)                                           | 1043 | 2
          $1 BETWEEN 'a ' AND c                                  | 0    | refused
          v IN ((SELECT min(c) FROM u), $1::char(2))             | 0    | refused
          EXISTS (SELECT $1 FROM u w WHERE w.c IN (u.x, u.x))    | 25   | refused
          """)
  void comparesCharAsPostgresDoesOrRefuses(String condition, int oid, String expected) {
    database.executeSuccessfully(
        "CREATE TABLE u (v varchar(3) PRIMARY KEY, c char(3), x text);"
            + "INSERT INTO u VALUES ('a ', 'a', 'a '), ('a', 'a ', 'a'), ('b', 'b', 'b')");
    assertThat(runWithParameter("SELECT count(*) FROM u WHERE " + condition, oid, "a "))
        .endsWith(expected.equals("refused") ? expected : "| " + expected + " | SELECT 1");
  }

  private String runWithBpchar(String sql) {
    return run(
        bind(
            new Statement(sql, List.of(1042)), false, false, "a ".getBytes(StandardCharsets.UTF_8)),
        new Operation.Execute("", 0));
  }

  @Test
  void servesOthersDuringExponentialPlanningAndInterruptsIt() {
    String nested = "SELECT * FROM " + "(SELECT * FROM ".repeat(40) + "t" + ") s".repeat(40);
    String chained =
        IntStream.range(0, 40)
            .mapToObj(
                index ->
                    ", w%d AS (SELECT * FROM (SELECT * FROM w%d) s)".formatted(index + 1, index))
            .collect(Collectors.joining("", "WITH w0 AS (" + nested + ")", " SELECT * FROM w40"));
    for (String sql :
        List.of(nested, chained, "INSERT INTO t " + nested, "CREATE VIEW v AS " + nested)) {
      TestEngine.Client client = database.begin(false);
      CompletableFuture<Reply> reply = client.startRun(TestEngine.toQueries(sql), true);
      database.executeSuccessfully("UPDATE t SET n = 1");
      database.runOnLoop(client.transaction::cancel);
      assertThat(TestEngine.waitFor(reply).formatLastResult()).isEqualTo("ERROR 57014");
      assertThat(database.execute("SET statement_timeout = 50; " + sql)).isEqualTo("ERROR 57014");
    }
    assertThat(
            TestEngine.waitFor(
                database.callOnLoop(
                    () -> database.engine.analyze(database.sessionState, Statement.of(nested)))))
        .isEqualTo(Analysis.UNKNOWN);
  }

  @Test
  void limitsTheExpansionOfWithQueriesAndViews() {
    assertThat(database.execute(formatSelfJoinChain(10))).contains("| 1 |");
    assertThat(database.execute(formatSelfJoinChain(14))).isEqualTo("ERROR 54001");
    assertThat(database.execute(formatSelfJoinChain(40))).isEqualTo("ERROR 54001");
    database.executeSuccessfully("CREATE VIEW v AS " + formatSelfJoinChain(12));
    assertThat(database.execute("SELECT * FROM v")).contains("| 1 |");
    assertThat(database.execute("SELECT * FROM v a, v b")).isEqualTo("ERROR 54001");
  }

  private static String formatSelfJoinChain(int length) {
    return IntStream.range(0, length)
        .mapToObj(
            index -> ", w%d AS (SELECT a.n FROM w%d a, w%d b)".formatted(index + 1, index, index))
        .collect(Collectors.joining("", "WITH w0 AS (SELECT 1 AS n)", " SELECT * FROM w" + length));
  }

  @Test
  void refusesAnExponentialTranslation() {
    assertThat(
            database.execute("SELECT " + "mod(n, ".repeat(12) + "1.5" + ")".repeat(12) + " FROM t"))
        .isEqualTo("refused");
    assertThat(database.execute("SELECT " + "avg((SELECT ".repeat(40) + "1" + "))".repeat(40)))
        .isEqualTo("refused");
  }

  @Test
  void interruptsTheWaitForASequenceValue() {
    database.executeSuccessfully("CREATE SEQUENCE s");
    TestEngine.Client cancelled = database.begin(false);
    cancelled.claimListener = callback -> cancelled.transaction.cancel();
    assertThat(cancelled.query("SELECT nextval('s')")).isEqualTo("ERROR 57014");
    TestEngine.Client timedOut = database.begin(false);
    timedOut.claimListener = callback -> {};
    assertThat(timedOut.query("SET statement_timeout = 50; SELECT nextval('s')"))
        .isEqualTo("ERROR 57014");
  }

  @Test
  void producesNoOutputWhilePaused() {
    TestEngine.Client client = database.begin(false);
    CompletableFuture<Void> paused = new CompletableFuture<>();
    client.outputListener = () -> client.transaction.setOutputPaused(paused.complete(null));
    CompletableFuture<Reply> reply =
        client.startRun(TestEngine.toQueries("SELECT * FROM generate_series(1, 50000)"), true);
    TestEngine.waitFor(paused);
    database.executeSuccessfully("SELECT pg_sleep(0.1)");
    assertThat(client.output.size()).isLessThan(2 * TransactionListener.OUTPUT_CHUNK_BYTES);
    database.runOnLoop(() -> client.transaction.setOutputPaused(false));
    assertThat(getRows(TestEngine.waitFor(reply).formatLastResult()))
        .isEqualTo(IntStream.rangeClosed(1, 50000).mapToObj(Integer::toString).toList());
  }

  @Test
  void servesOthersDuringALongStatementAndCancelsIt() {
    TestEngine.Client client = database.begin(false);
    CompletableFuture<Reply> reply =
        client.startRun(
            TestEngine.toQueries(
                "SELECT count(*) FROM generate_series(1, 99999) a, generate_series(1, 99999) b WHERE a + b = 0"),
            true);
    database.executeSuccessfully("UPDATE t SET n = 1; SELECT pg_sleep(0.1)");
    assertThat(reply).isNotDone();
    database.runOnLoop(client.transaction::cancel);
    assertThat(TestEngine.waitFor(reply).formatLastResult()).isEqualTo("ERROR 57014");
  }

  @Test
  void runsAStatementOnceWhenItMovesToAWorker() {
    assertThat(
            database.execute(
                "UPDATE t SET n = n + 1; INSERT INTO t SELECT i, 1 FROM generate_series(3, 50000) i"))
        .isEqualTo("INSERT 0 49998");
    assertThat(getRows(database.execute("SELECT sum(n) FROM t"))).containsExactly("50000");
  }

  @Test
  void refusesDeepNesting() {
    assertThat(database.execute("SELECT " + "(".repeat(5000) + "1" + ")".repeat(5000)))
        .isEqualTo("ERROR 54001");
  }

  @Test
  void copiesTextInAndCsvOut() {
    database.executeSuccessfully("CREATE TABLE u (a int, b text, c int DEFAULT 7)");
    assertThat(copyIn("COPY u (a, b) FROM STDIN", "1\ta\\tb\\\\\r\n2\t\\", "N\r\n3\t\r\n\\.\r\n"))
        .isEqualTo("COPY 3");
    assertThat(copyIn("COPY u FROM STDIN WITH (FORMAT csv, HEADER)", "a,b,c\n4,\"x,\"\"\ny\","))
        .isEqualTo("COPY 1");
    assertThat(copyIn("COPY u FROM STDIN", "5\tshort\n")).isEqualTo("ERROR 22P04");
    assertThat(database.execute("COPY u TO STDOUT CSV HEADER"))
        .isEqualTo(
            "<H> | a,b,c\\n | 1,a\tb\\,7\\n | 2,,7\\n | 3,\"\",7\\n | 4,\"x,\"\"\\ny\",\\n | <c> | COPY 4");
    assertThat(database.execute("COPY (SELECT b, NULL FROM u WHERE a = 1) TO STDOUT"))
        .isEqualTo("<H> | a\\tb\\\\\t\\N\\n | <c> | COPY 1");
    assertThat(database.execute("COPY u TO '/output'")).isEqualTo("refused");
  }

  @Test
  void rejectsCopyDataWithMixedLineEndings() {
    database.executeSuccessfully("CREATE TABLE u (a text)");
    for (String sql : List.of("COPY u FROM STDIN", "COPY u FROM STDIN CSV")) {
      for (String data :
          List.of(
              "a\nb\rc\n",
              "a\rb\nc\n",
              "a\r\nb\rc\r\n",
              "a\r\nb\nc\r\n",
              "a\nb\r\n",
              "a\rb\r\n",
              "a\n\\.\rb\n")) {
        assertThat(copyIn(sql, data)).as("%s: %s", sql, data).isEqualTo("ERROR 22P04");
      }
      for (String data : List.of("a\rb\r", "a\r\nb", "a\r\nb\r\n\\.\r\n")) {
        assertThat(copyIn(sql, data)).as("%s: %s", sql, data).isEqualTo("COPY 2");
      }
    }
    assertThat(copyIn("COPY u FROM STDIN", "a\nb\\\rc\n")).isEqualTo("COPY 2");
    assertThat(copyIn("COPY u FROM STDIN CSV", "a\n\"b\rc\"\n")).isEqualTo("COPY 2");
  }

  @Test
  void rejectsCopyEndMarkerInsideTextLine() {
    database.executeSuccessfully("CREATE TABLE u (a text)");
    assertThat(copyIn("COPY u FROM STDIN", "a\\.b\n")).isEqualTo("ERROR 22P04");
    assertThat(copyIn("COPY u FROM STDIN", "a\\\\.b\n")).isEqualTo("COPY 1");
    assertThat(copyIn("COPY u FROM STDIN CSV", "a\\.b\n")).isEqualTo("COPY 1");
  }

  private String copyIn(String sql, String... chunks) {
    TestEngine.Client client = database.begin(false);
    assertThat(client.query(sql)).isEqualTo("<G>");
    for (String chunk : chunks) {
      Reply reply =
          client.run(
              List.of(new Operation.CopyData(chunk.getBytes(StandardCharsets.UTF_8))), false);
      assertThat(reply.completion().outcome()).isInstanceOf(Outcome.CopyIn.class);
    }
    Reply reply = client.run(List.of(new Operation.CopyDone()), true);
    if (reply.completion().outcome() instanceof Outcome.Finished) {
      database.apply(reply.getWriteset());
    }
    return reply.formatLastResult();
  }

  private String run(Operation... operations) {
    return database.begin(false).run(List.of(operations), true).formatLastResult();
  }

  private static Operation bind(
      Statement statement, boolean hasBinaryValues, boolean hasBinaryResults, byte[]... values) {
    return new Operation.Bind(
        "",
        statement,
        new BindArguments(List.of(hasBinaryValues), List.of(values), List.of(hasBinaryResults))
            .encode());
  }
}
