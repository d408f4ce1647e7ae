package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.engine.postgres.backup.PageInventory;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.server.ControlFile;
import io.lazyrep.engine.postgres.server.PostgresServer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link TestReplica#start} ends the running server without a checkpoint, like a crash. */
@Timeout(300)
class TruncatedTableTest {
  private static final int PAGE_BYTES = 8192;
  private static final String EXPECTED_ERROR = "of table public.seats lacks page";

  @TempDir Path directory;
  private TestReplica replica;
  private Path tableFile;

  @BeforeEach
  void createTable() throws IOException {
    replica = new TestReplica(directory, Map.of());
    executeStatements(
        "CREATE TABLE public.seats (id int, holder int) WITH (autovacuum_enabled = off)",
        "INSERT INTO public.seats SELECT generate_series(1, 5000), 7");
    BackendConnection connection = replica.connectSuperuser();
    String path =
        replica
            .await(() -> connection.query("SELECT pg_relation_filepath('public.seats')"))
            .getOnlyRow()
            .getString(0);
    tableFile = directory.resolve(PostgresServer.DATA).resolve(path);
  }

  @AfterEach
  void closeReplica() {
    replica.close();
  }

  @Test
  void findsMissingLastPageInPostingListAtEveryStart() throws IOException {
    executeStatements("CREATE INDEX ON public.seats (holder)", "CHECKPOINT");
    truncateTableFile(Files.size(tableFile) - PAGE_BYTES);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(replica::start).hasStackTraceContaining(EXPECTED_ERROR + " 22,");
    }
  }

  @Test
  void findsPagesThatRecoveryHasFilledWithZeros() throws IOException {
    executeStatements(
        "CREATE UNIQUE INDEX ON public.seats (id)",
        "CHECKPOINT",
        "INSERT INTO public.seats VALUES (5001, 7)");
    long sizeBytes = Files.size(tableFile);
    truncateTableFile(PAGE_BYTES);
    assertThatThrownBy(replica::start).hasStackTraceContaining(EXPECTED_ERROR);
    assertThat(tableFile).hasSize(sizeBytes);
  }

  /** Without {@code isRecorded}, the crash usually precedes the inventory of the checkpoint. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void findsMissingPagesOfTableWithoutIndex(boolean isRecorded, boolean isExtended)
      throws Exception {
    runCheckpoint(isRecorded);
    if (isExtended) {
      executeStatements("INSERT INTO public.seats VALUES (5001, 7)");
    }
    truncateTableFile(PAGE_BYTES);
    assertThatThrownBy(replica::start).hasStackTraceContaining(EXPECTED_ERROR + " 1,");
  }

  @Test
  void findsMissingPagesThatOnlyTheWalNames() throws Exception {
    Path inventoryFile = directory.resolve("page-inventory");
    executeStatements("SELECT pg_create_physical_replication_slot('test', true)");
    runCheckpoint(true);
    byte[] inventory = Files.readAllBytes(inventoryFile);
    long sizeBytes = Files.size(tableFile);
    executeStatements("INSERT INTO public.seats SELECT generate_series(1, 5000), 8");
    runCheckpoint(true);
    replica.await(replica.engine::stop);
    Files.write(inventoryFile, inventory);

    truncateTableFile(sizeBytes);
    assertThatThrownBy(replica::start).hasStackTraceContaining(EXPECTED_ERROR + " 23,");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acceptsRecordedPagesThatVacuumHasTruncatedAndUnusedPages(boolean hasLaterCheckpoint)
      throws Exception {
    runCheckpoint(true);
    executeStatements("DELETE FROM public.seats WHERE id > 1");
    while (Files.size(tableFile) > PAGE_BYTES) {
      executeStatements("VACUUM public.seats");
    }
    // As after a concurrent extension.
    Files.write(tableFile, new byte[3 * PAGE_BYTES], StandardOpenOption.APPEND);
    if (hasLaterCheckpoint) {
      executeStatements("CHECKPOINT");
    }
    assertThatCode(replica::start).doesNotThrowAnyException();
  }

  private void runCheckpoint(boolean waitsForInventory) throws Exception {
    executeStatements("CHECKPOINT");
    while (waitsForInventory
        && RecordFiles.readRecord(directory.resolve("page-inventory"), PageInventory.class)
                .redoLsn()
            != ControlFile.readRedoLsn(directory.resolve(PostgresServer.DATA))) {
      Thread.sleep(10);
    }
  }

  @Test
  void acceptsFileThatVacuumHasTruncated() throws IOException {
    executeStatements(
        "CREATE UNIQUE INDEX ON public.seats (id)",
        "CREATE INDEX by_holder ON public.seats (holder)",
        // VACUUM leaves the entries of an index that apply has invalidated.
        "UPDATE pg_index SET indisvalid = false, indisready = false WHERE indexrelid = 'public.by_holder'::regclass",
        "CHECKPOINT",
        "DELETE FROM public.seats WHERE id > 1");
    // A snapshot of the agent can keep the deleted rows for a moment.
    while (Files.size(tableFile) > PAGE_BYTES) {
      executeStatements("VACUUM public.seats");
    }
    replica.start();
    assertThat(tableFile).hasSize(PAGE_BYTES);
  }

  private void truncateTableFile(long sizeBytes) throws IOException {
    try (FileChannel channel = FileChannel.open(tableFile, StandardOpenOption.WRITE)) {
      channel.truncate(sizeBytes);
    }
  }

  private void executeStatements(String... statements) throws IOException {
    BackendConnection connection = replica.connectSuperuser();
    replica.await(() -> connection.executeScript("SET synchronous_commit = on"));
    for (String statement : statements) {
      replica.await(() -> connection.executeScript(statement));
    }
    replica.reactor.execute(connection::close);
  }
}
