package io.lazyrep.engine.postgres.capture;

import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Turns the messages of a {@code COPY TO STDOUT} in the binary format into binary row images. */
final class CopiedRowReader {
  /** The signature, the flags and the length of the header's extension, which is 0. */
  private static final int FILE_HEADER_BYTES = 19;

  private final int[] typeOids;
  private boolean hasReadHeader;

  CopiedRowReader(int[] typeOids) {
    this.typeOids = typeOids;
  }

  /** The server sends each row in a CopyData message of its own. Returns null for the trailer. */
  byte @Nullable [] readImage(ByteBuf message) {
    int index =
        message.readerIndex() + WireFormat.HEADER_BYTES + (hasReadHeader ? 0 : FILE_HEADER_BYTES);
    hasReadHeader = true;
    int fieldCount = message.getShort(index);
    if (fieldCount < 0) {
      return null;
    } else if (fieldCount != typeOids.length) {
      throw new IllegalStateException(
          "a copied row has " + fieldCount + " fields, expected " + typeOids.length);
    }
    index += Short.BYTES;
    byte[] image = new byte[Integer.BYTES * (1 + fieldCount) + message.writerIndex() - index];
    ByteBuffer output = ByteBuffer.wrap(image).putInt(fieldCount);
    for (int typeOid : typeOids) {
      // The length precedes the value in both formats.
      int fieldBytes = Integer.BYTES + Math.max(0, message.getInt(index));
      output.putInt(typeOid);
      message.getBytes(index, image, output.position(), fieldBytes);
      output.position(output.position() + fieldBytes);
      index += fieldBytes;
    }
    return image;
  }
}
