package io.lazyrep.transport;

import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A link on an authenticated channel. Its state belongs to the channel's event loop. */
final class ChannelLink<I, O> extends FrameDecoder<I> implements Link<O> {
  private static final Logger LOG = LoggerFactory.getLogger(ChannelLink.class);
  private static final int MAX_UNSENT_BYTES = 1 << 20;
  private static final int MAX_BATCH_BYTES = 128 << 10;

  private final EventLoopReactor reactor;
  private final Channel channel;
  private final String peerId;
  private final Codec<O> outboundCodec;
  private final LinkHandler<I, O> handler;
  private @Nullable ByteBuf batch;
  private boolean isFlushScheduled;

  private ChannelLink(
      EventLoopReactor reactor,
      Channel channel,
      String peerId,
      Class<I> inboundType,
      Class<O> outboundType,
      LinkHandler<I, O> handler) {
    super(inboundType, MAX_MESSAGE_BYTES);
    this.reactor = reactor;
    this.channel = channel;
    this.peerId = peerId;
    this.outboundCodec = Codec.of(outboundType);
    this.handler = handler;
  }

  static <I, O> void open(
      EventLoopReactor reactor,
      Channel channel,
      String peerId,
      Class<I> inboundType,
      Class<O> outboundType,
      LinkHandler<I, O> handler) {
    ChannelLink<I, O> link =
        new ChannelLink<>(reactor, channel, peerId, inboundType, outboundType, handler);
    channel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES / 2, MAX_UNSENT_BYTES));
    channel.pipeline().addLast(link);
    channel.closeFuture().addListener(closed -> reactor.execute(() -> handler.onClose(link)));
    EventLoopReactor.runGuarded(() -> handler.onOpen(link));
  }

  @Override
  public void send(O message) {
    if (!reactor.getEventLoop().inEventLoop()) {
      reactor.execute(() -> send(message));
      return;
    }
    if (!channel.isActive()) {
      return;
    }
    if (batch == null) {
      batch = channel.alloc().ioBuffer(2048);
    }
    writeFrame(batch, outboundCodec, message);
    if (batch.readableBytes() >= MAX_BATCH_BYTES) {
      writeBatch();
    }
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      reactor.execute(this::flush);
    }
  }

  private void writeBatch() {
    ByteBuf bytes = batch;
    batch = null;
    if (bytes != null) {
      channel.write(bytes, channel.voidPromise());
    }
  }

  private void flush() {
    isFlushScheduled = false;
    writeBatch();
    channel.flush();
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public String getPeerId() {
    return peerId;
  }

  @Override
  public void close() {
    if (reactor.getEventLoop().inEventLoop()) {
      flush();
      channel.close();
    } else {
      reactor.execute(this::close);
    }
  }

  @Override
  void onFrame(ChannelHandlerContext context, I message) {
    handler.onMessage(this, message);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    reactor.execute(
        () -> {
          if (channel.isWritable()) {
            handler.onWritable(this);
          }
        });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      LOG.debug("link to {} failed: {}", peerId, cause.toString());
    } else if (cause instanceof DecoderException) {
      LOG.warn("closing the link to {}, which sent a malformed message", peerId, cause);
    } else {
      EventLoopReactor.reportBug(cause);
    }
    channel.close();
  }
}
