package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.changestream.ChangeStreamResponse;
import io.lazyrep.core.changestream.StreamPosition;
import io.lazyrep.pgwire.ReplicationMessages;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.replica.engine.ChangeSource;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Frames the messages of one batch, and sends them in fragments of bounded size. */
final class StreamOutput {
  private static final int FRAGMENT_BYTES = 256 << 10;
  private static final int VALUE_HEADER_BYTES = 1 + Integer.BYTES;

  /** As in PostgreSQL. */
  private static final long MAX_MESSAGE_BYTES = (1 << 30) - 1;

  private final ChangeSource.Context context;
  private final long lastChangeVersion;
  private final long sendTimestamp = ReplicationMessages.toTimestamp(Instant.now());
  private final ByteBuf buffer = Unpooled.buffer();

  /** That of the last complete change. */
  private StreamPosition position;

  /** The bytes of the current row's message that are not in {@code buffer} yet. */
  private long remainingBytes;

  StreamOutput(ChangeSource.Context context, StreamPosition position, long lastChangeVersion) {
    this.context = context;
    this.position = position;
    this.lastChangeVersion = lastChangeVersion;
  }

  void writeMessage(long lsn, Consumer<ByteBuf> body) {
    int lengthIndex = ReplicationMessages.beginData(buffer, lsn, sendTimestamp);
    body.accept(buffer);
    WireFormat.endMessage(buffer, lengthIndex);
  }

  /** Writes a message that consists of {@code header} and a tuple of {@code values}. */
  void writeRow(long lsn, Consumer<ByteBuf> header, @Nullable TupleValue[] values, boolean isBinary)
      throws InterruptedException {
    int lengthIndex = ReplicationMessages.beginData(buffer, lsn, sendTimestamp);
    header.accept(buffer);
    buffer.writeShort(values.length);
    remainingBytes = 0;
    for (TupleValue value : values) {
      remainingBytes += value == null ? 1 : VALUE_HEADER_BYTES + value.getOutputLength();
    }
    long length = buffer.writerIndex() - lengthIndex + remainingBytes;
    if (length > MAX_MESSAGE_BYTES) {
      throw new SqlErrorException(
          SqlError.PROGRAM_LIMIT_EXCEEDED,
          "a row of the change stream has %d bytes, and the limit is %d"
              .formatted(length, MAX_MESSAGE_BYTES));
    }
    buffer.setInt(lengthIndex, (int) length);
    for (TupleValue value : values) {
      if (value == null) {
        buffer.writeByte('n');
        remainingBytes--;
      } else {
        buffer.writeByte(isBinary ? 'b' : 't').writeInt((int) value.getOutputLength());
        remainingBytes -= VALUE_HEADER_BYTES;
        writeValue(value);
      }
    }
  }

  /** Follows each message after which another replica could continue at {@code reached}. */
  void advanceTo(StreamPosition reached) throws InterruptedException {
    position = reached;
    if (buffer.isReadable(FRAGMENT_BYTES)) {
      sendBuffer();
    }
  }

  /** Ends the batch. */
  void finishAt(StreamPosition reached) throws InterruptedException {
    position = reached;
    sendBuffer();
  }

  private void writeValue(TupleValue value) throws InterruptedException {
    int start = 0;
    do {
      int end = Math.min(value.length(), start + FRAGMENT_BYTES / 2);
      int startIndex = buffer.writerIndex();
      value.writeRange(buffer, start, end);
      remainingBytes -= buffer.writerIndex() - startIndex;
      start = end;
      if (buffer.isReadable(FRAGMENT_BYTES)
          && remainingBytes >= ChangeStreamResponse.MIN_REMAINING_BYTES) {
        context.sendFragment(takeBuffer());
      }
    } while (start < value.length());
  }

  private void sendBuffer() throws InterruptedException {
    context.sendChanges(takeBuffer());
  }

  private ChangeStreamResponse.Changes takeBuffer() {
    byte[] messages = ByteBufUtil.getBytes(buffer);
    buffer.clear();
    return new ChangeStreamResponse.Changes(messages, position, lastChangeVersion);
  }
}
