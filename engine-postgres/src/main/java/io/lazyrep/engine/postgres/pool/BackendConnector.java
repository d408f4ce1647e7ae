package io.lazyrep.engine.postgres.pool;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.session.RoleDefaults;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Logs in to the server as a client's role, with the settings that execution depends on. */
final class BackendConnector {
  private static final String READ_ONLY = "default_transaction_read_only";

  /** Defaults that a role or database setting must not override. */
  private static final Map<String, String> STARTUP_SETTINGS =
      Map.of(SessionSettings.IS_AGENT, "on", "standard_conforming_strings", "on");

  private final Connector connector;
  private final Scheduler scheduler;
  private final Duration responseTimeout;
  private final Consumer<Throwable> failureHandler;
  private RoleDefaults roleDefaults = RoleDefaults.NONE;
  private CompletableFuture<?> schemaChange = CompletableFuture.completedFuture(null);

  /** {@code failureHandler} is called if a login takes longer than {@code responseTimeout}. */
  BackendConnector(
      Connector connector,
      Scheduler scheduler,
      Duration responseTimeout,
      Consumer<Throwable> failureHandler) {
    this.connector = connector;
    this.scheduler = scheduler;
    this.responseTimeout = responseTimeout;
    this.failureHandler = failureHandler;
  }

  RoleDefaults getRoleDefaults() {
    return roleDefaults;
  }

  void setRoleDefaults(RoleDefaults defaults) {
    roleDefaults = defaults;
  }

  void delayLoginsUntil(CompletableFuture<?> end) {
    schemaChange = end;
  }

  /** {@code callback} gets the connection or the failure, as a task of the scheduler. */
  void connect(ClientSettings.Login login, BiConsumer<BackendConnection, Throwable> callback) {
    // A paused postmaster accepts no connection while its backends still answer.
    Cancellable timeout =
        ServerMonitor.scheduleTimeout(
            scheduler,
            responseTimeout,
            () -> failureHandler.accept(new IOException("PostgreSQL accepts no connections")));
    Map<String, String> settings = roleDefaults.createOverrides(login);
    settings.putAll(STARTUP_SETTINGS);
    settings.put(SessionSettings.REPLICA_ID, connector.getReplicaId());
    settings.put(
        ClientSettings.DEFAULT_ISOLATION,
        login.defaults().getOrDefault(ClientSettings.DEFAULT_ISOLATION, "repeatable read"));
    // The connector's own value, which lifts the server's default, would hide the role's.
    settings.put(READ_ONLY, login.defaults().getOrDefault(READ_ONLY, "off"));
    CompletableFuture.completedFuture(login)
        .thenApply(roleDefaults::getRoleName)
        .thenCompose(roleName -> connector.connect(roleName, settings))
        .whenCompleteAsync(
            (connection, failure) -> {
              timeout.cancel();
              if (failure == null) {
                connector.onClientBackend(connection);
              }
              schemaChange.thenRun(() -> callback.accept(connection, failure));
            },
            scheduler);
  }
}
