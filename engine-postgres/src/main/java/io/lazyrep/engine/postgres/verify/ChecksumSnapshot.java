package io.lazyrep.engine.postgres.verify;

import io.lazyrep.core.backup.ChecksumPlan;
import io.lazyrep.core.backup.TableChecksums;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.apply.Applier;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.RelationChanges;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.connection.Connector;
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
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A snapshot on connections of its own, from which the tables' checksums are computed. */
public final class ChecksumSnapshot implements EngineSnapshot {
  private final SnapshotConnections connections;
  private final Applier applier;
  private final Catalog catalog;
  private final long version;
  private final Map<String, String> checksums = new TreeMap<>();
  private final List<Table> unreadTables = new ArrayList<>();

  /** The tables whose scan has ended after a later schema change. */
  private final List<Table> lateTables = new ArrayList<>();

  private final List<String> unreadDefinitions = new ArrayList<>();
  private final List<String> lateDefinitions = new ArrayList<>();

  /** The names of the tables and definitions that the plan's duration has left unread. */
  private final List<String> deferredNames = new ArrayList<>();

  private String lastReadName = "";

  private ChecksumSnapshot(SnapshotConnections connections, Applier applier) {
    this.connections = connections;
    this.applier = applier;
    this.catalog = applier.getCatalog();
    this.version = applier.getPosition().version();
  }

  /** Takes the snapshot. {@code applier} must apply nothing until the future completes. */
  public static CompletableFuture<EngineSnapshot> open(Connector connector, Applier applier) {
    return SnapshotConnections.open(connector, applier.getPosition().version())
        .thenApply(connections -> new ChecksumSnapshot(connections, applier));
  }

  @Override
  public CompletableFuture<Map<String, String>> computeChecksums() {
    return computeRemainingChecksums(ChecksumPlan.WHOLE_DATABASE)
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
  public CompletableFuture<TableChecksums> computeRemainingChecksums(ChecksumPlan plan) {
    Set<String> excludedNames = Set.copyOf(plan.excludedTables());
    TableReader reader = new TableReader(connections, plan, checksums);
    List<Table> tables =
        catalog.getTables().stream()
            .filter(table -> !excludedNames.contains(table.name().toString()))
            .sorted(Comparator.comparing(table -> table.name().toSql()))
            .toList();
    Map<String, Long> nameCounts =
        tables.stream()
            .collect(
                Collectors.groupingBy(table -> table.name().toString(), Collectors.counting()));
    CompletableFuture<Long> largeRowCount = reader.estimateLargeRows();
    // All replicas read in the same order, so that each round has a part that they all finish.
    return DefinitionChecksums.listDefinitions(connections.getFirst())
        .thenCompose(
            definitions ->
                Futures.forEachInOrder(
                    definitions.stream()
                        .filter(definition -> !excludedNames.contains(definition.key()))
                        .sorted(Comparator.comparing(DefinitionChecksums.Definition::key))
                        .toList(),
                    definition ->
                        readOrDefer(reader, definition.key(), () -> readDefinition(definition))))
        .thenCompose(
            done ->
                Futures.forEachInOrder(
                    tables,
                    table -> {
                      String name = table.name().toString();
                      boolean isUnique = nameCounts.getOrDefault(name, 0L) == 1;
                      return readOrDefer(reader, name, () -> readTable(reader, table, isUnique));
                    }))
        .whenComplete((done, failure) -> release())
        .thenApply(
            done ->
                new TableChecksums(
                    checksums,
                    Stream.concat(listUnreadNames().stream(), unreadDefinitions.stream()).toList(),
                    Stream.concat(listUnstableNames().stream(), lateDefinitions.stream()).toList(),
                    deferredNames,
                    reader.keyRanges,
                    reader.pageChecks,
                    largeRowCount.join()));
  }

  @Override
  public void release() {
    connections.close();
  }

  /** The first name is always read, and so are all consecutive objects of one name. */
  private CompletableFuture<Void> readOrDefer(
      TableReader reader, String name, Supplier<CompletableFuture<Void>> read) {
    if (reader.isExpired() && !lastReadName.isEmpty() && !lastReadName.equals(name)) {
      deferredNames.add(name);
      return CompletableFuture.completedFuture(null);
    }
    lastReadName = name;
    return read.get();
  }

  private CompletableFuture<Void> readDefinition(DefinitionChecksums.Definition definition) {
    return DefinitionChecksums.computeChecksum(connections.getFirst(), definition)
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
  private <T> Optional<T> ignoreErrorAfterDdl(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    if (cause instanceof ScanStep.UnreadableTableException
        || (hasSchemaChanged()
            && cause instanceof PostgresException error
            && !error.isConnectionFailure())) {
      return Optional.empty();
    }
    throw new CompletionException(cause);
  }

  private CompletableFuture<Void> readTable(
      TableReader reader, Table table, boolean hasUniqueName) {
    return reader
        .readTable(table, hasUniqueName)
        .thenApply(done -> Optional.of(table))
        .exceptionally(this::ignoreErrorAfterDdl)
        .thenAccept(
            result -> {
              if (result.isEmpty()) {
                unreadTables.add(table);
              } else if (hasSchemaChanged()) {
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
