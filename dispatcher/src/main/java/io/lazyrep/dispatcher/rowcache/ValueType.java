package io.lazyrep.dispatcher.rowcache;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL type whose values the cache stores. With the client encoding UTF8, its binary form
 * depends on no setting, and is the same in row images and in results.
 */
enum ValueType {
  BOOLEAN(1),
  SMALLINT(2),
  INTEGER(4),
  BIGINT(8),
  DATE(4),
  TIMESTAMP(8),
  TIMESTAMPTZ(8),
  UUID(0),

  /** {@code text} or {@code varchar}, with a deterministic collation. */
  TEXT(0),

  /** {@code char(n)} or {@code json}, whose text is their binary form. */
  INCOMPARABLE_TEXT(0),
  JSONB(0),
  NUMERIC(0),

  /** A type whose text depends on a setting that the dispatcher does not follow. */
  BINARY_ONLY(0);

  /** The size of the binary form if that is a signed integer with the type's order, or else 0. */
  final int integerBytes;

  ValueType(int integerBytes) {
    this.integerBytes = integerBytes;
  }

  static @Nullable ValueType find(int typeOid) {
    return switch (typeOid) {
      case 16 -> BOOLEAN;
      case 21 -> SMALLINT;
      case 23 -> INTEGER;
      case 20 -> BIGINT;
      case 1082 -> DATE;
      case 1114 -> TIMESTAMP;
      case 1184 -> TIMESTAMPTZ;
      case 2950 -> UUID;
      case 25, 1043 -> TEXT;
      case 1042, 114 -> INCOMPARABLE_TEXT;
      case 3802 -> JSONB;
      case 1700 -> NUMERIC;
      // bytea, real and double precision
      case 17, 700, 701 -> BINARY_ONLY;
      default -> null;
    };
  }

  boolean isNumber() {
    return this == SMALLINT || this == INTEGER || this == BIGINT;
  }

  /** Whether {@link #compare} gives PostgreSQL's order. */
  boolean isOrdered() {
    return integerBytes > 0 || this == UUID;
  }

  /** Whether {@link #compare} returns 0 exactly for the values that PostgreSQL finds equal. */
  boolean hasEquality() {
    return isOrdered() || this == TEXT;
  }

  /** Compares two fields. NULL is the highest value. */
  int compare(Row left, int leftIndex, Row right, int rightIndex) {
    if (left.isNull(leftIndex) || right.isNull(rightIndex)) {
      return Boolean.compare(left.isNull(leftIndex), right.isNull(rightIndex));
    } else if (integerBytes > 0) {
      return Long.compare(left.getInteger(leftIndex), right.getInteger(rightIndex));
    }
    int leftOffset = left.getOffset(leftIndex);
    int rightOffset = right.getOffset(rightIndex);
    return Arrays.compareUnsigned(
        left.getBytes(),
        leftOffset,
        leftOffset + left.getLength(leftIndex),
        right.getBytes(),
        rightOffset,
        rightOffset + right.getLength(rightIndex));
  }

  /** Stores a value in binary form, or NULL for a negative length. Returns false if it cannot. */
  boolean tryAddField(RowBuffer output, byte[] source, int offset, int length) {
    if (length < 0) {
      output.addNullField();
    } else if (integerBytes == 0 && length <= RowBuffer.MAX_FIELD_BYTES) {
      output.addField(source, offset, length);
    } else if (integerBytes == length) {
      output.addIntegerField(RowBuffer.readInteger(source, offset, length));
    } else {
      return false;
    }
    return true;
  }

  /** Writes the binary form of a field that is not NULL. */
  void writeBinary(RowBuffer output, Row row, int index) {
    if (integerBytes > 0) {
      output.addInteger(row.getInteger(index), integerBytes);
    } else {
      output.addBytes(row.getBytes(), row.getOffset(index), row.getLength(index));
    }
  }
}
