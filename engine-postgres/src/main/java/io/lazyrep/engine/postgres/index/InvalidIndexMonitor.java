package io.lazyrep.engine.postgres.index;

import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the indexes that the applier has invalidated. Neither that nor the REINDEX that ends it is
 * a schema change, so it polls.
 */
public final class InvalidIndexMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(InvalidIndexMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A name is a client's text, which operators' terminals and logs print. */
  private static final String LIST_INDEXES =
      """
      SELECT regexp_replace(format('%s', indexrelid::regclass), '[[:cntrl:]]', '?', 'g') FROM pg_index
      WHERE CASE WHEN NOT indisready THEN NOT lazyrep_internal.is_pending_index(indexrelid) END
      ORDER BY 1 LIMIT 20""";

  private final BackendConnection connection;
  private final Scheduler scheduler;
  private volatile List<String> indexNames = List.of();

  /** {@code connection} is a superuser's. The polling ends when it closes. */
  public InvalidIndexMonitor(BackendConnection connection, Scheduler scheduler) {
    this.connection = connection;
    this.scheduler = scheduler;
  }

  public void startPolling() {
    if (connection.isOpen()) {
      refreshNames().thenRun(() -> scheduler.schedule(POLL_INTERVAL, this::startPolling));
    }
  }

  /** Keeps the previous names after a failure. */
  public CompletableFuture<Void> refreshNames() {
    return connection
        .query(LIST_INDEXES)
        .thenAccept(
            result -> {
              List<String> names = result.rows().stream().map(row -> row.getString(0)).toList();
              if (!indexNames.containsAll(names)) {
                LOG.warn(
                    "these indexes have rejected a committed row, and need REINDEX: {}", names);
              }
              indexNames = names;
            })
        .exceptionally(failure -> null);
  }

  /** May be called from any thread. */
  public List<String> getIndexNames() {
    return indexNames;
  }
}
