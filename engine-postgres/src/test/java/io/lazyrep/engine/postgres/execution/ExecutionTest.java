package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.transaction.OperationWriter;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExecutionTest extends SharedReplica {
  private static final byte[] NO_ARGUMENTS = OperationWriter.NO_ARGUMENTS;

  private static Operation createCopyData(String text) {
    return new Operation.CopyData(text.getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void correctsTheStatisticsOfATableThatWasCountedBeforeItsBulkInsertion() {
    String readStatistics = "SELECT reltuples, relpages > 0 FROM pg_class WHERE relname = 'loaded'";
    session.query("CREATE TABLE loaded (id int PRIMARY KEY) WITH (autovacuum_enabled = off)");
    TestSession.Transaction insertion = session.begin();
    insertion.query("INSERT INTO loaded SELECT generate_series(1, 2000)");
    Writeset writeset = insertion.finishWithoutCommit();
    session.query("ANALYZE loaded");
    assertThat(session.query(readStatistics)).containsExactly("0|t");
    replica.commit(writeset, version -> {});
    assertThat(session.query(readStatistics)).containsExactly("2000|t");
  }

  @Test
  void outputsExactlyTheRepliesOfEachOperation() {
    Statement statement = Statement.of("SELECT generate_series(1, 3)");
    for (int round = 0; round < 4; round++) {
      TestSession.Result result =
          session.run(
              List.of(
                  new Operation.Parse(statement),
                  new Operation.DescribeStatement(statement),
                  new Operation.Bind("p", statement, NO_ARGUMENTS),
                  new Operation.Execute("p", 2),
                  new Operation.Echo(WireFormat.toBytes(BackendMessages::writeNoData)),
                  new Operation.Execute("p", 2),
                  new Operation.ClosePortal("p"),
                  new Operation.Query(statement)));
      assertThat(result.getMessageTypes()).isEqualTo("1tT2DDsnDC3TDDDC");
    }
  }

  @Test
  void skipsTheOperationsAfterAnError() {
    Operation echo = new Operation.Echo(WireFormat.toBytes(BackendMessages::writeNoData));
    TestSession.Result result =
        session.run(List.of(echo, new Operation.Query(Statement.of("SELECT 1 / 0")), echo));
    assertThat(result.getMessageTypes()).isEqualTo("n");
    assertThat(((Outcome.Failed) result.getOutcome()).operationIndex()).isEqualTo(1);
  }

  @Test
  void keepsWritesOnlyThroughTheirWriteset() {
    session.query("CREATE TABLE uncertified (id int PRIMARY KEY)");
    TestSession.Transaction transaction = session.begin();
    assertThat(transaction.run("INSERT INTO uncertified VALUES (1)").getOutcome())
        .isInstanceOfSatisfying(Outcome.Open.class, open -> assertThat(open.hasEffects()).isTrue());
    transaction.call(EngineTransaction::abort);
    session.query("INSERT INTO uncertified VALUES (2)");
    assertThat(session.query("TABLE uncertified")).containsExactly("2");
  }

  @Test
  void continuesAfterRollbackToSavepoint() {
    session.query("CREATE TABLE saved (id int PRIMARY KEY)");
    TestSession.Transaction transaction = session.begin();
    transaction.query("INSERT INTO saved VALUES (1)", "SAVEPOINT s");
    assertThat(transaction.run("INSERT INTO saved VALUES (1)").getSqlState()).isEqualTo("23505");
    transaction.query("ROLLBACK TO s", "INSERT INTO saved VALUES (2)");
    assertThat(transaction.commit().getSqlState()).isEqualTo("ok");
    assertThat(session.query("SELECT sum(id) FROM saved")).containsExactly("3");
  }

  @Test
  void neverCommitsLocally() {
    session.query(
        "CREATE TABLE guarded (id int PRIMARY KEY)",
        "CREATE PROCEDURE commit_row() LANGUAGE plpgsql AS 'BEGIN INSERT INTO guarded VALUES (1); COMMIT; END'");
    String insert = "INSERT INTO guarded VALUES (2)";
    for (String statement :
        List.of(
            "CALL commit_row()",
            "DO 'BEGIN COMMIT; END'",
            "COMMIT",
            "; /* empty */ ;END",
            "PREPARE TRANSACTION 'x'",
            "SET standard_conforming_strings = off",
            "SELECT set_config('client_encoding', 'SJIS', true)",
            "SELECT lo_create(0)")) {
      assertThat(session.run(insert, statement).getSqlState()).as(statement).isEqualTo("0A000");
    }
    assertThat(session.run(insert + "; COMMIT").getSqlState()).isEqualTo("42601");
    assertThat(session.query("TABLE guarded")).isEmpty();
  }

  @Test
  void neverCommitsAReadThatASchemaChangeTurnsIntoAWrite() throws IOException {
    session.query(
        "CREATE TABLE victim (id int)",
        "CREATE TABLE gate (id int)",
        "CREATE VIEW changing AS SELECT 1 AS id",
        "CREATE FUNCTION write_row() RETURNS int LANGUAGE sql AS 'INSERT INTO victim VALUES (1) RETURNING id'");
    String read = "SELECT (SELECT count(*) FROM gate), (TABLE changing)";
    session.analyze(read);
    for (int round = 0; round < 20; round++) {
      session.query(read);
    }
    TestSession.Transaction holder = session.begin();
    holder.query("LOCK TABLE gate");
    BackendConnection observer = replica.connectSuperuser();
    TestSession.Transaction reader = otherSession.send(read);
    String countWaiters = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    TestReplica.waitUntil(
        () -> replica.await(() -> observer.query(countWaiters)).getOnlyRow().getLong(0) > 0);
    replica.reactor.execute(observer::close);

    session.query("CREATE OR REPLACE VIEW changing AS SELECT write_row() AS id");
    holder.call(EngineTransaction::abort);

    // A read that starts again after the change is an ordinary writer.
    boolean hasWriteset =
        reader.awaitResult().getOutcome() instanceof Outcome.Finished finished
            && finished.writeset() != null;
    assertThat(session.query("TABLE victim")).hasSize(hasWriteset ? 1 : 0);
  }

  @Test
  void isolatesReadsThatShareABackend() {
    Statement statement =
        Statement.of("SELECT repeat('x', 200000 / $1::int), pg_sleep(($1::int = 3)::int * 100)");
    Function<Integer, TestSession.Transaction> startRead =
        divisor -> {
          byte[] value = divisor.toString().getBytes(StandardCharsets.UTF_8);
          byte[] arguments = new BindArguments(List.of(), List.of(value), List.of()).encode();
          return session
              .begin()
              .send(
                  List.of(
                      new Operation.Bind("", statement, arguments), new Operation.Execute("", 0)),
                  true);
        };
    // The divisors 0, 1 and 3 give an error, a large result and a long statement.
    for (int unusual : new int[] {0, 1, 3}) {
      for (int round = 0; round < 20; round++) {
        startRead.apply(1000).awaitResult();
      }
      TestSession.Transaction first = startRead.apply(unusual);
      List<TestSession.Transaction> others =
          IntStream.rangeClosed(1, 30).mapToObj(index -> startRead.apply(1000 * index)).toList();
      for (int index = 1; index <= others.size(); index++) {
        assertThat(others.get(index - 1).awaitResult().getRows())
            .containsExactly("x".repeat(200 / index) + "|");
      }
      if (unusual == 1) {
        assertThat(first.awaitResult().getRows().get(0).length()).isEqualTo(200001);
      } else if (unusual == 0) {
        assertThat(first.awaitResult().getSqlState()).isEqualTo("22012");
      } else {
        first.call(EngineTransaction::cancel);
        assertThat(first.awaitResult().getSqlState()).isEqualTo("57014");
      }
    }
  }

  @Test
  void hidesTheNamesOfCachedStatements() {
    assertThat(session.run("TABLE pg_prepared_statements").getSqlState()).isEqualTo("42501");
    assertThat(
            session
                .run("SET client_min_messages = debug5", "SET debug_print_plan = on", "SELECT 1")
                .getMessageTypes())
        .isEqualTo("CCTDC");
    assertThat(session.run("DO 'BEGIN RAISE DEBUG ''own''; END'").getMessageTypes())
        .isEqualTo("NC");
  }

  @Test
  void parsesRelativeTimeLiteralsEachTime() {
    Set<String> times = new HashSet<>();
    for (int round = 0; round < 5; round++) {
      times.addAll(session.query("SELECT 'now'::timestamptz"));
    }
    assertThat(times).hasSize(5);
  }

  @Test
  void preparesAgainAfterASchemaChange() {
    session.query("CREATE TABLE altered AS SELECT 1 AS id");
    for (int round = 0; round < 4; round++) {
      assertThat(session.query("SELECT * FROM altered")).containsExactly("1");
    }
    assertThat(
            session.query(
                "ALTER TABLE altered ADD label text DEFAULT 'x'", "SELECT * FROM altered"))
        .containsExactly("1|x");
    assertThat(session.query("SELECT * FROM altered")).containsExactly("1|x");
  }

  @Test
  void hidesTheColumnThatReportsLockedRows() {
    session.query(
        "CREATE TABLE locked (id int PRIMARY KEY, label text)",
        "INSERT INTO locked VALUES (1, NULL), (2, 'b')");
    session.analyze("SELECT * FROM locked WHERE id = 1 FOR UPDATE");
    session.analyze("SELECT * FROM locked WHERE id = 2 FOR SHARE");
    TestSession.Result result = session.run("SELECT * FROM locked WHERE id = 1 FOR UPDATE");
    assertThat(result.getRows()).containsExactly("1|NULL");
    TableAccess access = ((Outcome.Finished) result.getOutcome()).writeset().tables().get(0);
    assertThat(access.mode()).isEqualTo(TableAccess.Mode.WRITE);
    byte[] twoTextFormats = {0, 0, 0, 0, 0, 2, 0, 0, 0, 0};
    Statement statement = Statement.of("SELECT * FROM locked WHERE id = 2 FOR SHARE");
    assertThat(
            session
                .run(
                    List.of(
                        new Operation.Bind("", statement, twoTextFormats),
                        new Operation.Execute("", 0)))
                .getRows())
        .containsExactly("2|b");
  }

  @Test
  void aLockedRowHasOneKeyWhetherOrNotItIsUpdated() {
    session.query(
        "CREATE TABLE held (id int PRIMARY KEY, label text)",
        "INSERT INTO held VALUES (1, ''), (2, ''), (3, '')");
    // The later rounds run with an analysis of the statements.
    for (int round = 0; round < 5; round++) {
      for (String updatedIds : List.of("0", "1", "1, 2")) {
        TestSession.Result result =
            session.run(
                "SELECT id FROM held WHERE id < 3 FOR NO KEY UPDATE",
                "UPDATE held SET label = 'x' WHERE id IN (" + updatedIds + ")");
        TableAccess access = ((Outcome.Finished) result.getOutcome()).writeset().tables().get(0);
        assertThat(access.exclusiveKeys()).as("updated ids %s", updatedIds).hasSize(2);
      }
    }
  }

  @Test
  void copiesInAndOut() {
    session.query("CREATE TABLE copied (id int PRIMARY KEY)");
    TestSession.Transaction transaction = session.begin();
    assertThat(transaction.run("COPY copied FROM STDIN").getMessageTypes()).isEqualTo("G");
    assertThat(transaction.send(List.of(createCopyData("1\n2")), false).awaitResult().getOutcome())
        .isEqualTo(new Outcome.CopyIn());
    assertThat(
            transaction
                .send(List.of(createCopyData("\n3\n"), new Operation.CopyDone()), true)
                .awaitResult()
                .getMessageTypes())
        .isEqualTo("C");
    assertThat(session.run("COPY copied TO STDOUT").getMessageTypes()).isEqualTo("HdddcC");
  }

  @Test
  void reportsEveryKindOfFailedCopy() throws InterruptedException {
    session.query("CREATE TABLE rejected (id int PRIMARY KEY)");
    TestSession.Transaction transaction = session.begin();
    transaction.query("SAVEPOINT s");
    assertThat(transaction.run("COPY missing FROM STDIN").getSqlState()).isEqualTo("42P01");
    transaction.query("ROLLBACK TO s", "COPY rejected FROM STDIN");
    assertThat(
            transaction
                .send(List.of(new Operation.CopyFail("no")), false)
                .awaitResult()
                .getSqlState())
        .isEqualTo("57014");
    transaction.query("ROLLBACK TO s", "COPY rejected FROM STDIN");
    TestSession.Result result;
    do {
      result = transaction.send(List.of(createCopyData("text\n")), false).awaitResult();
      Thread.sleep(5);
    } while (result.getOutcome() instanceof Outcome.CopyIn);
    assertThat(result.getSqlState()).isEqualTo("22P02");
    transaction.query("ROLLBACK TO s", "COPY rejected FROM STDIN");
    transaction.call(EngineTransaction::abort);
    assertThat(session.query("TABLE rejected")).isEmpty();
  }

  @Test
  void stopsProducingOutputWhilePaused() throws InterruptedException {
    TestSession.Transaction transaction = session.begin();
    transaction.query("SELECT 1");
    transaction.call(target -> target.setOutputPaused(true));
    transaction.send(
        TestSession.toQueries("SELECT repeat('x', 1000) FROM generate_series(1, 20000)"), true);
    Thread.sleep(300);
    assertThat(transaction.chunkSizes.size()).isLessThan(10);
    transaction.call(target -> target.setOutputPaused(false));
    assertThat(transaction.awaitResult().getRows().size()).isEqualTo(20000);
    assertThat(transaction.chunkSizes)
        .allMatch(size -> size < 2 * TransactionListener.OUTPUT_CHUNK_BYTES);
  }

  @Test
  void neverCancelsTheNextUserOfABackend() {
    for (int round = 0; round < 100; round++) {
      TestSession.Transaction transaction =
          session.send("SELECT pg_sleep(0.000" + round % 10 + ")");
      transaction.call(EngineTransaction::cancel);
      assertThat(transaction.awaitResult().getSqlState()).isIn("ok", "57014");
      otherSession.query("SELECT pg_sleep(0.002)");
    }
    TestSession.Transaction transaction = session.send("SELECT pg_sleep(100)");
    transaction.call(EngineTransaction::cancel);
    assertThat(transaction.awaitResult().getSqlState()).isEqualTo("57014");
  }

  /** No statement can hold the relation extension lock, so many writers contend for it. */
  @Test
  void keepsTransactionsThatExtendATableBesideTheApplier() {
    session.query("CREATE TABLE extended (payload char(500)) WITH (fillfactor = 10)");
    String insert = "INSERT INTO extended SELECT 'x' FROM generate_series(1, 1000)";
    TestSession.Transaction remote = session.begin();
    remote.query(insert);
    Writeset writeset = remote.finishWithoutCommit();
    List<TestSession.Transaction> writers =
        IntStream.range(0, 3).mapToObj(index -> replica.openSession().begin()).toList();

    for (int round = 0; round < 8; round++) {
      writers.forEach(writer -> writer.send(TestSession.toQueries(insert), false));
      replica.commit(writeset, version -> {});
      writers.forEach(writer -> assertThat(writer.awaitResult().getSqlState()).isEqualTo("ok"));
    }

    writers.forEach(writer -> writer.call(EngineTransaction::abort));
    session.query("DROP TABLE extended");
  }

  @Test
  void abortsIdleAndUncancellableBlockersOfTheApplier() {
    session.query(
        "CREATE TABLE contended AS SELECT id, 0 AS total FROM generate_series(1, 2) id",
        "ALTER TABLE contended ADD PRIMARY KEY (id)");
    TestSession.Transaction winner = session.begin();
    winner.query("UPDATE contended SET total = 1");
    Writeset writeset = winner.finishWithoutCommit();
    TestSession.Transaction idle = session.begin();
    idle.query("UPDATE contended SET total = 2 WHERE id = 1");
    TestSession.Transaction running = otherSession.begin();
    running.query("UPDATE contended SET total = 3 WHERE id = 2", "SAVEPOINT s");
    running.send(
        TestSession.toQueries(
            "DO 'BEGIN LOOP BEGIN PERFORM pg_sleep(9); EXCEPTION WHEN query_canceled THEN END; END LOOP; END'"),
        false);

    replica.commit(writeset, version -> {});

    assertThat(running.awaitResult().getSqlState()).isEqualTo("40001");
    assertThat(idle.commit().getSqlState()).isEqualTo("40001");
    assertThat(session.query("SELECT sum(total) FROM contended")).containsExactly("2");
  }

  @Test
  void keepsTheTemporaryTablesOfABlockerThatCancelsSlowly() {
    session.query(
        "CREATE TABLE tallies (id int PRIMARY KEY, total int)",
        "INSERT INTO tallies VALUES (1, 0)");
    otherSession.query("CREATE TEMP TABLE basket AS SELECT 7 AS seat");
    TestSession.Transaction winner = session.begin();
    winner.query("UPDATE tallies SET total = 1");
    Writeset writeset = winner.finishWithoutCommit();
    TestSession.Transaction blocker = otherSession.begin();
    blocker.query("UPDATE tallies SET total = 2", "SAVEPOINT s");
    // Cancellation is repeated every 20 ms, so this outlasts the 100 ms of other backends.
    blocker.send(
        TestSession.toQueries(
            "DO 'BEGIN FOR i IN 1..9 LOOP BEGIN PERFORM pg_sleep(9); EXCEPTION WHEN query_canceled THEN END; END LOOP; END'"),
        false);

    replica.commit(writeset, version -> {});

    assertThat(blocker.awaitResult().getSqlState()).isEqualTo("40001");
    assertThat(otherSession.query("TABLE basket")).containsExactly("7");
    otherSession.query("DROP TABLE basket");
  }

  @Test
  void neverShowsATruncatedTableAsEmptyToAnOlderSnapshot() {
    session.query("CREATE TABLE truncated AS SELECT 1 AS id");
    TestSession.Transaction reader = otherSession.begin();
    reader.query("SELECT 1");
    session.query("TRUNCATE truncated");
    assertThat(reader.run("TABLE truncated").getSqlState()).isEqualTo("40001");
  }

  @Test
  void abortsTheLongestIdleTransactionOnlyForAnInteractiveWaiter() {
    List<TestSession.Transaction> open = new ArrayList<>();
    for (int count = 1; count < MAX_CONNECTIONS; count++) {
      open.add(session.begin());
      open.get(count - 1).query("SELECT 1");
    }
    assertThat(otherSession.query("SELECT 2")).containsExactly("2");
    TestSession.Transaction queued = session.begin().send(TestSession.toQueries("SELECT 3"), false);
    assertThat(queued.awaitResult().getRows()).containsExactly("3");
    queued.commit();
    assertThat(open.stream().map(transaction -> transaction.commit().getSqlState()))
        .startsWith("40001")
        .containsOnlyOnce("40001");
  }

  @Test
  void refusesATransactionWhileRunningOnesFillThePool() {
    List<TestSession.Transaction> open = new ArrayList<>();
    for (int count = 1; count < MAX_CONNECTIONS; count++) {
      open.add(session.begin().send(TestSession.toQueries("SELECT pg_sleep(60)"), false));
    }
    assertThat(session.begin().run("SELECT 1").getSqlState()).isEqualTo("57P03");
    TestSession.Transaction queued = session.begin().send(TestSession.toQueries("SELECT 3"), false);
    open.forEach(transaction -> transaction.call(EngineTransaction::abort));
    assertThat(queued.awaitResult().getRows()).containsExactly("3");
    queued.commit();
  }

  @Test
  void runsMaintenanceCommands() {
    session.query("CREATE TABLE vacuumed AS SELECT generate_series(1, 50) AS id");
    session.query("VACUUM ANALYZE vacuumed");
    assertThat(session.query("SELECT reltuples FROM pg_class WHERE relname = 'vacuumed'"))
        .containsExactly("50");
    session.query("ANALYZE vacuumed", "INSERT INTO vacuumed VALUES (0)");
    session.query("CREATE INDEX ordered ON vacuumed (id)");
    session.query("REINDEX TABLE vacuumed");
    assertThat(session.run("SELECT 1", "VACUUM").getSqlState()).isEqualTo("25001");
  }
}
