package io.lazyrep.engine.h2.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * An immutable B+ tree of rows. A change copies the path to its leaf and shares all other nodes, so
 * a snapshot is a reference. Deletion drops empty nodes and does not merge sparse ones.
 *
 * <p>Insertions that pass the same owner copy each node only once, and then modify that copy. So
 * only the last of their trees is valid, and its owner must not be used once it is shared.
 */
final class RowTree {
  private static final int MAX_ENTRIES = 48;
  static final RowTree EMPTY = new RowTree(new Value[0][], null);

  /** In a leaf, the rows. Otherwise, for each child but the first, a lower bound of its rows. */
  private final Value[][] rows;

  private final RowTree @Nullable [] children;

  /** The owner that may replace this node's children, or in a leaf its rows. */
  private final @Nullable Object owner;

  private RowTree(Value[][] rows, RowTree @Nullable [] children) {
    this(rows, children, null);
  }

  private RowTree(Value[][] rows, RowTree @Nullable [] children, @Nullable Object owner) {
    this.owner = owner;
    this.rows = rows;
    this.children = children;
  }

  /** Builds a tree from rows that are already in order. */
  static RowTree ofSorted(Value[][] sortedRows) {
    List<RowTree> level = new ArrayList<>();
    for (int start = 0; start < sortedRows.length; start += MAX_ENTRIES) {
      int end = Math.min(start + MAX_ENTRIES, sortedRows.length);
      level.add(new RowTree(Arrays.copyOfRange(sortedRows, start, end), null));
    }
    while (level.size() > 1) {
      List<RowTree> parents = new ArrayList<>();
      for (int start = 0; start < level.size(); start += MAX_ENTRIES) {
        List<RowTree> nodes = level.subList(start, Math.min(start + MAX_ENTRIES, level.size()));
        Value[][] bounds = nodes.stream().map(node -> node.rows[0]).toArray(Value[][]::new);
        parents.add(new RowTree(bounds, nodes.toArray(RowTree[]::new)));
      }
      level = parents;
    }
    return level.isEmpty() ? EMPTY : level.get(0);
  }

  /** Returns the row that equals {@code key} in {@code order}. */
  Value @Nullable [] find(Value[] key, RowOrder order) {
    RowTree node = this;
    while (node.children != null) {
      node = node.children[node.findChild(key, order)];
    }
    int index = Arrays.binarySearch(node.rows, key, order);
    return index < 0 ? null : node.rows[index];
  }

  /** Adds {@code row}, or replaces its equal. Without {@code newOwner}, no node is modified. */
  RowTree put(Value[] row, RowOrder order, @Nullable Object newOwner) {
    RowTree root = putUnsplit(row, order, newOwner);
    if (root.rows.length <= MAX_ENTRIES) {
      return root;
    }
    RowTree[] halves = root.split();
    return new RowTree(new Value[][] {halves[0].rows[0], halves[1].rows[0]}, halves);
  }

  private RowTree putUnsplit(Value[] row, RowOrder order, @Nullable Object newOwner) {
    boolean isOwned = newOwner != null && newOwner.equals(owner);
    if (children == null) {
      int index = Arrays.binarySearch(rows, row, order);
      if (index >= 0 && isOwned) {
        rows[index] = row;
        return this;
      }
      return new RowTree(
          index >= 0 ? replaceAt(rows, index, row) : insertAt(rows, -index - 1, row),
          null,
          newOwner);
    }
    int index = findChild(row, order);
    RowTree child = children[index].putUnsplit(row, order, newOwner);
    if (child.rows.length <= MAX_ENTRIES) {
      if (isOwned) {
        children[index] = child;
        return this;
      }
      return new RowTree(rows, replaceAt(children, index, child), newOwner);
    }
    RowTree[] halves = child.split();
    RowTree[] newChildren = insertAt(children, index + 1, halves[1]);
    newChildren[index] = halves[0];
    return new RowTree(insertAt(rows, index + 1, halves[1].rows[0]), newChildren);
  }

