package io.lazyrep.dispatcher.rowcache;

import io.lazyrep.core.scope.ScopeType;

/** The fields of one row in the stored form of {@link RowBuffer}. An instance can be reused. */
final class Row {
  private final int[] offsets;
  private final int[] lengths;
  private byte[] bytes = new byte[0];
  private int start;
  private int end;

  Row(int fieldCount) {
    offsets = new int[fieldCount];
    lengths = new int[fieldCount];
  }

  /** Moves to the row at {@code offset}, and returns the offset of the next one. */
  int parse(byte[] source, int offset) {
    bytes = source;
    start = offset;
    int position = offset;
    for (int index = 0; index < offsets.length; index++) {
      int length = (source[position++] & 0xff) - 1;
      if (length == RowBuffer.LONG_HEADER - 1) {
        length = (source[position] & 0xff) << Byte.SIZE | (source[position + 1] & 0xff);
        position += Short.BYTES;
      }
      offsets[index] = position;
      lengths[index] = length;
      position += Math.max(length, 0);
    }
    end = position;
    return position;
  }

  byte[] getBytes() {
    return bytes;
  }

  int getOffset(int index) {
    return offsets[index];
  }

  /** Returns -1 for NULL. */
  int getLength(int index) {
    return lengths[index];
  }

  boolean isNull(int index) {
    return lengths[index] < 0;
  }

  long getInteger(int index) {
    return RowBuffer.readInteger(bytes, offsets[index], lengths[index]);
  }

  /** Extends the scope hash {@code seed} by a field, which must not be NULL. */
  long hashField(int index, ScopeType type, long seed) {
    return type.hashBinary(seed, bytes, offsets[index], lengths[index]);
  }

  void copyTo(RowBuffer output) {
    output.addBytes(bytes, start, end - start);
  }

  /** The field must not be NULL. */
  void copyFieldTo(int index, RowBuffer output) {
    output.addField(bytes, offsets[index], lengths[index]);
  }
}
