package io.lazyrep.engine.postgres.changes;

import io.lazyrep.engine.postgres.catalog.BinaryValues;
import java.nio.ByteBuffer;

/**
 * The fields of a row in PostgreSQL's binary record format or as a record literal. Both forms omit
 * dropped columns.
 */
public final class RowImage {
  /**
   * Replaces the OID of a type that is not built in. Since version 14, PostgreSQL compares the type
   * OIDs in binary records and arrays only if both are built in.
   */
  public static final int FOREIGN_TYPE_OID = -1;

  private static final int FIRST_UNSTABLE_OID = 10_000;
  private static final int FIELD_HEADER_BYTES = 8;

  private final byte[] bytes;
  private final int[] offsets;
  private final int[] lengths;

  private RowImage(byte[] bytes, int fieldCount) {
    this.bytes = bytes;
    this.offsets = new int[fieldCount];
    this.lengths = new int[fieldCount];
  }

  /** Parses an image of a table that has {@code fieldCount} columns. */
  public static RowImage parse(byte[] bytes, boolean isText, int fieldCount) {
    return isText ? parseText(bytes, fieldCount) : parseBinary(ByteBuffer.wrap(bytes));
  }

  /** Parses the binary record at the position of the heap buffer {@code input}, and skips it. */
  public static RowImage parseBinary(ByteBuffer input) {
    @SuppressWarnings("ByteBufferBackingArray") // Callers wrap a whole array.
    RowImage image = new RowImage(input.array(), input.getInt());
    for (int field = 0; field < image.offsets.length; field++) {
      int offset = input.position() + FIELD_HEADER_BYTES;
      image.offsets[field] = offset;
      image.lengths[field] = input.getInt(offset - Integer.BYTES);
      input.position(offset + Math.max(image.lengths[field], 0));
    }
    return image;
  }

  private static RowImage parseText(byte[] bytes, int fieldCount) {
    RowImage image = new RowImage(bytes, fieldCount);
    int index = 1;
    for (int field = 0; field < fieldCount; field++) {
      int start = index;
      // A quote inside a quoted field is doubled, so it toggles the state twice.
      boolean isQuoted = false;
      while (index < bytes.length - 1 && (isQuoted || bytes[index] != ',')) {
        isQuoted ^= bytes[index++] == '"';
      }
      image.offsets[field] = start;
      image.lengths[field] = index == start ? -1 : index - start;
      index++;
    }
    return image;
  }

  /**
   * Overwrites the parts of a binary image that can differ between replicas which hold the same
   * row: the OIDs of types that are not built in, and the NULL flags of arrays.
   */
  public static void normalizeImage(byte[] binaryImage) {
    ByteBuffer buffer = ByteBuffer.wrap(binaryImage);
    int index = Integer.BYTES;
    while (index < binaryImage.length) {
      int typeOid = buffer.getInt(index);
      int length = buffer.getInt(index + Integer.BYTES);
      if (Integer.compareUnsigned(typeOid, FIRST_UNSTABLE_OID) >= 0) {
        buffer.putInt(index, FOREIGN_TYPE_OID);
      } else if (length > 0 && BinaryValues.isArray(typeOid)) {
        BinaryValues.normalizeArray(binaryImage, index + FIELD_HEADER_BYTES, length);
      }
      index += FIELD_HEADER_BYTES + Math.max(length, 0);
    }
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int getFieldCount() {
    return offsets.length;
  }

  public int getOffset(int field) {
    return offsets[field];
  }

  /** Returns -1 for NULL. */
  public int getLength(int field) {
    return lengths[field];
  }

  /** Returns a value that is equal for two images exactly if {@code fields} have the same bytes. */
  public ByteString selectFields(int[] fields) {
    int size = 0;
    for (int field : fields) {
      size += Integer.BYTES + Math.max(lengths[field], 0);
    }
    byte[] selection = new byte[size];
    ByteBuffer output = ByteBuffer.wrap(selection);
    for (int field : fields) {
      output.putInt(lengths[field]).put(bytes, offsets[field], Math.max(lengths[field], 0));
    }
    return new ByteString(selection);
  }
}
