package io.lazyrep.engine.postgres.execution;

import static io.lazyrep.engine.postgres.execution.TestSession.toQueries;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.execution.TestSession.Result;
import io.lazyrep.engine.postgres.execution.TestSession.Transaction;
import io.lazyrep.replica.engine.EngineTransaction;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens to the transactions of a shared backend when one of them does something unusual. */
class SharedBackendTest {
  private static final String READ_FIRST = "SELECT amount FROM items WHERE id = 1";
  private static final String READ_SECOND = "SELECT amount FROM items WHERE id = 2";
  private static final String ADD_FIRST = "UPDATE items SET amount = amount + 1 WHERE id = 1";
  private static final String ADD_SECOND = "UPDATE items SET amount = amount + 1 WHERE id = 2";
  private static final String DUPLICATE = "INSERT INTO items VALUES (3, 0)";

  /** A subquery makes a write of an interactive transaction unshareable. */
  private static final String UNSHAREABLE =
      "UPDATE items SET amount = (SELECT amount FROM items WHERE id = 2) WHERE id = 3 RETURNING amount";

  private TestReplica replica;
  private TestSession session;

  @BeforeEach
  void startReplica(@TempDir Path directory) {
    replica = SharingReplica.start(directory, true);
    session = replica.openSession();
    session.query(
        "CREATE TABLE items (id int PRIMARY KEY, amount int)",
        "INSERT INTO items VALUES (1, 0), (2, 0), (3, 0)");
    List.of(READ_FIRST, ADD_FIRST, DUPLICATE, UNSHAREABLE).forEach(session::analyze);
  }

  @AfterEach
  void stopReplica() {
    assertThat(replica.failures).isEmpty();
    replica.close();
  }

  @Test
  void hidesEachUpdateOfASegmentFromTheOthers() {
    String update = ADD_FIRST + " RETURNING amount";
    session.analyze(update);
    List<Result> results = runTogether(update, READ_FIRST, update);
    assertThat(results).map(Result::getRows).containsExactly(rows("1"), rows("0"), rows("1"));
    assertThat(getCount("shared_statements")).isGreaterThanOrEqualTo(3);
  }

  @Test
  void repeatsOnlyTheStatementsThatAnErrorHasSkipped() {
    List<Result> results = runTogether(ADD_FIRST, DUPLICATE, READ_FIRST, ADD_SECOND);
    assertThat(results).map(Result::getSqlState).containsExactly("ok", "23505", "ok", "ok");
    assertThat(results.get(2).getRows()).containsExactly("0");
    assertThat(results.get(3).getMessageTypes()).isEqualTo("C");
  }

  @Test
  void keepsItsSnapshotAndItsWritesOnItsOwnBackend() {
    Transaction transaction = beginShared(ADD_FIRST);
    long snapshotVersion = replica.getVersion();
    session.query(ADD_SECOND);
    assertThat(transaction.query(READ_SECOND)).containsExactly("0");
    assertThat(transaction.query(UNSHAREABLE)).containsExactly("0");
    assertThat(getCount("snapshot_imports")).isEqualTo(1);
    assertThat(transaction.query(READ_FIRST)).containsExactly("1");

    Writeset writeset = transaction.finishWithoutCommit();
    assertThat(writeset.snapshotVersion()).isEqualTo(snapshotVersion);
    replica.commit(writeset, version -> {});
    assertThat(session.query(READ_FIRST)).containsExactly("1");
  }

  @Test
  void givesANewTransactionEveryAppliedVersion() {
    for (int count = 0; count < 20; count++) {
      Transaction holder = session.begin();
      holder.query(READ_SECOND);
      session.query(ADD_FIRST);
      assertThat(session.query(READ_FIRST)).containsExactly(Integer.toString(count + 1));
      holder.call(EngineTransaction::abort);
    }
  }

  @Test
  void abortsAWriterWhoseRowWasChangedBeforeItsImport() {
    Writeset winner = buildWriteset(ADD_FIRST);
    Transaction transaction = beginShared(ADD_FIRST);
    replica.commit(winner, version -> {});
    assertThat(transaction.run(READ_FIRST).getSqlState()).isEqualTo("40001");
  }

