package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.scope.ScopeKey;
import java.util.List;
import java.util.stream.IntStream;
import org.h2.value.Value;

/**
 * How the rows of a table are stored in one catalog. A table without a primary key has a hidden
 * last column with a row id, which the origin draws and replicates.
 *
 * @param name {@code schema.name}, as in {@code TableAccess}
 * @param sqlName the quoted name, which is unambiguous
 * @param tableIndex the position among the tables of the catalog
 * @param columnDefinitions the name and type of each visible column
 * @param orders the order of each tree; the first is by {@code keyColumns}
 */
record TableLayout(
    String name,
    String sqlName,
    int tableIndex,
    List<String> columnDefinitions,
    int[] keyColumns,
    List<RowOrder> orders,
    List<UniqueKey> uniqueKeys,
    List<ScopeKey> scopeKeys) {

  /** A primary key, a unique constraint or a unique index. */
  record UniqueKey(String name, int[] columns, int treeIndex) {}

  boolean hasRowId() {
    return keyColumns[0] == columnDefinitions.size();
  }

  int getRowLength() {
    return columnDefinitions.size() + (hasRowId() ? 1 : 0);
  }

  RowOrder getKeyOrder() {
    return orders.get(0);
  }

  /** Whether rows that are stored for {@code other} are valid, and in order, for this layout. */
  boolean hasSameRows(TableLayout other) {
    return columnDefinitions.equals(other.columnDefinitions)
        && getKeyOrder().equals(other.getKeyOrder());
  }

  /** Returns a tree in which rows with equal values in {@code columns} are adjacent. */
  int findTree(int[] columns) {
    return IntStream.range(0, orders.size())
        .filter(index -> orders.get(index).startsWith(columns))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException(name + " has no index for a constraint"));
  }

  /** Returns a bound with the {@code sourceColumns} of {@code source} in {@code columns}. */
  Value[] createBound(int[] columns, Value[] source, int[] sourceColumns) {
    Value[] bound = new Value[getRowLength()];
    for (int i = 0; i < columns.length; i++) {
      bound[columns[i]] = source[sourceColumns[i]];
    }
    return bound;
  }
}
