package io.lazyrep.dispatcher;

import io.lazyrep.core.SqlError;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.FrontendMessages;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Answers a client's request for TLS, and then leaves the pipeline. Bytes that follow that request
 * go to the TLS decoder, so plaintext cannot be injected into an encrypted session.
 */
final class TlsNegotiator extends ByteToMessageDecoder {
  private static final int REQUEST_BYTES = 8;
  private static final SqlError TLS_REQUIRED =
      SqlError.of("28000", "this server requires TLS; connect with sslmode=verify-full");

  private final SslContext tls;
  private final boolean isRequired;
  private boolean hasRefusedGss;

  /**
   * Creates the handler of one connection.
   *
   * @param isRequired whether a client that is not on loopback is refused without TLS
   */
  TlsNegotiator(SslContext tls, boolean isRequired) {
    this.tls = tls;
    this.isRequired = isRequired;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (input.readableBytes() < REQUEST_BYTES) {
      return;
    }
    int code = input.getInt(input.readerIndex() + Integer.BYTES);
    if (code == FrontendMessages.SSL_REQUEST_CODE) {
      answerRequest(context, input, 'S');
      context.pipeline().replace(this, null, tls.newHandler(context.alloc()));
    } else if (code == FrontendMessages.GSS_REQUEST_CODE && !hasRefusedGss) {
      hasRefusedGss = true;
      answerRequest(context, input, 'N');
    } else if (!isRequired
        || isLoopback(context.channel())
        // Most drivers send a cancel request in plaintext, also for an encrypted session.
        || code == FrontendMessages.CANCEL_REQUEST_CODE) {
      context.pipeline().remove(this);
    } else {
      input.skipBytes(input.readableBytes());
      ByteBuf reply = context.alloc().buffer();
      BackendMessages.writeFatal(reply, TLS_REQUIRED);
      context.writeAndFlush(reply).addListener(ChannelFutureListener.CLOSE);
    }
  }

  private static void answerRequest(ChannelHandlerContext context, ByteBuf input, char answer) {
    input.skipBytes(REQUEST_BYTES);
    context.writeAndFlush(context.alloc().buffer(1).writeByte(answer));
  }

  private static boolean isLoopback(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress address
        && address.getAddress().isLoopbackAddress();
  }
}
