package io.lazyrep.engine.postgres.changestream;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/**
 * A value of a tuple in its final form. It refers to {@code bytes}, so a large one needs no copy.
 *
 * @param isHex whether the consumer gets the bytes as hexadecimal text
 */
record TupleValue(byte[] bytes, int offset, int length, boolean isHex) {
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] HEX_PREFIX = {'\\', 'x'};

  static TupleValue of(byte[] bytes) {
    return new TupleValue(bytes, 0, bytes.length, false);
  }

  long getOutputLength() {
    return isHex ? HEX_PREFIX.length + 2L * length : length;
  }

  /** Writes the output for the bytes from {@code start} to {@code end}, within {@code length}. */
  void writeRange(ByteBuf output, int start, int end) {
    if (!isHex) {
      output.writeBytes(bytes, offset + start, end - start);
      return;
    } else if (start == 0) {
      output.writeBytes(HEX_PREFIX);
    }
    byte[] digits = new byte[2 * (end - start)];
    for (int index = 0; index < end - start; index++) {
      byte value = bytes[offset + start + index];
      digits[2 * index] = HEX_DIGITS[(value >> 4) & 0xf];
      digits[2 * index + 1] = HEX_DIGITS[value & 0xf];
    }
    output.writeBytes(digits);
  }
}