  /** Removes the equal of {@code row}, which must exist. */
  RowTree remove(Value[] row, RowOrder order) {
    if (children == null) {
      int index = Arrays.binarySearch(rows, row, order);
      if (index < 0) {
        throw new IllegalStateException("the index has no entry for the removed row");
      }
      return new RowTree(removeAt(rows, index), null);
    }
    int index = findChild(row, order);
    RowTree child = children[index].remove(row, order);
    if (child.rows.length > 0) {
      return new RowTree(rows, replaceAt(children, index, child));
    }
    return rows.length == 1 ? EMPTY : new RowTree(removeAt(rows, index), removeAt(children, index));
  }

  private int findChild(Value[] key, RowOrder order) {
    int index = Arrays.binarySearch(rows, 1, rows.length, key, order);
    return index >= 0 ? index : -index - 2;
  }

  private RowTree[] split() {
    int middle = rows.length / 2;
    return new RowTree[] {copyRange(0, middle), copyRange(middle, rows.length)};
  }

  private RowTree copyRange(int start, int end) {
    return new RowTree(
        Arrays.copyOfRange(rows, start, end),
        children == null ? null : Arrays.copyOfRange(children, start, end));
  }

  private static <T> T[] replaceAt(T[] array, int index, T element) {
    T[] result = array.clone();
    result[index] = element;
    return result;
  }

  private static <T> T[] insertAt(T[] array, int index, T element) {
    T[] result = Arrays.copyOf(array, array.length + 1);
    System.arraycopy(array, index, result, index + 1, array.length - index);
    result[index] = element;
    return result;
  }

  private static <T> T[] removeAt(T[] array, int index) {
    T[] result = Arrays.copyOf(array, array.length - 1);
    System.arraycopy(array, index + 1, result, index, result.length - index);
    return result;
  }

  /**
   * Iterates from the first row for which {@code compareToStart} is at least 0, or in reverse from
   * the last row for which it is at most 0.
   */
  Scan scanFrom(ToIntFunction<Value[]> compareToStart, boolean isReverse) {
    return new Scan(this, compareToStart, isReverse);
  }

  Scan scanAll(boolean isReverse) {
    return new Scan(this, row -> 0, isReverse);
  }

  /** A position in a tree. */
  static final class Scan {
    private final RowTree[] path;
    private final int[] indexes;
    private final int step;
    private Value[][] leafRows;
    private int leafIndex;

    private Scan(RowTree root, ToIntFunction<Value[]> compareToStart, boolean isReverse) {
      int innerLevelCount = 0;
      for (RowTree node = root; node.children != null; node = node.children[0]) {
        innerLevelCount++;
      }
      path = new RowTree[innerLevelCount];
      indexes = new int[innerLevelCount];
      step = isReverse ? -1 : 1;
      int threshold = isReverse ? 1 : 0;
      RowTree node = root;
      for (int level = 0; node.children != null; level++) {
        path[level] = node;
        indexes[level] = findFirstAtLeast(node.rows, 1, compareToStart, threshold) - 1;
        node = node.children[indexes[level]];
      }
      leafRows = node.rows;
      leafIndex = findFirstAtLeast(leafRows, 0, compareToStart, threshold) - threshold;
    }

    private static int findFirstAtLeast(
        Value[][] rows, int start, ToIntFunction<Value[]> comparison, int threshold) {
      int low = start;
      int high = rows.length;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (comparison.applyAsInt(rows[middle]) >= threshold) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return low;
    }

    /** Returns null after the last row. */
    Value @Nullable [] next() {
      if ((leafIndex < 0 || leafIndex >= leafRows.length) && !moveToNextLeaf()) {
        return null;
      }
      Value[] row = leafRows[leafIndex];
      leafIndex += step;
      return row;
    }

    private boolean moveToNextLeaf() {
      int level = path.length - 1;
      while (level >= 0 && indexes[level] == (step > 0 ? path[level].rows.length - 1 : 0)) {
        level--;
      }
      if (level < 0) {
        return false;
      }
      indexes[level] += step;
      RowTree node = Objects.requireNonNull(path[level].children)[indexes[level]];
      while (node.children != null) {
        path[++level] = node;
        indexes[level] = step > 0 ? 0 : node.rows.length - 1;
        node = node.children[indexes[level]];
      }
      leafRows = node.rows;
      leafIndex = step > 0 ? 0 : leafRows.length - 1;
      return true;
    }
  }
}
