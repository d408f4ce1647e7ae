package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.core.execution.TreeMember;
import io.lazyrep.engine.postgres.catalog.CatalogRows.DataType;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The schema at one version. It is immutable, and shares the objects of unchanged relations with
 * the catalog that it was reloaded from.
 */
public final class Catalog {
  private static final String ROOT_MEMBER_SUFFIX = " (only)";

  /** Every permanent relation but the indexes, which belong to the rows of their table. */
  final Long2ObjectOpenHashMap<CatalogRows> relations;

  final Long2ObjectOpenHashMap<Table> tablesByOid;
  final Object2ObjectOpenHashMap<TableName, Table> tablesByName;

  /** The root name of each member of a partition or inheritance tree. */
  final Map<Long, String> treeRootNames;

  final Map<Long, DataType> types;

  /** As of the last reload that compared all relations. */
  final RelationVersions versions;

  final int deferrableTableCount;
  private final long objectNamesHash;

  /** Built for the first analysis, so that a series of schema changes does not pay for it. */
  private volatile @Nullable TableLinks links;

  private volatile @Nullable Map<String, String> rootsByMemberName;

  Catalog(
      Long2ObjectOpenHashMap<CatalogRows> relations,
      Long2ObjectOpenHashMap<Table> tablesByOid,
      Object2ObjectOpenHashMap<TableName, Table> tablesByName,
      Map<Long, String> treeRootNames,
      Map<Long, DataType> types,
      RelationVersions versions,
      int deferrableTableCount,
      long objectNamesHash) {
    this.relations = relations;
    this.tablesByOid = tablesByOid;
    this.tablesByName = tablesByName;
    this.treeRootNames = treeRootNames;
    this.types = types;
    this.versions = versions;
    this.deferrableTableCount = deferrableTableCount;
    this.objectNamesHash = objectNamesHash;
  }

  public Collection<Table> getTables() {
    return tablesByOid.values();
  }

  public @Nullable Table findTable(long oid) {
    return tablesByOid.get(oid);
  }

  public @Nullable Table findTable(TableName name) {
    return tablesByName.get(name);
  }

  /** Returns the name of any permanent relation but an index. */
  public @Nullable TableName findName(long oid) {
    CatalogRows rows = relations.get(oid);
    return rows == null ? null : rows.relation().name();
  }

  /** Returns the summary of any permanent relation but an index. */
  public @Nullable RelationSummary findSummary(long oid) {
    CatalogRows rows = relations.get(oid);
    return rows == null ? null : rows.relation().summary();
  }

  /**
   * Returns the {@code TableAccess} name of a client's table, partitioned or not, or view. Returns
   * null for other relations.
   */
  public @Nullable String findRootName(long oid) {
    CatalogRows rows = relations.get(oid);
    return rows == null ? null : rows.findRootName(treeRootNames);
  }

  /** Whether the relation {@code oid} is a client's view. */
  public boolean isView(long oid) {
    CatalogRows rows = relations.get(oid);
    return rows != null && rows.relation().isUserView();
  }

  /** Whether {@code rootName} is that of a client's view. */
  public boolean isViewName(String rootName) {
    return getLinks().isView(rootName);
  }

  /** Lists the relations that the view {@code oid} names, also through other views. */
  public Set<Long> listViewSources(long oid) {
    Set<Long> oids = new HashSet<>();
    Deque<Long> pendingOids = new ArrayDeque<>(relations.get(oid).relation().sourceOids());
    while (!pendingOids.isEmpty()) {
      long sourceOid = pendingOids.remove();
      if (oids.add(sourceOid) && isView(sourceOid)) {
        pendingOids.addAll(relations.get(sourceOid).relation().sourceOids());
      }
    }
    return oids;
  }

  /** Returns the root name of the tree that has the table {@code name}, or else {@code name}. */
  public String getRootName(String name) {
    Map<String, String> roots = rootsByMemberName;
    if (roots == null) {
      roots = new HashMap<>();
      for (Map.Entry<Long, String> member : treeRootNames.entrySet()) {
        roots.put(String.valueOf(findName(member.getKey())), member.getValue());
        roots.put(getRootMemberName(member.getValue()), member.getValue());
      }
      rootsByMemberName = roots;
    }
    return roots.getOrDefault(name, name);
  }

  /** Whether the relation {@code oid} has a parent or a child. */
  public boolean isTreeMember(long oid) {
    return treeRootNames.containsKey(oid);
  }

