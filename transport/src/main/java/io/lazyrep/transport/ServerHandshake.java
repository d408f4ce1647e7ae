package io.lazyrep.transport;

import io.lazyrep.core.VersionRange;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The accepting side of a {@link Handshake}. It then moves the channel to its service's reactor.
 */
final class ServerHandshake extends FrameDecoder<Handshake> {
  private static final Logger LOG = LoggerFactory.getLogger(ServerHandshake.class);

  private final NettyTransport transport;
  private final Runnable successCallback;
  private final Handshake.Challenge challenge;
  private Handshake.@Nullable Hello hello;
  private boolean isAuthenticated;

  ServerHandshake(NettyTransport transport, Runnable successCallback) {
    super(Handshake.class, Handshake.MAX_MESSAGE_BYTES);
    this.transport = transport;
    challenge = new Handshake.Challenge(Handshake.createNonce(), transport.getCompatibility());
    this.successCallback = successCallback;
  }

  @Override
  void onFrame(ChannelHandlerContext context, Handshake message) {
    if (message instanceof Handshake.Hello received && hello == null) {
      hello = received;
      onHello(context, received);
    } else if (message instanceof Handshake.Proof proof && hello != null && !isAuthenticated) {
      onProof(context, hello, proof);
    } else {
      context.close();
    }
  }

  private void onHello(ChannelHandlerContext context, Handshake.Hello received) {
    // The client makes the complete check, once it has the challenge.
    VersionRange versions = transport.getCompatibility().messages();
    if (!versions.canRead(received.messageVersion())) {
      reject(
          context,
          "it uses message version " + versions + ", not " + received.messageVersion(),
          false);
    } else if (!received.clusterId().equals(transport.getCluster().clusterId())) {
      reject(context, "it belongs to another cluster", false);
    } else if (!received.serverId().equals(transport.getLocalId())) {
      reject(context, "its address belongs to " + transport.getLocalId(), false);
    } else {
      challenge.sendTo(context.channel());
    }
  }

  private void onProof(
      ChannelHandlerContext context, Handshake.Hello received, Handshake.Proof proof) {
    List<String> secrets = transport.getCluster().listSecrets();
    if (!new Handshake.Transcript(received, challenge, false).isSignedByAny(secrets, proof)) {
      reject(context, "it has another cluster secret", false);
      return;
    }
    Service<?, ?> service = transport.findService(received.protocol());
    if (service == null) {
      reject(context, "it does not serve " + received.protocol(), true);
      return;
    }
    isAuthenticated = true;
    successCallback.run();
    // The client is silent until it has the server's proof, so no read races with the move.
    Channel channel = context.channel();
    channel
        .deregister()
        .addListener(
            deregistered ->
                service
                    .reactor()
                    .getEventLoop()
                    .register(channel)
                    .addListener(
                        registered -> {
                          if (registered.isSuccess() && channel.isActive()) {
                            channel.pipeline().remove(this);
                            new Handshake.Transcript(received, challenge, true)
                                .sign(secrets)
                                .sendTo(channel);
                            EventLoopReactor.runGuarded(
                                () -> service.openLink(channel, received.clientId()));
                          }
                        }));
  }

  private static void reject(ChannelHandlerContext context, String reason, boolean isTransient) {
    new Handshake.Rejected(reason, isTransient).sendTo(context.channel());
    context.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("handshake with {} failed: {}", context.channel().remoteAddress(), cause.toString());
    context.close();
  }
}
