package io.lazyrep.engine.postgres.changes;

import io.lazyrep.core.writeset.Writeset;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** The form of a large transaction's steps in the log: their encoded size, and then zlib data. */
public final class Chunks {
  private static final int BUFFER_BYTES = 64 << 10;

  private Chunks() {}

  /** Throws {@link SqlErrorException} if a single row makes the chunk too large. */
  public static byte[] encodeChunk(List<Step> steps) {
    byte[] encoded = new Changes(steps).encode();
    if (encoded.length > Writeset.MAX_BYTES) {
      throw CaptureErrors.createSizeError();
    }
    ByteArrayOutputStream chunk = new ByteArrayOutputStream(BUFFER_BYTES);
    chunk.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(encoded.length).array());
    Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    try {
      deflater.setInput(encoded);
      deflater.finish();
      byte[] buffer = new byte[BUFFER_BYTES];
      while (!deflater.finished()) {
        chunk.write(buffer, 0, deflater.deflate(buffer));
      }
    } finally {
      deflater.end();
    }
    return chunk.toByteArray();
  }

  /** Returns the size of the steps of the chunk that begins with {@code firstSlice}. */
  public static int readDecodedSize(byte[] firstSlice) {
    return ByteBuffer.wrap(firstSlice).getInt();
  }

  /** Decodes the chunk that consists of {@code slices}. */
  public static List<Step> decodeChunk(List<byte[]> slices) {
    byte[] encoded = new byte[readDecodedSize(slices.get(0))];
    Inflater inflater = new Inflater();
    try {
      int length = 0;
      int offset = Integer.BYTES;
      for (byte[] slice : slices) {
        inflater.setInput(slice, offset, slice.length - offset);
        offset = 0;
        length += inflater.inflate(encoded, length, encoded.length - length);
      }
      if (length != encoded.length) {
        throw new IllegalArgumentException(
            "a chunk has " + length + " bytes, expected " + encoded.length);
      }
    } catch (DataFormatException exception) {
      throw new IllegalArgumentException("a chunk is corrupt", exception);
    } finally {
      inflater.end();
    }
    return Changes.decode(encoded).steps();
  }
}
