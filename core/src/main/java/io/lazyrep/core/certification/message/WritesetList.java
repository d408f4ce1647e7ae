package io.lazyrep.core.certification.message;

import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.List;

/** The writesets that one log entry committed, and their conversion to and from records. */
public record WritesetList(List<CommittedWriteset> writesets) {
  private static final int MAX_PART_BYTES = 256 << 10;
  private static final int MAX_CONTIGUOUS_BYTES = 1 << 20;
  private static final Codec<WritesetList> CODEC = Codec.of(WritesetList.class);

  /** Returns the approximate encoded size. */
  public long estimateBytes() {
    long byteCount = 0;
    for (CommittedWriteset writeset : writesets) {
      byteCount += 64L + 64L * writeset.tables().size() + writeset.changes().length;
    }
    return byteCount;
  }

  /** The list must not be empty. */
  public List<LogRecord> encodeRecords() {
    ByteBuf encoded = allocateBuffer(Math.toIntExact(estimateBytes()));
    CODEC.write(encoded, this);
    long firstVersion = writesets.get(0).version();
    long lastVersion = writesets.get(writesets.size() - 1).version();
    boolean hasNotifications =
        writesets.stream().anyMatch(writeset -> !writeset.notifications().isEmpty());
    int partCount = (encoded.readableBytes() - 1) / MAX_PART_BYTES + 1;
    List<LogRecord> records = new ArrayList<>(partCount);
    for (int index = 0; index < partCount; index++) {
      byte[] payload = new byte[Math.min(encoded.readableBytes(), MAX_PART_BYTES)];
      encoded.readBytes(payload);
      if (encoded instanceof CompositeByteBuf composite) {
        composite.discardReadComponents();
      }
      records.add(
          new LogRecord(firstVersion, lastVersion, index, partCount, hasNotifications, payload));
    }
    return records;
  }

  /**
   * A large buffer has components, so that each can be freed once it has been copied to a record.
   */
  private static ByteBuf allocateBuffer(int byteCount) {
    if (byteCount <= MAX_CONTIGUOUS_BYTES) {
      return Unpooled.buffer(byteCount);
    }
    CompositeByteBuf buffer =
        new CompositeByteBuf(UnpooledByteBufAllocator.DEFAULT, false, Integer.MAX_VALUE);
    while (buffer.capacity() < byteCount) {
      buffer.capacity(buffer.capacity() + MAX_PART_BYTES);
    }
    return buffer;
  }

  /** Joins consecutive records. */
  public static final class Decoder {
    private final List<byte[]> parts = new ArrayList<>();

    /** Returns the writesets that {@code record} completes, which may be none. */
    public List<CommittedWriteset> addRecord(LogRecord record) {
      if (record.partIndex() == 0) {
        parts.clear();
      }
      parts.add(record.payload());
      if (!record.isLastPart()) {
        return List.of();
      }
      ByteBuf encoded = Unpooled.wrappedBuffer(parts.toArray(byte[][]::new));
      parts.clear();
      try {
        return CODEC.read(encoded).writesets();
      } finally {
        encoded.release();
      }
    }
  }
}
