package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.backup.ImageFile;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.replica.engine.EngineImage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A physical base backup through PostgreSQL's low-level backup functions.
 *
 * <p>The data files are read while they change, and the WAL from the start of the backup repairs
 * them during the first start. That WAL is cut off at the captured position, so recovery ends at
 * exactly the captured version, and apply waits only for one query. A {@link WalReservation}
 * retains the WAL. The checksums of the pages, the control file and the WAL are verified.
 */
public final class PostgresImage implements EngineImage {
  private static final String DATA = PostgresServer.DATA + "/";
  private static final String WAL = DATA + "pg_wal/";
  private static final String CONTROL_FILE = DATA + "global/pg_control";

  /** The file name of a position at a segment boundary depends on the release, so add one byte. */
  private static final String LIST_SEGMENTS =
      """
      SELECT pg_walfile_name('0/1'::pg_lsn + start), size, least(size, $2::bigint - start)
      FROM (SELECT setting::bigint AS size FROM pg_settings WHERE name = 'wal_segment_size') AS s,
        generate_series($1::bigint / size * size, $2::bigint - 1, size) AS start""";

  private static final String DESCRIBE_WAL =
      "SELECT setting, timeline_id FROM pg_config(), pg_control_checkpoint() WHERE name = 'BINDIR'";

  private final Path directory;
  private final DiskQueue disk;
  private final BackendConnection connection;
  private final WalReservation reservation;
  private final Map<String, byte[]> memoryFiles = new ConcurrentHashMap<>();

  /** How much of each WAL segment precedes the captured position. */
  private final Map<String, Long> segmentLengths = new ConcurrentHashMap<>();

  private List<ImageFile> baseFiles = List.of();
  private @Nullable PageVerifier pages;
  private long startLsn;
  private long capturedLsn;

  private PostgresImage(
      Path directory, DiskQueue disk, BackendConnection connection, WalReservation reservation) {
    this.directory = directory;
    this.disk = disk;
    this.connection = connection;
    this.reservation = reservation;
  }

  /**
   * {@code directory} is the engine's. The image fails once its WAL exceeds {@code maxWalBytes}.
   */
  public static CompletableFuture<EngineImage> open(
      Connector connector, Path directory, DiskQueue disk, long maxWalBytes) {
    return WalReservation.reserveWal(connector, directory.resolve(WAL), maxWalBytes)
        .thenCompose(
            reservation ->
                connector
                    .connectAsSuperuser(Map.of("jit", "off"))
                    .whenComplete(
                        (connection, failure) -> {
                          if (failure != null) {
                            reservation.close();
                          }
                        })
                    .thenApply(
                        connection -> new PostgresImage(directory, disk, connection, reservation)))
        .thenCompose(PostgresImage::startBackup);
  }

