package io.lazyrep.engine.h2.storage;

import java.util.Arrays;
import java.util.Comparator;
import org.h2.engine.CastDataProvider;
import org.h2.mode.DefaultNullOrdering;
import org.h2.result.SearchRow;
import org.h2.result.SortOrder;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.h2.value.ValueInteger;
import org.h2.value.ValueNull;
import org.jspecify.annotations.Nullable;

/** The sort order of one tree. Its last columns are the table's key, so no two rows are equal. */
final class RowOrder implements Comparator<Value[]> {
  private final int[] columns;
  private final int[] sortTypes;

  /** {@code sortTypes} holds the {@link SortOrder} flags of each column. */
  RowOrder(int[] columns, int[] sortTypes) {
    this.columns = columns;
    this.sortTypes = sortTypes;
  }

  @Override
  public int compare(Value[] left, Value[] right) {
    return comparePrefix(left, right, null);
  }

  /**
   * Compares up to the first column that is absent (a Java null) in {@code bound}.
   *
   * @param session converts values of different types; null if all have their column's type
   */
  int comparePrefix(Value[] row, Value[] bound, @Nullable CastDataProvider session) {
    for (int i = 0; i < columns.length; i++) {
      Value boundValue = bound[columns[i]];
      if (boundValue == null) {
        return 0;
      }
      int result = compareValues(row[columns[i]], boundValue, sortTypes[i], session);
      if (result != 0) {
        return result;
      }
    }
    return 0;
  }

  /** Converts one of H2's search rows to a bound on the first {@code columnCount} columns. */
  Value[] createBound(SearchRow searchRow, int columnCount, int rowLength) {
    Value[] bound = new Value[rowLength];
    for (int i = 0; i < columnCount; i++) {
      bound[columns[i]] = searchRow.getValue(columns[i]);
    }
    return bound;
  }

  /** Whether the first columns of this order are {@code prefix}, in any permutation. */
  boolean startsWith(int[] prefix) {
    return prefix.length <= columns.length
        && Arrays.stream(columns, 0, prefix.length)
            .allMatch(column -> Arrays.stream(prefix).anyMatch(other -> other == column));
  }

  @SuppressWarnings("ReferenceEquality") // H2 interns small values.
  static int compareValues(
      Value left, Value right, int sortType, @Nullable CastDataProvider session) {
    if (left == right) {
      return 0;
    }
    int result;
    if (left instanceof ValueInteger first && right instanceof ValueInteger second) {
      result = Integer.compare(first.getInt(), second.getInt());
    } else if (left instanceof ValueBigint first && right instanceof ValueBigint second) {
      result = Long.compare(first.getLong(), second.getLong());
    } else if (left instanceof ValueNull || right instanceof ValueNull) {
      return DefaultNullOrdering.HIGH.compareNull(left instanceof ValueNull, sortType);
    } else {
      result = left.compareTo(right, session, CodePointCollation.INSTANCE);
    }
    return (sortType & SortOrder.DESCENDING) == 0 ? result : -result;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RowOrder order
        && Arrays.equals(columns, order.columns)
        && Arrays.equals(sortTypes, order.sortTypes);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(columns) + Arrays.hashCode(sortTypes);
  }
}
