package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.engine.postgres.catalog.CatalogRows.DataType;
import io.lazyrep.engine.postgres.catalog.CatalogRows.ForeignKey;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Builds a {@link Catalog} from an earlier one and the system catalog rows of the relations that
 * have changed. Inside a transaction, it sees that transaction's DDL.
 */
public final class CatalogLoader {
  private static final long FIRST_USER_OID = 16_384;

  private static final String NAMES_HASH_QUERY = "SELECT lazyrep_internal.hash_schema_names()";

  private static final String CHANGED_RELATIONS_QUERY =
      "SELECT unnest(lazyrep_internal.list_own_changed_relations())::int8";

  private static final Set<String> QUERIES =
      Stream.concat(
              CatalogRows.QUERIES.stream(),
              Stream.of(RelationVersions.QUERY, NAMES_HASH_QUERY, CHANGED_RELATIONS_QUERY))
          .collect(Collectors.toUnmodifiableSet());

  private static final Catalog EMPTY =
      new Catalog(
          new Long2ObjectOpenHashMap<>(),
          new Long2ObjectOpenHashMap<>(),
          new Object2ObjectOpenHashMap<>(),
          Map.of(),
          Map.of(),
          RelationVersions.NONE,
          0,
          0);

  private final BackendConnection connection;
  private final Catalog previous;
  private final Long2ObjectOpenHashMap<CatalogRows> relations;
  private final LongSet readOids = new LongOpenHashSet();
  private Map<Long, DataType> types;

  private CatalogLoader(BackendConnection connection, Catalog previous) {
    this.connection = connection;
    this.previous = previous;
    relations = previous.relations.clone();
    types = previous.types;
  }

  /** Reads the schema that the superuser's {@code connection} sees. */
  public static CompletableFuture<Catalog> load(BackendConnection connection) {
    return reload(connection, EMPTY);
  }

  /** Like {@link #load}, but reads only what differs from {@code previous}, of the same server. */
  public static CompletableFuture<Catalog> reload(BackendConnection connection, Catalog previous) {
    connection.enqueue("SET enable_seqscan = on");
    var versions = connection.enqueue(RelationVersions.QUERY).thenApply(RelationVersions::read);
    var namesHash = connection.enqueue(NAMES_HASH_QUERY);
    connection.enqueue("RESET enable_seqscan");
    CatalogLoader loader = new CatalogLoader(connection, previous);
    loader.types = Map.of();
    return connection
        .sync()
        .thenCompose(
            synced ->
                loader.readRelations(
                    versions
                        .join()
                        .listChangedOids(previous.versions, previous.relations.keySet())))
        .thenCompose(read -> loader.readTypes(loader.relations.keySet()))
        .thenApply(
            read ->
                loader.build(
                    loader.relations.keySet(),
                    versions.join(),
                    namesHash.join().getOnlyRow().getLong(0)));
  }

  /**
   * Like {@link #reload}, inside a transaction that has run only a confined schema change since
   * {@code previous}. Its queries read nothing of the other relations.
   */
  public static CompletableFuture<Catalog> reloadLockedRelations(
      BackendConnection connection, Catalog previous) {
    return reloadLockedRelations(connection, previous, false);
  }

  /** With {@code hasNewObjects}, the change has also created types, routines or schemas. */
  public static CompletableFuture<Catalog> reloadLockedRelations(
      BackendConnection connection, Catalog previous, boolean hasNewObjects) {
    var namesHash = hasNewObjects ? connection.enqueue(NAMES_HASH_QUERY) : null;
    CatalogLoader loader = new CatalogLoader(connection, previous);
    return connection
        .query(CHANGED_RELATIONS_QUERY)
        .thenCompose(
            result ->
                loader.readRelations(result.rows().stream().map(row -> row.getLong(0)).toList()))
        .thenCompose(read -> loader.readTypes(loader.readOids))
        .thenApply(
            read ->
                loader.build(
                    loader.readOids,
                    previous.versions,
                    namesHash == null
                        ? loader.updateNamesHash()
                        : namesHash.join().getOnlyRow().getLong(0)));
  }

  /** Returns the loader's statements, whose types no schema change can alter. */
  public static Set<String> getQueries() {
    return QUERIES;
  }

