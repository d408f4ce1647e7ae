package io.lazyrep.dispatcher;

import io.lazyrep.core.activity.SessionActivity;
import io.lazyrep.core.execution.SocketAddresses;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.core.memory.Reservation;
import io.lazyrep.dispatcher.session.ClientConnection;
import io.lazyrep.dispatcher.session.ClientSocket;
import io.lazyrep.dispatcher.session.SqlServer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a client's Netty channel to its {@link ClientConnection}. */
final class ClientChannelHandler extends ChannelInboundHandlerAdapter implements ClientSocket {
  private static final Logger LOG = LoggerFactory.getLogger(ClientChannelHandler.class);

  /** Such replies are not counted, because the channel's water mark bounds their sum. */
  private static final int SMALL_REPLY_BYTES = 16 << 10;

  private static final int DRAIN_IDLE_SECONDS = 5;
  private static final int MAX_DRAIN_SECONDS = 30;

  private final Channel channel;
  private final ClientConnection connection;
  private final Reservation unsentMemory = MemoryBudget.getNodeBudget().createReservation();
  private long unsentBytes;

  /** Call it on the event loop of {@code channel}, which is also that of {@code server}. */
  ClientChannelHandler(Channel channel, SqlServer server) {
    this.channel = channel;
    connection = server.accept(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    connection.onBytes((ByteBuf) message);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // Netty reports the change inside a write, where the connection must not be called.
    if (channel.isWritable()) {
      channel.eventLoop().execute(connection::onWritable);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    connection.onDisconnect();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A failed TLS handshake arrives as the cause of a DecoderException.
    if (!(cause instanceof IOException
        || cause.getCause() instanceof IOException
        || cause instanceof ReadTimeoutException)) {
      LOG.warn("closing the connection of client {}", channel.remoteAddress(), cause);
    }
    channel.close();
  }

  @Override
  public ByteBuf allocateBuffer() {
    return channel.alloc().ioBuffer();
  }

  @Override
  public void send(ByteBuf bytes) {
    int byteCount = bytes.readableBytes();
    if (byteCount <= SMALL_REPLY_BYTES && unsentBytes == 0) {
      channel.writeAndFlush(bytes, channel.voidPromise());
      return;
    }
    int capacity = bytes.capacity();
    unsentBytes += capacity;
    channel
        .writeAndFlush(bytes)
        .addListener(
            written -> {
              unsentBytes -= capacity;
              unsentMemory.adopt(unsentBytes);
            });
    if (!unsentMemory.tryResizeAllocated(unsentBytes)) {
      LOG.warn(
          "closing client {}, because the memory for unread results is exhausted",
          channel.remoteAddress());
      channel.eventLoop().execute(channel::close);
    }
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public SessionActivity.Client describeClient() {
    if (!(channel.remoteAddress() instanceof InetSocketAddress remote)) {
      return SessionActivity.Client.UNKNOWN;
    }
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return new SessionActivity.Client(
        NetUtil.toAddressString(remote.getAddress()),
        remote.getPort(),
        tls == null ? "" : tls.engine().getSession().getProtocol(),
        tls == null ? "" : tls.engine().getSession().getCipherSuite());
  }

  @Override
  public @Nullable SocketAddresses getAddresses() {
    return channel.remoteAddress() instanceof InetSocketAddress remote
            && channel.localAddress() instanceof InetSocketAddress local
        ? new SocketAddresses(
            NetUtil.toAddressString(remote.getAddress()),
            remote.getPort(),
            NetUtil.toAddressString(local.getAddress()),
            local.getPort())
        : null;
  }

  @Override
  public void setReading(boolean isReading) {
    channel.config().setAutoRead(isReading);
  }

  @Override
  public void close() {
    channel.close();
  }

  /** Closing with unread input would reset the connection, and the client would lose the error. */
  @Override
  public void closeAfterInput() {
    // libpq also loses it if it reads the end of the stream while it still sends.
    channel.pipeline().addFirst(new ReadTimeoutHandler(DRAIN_IDLE_SECONDS));
    channel.config().setAutoRead(true);
    channel.eventLoop().schedule(this::close, MAX_DRAIN_SECONDS, TimeUnit.SECONDS);
  }
}
