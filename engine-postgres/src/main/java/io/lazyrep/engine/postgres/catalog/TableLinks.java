package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.engine.postgres.catalog.CatalogRows.ForeignKey;
import io.lazyrep.engine.postgres.catalog.CatalogRows.Relation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What a write of each table reaches, by root name. */
final class TableLinks {
  /** The trees whose writes can run a client's code, or check a foreign key across types. */
  private final Set<String> opaqueRoots = new HashSet<>();

  /** The trees that the foreign keys of a tree check, in either direction. */
  private final Map<String, Set<String>> linkedRoots = new HashMap<>();

  /** The trees that a write can change through a referential action. */
  private final Map<String, Set<String>> cascadeRoots = new HashMap<>();

  /** The trees that a foreign key references across types, and so without a conflict key. */
  private final Set<String> crossTypeParentRoots = new HashSet<>();

  private final Set<String> viewNames = new HashSet<>();

  TableLinks(Catalog catalog) {
    KeyTypes keyTypes = new KeyTypes(catalog.types);
    List<ForeignKey> foreignKeys = new ArrayList<>();
    Set<Long> crossTypeParentOids = new HashSet<>();
    for (CatalogRows rows : catalog.relations.values()) {
      Relation table = rows.relation();
      if (table.isUserView()) {
        viewNames.add(getRootName(catalog, table.oid()));
      }
      if (table.isUserTable()
          && (table.hasUserTriggers() || table.hasUserExpressions() || table.hasTextImages())) {
        opaqueRoots.add(getRootName(catalog, table.oid()));
      }
      for (ForeignKey key : rows.foreignKeys()) {
        foreignKeys.add(key);
        if (rows.isCrossType(key, catalog.relations.get(key.parentOid()), keyTypes)) {
          crossTypeParentOids.add(key.parentOid());
        }
      }
    }
    for (ForeignKey key : foreignKeys) {
      String childName = getRootName(catalog, key.tableOid());
      String parentName = getRootName(catalog, key.parentOid());

      addLink(linkedRoots, childName, parentName);
      addLink(linkedRoots, parentName, childName);
      if (key.cascades()) {
        addLink(cascadeRoots, parentName, childName);
      }
      if (key.setsDefault()) {
        opaqueRoots.add(parentName);
      }
      // The general path certifies the parent rows that checks have locked. The parent's other
      // children need it too: a row that one of their checks has locked gets no second lock record.
      if (crossTypeParentOids.contains(key.parentOid())) {
        opaqueRoots.add(childName);
        crossTypeParentRoots.add(parentName);
      }
    }
  }

  boolean isView(String rootName) {
    return viewNames.contains(rootName);
  }

  boolean hasCrossTypeReferences(String rootName) {
    return crossTypeParentRoots.contains(rootName);
  }

  Set<String> listLinkedTables(String rootName) {
    return linkedRoots.getOrDefault(rootName, Set.of());
  }

  Set<String> listCascadeTables(String rootName) {
    return cascadeRoots.getOrDefault(rootName, Set.of());
  }

  private static String getRootName(Catalog catalog, long oid) {
    return Objects.requireNonNull(catalog.findRootName(oid));
  }

  private static void addLink(Map<String, Set<String>> links, String source, String target) {
    links.computeIfAbsent(source, name -> new HashSet<>()).add(target);
  }

  /**
   * Returns the tables that a write of {@code rootNames} can touch, or null if they are unknown.
   */
  @Nullable List<String> expandWrite(Set<String> rootNames) {
    Set<String> tableSet = new TreeSet<>(rootNames);
    Set<String> visited = new HashSet<>();
    Deque<String> written = new ArrayDeque<>(rootNames);
    while (!written.isEmpty()) {
      String rootName = written.remove();
      if (opaqueRoots.contains(rootName)) {
        return null;
      } else if (visited.add(rootName)) {
        tableSet.addAll(listLinkedTables(rootName));
        written.addAll(listCascadeTables(rootName));
      }
    }
    return List.copyOf(tableSet);
  }
}