  @Test
  void letsOnlyTheStatementThatNeedsALockWaitForIt() {
    Transaction holder = session.begin();
    holder.query(READ_FIRST + " FOR UPDATE");
    List<Transaction> transactions = sendTogether(ADD_FIRST, ADD_SECOND);
    assertThat(transactions.get(1).takeResult().getSqlState()).isEqualTo("ok");
    holder.call(EngineTransaction::abort);
    assertThat(transactions.get(0).takeResult().getSqlState()).isEqualTo("ok");
  }

  @Test
  void cancelsASlowStatementAndKeepsTheSnapshotOfTheOthers() {
    String slow =
        "SELECT count(*) FROM items, generate_series(1, 100000) a, generate_series(1, 100000) b";
    session.analyze(slow);
    Transaction holder = session.begin();
    Transaction slowRead = session.begin();
    SharingReplica.sendTogether(
        replica,
        () -> {
          slowRead.send(toQueries(slow), true);
          holder.send(toQueries(READ_FIRST), false);
        });
    assertThat(holder.takeResult().getRows()).containsExactly("0");
    slowRead.call(EngineTransaction::cancel);
    assertThat(slowRead.takeResult().getSqlState()).isEqualTo("57014");

    holder.call(EngineTransaction::abort);

    long importCount = getCount("snapshot_imports");
    Transaction slowHolder = beginShared(READ_FIRST).send(toQueries(slow), false);
    TestReplica.waitUntil(() -> getCount("snapshot_imports") > importCount);
    slowHolder.call(EngineTransaction::cancel);
    assertThat(slowHolder.takeResult().getSqlState()).isEqualTo("57014");
  }

  @Test
  void streamsALargeResultFromTheSameSnapshot() {
    String large = "SELECT amount, repeat('x', 50000) FROM items ORDER BY id";
    session.analyze(large);
    Transaction transaction = session.begin();
    transaction.query(ADD_FIRST);
    session.query(ADD_SECOND);
    assertThat(transaction.query(large)).map(row -> row.charAt(0)).containsExactly('1', '0', '0');
    assertThat(transaction.chunkSizes).isNotEmpty();
  }

