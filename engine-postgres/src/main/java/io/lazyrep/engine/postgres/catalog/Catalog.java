package io.lazyrep.engine.postgres.catalog;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The schema at one version. It is immutable. */
public final class Catalog {
  /**
   * A partition or inheritance tree, or a single table.
   *
   * @param runsUserCode whether a write can run a trigger or another function of a client, or check
   *     a foreign key across types
   * @param linkedRoots the trees that its foreign keys check, in either direction
   * @param cascadeRoots the trees that a write can change through a referential action
   */
  record Tree(boolean runsUserCode, Set<String> linkedRoots, Set<String> cascadeRoots) {}

  private final Map<Long, Table> tablesByOid = new HashMap<>();
  private final Map<TableName, Table> tablesByName = new HashMap<>();
  private final Map<Long, String> rootNames;
  private final Map<Long, TableName> relationNames;
  private final Map<String, Tree> trees;
  private final CatalogRows rows;

  Catalog(
      List<Table> tables,
      Map<Long, String> rootNames,
      Map<Long, TableName> relationNames,
      Map<String, Tree> trees,
      CatalogRows rows) {
    for (Table table : tables) {
      tablesByOid.put(table.oid(), table);
      tablesByName.put(table.name(), table);
    }
    this.rootNames = rootNames;
    this.relationNames = relationNames;
    this.trees = trees;
    this.rows = rows;
  }

  CatalogRows getRows() {
    return rows;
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

  /** Returns the name of any permanent relation but a sequence. */
  public @Nullable TableName findName(long oid) {
    return relationNames.get(oid);
  }

  /** Returns the {@code TableAccess} name of a table, partitioned or not, or null for others. */
  public @Nullable String findRootName(long oid) {
    return rootNames.get(oid);
  }

  /**
   * Returns the root names, old and new, of the tables whose writesets would have other names or
   * conflict keys under {@code newer}. Renaming a schema or an index does that without a table
   * lock.
   */
  public Set<String> listRenamedTables(Catalog newer) {
    Set<String> names = new TreeSet<>();
    for (Table table : getTables()) {
      Table successor = newer.findTable(table.oid());
      if (successor != null && !successor.listKeyNames().equals(table.listKeyNames())) {
        names.add(table.rootName());
        names.add(successor.rootName());
      }
    }
    return names;
  }

  /** Whether a constraint or trigger can be pending at the end of a transaction. */
  public boolean hasDeferrableTriggers() {
    return rows.hasDeferrableTriggers();
  }

  /** The result of {@code lazyrep_internal.hash_object_names()}. */
  public String getObjectNamesHash() {
    return rows.objectNamesHash();
  }

  /**
   * Returns the tables that a statement can touch, or null if they are unknown.
   *
   * @param oids the relations of its rewritten query
   * @param writes whether it writes one of them, and so fires triggers and foreign keys
   */
  public @Nullable List<String> findTableSet(Collection<Long> oids, boolean writes) {
    if (!relationNames.keySet().containsAll(oids)) {
      return null;
    }
    Set<String> tableSet = new TreeSet<>();
    oids.stream().map(rootNames::get).filter(Objects::nonNull).forEach(tableSet::add);
    Set<String> visited = new HashSet<>();
    Deque<String> written = new ArrayDeque<>(writes ? tableSet : Set.of());
    while (!written.isEmpty()) {
      String rootName = written.remove();
      if (visited.add(rootName)) {
        Tree tree = Objects.requireNonNull(trees.get(rootName));
        if (tree.runsUserCode()) {
          return null;
        }
        tableSet.addAll(tree.linkedRoots());
        written.addAll(tree.cascadeRoots());
      }
    }
    return List.copyOf(tableSet);
  }
}
