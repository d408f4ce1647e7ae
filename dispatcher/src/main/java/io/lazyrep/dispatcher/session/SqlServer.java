package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.admin.StatusView;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.ListedExtensions;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.config.DispatcherSettings;
import io.lazyrep.dispatcher.group.StatementGrouper;
import io.lazyrep.dispatcher.statement.StatementCache;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The client connections of one event loop, and what they share. */
public final class SqlServer {
  static final SqlError SHUTDOWN =
      SqlError.of("57P01", "terminating connection due to administrator command");

  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofMillis(250);

  final ClusterConfig config;
  final ClusterAccess cluster;
  final SessionRegistry registry;
  final StatusView.Source statusSource;
  final StatementGrouper groups;
  final VerifierCache verifiers;
  final LoginQueue logins;
  final NotificationHub notifications;
  final StatementCache statements = new StatementCache();
  final StatementTable statementTable;
  final boolean countsStatements;
  final int maxMessageBytes;
  final Duration authenticationTimeout;

  /** The sessions that have started, by process id. */
  final Map<Integer, SessionMonitor> sessions = new LinkedHashMap<>();

  /**
   * Takes a CancelRequest that a load balancer has sent to another than the session's dispatcher,
   * and a callback for its delivery.
   */
  BiConsumer<SessionRegistry.CancelKey, Runnable> cancelForwarder =
      (key, completion) -> completion.run();

  private final int maxUnauthenticated;
  private final Cancellable idleTimer;
  private final Set<ClientConnection> unauthenticated = new LinkedHashSet<>();
  private final Set<ClientConnection> authenticated = new LinkedHashSet<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private boolean isDraining;

  public SqlServer(
      ClusterConfig config,
      ClusterAccess cluster,
      SessionRegistry registry,
      StatusView.Source statusSource) {
    this.statusSource = statusSource;
    this.config = config;
    this.cluster = cluster;
    this.registry = registry;
    groups = new StatementGrouper(cluster);
    verifiers = new VerifierCache(cluster.replicas(), cluster.versions(), cluster.barriers());
    logins = new LoginQueue(cluster.scheduler());
    notifications = new NotificationHub(cluster.certifier());
    statementTable = new StatementTable(cluster.getNanoTime());
    countsStatements = ListedExtensions.listNames(config).contains("pg_stat_statements");
    maxMessageBytes = config.get(DispatcherSettings.MAX_MESSAGE_BYTES);
    authenticationTimeout = config.get(DispatcherSettings.AUTHENTICATION_TIMEOUT);
    maxUnauthenticated = config.get(DispatcherSettings.MAX_UNAUTHENTICATED_CONNECTIONS);
    idleTimer = cluster.scheduler().scheduleRepeating(IDLE_CHECK_INTERVAL, this::checkIdleTimeouts);
  }

  public StatementGrouper getGroups() {
    return groups;
  }

  /**
   * Refusing the newest connection instead of closing the oldest would let idle sockets block
   * logins.
   */
  public ClientConnection accept(ClientSocket socket) {
    if (unauthenticated.size() >= maxUnauthenticated) {
      unauthenticated
          .iterator()
          .next()
          .close(SqlError.of("53300", "too many connections are waiting to authenticate"));
    }
    ClientConnection connection = new ClientConnection(this, socket);
    unauthenticated.add(connection);
    return connection;
  }

  /** Ends each session with 57P01 once it is idle outside a transaction. */
  public CompletableFuture<Void> drain() {
    isDraining = true;
    List.copyOf(authenticated).forEach(ClientConnection::processInput);
    completeDrain();
    return drained;
  }

  /** Ends every connection at once. */
  public void close() {
    idleTimer.cancel();
    Stream.concat(unauthenticated.stream(), authenticated.stream())
        .toList()
        .forEach(connection -> connection.close(SHUTDOWN));
  }

  boolean isDraining() {
    return isDraining;
  }

  void onAuthenticated(ClientConnection connection) {
    unauthenticated.remove(connection);
    authenticated.add(connection);
  }

  void onClosed(ClientConnection connection) {
    unauthenticated.remove(connection);
    authenticated.remove(connection);
    completeDrain();
  }

  private void checkIdleTimeouts() {
    long nowNanos = cluster.getNanoTime();
    List.copyOf(sessions.values()).forEach(session -> session.checkIdleTimeout(nowNanos));
  }

  private void completeDrain() {
    if (isDraining && authenticated.isEmpty()) {
      drained.complete(null);
    }
  }
}
