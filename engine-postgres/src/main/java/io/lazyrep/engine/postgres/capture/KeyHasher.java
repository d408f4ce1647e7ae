package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.writeset.KeyClass;
import io.lazyrep.engine.postgres.catalog.KeyEncoding;
import io.lazyrep.engine.postgres.catalog.TableKeys.KeyDefinition;
import io.lazyrep.engine.postgres.changes.RowImage;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Computes one conflict key of a row. Neighbors in an index of integers get nearby keys, so that
 * the certifiers can describe the rows of a bulk change with a few ranges.
 *
 * <p>The low bits of the integer columns are concatenated to an offset, which is added to the hash
 * of everything else. Two rows with equal hashes therefore differ in their offsets, and any other
 * two collide as rarely as with a hash of 62 bits.
 */
final class KeyHasher {
  private static final long NULL_MARKER = 0x6e756c6cL;
  private static final int OFFSET_BITS = 48;
  private static final int MAX_COLUMN_BITS = 32;

  private KeyHasher() {}

  /** Returns nothing if there is no row, or if the row takes no part in the constraint. */
  static OptionalLong hashKey(KeyDefinition key, @Nullable RowImage record) {
    if (record == null
        || (key.predicateField() >= 0
            && record.getBytes()[record.getOffset(key.predicateField())] == 0)) {
      return OptionalLong.empty();
    }
    int columnBits = countColumnBits(key.encodings());
    long hash = key.seed();
    long offset = 0;
    for (int position = 0; position < key.fields().length; position++) {
      int field = key.fields()[position];
      int length = record.getLength(field);
      KeyEncoding encoding = key.encodings().get(position);
      if (length < 0 && key.areNullsDistinct()) {
        return OptionalLong.empty();
      } else if (length < 0) {
        hash = Hashing.combine(hash, NULL_MARKER);
      } else if (encoding == KeyEncoding.INTEGER) {
        long value = Hashing.readInteger(record.getBytes(), record.getOffset(field), length);
        hash = Hashing.combine(hash, value >> columnBits);
        offset = offset << columnBits | (value & ((1L << columnBits) - 1));
      } else {
        hash = encoding.hashValue(hash, record.getBytes(), record.getOffset(field), length);
      }
    }
    return OptionalLong.of(selectClass(key).createKey(hash + offset));
  }

  private static int countColumnBits(List<KeyEncoding> encodings) {
    int integerCount = 0;
    for (int index = 0; index < encodings.size(); index++) {
      integerCount += encodings.get(index) == KeyEncoding.INTEGER ? 1 : 0;
    }
    return Math.min(MAX_COLUMN_BITS, OFFSET_BITS / Math.max(1, integerCount));
  }

  private static KeyClass selectClass(KeyDefinition key) {
    boolean isOrdered = key.encodings().get(key.encodings().size() - 1) == KeyEncoding.INTEGER;
    if (key.isRowKey()) {
      return isOrdered ? KeyClass.ORDERED_ROW : KeyClass.SCATTERED_ROW;
    }
    return isOrdered ? KeyClass.ORDERED_VALUE : KeyClass.SCATTERED_VALUE;
  }
}
