package io.lazyrep.engine.postgres.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.backup.BlockLayout;
import io.lazyrep.core.backup.ImageFile;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.engine.postgres.TestPostgres;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.replica.engine.EngineCorruptionException;
import io.lazyrep.replica.engine.EngineImage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each fault changes a file of a running server. */
class PostgresImageTest {
  private static final int PAGE_BYTES = 8192;

  @TempDir static Path directory;
  private static TestPostgres server;
  private static Connector connector;
  private static BackendConnection connection;
  private EngineImage image;

  @BeforeAll
  static void startServer() throws Exception {
    server = new TestPostgres(directory);
    server.openApplierConnection();
    connector = server.createConnector("lazyrep");
    connection = openConnection();
  }

  private static BackendConnection openConnection() {
    return server.await(
        () ->
            connector.connectAsSuperuser(
                Map.of(
                    "search_path",
                    "public",
                    "synchronous_commit",
                    "on",
                    "session_replication_role",
                    "replica")));
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void openImage() {
    executeScript(
        """
        CREATE TABLE seats (id int PRIMARY KEY) WITH (autovacuum_enabled = off);
        INSERT INTO seats SELECT generate_series(1, 1000)""");
    startImage();
  }

  private void reopenImage() {
    server.getEventLoop().execute(image::close);
    startImage();
  }

  private void startImage() {
    image =
        server.await(
            () ->
                PostgresImage.open(
                    connector,
                    directory,
                    new DiskQueue(Runnable::run, server.getEventLoop()),
                    Long.MAX_VALUE));
  }

  @AfterEach
  void closeImage() {
    server.getEventLoop().execute(image::close);
    executeScript("DROP TABLE seats");
  }

  @Test
  void acceptsAPageOfZerosThatTheWalRestores() throws IOException {
    executeScript("DELETE FROM seats WHERE ctid = '(1,1)'");
    changeFile(getRelationPath("seats"), PAGE_BYTES, PAGE_BYTES, page -> new byte[PAGE_BYTES]);

    assertThat(copyImage()).extracting(ImageFile::path).contains("data/backup_label");
  }

  @ParameterizedTest
  @ValueSource(strings = {"seats", "seats_pkey"})
  void refusesAPageWithAFlippedBit(String relation) throws IOException {
    flipBit(getRelationPath(relation), 2 * PAGE_BYTES - 100);

    assertThatThrownBy(this::copyImage)
        .isInstanceOf(EngineCorruptionException.class)
        .hasMessageContaining("invalid page in block 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"seats", "seats_pkey"})
  void refusesAnOlderPageOfZeros(String relation) throws IOException {
    changeFile(getRelationPath(relation), PAGE_BYTES, PAGE_BYTES, page -> new byte[PAGE_BYTES]);

    assertThatThrownBy(this::copyImage)
        .isInstanceOf(EngineCorruptionException.class)
        .hasMessageContaining("has only zeros on disk");
  }

  @ParameterizedTest
  @ValueSource(strings = {"seats", "seats_pkey"})
  void refusesAPageWhoseLastWriteWasLost(String relation) throws IOException {
    String path = getRelationPath(relation);
    byte[] oldContent = Files.readAllBytes(directory.resolve("data").resolve(path));
    executeScript("INSERT INTO seats VALUES (1001)");
    reopenImage();
    changeFile(path, 0, oldContent.length, content -> oldContent);

    assertThatThrownBy(this::copyImage)
        .isInstanceOf(EngineCorruptionException.class)
        .hasMessageContaining("is outdated on disk");
  }

  /** CREATE INDEX bypasses the server's buffers. */
  @Test
  void refusesAnUncachedIndexPageOfZeros() throws IOException {
    executeScript("CREATE INDEX uncached ON seats (id)");
    reopenImage();
    changeFile(getRelationPath("uncached"), PAGE_BYTES, PAGE_BYTES, page -> new byte[PAGE_BYTES]);

    assertThatThrownBy(this::copyImage)
        .isInstanceOf(EngineCorruptionException.class)
        .hasMessageContaining("unexpected zero page at block 1");
  }

  @Test
  void acceptsAnUnusedIndexPageOfZeros() throws IOException {
    Files.write(
        directory.resolve("data").resolve(getRelationPath("seats_pkey")),
        new byte[PAGE_BYTES],
        StandardOpenOption.APPEND);
    reopenImage();

    assertThat(copyImage()).extracting(ImageFile::path).contains("data/backup_label");
  }

  /** The zeros stand for pages that the build has added after the checkpoint of the image. */
  @Test
  void acceptsPagesOfZerosInAGistIndexThatIsBeingBuilt() throws IOException {
    executeScript(
        """
        CREATE TABLE barrier ();
        CREATE FUNCTION wait_at_last_row(id int) RETURNS box IMMUTABLE LANGUAGE plpgsql AS
          'BEGIN IF id = 1000 THEN PERFORM FROM public.barrier; END IF; RETURN box(point(id, id)); END'""");
    executeScript("BEGIN; LOCK TABLE barrier");
    BackendConnection builder = openConnection();
    CompletableFuture<?> build =
        server.await(
            () ->
                CompletableFuture.completedFuture(
                    builder.executeScript(
                        "CREATE INDEX CONCURRENTLY boxes ON seats USING gist (wait_at_last_row(id))")));
    try {
      String isWaiting =
          "SELECT (count(*) > 0)::text FROM pg_locks WHERE NOT granted AND relation = 'barrier'::regclass";
      while (!build.isDone() && !Boolean.parseBoolean(queryValue(isWaiting))) {
        executeScript("SELECT pg_sleep(0.01)");
      }
      reopenImage();
      changeFile(getRelationPath("boxes"), 0, 2 * PAGE_BYTES, pages -> new byte[2 * PAGE_BYTES]);

      assertThat(copyImage()).extracting(ImageFile::path).contains("data/backup_label");
    } finally {
      executeScript("ROLLBACK");
      server.await(() -> build);
      server.getEventLoop().execute(builder::close);
    }
  }

  /** Before PostgreSQL 17, a sorted build leaves the LSN of an unfinished build in its pages. */
  @Test
  void refusesACachedPageOfZerosInASortedGistIndex() throws IOException {
    executeScript("CREATE INDEX points ON seats USING gist (point(id, id))");
    queryValue("SELECT length(lazyrep_internal.read_page('points', 1))::text");
    reopenImage();
    changeFile(getRelationPath("points"), PAGE_BYTES, PAGE_BYTES, page -> new byte[PAGE_BYTES]);

    assertThatThrownBy(this::copyImage)
        .isInstanceOf(EngineCorruptionException.class)
        .hasMessageContaining("has only zeros");
  }

  /** The index gets a copy of its file, of which the server has cached no page. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "gist (int4range(id, id + 1))",
        "gin ((ARRAY[id % 2000, -1]))",
        "spgist (int4range(id, id + 1))",
        "brin (id, (id + 1), (md5(id::text))) WITH (pages_per_range = 1)",
        "hash ((id % 2000))"
      })
  void refusesOnlyUsedPagesOfZerosInOtherIndexes(String definition) throws IOException {
    executeScript("CREATE INDEX other ON seats USING " + definition);
    executeScript("INSERT INTO seats SELECT generate_series(1001, 30000)");
    if (!definition.startsWith("hash")) {
      // Only a new index has no free pages, and only a grown hash index has unused buckets.
      executeScript("REINDEX INDEX other");
    }
    executeScript("CHECKPOINT");
    byte[] content =
        Files.readAllBytes(directory.resolve("data").resolve(getRelationPath("other")));
    int pageCount = content.length / PAGE_BYTES;
    replaceIndexFile("other", Arrays.copyOf(content, content.length + PAGE_BYTES));
    assertThat(copyImage()).extracting(ImageFile::path).contains("data/backup_label");

    for (int pageNumber : new int[] {0, 1, pageCount / 2}) {
      byte[] corrupt = content.clone();
      Arrays.fill(corrupt, pageNumber * PAGE_BYTES, (pageNumber + 1) * PAGE_BYTES, (byte) 0);
      replaceIndexFile("other", corrupt);

      assertThatThrownBy(this::copyImage)
          .isInstanceOf(EngineCorruptionException.class)
          .hasMessageContaining("refers to block " + pageNumber + ",");
    }
  }

  private void replaceIndexFile(String index, byte[] content) throws IOException {
    Path oldFile = directory.resolve("data").resolve(getRelationPath(index));
    long fileNode = Long.parseLong(oldFile.getFileName().toString()) + 1_000_000;
    Files.setOwner(
        Files.write(oldFile.resolveSibling(Long.toString(fileNode)), content),
        Files.getOwner(oldFile));
    executeScript(
        "UPDATE pg_class SET relfilenode = %d WHERE relname = '%s'".formatted(fileNode, index));
    reopenImage();
  }

  @Test
  void refusesACorruptWalRecord() throws IOException {
    String lsn = queryValue("SELECT pg_logical_emit_message(true, 'test', 'content')::text");
    executeScript("SELECT pg_switch_wal()");
    String location = " FROM pg_walfile_name_offset('%s'::pg_lsn + 4)".formatted(lsn);
    flipBit(
        queryValue("SELECT 'pg_wal/' || file_name" + location),
        Long.parseLong(queryValue("SELECT file_offset::text" + location)));

    assertThatThrownBy(this::copyImage).hasMessageContaining("the WAL of the image is unreadable");
  }

  /** With this many, one of them is almost certainly the first entry of the directory. */
  @Test
  void ignoresPreallocatedWalSegments() throws IOException {
    List<Path> segments = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      Path segment = directory.resolve("data/pg_wal/00000001%08X00000000".formatted(1000 + index));
      segments.add(Files.write(segment, new byte[PAGE_BYTES]));
    }

    assertThat(copyImage()).extracting(ImageFile::path).contains("data/backup_label");
    for (Path segment : segments) {
      Files.delete(segment);
    }
  }

  @Test
  void refusesACorruptControlFile() throws IOException {
    flipBit("global/pg_control", 1);

    assertThatThrownBy(this::copyImage).hasMessageContaining("pg_control fails its checksum");
  }

  /** Returns the final files. */
  private List<ImageFile> copyImage() throws IOException {
    BlockLayout layout = new BlockLayout(image.getBaseFiles());
    for (long index = 0; index < layout.getBlockCount(); index++) {
      BlockLayout.Block block = layout.getBlock(index);
      image.readRange(block.path(), block.offset(), block.length());
    }
    server.await(image::endBaseCopy);
    server.await(image::capture);
    return server.await(image::listFinalFiles);
  }

  private static void flipBit(String path, long offset) throws IOException {
    changeFile(path, offset, 1, bytes -> new byte[] {(byte) (bytes[0] ^ 1)});
  }

  private static void changeFile(String path, long offset, int length, UnaryOperator<byte[]> change)
      throws IOException {
    try (FileChannel file =
        FileChannel.open(
            directory.resolve("data").resolve(path),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      RecordFiles.writeFully(
          file, ByteBuffer.wrap(change.apply(RecordFiles.readRange(file, offset, length))), offset);
    }
  }

  private static String getRelationPath(String relation) {
    return queryValue("SELECT pg_relation_filepath('" + relation + "')");
  }

  private static String queryValue(String sql) {
    return server.await(() -> connection.query(sql)).getOnlyRow().getString(0);
  }

  private static void executeScript(String sql) {
    server.await(() -> connection.executeScript(sql));
  }
}
