package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.core.memory.Reservation;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import org.jspecify.annotations.Nullable;

/** Splits the bytes of a client into messages, and stops reading while too many are unprocessed. */
final class ClientInput {
  private static final int MAX_QUEUED_BYTES = 64 << 10;

  /**
   * The input buffer, a statement's text, its part of the script, its key and two encoded forms.
   */
  private static final int COPY_COUNT = 6;

  private final ClientSocket socket;
  private final Reservation memory = MemoryBudget.getNodeBudget().createReservation();
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

  /** The size of the messages that were read, and whose operations may not have ended. */
  private long consumedBytes;

  /** The part of {@link #consumedBytes} that CopyData messages account for. */
  private long copyDataBytes;

  /** Whether the session has asked for a message that the buffer does not hold completely. */
  private boolean isStarved;

  private boolean isReading = true;

  ClientInput(ClientSocket socket) {
    this.socket = socket;
  }

  /** Takes ownership of {@code bytes}. */
  void append(ByteBuf bytes) {
    buffer = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(bytes.alloc(), buffer, bytes);
    isStarved = false;
  }

  /**
   * Returns the type of the next message if it is complete, and otherwise -1. Throws if its length
   * is invalid.
   */
  int peekType(int maxBodyBytes) {
    return hasMessage(1, maxBodyBytes) ? buffer.getUnsignedByte(buffer.readerIndex()) : -1;
  }

  /**
   * Consumes the message that {@link #peekType} found. The body is valid until {@link #compact}.
   */
  ByteBuf readBody() {
    boolean isCopyData = buffer.readByte() == 'd';
    ByteBuf body = buffer.readSlice(buffer.readInt() - Integer.BYTES);
    consumedBytes += body.readableBytes();
    if (isCopyData) {
      copyDataBytes += body.readableBytes();
    }
    return body;
  }

  /** Counts the unread messages before the first one of {@code type}. Returns -1 without one. */
  int countMessagesBefore(char type) {
    int messageCount = 0;
    for (long index = buffer.readerIndex();
        index + WireFormat.HEADER_BYTES <= buffer.writerIndex();
        index += 1 + buffer.getUnsignedInt((int) index + 1)) {
      if (buffer.getByte((int) index) == type) {
        return messageCount;
      }
      messageCount++;
    }
    return -1;
  }

  /** Reports that nothing refers to the messages so far, unless it has its own reservation. */
  void onMessagesCompleted() {
    consumedBytes = 0;
    copyDataBytes = 0;
  }

  /** Like {@link #onMessagesCompleted}, for only the CopyData messages. */
  void onCopyDataCompleted() {
    consumedBytes -= copyDataBytes;
    copyDataBytes = 0;
  }

  /** Consumes a message that has no type byte, if it is complete. */
  @Nullable ByteBuf readStartupBody(int maxBodyBytes) {
    return hasMessage(0, maxBodyBytes) ? buffer.readSlice(buffer.readInt() - Integer.BYTES) : null;
  }

  /** Frees the consumed bytes and applies flow control. Throws if the node's budget is exceeded. */
  void compact() {
    if (buffer.isReadable()) {
      buffer.discardSomeReadBytes();
    } else {
      releaseBuffer();
    }
    boolean shouldRead = isStarved || buffer.readableBytes() < MAX_QUEUED_BYTES;
    if (shouldRead != isReading) {
      isReading = shouldRead;
      socket.setReading(shouldRead);
    }
    memory.resize(COPY_COUNT * (consumedBytes + buffer.readableBytes()), "a large message");
  }

  void release() {
    releaseBuffer();
    memory.release();
  }

  private void releaseBuffer() {
    buffer.release();
    buffer = Unpooled.EMPTY_BUFFER;
  }

  private boolean hasMessage(int typeBytes, int maxBodyBytes) {
    isStarved = true;
    if (buffer.readableBytes() < typeBytes + Integer.BYTES) {
      return false;
    }
    int length = buffer.getInt(buffer.readerIndex() + typeBytes);
    if (length < Integer.BYTES) {
      throw new SqlErrorException(SqlError.PROTOCOL_VIOLATION, "invalid message length " + length);
    }
    if (length - Integer.BYTES > maxBodyBytes) {
      throw new SqlErrorException(
          SqlError.PROGRAM_LIMIT_EXCEEDED,
          "a message of " + length + " bytes exceeds the limit of " + maxBodyBytes + " bytes");
    }
    isStarved = buffer.readableBytes() - typeBytes < length;
    return !isStarved;
  }
}
