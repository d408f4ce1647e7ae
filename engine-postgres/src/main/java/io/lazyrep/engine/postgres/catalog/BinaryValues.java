package io.lazyrep.engine.postgres.catalog;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Walks the scalar values of a binary row image, which names the type of each. */
public final class BinaryValues {
  /** Receives a value that is not NULL, as a range of {@code image}. */
  @FunctionalInterface
  public interface Visitor {
    void visitValue(int typeOid, byte[] image, int offset, int length);
  }

  private static final int FIELD_HEADER_BYTES = 8;
  private static final int ARRAY_HEADER_BYTES = 12;
  private static final int DIMENSION_BYTES = 8;
  private static final BitSet ARRAY_OIDS = new BitSet();

  static {
    ARRAY_OIDS.set(1000, 1004);
    ARRAY_OIDS.set(1005, 1023);
    IntStream.of(
            143, 199, 271, 629, 651, 719, 775, 791, 1027, 1028, 1034, 1040, 1041, 1115, 1182, 1183,
            1185, 1187, 1231, 1270, 1561, 1563, 2201, 2949, 2951, 3221, 3643, 3807, 3905, 3907,
            3909, 3911, 3913, 3927, 4073, 6150, 6151, 6152, 6153, 6155, 6157)
        .forEach(ARRAY_OIDS::set);
  }

  private BinaryValues() {}

  /** Whether {@code typeOid} is an array type that binary images can contain. */
  public static boolean isArray(int typeOid) {
    return typeOid > 0 && ARRAY_OIDS.get(typeOid);
  }

  /** A binary image starts with its field count, and a text image with a parenthesis. */
  public static boolean isBinaryImage(byte[] image) {
    return image[0] == 0;
  }

  /** Visits the fields of {@code image}, and the elements in the place of each array. */
  public static void visitValues(byte[] image, Visitor visitor) {
    ByteBuffer buffer = ByteBuffer.wrap(image);
    int index = Integer.BYTES;
    while (index < image.length) {
      int typeOid = buffer.getInt(index);
      int length = buffer.getInt(index + Integer.BYTES);
      index += FIELD_HEADER_BYTES;
      if (length < 0) {
        continue;
      }
      if (isArray(typeOid)) {
        visitElements(image, index, length, visitor);
      } else {
        visitor.visitValue(typeOid, image, index, length);
      }
      index += length;
    }
  }

  /**
   * Makes the NULL flag of the array at {@code offset} describe its elements. The server sets it
   * also if the last NULL has been overwritten, and clears it when it receives that array.
   */
  public static void normalizeArray(byte[] image, int offset, int length) {
    ByteBuffer buffer = ByteBuffer.wrap(image);
    if (buffer.getInt(offset + Integer.BYTES) != 0
        && !visitElements(image, offset, length, (typeOid, bytes, start, size) -> {})) {
      buffer.putInt(offset + Integer.BYTES, 0);
    }
  }

  /** Returns whether an element is NULL. */
  private static boolean visitElements(byte[] image, int offset, int length, Visitor visitor) {
    ByteBuffer buffer = ByteBuffer.wrap(image);
    int typeOid = buffer.getInt(offset + 2 * Integer.BYTES);
    int index = offset + ARRAY_HEADER_BYTES + buffer.getInt(offset) * DIMENSION_BYTES;
    boolean hasNull = false;
    while (index < offset + length) {
      int elementLength = buffer.getInt(index);
      index += Integer.BYTES;
      if (elementLength < 0) {
        hasNull = true;
      } else {
        visitor.visitValue(typeOid, image, index, elementLength);
        index += elementLength;
      }
    }
    return hasNull;
  }
}
