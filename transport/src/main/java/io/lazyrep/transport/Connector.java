package io.lazyrep.transport;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Protocol;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one outbound link open. Its state belongs to the reactor, except for the cancel flag. */
final class Connector<Q, R> implements Cancellable, LinkHandler<R, Q> {
  private static final Logger LOG = LoggerFactory.getLogger(Connector.class);
  private static final int CONNECT_TIMEOUT_MS = 1000;
  private static final long MIN_BACKOFF_MS = 10;
  private static final long MAX_BACKOFF_MS = 100;

  private final NettyTransport transport;
  private final EventLoopReactor reactor;
  private final Protocol<Q, R> protocol;
  private final String nodeId;
  private final LinkHandler<R, Q> handler;
  private volatile boolean isCancelled;
  private @Nullable Channel channel;
  private long backoffMs = MIN_BACKOFF_MS;
  private String lastRejection = "";

  Connector(
      NettyTransport transport,
      EventLoopReactor reactor,
      Protocol<Q, R> protocol,
      String nodeId,
      LinkHandler<R, Q> handler) {
    this.transport = transport;
    this.reactor = reactor;
    this.protocol = protocol;
    this.nodeId = nodeId;
    this.handler = handler;
  }

  void connect() {
    if (isCancelled || reactor.getEventLoop().isShuttingDown()) {
      return;
    }
    NodeConfig node = transport.findNode(nodeId);
    if (node == null) {
      logRejection("the configuration has no such node");
      reactor.schedule(Duration.ofMillis(MAX_BACKOFF_MS), this::connect);
      return;
    }
    channel =
        new Bootstrap()
            .group(reactor.getEventLoop())
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel created) {
                    transport.addClientTls(created, node);
                    startHandshake(created);
                  }
                })
            .connect(node.host(), node.port())
            .channel();
    channel
        .closeFuture()
        .addListener(
            closed -> {
              reactor.schedule(Duration.ofMillis(backoffMs), this::connect);
              backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
            });
  }

  private void startHandshake(Channel created) {
    ClusterConfig cluster = transport.getCluster();
    NettyTransport.configureSocket(created);
    Cancellable timeout = reactor.schedule(Handshake.TIMEOUT, created::close);
    created.closeFuture().addListener(closed -> timeout.cancel());
    Handshake.Hello hello =
        new Handshake.Hello(
            transport.getCompatibility().messages().written(),
            cluster.clusterId(),
            protocol.name(),
            transport.getLocalId(),
            nodeId,
            Handshake.createNonce());
    Runnable successCallback =
        () -> {
          timeout.cancel();
          backoffMs = MIN_BACKOFF_MS;
          lastRejection = "";
          ChannelLink.open(
              reactor, created, nodeId, protocol.responseType(), protocol.requestType(), this);
        };
    created
        .pipeline()
        .addLast(
            new ClientHandshake(
                hello,
                cluster.listSecrets(),
                transport.getCompatibility(),
                successCallback,
                this::logRejection));
  }

  private void logRejection(String reason) {
    if (!reason.equals(lastRejection)) {
      lastRejection = reason;
      LOG.warn("cannot connect to {}: {}", nodeId, reason);
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
    reactor.execute(
        () -> {
          if (channel != null) {
            channel.close();
          }
        });
  }

  @Override
  public void onOpen(Link<Q> link) {
    if (!isCancelled) {
      handler.onOpen(link);
    }
  }

  @Override
  public void onMessage(Link<Q> link, R message) {
    if (!isCancelled) {
      handler.onMessage(link, message);
    }
  }

  @Override
  public void onWritable(Link<Q> link) {
    if (!isCancelled) {
      handler.onWritable(link);
    }
  }

  @Override
  public void onClose(Link<Q> link) {
    if (!isCancelled) {
      handler.onClose(link);
    }
  }
}
