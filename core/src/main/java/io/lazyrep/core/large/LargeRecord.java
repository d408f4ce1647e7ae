package io.lazyrep.core.large;

import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.codec.Tag;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@code changes} of a log version that belongs to a large transaction. Its parts precede its
 * commit record, and a replica stores them with its data. Whatever copies or replays a replica
 * therefore also has the parts of the transactions that are open at its position.
 */
public sealed interface LargeRecord {
  /** The encoded form starts with this many bytes 0xff. No engine's own changes do. */
  int PREFIX_BYTES = 5;

  /**
   * A slice of a chunk, which is a piece of the changes in the engine's own format.
   *
   * @param index counts the parts of the transaction from 0
   * @param isPaced whether other transactions were committing. Replicas then wait for the last
   *     part, so that their uncommitted transaction prevents pruning for as short a time as
   *     possible.
   */
  @Tag(0x1a01)
  record Part(long largeId, int index, End end, boolean isPaced, byte[] bytes)
      implements LargeRecord {}

  /** What a part completes. */
  enum End {
    NOTHING,
    CHUNK,
    TRANSACTION
  }

  /** Makes the parts visible. {@code changes} are applied after them. */
  @Tag(0x1a02)
  record Commit(long largeId, byte[] changes) implements LargeRecord {}

  /** Ends every large transaction but {@code openIds}. It follows each commit and each abort. */
  @Tag(0x1a03)
  record Retain(long[] openIds) implements LargeRecord {}

  static boolean isLargeRecord(byte[] changes) {
    for (int index = 0; index < PREFIX_BYTES; index++) {
      if (index == changes.length || changes[index] != -1) {
        return false;
      }
    }
    return true;
  }

  /** Returns null if {@code changes} are in an engine's own format. */
  static @Nullable LargeRecord decode(byte[] changes) {
    return isLargeRecord(changes)
        ? Codec.of(LargeRecord.class).read(Unpooled.wrappedBuffer(changes).skipBytes(PREFIX_BYTES))
        : null;
  }

  default byte[] encode() {
    byte[] body = Codec.of(LargeRecord.class).encode(this);
    byte[] changes = new byte[PREFIX_BYTES + body.length];
    Arrays.fill(changes, 0, PREFIX_BYTES, (byte) -1);
    System.arraycopy(body, 0, changes, PREFIX_BYTES, body.length);
    return changes;
  }
}
