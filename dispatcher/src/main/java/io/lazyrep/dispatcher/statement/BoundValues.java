package io.lazyrep.dispatcher.statement;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The parameter values of a Bind message. */
record BoundValues(byte[] bytes, int[] offsets, int[] lengths, boolean[] binaryFlags) {
  static final BoundValues NONE =
      new BoundValues(new byte[0], new int[0], new int[0], new boolean[0]);

  /** Returns {@link #NONE} for malformed {@code arguments}, which the engine then refuses. */
  static BoundValues parse(byte[] arguments) {
    ByteBuffer input = ByteBuffer.wrap(arguments);
    try {
      int formatCount = input.getChar();
      input.position(Short.BYTES * (1 + formatCount));
      int count = input.getChar();
      if (formatCount > 1 && formatCount != count) {
        return NONE;
      }
      BoundValues values =
          new BoundValues(arguments, new int[count], new int[count], new boolean[count]);
      for (int index = 0; index < count; index++) {
        values.binaryFlags[index] =
            formatCount > 0
                && input.getShort(Short.BYTES * (1 + Math.min(index, formatCount - 1))) != 0;
        values.lengths[index] = input.getInt();
        values.offsets[index] = input.position();
        input.position(input.position() + Math.max(0, values.lengths[index]));
      }
      return values;
    } catch (BufferUnderflowException | IllegalArgumentException malformed) {
      return NONE;
    }
  }

  /** Whether the parameter at the zero-based {@code index} exists and is not NULL. */
  boolean hasValue(int index) {
    return index < lengths.length && lengths[index] >= 0;
  }

  /** Returns one char for each byte. */
  String getText(int index) {
    return new String(bytes, offsets[index], lengths[index], StandardCharsets.ISO_8859_1);
  }
}
