package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Retains the WAL of one image with a temporary replication slot, and releases it before it fills
 * the disk. It has its own connection, because that of the image runs long queries.
 */
final class WalReservation {
  private static final long POLL_INTERVAL_MS = 100;

  private static final String CREATE_SLOT =
      """
      SELECT concat(lsn)
      FROM pg_create_physical_replication_slot('lazyrep_image_' || pg_backend_pid(), true, true)""";

  /** The server keeps max_wal_size also without a slot. */
  private static final String MEASURE_WAL =
      """
      SELECT (pg_current_wal_lsn() - $1::pg_lsn)::int8, pg_size_bytes(current_setting('max_wal_size'))""";

  private final BackendConnection connection;
  private final ScheduledExecutorService eventLoop;
  private final Path walDirectory;
  private final long maxBytes;
  private volatile @Nullable Throwable releaseCause;

  private WalReservation(
      BackendConnection connection,
      ScheduledExecutorService eventLoop,
      Path walDirectory,
      long maxBytes) {
    this.connection = connection;
    this.eventLoop = eventLoop;
    this.walDirectory = walDirectory;
    this.maxBytes = maxBytes;
  }

  /**
   * Retains at most {@code maxBytes}, and at most as much as remains free in {@code walDirectory}.
   */
  static CompletableFuture<WalReservation> reserveWal(
      Connector connector, Path walDirectory, long maxBytes) {
    return connector
        .connectAsSuperuser(Map.of())
        .thenCompose(
            connection ->
                new WalReservation(connection, connector.getEventLoop(), walDirectory, maxBytes)
                    .createSlot());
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

  private CompletableFuture<WalReservation> createSlot() {
    return connection
        .query(CREATE_SLOT)
        .thenAccept(slot -> pollSize(slot.getOnlyRow().getString(0)))
        .whenComplete((done, failure) -> releaseAfterFailure(failure))
        .thenApply(done -> this);
  }

  private void pollSize(String startLsn) {
    connection
        .query(MEASURE_WAL, startLsn)
        .thenAcceptAsync(sizes -> checkSize(sizes.getOnlyRow()))
        .thenRun(
            () ->
                eventLoop.schedule(
                    () -> pollSize(startLsn), POLL_INTERVAL_MS, TimeUnit.MILLISECONDS))
        .whenCompleteAsync((done, failure) -> releaseAfterFailure(failure), eventLoop);
  }

  /** Blocks. */
  private void checkSize(Row sizes) {
    long limitBytes =
        Math.max(sizes.getLong(1), Math.min(maxBytes, walDirectory.toFile().getUsableSpace()));
    if (sizes.getLong(0) > limitBytes) {
      throw new IllegalStateException(
          "it exceeds %d MB, the limit from the free disk space and %s"
              .formatted(limitBytes >> 20, PostgresSettings.MAX_BACKUP_WAL_MB.key()));
    }
  }

  private void releaseAfterFailure(@Nullable Throwable failure) {
    if (failure != null) {
      releaseCause = Futures.unwrap(failure);
      close();
    }
  }
}
