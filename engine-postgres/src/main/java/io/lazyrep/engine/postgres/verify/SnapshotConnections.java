package io.lazyrep.engine.postgres.verify;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.sql.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections that share one snapshot. All but the first are opened on demand. */
final class SnapshotConnections {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotConnections.class);

  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ; ";

  /**
   * With less memory, {@link RangeKey#selectIsInScan} would search a list instead of a hash table.
   */
  private static final String PREPARE_SCANS =
      "SET enable_seqscan = off; SET work_mem = '16MB'; SET max_parallel_workers_per_gather = 0; SAVEPOINT "
          + ScanStep.SAVEPOINT;

  private final Connector connector;
  private final List<BackendConnection> connections = new ArrayList<>();
  private final String snapshotId;
  private boolean isClosed;

  private SnapshotConnections(Connector connector, BackendConnection first, String snapshotId) {
    this.connector = connector;
    this.snapshotId = snapshotId;
    connections.add(first);
  }

  /** Takes the snapshot, while the replica stays at {@code version}. */
  static CompletableFuture<SnapshotConnections> open(Connector connector, long version) {
    return connect(
        connector,
        first -> {
          var export =
              first.executeScript(
                  BEGIN
                      + "SELECT lazyrep_pg_export_snapshot() FROM lazyrep_internal.check_snapshot(%d)"
                          .formatted(version));
          return export.thenCombine(
              first.executeScript(PREPARE_SCANS),
              (rows, prepared) ->
                  new SnapshotConnections(connector, first, rows.getOnlyRow().getString(0)));
        });
  }

  BackendConnection getFirst() {
    return connections.get(0);
  }

  /**
   * Runs {@code worker} on each of about {@code count} connections, and waits for all of them, also
   * after a failure.
   */
  CompletableFuture<Void> runWorkers(
      int count, Function<BackendConnection, CompletableFuture<Void>> worker) {
    return CompletableFuture.allOf(
            Stream.generate(this::addConnection)
                .limit(Math.max(0, count - connections.size()))
                .toArray(CompletableFuture[]::new))
        .thenCompose(
            opened ->
                CompletableFuture.allOf(
                    List.copyOf(connections).stream()
                        .map(worker)
                        .toArray(CompletableFuture[]::new)));
  }

  void close() {
    isClosed = true;
    connections.forEach(BackendConnection::close);
  }

  /** A failure only makes the scans slower. */
  private CompletableFuture<Void> addConnection() {
    String script =
        BEGIN
            + "SET TRANSACTION SNAPSHOT "
            + SqlText.quoteLiteral(snapshotId)
            + "; "
            + PREPARE_SCANS;
    return connect(connector, added -> added.executeScript(script).thenApply(done -> added))
        .thenAccept(
            added -> {
              if (isClosed) {
                added.close();
              } else {
                // It must not take a core from apply.
                connector.onClientBackend(added);
                connections.add(added);
              }
            })
        .exceptionally(
            failure -> {
              if (!isClosed) {
                LOG.warn("the checksums use fewer connections: {}", failure.toString());
              }
              return null;
            });
  }

  /** Closes the connection if {@code setup} fails. */
  private static <T> CompletableFuture<T> connect(
      Connector connector, Function<BackendConnection, CompletableFuture<T>> setup) {
    return connector
        .connectAsSuperuser(SessionSettings.createAgentSettings())
        .thenCompose(
            connection ->
                setup
                    .apply(connection)
                    .whenComplete(
                        (result, failure) -> {
                          if (failure != null) {
                            connection.close();
                          }
                        }));
  }
}
