package io.lazyrep.system.replication;

import static io.lazyrep.system.support.Sql.assertFails;
import static io.lazyrep.system.support.Sql.execute;
import static io.lazyrep.system.support.Sql.queryColumn;
import static io.lazyrep.system.support.Sql.queryValue;
import static io.lazyrep.system.support.Sql.startStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.LockWaits;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Effects that row images and a local rollback can miss, with a session on each of two replicas.
 */
class PostgresCornerCasesTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.replicas(2).dispatchers(2));

  private TestCluster cluster;
  private Connection first;
  private Connection second;

  @BeforeEach
  void connect() throws Exception {
    cluster = CLUSTERS.get(EngineKind.POSTGRES);
    first = connectTo("replica-1");
    second = connectTo("replica-2");
  }

  @AfterEach
  void compareReplicas() throws Exception {
    first.close();
    second.close();
    cluster.assertReplicasIdentical();
  }

  @Test
  void runsMaintenanceOnEveryReplica() throws SQLException {
    execute(
        first,
        "CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept VALUES (2), (1); CREATE FUNCTION set_memory() RETURNS void LANGUAGE sql AS 'SET work_mem = 5000'");
    String indexFile = "SELECT pg_relation_filenode('kept_pkey')";
    try (Connection any = connectTo("")) {
      execute(any, "CLUSTER kept USING kept_pkey");
      assertOnBothReplicas("SELECT id FROM kept ORDER BY ctid", "1", "2");
      List<String> oldFiles = List.of(queryValue(first, indexFile), queryValue(second, indexFile));
      execute(any, "REINDEX TABLE CONCURRENTLY kept");
      assertThat(queryValue(first, indexFile)).isNotEqualTo(oldFiles.get(0));
      assertThat(queryValue(second, indexFile)).isNotEqualTo(oldFiles.get(1));
      execute(any, "INSERT INTO kept VALUES (3)");
      execute(any, "VACUUM kept");
      assertOnBothReplicas("SELECT reltuples FROM pg_class WHERE relname = 'kept'", "3");
      execute(any, "INSERT INTO kept VALUES (4); ANALYZE kept");
    }

    assertOnBothReplicas(
        "SELECT histogram_bounds FROM pg_stats WHERE tablename = 'kept'", "{1,2,3,4}");
  }

  @Test
  void ddlAfterAConcurrentRewriteGetsARetryableError() throws SQLException {
    execute(first, "CREATE TABLE rewritten (id int); CREATE INDEX rewritten_id ON rewritten (id)");
    try (Connection administrator = connectTo("replica-1")) {
      for (String statement :
          List.of(
              "TRUNCATE rewritten",
              "ALTER TABLE rewritten ADD draw float DEFAULT random()",
              "GRANT SELECT ON rewritten TO PUBLIC",
              "DROP INDEX rewritten_id",
              "DROP TABLE rewritten")) {
        // The call of now() keeps the transaction from moving to a newer snapshot.
        execute(first, "BEGIN; SELECT now()");
        execute(administrator, "VACUUM FULL rewritten");
        assertFails(first, statement + "; COMMIT", "40001");
        execute(first, "ROLLBACK");
        execute(first, statement);
      }
    }
  }

  @Test
  void logsTheIndexThatClusterNames() throws SQLException {
    execute(
        first,
        """
        CREATE TABLE ordered (id int PRIMARY KEY); CREATE INDEX "by $$" ON ordered (id DESC);
        CREATE TABLE ordered_root (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE ordered_leaf PARTITION OF ordered_root DEFAULT""");
    String query =
        "SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indisclustered AND indrelid = 'ordered'::regclass";
    execute(first, "CLUSTER (VERBOSE false) public.ordered USING \"by $$\"");
    assertOnBothReplicas(query, "by $$");
    execute(
        first,
        "BEGIN; INSERT INTO ordered VALUES (1); CLUSTER ordered_pkey ON ordered; INSERT INTO ordered VALUES (2); COMMIT");
    assertOnBothReplicas(query, "ordered_pkey");
    execute(first, "BEGIN; SAVEPOINT s; CLUSTER ordered USING \"by $$\"; ROLLBACK");
    assertOnBothReplicas(query, "ordered_pkey");
    assertOnBothReplicas("SELECT id FROM ordered ORDER BY id", "1", "2");
    execute(first, "CLUSTER ordered_root USING ordered_root_pkey");
    execute(first, "CREATE TEMP TABLE ordered_copy (id int PRIMARY KEY)");
    execute(first, "CLUSTER ordered_copy USING ordered_copy_pkey");
    execute(first, "CLUSTER ordered_copy");
  }

  @Test
  void logsTheIndexesThatClusterChoosesForPartitions() throws SQLException {
    execute(
        first,
        """
        CREATE TABLE halls (id int PRIMARY KEY, seat int) PARTITION BY LIST (id);
        CREATE INDEX halls_by_seat ON halls (seat);
        CREATE TABLE "halls 1" PARTITION OF halls FOR VALUES IN (1);
        CREATE TABLE halls_rest PARTITION OF halls DEFAULT PARTITION BY LIST (id);
        CREATE SCHEMA annex; CREATE TABLE annex.halls_2 PARTITION OF halls_rest DEFAULT""");
    String query =
        "SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indisclustered AND relname LIKE 'halls%' ORDER BY 1";
    execute(first, "CLUSTER halls USING halls_pkey");
    assertOnBothReplicas(query, "halls 1_pkey", "halls_2_pkey");
    execute(first, "CLUSTER halls USING halls_by_seat");
    assertOnBothReplicas(query, "halls 1_seat_idx", "halls_2_seat_idx");
    execute(first, "SET default_transaction_read_only = on");
    execute(first, "CLUSTER halls USING halls_by_seat");
    Sql.assertFails(first, "CLUSTER halls USING halls_pkey", "0A000");
    assertOnBothReplicas(query, "halls 1_seat_idx", "halls_2_seat_idx");
  }

  @Test
  void refusesAClusteredIndexThatTheLogWouldLack() throws SQLException {
    execute(
        first,
        "CREATE TABLE \"Ranked\" (id int CONSTRAINT upward PRIMARY KEY); CREATE INDEX downward ON \"Ranked\" (id DESC)");
    execute(first, "CLUSTER \"Ranked\" USING upward");
    execute(first, "SET default_transaction_read_only = on");
    execute(first, "CLUSTER \"Ranked\" USING upward");
    Sql.assertFails(first, "CLUSTER public.\"Ranked\" USING Downward", "0A000");
    Sql.assertFails(first, "SELECT 1; CLUSTER downward ON \"Ranked\"", "0A000");
    Sql.assertFails(first, "CLUSTER \"Ranked\" USING missing", "42704");
    assertOnBothReplicas(
        "SELECT indexrelid::regclass FROM pg_index WHERE indisclustered AND indrelid = '\"Ranked\"'::regclass",
        "upward");
  }

  @Test
  void refusesWritesWhileAUniqueIndexIsInvalid() throws SQLException {
    execute(
        first,
        """
        CREATE TABLE codes (id int PRIMARY KEY); INSERT INTO codes VALUES (1), (2);
        CREATE FUNCTION count_codes(int) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT $1 * count(*) FROM public.codes';
        CREATE TABLE coded (id int); CREATE UNIQUE INDEX ON coded (count_codes(id));
        INSERT INTO coded VALUES (1)""");
    // The key is 2 * 2 on the origin, and the existing 2 on replicas, which apply the deletion
    // first.
    execute(
        first,
        "UPDATE codes SET id = id; INSERT INTO coded VALUES (2); DELETE FROM codes WHERE id = 2");
    assertOnBothReplicas("SELECT count(*) FROM coded", "2");
    assertFails(second, "INSERT INTO coded VALUES (1)", "0A000");
    execute(second, "REINDEX TABLE coded");
    assertFails(second, "INSERT INTO coded VALUES (1)", "23505");
    execute(first, "DROP TABLE coded");
  }

  @Test
  void certifiesOnlyTheRowThatAnUpsertSkipsInALargeTable() throws SQLException {
    execute(first, "CREATE TABLE prices (id serial PRIMARY KEY, code int UNIQUE, note text)");
    execute(
        first,
        "INSERT INTO prices (code, note) SELECT n, repeat('x', 1500) FROM generate_series(1, 14000) n");
    // The repetitions run analyzed and prepared.
    for (String upsert :
        List.of(
            "INSERT INTO prices (code) VALUES (1) ON CONFLICT (code) DO UPDATE SET note = '' WHERE prices.code <> excluded.code",
            "WITH u AS (INSERT INTO public.prices AS \"P\" (code) VALUES (1) ON CONFLICT (code) DO UPDATE SET note = (SELECT '' WHERE true) WHERE NULL -- skipped\n RETURNING id) TABLE u")) {
      for (int round = 0; round < 3; round++) {
        execute(first, "BEGIN; " + upsert);
        execute(second, "UPDATE prices SET note = note WHERE code = 2");
        execute(first, "COMMIT");
        LockWaits.assertExcluded(
            cluster,
            first,
            "BEGIN; " + upsert,
            second,
            "UPDATE prices SET note = note WHERE code = 1");
      }
    }
    execute(first, "DROP TABLE prices");
  }

  @Test
  void certifiesTheRowThatAnUpsertSkipsInAPartitionOrThroughAView() throws SQLException {
    execute(
        first,
        """
        CREATE TABLE stock (id int PRIMARY KEY, total int) PARTITION BY RANGE (id);
        CREATE TABLE stock_all PARTITION OF stock DEFAULT;
        CREATE VIEW stock_view AS TABLE stock; INSERT INTO stock VALUES (1, 0)""");
    for (String target : List.of("stock", "stock_view", "stock_view")) {
      String upsert =
          "INSERT INTO "
              + target
              + " AS s VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET total = s.total + 1 WHERE ";
      LockWaits.assertExcluded(
          cluster, first, "BEGIN; " + upsert + "s.total < 0", second, upsert + "s.total >= 0");
    }
    assertOnBothReplicas("SELECT total FROM stock", "3");
  }

  @Test
  void deliversTheErrorOfAStatementThatIsStillBeingSent() {
    assertThatThrownBy(() -> execute(first, "SELECT '" + "x".repeat(65 << 20) + "'"))
        .isInstanceOfSatisfying(
            SQLException.class,
            exception -> assertThat(exception.getSQLState()).isEqualTo("54000"));
  }

  @Test
  void keepsCurrvalWithItsSequence() throws SQLException {
    execute(first, "CREATE SEQUENCE original START 7; SELECT nextval('original')");
    execute(second, "ALTER SEQUENCE original RENAME TO renamed; CREATE SEQUENCE original");
    execute(first, "SET lazyrep.replica = 'replica-2'");
    assertThat(queryValue(first, "SELECT currval('renamed')")).isEqualTo("7");
    assertFails(first, "SELECT currval('original')", "55000");
    assertThat(queryValue(first, "SELECT nextval('renamed')")).isEqualTo("8");
    execute(second, "ALTER SEQUENCE renamed RESTART 100");
    assertThat(queryValue(first, "SELECT currval('renamed')")).isEqualTo("8");
  }

  @Test
  void appliesRowsThatAFalselyImmutableFunctionRejects() throws SQLException {
    execute(
        first,
        """
        CREATE TABLE allowed (id int); INSERT INTO allowed VALUES (1), (2);
        CREATE FUNCTION require_allowed(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
          RETURN $1 / (SELECT count(*) FROM allowed WHERE id = $1); END $$;
        CREATE DOMAIN allowed_id AS int CHECK (require_allowed(VALUE) > 0);
        CREATE TABLE with_domain (id allowed_id);
        CREATE TABLE with_index (id int);
        CREATE INDEX with_index_index ON with_index (require_allowed(id))""");
    String isValid = "SELECT indisvalid FROM pg_index WHERE indrelid = 'with_index'::regclass";
    execute(first, "INSERT INTO with_index VALUES (2)");
    assertOnBothReplicas(isValid, "t");
    // Replicas apply the tables in the order of their first write, so the deletion comes first.
    execute(
        first,
        "UPDATE allowed SET id = id; INSERT INTO with_domain VALUES (1); INSERT INTO with_index VALUES (1); DELETE FROM allowed WHERE id = 1");
    // The origin can commit in place, without the applier.
    boolean isFirstOrigin = queryValue(first, "SHOW lazyrep.last_replica").equals("replica-1");
    assertOnBothReplicas("SELECT count(*) FROM with_domain, with_index", "2");
    assertThat(queryValue(isFirstOrigin ? second : first, isValid)).isEqualTo("f");
    assertFails(second, "INSERT INTO with_domain VALUES (1)", "22012");
    execute(first, "DROP TABLE with_domain, with_index");
  }

  @Test
  void storesTheOriginsValueOfAGeneratedColumnWithAUserFunction() throws SQLException {
    execute(
        first,
        """
        CREATE FUNCTION add_noise(int) RETURNS float8 IMMUTABLE LANGUAGE sql AS 'SELECT $1 + random()';
        CREATE TABLE noisy (id int PRIMARY KEY, n int, value float8 GENERATED ALWAYS AS (add_noise(n)) STORED)""");
    assertOnBothReplicas(
        "SELECT value FROM noisy",
        queryValue(first, "INSERT INTO noisy VALUES (1, 1) RETURNING value"));
    assertOnBothReplicas(
        "SELECT value FROM noisy", queryValue(second, "UPDATE noisy SET n = 2 RETURNING value"));
    assertFails(second, "UPDATE noisy SET value = 0", "428C9");
  }

  @Test
  void endsOnlyTheSessionWhoseTemporaryViewBlocksADrop() throws SQLException {
    execute(first, "CREATE TABLE viewed (id int)");
    boolean isFirstHome = queryValue(first, "SHOW lazyrep.last_replica").equals("replica-1");
    String otherId = isFirstHome ? "replica-2" : "replica-1";
    try (Connection owner = connectTo(otherId);
        Connection bystander = connectTo(otherId)) {
      // Plain DDL would run at home, where the view prevents the drop as on one server.
      execute(owner, "DO $$BEGIN CREATE TEMP VIEW dependent AS TABLE viewed; END$$");
      execute(bystander, "DO $$BEGIN CREATE TEMP TABLE unrelated AS SELECT 1; END$$");
      execute(first, "DROP TABLE viewed");
      assertThat(queryValue(bystander, "TABLE unrelated")).isEqualTo("1");
      assertFails(bystander, "TABLE viewed", "42P01");
      assertFails(owner, "TABLE dependent", "40001");
    }
  }

  @Test
  void keepsASessionThatDropsItsLastTemporaryTableWhileItWrites() throws SQLException {
    execute(first, "CREATE TABLE loaded (id int)");
    execute(first, "CREATE TEMP TABLE staged AS SELECT 1");
    execute(first, "INSERT INTO loaded TABLE staged; DROP TABLE staged");
    assertOnBothReplicas("TABLE loaded", "1");
  }

  @Test
  void numbersIdentityRowsWhoseExpressionsInsertOtherRows() throws SQLException {
    execute(
        first,
        """
        CREATE TABLE nodes (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, parent int);
        CREATE FUNCTION add_node() RETURNS int LANGUAGE sql AS 'INSERT INTO nodes DEFAULT VALUES RETURNING id'""");
    execute(first, "BEGIN; INSERT INTO nodes (parent) VALUES (0), (0), (0); ROLLBACK");
    execute(second, "INSERT INTO nodes (parent) VALUES (add_node())");
    execute(second, "BEGIN; INSERT INTO nodes (parent) VALUES (0), (0), (0); ROLLBACK");
    execute(
        first,
        "WITH a AS (INSERT INTO nodes DEFAULT VALUES RETURNING id) INSERT INTO nodes (parent) VALUES ((TABLE a))");
    assertOnBothReplicas("SELECT id FROM nodes ORDER BY id", "4", "5", "9", "10");
  }

  @Test
  void routesRowsByAnIdentityColumn() throws SQLException {
    execute(
        first,
        """
        CREATE TABLE hashed (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int) PARTITION BY HASH (id);
        CREATE TABLE hashed_0 PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE hashed_1 PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        CREATE TABLE ranged (id int GENERATED ALWAYS AS IDENTITY, n int) PARTITION BY RANGE (id);
        CREATE TABLE ranged_0 PARTITION OF ranged FOR VALUES FROM (1) TO (3);
        CREATE TABLE ranged_1 PARTITION OF ranged DEFAULT""");
    execute(
        first,
        "BEGIN; INSERT INTO hashed (n) VALUES (0); INSERT INTO ranged (n) VALUES (0), (0); ROLLBACK");
    execute(second, "INSERT INTO hashed (n) SELECT generate_series(1, 20)");
    // The first attempt is routed to ranged_0, and the dispatcher retries its 40001.
    execute(second, "INSERT INTO ranged (n) VALUES (1)");
    assertOnBothReplicas("SELECT count(*) FROM hashed WHERE id > 1", "20");
    assertOnBothReplicas("SELECT count(*) FROM ranged_0", "0");
    assertOnBothReplicas("SELECT n FROM ranged_1", "1");
  }

  @Test
  void claimsDifferentRowsOfALargeQueueWithoutAConflict() throws SQLException {
    execute(first, "CREATE TABLE jobs (id int PRIMARY KEY, state text, payload text)");
    execute(
        first,
        "INSERT INTO jobs SELECT n, 'new', repeat('x', 1500) FROM generate_series(1, 14000) n");
    execute(
        first,
        "BEGIN; UPDATE jobs SET state = 'taken' WHERE id IN (SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) RETURNING id");
    execute(
        second,
        "WITH job AS (SELECT id FROM jobs ORDER BY id DESC LIMIT 1 FOR UPDATE) DELETE FROM jobs j USING job WHERE j.id = job.id");
    execute(first, "COMMIT");
    assertOnBothReplicas("SELECT count(*) FROM jobs WHERE state = 'new'", "13997");
    // The aggregate reads, and so locks, a row that stays unwritten.
    LockWaits.assertExcluded(
        cluster,
        first,
        "BEGIN; UPDATE jobs SET state = 'done' WHERE id = (SELECT min(id) FROM (SELECT id FROM jobs WHERE id < 3 FOR UPDATE) locked)",
        second,
        "DELETE FROM jobs WHERE id = 2");
    // The subquery locks row 3 before it reaches row 4, the only one that the outer condition
    // accepts.
    LockWaits.assertExcluded(
        cluster,
        first,
        "BEGIN; UPDATE jobs SET state = 'done' WHERE id IN (SELECT id FROM jobs WHERE id > 2 ORDER BY id LIMIT 2 FOR UPDATE) AND id = 4",
        second,
        "DELETE FROM jobs WHERE id = 3");
  }

  @Test
  void certifiesTheRowLocksOfDynamicSql() throws SQLException {
    execute(
        first,
        """
        CREATE TABLE doctors (id int PRIMARY KEY); INSERT INTO doctors VALUES (1), (2);
        CREATE TABLE shifts (doctor int REFERENCES doctors);
        CREATE FUNCTION lock_doctors(clause text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          EXECUTE 'SELECT FROM doctors ' || clause; END $$""");
    LockWaits.assertExcluded(
        cluster,
        first,
        "BEGIN; SELECT lock_doctors('FOR UPDATE')",
        second,
        "DELETE FROM doctors WHERE id = 1");
    execute(
        first,
        """
        CREATE OR REPLACE FUNCTION lock_doctors(clause text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          EXECUTE 'SELECT FROM doctors FOR ' || clause; END $$""");
    LockWaits.assertExcluded(
        cluster,
        first,
        "BEGIN; SELECT lock_doctors('UPDATE')",
        second,
        "DELETE FROM doctors WHERE id = 2");
    execute(first, "DROP FUNCTION lock_doctors");
  }

  @Test
  void createsARoleAndASequenceInOneTransaction() throws SQLException {
    execute(first, "CREATE ROLE reader; CREATE SEQUENCE granted; GRANT USAGE ON granted TO reader");
    assertThat(queryValue(second, "SELECT nextval('granted')")).isEqualTo("1");
  }

  @Test
  void runsNothingOfAQueryMessageWithASyntaxError() throws SQLException {
    execute(first, "CREATE TABLE scripted (id int)");
    assertFails(
        first, "BEGIN; INSERT INTO scripted VALUES (1); COMMIT; SELECT FROM WHERE", "42601");
    assertFails(
        first, "BEGIN; INSERT INTO scripted VALUES (2); SELECT FROM WHERE; COMMIT", "42601");
    assertFails(
        first,
        "BEGIN; INSERT INTO scripted VALUES (3); COMMIT; INSERT INTO scripted VALUES (4, 4)",
        "42601");
    assertFails(first, "SELECT $1", "42P02");
    assertOnBothReplicas("TABLE scripted", "3");
  }

  @Test
  void fetchesFromABinaryCursorInBinaryFormat() throws SQLException {
    execute(first, "BEGIN; DECLARE c BINARY CURSOR FOR SELECT 258");
    assertThat(queryColumn(first, "SELECT name FROM pg_cursors")).containsExactly("c");
    try (Statement statement = first.createStatement();
        ResultSet rows = statement.executeQuery("FETCH ALL FROM c")) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getBytes(1)).containsExactly(0, 0, 1, 2);
    }
    execute(first, "ROLLBACK; BEGIN; DECLARE c CURSOR FOR SELECT 258");
    try (Statement statement = first.createStatement();
        ResultSet rows = statement.executeQuery("FETCH c")) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getBytes(1)).containsExactly('2', '5', '8');
    }
  }

  @Test
  void keepsASettingThatAnUpdateOfPgSettingsAssigns() throws SQLException {
    execute(first, "UPDATE pg_settings SET setting = '5000' WHERE name = 'work_mem'");
    assertThat(queryValue(first, "SHOW work_mem")).isEqualTo("5000kB");
  }

  @Test
  void abortsOnlyTheOlderReadersOfATruncatedTable() throws SQLException {
    execute(
        first,
        "CREATE FUNCTION select_public_schema() RETURNS text LANGUAGE sql AS $$ SELECT set_config('search_path', 'public', false) $$");
    execute(
        first, "CREATE TABLE emptied AS SELECT 1 AS id; CREATE TABLE untouched AS SELECT 1 AS id");
    execute(first, "BEGIN; SELECT 1");
    execute(second, "TRUNCATE emptied");
    try (Connection observer = connectTo("replica-1")) {
      assertThat(queryColumn(observer, "TABLE emptied")).isEmpty();
    }
    assertThat(queryValue(first, "SELECT id FROM untouched")).isEqualTo("1");
    assertFails(first, "SELECT id FROM emptied", "40001");
  }

  @Test
  void locksARowWithColumnPrivilegesOnly() throws SQLException {
    execute(
        first,
        "CREATE ROLE clerk; GRANT clerk TO lazyrep; CREATE TABLE restricted AS SELECT 1 AS id, 2 AS secret; GRANT SELECT (id), UPDATE (id) ON restricted TO clerk");
    LockWaits.assertExcluded(
        cluster,
        first,
        "BEGIN; SET LOCAL ROLE clerk; SELECT id FROM restricted FOR UPDATE",
        second,
        "DELETE FROM restricted");
  }

  @Test
  void claimsRowsWithAnAnalyzedStatement() throws SQLException {
    execute(
        first,
        "CREATE TABLE tasks (id int PRIMARY KEY); INSERT INTO tasks SELECT generate_series(1, 20)");
    for (int id = 1; id <= 20; id++) {
      assertThat(
              queryValue(
                  first,
                  "DELETE FROM tasks WHERE id = (SELECT id FROM tasks ORDER BY id LIMIT 1 FOR UPDATE) RETURNING id"))
          .isEqualTo(Integer.toString(id));
    }
  }

  @Test
  void ignoresALockingFunctionThatWasNotCalled() throws SQLException {
    execute(
        first,
        """
        CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);
        CREATE TABLE children (parent int REFERENCES parents);
        CREATE FUNCTION lock_parents() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          PERFORM FROM parents FOR UPDATE; END $$""");
    String insert = "DO $$ BEGIN INSERT INTO children VALUES (1); END $$";
    execute(first, "BEGIN; " + insert);
    execute(second, insert);
    execute(first, "COMMIT");
    LockWaits.assertExcluded(
        cluster, first, "BEGIN; SELECT lock_parents()", second, "UPDATE parents SET id = id");
  }

  @Test
  void certifiesATableLockThatExcludesOnlyItsOwnMode() throws SQLException {
    execute(first, "CREATE TABLE sales (id int)");
    String sale =
        "LOCK sales IN SHARE UPDATE EXCLUSIVE MODE; INSERT INTO sales SELECT count(*) FROM sales";
    LockWaits.assertExcluded(cluster, first, "BEGIN; " + sale, second, sale);
  }

  @Test
  void releasesARowLockWithItsSavepoint() throws SQLException {
    execute(first, "CREATE TABLE released (id int PRIMARY KEY); INSERT INTO released VALUES (1)");
    for (int round = 0; round < 5; round++) {
      execute(first, "BEGIN; SAVEPOINT s; SELECT id FROM released FOR UPDATE");
      execute(first, "ROLLBACK TO s");
      execute(second, "UPDATE released SET id = id");
      execute(first, "COMMIT");
    }
    assertOnBothReplicas("TABLE released", "1");
  }

  @Test
  void failsOnlyALockWaitThatIsPartOfACycle() throws Exception {
    execute(first, "SELECT pg_advisory_lock(1)");
    execute(second, "SELECT pg_advisory_lock(2)");
    CompletableFuture<String> waiter = startStatement(first, "SELECT pg_advisory_lock(2)");
    // This exceeds every deadlock timeout.
    execute(second, "SELECT pg_sleep(8)");
    assertThat(waiter).isNotDone();
    CompletableFuture<String> rival = startStatement(second, "SELECT pg_advisory_lock(1)");
    assertThat(CompletableFuture.anyOf(waiter, rival).get(60, TimeUnit.SECONDS)).isEqualTo("40P01");
    execute(waiter.isDone() ? first : second, "SELECT pg_advisory_unlock_all()");
    assertThat(List.of(waiter.get(), rival.get())).contains("40P01");
  }

  @Test
  void endsACycleOfTableLocks() throws Exception {
    execute(first, "CREATE TABLE first_locked (id int); CREATE TABLE second_locked (id int)");
    execute(first, "BEGIN; TRUNCATE first_locked");
    execute(second, "BEGIN; TRUNCATE second_locked");
    CompletableFuture<String> waiter =
        LockWaits.runUntilBlocked(cluster, first, "TRUNCATE second_locked");
    CompletableFuture<String> rival = startStatement(second, "TRUNCATE first_locked");
    assertThat(List.of(waiter.get(60, TimeUnit.SECONDS), rival.get(60, TimeUnit.SECONDS)))
        .containsExactlyInAnyOrder("40P01", "");
    execute(first, "COMMIT");
    execute(second, "COMMIT");
  }

  @Test
  void endsACycleOfAnAdvisoryLockAndARowLock() throws Exception {
    execute(first, "CREATE TABLE contended AS SELECT 1 AS id");
    try (Connection rival = connectTo("replica-1")) {
      execute(first, "BEGIN; UPDATE contended SET id = 2");
      execute(rival, "BEGIN; SELECT pg_advisory_xact_lock(3)");
      CompletableFuture<String> update = startStatement(rival, "UPDATE contended SET id = 3");
      assertFails(first, "SELECT pg_advisory_xact_lock(3)", "40P01");
      assertThat(update.get(60, TimeUnit.SECONDS)).isEmpty();
    }
  }

  private void assertOnBothReplicas(String sql, String... expectedValues) throws SQLException {
    assertThat(queryColumn(first, sql)).as(sql).containsExactly(expectedValues);
    assertThat(queryColumn(second, sql)).as(sql).containsExactly(expectedValues);
  }

  /** The connection sends each string as one Query message. */
  private Connection connectTo(String replicaId) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", "lazyrep");
    properties.setProperty("password", TestCluster.PASSWORD);
    properties.setProperty("preferQueryMode", "extendedForPrepared");
    Connection connection =
        DriverManager.getConnection(
            cluster.getJdbcUrl(replicaId.equals("replica-2") ? 2 : 1), properties);
    execute(connection, "SET lazyrep.replica = '" + replicaId + "'");
    return connection;
  }
}
