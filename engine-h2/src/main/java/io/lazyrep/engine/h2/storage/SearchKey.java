package io.lazyrep.engine.h2.storage;

import org.h2.engine.CastDataProvider;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A row or a bound to search a tree for.
 *
 * @param abbreviation as in {@link RowOrder#createKey}
 * @param mask the bits of an abbreviation that {@code values} determine
 */
record SearchKey(
    RowOrder order,
    Value[] values,
    long abbreviation,
    long mask,
    @Nullable CastDataProvider session) {
  /** Compares a stored row with this key, and reads the row only if the abbreviations are equal. */
  int compareRow(long rowAbbreviation, Value[] row) {
    int result = Long.compareUnsigned(rowAbbreviation & mask, abbreviation);
    return result != 0 ? result : order.comparePrefix(row, values, session);
  }
}
