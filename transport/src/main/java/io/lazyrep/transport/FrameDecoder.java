package io.lazyrep.transport;

import io.lazyrep.core.codec.Codec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import org.jspecify.annotations.Nullable;

/**
 * Decodes messages that each follow a 32-bit length. Unlike Netty's cumulating decoders, it copies
 * each byte of a large message once.
 */
abstract class FrameDecoder<M> extends ChannelInboundHandlerAdapter {
  private final Codec<M> codec;
  private final int maxFrameBytes;
  private final ByteBuf header = Unpooled.buffer(Integer.BYTES, Integer.BYTES);
  private @Nullable ByteBuf partialBody;

  FrameDecoder(Class<M> type, int maxFrameBytes) {
    this.codec = Codec.of(type);
    this.maxFrameBytes = maxFrameBytes;
  }

  static <M> void writeFrame(ByteBuf output, Codec<M> codec, M message) {
    int start = output.writerIndex();
    codec.write(output.writeInt(0), message);
    output.setInt(start, output.writerIndex() - start - Integer.BYTES);
  }

  abstract void onFrame(ChannelHandlerContext context, M message);

  @Override
  public final void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf input = (ByteBuf) bytes;
    try {
      while (input.isReadable() && context.channel().isActive()) {
        ByteBuf body = readBody(input);
        if (body != null) {
          onFrame(context, decode(body));
        }
      }
    } finally {
      input.release();
    }
  }

  private @Nullable ByteBuf readBody(ByteBuf input) {
    ByteBuf body = partialBody;
    if (body == null) {
      boolean isHeaderSplit = header.isReadable() || input.readableBytes() < Integer.BYTES;
      if (isHeaderSplit && !fill(header, input)) {
        return null;
      }
      int length = (isHeaderSplit ? header : input).readInt();
      header.clear();
      if (length < 0 || length > maxFrameBytes) {
        throw new TooLongFrameException("frame length " + length + " exceeds " + maxFrameBytes);
      }
      if (length <= input.readableBytes()) {
        return input.readSlice(length);
      }
      body = Unpooled.wrappedBuffer(new byte[length]).clear();
    }
    boolean isComplete = fill(body, input);
    partialBody = isComplete ? null : body;
    return isComplete ? body : null;
  }

  private static boolean fill(ByteBuf target, ByteBuf input) {
    target.writeBytes(input, Math.min(target.writableBytes(), input.readableBytes()));
    return !target.isWritable();
  }

  private M decode(ByteBuf body) {
    try {
      return codec.read(body);
    } catch (IllegalArgumentException | IndexOutOfBoundsException exception) {
      throw new DecoderException(exception);
    }
  }
}
