package io.lazyrep.engine.postgres.prefetch;

import io.lazyrep.engine.postgres.changes.RowImage;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A query that reads the pages which one kind of change of one table needs.
 *
 * @param columns one array parameter for each, with its values in the changed rows
 */
record Probe(String sql, List<IndexedColumn> columns) {
  private static final int ARRAY_HEADER_BYTES = 20;

  /** Returns the parameters for the binary row {@code images}. */
  Object[] encodeParameters(List<byte[]> images) {
    List<RowImage> rows =
        images.stream().map(image -> RowImage.parseBinary(ByteBuffer.wrap(image))).toList();
    return columns.stream().map(column -> encodeArray(column, rows)).toArray();
  }

  private static byte[] encodeArray(IndexedColumn column, List<RowImage> rows) {
    int size = ARRAY_HEADER_BYTES;
    for (RowImage row : rows) {
      size += Integer.BYTES + Math.max(0, row.getLength(column.field()));
    }
    byte[] array = new byte[size];
    // The header: dimensions, whether it may have NULLs, element type, length and lower bound.
    ByteBuffer output = ByteBuffer.wrap(array);
    output.putInt(1).putInt(1).putInt(column.typeOid()).putInt(rows.size()).putInt(1);
    for (RowImage row : rows) {
      int length = row.getLength(column.field());
      output.putInt(length).put(row.getBytes(), row.getOffset(column.field()), Math.max(0, length));
    }
    return array;
  }
}
