package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.system.applications.RandomCachedReads.Protocol;
import io.lazyrep.system.applications.RandomCachedReads.Read;
import io.lazyrep.system.support.NodeMetrics;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Reads from cached rows give a plain server's replies. The result cache is off, so that a repeated
 * read is loaded without a write. {@code -Dlazyrep.seed_count} runs more seeds.
 */
class RowCacheDifferentialTest {
  private static final int MAX_WARM_UP_READS = 10_000;
  private static final int REFUSAL_READS = 60;
  private static final String CREATE_READER =
      "CREATE ROLE reader; GRANT reader TO " + TestCluster.USER;
  private static final String WRONG_ROWS = "(?s)but was:.*C SELECT";
  private static final String READ = "SELECT id, value FROM t WHERE grp = 1";

  /** Each pair changes a definition or a setting, and later restores it. */
  private static final List<List<String>> DISTURBANCES =
      List.of(
          List.of("SET DateStyle = 'German'", "SET DateStyle = 'ISO, DMY'"),
          List.of("SET TimeZone = 'Asia/Kolkata'", "SET TimeZone = 'UTC'"),
          List.of("SET client_encoding = 'WIN1252'", "SET client_encoding = 'UTF8'"),
          List.of("SET bytea_output = 'escape'", "SET extra_float_digits = -3"),
          List.of("ALTER TABLE items ADD extra integer DEFAULT 7", "ALTER TABLE items DROP extra"),
          List.of(
              "ALTER TABLE items ALTER code TYPE bigint",
              "ALTER TABLE items ALTER code TYPE smallint"),
          List.of("ALTER TABLE items RENAME note TO old", "ALTER TABLE items RENAME old TO note"),
          List.of("CREATE UNIQUE INDEX other ON items (id, grp, label)", "DROP INDEX other"),
          List.of(
              "CREATE TABLE saved AS TABLE items; TRUNCATE items",
              "INSERT INTO items TABLE saved ON CONFLICT DO NOTHING; DROP TABLE saved"));

  private static TestCluster sharedCluster;
  private static PlainPostgres reference;

  private final List<WireSessionPair> openSessions = new ArrayList<>();
  private TestCluster cluster = sharedCluster;

  @BeforeAll
  static void startServers() throws IOException, SQLException {
    sharedCluster = startCluster(createBuilder());
    reference =
        PlainPostgres.start(PostgresInstallation.locate(sharedCluster.getConfig()).binDirectory());
    reference.executeAsSuperuser(CREATE_READER);
  }

  @AfterAll
  static void stopServers() {
    sharedCluster.close();
    reference.close();
  }

