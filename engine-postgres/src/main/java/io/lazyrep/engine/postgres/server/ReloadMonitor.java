package io.lazyrep.engine.postgres.server;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks the settings of an attached server again whenever it has reloaded its configuration. */
public final class ReloadMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final AttachedServer server;
  private final DiskQueue serverQueue;
  private final Scheduler scheduler;
  private final Consumer<Throwable> failureHandler;
  private String checkedLoadTime = "";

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
        .query("SELECT concat(pg_conf_load_time())")
        .thenCompose(result -> checkAfterReload(result.getOnlyRow().getString(0)))
        .thenRun(() -> scheduler.schedule(POLL_INTERVAL, () -> pollLoadTime(connection)))
        .exceptionally(this::reportFailure);
  }

  private CompletableFuture<Void> checkAfterReload(String loadTime) {
    if (loadTime.equals(checkedLoadTime)) {
      return CompletableFuture.completedFuture(null);
    }
    checkedLoadTime = loadTime;
    return serverQueue.perform(server::checkSettings);
  }

  private @Nullable Void reportFailure(Throwable failure) {
    failureHandler.accept(Futures.unwrap(failure));
    return null;
  }
}
