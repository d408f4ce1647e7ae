package io.lazyrep.engine.postgres.execution;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Logs in to the server as a client's role, with the settings that execution depends on. */
final class BackendConnector {
  /** Defaults that a role or database setting must not override. */
  private static final Map<String, String> STARTUP_SETTINGS =
      Map.of(
          SessionSettings.IS_AGENT,
          "on",
          "default_transaction_isolation",
          "repeatable read",
          "standard_conforming_strings",
          "on");

  private final Connector connector;
  private final Scheduler scheduler;
  private final Duration responseTimeout;
  private final Consumer<Throwable> failureHandler;
  private Set<String> readOnlyRoles = Set.of();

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

  void setReadOnlyRoles(Set<String> roles) {
    readOnlyRoles = roles;
  }

  /** {@code callback} gets the connection or the failure, as a task of the scheduler. */
  void connect(String user, BiConsumer<BackendConnection, Throwable> callback) {
    // A paused postmaster accepts no connection while its backends still answer.
    Cancellable timeout =
        ServerMonitor.scheduleTimeout(
            scheduler,
            responseTimeout,
            () -> failureHandler.accept(new IOException("PostgreSQL accepts no connections")));
    Map<String, String> settings = new HashMap<>(STARTUP_SETTINGS);
    // The connector's own value, which lifts the server's default, would hide the role's.
    settings.put("default_transaction_read_only", readOnlyRoles.contains(user) ? "on" : "off");
    connector
        .connect(user, settings)
        .whenCompleteAsync(
            (connection, failure) -> {
              timeout.cancel();
              callback.accept(connection, failure);
            },
            scheduler);
  }
}
