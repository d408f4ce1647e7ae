package io.lazyrep.engine.h2;

import static io.lazyrep.engine.h2.TestEngine.toQueries;
import static io.lazyrep.engine.h2.TestEngine.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions under the lease. A wait shows as the timer of its {@code lock_timeout}. */
class TableLockTest extends EngineTest {
  private static final String SET_TIMEOUT = "SET lock_timeout = '1h'; ";

  @ParameterizedTest
  @ValueSource(strings = {"LOCK t", "LOCK t IN ROW SHARE MODE", "ALTER TABLE t ADD x int"})
  void aWaiterTakesItsSnapshotAfterTheCommitOfTheHolder(String sql) throws InterruptedException {
    TestEngine.Client holder = begin("LOCK t; INSERT INTO t VALUES (3, 0)");
    CompletableFuture<Reply> waiter = startWaiter(sql + "; SELECT count(*) FROM t", false);
    Writeset writeset = holder.finish();
    database.runOnLoop(() -> holder.transaction.commitInPlace(database.version + 1));
    assertThat(begin("").query("LOCK t IN ACCESS SHARE MODE NOWAIT")).isEqualTo("ERROR 55P03");

    database.apply(writeset);

    assertThat(getRows(waitFor(waiter).formatLastResult())).containsExactly("3");
  }

  @Test
  void aWriterWaitsAtItsFinishAndThenDelaysALock() throws InterruptedException {
    TestEngine.Client holder = begin("SAVEPOINT s; LOCK t IN SHARE MODE");
    CompletableFuture<Reply> writer = startWaiter("UPDATE t SET n = 1", true);

    holder.query("ROLLBACK TO s");

    assertThat(waitFor(writer).getWriteset()).isNotNull();
    assertThat(holder.query("LOCK t NOWAIT")).isEqualTo("ERROR 55P03");
  }

  @Test
  void aWriterDoesNotPassAWaitingLock() throws InterruptedException {
    TestEngine.Client holder = begin("LOCK t IN ROW EXCLUSIVE MODE");
    CompletableFuture<Reply> locker = startWaiter("LOCK t", false);
    CompletableFuture<Reply> writer = startWaiter("UPDATE t SET n = 1", true);

    database.runOnLoop(holder.transaction::abort);

    assertThat(waitFor(locker).formatLastResult()).isEqualTo("LOCK TABLE");
    assertThat(writer).isNotDone();
  }

  @ParameterizedTest
  @CsvSource({"lock_timeout, 55P03", "statement_timeout, 57014"})
  void aTimeoutEndsTheWait(String setting, String sqlState) throws InterruptedException {
    begin("LOCK t");
    CompletableFuture<Reply> waiter =
        begin("SET " + setting + " = '1h'").startRun(toQueries("TRUNCATE t"), false);

    database.runOnLoop(takeTimer());

    assertThat(waitFor(waiter).formatLastResult()).isEqualTo("ERROR " + sqlState);
  }

  @Test
  void aCancellationEndsTheWaitOfAFinish() throws InterruptedException {
    begin("LOCK t");
    TestEngine.Client writer = begin(SET_TIMEOUT + "UPDATE t SET n = 1");
    CompletableFuture<Reply> finish = writer.startRun(List.of(), true);
    takeTimer();

    database.runOnLoop(writer.transaction::cancel);

    assertThat(waitFor(finish).formatLastResult()).isEqualTo("ERROR 57014");
  }

  @Test
  void theLastMemberOfACycleGetsADeadlockError() throws InterruptedException {
    database.executeSuccessfully("CREATE TABLE u (id int)");
    TestEngine.Client victim = begin("LOCK t");
    CompletableFuture<Reply> survivor = startWaiter("LOCK u; LOCK t", false);

    assertThat(victim.query("LOCK u")).isEqualTo("ERROR 40P01");
    assertThat(waitFor(survivor).formatLastResult()).isEqualTo("LOCK TABLE");
  }

  private TestEngine.Client begin(String sql) {
    TestEngine.Client client = database.begin(false);
    database.runOnLoop(() -> client.transaction.enterLease(null));
    client.run(toQueries(sql), false);
    return client;
  }

  private CompletableFuture<Reply> startWaiter(String sql, boolean finish)
      throws InterruptedException {
    CompletableFuture<Reply> reply = begin(SET_TIMEOUT).startRun(toQueries(sql), finish);
    takeTimer();
    return reply;
  }

  private Runnable takeTimer() throws InterruptedException {
    Runnable timer = database.timers.poll(1, TimeUnit.MINUTES);
    assertThat(timer).as("the timer of a lock wait").isNotNull();
    return timer;
  }
}
