package io.lazyrep.engine.h2.storage;

import org.h2.value.Value;
import org.h2.value.ValueNull;
import org.jspecify.annotations.Nullable;

/** Predicates on some columns of rows. */
final class Rows {
  private Rows() {}

  static boolean hasNull(Value[] row, int[] columns) {
    for (int column : columns) {
      if (row[column] instanceof ValueNull) {
        return true;
      }
    }
    return false;
  }

  /** Whether {@code row} has a key without NULL in {@code columns} that {@code other} lacks. */
  static boolean hasDistinctKey(Value[] row, Value @Nullable [] other, int[] columns) {
    if (hasNull(row, columns)) {
      return false;
    }
    if (other == null) {
      return true;
    }
    for (int column : columns) {
      if (RowOrder.compareValues(row[column], other[column], 0, null) != 0) {
        return true;
      }
    }
    return false;
  }
}
