package io.lazyrep.engine.postgres.verify;

import io.lazyrep.core.backup.TableChecksums;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.apply.Applier;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.RelationChanges;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.replica.engine.EngineSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** A snapshot on its own connection, from which the tables' checksums are computed. */
public final class ChecksumSnapshot implements EngineSnapshot {
  private final BackendConnection connection;
  private final Applier applier;
  private final Catalog catalog;
  private final long version;
  private final Map<String, String> checksums = new TreeMap<>();
  private final List<Table> unreadTables = new ArrayList<>();

  /** The tables whose scan has ended after a later schema change. */
  private final List<Table> lateTables = new ArrayList<>();

  private final List<String> unreadDefinitions = new ArrayList<>();
  private final List<String> lateDefinitions = new ArrayList<>();

  private ChecksumSnapshot(BackendConnection connection, Applier applier) {
    this.connection = connection;
    this.applier = applier;
    this.catalog = applier.getCatalog();
    this.version = applier.getPosition().version();
  }

  /** Takes the snapshot. {@code applier} must apply nothing until the future completes. */
  public static CompletableFuture<EngineSnapshot> open(
      BackendConnection connection, Applier applier) {
    return connection
        .executeScript(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT lazyrep_internal.check_snapshot("
                + applier.getPosition().version()
                + "); SET enable_seqscan = off; SET max_parallel_workers_per_gather = 0; SAVEPOINT "
                + ChecksumScan.SAVEPOINT)
        .whenComplete(
            (begun, failure) -> {
              if (failure != null) {
                connection.close();
              }
            })
        .thenApply(begun -> new ChecksumSnapshot(connection, applier));
  }

  @Override
  public CompletableFuture<Map<String, String>> computeChecksums() {
    return computeRemainingChecksums(Set.of(), false)
        .thenApply(
            result -> {
              if (!result.isExact()) {
                throw new IllegalStateException(
                    "DDL after version " + version + " interrupted its checksums");
              }
              return result.checksums();
            });
  }

  @Override
  public CompletableFuture<TableChecksums> computeRemainingChecksums(
      Set<String> excludedTables, boolean holdsLocks) {
    List<Table> tables =
        catalog.getTables().stream()
            .filter(table -> !excludedTables.contains(table.name().toString()))
            .sorted(Comparator.comparing(table -> table.name().toSql()))
            .toList();
    return DefinitionChecksums.listDefinitions(connection)
        .thenCompose(
            definitions ->
                Futures.forEachInOrder(
                    definitions.stream()
                        .filter(definition -> !excludedTables.contains(definition.key()))
                        .toList(),
                    this::readDefinition))
        .thenCompose(done -> Futures.forEachInOrder(tables, table -> readTable(table, holdsLocks)))
        .whenComplete((done, failure) -> connection.close())
        .thenApply(
            done ->
                new TableChecksums(
                    checksums,
                    Stream.concat(listUnreadNames().stream(), unreadDefinitions.stream()).toList(),
                    Stream.concat(listUnstableNames().stream(), lateDefinitions.stream())
                        .toList()));
  }

  @Override
  public void release() {
    connection.close();
  }

  private CompletableFuture<Void> readDefinition(DefinitionChecksums.Definition definition) {
    return DefinitionChecksums.computeChecksum(connection, definition)
        .thenApply(Optional::of)
        .exceptionally(this::ignoreErrorAfterDdl)
        .thenAccept(
            checksum -> {
              checksum.ifPresentOrElse(
                  value -> checksums.merge(definition.key(), value, String::concat),
                  () -> unreadDefinitions.add(definition.key()));
              if (hasSchemaChanged()) {
                lateDefinitions.add(definition.key());
              }
            });
  }

  /** A later schema change can have renamed or dropped what the query names. */
  private Optional<String> ignoreErrorAfterDdl(Throwable failure) {
    if (hasSchemaChanged()
        && Futures.unwrap(failure) instanceof PostgresException error
        && !error.isConnectionFailure()) {
      return Optional.empty();
    }
    throw new CompletionException(Futures.unwrap(failure));
  }

  private CompletableFuture<Void> readTable(Table table, boolean holdsLock) {
    return ChecksumScan.computeChecksum(connection, table, holdsLock)
        .exceptionally(this::ignoreErrorAfterDdl)
        .thenAccept(
            checksum -> {
              if (checksum.isEmpty()) {
                unreadTables.add(table);
                return;
              }
              // The tables "a.b".c and a."b.c" have one unquoted name.
              checksums.merge(table.name().toString(), checksum.get(), String::concat);
              if (hasSchemaChanged()) {
                lateTables.add(table);
              }
            });
  }

  private boolean hasSchemaChanged() {
    return applier.getSchemaVersion() > version;
  }

  /** Includes their current names, under which another table can have been compared already. */
  private List<String> listUnreadNames() {
    return unreadTables.stream()
        .flatMap(
            table ->
                Stream.concat(
                    Stream.of(table.name()),
                    Stream.ofNullable(applier.getCatalog().findName(table.oid()))))
        .map(TableName::toString)
        .distinct()
        .toList();
  }

  /** PostgreSQL formats the rows of an old snapshot with the current definitions. */
  private List<String> listUnstableNames() {
    Set<Long> changedOids = new RelationChanges(catalog, applier.getCatalog()).getOids();
    return lateTables.stream()
        .filter(table -> changedOids.contains(table.oid()) || !hasIndependentText(table))
        .map(table -> table.name().toString())
        .toList();
  }

  /** Whether the text of the rows of {@code table} depends on no other object's definition. */
  private static boolean hasIndependentText(Table table) {
    return table.isSelfContained()
        && table.enumLabelHashes().isEmpty()
        && table.columns().stream()
            .noneMatch(column -> column.hasObjectReferences() || column.isArray());
  }
}