  @Test
  void keepsItsSnapshotAcrossSettingsAndSavepoints() {
    Transaction transaction = beginShared(READ_FIRST);
    session.query(ADD_FIRST);
    transaction.query("SELECT to_char(1, '9'), to_timestamp(0)::text");
    transaction.query("SET LOCAL work_mem = '8MB'");
    transaction.query("SET LOCAL search_path = public, pg_catalog");
    transaction.query("SAVEPOINT first");
    assertThat(transaction.run(DUPLICATE).getSqlState()).isEqualTo("23505");
    transaction.query("ROLLBACK TO first");
    assertThat(transaction.query("SHOW lock_timeout")).containsExactly("0");
    assertThat(transaction.query(READ_FIRST)).containsExactly("0");
    assertThat(transaction.commit().getSqlState()).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(strings = {"now()", "CURRENT_TIMESTAMP", "'now'::timestamptz", "read_start_time()"})
  void keepsItsStartTimeAndItsSnapshot(String expression) {
    session.query(
        "CREATE FUNCTION read_start_time() RETURNS timestamptz LANGUAGE plpgsql"
            + " AS 'BEGIN RETURN CURRENT_TIMESTAMP; END'");
    session.analyze(READ_FIRST);
    for (int round = 0; round < 5; round++) {
      // Its reserved backend then serves one of the next transactions.
      beginShared(READ_FIRST).commit();
      BigDecimal earlier = readClock();
      List<Transaction> transactions = beginShared(READ_FIRST, 3);
      BigDecimal later = readClock();
      session.query(ADD_FIRST);
      for (Transaction transaction : transactions) {
        String startTime =
            transaction.query("SELECT extract(epoch FROM " + expression + ")").get(0);
        assertThat(new BigDecimal(startTime)).isStrictlyBetween(earlier, later);
        assertThat(transaction.query(READ_FIRST)).containsExactly(Integer.toString(round));
        assertThat(transaction.commit().getSqlState()).isEqualTo("ok");
      }
    }
  }

  @Test
  void releasesReservedBackendsThatNoTransactionNeeds() throws IOException {
    beginShared(READ_FIRST, 3).forEach(Transaction::commit);
    BackendConnection superuser = replica.connectSuperuser();
    String blocks = "SELECT FROM pg_stat_activity WHERE state = 'idle in transaction'";
    TestReplica.waitUntil(() -> replica.await(() -> superuser.query(blocks)).rows().isEmpty());
  }

  @Test
  void beginsANewBlockForAnUpdateThatReadsTheStartTime() {
    String update = ADD_FIRST + " RETURNING extract(epoch FROM now())";
    session.analyze(update);
    for (int round = 0; round < 20; round++) {
      Transaction holder = session.begin();
      holder.query(READ_SECOND);
      BigDecimal earlier = readClock();
      long sharedCount = getCount("shared_statements");
      List<Result> results = runTogether(READ_FIRST, update);
      assertThat(new BigDecimal(results.get(1).getRows().get(0))).isGreaterThan(earlier);
      assertThat(getCount("shared_statements")).isGreaterThanOrEqualTo(sharedCount + 2);
      holder.call(EngineTransaction::abort);
    }
  }

  @Test
  void hidesItsLockTimeout() {
    String update = ADD_FIRST + " RETURNING current_setting('lock_timeout')";
    session.analyze(update);
    assertThat(session.query(update)).containsExactly("0");
  }

  @Test
  void runsAParameterThatReadsTheStartTimeAlone() {
    session.query("CREATE TABLE visits (id int PRIMARY KEY, at timestamp)");
    String insertion = "INSERT INTO visits VALUES (1, $1)";
    session.analyze(insertion);
    long sharedCount = getCount("shared_statements");
    for (String value : List.of("now", "2030-01-01")) {
      byte[] arguments = SharedBackendDifferentialTest.encodeArguments(List.of(value));
      Operation bind = new Operation.Bind("", Statement.of(insertion), arguments);
      session.begin().send(List.of(bind, new Operation.Execute("", 1)), true).takeResult();
      assertThat(getCount("shared_statements") - sharedCount)
          .isEqualTo(value.equals("now") ? 0 : 1);
    }
  }

  @Test
  void takesItsLocksBeforeALeasedTransactionRuns() {
    beginShared(ADD_FIRST);
    LeasedAttempt leased = new LeasedAttempt(replica, true, TableSet.ALL);
    assertThat(leased.transaction.run(READ_FIRST + " FOR UPDATE NOWAIT").getSqlState())
        .isEqualTo("55P03");
    assertThat(getCount("snapshot_imports")).isEqualTo(1);
  }

  @Test
  void countsAsAWriterForAMigration() {
    beginShared(ADD_FIRST);
    assertThat(replica.await(() -> replica.engine.hasWriters(TableSet.of("public.items"))))
        .isTrue();
  }

  @Test
  void abortsOneOfTwoWritersOfARowThatBothTakeTheirLocks() {
    List<Transaction> writers = beginShared(ADD_FIRST, 2);
    new LeasedAttempt(replica, true, TableSet.ALL).transaction.query(READ_SECOND);
    assertThat(writers)
        .map(writer -> writer.run(READ_FIRST).getSqlState())
        .containsExactlyInAnyOrder("ok", "40001");
  }

  @Test
  void takesItsLocksWhileItIsIdle() throws IOException {
    beginShared(ADD_FIRST);
    BackendConnection superuser = replica.connectSuperuser();
    String locks = "SELECT FROM pg_locks WHERE relation = 'public.items'::regclass";
    TestReplica.waitUntil(() -> !replica.await(() -> superuser.query(locks)).rows().isEmpty());
    assertThat(getCount("snapshot_imports")).isEqualTo(1);
  }

  @Test
  void survivesAnUnrelatedSchemaChange() {
    Transaction transaction = session.begin();
    transaction.query(ADD_FIRST);
    session.query("CREATE TABLE others (id int)");
    assertThat(transaction.query(READ_FIRST)).containsExactly("1");
    assertThat(transaction.commit().getSqlState()).isEqualTo("ok");
    assertThat(session.query(READ_FIRST)).containsExactly("1");
  }

  @Test
  void isAbortedByASchemaChangeThatAltersAnEarlierResult() {
    String readAll = "SELECT * FROM items WHERE id = 1";
    Writeset change = buildWriteset("ALTER TABLE items ADD COLUMN note text");
    session.analyze(readAll);
    Transaction transaction = session.begin();
    transaction.query(readAll);
    replica.commit(change, version -> {});
    assertThat(transaction.run(readAll).getSqlState()).isEqualTo("40001");
  }

  @Test
  void isAbortedByATruncationAfterItsSnapshot() {
    Writeset truncation = buildWriteset("TRUNCATE items");
    Transaction transaction = session.begin();
    transaction.query(READ_FIRST);
    replica.commit(truncation, version -> {});
    assertThat(transaction.run(READ_SECOND).getSqlState()).isEqualTo("40001");
  }

  @Test
  void isAbortedWithItsBackend() throws IOException {
    Transaction transaction = session.begin();
    transaction.query(ADD_FIRST);
    BackendConnection superuser = replica.connectSuperuser();
    String termination =
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction'";
    TestReplica.waitUntil(
        () -> {
          replica.await(() -> superuser.query(termination));
          return transaction.await(target -> CompletableFuture.completedFuture(target.hasEnded()));
        });
    assertThat(transaction.run(READ_FIRST).getSqlState()).isEqualTo("40001");
    assertThat(session.query(READ_FIRST)).containsExactly("0");
  }

  private Transaction beginShared(String statement) {
    return beginShared(statement, 1).get(0);
  }

  /** On a slow machine a segment can time out, so it tries until all have run it shared. */
  private List<Transaction> beginShared(String statement, int transactionCount) {
    List<Transaction> transactions = new ArrayList<>();
    TestReplica.waitUntil(
        () -> {
          transactions.forEach(transaction -> transaction.call(EngineTransaction::abort));
          transactions.clear();
          long declinedCount = getCount("sharing_declined");
          while (transactions.size() < transactionCount) {
            transactions.add(replica.openSession().begin().send(toQueries(statement), false));
          }
          TestReplica.waitUntil(
              () ->
                  transactions.stream().allMatch(Transaction::hasResult)
                      || getCount("sharing_declined") > declinedCount);
          return getCount("sharing_declined") == declinedCount;
        });
    assertThat(transactions).map(each -> each.takeResult().getSqlState()).containsOnly("ok");
    return transactions;
  }

  private BigDecimal readClock() {
    return new BigDecimal(session.query("SELECT extract(epoch FROM clock_timestamp())").get(0));
  }

  private Writeset buildWriteset(String statement) {
    return ((Outcome.Finished) session.send(statement).takeResult().getOutcome()).writeset();
  }

  /** Commits none of them. */
  private List<Result> runTogether(String... statements) {
    return sendTogether(statements).stream().map(Transaction::takeResult).toList();
  }

  private List<Transaction> sendTogether(String... statements) {
    List<Transaction> transactions = new ArrayList<>();
    for (int index = 0; index < statements.length; index++) {
      transactions.add(replica.openSession().begin());
    }
    SharingReplica.sendTogether(
        replica,
        () -> {
          for (int index = 0; index < statements.length; index++) {
            transactions.get(index).send(toQueries(statements[index]), true);
          }
        });
    return transactions;
  }

  private static List<String> rows(String row) {
    return List.of(row);
  }

  private long getCount(String name) {
    return SharingReplica.getCount(replica, name);
  }
}
