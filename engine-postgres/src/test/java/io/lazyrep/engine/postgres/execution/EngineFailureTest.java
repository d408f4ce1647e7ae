package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.server.PostmasterFile;
import io.lazyrep.replica.engine.EngineCorruptionException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EngineFailureTest {
  private static void sendSignal(String signal, List<ProcessHandle> processes) throws Exception {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "kill -" + signal + " \"$@\"", "sh"));
    processes.forEach(process -> command.add(Long.toString(process.pid())));
    new ProcessBuilder(command).start().waitFor();
  }

  private static List<ProcessHandle> listServerProcesses(TestReplica replica) {
    ProcessHandle postmaster = ProcessHandle.of(replica.engine.getProcessId()).orElseThrow();
    return Stream.concat(Stream.of(postmaster), postmaster.children()).toList();
  }

  @Test
  void reportsAKilledOrPausedServerAndRestartsIt(@TempDir Path directory) throws Exception {
    // An interrupted initdb leaves this behind.
    Files.createDirectories(directory.resolve("data.incomplete.1/global"));
    try (TestReplica replica =
        new TestReplica(
            directory,
            Map.of(
                PostgresSettings.RESPONSE_TIMEOUT.key(), "2000",
                PostgresSettings.MAX_TRANSACTION_AGE.key(), "3000"))) {
      TestSession pinned = replica.openSession();
      pinned.query("CREATE TEMP TABLE staging (id int)");
      sendSignal("KILL", listServerProcesses(replica).subList(0, 1));
      assertThat(replica.failures.poll(30, TimeUnit.SECONDS)).isNotNull();
      replica.start();
      assertThat(pinned.run("SELECT 1").getSqlState()).isEqualTo("lost");

      sendSignal("STOP", listServerProcesses(replica));
      assertThat(replica.failures.poll(30, TimeUnit.SECONDS))
          .hasMessageContaining("did not respond");
      replica.start();
      assertThat(replica.openSession().run("SELECT pg_sleep(60)").getSqlState()).isEqualTo("25P04");
      assertThat(replica.failures).isEmpty();
    }
  }

  @Test
  void dropsTemporaryObjectsThatCrashHasLeft(@TempDir Path directory) throws Exception {
    try (TestReplica replica = new TestReplica(directory, Map.of())) {
      TestSession pinned = replica.openSession();
      pinned.query("CREATE TABLE orders (id serial, cents int)");
      pinned.query(
          "CREATE TEMP TABLE staging (LIKE orders INCLUDING DEFAULTS, number int GENERATED ALWAYS AS IDENTITY)",
          "CREATE TEMP VIEW report AS SELECT * FROM orders NATURAL JOIN staging",
          "CREATE TYPE pg_temp.span AS RANGE (subtype = int)",
          "CREATE AGGREGATE pg_temp.count_rows(*) (sfunc = int8inc, stype = bigint, initcond = 0)",
          "CREATE TYPE pg_temp.pair AS (item orders)",
          "CREATE FUNCTION pg_temp.get_id(orders) RETURNS int RETURN $1.id");
      BackendConnection beforeCrash = replica.connectSuperuser();
      replica.await(() -> beforeCrash.executeScript("CHECKPOINT"));
      sendSignal("KILL", listServerProcesses(replica));
      assertThat(replica.failures.poll(30, TimeUnit.SECONDS)).isNotNull();
      replica.start();
      assertThat(
              replica
                  .openSession()
                  .query(
                      "SELECT count(*) FROM pg_depend JOIN pg_namespace n ON n.oid = refobjid WHERE nspname ~ '^pg_temp'"))
          .containsExactly("0");
    }
  }

  @Test
  void reportsAServerThatAcceptsNoNewConnections(@TempDir Path directory) throws Exception {
    try (TestReplica replica = new TestReplica(directory, Map.of())) {
      sendSignal("TERM", listServerProcesses(replica).subList(0, 1));
      assertThat(replica.failures.poll(30, TimeUnit.SECONDS)).isNotNull();

      replica.start();
      Files.delete(PostmasterFile.read(directory.resolve("data")).orElseThrow().getSocket());
      assertThat(replica.failures.poll(30, TimeUnit.SECONDS)).hasMessageContaining("was deleted");

      replica.start();
      assertThat(replica.openSession().query("SELECT 1")).containsExactly("1");
    }
  }

  @Test
  void reportsAZeroedIndexPageButNoRaisedError(@TempDir Path directory) throws Exception {
    try (TestReplica replica = new TestReplica(directory, Map.of())) {
      TestSession session = replica.openSession();
      assertThat(session.run("DO 'BEGIN RAISE index_corrupted; END'").getSqlState())
          .isEqualTo("XX002");
      assertThat(replica.failures).isEmpty();

      List<String> methods = List.of("btree", "hash", "gist");
      List<Path> files = new ArrayList<>();
      for (String method : methods) {
        session.query(
            "CREATE TABLE %s_spans (span int4range)".formatted(method),
            "CREATE INDEX %1$s_index ON %1$s_spans USING %1$s (span)".formatted(method));
        files.add(
            directory
                .resolve("data")
                .resolve(
                    session
                        .query("SELECT pg_relation_filepath('%s_index')".formatted(method))
                        .get(0)));
      }
      BackendConnection superuser = replica.connectSuperuser();
      replica.await(() -> superuser.executeScript("CHECKPOINT"));
      replica.await(replica.engine::stop);
      for (Path file : files) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }
      replica.start();

      for (String method : methods) {
        replica.failures.clear();
        String insert = "INSERT INTO %s_spans VALUES ('[1,2)')".formatted(method);
        assertThat(replica.openSession().run(insert).getSqlState()).as(method).isEqualTo("40001");
        assertThat(replica.failures.poll(30, TimeUnit.SECONDS))
            .isInstanceOf(EngineCorruptionException.class);
      }
    }
  }

  /** Returns a connection that holds the advisory locks from 1 on. */
  private static BackendConnection fillLockTable(TestReplica replica) throws Exception {
    // Session locks survive the error, so that exactly no entry remains free.
    BackendConnection filler = replica.connectSuperuser();
    replica.await(
        () ->
            filler.executeScript(
                "CREATE FUNCTION pg_temp.take_lock(int8) RETURNS void LANGUAGE internal AS 'pg_advisory_lock_int8'"));
    assertThatThrownBy(
            () ->
                replica.await(
                    () ->
                        filler.executeScript(
                            "SELECT count(pg_temp.take_lock(key)) FROM generate_series(1, 100000) key")))
        .hasMessageContaining("53200");
    return filler;
  }

  @Test
  void appliesABatchWhoseLocksExceedTheLockTable(@TempDir Path directory) throws Exception {
    try (TestReplica replica =
        new TestReplica(directory, Map.of(PostgresSettings.MAX_CONNECTIONS.key(), "16"))) {
      TestSession session = replica.openSession();
      session.query(
          "DO $$BEGIN FOR i IN 0..99 LOOP EXECUTE format('CREATE TABLE sales_%s (code text PRIMARY KEY)', i); END LOOP; END$$");
      Writeset[] writesets = new Writeset[100];
      for (int index = 0; index < writesets.length; index++) {
        TestSession.Transaction loader = session.begin();
        loader.query("TRUNCATE sales_" + index, "INSERT INTO sales_" + index + " VALUES ('a')");
        writesets[index] = loader.finishWithoutCommit();
      }
      BackendConnection filler = fillLockTable(replica);
      replica.await(
          () ->
              filler.executeScript(
                  "SELECT count(lazyrep_pg_advisory_unlock(key::int8)) FROM generate_series(1, 100) key"));

      replica.startBatch(writesets).get(2, TimeUnit.MINUTES);

      assertThat(session.query("TABLE sales_0 UNION ALL TABLE sales_99")).containsExactly("a", "a");
      assertThat(replica.failures).isEmpty();
    }
  }

  @Test
  void applyAbortsOnlyTheTransactionThatFillsTheLockTable(@TempDir Path directory)
      throws Exception {
    try (TestReplica replica =
        new TestReplica(directory, Map.of(PostgresSettings.MAX_CONNECTIONS.key(), "16"))) {
      TestSession session = replica.openSession();
      session.query("CREATE TABLE imported (id int)", "CREATE TABLE shows (id int)");
      String[] savepoints =
          Collections.nCopies(200, List.of("SAVEPOINT autosave", "INSERT INTO imported VALUES (1)"))
              .stream()
              .flatMap(List::stream)
              .toArray(String[]::new);
      TestSession.Transaction writer = session.begin();
      writer.query("INSERT INTO shows VALUES (1)");
      Writeset writeset = writer.finishWithoutCommit();
      TestSession.Transaction bystander = replica.openSession().begin();
      bystander.query("INSERT INTO shows VALUES (2)");
      TestSession.Transaction loader = replica.openSession().begin();
      loader.query(savepoints);

      fillLockTable(replica);
      replica.commit(writeset, version -> {});

      assertThat(loader.run("SELECT 1").getSqlState()).isEqualTo("53200");
      assertThat(bystander.commit().getSqlState()).isEqualTo("ok");
      assertThat(session.query("SELECT count(*) FROM shows")).containsExactly("2");
      assertThat(replica.failures).isEmpty();
    }
  }

  /** The server gets ENOSPC when it extends the table, whose file is a link to /dev/full. */
  @Test
  void fullDiskAbortsATransactionWithARetryableError(@TempDir Path directory) throws Exception {
    try (TestReplica replica = new TestReplica(directory, Map.of())) {
      TestSession session = replica.openSession();
      session.query("CREATE TABLE receipts (id int)");
      String relativePath = session.query("SELECT pg_relation_filepath('receipts')").get(0);
      Path file = directory.resolve("data").resolve(relativePath);
      Files.delete(file);
      Files.createSymbolicLink(file, Path.of("/dev/full"));

      assertThat(session.run("INSERT INTO receipts VALUES (1)").getOutcome())
          .isInstanceOfSatisfying(
              Outcome.Aborted.class,
              aborted -> {
                assertThat(aborted.error().sqlState()).isEqualTo("40001");
                assertThat(aborted.error().message()).contains("No space left on device");
              });
      assertThat(session.run("DO 'BEGIN RAISE disk_full; END'").getSqlState()).isEqualTo("53100");
      Files.delete(file);
    }
  }
}
