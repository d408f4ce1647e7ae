package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.replica.engine.RestoreMarker;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the indexes of a restored base backup, and empties its visibility maps. If a disk of its
 * source has lost a write, the backup has an older page with a valid checksum. index-builds.sql
 * selects the settings, and keeps an intact index whose keys depend on the time zone.
 */
public final class RestoredIndexes {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredIndexes.class);
  private static final int MAX_CONNECTIONS = 8;

  /** Resources, operator intervention and system errors, after which a retry can succeed. */
  private static final Set<String> TRANSIENT_ERROR_CLASSES = Set.of("53", "57", "58");

  /** Apply can have invalidated an index on every replica, which REINDEX would undo. */
  private static final String LIST_INDEXES =
      """
      SELECT concat(indrelid), format('%s.%I', relnamespace::regnamespace, relname)
      FROM pg_index JOIN pg_class c ON c.oid = indexrelid
      WHERE relkind = 'i' AND relpersistence <> 't' AND indisvalid AND (indrelid < '16384') = $1::bool
        AND NOT lazyrep_internal.is_pending_index(indexrelid)
      ORDER BY pg_relation_size(indrelid::regclass) DESC""";

  /** Each call releases its lock. VACUUM fills the maps again. */
  private static final String TRUNCATE_VISIBILITY_MAPS =
      """
      SELECT count(lazyrep_internal.truncate_visibility_map(oid::regclass)) FROM pg_class
      WHERE relkind IN ('r', 'm', 't') AND relpersistence = 'p'""";

  private final Connector connector;

  private RestoredIndexes(Connector connector) {
    this.connector = connector;
  }

  /**
   * Does nothing unless {@code directory} has a {@link RestoreMarker}. No session may write
   * meanwhile, and the collation versions must have been checked.
   */
  public static CompletableFuture<Void> rebuildIndexes(
      Connector connector, DiskQueue disk, Path directory) {
    return disk.supply(() -> RestoreMarker.isMarked(directory))
        .thenCompose(
            isMarked ->
                isMarked
                    ? new RestoredIndexes(connector)
                        .rebuildAll()
                        .thenCompose(
                            rebuilt -> disk.perform(() -> RestoreMarker.deleteMarker(directory)))
                    : CompletableFuture.completedFuture(null));
  }

  /** Concurrent sessions could deadlock on the system catalogs. */
  private CompletableFuture<?> rebuildAll() {
    LOG.info("rebuilding the indexes of the restored backup");
    int connectionCount = Math.min(MAX_CONNECTIONS, Runtime.getRuntime().availableProcessors());
    return useConnection(connection -> connection.executeScript(TRUNCATE_VISIBILITY_MAPS))
        .thenCompose(truncated -> rebuildTables(true, 1))
        .thenCompose(rebuilt -> rebuildTables(false, connectionCount))
        .thenCompose(
            rebuilt -> useConnection(connection -> connection.executeScript("CHECKPOINT")));
  }

  private CompletableFuture<Void> rebuildTables(boolean isSystem, int connectionCount) {
    return useConnection(connection -> connection.query(LIST_INDEXES, isSystem))
        .thenCompose(
            indexes -> {
              Set<List<String>> tables = groupByTable(indexes.rows());
              return CompletableFuture.allOf(
                  IntStream.range(0, Math.min(connectionCount, tables.size()))
                      .mapToObj(index -> useConnection(connection -> runWorker(connection, tables)))
                      .toArray(CompletableFuture<?>[]::new));
            });
  }

  private static Set<List<String>> groupByTable(List<Row> indexes) {
    return new LinkedHashSet<>(
        indexes.stream()
            .collect(
                Collectors.groupingBy(
                    row -> row.getString(0),
                    LinkedHashMap::new,
                    Collectors.mapping(row -> row.getString(1), Collectors.toList())))
            .values());
  }

  /** Takes those of {@code tables} that no other worker has taken. */
  private static CompletableFuture<Void> runWorker(
      BackendConnection connection, Set<List<String>> tables) {
    return Futures.forEachInOrder(
        List.copyOf(tables),
        table ->
            tables.remove(table)
                ? Futures.forEachInOrder(table, name -> runBuild(connection, "restore_index", name))
                : CompletableFuture.completedFuture(null));
  }

  /**
   * Rebuilds an index that is known to be damaged, on a connection with {@link #createSettings}.
   */
  static CompletableFuture<?> rebuildIndex(BackendConnection connection, String name) {
    return runBuild(connection, "rebuild_index", name);
  }

  static Map<String, String> createSettings() {
    Map<String, String> settings = SessionSettings.createAgentSettings();
    settings.put("maintenance_work_mem", "256MB");
    settings.put("max_parallel_maintenance_workers", "7");
    return settings;
  }

  /** A function that fails now must not make the backup unusable, so its index stays as it is. */
  private static CompletableFuture<?> runBuild(
      BackendConnection connection, String functionName, String name) {
    return connection
        .query("SELECT lazyrep_internal.%s($1::text::regclass::oid)".formatted(functionName), name)
        .handle(
            (result, failure) -> {
              if (failure == null) {
                return true;
              }
              if (Futures.unwrap(failure) instanceof PostgresException error
                  && !error.isConnectionFailure()
                  && !error.isFileAccessFailure()
                  && !TRANSIENT_ERROR_CLASSES.contains(error.getSqlState().substring(0, 2))) {
                LOG.warn(
                    "index {} is kept as in the backup, because REINDEX fails: {}",
                    name,
                    error.getMessage());
                return false;
              }
              throw new CompletionException(Futures.unwrap(failure));
            });
  }

  private <T> CompletableFuture<T> useConnection(
      Function<BackendConnection, CompletableFuture<T>> action) {
    return connector.useSuperuserConnection(createSettings(), action);
  }
}
