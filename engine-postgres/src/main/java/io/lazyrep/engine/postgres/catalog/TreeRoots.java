package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.engine.postgres.catalog.CatalogRows.Relation;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Names the partition and inheritance trees. */
final class TreeRoots {
  private TreeRoots() {}

  /**
   * Returns the root name of each table that has a parent or a child. Multiple inheritance can give
   * a tree several roots. The first name then stands for all.
   */
  static Map<Long, String> assignNames(Long2ObjectMap<CatalogRows> relations) {
    Map<Long, List<Long>> neighbors = new HashMap<>();
    for (CatalogRows rows : relations.values()) {
      long childOid = rows.relation().oid();
      for (long parentOid : rows.relation().parentOids()) {
        neighbors.computeIfAbsent(childOid, oid -> new ArrayList<>()).add(parentOid);
        neighbors.computeIfAbsent(parentOid, oid -> new ArrayList<>()).add(childOid);
      }
    }
    List<Relation> roots =
        neighbors.keySet().stream()
            .map(oid -> relations.get(oid.longValue()).relation())
            .filter(table -> table.parentOids().isEmpty())
            .sorted(Comparator.comparing(table -> table.name().toSql()))
            .toList();
    Map<Long, String> rootNames = new HashMap<>();
    for (Relation root : roots) {
      String rootName = root.name().toString();
      Deque<Long> members = new ArrayDeque<>(List.of(root.oid()));
      while (!members.isEmpty()) {
        Long oid = members.remove();
        if (rootNames.putIfAbsent(oid, rootName) == null) {
          members.addAll(neighbors.getOrDefault(oid, List.of()));
        }
      }
    }
    return rootNames;
  }
}