  /** Describes those of the tables {@code names} that have a parent or a child. */
  public List<TreeMember> findTreeMembers(Set<String> names) {
    return treeRootNames.entrySet().stream()
        .filter(member -> names.contains(String.valueOf(findName(member.getKey()))))
        .map(member -> new TreeMember(member.getValue(), isLeafPartition(member.getKey())))
        .toList();
  }

  /** Returns the relations whose root has {@code rootName}, including that root. */
  public List<TableName> listTreeMembers(String rootName) {
    List<TableName> members = new ArrayList<>(1);
    relations.forEach(
        (oid, rows) -> {
          TableName name = rows.relation().name();
          if (treeRootNames.getOrDefault(oid, name.toString()).equals(rootName)) {
            members.add(name);
          }
        });
    return members;
  }

  /**
   * Returns the {@code TableAccess} name for the own rows of a member of a tree, or null for a
   * partitioned table and for a relation outside a tree.
   */
  public @Nullable String findMemberName(long oid) {
    Table table = treeRootNames.isEmpty() || !isTreeMember(oid) ? null : findTable(oid);
    if (table == null) {
      return null;
    }
    String name = table.name().toString();
    return name.equals(table.rootName()) ? getRootMemberName(name) : name;
  }

  /** Returns the {@code TableAccess} name for the own rows of the root of an inheritance tree. */
  public static String getRootMemberName(String rootName) {
    return rootName + ROOT_MEMBER_SUFFIX;
  }

  /** Counts the members of a tree for which {@link #findMemberName} has a result. */
  public long countMembers(String rootName) {
    return treeRootNames.entrySet().stream()
        .filter(member -> member.getValue().equals(rootName) && findTable(member.getKey()) != null)
        .count();
  }

  private boolean isLeafPartition(long oid) {
    List<Long> parentOids = relations.get(oid).relation().parentOids();
    return tablesByOid.containsKey(oid)
        && !parentOids.isEmpty()
        && relations.get(parentOids.get(0).longValue()).relation().kind().equals("p");
  }

  /**
   * Returns the tables, without materialized views, that were created or built again since {@code
   * older}.
   */
  public List<Table> listChangedTables(Catalog older) {
    Set<Long> oids = new HashSet<>();
    addChangedKeys(tablesByOid, older.tablesByOid, oids);
    return oids.stream()
        .filter(oid -> relations.get(oid.longValue()).relation().kind().equals("r"))
        .map(oid -> tablesByOid.get(oid.longValue()))
        .toList();
  }

  /** Returns the relations that were created, dropped or read again for {@code newer}. */
  Set<Long> listChangedRelations(Catalog newer) {
    Set<Long> oids = new HashSet<>();
    addChangedKeys(relations, newer.relations, oids);
    addChangedKeys(newer.relations, relations, oids);
    return oids;
  }

  @SuppressWarnings("ReferenceEquality") // An unchanged relation keeps its object.
  private static <T> void addChangedKeys(
      Long2ObjectOpenHashMap<T> first, Long2ObjectOpenHashMap<T> second, Set<Long> keys) {
    first
        .long2ObjectEntrySet()
        .fastForEach(
            entry -> {
              if (second.get(entry.getLongKey()) != entry.getValue()) {
                keys.add(entry.getLongKey());
              }
            });
  }

