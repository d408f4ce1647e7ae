package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One connection prefetches in order, so a later row proves that earlier ones were skipped. */
class PrefetchTest {
  private static final String ROWS = "lazyrep.postgres.prefetched_rows";
  private static final String FAILURES = "lazyrep.postgres.prefetch_failures";

  private static TestReplica replica;
  private TestSession session;
  private double initialRowCount;

  @BeforeAll
  static void startReplica(@TempDir Path directory) {
    replica =
        new TestReplica(
            directory,
            Map.of(
                PostgresSettings.PREFETCH_THRESHOLD_US.key(),
                "0",
                PostgresSettings.PREFETCH_CONNECTIONS.key(),
                "1"));
  }

  @AfterAll
  static void stopReplica() {
    assertThat(replica.failures).isEmpty();
    replica.close();
  }

  @BeforeEach
  void createTable() {
    session = replica.openSession();
    session.query("DROP TABLE IF EXISTS t", "CREATE TABLE t (id int PRIMARY KEY, total int)");
    session.query("INSERT INTO t SELECT n, 0 FROM generate_series(1, 100) n");
    initialRowCount = getCount(ROWS);
  }

  @Test
  void prefetchesEachChangedRow() {
    CommittedWriteset writeset =
        capture(
            1,
            "UPDATE t SET total = 1 WHERE id <= 70",
            "DELETE FROM t WHERE id > 90",
            "INSERT INTO t VALUES (200, 0)");
    announce(writeset);

    waitForRowCount(81);
    apply(writeset);
    assertThat(session.query("SELECT count(*), sum(total) FROM t")).containsExactly("91|70");
  }

  @Test
  void skipsAppliedWritesets() {
    CommittedWriteset applied = capture(1, "UPDATE t SET total = 1 WHERE id <= 10");
    apply(applied);
    CommittedWriteset queued = capture(1, "UPDATE t SET total = 2 WHERE id = 50");
    announce(applied, queued);

    waitForRowCount(1);
    apply(queued);
  }

  @Test
  void skipsTablesWithFunctionsOfClients() {
    session.query(
        "CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END'",
        "CREATE TABLE computed (id int PRIMARY KEY)",
        "CREATE INDEX ON computed ((id + twice(1)))");
    CommittedWriteset skipped = capture(1, "INSERT INTO computed VALUES (1), (2)");
    CommittedWriteset plain = capture(2, "UPDATE t SET total = 2 WHERE id = 50");
    announce(skipped, plain);

    waitForRowCount(1);
    apply(skipped);
    apply(plain);
  }

  @Test
  void waitsForAQueuedSchemaChange() {
    CommittedWriteset before = capture(1, "UPDATE t SET total = 1 WHERE id = 1");
    CommittedWriteset rename = capture(2, "ALTER TABLE t RENAME id TO key");
    CommittedWriteset after = capture(3, "UPDATE t SET total = 1 WHERE id > 90");
    announce(before, rename, after);

    waitForRowCount(1);
    apply(before);
    apply(rename);
    waitForRowCount(11);
    apply(after);
  }

  @Test
  void givesUpOnALockedTable() {
    CommittedWriteset writeset = capture(1, "UPDATE t SET total = 1 WHERE id = 1");
    TestSession.Transaction locker = session.begin();
    locker.query("LOCK TABLE t");
    double initialFailureCount = getCount(FAILURES);
    announce(writeset);

    waitForCount(FAILURES, initialFailureCount + 1);
    locker.finishWithoutCommit();
    apply(writeset);
    assertThat(session.query("SELECT sum(total) FROM t")).containsExactly("1");
  }

  @Test
  void survivesAWritesetThatCannotBeDecoded() {
    long version = replica.getVersion() + 1;
    double initialFailureCount = getCount(FAILURES);
    announce(new CommittedWriteset(version, version, false, List.of(), List.of(), new byte[] {7}));

    waitForCount(FAILURES, initialFailureCount + 1);
    assertThat(session.query("SELECT count(*) FROM t")).containsExactly("100");
  }

  /** Returns the writeset of {@code statements}, {@code offset} after the applied version. */
  private CommittedWriteset capture(int offset, String... statements) {
    TestSession.Transaction transaction = session.begin();
    transaction.query(statements);
    Writeset writeset = transaction.finishWithoutCommit();
    long version = replica.getVersion() + offset;
    return new CommittedWriteset(
        version, version, writeset.changesSchema(), List.of(), List.of(), writeset.changes());
  }

  private static void announce(CommittedWriteset... writesets) {
    replica.await(
        () -> {
          Stream.of(writesets).forEach(replica.engine::prefetch);
          return CompletableFuture.completedFuture(null);
        });
  }

  private static void apply(CommittedWriteset writeset) {
    replica.commit(
        new Writeset(0, writeset.changesSchema(), List.of(), List.of(), writeset.changes()),
        version -> assertThat(version).isEqualTo(writeset.version()));
  }

  private void waitForRowCount(int expected) {
    waitForCount(ROWS, initialRowCount + expected);
  }

  private static void waitForCount(String name, double expected) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (getCount(name) < expected && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
    assertThat(getCount(name)).as(name).isEqualTo(expected);
  }

  private static double getCount(String name) {
    return replica.metrics.counter(name).count();
  }
}
