package io.lazyrep.engine.postgres.reply;

import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Consumer;

/**
 * Takes the result of a {@code ReturningClause} out of the replies, so that the client sees none.
 */
public record ReturnedRowFilter(ReplyHandler next, Consumer<byte[]> imageConsumer)
    implements ReplyFilter {
  private static final byte[] NO_DATA = WireFormat.toBytes(BackendMessages::writeNoData);
  private static final int IMAGE_OFFSET = WireFormat.HEADER_BYTES + Short.BYTES + Integer.BYTES;

  /**
   * Returns a handler that passes the images of {@code clause} and the other replies on separately.
   */
  public static ReplyHandler create(
      ReturningClause clause, ReplyHandler next, Consumer<byte[]> imageConsumer) {
    return clause.extendsResult()
        ? new AppendedColumnFilter(
            next,
            column ->
                imageConsumer.accept(
                    HexFormat.of().parseHex(new String(column, StandardCharsets.US_ASCII))))
        : new ReturnedRowFilter(next, imageConsumer);
  }

  /** Returns the Bind {@code arguments} with the result formats that {@code clause} needs. */
  public static byte[] adaptArguments(ReturningClause clause, byte[] arguments) {
    if (clause.extendsResult()) {
      return AppendedColumnFilter.extendArguments(arguments);
    }
    ByteBuf input = Unpooled.wrappedBuffer(arguments);
    input.skipBytes(Short.BYTES * input.readUnsignedShort());
    WireFormat.readValues(input);
    int formatIndex = input.readerIndex();
    byte[] replaced = Arrays.copyOf(arguments, formatIndex + 2 * Short.BYTES);
    Unpooled.wrappedBuffer(replaced)
        .setShort(formatIndex, 1)
        .setShort(formatIndex + Short.BYTES, 1);
    return replaced;
  }

  @Override
  public void onMessage(byte type, ByteBuf message) {
    if (type == 'D') {
      imageConsumer.accept(
          ByteBufUtil.getBytes(
              message,
              message.readerIndex() + IMAGE_OFFSET,
              message.readableBytes() - IMAGE_OFFSET));
    } else if (type == 'T') {
      next.onMessage((byte) 'n', Unpooled.wrappedBuffer(NO_DATA));
    } else {
      next.onMessage(type, message);
    }
  }
}
