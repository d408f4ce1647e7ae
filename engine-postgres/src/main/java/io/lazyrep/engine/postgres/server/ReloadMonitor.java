package io.lazyrep.engine.postgres.server;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.QueryResult;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the settings of an attached server again whenever it has reloaded its configuration. Each
 * backend records its own time of that reload, and its results count only once a check has started
 * after that time was read.
 */
public final class ReloadMonitor {
  public static final String LOAD_TIME_QUERY = "SELECT pg_catalog.pg_conf_load_time()";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_CHECKED_LOAD_TIMES = 1 << 14;

  private final AttachedServer server;
  private final DiskQueue serverQueue;
  private final Scheduler scheduler;
  private final Consumer<Throwable> failureHandler;
  private final Set<Long> checkedLoadTimes = new HashSet<>();
  private CompletableFuture<Void> lastCheck = CompletableFuture.completedFuture(null);
  private boolean hasLastCheckStarted = true;

  /** {@code serverQueue} runs the blocking calls of {@code server}. */
  public ReloadMonitor(
      AttachedServer server,
      DiskQueue serverQueue,
      Scheduler scheduler,
      Consumer<Throwable> failureHandler) {
    this.server = server;
    this.serverQueue = serverQueue;
    this.scheduler = scheduler;
    this.failureHandler = failureHandler;
  }

  /** Polls until a check fails or {@code connector} closes, and then calls the failure handler. */
  public void startPolling(Connector connector) {
    connector
        .connectAsSuperuser(Map.of("database", "postgres"))
        .thenAccept(this::pollLoadTime)
        .exceptionally(this::reportFailure);
  }

  private void pollLoadTime(BackendConnection connection) {
    connection
        .query(LOAD_TIME_QUERY)
        .thenCompose(this::checkLoadTime)
        .thenRun(() -> scheduler.schedule(POLL_INTERVAL, () -> pollLoadTime(connection)))
        .exceptionally(this::reportFailure);
  }

  /** {@code loadTime} is a result of {@link #LOAD_TIME_QUERY}. */
  public boolean isChecked(QueryResult loadTime) {
    return checkedLoadTimes.contains(loadTime.getOnlyRow().getLong(0));
  }

  /** Completes once {@link #isChecked} holds. After a refused setting, every call fails. */
  public CompletableFuture<Void> checkLoadTime(QueryResult loadTime) {
    if (isChecked(loadTime)) {
      return CompletableFuture.completedFuture(null);
    }
    if (hasLastCheckStarted) {
      hasLastCheckStarted = false;
      lastCheck =
          lastCheck.thenCompose(
              done -> {
                hasLastCheckStarted = true;
                return serverQueue.perform(server::checkSettings);
              });
      lastCheck.exceptionally(this::reportFailure);
    }
    return lastCheck.thenRun(
        () -> {
          if (checkedLoadTimes.size() == MAX_CHECKED_LOAD_TIMES) {
            checkedLoadTimes.clear();
          }
          checkedLoadTimes.add(loadTime.getOnlyRow().getLong(0));
        });
  }

  private @Nullable Void reportFailure(Throwable failure) {
    failureHandler.accept(Futures.unwrap(failure));
    return null;
  }
}
