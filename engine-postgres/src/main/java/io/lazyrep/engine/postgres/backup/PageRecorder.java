package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.server.ControlFile;
import io.lazyrep.engine.postgres.server.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a {@link PageInventory} after each checkpoint, for the {@link TruncationCheck} of the next
 * start. A permanent replication slot retains the WAL after the stored one.
 */
public final class PageRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(PageRecorder.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private static final Duration MAX_SHUTDOWN_DELAY = Duration.ofSeconds(2);

  /** The pages of each segment that the first inventory lists. The start waits for it. */
  private static final int INITIAL_READ_COUNT = 256;

  private static final String CREATE_SLOT =
      """
      SELECT current_setting('block_size')::int4, (
        SELECT pg_create_physical_replication_slot('lazyrep_page_inventory', true) IS NULL
        WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 'lazyrep_page_inventory'))""";

  private static final String ADVANCE_SLOT =
      """
      SELECT pg_replication_slot_advance(slot_name, $1::pg_lsn) IS NULL FROM pg_replication_slots
      WHERE slot_name = 'lazyrep_page_inventory' AND restart_lsn < $1::pg_lsn""";

  private final Scheduler scheduler;
  private final Connector connector;
  private final DiskQueue serverQueue;
  private final DiskQueue scanQueue;
  private final Path directory;
  private volatile PageInventory inventory = PageInventory.EMPTY;
  private volatile int pageBytes;
  private long scannedLsn;
  private volatile boolean isClosed;

  /**
   * @param serverQueue also stops the server, so no write follows the replacement of {@code
   *     directory}
   * @param scanQueue can be busy for minutes
   */
  public PageRecorder(
      Scheduler scheduler,
      Connector connector,
      DiskQueue serverQueue,
      DiskQueue scanQueue,
      Path directory) {
    this.scheduler = scheduler;
    this.connector = connector;
    this.serverQueue = serverQueue;
    this.scanQueue = scanQueue;
    this.directory = directory;
  }

  /** Completes once an inventory is stored. The {@link TruncationCheck} must have passed. */
  public CompletableFuture<Void> startRecording() {
    return useConnection(connection -> connection.query(CREATE_SLOT))
        .thenAccept(result -> pageBytes = result.getOnlyRow().getInt(0))
        .thenCompose(created -> serverQueue.supply(() -> PageInventory.readFile(directory)))
        .thenCompose(
            stored -> {
              inventory = stored.orElse(PageInventory.EMPTY);
              return stored.isPresent()
                  ? CompletableFuture.completedFuture(null)
                  : readRedoLsn().thenCompose(lsn -> recordPages(lsn, INITIAL_READ_COUNT));
            })
        .thenRun(this::schedulePoll);
  }

  public void close() {
    isClosed = true;
  }

  /**
   * Follows {@link #close} and the server's shutdown, and blocks. Without the pages of the last
   * checkpoint, damage while the server is down could pass for pages that were never used.
   */
  public void recordShutdownCheckpoint() {
    long deadlineNanos = System.nanoTime() + MAX_SHUTDOWN_DELAY.toNanos();
    try {
      long redoLsn = ControlFile.readRedoLsn(directory.resolve(PostgresServer.DATA));
      PageInventory.Scan scan =
          inventory.scanFiles(
              directory,
              redoLsn,
              pageBytes,
              Integer.MAX_VALUE,
              () -> System.nanoTime() - deadlineNanos > 0);
      // Otherwise the next run reads the WAL for them.
      if (scan.zeroPages().isEmpty()) {
        scan.inventory().writeFile(directory);
      }
    } catch (IOException failure) {
      LOG.warn("the page inventory lacks the last checkpoint: {}", failure.toString());
    }
  }

  private void schedulePoll() {
    if (!isClosed) {
      scheduler.schedule(POLL_INTERVAL, this::pollCheckpoint);
    }
  }

  private void pollCheckpoint() {
    Futures.continueOn(
        scheduler,
        readRedoLsn()
            .thenCompose(
                lsn ->
                    isClosed || lsn == scannedLsn
                        ? CompletableFuture.completedFuture(null)
                        : recordPages(lsn, Integer.MAX_VALUE).thenRun(() -> scannedLsn = lsn)),
        this::schedulePoll,
        failure -> {
          if (!isClosed) {
            LOG.warn("cannot update the page inventory: {}", failure.toString());
          }
          schedulePoll();
        });
  }

  private CompletableFuture<Long> readRedoLsn() {
    return scanQueue.supply(() -> ControlFile.readRedoLsn(directory.resolve(PostgresServer.DATA)));
  }

  private CompletableFuture<Void> recordPages(long redoLsn, int maxReadCount) {
    PageInventory previous = inventory;
    return scanQueue
        .supply(
            () -> previous.scanFiles(directory, redoLsn, pageBytes, maxReadCount, () -> isClosed))
        .thenCompose(scan -> keepLostPages(scan, previous.redoLsn()))
        .thenCompose(
            scanned -> {
              inventory = scanned;
              return changeFile(() -> scanned.writeFile(directory));
            })
        // The slot must advance on a full or faulty disk too, which outdates the stored inventory.
        .exceptionallyCompose(
            failure ->
                changeFile(
                    () -> {
                      LOG.warn(
                          "a start before the next checkpoint cannot check the table files",
                          failure);
                      PageInventory.deleteFile(directory);
                    }))
        .thenCompose(
            stored ->
                useConnection(
                    connection -> connection.query(ADVANCE_SLOT, WalFiles.formatLsn(redoLsn))))
        .thenRun(() -> {});
  }

  /** A damaged page stays listed, so that no backup takes it for one that was never used. */
  private CompletableFuture<PageInventory> keepLostPages(
      PageInventory.Scan scan, long previousLsn) {
    if (scan.zeroPages().isEmpty()) {
      return CompletableFuture.completedFuture(scan.inventory());
    }
    return useConnection(
            connection -> LoggedTruncations.readWal(connection, scanQueue, directory, previousLsn))
        .thenApply(truncations -> scan.inventory().addLostPages(scan.zeroPages(), truncations))
        .exceptionally(
            failure -> {
              LOG.warn(
                  "the pages of zeros in {} count as unused: {}",
                  scan.zeroPages().keySet(),
                  failure.toString());
              return scan.inventory();
            });
  }

  private CompletableFuture<Void> changeFile(DiskQueue.Action change) {
    return serverQueue.perform(
        () -> {
          if (isClosed) {
            throw new IOException("the engine has stopped");
          }
          change.run();
        });
  }

  private <T> CompletableFuture<T> useConnection(
      Function<BackendConnection, CompletableFuture<T>> action) {
    return connector.useSuperuserConnection(Map.of(), action);
  }
}
