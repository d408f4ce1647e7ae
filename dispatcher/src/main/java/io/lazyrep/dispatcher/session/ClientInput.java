package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import org.jspecify.annotations.Nullable;

/** Splits the bytes of a client into messages, and stops reading while too many are unprocessed. */
final class ClientInput {
  private static final int MAX_QUEUED_BYTES = 64 << 10;

  private final ClientSocket socket;
  private final InputBudget budget;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private int reservedBytes;

  /** Whether the session has asked for a message that the buffer does not hold completely. */
  private boolean isStarved;

  private boolean isReading = true;

  /** The memory that the large incomplete messages of one event loop may take together. */
  static final class InputBudget {
    private long availableBytes;

    InputBudget(long limitBytes) {
      availableBytes = limitBytes;
    }
  }

  ClientInput(ClientSocket socket, InputBudget budget) {
    this.socket = socket;
    this.budget = budget;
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
    return buffer.skipBytes(1).readSlice(buffer.readInt() - Integer.BYTES);
  }

  /** Consumes a message that has no type byte, if it is complete. */
  @Nullable ByteBuf readStartupBody(int maxBodyBytes) {
    return hasMessage(0, maxBodyBytes) ? buffer.readSlice(buffer.readInt() - Integer.BYTES) : null;
  }

  /**
   * Frees the consumed bytes and applies flow control. Throws if the event loop's budget is
   * exceeded.
   */
  void compact() {
    if (buffer.isReadable()) {
      buffer.discardSomeReadBytes();
    } else {
      release();
    }
    boolean shouldRead = isStarved || buffer.readableBytes() < MAX_QUEUED_BYTES;
    if (shouldRead != isReading) {
      isReading = shouldRead;
      socket.setReading(shouldRead);
    }
    int previousBytes = reservedBytes;
    reserveBytes(
        isStarved && buffer.readableBytes() > MAX_QUEUED_BYTES ? buffer.readableBytes() : 0);
    if (reservedBytes > previousBytes && budget.availableBytes < 0) {
      throw new SqlErrorException(
          SqlError.CANNOT_CONNECT_NOW, "too many clients are sending large messages at once");
    }
  }

  void release() {
    buffer.release();
    buffer = Unpooled.EMPTY_BUFFER;
    reserveBytes(0);
  }

  private void reserveBytes(int byteCount) {
    budget.availableBytes += reservedBytes - byteCount;
    reservedBytes = byteCount;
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
