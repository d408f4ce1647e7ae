package io.lazyrep.system.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.check.CheckReport;
import io.lazyrep.check.CheckSettings;
import io.lazyrep.check.model.ModelKind;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.Role;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.system.support.FaultHistory;
import io.lazyrep.system.support.LockWaits;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** With a low threshold, a transaction of 40 rows is spooled, logged in parts and applied early. */
class LargeTransactionTest {
  private static final String CONTENT =
      "SELECT md5(concat(string_agg(line, ' ' ORDER BY line))) FROM"
          + " (SELECT t::text AS line FROM t UNION ALL SELECT log::text FROM log) lines";

  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(
          builder ->
              builder
                  .certifiers(1)
                  .replicas(2)
                  .set(PostgresSettings.LARGE_TRANSACTION_KB.key(), 4));

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);

  @BeforeEach
  void createTables() throws SQLException {
    cluster.execute(
        "DROP TABLE IF EXISTS t, log; CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, note text);"
            + " CREATE TABLE log (entry int); INSERT INTO t SELECT n, n, 'old' FROM generate_series(1, 500) n");
    // The lease of an earlier test would send all writers to one replica.
    cluster.waitUntil("no table is leased", () -> cluster.getStatus().lease().tables().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // Returned rows, of which a savepoint undoes some that are on disk.
        "UPDATE t SET note = 'a'; SAVEPOINT s; DELETE FROM t WHERE id > 7; ROLLBACK TO s; DELETE FROM t WHERE id > 300; UPDATE t SET note = 'b' WHERE id > 100",
        // Every unique value moves to another row, and most images cancel.
        "UPDATE t SET code = -code; UPDATE t SET code = 501 + code; UPDATE t SET id = id + 1000 WHERE id % 2 = 0",
        // Equal rows without a key.
        "INSERT INTO log SELECT id % 3 FROM t; COMMIT; BEGIN; UPDATE log SET entry = entry + 1; DELETE FROM log WHERE entry = 2",
        // A trigger's change of a row is captured before the change that fired it.
        "CREATE OR REPLACE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE t SET note = ''touched'' WHERE id = NEW.id; RETURN NULL; END'; CREATE TRIGGER a AFTER UPDATE OF code ON t FOR EACH ROW EXECUTE FUNCTION touch(); COMMIT; BEGIN; UPDATE t SET code = -code",
        "UPDATE t SET code = -code; TRUNCATE t; INSERT INTO t SELECT n, n FROM generate_series(1, 200) n",
        "UPDATE t SET note = 'a'; ALTER TABLE t ADD extra int; UPDATE t SET extra = id; CREATE INDEX ON t (extra); ALTER TABLE t RENAME note TO remark; DELETE FROM t WHERE id > 250",
        "ALTER TABLE t ADD weight float8 DEFAULT random(), ADD doubled int GENERATED ALWAYS AS (2 * id) STORED",
        "ALTER TABLE t ADD shape xml; COMMIT; BEGIN; UPDATE t SET shape = '<a/>'",
        // Replicas compute another value, which the check rejects, and so start again.
        "ALTER TABLE t ADD duration interval GENERATED ALWAYS AS (age(to_timestamp(1803855600 + 0 * id), '2027-01-31 23:00+00')) STORED, ADD CHECK (note = 'old' OR duration = '1 month'); COMMIT; BEGIN; SET LOCAL TimeZone = 'Europe/Berlin'; UPDATE t SET id = -id, note = 'a' WHERE id > 300; INSERT INTO t SELECT n, n, 'b' FROM generate_series(501, 700) n",
        // The origin commits in place.
        "CREATE TEMP TABLE staged AS SELECT id FROM t; INSERT INTO log SELECT id FROM staged"
      })
  void everyReplicaGetsWhatTheTransactionSaw(String script) throws SQLException {
    // An origin that commits in place is ready at once, so its commit can precede the early apply.
    boolean isInPlace = script.contains("TEMP");
    int remainingAttemptCount = isInPlace ? 20 : 1;
    long earlyCount = countLargeCommits("early");
    do {
      long commitCount = countLargeCommits("");
      try (Connection connection = cluster.connect()) {
        Sql.execute(connection, "BEGIN; " + script);
        String expectedContent = Sql.queryValue(connection, CONTENT);
        Sql.execute(connection, "COMMIT");
        assertContent(expectedContent);
      }
      if (isInPlace) {
        assertThat(countLargeCommits("")).as("applies of the parts").isEqualTo(commitCount + 1);
      }
    } while (--remainingAttemptCount > 0 && countLargeCommits("early") == earlyCount);
    assertThat(countLargeCommits("early")).isGreaterThan(earlyCount);
  }

  @Test
  void computesIndexEntriesInTimeZoneOfEachWrite() throws SQLException {
    // February lasts "1 mon" in Berlin, and "28 days" in UTC.
    String duration = "age(to_timestamp(1803855600 + 0 * id), '2027-01-31 23:00+00')";
    cluster.execute("CREATE INDEX ON t (" + duration + ")");
    cluster.execute(
        "SET LOCAL TimeZone = 'Europe/Berlin'; INSERT INTO t SELECT generate_series(501, 700);"
            + " SET LOCAL TimeZone = 'UTC'; INSERT INTO t SELECT generate_series(701, 1000)");
    for (String replica : cluster.getNodeIds(Role.REPLICA)) {
      try (Connection connection = cluster.connect()) {
        Sql.execute(connection, "SET lazyrep.replica = '" + replica + "'");
        Sql.execute(connection, "SET enable_seqscan = off");
        String query =
            "SELECT concat_ws(' ', min(id), max(id)) FROM (SELECT id FROM t WHERE %s = '1 month'"
                + " OFFSET 0) matches WHERE id > 500";
        assertThat(Sql.queryValue(connection, query.formatted(duration))).isEqualTo("501 700");
      }
    }
  }

  @Test
  void copiedRowsKeepTheirPositionAmongTheOtherChanges() throws Exception {
    try (Connection connection = cluster.connect()) {
      Sql.execute(connection, "BEGIN; TRUNCATE t; SAVEPOINT s");
      copyRows(connection, 1, 300);
      Sql.execute(connection, "ROLLBACK TO s; TRUNCATE t");
      copyRows(connection, 200, 600);
      copyRows(connection, 601, 900);
      Sql.execute(
          connection, "UPDATE t SET code = -code WHERE id % 2 = 0; DELETE FROM t WHERE id > 800");
      String expectedContent = Sql.queryValue(connection, CONTENT);
      Sql.execute(connection, "COMMIT");
      assertContent(expectedContent);
    }
  }

  private static void copyRows(Connection connection, int firstId, int lastId) throws Exception {
    String rows =
        IntStream.rangeClosed(firstId, lastId)
            .mapToObj(id -> id + "," + id + ",\n")
            .collect(Collectors.joining());
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY t FROM STDIN (FORMAT csv)", new StringReader(rows));
  }

  @Test
  void conflictsOnlyWithWritersOfItsRows() throws Exception {
    try (Connection large = cluster.connect();
        Connection small = cluster.connect()) {
      Sql.execute(large, "SET lazyrep.replica = 'replica-1'");
      Sql.execute(small, "SET lazyrep.replica = 'replica-2'");
      Sql.execute(large, "BEGIN; UPDATE t SET note = 'large' WHERE id <= 400");
      Sql.execute(small, "UPDATE t SET note = 'small' WHERE id = 401");
      Sql.execute(small, "BEGIN; UPDATE t SET note = 'small' WHERE id = 402");
      Sql.execute(large, "COMMIT");
      Sql.execute(small, "COMMIT");
      Sql.execute(large, "BEGIN; INSERT INTO t SELECT n, n FROM generate_series(1000, 1400) n");
      // The scan prevents a replay, which would wait for the held replica.
      Sql.execute(large, "SELECT count(*) FROM t");
      try (AutoCloseable ignored = cluster.holdApply("replica-1", "public.t")) {
        Sql.execute(small, "INSERT INTO t VALUES (0, 1399)");
        Sql.assertFails(large, "COMMIT", "40001");
      }
      assertThat(
              Sql.queryValue(
                  small, "SELECT count(*) || ' ' || count(*) FILTER (WHERE note = 'small') FROM t"))
          .isEqualTo("501 2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT", "INSERT INTO log VALUES (1)"})
  void spooledRowLocksConflictWithWriters(String otherStatement) throws Exception {
    // The statement cannot return the images of these locks, so the extraction finds them.
    String script = "BEGIN; SELECT count(*) FROM (SELECT FROM t FOR UPDATE) locked; ";
    try (Connection large = cluster.connect();
        Connection small = cluster.connect()) {
      Sql.execute(large, "SET lazyrep.replica = 'replica-1'");
      Sql.execute(small, "SET lazyrep.replica = 'replica-2'");
      Sql.execute(large, script + otherStatement + "; COMMIT");
      LockWaits.assertExcluded(
          cluster,
          large,
          script + otherStatement,
          small,
          "UPDATE t SET note = 'small' WHERE id = 100");
    }
  }

  @Test
  void replicaThatIsRebuiltMeanwhileGetsTheParts() throws Exception {
    // The function waits on a replica, but not on the origin, until the table log has a row.
    cluster.execute(
        """
        CREATE OR REPLACE FUNCTION await_log(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
          WHILE current_setting('session_replication_role') = 'replica' AND NOT public.has_log() LOOP
            PERFORM pg_sleep(0.05);
          END LOOP;
          RETURN id;
        END $$;
        CREATE OR REPLACE FUNCTION has_log() RETURNS boolean LANGUAGE plpgsql
        AS 'BEGIN RETURN EXISTS (SELECT FROM public.log); END'""");
    try (Connection large = cluster.connect()) {
      Sql.execute(large, "SET lazyrep.replica = 'replica-1'");
      Sql.execute(large, "BEGIN; UPDATE t SET note = 'new'; CREATE INDEX ON t (await_log(id))");
      FutureTask<Void> commit =
          new FutureTask<>(
              () -> {
                Sql.execute(large, "COMMIT");
                return null;
              });
      long version = cluster.getStatus().committedVersion();
      new Thread(commit).start();
      cluster.waitUntil(
          "the parts are logged", () -> cluster.getStatus().committedVersion() > version);
      cluster.wipe("replica-2");
      cluster.startNode("replica-2");
      cluster.waitUntilUp();
      assertThat(commit).isNotDone();
      cluster.execute("INSERT INTO log VALUES (1)");
      commit.get();
      assertContent(Sql.queryValue(large, CONTENT));
      assertThat(Sql.queryValue(large, "SELECT count(*) FROM t WHERE note = 'new'"))
          .isEqualTo("500");
    }
  }

  @Test
  void historyIsValidWhileReplicasAreKilled() throws Exception {
    CheckSettings settings = new CheckSettings();
    settings.models = List.of(ModelKind.BULK, ModelKind.MIGRATIONS, ModelKind.BANK);
    settings.bulkRowCount = 200;
    CheckReport report =
        FaultHistory.recordHistory(
            cluster,
            settings,
            () -> {
              for (String nodeId : List.of("replica-1", "certifier-1")) {
                cluster.restart(nodeId);
                cluster.waitUntilUp();
                cluster.waitForCommits(100);
              }
            });
    assertThat(report.passed()).as(report::format).isTrue();
    cluster.assertReplicasIdentical();
  }

  private void assertContent(String expectedContent) throws SQLException {
    try (Connection connection = cluster.connect()) {
      for (String replicaId : cluster.getNodeIds(Role.REPLICA)) {
        Sql.execute(connection, "SET lazyrep.replica = '" + replicaId + "'");
        assertThat(Sql.queryValue(connection, CONTENT)).as(replicaId).isEqualTo(expectedContent);
      }
    }
  }

  /** Waits until every replica has applied all commits. */
  private long countLargeCommits(String label) {
    cluster.assertReplicasIdentical();
    return cluster.getNodeIds(Role.REPLICA).stream()
        .flatMap(replicaId -> cluster.fetchHttp(replicaId, "/metrics").body().lines())
        .filter(line -> line.startsWith("lazyrep_postgres_large_commits") && line.contains(label))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }
}
