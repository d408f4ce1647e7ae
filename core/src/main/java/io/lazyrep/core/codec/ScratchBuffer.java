package io.lazyrep.core.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.BiConsumer;

/** A buffer for each thread, so that an encoding allocates only its result. */
public final class ScratchBuffer {
  private static final int MAX_RETAINED_BYTES = 256 << 10;
  private static final ThreadLocal<ByteBuf> BUFFERS = ThreadLocal.withInitial(Unpooled::buffer);

  private ScratchBuffer() {}

  /**
   * Returns the bytes that {@code writer} appends for {@code value}. It may call this method again,
   * because a nested call uses the space after the outer one's bytes.
   */
  public static <T> byte[] encode(BiConsumer<ByteBuf, T> writer, T value) {
    ByteBuf buffer = BUFFERS.get();
    int start = buffer.writerIndex();
    try {
      writer.accept(buffer, value);
      return ByteBufUtil.getBytes(buffer, start, buffer.writerIndex() - start);
    } finally {
      buffer.writerIndex(start);
      if (buffer.capacity() > MAX_RETAINED_BYTES) {
        BUFFERS.remove();
      }
    }
  }
}
