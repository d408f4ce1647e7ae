package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.engine.postgres.server.ControlFile;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.replica.engine.EngineCorruptionException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Searches the GIN, SP-GiST and BRIN indexes for pages of zeros. These access methods do not check
 * the pages that they read, so a query can loop forever. Only a restart of the server ends it, and
 * the next start then rebuilds the index. One instance serves one run of the server.
 */
public final class IndexScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(IndexScrubber.class);

  /** A longer first scan continues while the replica serves. */
  private static final Duration MAX_START_DELAY = Duration.ofSeconds(5);

  private static final Duration MIN_PAUSE = Duration.ofMinutes(1);

  /** The pause after a scan, as a multiple of its duration. */
  private static final int PAUSE_FACTOR = 50;

  private static final String LIST_INDEXES =
      """
      SELECT pg_relation_filepath(indexrelid), format('%s.%I', relnamespace::regnamespace, relname)
      FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam
      WHERE amname IN ('gin', 'spgist', 'brin') AND relkind = 'i' AND relpersistence = 'p' AND indisvalid""";

  private final Scheduler scheduler;
  private final Connector connector;
  private final DiskQueue disk;
  private final Path directory;
  private final Set<String> corruptPaths;
  private final Consumer<Throwable> failureHandler;
  private final CompletableFuture<Void> start = new CompletableFuture<>();
  private volatile boolean isClosed;

  /**
   * @param directory the engine's
   * @param corruptPaths the index files that earlier runs have found corrupt, to which this one
   *     adds
   * @param failureHandler gets an {@link EngineCorruptionException} if REINDEX has not helped
   */
  public IndexScrubber(
      Scheduler scheduler,
      Connector connector,
      DiskQueue disk,
      Path directory,
      Set<String> corruptPaths,
      Consumer<Throwable> failureHandler) {
    this.scheduler = scheduler;
    this.connector = connector;
    this.disk = disk;
    this.directory = directory;
    this.corruptPaths = corruptPaths;
    this.failureHandler = failureHandler;
  }

  /** No session may write until the result completes. It fails if the server must restart. */
  public CompletableFuture<Void> startScanning() {
    return rebuildCorruptIndexes()
        .thenCompose(
            rebuilt -> {
              scheduler.schedule(MAX_START_DELAY, () -> start.complete(null));
              scanIndexes();
              return start;
            });
  }

  public void close() {
    isClosed = true;
  }

  private CompletableFuture<Void> rebuildCorruptIndexes() {
    if (corruptPaths.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return connector.useSuperuserConnection(
        RestoredIndexes.createSettings(),
        connection ->
            connection
                .query(LIST_INDEXES)
                .thenApply(
                    indexes ->
                        indexes.rows().stream()
                            .filter(index -> corruptPaths.contains(index.getString(0)))
                            .map(index -> index.getString(1))
                            .toList())
                .thenCompose(
                    names ->
                        Futures.forEachInOrder(
                            names, name -> RestoredIndexes.rebuildIndex(connection, name))));
  }

  private void scanIndexes() {
    if (isClosed) {
      start.complete(null);
      return;
    }
    long startNanoTime = scheduler.getNanoTime();
    Runnable scheduleNextScan =
        () -> {
          start.complete(null);
          long pauseNanos = PAUSE_FACTOR * (scheduler.getNanoTime() - startNanoTime);
          scheduler.schedule(
              Duration.ofNanos(Math.max(MIN_PAUSE.toNanos(), pauseNanos)), this::scanIndexes);
        };
    Futures.continueOn(
        scheduler,
        // A query that waits for DDL would delay the transactions behind it.
        connector.useSuperuserConnection(
            Map.of("jit", "off", "lock_timeout", "10ms"),
            connection ->
                connection
                    .query(LIST_INDEXES)
                    .thenCompose(
                        indexes ->
                            Futures.forEachInOrder(
                                indexes.rows(), index -> scanIndex(connection, index)))),
        scheduleNextScan,
        failure -> scheduleNextScan.run());
  }

  private CompletableFuture<?> scanIndex(BackendConnection connection, Row index) {
    return disk.supply(() -> ControlFile.readRedoLsn(directory.resolve(PostgresServer.DATA)))
        .thenCompose(redoLsn -> PageVerifier.open(connection, directory, redoLsn))
        .thenCompose(
            pages ->
                disk.perform(() -> pages.readRelation(index.getString(0), () -> isClosed))
                    .thenCompose(read -> pages.checkZeroPages(disk)))
        .handle(
            (checked, failure) -> {
              if (failure != null && !isClosed) {
                reportFailure(index, Futures.unwrap(failure));
              }
              return true;
            });
  }

  /** A successful REINDEX gives the index another path. */
  private void reportFailure(Row index, Throwable cause) {
    if (!(cause instanceof EngineCorruptionException)) {
      LOG.info("index {} was not checked: {}", index.getString(1), cause.toString());
    } else if (!corruptPaths.add(index.getString(0))) {
      failureHandler.accept(cause);
    } else {
      Throwable restartCause =
          new IllegalStateException(
              "index %s must be rebuilt: %s".formatted(index.getString(1), cause.getMessage()));
      if (!start.completeExceptionally(restartCause)) {
        failureHandler.accept(restartCause);
      }
    }
  }
}
