package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.engine.postgres.catalog.CatalogRows.Attribute;
import io.lazyrep.engine.postgres.catalog.CatalogRows.ForeignKey;
import io.lazyrep.engine.postgres.catalog.CatalogRows.IndexColumn;
import io.lazyrep.engine.postgres.catalog.CatalogRows.Inheritance;
import io.lazyrep.engine.postgres.catalog.CatalogRows.Relation;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Builds a {@link Catalog} from the system catalogs. */
public final class CatalogLoader {
  private final CatalogRows rows;
  private final KeyTypes keyTypes;
  private final Map<Long, List<Attribute>> attributes;
  private final Map<Long, Relation> userTables = new HashMap<>();
  private final Map<Long, String> rootNames = new HashMap<>();

  private CatalogLoader(CatalogRows rows) {
    this.rows = rows;
    keyTypes = new KeyTypes(rows.types());
    attributes = rows.attributes().stream().collect(Collectors.groupingBy(Attribute::tableOid));
    rows.relations().stream()
        .filter(Relation::isUserTable)
        .forEach(relation -> userTables.put(relation.oid(), relation));
  }

  /** Reads the schema that the superuser's {@code connection} sees. */
  public static CompletableFuture<Catalog> load(BackendConnection connection) {
    return CatalogRows.NONE.reload(connection).thenApply(rows -> new CatalogLoader(rows).build());
  }

  /** Like {@link #load}, but reads only what differs from {@code previous}, of the same server. */
  public static CompletableFuture<Catalog> reload(BackendConnection connection, Catalog previous) {
    return previous.getRows().reload(connection).thenApply(rows -> new CatalogLoader(rows).build());
  }

  /** Returns the loader's statements, whose types no schema change can alter. */
  public static Set<String> getQueries() {
    return CatalogRows.QUERIES;
  }

  private Catalog build() {
    assignRootNames();
    return new Catalog(
        buildTables(),
        rootNames,
        // A sequence has no table version, so the table set of a statement that reads one is
        // unknown.
        rows.relations().stream()
            .filter(relation -> !relation.kind().equals("S"))
            .collect(Collectors.toMap(Relation::oid, Relation::name)),
        buildTrees(),
        rows);
  }

  /** Multiple inheritance can give a tree several roots. The first name then stands for all. */
  private void assignRootNames() {
    Map<Long, List<Long>> neighbors = new HashMap<>();
    Set<Long> children = new HashSet<>();
    for (Inheritance edge : rows.inheritances()) {
      if (userTables.containsKey(edge.childOid())) {
        children.add(edge.childOid());
        neighbors.computeIfAbsent(edge.childOid(), oid -> new ArrayList<>()).add(edge.parentOid());
        neighbors.computeIfAbsent(edge.parentOid(), oid -> new ArrayList<>()).add(edge.childOid());
      }
    }
    for (Relation table : userTables.values()) {
      if (!neighbors.containsKey(table.oid())) {
        rootNames.put(table.oid(), table.name().toString());
      }
    }
    List<Relation> roots =
        userTables.values().stream()
            .filter(table -> neighbors.containsKey(table.oid()))
            .filter(table -> !children.contains(table.oid()))
            .sorted(Comparator.comparing(table -> table.name().toSql()))
            .toList();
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
  }

  private List<Table> buildTables() {
    Map<Long, List<IndexColumn>> indexes =
        rows.indexColumns().stream()
            .collect(
                Collectors.groupingBy(
                    column -> column.index().oid(), LinkedHashMap::new, Collectors.toList()));
    Map<Long, List<List<IndexColumn>>> indexesByTable =
        indexes.values().stream()
            .collect(Collectors.groupingBy(columns -> columns.get(0).index().tableOid()));
    Map<Long, List<TableBuilder.Reference>> references =
        rows.foreignKeys().stream()
            .map(
                key ->
                    new TableBuilder.Reference(
                        key,
                        Objects.requireNonNull(indexes.get(key.indexOid())),
                        getRootName(key.parentOid()),
                        isCrossType(key)))
            .collect(Collectors.groupingBy(reference -> reference.foreignKey().tableOid()));
    return userTables.values().stream()
        .filter(relation -> !relation.kind().equals("p"))
        .map(
            relation ->
                new TableBuilder(
                        keyTypes,
                        relation,
                        getRootName(relation.oid()),
                        attributes.getOrDefault(relation.oid(), List.of()),
                        indexesByTable.getOrDefault(relation.oid(), List.of()),
                        references.getOrDefault(relation.oid(), List.of()))
                    .build())
        .toList();
  }

  private Map<String, Catalog.Tree> buildTrees() {
    Set<Long> crossTypeChildren = listChildrenOfCrossTypeParents();
    Map<String, Catalog.Tree> trees = new HashMap<>();
    for (Relation table : userTables.values()) {
      boolean runsUserCode =
          table.hasUserTriggers()
              || table.hasUserExpressions()
              || table.hasTextImages()
              || crossTypeChildren.contains(table.oid());
      trees.merge(
          getRootName(table.oid()),
          new Catalog.Tree(runsUserCode, new HashSet<>(), new HashSet<>()),
          (first, second) -> first.runsUserCode() ? first : second);
    }
    for (ForeignKey key : rows.foreignKeys()) {
      String childName = getRootName(key.tableOid());
      String parentName = getRootName(key.parentOid());
      Catalog.Tree parent = Objects.requireNonNull(trees.get(parentName));
      Objects.requireNonNull(trees.get(childName)).linkedRoots().add(parentName);
      parent.linkedRoots().add(childName);
      if (key.cascades()) {
        parent.cascadeRoots().add(childName);
      }
    }
    return trees;
  }

  /**
   * Returns the tables whose writes need the general path, which certifies the parent rows that
   * checks have locked. That includes the parent's other children: a row that one of their checks
   * has already locked gets no second lock record.
   */
  private Set<Long> listChildrenOfCrossTypeParents() {
    Set<Long> parentOids =
        rows.foreignKeys().stream()
            .filter(this::isCrossType)
            .map(ForeignKey::parentOid)
            .collect(Collectors.toSet());
    return rows.foreignKeys().stream()
        .filter(key -> parentOids.contains(key.parentOid()))
        .map(ForeignKey::tableOid)
        .collect(Collectors.toSet());
  }

  private boolean isCrossType(ForeignKey key) {
    return IntStream.range(0, key.numbers().size())
        .anyMatch(
            position ->
                !keyTypes.areInterchangeable(
                    getTypeOid(key.tableOid(), key.numbers().get(position)),
                    getTypeOid(key.parentOid(), key.parentNumbers().get(position))));
  }

  private long getTypeOid(long tableOid, long attributeNumber) {
    return Objects.requireNonNull(attributes.get(tableOid)).stream()
        .filter(attribute -> attribute.number() == attributeNumber)
        .findFirst()
        .orElseThrow()
        .typeOid();
  }

  private String getRootName(long oid) {
    return Objects.requireNonNull(rootNames.get(oid));
  }
}
