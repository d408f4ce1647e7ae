package io.lazyrep.engine.postgres.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.backup.ImageFile;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.engine.postgres.TestPostgres;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.replica.engine.EngineImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ImageWalTest {
  /** Four segments. */
  private static final long MAX_WAL_BYTES = 64 << 20;

  private static final int SEGMENTS_PER_PHASE = 6;

  @TempDir Path sourceDirectory;
  @TempDir Path copyDirectory;
  private TestPostgres server;
  private BackendConnection connection;
  private EngineImage image;
  private List<ImageFile> copiedLogFiles = List.of();
  private int rowCount;

  @BeforeEach
  void openImage() throws Exception {
    Map<String, String> settings = Map.of("postgres.max_wal_size_mb", "64");
    server = new TestPostgres(sourceDirectory, settings);
    server.openApplierConnection();
    Connector connector = server.createConnector("lazyrep");
    connection = connect(server);
    executeScript("CREATE TABLE public.seats (id int)");
    image =
        server.await(
            () ->
                PostgresImage.open(
                    connector,
                    sourceDirectory,
                    new DiskQueue(Runnable::run, server.getEventLoop()),
                    MAX_WAL_BYTES));
    copyFiles(image.getBaseFiles());
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void copyRecoversToCapturedPositionAfterSourceHasRemovedItsSegments() throws Exception {
    streamSegments();
    server.await(image::endBaseCopy);
    insertRow();
    server.await(image::capture);
    int capturedRowCount = rowCount;
    streamSegments();
    List<ImageFile> finalFiles = server.await(image::listFinalFiles);
    // The slot that tracks row locks can lag.
    while (Files.exists(sourceDirectory.resolve(finalFiles.get(finalFiles.size() - 1).path()))) {
      executeScript("CHECKPOINT");
    }
    int commonCount = Arrays.mismatch(finalFiles.toArray(), copiedLogFiles.toArray());
    assertThat(commonCount).isGreaterThanOrEqualTo(SEGMENTS_PER_PHASE);
    for (ImageFile file : copiedLogFiles.subList(commonCount, copiedLogFiles.size())) {
      Files.delete(copyDirectory.resolve(file.path()));
    }
    copyFiles(finalFiles.subList(commonCount, finalFiles.size()));
    try (TestPostgres copy = new TestPostgres(copyDirectory)) {
      BackendConnection reader = connect(copy);
      assertThat(
              copy.await(() -> reader.query("SELECT count(*) FROM public.seats"))
                  .getOnlyRow()
                  .getLong(0))
          .isEqualTo(capturedRowCount);
    }
  }

  @Test
  void releasesWalThatReceiverDoesNotCopy() {
    for (int count = 0; count < SEGMENTS_PER_PHASE; count++) {
      finishSegment();
    }
    while (!server
        .await(
            () -> connection.query("SELECT 1 FROM pg_replication_slots WHERE slot_name ~ 'image'"))
        .rows()
        .isEmpty()) {
      executeScript("SELECT pg_sleep(0.01)");
    }

    assertThatThrownBy(() -> server.await(() -> image.listLogFiles(0)))
        .hasMessageContaining("the receiver lacks over 64 MB");
  }

  private void streamSegments() throws IOException {
    for (int count = 0; count < SEGMENTS_PER_PHASE; count++) {
      finishSegment();
      List<ImageFile> files = server.await(() -> image.listLogFiles(copiedLogFiles.size()));
      copyFiles(files.subList(copiedLogFiles.size(), files.size()));
      copiedLogFiles = files;
    }
  }

  /** The second row begins the next segment. */
  private void finishSegment() {
    insertRow();
    executeScript("SELECT pg_switch_wal()");
    insertRow();
  }

  private void insertRow() {
    executeScript("INSERT INTO public.seats VALUES (" + ++rowCount + ")");
  }

  private void copyFiles(List<ImageFile> files) throws IOException {
    for (ImageFile file : files) {
      Path path = copyDirectory.resolve(file.path());
      if (file.isDirectory()) {
        Files.createDirectories(path);
      } else {
        Files.write(path, image.readRange(file.path(), 0, Math.toIntExact(file.sizeBytes())));
      }
    }
  }

  private void executeScript(String sql) {
    server.await(() -> connection.executeScript(sql));
  }

  private static BackendConnection connect(TestPostgres server) {
    Connector connector = server.createConnector("lazyrep");
    return server.await(
        () ->
            connector.connectAsSuperuser(
                Map.of("synchronous_commit", "on", "session_replication_role", "replica")));
  }
}
