package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.LockTableRecovery;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the WAL readable in which {@code row-locks.sql} finds the row locks of open transactions. A
 * temporary replication slot retains it across checkpoints.
 *
 * <p>An error closes the connection, which restarts the engine: the server has then dropped the
 * slot. So that connection needs no room in the lock table, which a client can fill: it reads no
 * shared catalog, and takes no transaction id.
 */
public final class WalTracker {
  private static final Logger LOG = LoggerFactory.getLogger(WalTracker.class);

  private static final long SAMPLE_INTERVAL_MS = 100;

  /** Without an open transaction, a sample only releases WAL. */
  private static final int IDLE_TICKS_PER_SAMPLE = 10;

  /** A transaction that spans more WAL gets 40001 if a checkpoint has removed its part. */
  private static final long MAX_RETAINED_BYTES = 4L << 30;

  private static final String SLOT_NAME = "'lazyrep_row_locks_' || pg_backend_pid()";
  private static final String CREATE_SLOT =
      "SELECT pg_current_wal_insert_lsn() FROM pg_create_physical_replication_slot(%s, true, true)"
          .formatted(SLOT_NAME);
  private static final String SAMPLE_AND_ADVANCE =
      """
      SELECT pg_current_wal_insert_lsn(), (
        SELECT pg_replication_slot_advance(slot_name, $1::pg_lsn) IS NULL FROM pg_get_replication_slots()
        WHERE slot_name = %s AND restart_lsn < least($1::pg_lsn, pg_current_wal_flush_lsn()))
      """
          .formatted(SLOT_NAME);

  /** Before PostgreSQL 17, only the commit of a transaction that has written WAL flushes it. */
  private static final String FLUSH = "SELECT lazyrep_pg_logical_emit_message(true, 'lazyrep', '')";

  private final BackendConnection connection;
  private final BackendConnection flushConnection;
  private final LockTableRecovery lockTable;
  private final Set<WalRanges> openRanges = new HashSet<>();
  private final String startParameter =
      "lazyrep_internal.wal_start_" + UUID.randomUUID().toString().replace("-", "");

  /** A position that the server has passed. */
  private long position;

  private int idleTickCount;
  private boolean isSampling;
  private boolean isFlushing;
  private boolean needsFlush;

  private WalTracker(
      BackendConnection connection,
      BackendConnection flushConnection,
      LockTableRecovery lockTable,
      long position) {
    this.connection = connection;
    this.flushConnection = flushConnection;
    this.lockTable = lockTable;
    this.position = position;
  }

  /** Connects, creates the slot, and samples the position until the connection is closed. */
  public static CompletableFuture<WalTracker> open(
      Connector connector, LockTableRecovery lockTable) {
    Map<String, String> settings = SessionSettings.createAgentSettings();
    settings.put("synchronous_commit", "local");
    return connector
        .connectAsSuperuser(settings)
        .thenCompose(
            connection ->
                connection
                    .query(CREATE_SLOT)
                    .thenCombine(
                        connector.connectAsSuperuser(settings),
                        (result, flushConnection) ->
                            start(
                                connector,
                                new WalTracker(
                                    connection,
                                    flushConnection,
                                    lockTable,
                                    readPosition(result)))));
  }

  private static WalTracker start(Connector connector, WalTracker tracker) {
    Future<?> timer =
        connector
            .getEventLoop()
            .scheduleWithFixedDelay(
                tracker::samplePosition,
                SAMPLE_INTERVAL_MS,
                SAMPLE_INTERVAL_MS,
                TimeUnit.MILLISECONDS);
    tracker.connection.getCloseFuture().thenRun(() -> timer.cancel(false));
    return tracker;
  }

  public BackendConnection getConnection() {
    return connection;
  }

  public BackendConnection getFlushConnection() {
    return flushConnection;
  }

  /** The parameter in which a backend keeps the exact start of its transaction's first range. */
  String getStartParameter() {
    return startParameter;
  }

  /** Retains the WAL that {@code client} writes from now on, until {@link #closeRanges}. */
  WalRanges openRanges(BackendConnection client) {
    WalRanges ranges =
        new WalRanges(position, () -> client.isIdle() ? client.getRequestCount() : WalRanges.BUSY);
    openRanges.add(ranges);
    client
        .enqueue("SELECT lazyrep_internal.mark_wal_start($1::pg_catalog.text)", startParameter)
        .thenAccept(
            result ->
                ranges.advanceStart(WalRanges.parsePosition(result.getOnlyRow().getString(0))));
    return ranges;
  }

  void closeRanges(WalRanges ranges) {
    openRanges.remove(ranges);
  }

  /** Flushes all WAL that has been written so far. Concurrent requests share one flush. */
  void requestFlush() {
    needsFlush = isFlushing;
    if (!isFlushing) {
      isFlushing = true;
      lockTable
          .runWork(flushConnection, () -> flushConnection.query(FLUSH))
          .whenComplete((result, failure) -> finishFlush(failure));
    }
  }

  private void finishFlush(@Nullable Throwable failure) {
    isFlushing = false;
    if (failure != null) {
      closeAfter(failure);
    } else if (needsFlush) {
      requestFlush();
    }
  }

  private void samplePosition() {
    if (isSampling || (openRanges.isEmpty() && ++idleTickCount < IDLE_TICKS_PER_SAMPLE)) {
      return;
    }
    idleTickCount = 0;
    isSampling = true;
    long retainedStart = position;
    for (WalRanges ranges : openRanges) {
      ranges.beginSample();
      if (position - ranges.getStart() <= MAX_RETAINED_BYTES) {
        retainedStart = Math.min(retainedStart, ranges.getStart());
      }
    }
    connection
        .query(SAMPLE_AND_ADVANCE, WalRanges.formatPosition(retainedStart))
        .whenComplete(
            (result, failure) -> {
              if (failure != null) {
                closeAfter(failure);
                return;
              }
              isSampling = false;
              position = readPosition(result);
              openRanges.forEach(ranges -> ranges.endSample(position));
            });
  }

  private void closeAfter(Throwable failure) {
    if (connection.isOpen()) {
      LOG.error("cannot retain or flush the WAL", failure);
      connection.close();
    }
  }

  private static long readPosition(QueryResult result) {
    return result.getOnlyRow().getLong(0);
  }
}