  private CompletableFuture<Void> readRelations(Collection<Long> oids) {
    if (oids.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    readOids.addAll(oids);
    return CatalogRows.read(connection, oids)
        .thenCompose(
            newRows -> {
              oids.forEach(oid -> relations.remove(oid.longValue()));
              newRows.forEach(rows -> relations.put(rows.relation().oid(), rows));
              return readRelations(listOutdatedRelations(newRows));
            });
  }

  /**
   * Returns the unread relations whose rows disagree with {@code newRows}. Partitions and foreign
   * keys name the indexes of their parents, which maintenance can replace without a schema change.
   */
  private Set<Long> listOutdatedRelations(List<CatalogRows> newRows) {
    Set<Long> oids = new HashSet<>();
    Set<Long> reindexedOids = new HashSet<>();
    for (CatalogRows rows : newRows) {
      CatalogRows oldRows = previous.relations.get(rows.relation().oid());
      if (oldRows != null && !rows.indexColumns().containsAll(oldRows.indexColumns())) {
        reindexedOids.add(rows.relation().oid());
      }
      for (ForeignKey key : rows.foreignKeys()) {
        CatalogRows parent = relations.get(key.parentOid());
        if (parent == null || parent.listIndexColumns(key.indexOid()).isEmpty()) {
          oids.add(key.parentOid());
        }
      }
    }
    oids.addAll(listChildren(reindexedOids));
    oids.removeIf(oid -> readOids.contains(oid.longValue()));
    return oids;
  }

  /** Returns the tables that inherit from or reference one of {@code parentOids}. */
  private List<Long> listChildren(Set<Long> parentOids) {
    return parentOids.isEmpty()
        ? List.of()
        : relations.values().stream()
            .filter(rows -> rows.hasParentAmong(parentOids))
            .map(rows -> rows.relation().oid())
            .toList();
  }

  /** A user's type is read again, because the row type of a table changes with it. */
  private CompletableFuture<Void> readTypes(LongSet relationOids) {
    Set<Long> typeOids =
        relationOids
            .longStream()
            .mapToObj(relations::get)
            .filter(Objects::nonNull)
            .flatMap(CatalogRows::streamTypeOids)
            .filter(oid -> oid >= FIRST_USER_OID || (oid != 0 && !types.containsKey(oid)))
            .collect(Collectors.toSet());
    if (typeOids.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return CatalogRows.readTypes(connection, typeOids)
        .thenAccept(
            newTypes -> {
              types = new HashMap<>(types);
              newTypes.forEach(type -> types.put(type.oid(), type));
            });
  }

  private long updateNamesHash() {
    long hash = previous.getObjectNamesHash();
    for (long oid : readOids) {
      CatalogRows oldRows = previous.relations.get(oid);
      CatalogRows newRows = relations.get(oid);
      hash ^= oldRows == null ? 0 : oldRows.relation().summary().nameHash();
      hash ^= newRows == null ? 0 : newRows.relation().summary().nameHash();
    }
    return hash;
  }

  /** Builds the tables of {@code changedOids} again, and those that they give another root name. */
  private Catalog build(LongSet changedOids, RelationVersions versions, long objectNamesHash) {
    Map<Long, String> rootNames =
        readOids.longStream().anyMatch(this::affectsTrees)
            ? TreeRoots.assignNames(relations)
            : previous.treeRootNames;
    Set<Long> movedOids = listMovedTables(rootNames);
    LongSet builtOids = new LongOpenHashSet(changedOids);
    builtOids.addAll(readOids);
    builtOids.addAll(movedOids);
    builtOids.addAll(listChildren(movedOids));

    var tablesByOid = previous.tablesByOid.clone();
    var tablesByName = previous.tablesByName.clone();
    int deferrableTableCount = previous.deferrableTableCount;
    for (long oid : builtOids) {
      Table oldTable = tablesByOid.remove(oid);
      if (oldTable != null) {
        tablesByName.remove(oldTable.name());
      }
      CatalogRows oldRows = previous.relations.get(oid);
      deferrableTableCount -= oldRows != null && oldRows.relation().hasDeferrableTriggers() ? 1 : 0;
    }
    KeyTypes keyTypes = new KeyTypes(types);
    for (long oid : builtOids) {
      CatalogRows rows = relations.get(oid);
      deferrableTableCount += rows != null && rows.relation().hasDeferrableTriggers() ? 1 : 0;
      if (rows != null && rows.relation().isUserTable() && !rows.relation().kind().equals("p")) {
        Table table = buildTable(rows, rootNames, keyTypes);
        tablesByOid.put(oid, table);
        tablesByName.put(table.name(), table);
      }
    }
    return new Catalog(
        relations,
        tablesByOid,
        tablesByName,
        rootNames,
        types,
        versions,
        deferrableTableCount,
        objectNamesHash);
  }

  private boolean affectsTrees(long oid) {
    CatalogRows rows = relations.get(oid);
    return previous.treeRootNames.containsKey(oid)
        || (rows != null && !rows.relation().parentOids().isEmpty());
  }

  /** Returns the remaining tables whose root name differs from the previous one. */
  @SuppressWarnings("ReferenceEquality") // The map is reused if no tree has changed.
  private Set<Long> listMovedTables(Map<Long, String> rootNames) {
    Set<Long> oids = new HashSet<>(readOids);
    if (rootNames != previous.treeRootNames) {
      oids.addAll(rootNames.keySet());
      oids.addAll(previous.treeRootNames.keySet());
    }
    oids.removeIf(
        oid -> {
          CatalogRows rows = relations.get(oid.longValue());
          String oldName = previous.findRootName(oid);
          return rows == null || oldName == null || oldName.equals(rows.findRootName(rootNames));
        });
    return oids;
  }

  private Table buildTable(CatalogRows rows, Map<Long, String> rootNames, KeyTypes keyTypes) {
    List<TableBuilder.Reference> references =
        rows.foreignKeys().stream()
            .map(
                key -> {
                  CatalogRows parent = relations.get(key.parentOid());
                  return new TableBuilder.Reference(
                      key,
                      parent.listIndexColumns(key.indexOid()),
                      Objects.requireNonNull(parent.findRootName(rootNames)),
                      rows.isCrossType(key, parent, keyTypes));
                })
            .toList();
    return new TableBuilder(
            keyTypes,
            rows.relation(),
            Objects.requireNonNull(rows.findRootName(rootNames)),
            rows.attributes(),
            rows.listIndexes(),
            references)
        .build();
  }
}
