package io.lazyrep.engine.postgres.prefetch;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Read-only superuser connections that are opened on demand. The caller limits their number. */
final class PrefetchConnections {
  /** A queued lock request would delay the applier's, so a locked table is not prefetched. */
  private static final String LOCK_TIMEOUT = "1ms";

  /** Bounds the time for which a statement keeps its table lock when the disk is slow. */
  private static final String STATEMENT_TIMEOUT = "250ms";

  private final Connector connector;
  private final Map<String, String> settings;

  /** The most recently used first, because its caches are warm. */
  private final Deque<BackendConnection> idleConnections = new ArrayDeque<>();

  private CompletableFuture<Void> idleFuture = CompletableFuture.completedFuture(null);
  private int runningCount;
  private boolean hasConnectFailed;

  PrefetchConnections(Connector connector, int fillfactor) {
    this.connector = connector;
    settings = SessionSettings.createApplierSettings(fillfactor);
    settings.put("application_name", "lazyrep-prefetch");
    settings.put("default_transaction_read_only", "on");
    settings.put("max_parallel_workers_per_gather", "0");
    settings.put("lock_timeout", LOCK_TIMEOUT);
    settings.put("statement_timeout", STATEMENT_TIMEOUT);
  }

  CompletableFuture<QueryResult> query(String sql, Object... parameters) {
    if (runningCount++ == 0) {
      idleFuture = new CompletableFuture<>();
    }
    return acquireConnection()
        .thenCompose(
            connection ->
                connection
                    .query(sql, parameters)
                    .whenComplete((result, failure) -> idleConnections.addFirst(connection)))
        .whenComplete(
            (result, failure) -> {
              if (--runningCount == 0) {
                idleFuture.complete(null);
              }
            });
  }

  private CompletableFuture<BackendConnection> acquireConnection() {
    while (!idleConnections.isEmpty()) {
      BackendConnection connection = idleConnections.removeFirst();
      if (connection.isOpen()) {
        return CompletableFuture.completedFuture(connection);
      }
    }
    return connector
        .connectAsSuperuser(settings)
        .whenComplete((connection, failure) -> hasConnectFailed |= failure != null);
  }

  /** After the server has refused a connection, only the open ones count. */
  boolean hasCapacity(int maxRunningCount) {
    return runningCount < maxRunningCount && !(hasConnectFailed && idleConnections.isEmpty());
  }

  /** Completes when no query is running. */
  CompletableFuture<Void> getIdleFuture() {
    return idleFuture;
  }

  /** Closes the idle connections beyond {@code retainedCount}, and permits new attempts to open. */
  void trimConnections(int retainedCount) {
    hasConnectFailed = false;
    while (idleConnections.size() > retainedCount) {
      idleConnections.removeLast().close();
    }
  }
}
