package io.lazyrep.engine.postgres.reply;

import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.function.Consumer;

/** Removes the column that {@code ReturningClause} appends from the replies, and passes it on. */
final class AppendedColumnFilter implements ReplyHandler {
  /** The bytes of a field description after its name. */
  private static final int FIELD_ATTRIBUTE_BYTES = 18;

  private static final int COUNT_END = WireFormat.HEADER_BYTES + Short.BYTES;

  private final ReplyHandler next;
  private final Consumer<byte[]> columnConsumer;

  AppendedColumnFilter(ReplyHandler next, Consumer<byte[]> columnConsumer) {
    this.next = next;
    this.columnConsumer = columnConsumer;
  }

  /** Adds a result format for the column, if the Bind {@code arguments} have one for each. */
  static byte[] extendArguments(byte[] arguments) {
    ByteBuf input = Unpooled.wrappedBuffer(arguments);
    input.skipBytes(Short.BYTES * input.readUnsignedShort());
    WireFormat.readValues(input);
    int formatCount = input.getUnsignedShort(input.readerIndex());
    if (formatCount <= 1) {
      return arguments;
    }
    byte[] extended = Arrays.copyOf(arguments, arguments.length + Short.BYTES);
    Unpooled.wrappedBuffer(extended).setShort(input.readerIndex(), formatCount + 1);
    return extended;
  }

  @Override
  public void onMessage(byte type, ByteBuf message) {
    if (type == 'T' || type == 'D') {
      int start = message.readerIndex();
      int keptCount = message.getUnsignedShort(start + WireFormat.HEADER_BYTES) - 1;
      int end = start + COUNT_END;
      for (int column = 0; column < keptCount; column++) {
        end +=
            type == 'D'
                ? Integer.BYTES + Math.max(0, message.getInt(end))
                : message.bytesBefore(end, message.writerIndex() - end, (byte) 0)
                    + 1
                    + FIELD_ATTRIBUTE_BYTES;
      }
      if (type == 'D') {
        columnConsumer.accept(
            ByteBufUtil.getBytes(message, end + Integer.BYTES, message.getInt(end)));
      }
      message.setInt(start + 1, end - start - 1);
      message.setShort(start + WireFormat.HEADER_BYTES, keptCount).writerIndex(end);
    }
    next.onMessage(type, message);
  }

  @Override
  public void onError(PostgresException error) {
    next.onError(error);
  }

  @Override
  public void onSkipped(PostgresException cause) {
    next.onSkipped(cause);
  }
}
