package io.lazyrep.engine.h2.storage;

import java.util.Arrays;
import java.util.Objects;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * An immutable B+ tree of rows. A change copies the path to its leaf and shares all other nodes, so
 * a snapshot is a reference. Deletion drops empty nodes and does not merge sparse ones.
 */
final class RowTree {
  private static final int MAX_ENTRIES = 48;
  private static final SearchKey MATCHES_ALL =
      new RowOrder(new int[0], new int[0], 0).createKey(new Value[0], null);
  static final RowTree EMPTY = new RowTree(new Value[0][], new long[0], null);

  /** In a leaf, the rows. Otherwise, for each child but the first, a lower bound of its rows. */
  private final Value[][] rows;

  private final long[] abbreviations;
  private final RowTree @Nullable [] children;

  private RowTree(Value[][] rows, long[] abbreviations, RowTree @Nullable [] children) {
    this.rows = rows;
    this.abbreviations = abbreviations;
    this.children = children;
  }

  /** Builds a tree from rows that are already in order. */
  static RowTree ofSorted(Value[][] sortedRows, RowOrder order) {
    long[] abbreviations =
        Arrays.stream(sortedRows)
            .mapToLong(row -> order.createKey(row, null).abbreviation())
            .toArray();
    RowTree root = new RowTree(sortedRows, abbreviations, null);
    while (root.rows.length > MAX_ENTRIES) {
      root = ofChildren(root.split(MAX_ENTRIES));
    }
    return root;
  }

  private static RowTree ofChildren(RowTree[] nodes) {
    return new RowTree(
        Arrays.stream(nodes).map(node -> node.rows[0]).toArray(Value[][]::new),
        Arrays.stream(nodes).mapToLong(node -> node.abbreviations[0]).toArray(),
        nodes);
  }

  /** Returns the row that equals {@code row} in {@code order}. */
  Value @Nullable [] find(Value[] row, RowOrder order) {
    SearchKey key = order.createKey(row, null);
    RowTree node = this;
    while (node.children != null) {
      node = node.children[node.findChild(key)];
    }
    int index = node.findFirstAtLeast(0, key, 0);
    return node.isMatch(index, key) ? node.rows[index] : null;
  }

  /** Adds {@code row}, or replaces its equal. */
  RowTree put(Value[] row, RowOrder order) {
    RowTree root = putUnsplit(order.createKey(row, null));
    return root.rows.length <= MAX_ENTRIES ? root : ofChildren(root.split(MAX_ENTRIES / 2 + 1));
  }

  private RowTree putUnsplit(SearchKey key) {
    if (children == null) {
      int index = findFirstAtLeast(0, key, 0);
      return isMatch(index, key)
          ? new RowTree(replaceAt(rows, index, key.values()), abbreviations, null)
          : withEntry(index, key.values(), key.abbreviation(), null);
    }
    int index = findChild(key);
    RowTree child = children[index].putUnsplit(key);
    if (child.rows.length <= MAX_ENTRIES) {
      return new RowTree(rows, abbreviations, replaceAt(children, index, child));
    }
    RowTree[] halves = child.split(MAX_ENTRIES / 2 + 1);
    RowTree[] newChildren = insertAt(children, index + 1, halves[1]);
    newChildren[index] = halves[0];
    return withEntry(index + 1, halves[1].rows[0], halves[1].abbreviations[0], newChildren);
  }

  /** Removes the equal of {@code row}, which must exist. */
  RowTree remove(Value[] row, RowOrder order) {
    return remove(order.createKey(row, null));
  }

  private RowTree remove(SearchKey key) {
    if (children == null) {
      int index = findFirstAtLeast(0, key, 0);
      if (!isMatch(index, key)) {
        throw new IllegalStateException("the index has no entry for the removed row");
      }
      return withoutEntry(index);
    }
    int index = findChild(key);
    RowTree child = children[index].remove(key);
    if (child.rows.length > 0) {
      return new RowTree(rows, abbreviations, replaceAt(children, index, child));
    }
    return rows.length == 1 ? EMPTY : withoutEntry(index);
  }

  private int findChild(SearchKey key) {
    return findFirstAtLeast(1, key, 1) - 1;
  }

  private boolean isMatch(int index, SearchKey key) {
    return index < rows.length && key.compareRow(abbreviations[index], rows[index]) == 0;
  }

  /**
   * Returns the first index from {@code start} whose comparison with {@code key} reaches {@code
   * threshold}.
   */
  private int findFirstAtLeast(int start, SearchKey key, int threshold) {
    int low = start;
    int high = rows.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (key.compareRow(abbreviations[middle], rows[middle]) >= threshold) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private RowTree[] split(int entryCount) {
    RowTree[] parts = new RowTree[(rows.length + entryCount - 1) / entryCount];
    for (int i = 0; i < parts.length; i++) {
      int start = i * entryCount;
      int end = Math.min(start + entryCount, rows.length);
      parts[i] =
          new RowTree(
              Arrays.copyOfRange(rows, start, end),
              Arrays.copyOfRange(abbreviations, start, end),
              children == null ? null : Arrays.copyOfRange(children, start, end));
    }
    return parts;
  }

  private RowTree withEntry(
      int index, Value[] row, long abbreviation, RowTree @Nullable [] newChildren) {
    long[] newAbbreviations = Arrays.copyOf(abbreviations, rows.length + 1);
    System.arraycopy(abbreviations, index, newAbbreviations, index + 1, rows.length - index);
    newAbbreviations[index] = abbreviation;
    return new RowTree(insertAt(rows, index, row), newAbbreviations, newChildren);
  }

  private RowTree withoutEntry(int index) {
    long[] newAbbreviations = Arrays.copyOf(abbreviations, rows.length - 1);
    System.arraycopy(
        abbreviations, index + 1, newAbbreviations, index, newAbbreviations.length - index);
    return new RowTree(
        removeAt(rows, index),
        newAbbreviations,
        children == null ? null : removeAt(children, index));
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
   * Iterates from the first row that is not below {@code start}, or in reverse from the last one
   * not above it.
   */
  Scan scanFrom(SearchKey start, boolean isReverse) {
    return new Scan(this, start, isReverse);
  }

  Scan scanAll(boolean isReverse) {
    return new Scan(this, MATCHES_ALL, isReverse);
  }

  /** A position in a tree. */
  static final class Scan {
    private final RowTree[] path;
    private final int[] indexes;
    private final int step;
    private Value[][] leafRows;
    private int leafIndex;

    private Scan(RowTree root, SearchKey start, boolean isReverse) {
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
        indexes[level] = node.findFirstAtLeast(1, start, threshold) - 1;
        node = node.children[indexes[level]];
      }
      leafRows = node.rows;
      leafIndex = node.findFirstAtLeast(0, start, threshold) - threshold;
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
