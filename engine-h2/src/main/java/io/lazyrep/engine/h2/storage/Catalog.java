package io.lazyrep.engine.h2.storage;

import io.lazyrep.engine.h2.types.Refusals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.h2.constraint.Constraint;
import org.h2.constraint.ConstraintReferential;
import org.h2.engine.Database;
import org.h2.engine.SessionLocal;
import org.h2.index.Index;
import org.h2.table.Column;
import org.h2.table.IndexColumn;
import org.h2.table.Table;
import org.h2.util.HasSQL;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the schema, as an H2 database without rows. A schema change creates a
 * new catalog, and older transactions keep theirs. It holds no file or thread and is never closed.
 */
public final class Catalog {
  private final SchemaDefinition definition;
  private final Database database;
  private final List<StoredTable> tables = new ArrayList<>();
  private final Map<String, StoredTable> tablesBySqlName = new HashMap<>();

  public Catalog(SchemaDefinition definition) {
    this.definition = definition;
    database = ScratchDatabase.open(definition).getDatabase();
    for (Table table : database.getAllTablesAndViews()) {
      if (table instanceof StoredTable storedTable) {
        tables.add(storedTable);
      }
    }
    tables.sort(Comparator.comparing(Catalog::getSqlName));
    for (int i = 0; i < tables.size(); i++) {
      tables.get(i).seal(createLayout(tables.get(i), i));
      tablesBySqlName.put(getSqlName(tables.get(i)), tables.get(i));
    }
    for (StoredTable table : tables) {
      for (Constraint constraint : table.getConstraints()) {
        if (constraint instanceof ConstraintReferential reference
            && reference.getTable().equals(table)) {
          ForeignKey key = ForeignKey.of(reference);
          table.getOutgoingKeys().add(key);
          key.parent().getIncomingKeys().add(key);
        }
      }
    }
  }

  public SchemaDefinition getDefinition() {
    return definition;
  }

  public boolean hasUserSchema(String name) {
    return database.findSchema(name) != null && !isSystemName(name);
  }

  /** Whether {@code name} is reserved for a schema, a relation or a function of the system. */
  public static boolean isSystemName(String name) {
    return name.startsWith("pg_")
        || name.equals("information_schema")
        || name.equals(ScratchDatabase.FUNCTION_SCHEMA);
  }

  /** Creates a session that can use every table, and has no access to files or Java classes. */
  public SessionLocal createSession() {
    return ScratchDatabase.createClientSession(database);
  }

  /** Returns {@code table} and every table that its foreign keys, in either direction, reach. */
  public static Set<StoredTable> findTablesReachedByWrite(StoredTable table) {
    Set<StoredTable> written = new LinkedHashSet<>();
    Set<StoredTable> reached = new LinkedHashSet<>();
    Deque<StoredTable> pending = new ArrayDeque<>(List.of(table));
    while (!pending.isEmpty()) {
      StoredTable next = pending.remove();
      if (written.add(next)) {
        reached.add(next);
        next.getOutgoingKeys().forEach(key -> reached.add(key.parent()));
        for (ForeignKey key : next.getIncomingKeys()) {
          reached.add(key.child());
          if (!key.deleteAction().isNoActionOrRestrict()
              || !key.updateAction().isNoActionOrRestrict()) {
            pending.add(key.child());
          }
        }
      }
    }
    return reached;
  }

  /** In the order of {@link TableLayout#tableIndex}. */
  List<StoredTable> getTables() {
    return tables;
  }

  @Nullable StoredTable findTable(String sqlName) {
    return tablesBySqlName.get(sqlName);
  }

  static String getSqlName(Table table) {
    return table.getSQL(HasSQL.DEFAULT_SQL_FLAGS);
  }

  private static TableLayout createLayout(StoredTable table, int tableIndex) {
    List<String> columnDefinitions = new ArrayList<>();
    for (Column column : table.getColumns()) {
      if (!ValueCodec.isStorable(column.getType())) {
        throw Refusals.create(
            "the type of column \"" + column.getName() + "\" (" + column.getType() + ")");
      }
      columnDefinitions.add(column.getName() + " " + column.getType());
    }
    Index primaryKey = table.findPrimaryKey();
    int[] keyColumns =
        primaryKey == null
            ? new int[] {columnDefinitions.size()}
            : ForeignKey.getColumnIds(primaryKey.getIndexColumns());
    List<RowOrder> orders = new ArrayList<>(List.of(createOrder(new IndexColumn[0], keyColumns)));
    List<TableLayout.UniqueKey> uniqueKeys = new ArrayList<>();
    for (Index index : table.getIndexes()) {
      RowOrder order = createOrder(index.getIndexColumns(), keyColumns);
      if (!orders.contains(order)) {
        orders.add(order);
      }
      ((StoredIndex) index).setTreeIndex(orders.indexOf(order));
      if (index.getUniqueColumnCount() > 0) {
        int[] columns = ForeignKey.getColumnIds(index.getIndexColumns());
        uniqueKeys.add(
            new TableLayout.UniqueKey(getConstraintName(index), columns, orders.indexOf(order)));
      }
    }
    return new TableLayout(
        table.getQualifiedName(),
        getSqlName(table),
        tableIndex,
        columnDefinitions,
        keyColumns,
        orders,
        uniqueKeys,
        RowScopes.listKeys(table));
  }

  private static String getConstraintName(Index index) {
    for (Constraint constraint : index.getTable().getConstraints()) {
      if (constraint.getConstraintType().isUnique() && constraint.usesIndex(index)) {
        return constraint.getName();
      }
    }
    return index.getName();
  }

  /** Orders by {@code indexColumns}, and then by the remaining {@code keyColumns}. */
  private static RowOrder createOrder(IndexColumn[] indexColumns, int[] keyColumns) {
    Map<Integer, Integer> sortTypes = new LinkedHashMap<>();
    for (IndexColumn column : indexColumns) {
      if (sortTypes.put(column.column.getColumnId(), column.sortType) != null) {
        throw Refusals.create("an index that repeats a column");
      }
    }
    Arrays.stream(keyColumns).forEach(column -> sortTypes.putIfAbsent(column, 0));
    return new RowOrder(
        sortTypes.keySet().stream().mapToInt(Integer::intValue).toArray(),
        sortTypes.values().stream().mapToInt(Integer::intValue).toArray());
  }
}