  @AfterEach
  void closeSessions() throws IOException {
    for (WireSessionPair sessions : openSessions) {
      sessions.close();
    }
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("lazyrep.seed_count", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomReadsAndWritesMatchAPlainServer(long seed) throws IOException {
    runRandomHistory(seed);
  }

  @ParameterizedTest
  @EnumSource(names = {"KEEP_UNPATCHED_ROWS", "SKIP_CACHED_SCOPE_CHECK"})
  void theRandomHistoryCatchesAFault(InjectedFault fault) throws SQLException {
    try (TestCluster faulty = startCluster(createBuilder().injectFault(fault))) {
      cluster = faulty;
      assertThatThrownBy(
              () -> {
                for (long seed = 1; seed <= 20; seed++) {
                  runRandomHistory(seed);
                }
              })
          .hasMessageFindingMatch(WRONG_ROWS);
    }
  }

  /** Continues until the cache has answered many reads, however long its loads take. */
  private void runRandomHistory(long seed) throws IOException {
    RandomCachedReads random = new RandomCachedReads(seed);
    WireSessionPair sessions = createSchema();
    sessions.run(RandomCachedReads.listSchemaStatements().toArray(String[]::new));
    for (int count = 0; count < 60; count++) {
      sessions.run(random.drawInsertion());
    }
    long initialHitCount = countHits();
    for (int phase = 0; phase < 4 || countHits() < initialHitCount + 1000; phase++) {
      assertThat(phase).as("phases until 1,000 hits").isLessThan(100);
      List<Read> reads = new ArrayList<>();
      for (int count = 0; count < 4; count++) {
        reads.add(random.drawRead());
        if (reads.get(count).protocol() == Protocol.PREPARED) {
          sessions.compare(RandomCachedReads.createParse(reads.get(count)));
        }
      }
      runRandomSteps(random, sessions, reads, 900);
      List<String> disturbance = random.draw(DISTURBANCES);
      sessions.run(disturbance.get(0));
      // An invalid value and a changed result type are reported in another order.
      random.setDrawsInvalidValues(false);
      runRandomSteps(random, sessions, reads, 250);
      sessions.run(disturbance.get(1));
      random.setDrawsInvalidValues(true);
      runRandomSteps(random, sessions, reads, 20);
    }
  }

  private static void runRandomSteps(
      RandomCachedReads random, WireSessionPair sessions, List<Read> reads, int stepCount)
      throws IOException {
    for (int step = 0; step < stepCount; step++) {
      if (random.drawIndex(10) > 0) {
        Read read = random.draw(reads);
        sessions.compare(read.hasTotalOrder(), random.drawExecution(read));
      } else if (sessions.run(random.drawWrite()).contains("Z E")) {
        sessions.run("ROLLBACK");
      }
    }
  }

  /** After {@code change}, the cache may answer again only what is still exact. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          REVOKE SELECT ON t FROM reader | UPDATE t SET value = 'c'
          REVOKE SELECT ON t FROM reader; GRANT SELECT (grp, id) ON t TO reader | DELETE FROM t
          REVOKE USAGE ON SCHEMA shop FROM reader | DELETE FROM t WHERE id = 1
          ALTER TABLE t ENABLE ROW LEVEL SECURITY | INSERT INTO t VALUES (1, 3, 'c')
          ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (id = 2) \
            | UPDATE t SET value = 'c'
          CREATE TABLE child () INHERITS (t); INSERT INTO child VALUES (1, 1, 'child') \
            | DELETE FROM ONLY t WHERE id = 1
          CREATE TABLE child (LIKE t); INSERT INTO child VALUES (1, 1, 'child'); \
            ALTER TABLE child INHERIT t | UPDATE ONLY t SET value = 'c'
          ALTER TABLE t RENAME TO base; CREATE VIEW t AS SELECT * FROM base WHERE value <> 'c'; \
            GRANT SELECT ON t TO reader | UPDATE base SET value = 'c' WHERE id = 1
          ALTER TABLE t DROP value, ADD input text, \
            ADD value text GENERATED ALWAYS AS (upper(input)) STORED | UPDATE t SET input = 'c'
          ALTER TABLE t DROP value, ADD value text DEFAULT 'new' | UPDATE t SET value = 'c'
          ALTER TABLE t ALTER value TYPE char(3) | UPDATE t SET value = 'c'
          ALTER TABLE t DROP CONSTRAINT t_pkey | INSERT INTO t VALUES (1, 1, 'a')
          TRUNCATE t | INSERT INTO t VALUES (1, 3, 'c')
          INSERT INTO t SELECT 1, n, 'c' FROM generate_series(3, 510) n \
            | INSERT INTO t SELECT 1, n, 'd' FROM generate_series(511, 520) n
          INSERT INTO t SELECT n % 3, n, 'c' FROM generate_series(3, 600) n \
            | DELETE FROM t WHERE id > 1
          UPDATE t SET value = 'c'; INSERT INTO t SELECT 7, n, repeat('d', 200) \
            FROM generate_series(1, 40000) n; INSERT INTO t VALUES (8, 1, 'e') \
            | UPDATE t SET value = repeat('f', 200)
          """)
  void aChangeOfPrivilegesOrDefinitionsTakesEffect(String change, String write) throws IOException {
    WireSessionPair owner = createSmallTable();
    WireSessionPair reader = openSessions();
    reader.run("SET ROLE reader");
    readUntilHit(reader, READ);
    owner.run(change);
    // The owner reads other rows than the reader can, and may load them.
    for (String statement : List.of("", write)) {
      owner.run(statement);
      for (int count = 0; count < REFUSAL_READS; count++) {
        reader.compare(false, WireSession.query(READ));
        owner.compare(false, WireSession.query(READ));
      }
    }
  }

  @Test
  void aSwapOfSchemasReplacesTheRows() throws IOException {
    WireSessionPair sessions = createSmallTable();
    sessions.run(
        "CREATE SCHEMA other",
        "CREATE TABLE other.t (LIKE t INCLUDING ALL)",
        "INSERT INTO other.t VALUES (1, 5, 'other')");
    readUntilHit(sessions, READ);
    sessions.run(
        "ALTER SCHEMA shop RENAME TO swap; ALTER SCHEMA other RENAME TO shop;"
            + " ALTER SCHEMA swap RENAME TO other");
    readUntilHit(sessions, READ);
  }

  @Test
  void aRoleWithColumnPrivilegesGetsOnlyItsColumns() throws IOException {
    WireSessionPair owner = createSmallTable();
    owner.run("REVOKE SELECT ON t FROM reader", "GRANT SELECT (grp, id) ON t TO reader");
    readUntilHit(owner, READ);
    WireSessionPair reader = openSessions();
    reader.run("SET ROLE reader");
    readUntilHit(reader, "SELECT id FROM t WHERE grp = 1");
    for (int count = 0; count < REFUSAL_READS; count++) {
      assertThat(reader.run(READ)).contains("E 42501");
      assertThat(reader.run("SELECT id FROM t WHERE grp = 1 AND value = 'a'")).contains("E 42501");
    }
  }

  @Test
  void statementsThatOnlyResembleSimpleOnesMatch() throws IOException {
    WireSessionPair sessions = createSmallTable();
    // A statement has one char for each byte. The bytes of one name are the characters of another.
    sessions.run(
        "CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
        "ALTER TABLE t ADD \"all\" integer DEFAULT 1, ADD \"true\" boolean DEFAULT false,"
            + " ADD \"null\" integer DEFAULT 1, ADD \"\u00c3\u00a9\" integer DEFAULT 1,"
            + " ADD \"\u00c3\u0083\u00c2\u00a9\" integer DEFAULT 2, ADD name text COLLATE folded DEFAULT 'A',"
            + " ADD padded char(3) DEFAULT 'a', ADD rank integer",
        "UPDATE t SET rank = -id",
        "CREATE OPERATOR shop.<> (leftarg = integer, rightarg = integer, function = int4eq)",
        "SET search_path = 'shop', 'pg_catalog'");
    readUntilHit(sessions, READ);
    Stream<String> queries =
        Stream.of(
            "SELECT all FROM t WHERE grp = 1",
            "SELECT true, null FROM t WHERE grp = 1",
            "SELECT t FROM t WHERE grp = 1 ORDER BY id",
            "SELECT \"\u00c3\u00a9\" FROM t WHERE grp = 1",
            "SELECT id FROM t WHERE grp = 1 AND name = 'a' ORDER BY id",
            "SELECT id FROM t WHERE grp = 1 AND padded = 'a' ORDER BY id",
            "SELECT id FROM t WHERE grp = 1 AND id <> 1",
            "SELECT rank AS id FROM t WHERE grp = 1 ORDER BY id",
            "SELECT id FROM t WHERE grp = 1 AND id < 1.5",
            "SELECT id FROM t WHERE grp = 1 AND value = E'\\141'");
    assertAll(
        queries.map(
            query ->
                () -> {
                  for (int count = 0; count < REFUSAL_READS; count++) {
                    assertThat(sessions.run(query)).anyMatch(reply -> reply.startsWith("D"));
                  }
                }));
  }

  @Test
  void writesKeepTheRowsCachedForOtherStatements() throws IOException {
    WireSessionPair sessions = createSmallTable();
    String pointRead = "SELECT value FROM t WHERE grp = 1 AND id = 2";
    readUntilHit(sessions, READ);
    readUntilHit(sessions, pointRead);
    long initialHitCount = countHits();
    for (int id = 3; id < 23; id++) {
      sessions.run(
          "INSERT INTO t VALUES (1, " + id + ", 'new')",
          "UPDATE t SET value = '" + id + "' WHERE id = 2",
          pointRead,
          "SELECT value FROM t WHERE grp = 1 AND id = " + id);
      sessions.compare(false, WireSession.query(READ));
    }
    assertThat(countHits()).isEqualTo(initialHitCount + 60);
  }

  private void readUntilHit(WireSessionPair sessions, String query) throws IOException {
    long initialHitCount = countHits();
    for (int count = 0; count % 10 != 0 || countHits() == initialHitCount; count++) {
      assertThat(count).as("reads until a hit").isLessThan(MAX_WARM_UP_READS);
      sessions.compare(false, WireSession.query(query));
    }
  }

  private WireSessionPair createSmallTable() throws IOException {
    WireSessionPair sessions = createSchema();
    sessions.run(
        "CREATE TABLE t (grp integer, id integer, value text, PRIMARY KEY (grp, id))",
        "INSERT INTO t VALUES (1, 1, 'a'), (1, 2, 'b'), (2, 1, 'x')",
        "GRANT USAGE ON SCHEMA shop TO reader",
        "GRANT SELECT ON t TO reader");
    return sessions;
  }

  private WireSessionPair createSchema() throws IOException {
    WireSessionPair sessions = openSessions();
    sessions.run("DROP SCHEMA IF EXISTS shop, other CASCADE", "CREATE SCHEMA shop");
    return sessions;
  }

  private WireSessionPair openSessions() throws IOException {
    WireSessionPair sessions = new WireSessionPair(reference, cluster);
    openSessions.add(sessions);
    sessions.run(
        "SET search_path = shop", "SET TimeZone = 'UTC'", "SET client_min_messages = error");
    return sessions;
  }

  private long countHits() {
    return NodeMetrics.readCounter(cluster, "dispatcher-1", "dispatcher_row_cache_hits");
  }

  private static TestCluster startCluster(TestCluster.Builder builder) throws SQLException {
    TestCluster started = builder.start();
    try {
      started.execute(CREATE_READER);
      return started;
    } catch (SQLException failure) {
      started.close();
      throw failure;
    }
  }

  private static TestCluster.Builder createBuilder() {
    return TestCluster.builder(EngineKind.POSTGRES)
        .certifiers(1)
        .dispatchers(1)
        .set("dispatcher.result_cache_mb", 0);
  }
}
