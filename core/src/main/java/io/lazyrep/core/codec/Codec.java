package io.lazyrep.core.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * The binary form of a type, derived from its declaration.
 *
 * <p>Supported are records, sealed interfaces of records, enums, {@code boolean}, {@code int},
 * {@code long}, {@code double} and their boxes, {@code String}, {@code byte[]}, {@code long[]},
 * {@code List}, {@code Map} and nullable record components. Types must not be recursive.
 *
 * <p>The form depends on the order of record components and of enum constants, and on the {@link
 * Tag}s, or else the simple names, of a sealed interface's records. Adding a record, or a constant
 * at the end, is compatible.
 */
public interface Codec<T> {
  @SuppressWarnings("unchecked")
  static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) Codecs.getCodec(type);
  }

  void write(ByteBuf output, T value);

  /** Throws IllegalArgumentException or IndexOutOfBoundsException for malformed input. */
  T read(ByteBuf input);

  default byte[] encode(T value) {
    return ScratchBuffer.encode(this::write, value);
  }

  /** Returns a copy of {@code value}, which equal {@link Recurring} records usually share. */
  default T intern(T value) {
    return decode(encode(value));
  }

  default T decode(byte[] bytes) {
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    T value = read(input);
    if (input.isReadable()) {
      throw new IllegalArgumentException(input.readableBytes() + " bytes follow the encoded value");
    }
    return value;
  }
}
