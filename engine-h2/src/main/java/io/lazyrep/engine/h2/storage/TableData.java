package io.lazyrep.engine.h2.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.h2.engine.CastDataProvider;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/** The immutable rows of a table, with one tree for each order of its layout. */
record TableData(TableLayout layout, RowTree[] trees, long rowCount) {
  static TableData createEmpty(TableLayout layout) {
    return ofSorted(layout, new Value[0][]);
  }

  /** {@code rows} must be in key order. */
  static TableData ofSorted(TableLayout layout, Value[][] rows) {
    RowTree[] trees = new RowTree[layout.orders().size()];
    Arrays.setAll(
        trees, i -> i == 0 ? RowTree.ofSorted(rows) : sortIntoTree(rows, layout.orders().get(i)));
    return new TableData(layout, trees, rows.length);
  }

  /** Keeps the rows and every tree that {@code newLayout} still has, and builds the others. */
  TableData withLayout(TableLayout newLayout) {
    RowTree[] newTrees = new RowTree[newLayout.orders().size()];
    for (int i = 0; i < newTrees.length; i++) {
      RowOrder order = newLayout.orders().get(i);
      int oldIndex = layout.orders().indexOf(order);
      newTrees[i] = oldIndex >= 0 ? trees[oldIndex] : sortIntoTree(toArray(), order);
    }
    return new TableData(newLayout, newTrees, rowCount);
  }

  private static RowTree sortIntoTree(Value[][] rows, RowOrder order) {
    Value[][] sortedRows = rows.clone();
    Arrays.sort(sortedRows, order);
    return RowTree.ofSorted(sortedRows);
  }

  private Value[][] toArray() {
    List<Value[]> rows = new ArrayList<>(Math.toIntExact(rowCount));
    forEachRow(rows::add);
    return rows.toArray(Value[][]::new);
  }

  /** Visits the rows in key order. */
  void forEachRow(Consumer<Value[]> action) {
    RowTree.Scan scan = trees[0].scanAll(false);
    for (Value[] row = scan.next(); row != null; row = scan.next()) {
      action.accept(row);
    }
  }

  Value @Nullable [] findByKey(Value[] key) {
    return trees[0].find(key, layout.getKeyOrder());
  }

  /** Returns at most {@code limit} rows that equal {@code bound} in one tree's first columns. */
  List<Value[]> findMatches(
      int treeIndex, Value[] bound, int limit, @Nullable CastDataProvider session) {
    RowOrder order = layout.orders().get(treeIndex);
    RowTree.Scan scan =
        trees[treeIndex].scanFrom(row -> order.comparePrefix(row, bound, session), false);
    List<Value[]> matches = new ArrayList<>(2);
    while (matches.size() < limit) {
      Value[] row = scan.next();
      if (row == null || order.comparePrefix(row, bound, session) != 0) {
        break;
      }
      matches.add(row);
    }
    return matches;
  }

  /**
   * Inserts, deletes or replaces a row. If both rows are present, their keys are equal. For {@code
   * owner}, see {@link RowTree}.
   */
  TableData replaceRow(
      Value @Nullable [] oldRow, Value @Nullable [] newRow, @Nullable Object owner) {
    RowTree[] newTrees = trees.clone();
    for (int i = 0; i < newTrees.length; i++) {
      RowOrder order = layout.orders().get(i);
      if (oldRow != null && (newRow == null || order.compare(oldRow, newRow) != 0)) {
        newTrees[i] = newTrees[i].remove(oldRow, order);
      }
      if (newRow != null) {
        newTrees[i] = newTrees[i].put(newRow, order, owner);
      }
    }
    return new TableData(
        layout, newTrees, rowCount + (newRow == null ? 0 : 1) - (oldRow == null ? 0 : 1));
  }
}
