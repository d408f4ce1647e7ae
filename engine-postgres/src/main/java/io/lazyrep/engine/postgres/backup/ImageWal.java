package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.backup.ImageFile;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.Row;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The WAL of one image. A temporary replication slot retains the segments that the receiver has not
 * copied, unless they would fill the disk. Each segment is verified before it is listed, because
 * recovery would take a corrupt record for the end of the WAL.
 *
 * <p>It has its own connection, because that of the image runs long queries.
 */
final class ImageWal {
  private static final long POLL_INTERVAL_MS = 100;

  private static final String SLOT_NAME = "concat('lazyrep_image_', pg_backend_pid())::name";

  private static final String CREATE_SLOT =
      "SELECT (lsn - '0/0')::int8 FROM pg_create_physical_replication_slot(%s, true, true)"
          .formatted(SLOT_NAME);

  /** The server keeps max_wal_size also without a slot. */
  private static final String MEASURE_WAL =
      "SELECT (pg_current_wal_lsn() - '0/0')::int8, pg_size_bytes(current_setting('max_wal_size'))";

  /** Returns a record boundary, up to which the synchronous commit then writes the WAL. */
  private static final String FLUSH_WAL =
      "SELECT (pg_logical_emit_message(true, 'lazyrep_image', '') - '0/0')::int8";

  /**
   * The segment that contains the captured position.
   *
   * @param prefix its bytes before {@code capturedLsn}
   */
  record LastSegment(ImageFile file, long capturedLsn, byte[] prefix) {}

  private final BackendConnection connection;
  private final ScheduledExecutorService eventLoop;
  private final DiskQueue disk;
  private final WalFiles files;
  private final long maxBytes;

  /** The segments from that of the start position up to {@link #verifiedLsn}. */
  private final List<ImageFile> completeSegments = new ArrayList<>();

  private long firstSegmentIndex;
  private long verifiedLsn;
  private long capturedLsn;
  private @Nullable LastSegment lastSegment;
  private @Nullable Process reader;
  private CompletableFuture<?> lastStep = CompletableFuture.completedFuture(null);
  private volatile long retainedLsn;
  private volatile @Nullable Throwable releaseCause;

  private ImageWal(
      BackendConnection connection,
      ScheduledExecutorService eventLoop,
      DiskQueue disk,
      WalFiles files,
      long maxBytes,
      long slotLsn) {
    this.connection = connection;
    this.eventLoop = eventLoop;
    this.disk = disk;
    this.maxBytes = maxBytes;
    this.files = files;
    retainedLsn = slotLsn;
    connection.getCloseFuture().thenRun(this::destroyReader);
    pollSize();
  }

  /**
   * Retains at most {@code maxBytes}, and at most as much as remains free on the disk. {@code
   * directory} is the engine's.
   */
  static CompletableFuture<ImageWal> reserveWal(
      Connector connector, DiskQueue disk, Path directory, long maxBytes) {
    return connector
        .connectAsSuperuser(Map.of("synchronous_commit", "local"))
        .thenCompose(
            connection ->
                connection
                    .query(CREATE_SLOT)
                    .thenCombine(
                        WalFiles.describeFiles(connection, directory),
                        (slot, files) ->
                            new ImageWal(
                                connection,
                                connector.getEventLoop(),
                                disk,
                                files,
                                maxBytes,
                                slot.getOnlyRow().getLong(0)))
                    .whenComplete(
                        (wal, failure) -> {
                          if (failure != null) {
                            connection.close();
                          }
                        }));
  }

  /** Must precede any listing. */
  void setStartLsn(long lsn) {
    firstSegmentIndex = files.getSegmentIndex(lsn);
    verifiedLsn = lsn;
  }

  void setCapturedLsn(long lsn) {
    capturedLsn = lsn;
  }

  /** Releases the first {@code copiedCount} segments, and returns all complete ones. */
  CompletableFuture<List<ImageFile>> listCompleteSegments(int copiedCount) {
    return runStep(
        () ->
            releaseSegments(firstSegmentIndex + copiedCount)
                .thenCompose(released -> connection.query(MEASURE_WAL))
                .thenCompose(
                    sizes ->
                        files.getSegmentIndex(sizes.getOnlyRow().getLong(0))
                                > files.getSegmentIndex(verifiedLsn)
                            ? verifyNewRecords()
                            : CompletableFuture.completedFuture(null))
                .thenApply(verified -> List.copyOf(completeSegments)));
  }

  /** Verifies the WAL up to the captured position, and returns the segments that end before it. */
  CompletableFuture<List<ImageFile>> listCapturedSegments() {
    return runStep(
        () ->
            verifyNewRecords()
                .thenCompose(verified -> readLastSegment())
                .thenApply(
                    read ->
                        List.copyOf(
                            completeSegments.subList(
                                0,
                                Math.toIntExact(
                                    files.getSegmentIndex(capturedLsn) - firstSegmentIndex)))));
  }

