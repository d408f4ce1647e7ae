package io.lazyrep.engine.postgres.index;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.engine.postgres.session.ClientSettings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The connections on which pending indexes are built, awaited and dropped. */
final class IndexBackends {
  /** The functions of pending-indexes.sql find these backends by it. */
  private static final String APPLICATION_NAME = "lazyrep index change";

  private final Connector connector;
  private final BackendConnection catalogConnection;
  private final Map<Integer, BackendConnection> connections = new HashMap<>();
  private final Set<Integer> allowedBlockers = new HashSet<>();

  /** {@code catalogConnection} is a superuser's, on which no statement may wait. */
  IndexBackends(Connector connector, BackendConnection catalogConnection) {
    this.connector = connector;
    this.catalogConnection = catalogConnection;
  }

  /** Runs a short query as the superuser. */
  CompletableFuture<QueryResult> query(String sql, @Nullable Object... parameters) {
    return catalogConnection.query(sql, parameters);
  }

  boolean isClosed() {
    return !catalogConnection.isOpen();
  }

  CompletableFuture<BackendConnection> connectAsSuperuser() {
    Map<String, String> parameters = SessionSettings.createAgentSettings();
    addParameters(parameters);
    return connector.connectAsSuperuser(parameters).thenApply(this::register);
  }

  /** The session is not the agent's, so its triggers refuse every write. */
  CompletableFuture<BackendConnection> connectAsClient(
      String roleName, ClientSettings settings, boolean usesOneCore) {
    Map<String, String> parameters = new HashMap<>(settings.getValues());
    parameters.put("standard_conforming_strings", "on");
    parameters.put("idle_session_timeout", "0");
    if (usesOneCore) {
      parameters.put("max_parallel_maintenance_workers", "0");
    }
    addParameters(parameters);
    return connector
        .connect(roleName, parameters)
        .thenApply(
            connection -> {
              connector.onClientBackend(connection);
              return register(connection);
            });
  }

  private static void addParameters(Map<String, String> parameters) {
    parameters.put("application_name", APPLICATION_NAME);
    parameters.put("default_transaction_isolation", "read committed");
    parameters.put("client_connection_check_interval", "1s");
  }

  private BackendConnection register(BackendConnection connection) {
    connections.put(connection.getProcessId(), connection);
    connection
        .getCloseFuture()
        .thenRun(
            () -> {
              connections.remove(connection.getProcessId());
              allowedBlockers.remove(connection.getProcessId());
            });
    return connection;
  }

  /** Lets the applier wait for the backend, whose last statement limits its own lock waits. */
  void allowBlocking(int processId) {
    allowedBlockers.add(processId);
  }

  /** Ends a backend for which the applier waits, unless {@link #allowBlocking} has named it. */
  void terminateBlocker(int processId) {
    if (!allowedBlockers.contains(processId)) {
      terminate(processId);
    }
  }

  /** Ends the backend if it is one of these. The future completes once it has closed its socket. */
  CompletableFuture<?> terminate(int processId) {
    BackendConnection connection = connections.get(processId);
    if (connection == null) {
      return CompletableFuture.completedFuture(null);
    }
    query("SELECT lazyrep_pg_terminate_backend($1::int4, 0)", processId);
    return connection.getCloseFuture();
  }
}
