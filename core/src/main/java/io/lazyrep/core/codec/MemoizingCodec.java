package io.lazyrep.core.codec;

import io.lazyrep.core.Hashing;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a {@link Recurring} record as its length and its bytes, and remembers recent values in
 * both directions. A decoded value is then the same instance each time, whose strings are already
 * hashed. Threads share the tables without locks, which is safe because entries are immutable.
 */
final class MemoizingCodec implements Codec<Object> {
  private static final int SLOT_COUNT = 2048;
  private static final int MAX_ENTRY_BYTES = 2048;

  private record Entry(Object value, byte[] bytes) {}

  private final Codec<Object> valueCodec;
  private final Codec<byte[]> bytesCodec = Codec.of(byte[].class);
  private final @Nullable Entry[] entriesByIdentity = new Entry[SLOT_COUNT];
  private final @Nullable Entry[] entriesByBytes = new Entry[SLOT_COUNT];

  MemoizingCodec(Codec<Object> valueCodec) {
    this.valueCodec = valueCodec;
  }

  @Override
  public void write(ByteBuf output, Object value) {
    int slot = System.identityHashCode(value) & (SLOT_COUNT - 1);
    Entry entry = entriesByIdentity[slot];
    if (entry == null || entry.value() != value) {
      entry = new Entry(value, valueCodec.encode(value));
      if (entry.bytes().length <= MAX_ENTRY_BYTES) {
        entriesByIdentity[slot] = entry;
      }
    }
    bytesCodec.write(output, entry.bytes());
  }

  @Override
  public Object read(ByteBuf input) {
    byte[] bytes = bytesCodec.read(input);
    if (bytes.length > MAX_ENTRY_BYTES) {
      return valueCodec.decode(bytes);
    }
    int slot = (int) Hashing.hash(0, bytes) & (SLOT_COUNT - 1);
    Entry entry = entriesByBytes[slot];
    if (entry == null || !Arrays.equals(entry.bytes(), bytes)) {
      entry = new Entry(valueCodec.decode(bytes), bytes);
      entriesByBytes[slot] = entry;
    }
    return entry.value();
  }
}
