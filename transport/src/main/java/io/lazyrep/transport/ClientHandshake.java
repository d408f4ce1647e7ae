package io.lazyrep.transport;

import io.lazyrep.core.codec.Codec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connecting side of a {@link Handshake}. The server's first link messages can share a packet
 * with its proof, so this handler passes on the bytes that follow the proof.
 */
final class ClientHandshake extends ChannelInboundHandlerAdapter {
  private final Handshake.Hello hello;
  private final List<String> secrets;
  private final Compatibility compatibility;
  private final Runnable successCallback;
  private final Consumer<String> rejectionCallback;
  private final ByteBuf input = Unpooled.buffer();
  private Handshake.@Nullable Challenge challenge;

  ClientHandshake(
      Handshake.Hello hello,
      List<String> secrets,
      Compatibility compatibility,
      Runnable successCallback,
      Consumer<String> rejectionCallback) {
    this.hello = hello;
    this.secrets = secrets;
    this.compatibility = compatibility;
    this.successCallback = successCallback;
    this.rejectionCallback = rejectionCallback;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    hello.sendTo(context.channel());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    input.writeBytes((ByteBuf) bytes);
    ((ByteBuf) bytes).release();
    if (input.readableBytes() < Integer.BYTES) {
      return;
    }
    int length = input.getInt(input.readerIndex());
    if (length < 0 || length > Handshake.MAX_MESSAGE_BYTES) {
      reject(context, "the port does not belong to a lazyrep node");
    } else if (input.readableBytes() >= Integer.BYTES + length) {
      onMessage(
          context,
          Codec.of(Handshake.class).read(input.skipBytes(Integer.BYTES).readSlice(length)));
    }
  }

  private void onMessage(ChannelHandlerContext context, Handshake message) {
    if (message instanceof Handshake.Challenge received && challenge == null) {
      if (!compatibility.isCompatible(received.compatibility())) {
        reject(
            context,
            "it has " + received.compatibility() + ", and this process has " + compatibility);
        return;
      }
      challenge = received;
      new Handshake.Transcript(hello, received, false).sign(secrets).sendTo(context.channel());
    } else if (message instanceof Handshake.Proof proof
        && challenge != null
        && new Handshake.Transcript(hello, challenge, true).isSignedByAny(secrets, proof)) {
      successCallback.run();
      context.pipeline().remove(this);
      context.fireChannelRead(input);
    } else if (message instanceof Handshake.Rejected rejected) {
      if (!rejected.isTransient()) {
        rejectionCallback.accept(rejected.reason());
      }
      context.close();
    } else {
      reject(context, "it did not prove that it knows the cluster secret");
    }
  }

  private void reject(ChannelHandlerContext context, String reason) {
    rejectionCallback.accept(reason);
    context.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      context.close();
    } else {
      reject(context, cause.toString());
    }
  }
}