  private CompletableFuture<EngineImage> startBackup() {
    return queryLsn("pg_backup_start('lazyrep', fast => true)")
        .thenCompose(
            lsn -> {
              startLsn = lsn;
              return PageVerifier.open(connection, this::readDataFile, lsn);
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
        .thenCompose(
            checked -> disk.perform(() -> memoryFiles.put(CONTROL_FILE, readControlFile())))
        .thenCompose(
            ignored ->
                connection.query("SELECT labelfile FROM pg_backup_stop(wait_for_archive => false)"))
        .thenAccept(
            result ->
                memoryFiles.put(
                    DATA + "backup_label",
                    result.getOnlyRow().getString(0).getBytes(StandardCharsets.UTF_8)));
  }

  /** A read can overlap the server's write of this file, which no WAL record repairs. */
  private byte[] readControlFile() throws IOException {
    byte[] previous;
    byte[] current = {};
    do {
      previous = current;
      current = Files.readAllBytes(directory.resolve(CONTROL_FILE));
    } while (!Arrays.equals(previous, current));
    if (!hasControlChecksum(current)) {
      throw new IOException(CONTROL_FILE + " fails its checksum");
    }
    return current;
  }

  /** The fields, whose size depends on the release, are followed by their CRC-32C. */
  private static boolean hasControlChecksum(byte[] content) {
    ByteBuffer words = ByteBuffer.wrap(content).order(ByteOrder.nativeOrder());
    return IntStream.range(1, content.length / Integer.BYTES)
        .map(index -> index * Integer.BYTES)
        .anyMatch(
            offset ->
                words.getInt(offset)
                    == RecordFiles.computeChecksum(ByteBuffer.wrap(content, 0, offset)));
  }

  @Override
  public CompletableFuture<Void> capture() {
    return queryLsn("pg_current_wal_insert_lsn()").thenAccept(lsn -> capturedLsn = lsn);
  }

  @Override
  public CompletableFuture<List<ImageFile>> listFinalFiles() {
    // The switch writes everything before it to the segment files. It does nothing in an empty
    // segment, whose file an idle server has not created, so a record must precede it.
    return queryLsn("pg_create_restore_point('lazyrep_image')")
        .thenCompose(
            endLsn ->
                connection
                    .query("SELECT pg_switch_wal()")
                    .thenCompose(switched -> verifyWal(endLsn)))
        .thenCompose(ignored -> connection.query(LIST_SEGMENTS, startLsn, capturedLsn))
        .thenApply(
            segments -> {
              List<ImageFile> files = new ArrayList<>();
              for (Row segment : segments.rows()) {
                files.add(new ImageFile(WAL + segment.getString(0), false, segment.getLong(1)));
                segmentLengths.put(WAL + segment.getString(0), segment.getLong(2));
              }
              memoryFiles.forEach(
                  (path, bytes) -> files.add(new ImageFile(path, false, bytes.length)));
              return files;
            });
  }

  /** Recovery would take a corrupt record for the end of the WAL. */
  private CompletableFuture<Void> verifyWal(long endLsn) {
    return connection
        .query(DESCRIBE_WAL)
        .thenCompose(result -> disk.supply(() -> startWalReader(result.getOnlyRow(), endLsn)))
        .thenCompose(
            process -> {
              connection.getCloseFuture().thenRun(process::destroy);
              return process.onExit();
            })
        .thenComposeAsync(
            process ->
                disk.perform(
                    () -> {
                      if (process.exitValue() != 0) {
                        throw new IOException(
                            "the WAL of the image is unreadable: "
                                + new String(
                                        process.getErrorStream().readAllBytes(),
                                        StandardCharsets.UTF_8)
                                    .strip());
                      }
                    }),
            disk.loop());
  }

  private Process startWalReader(Row wal, long endLsn) throws IOException {
    return new ProcessBuilder(
            Path.of(wal.getString(0), "pg_waldump").toString(),
            "--quiet",
            "--path=" + directory.resolve(WAL),
            "--timeline=" + wal.getInt(1),
            "--start=" + formatLsn(startLsn),
            "--end=" + formatLsn(endLsn))
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  private static String formatLsn(long lsn) {
    return "%X/%X".formatted(lsn >>> 32, (int) lsn);
  }

  @Override
  public byte[] readRange(String path, long offset, int length) throws IOException {
    reservation.requireRetained();
    byte[] content = memoryFiles.get(path);
    if (content != null) {
      return Arrays.copyOfRange(content, (int) offset, (int) offset + length);
    }
    Long segmentLength = segmentLengths.get(path);
    byte[] bytes =
        segmentLength == null
            ? Objects.requireNonNull(pages).readRange(path, offset, length)
            : readSegment(
                path, offset, (int) Math.max(0, Math.min(length, segmentLength - offset)));
    return bytes.length == length ? bytes : Arrays.copyOf(bytes, length);
  }

  /** The file may have been truncated or deleted, which recovery repeats. */
  private byte[] readDataFile(String path, long offset, int length) throws IOException {
    try (FileChannel file = FileChannel.open(directory.resolve(path))) {
      return RecordFiles.readRange(file, offset, length);
    } catch (NoSuchFileException deleted) {
      return new byte[0];
    }
  }

  /** Recycling renames a segment, so one that still exists after the read was intact. */
  private byte[] readSegment(String path, long offset, int length) throws IOException {
    byte[] bytes = readDataFile(path, offset, length);
    if (bytes.length < length || !Files.exists(directory.resolve(path))) {
      throw new IOException("WAL segment " + path + " was removed during the copy");
    }
    return bytes;
  }

  private CompletableFuture<Long> queryLsn(String expression) {
    return connection
        .query("SELECT (" + expression + " - '0/0')::bigint")
        .thenApply(result -> result.getOnlyRow().getLong(0));
  }

  @Override
  public void close() {
    reservation.close();
    connection.close();
  }
}