  /** Whether the name of each table of {@code older} still denotes the same column types. */
  public boolean hasRowTypesOf(Catalog older) {
    for (Table table : older.getTables()) {
      Table current = findTable(table.name());
      if (current == null
          || !(current.equals(table) || current.listTypeOids().equals(table.listTypeOids()))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the access names of the tables whose older writesets are invalid under {@code newer}:
   * their names or conflict keys differ, or their rows can hold a name that no longer exists.
   * Renaming a schema, an index or an enum label does that without a table lock.
   */
  public Set<String> listInvalidatedTables(Catalog newer) {
    Set<String> names = new TreeSet<>();
    Set<Long> oids = new HashSet<>();
    addChangedKeys(tablesByOid, newer.tablesByOid, oids);
    for (long oid : oids) {
      Table table = tablesByOid.get(oid);
      Table successor = newer.findTable(oid);
      if (successor == null || successor.acceptsWritesetsOf(table)) {
        continue;
      }
      String memberName = findMemberName(oid);
      if (memberName != null
          && memberName.equals(newer.findMemberName(oid))
          && table.rootName().equals(successor.rootName())
          && !isReferenced(table.rootName())) {
        names.add(memberName);
      } else {
        names.add(table.rootName());
        // The writers of a tree are not affected by a table that joins it.
        if (!treeRootNames.containsValue(successor.rootName())) {
          names.add(successor.rootName());
        }
      }
    }
    for (long oid : newer.treeRootNames.keySet()) {
      // The older writesets of a table that gets its first child lack its member name.
      Table table = findTable(oid);
      if (table != null && !isTreeMember(oid)) {
        names.add(table.rootName());
      }
    }
    if (hasRemovedNames(newer)) {
      for (Table table : getTables()) {
        if (table.hasTextImages() && table.hasObjectReferences()) {
          names.add(table.rootName());
        }
      }
    }
    return names;
  }

  /**
   * Whether a column name that the table {@code oid} had in {@code older} now denotes another
   * column, whose values an older snapshot can lack. Both catalogs must have the table.
   */
  public boolean hasReplacedColumn(Catalog older, long oid) {
    List<CatalogRows.Attribute> oldAttributes = older.relations.get(oid).attributes();
    List<CatalogRows.Attribute> attributes = relations.get(oid).attributes();
    if (attributes.equals(oldAttributes)) {
      return false;
    }
    Map<String, Integer> oldNumbers =
        oldAttributes.stream()
            .collect(Collectors.toMap(CatalogRows.Attribute::name, CatalogRows.Attribute::number));
    return attributes.stream()
        .anyMatch(
            column -> oldNumbers.getOrDefault(column.name(), column.number()) != column.number());
  }

  /** A foreign key's check names no member of the tree {@code rootName}. */
  private boolean isReferenced(String rootName) {
    return getTables().stream()
        .flatMap(table -> table.keys().referenceKeys().stream())
        .anyMatch(key -> key.rootName().equals(rootName));
  }

  private boolean hasRemovedNames(Catalog newer) {
    Set<Long> oids = new HashSet<>();
    addChangedKeys(relations, newer.relations, oids);
    for (long oid : oids) {
      RelationSummary successor = newer.findSummary(oid);
      if (successor == null
          || !successor
              .listNames()
              .containsAll(relations.get(oid).relation().summary().listNames())) {
        return true;
      }
    }
    return false;
  }

  /** Whether a constraint or trigger can be pending at the end of a transaction. */
  public boolean hasDeferrableTriggers() {
    return deferrableTableCount > 0;
  }

  /** The result of {@code lazyrep_internal.hash_schema_names()}. */
  public long getObjectNamesHash() {
    return objectNamesHash;
  }

  /**
   * Returns the tables that a statement can touch, or null if they are unknown.
   *
   * @param oids the relations of its rewritten query
   * @param writes whether it writes one of them, and so fires triggers and foreign keys
   */
  public @Nullable List<String> findTableSet(Collection<Long> oids, boolean writes) {
    Set<String> tableSet = new TreeSet<>();
    for (long oid : oids) {
      CatalogRows rows = relations.get(oid);
      // A sequence has no table version.
      if (rows == null || rows.relation().kind().equals("S")) {
        return null;
      }
      String rootName = rows.findRootName(treeRootNames);
      if (rootName != null) {
        tableSet.add(rootName);
      }
    }
    return writes ? getLinks().expandWrite(tableSet) : List.copyOf(tableSet);
  }

  /** Lists the trees that the foreign keys of {@code rootName} check, in either direction. */
  public Set<String> listLinkedTables(String rootName) {
    return getLinks().listLinkedTables(rootName);
  }

  /** Whether a foreign key references the tree {@code rootName} without a conflict key. */
  public boolean hasCrossTypeReferences(String rootName) {
    return getLinks().hasCrossTypeReferences(rootName);
  }

  /** Lists the trees that the referential actions of a write of {@code rootName} can change. */
  public Set<String> listCascadeTables(String rootName) {
    return getLinks().listCascadeTables(rootName);
  }

  /** Passes the name and the root name of each relation that has one. */
  public void forEachTable(BiConsumer<TableName, String> consumer) {
    for (CatalogRows rows : relations.values()) {
      String rootName = rows.findRootName(treeRootNames);
      if (rootName != null) {
        consumer.accept(rows.relation().name(), rootName);
      }
    }
  }

  private TableLinks getLinks() {
    TableLinks current = links;
    if (current == null) {
      current = new TableLinks(this);
      links = current;
    }
    return current;
  }
}
