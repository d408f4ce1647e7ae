package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.backup.ImageFile;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.server.ControlFile;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.replica.engine.EngineImage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A physical base backup through PostgreSQL's low-level backup functions.
 *
 * <p>The data files are read while they change, and the WAL from the start of the backup repairs
 * them during the first start. That WAL is cut off at the captured position, so recovery ends at
 * exactly the captured version, and apply waits only for one query. An {@link ImageWal} provides
 * the WAL. The checksums of the pages, the control file and the WAL are verified.
 */
public final class PostgresImage implements EngineImage {
  private static final String DATA = PostgresServer.DATA + "/";
  private static final String CONTROL_FILE = DATA + ControlFile.PATH;

  private final Path directory;
  private final DiskQueue disk;
  private final BackendConnection connection;
  private final ImageWal wal;
  private final Map<String, byte[]> memoryFiles = new ConcurrentHashMap<>();

  private List<ImageFile> baseFiles = List.of();
  private @Nullable PageVerifier pages;
  private @Nullable CommitStatusVerifier commitStatuses;

  private PostgresImage(
      Path directory, DiskQueue disk, BackendConnection connection, ImageWal wal) {
    this.directory = directory;
    this.disk = disk;
    this.connection = connection;
    this.wal = wal;
  }

  /**
   * {@code directory} is the engine's. The image fails once the WAL that has not been copied
   * exceeds {@code maxWalBytes}.
   */
  public static CompletableFuture<EngineImage> open(
      Connector connector, Path directory, DiskQueue disk, long maxWalBytes) {
    return ImageWal.reserveWal(connector, disk, directory, maxWalBytes)
        .thenCompose(
            wal ->
                connector
                    .connectAsSuperuser(Map.of("jit", "off"))
                    .whenComplete(
                        (connection, failure) -> {
                          if (failure != null) {
                            wal.close();
                          }
                        })
                    .thenApply(connection -> new PostgresImage(directory, disk, connection, wal)))
        .thenCompose(PostgresImage::startBackup);
  }

  /** Blocks. Returns the size of the base files of an image that is opened now. */
  public static long measureBaseBytes(Path directory) throws IOException {
    return DataFiles.listFiles(directory, directory.resolve(DATA)).stream()
        .mapToLong(ImageFile::sizeBytes)
        .sum();
  }

  private CompletableFuture<EngineImage> startBackup() {
    return CommitStatusVerifier.open(connection)
        .thenCompose(
            verifier -> {
              commitStatuses = verifier;
              return queryLsn("pg_backup_start('lazyrep', fast => true)");
            })
        .thenCompose(
            lsn -> {
              wal.setStartLsn(lsn);
              return PageVerifier.open(connection, directory, lsn);
            })
        .thenCompose(
            verifier -> {
              pages = verifier;
              return disk.supply(() -> DataFiles.listFiles(directory, directory.resolve(DATA)));
            })
        .<EngineImage>thenApply(
            files -> {
              baseFiles = files;
              return this;
            })
        .whenComplete(
            (image, failure) -> {
              if (failure != null) {
                close();
              }
            });
  }

  @Override
  public List<ImageFile> getBaseFiles() {
    return baseFiles;
  }

  @Override
  public CompletableFuture<Void> endBaseCopy() {
    PageVerifier verifier = Objects.requireNonNull(pages);
    return verifier
        .checkCachedPages(disk)
        .thenCompose(checked -> verifier.checkZeroPages(disk))
        .thenCompose(checked -> Objects.requireNonNull(commitStatuses).checkStatuses())
        .thenCompose(
            checked ->
                disk.perform(
                    () ->
                        memoryFiles.put(
                            CONTROL_FILE, ControlFile.readContent(directory.resolve(DATA)))))
        .thenCompose(
            ignored ->
                connection.query("SELECT labelfile FROM pg_backup_stop(wait_for_archive => false)"))
        .thenAccept(
            result ->
                memoryFiles.put(
                    DATA + "backup_label",
                    result.getOnlyRow().getString(0).getBytes(StandardCharsets.UTF_8)));
  }

  @Override
  public CompletableFuture<Void> checkWithoutWitness() {
    return Objects.requireNonNull(pages).checkListedPages(disk);
  }

  @Override
  public CompletableFuture<Void> capture() {
    return queryLsn("pg_current_wal_insert_lsn()").thenAccept(wal::setCapturedLsn);
  }

  @Override
  public CompletableFuture<List<ImageFile>> listLogFiles(int copiedFileCount) {
    return wal.listCompleteSegments(copiedFileCount);
  }

  /** The last segment follows other files, because it differs from the log file of its name. */
  @Override
  public CompletableFuture<List<ImageFile>> listFinalFiles() {
    return wal.listCapturedSegments()
        .thenApply(
            segments -> {
              List<ImageFile> files = new ArrayList<>(segments);
              memoryFiles.forEach(
                  (path, bytes) -> files.add(new ImageFile(path, false, bytes.length)));
              ImageWal.LastSegment last = wal.getLastSegment();
              files.add(last.file());
              memoryFiles.put(last.file().path(), last.prefix());
              return files;
            });
  }

  /** Zeros follow the end of a file that is shorter than listed. */
  @Override
  public byte[] readRange(String path, long offset, int length) throws IOException {
    wal.requireRetained();
    byte[] content = memoryFiles.get(path);
    if (content != null) {
      int start = (int) Math.min(offset, content.length);
      return Arrays.copyOfRange(content, start, start + length);
    }
    if (path.startsWith(WalFiles.PATH_PREFIX)) {
      return wal.readSegment(path, offset, length);
    }
    byte[] bytes = Objects.requireNonNull(pages).readRange(path, offset, length);
    Objects.requireNonNull(commitStatuses).recordRange(path, offset, bytes);
    return bytes.length == length ? bytes : Arrays.copyOf(bytes, length);
  }

  private CompletableFuture<Long> queryLsn(String expression) {
    return connection
        .query("SELECT (" + expression + " - '0/0')::bigint")
        .thenApply(result -> result.getOnlyRow().getLong(0));
  }

  @Override
  public void close() {
    wal.close();
    connection.close();
  }
}