  /** Available after {@link #listCapturedSegments}. */
  LastSegment getLastSegment() {
    return Objects.requireNonNull(lastSegment);
  }

  /** The calls of a closed connection can overlap those of the one that resumes the copy. */
  private <T> CompletableFuture<T> runStep(Supplier<CompletableFuture<T>> step) {
    CompletableFuture<T> result =
        lastStep
            .thenCompose(ended -> step.get())
            .exceptionallyCompose(
                failure ->
                    disk.perform(this::requireRetained)
                        .thenCompose(retained -> CompletableFuture.failedFuture(failure)));
    lastStep = result;
    return result;
  }

  /** The receiver's copy of the last segment has records after the captured position. */
  private CompletableFuture<?> releaseSegments(long endIndex) {
    long lsn = endIndex * files.segmentBytes();
    if (lsn <= retainedLsn) {
      return CompletableFuture.completedFuture(null);
    }
    return (capturedLsn != 0 && capturedLsn < lsn
            ? readLastSegment()
            : CompletableFuture.completedFuture(null))
        .thenCompose(
            read -> {
              retainedLsn = lsn;
              return connection.query(
                  "SELECT 1 FROM pg_replication_slot_advance(%s, $1::pg_lsn)".formatted(SLOT_NAME),
                  WalFiles.formatLsn(lsn));
            });
  }

  private CompletableFuture<?> readLastSegment() {
    long lsn = capturedLsn;
    if (lastSegment != null && lastSegment.capturedLsn == lsn) {
      return CompletableFuture.completedFuture(null);
    }
    ImageFile file = describeSegment(files.getSegmentIndex(lsn));
    return disk.supply(() -> readSegment(file.path(), 0, (int) (lsn % files.segmentBytes())))
        .thenAccept(prefix -> lastSegment = new LastSegment(file, lsn, prefix));
  }

  private CompletableFuture<Void> verifyNewRecords() {
    long startLsn = verifiedLsn;
    return connection
        .query(FLUSH_WAL)
        .thenApply(result -> result.getOnlyRow().getLong(0))
        .thenCompose(
            endLsn ->
                disk.supply(() -> files.startReader(startLsn, endLsn, List.of("--quiet")))
                    .thenCompose(
                        process -> {
                          reader = process;
                          return process.onExit();
                        })
                    .thenComposeAsync(
                        process ->
                            disk.perform(
                                () -> WalFiles.requireSuccess(process, "the WAL of the image")),
                        disk.loop())
                    .thenRun(() -> addVerifiedSegments(endLsn)));
  }

  private void addVerifiedSegments(long endLsn) {
    verifiedLsn = endLsn;
    for (long index = firstSegmentIndex + completeSegments.size();
        index < files.getSegmentIndex(endLsn);
        index++) {
      completeSegments.add(describeSegment(index));
    }
  }

  private ImageFile describeSegment(long segmentIndex) {
    return new ImageFile(
        WalFiles.PATH_PREFIX + files.formatName(segmentIndex), false, files.segmentBytes());
  }

  /** Blocks. Recycling renames a segment, so one that still exists after the read was intact. */
  byte[] readSegment(String path, long offset, int length) throws IOException {
    Path file = files.directory().resolve(path.substring(WalFiles.PATH_PREFIX.length()));
    try (FileChannel channel = FileChannel.open(file)) {
      byte[] bytes = RecordFiles.readRange(channel, offset, length);
      if (bytes.length < length || !Files.exists(file)) {
        throw new IOException("WAL segment " + path + " was removed during the copy");
      }
      return bytes;
    }
  }

  /** Throws if the WAL has been released. May be called from any thread. */
  void requireRetained() throws IOException {
    Throwable cause = releaseCause;
    if (cause != null) {
      throw new IOException("the WAL of the image was released: " + cause.getMessage(), cause);
    }
  }

  void close() {
    connection.close();
  }

  private void destroyReader() {
    if (reader != null) {
      reader.destroy();
    }
  }

  private void pollSize() {
    connection
        .query(MEASURE_WAL)
        .thenAcceptAsync(sizes -> checkSize(sizes.getOnlyRow()))
        .thenRun(() -> eventLoop.schedule(this::pollSize, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS))
        .whenCompleteAsync(
            (done, failure) -> {
              if (failure != null) {
                releaseCause = Futures.unwrap(failure);
                close();
              }
            },
            eventLoop);
  }

  /** Blocks. */
  private void checkSize(Row sizes) {
    long limitBytes =
        Math.max(sizes.getLong(1), Math.min(maxBytes, files.directory().toFile().getUsableSpace()));
    if (sizes.getLong(0) - retainedLsn > limitBytes) {
      throw new IllegalStateException(
          "the receiver lacks over %d MB of it, the limit from the free disk space and %s"
              .formatted(limitBytes >> 20, PostgresSettings.MAX_BACKUP_WAL_MB.key()));
    }
  }
}
