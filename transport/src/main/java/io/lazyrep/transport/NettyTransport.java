package io.lazyrep.transport;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.runtime.Cancellable;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * TCP connections that are authenticated with the cluster secret, inside TLS if the cluster has
 * {@link TlsFiles}. All protocols share one port.
 */
public final class NettyTransport implements Transport {
  /** The oldest unauthenticated connection is closed to admit one more, so nodes always get in. */
  static final int MAX_PENDING_HANDSHAKES = 1024;

  /** After a partition, a new connection recovers sooner than TCP's retransmission backoff. */
  private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MS = 5000;

  /** A paused peer must not delay the closing of its link. */
  private static final int CLOSE_NOTIFY_TIMEOUT_MS = 10;

  private final ClusterConfig cluster;
  private final @Nullable SslContext clientTls;
  private final Map<String, NodeConfig> nodes = new ConcurrentHashMap<>();
  private final String localId;
  private final Compatibility compatibility;
  private final Map<String, Deque<Service<?, ?>>> services = new HashMap<>();
  private final List<EventLoopReactor> reactors = new CopyOnWriteArrayList<>();
  private final Set<Channel> pendingHandshakes = new LinkedHashSet<>();

  NettyTransport(ClusterConfig cluster, String localId, Compatibility compatibility) {
    this.compatibility = compatibility;
    this.cluster = cluster;
    this.localId = localId;
    clientTls = TlsFiles.find(cluster).map(TlsFiles::createClientContext).orElse(null);
    addNodes(cluster.nodes());
  }

  /**
   * Makes {@code added} reachable. No node is forgotten, because its links may still be draining.
   */
  public void addNodes(List<NodeConfig> added) {
    added.forEach(node -> nodes.put(node.id(), node));
  }

  /** Creates the transport of a command, which accepts no connections. */
  public static NettyTransport createClient(ClusterConfig cluster) {
    return new NettyTransport(cluster, "command", Compatibility.CURRENT);
  }

  /** Binds the port of {@code nodeId}, or throws UncheckedIOException with the address. */
  public static NettyTransport listen(ClusterConfig cluster, String nodeId) {
    NodeConfig node = cluster.getNode(nodeId);
    NettyTransport transport = new NettyTransport(cluster, nodeId, Compatibility.CURRENT);
    Optional<SslContext> serverTls =
        TlsFiles.find(cluster).map(files -> files.createServerContext(nodeId));
    NettyReactor acceptor = transport.createReactor("acceptor");
    ChannelFuture bound =
        new ServerBootstrap()
            .group(acceptor.getEventLoop())
            .channel(acceptor.getServerChannelType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    serverTls.ifPresent(tls -> addTls(channel, tls.newHandler(channel.alloc())));
                    transport.startHandshake(acceptor, channel);
                  }
                })
            .bind(node.host(), node.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      transport.close();
      throw new UncheckedIOException(
          "cannot listen on " + node.host() + ":" + node.port() + ": " + bound.cause().getMessage(),
          new IOException(bound.cause()));
    }
    return transport;
  }

  /** Runs on the acceptor, which owns {@code pendingHandshakes}. */
  private void startHandshake(NettyReactor acceptor, Channel channel) {
    if (pendingHandshakes.size() >= MAX_PENDING_HANDSHAKES) {
      Channel oldest = pendingHandshakes.iterator().next();
      pendingHandshakes.remove(oldest);
      oldest.close();
    }
    pendingHandshakes.add(channel);
    configureSocket(channel);
    Cancellable timeout = acceptor.schedule(Handshake.TIMEOUT, channel::close);
    Runnable endHandshake =
        () -> {
          timeout.cancel();
          pendingHandshakes.remove(channel);
        };
    channel.closeFuture().addListener(closed -> acceptor.execute(endHandshake));
    channel.pipeline().addLast(new ServerHandshake(this, endHandshake));
  }

  /** Does nothing in a cluster without TLS. */
  void addClientTls(Channel channel, NodeConfig server) {
    if (clientTls != null) {
      addTls(channel, clientTls.newHandler(channel.alloc(), server.host(), server.port()));
    }
  }

  private static void addTls(Channel channel, SslHandler handler) {
    handler.setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_TIMEOUT_MS);
    channel.pipeline().addLast(handler);
  }

  /** A channel ignores the options that its type lacks. */
  static void configureSocket(Channel channel) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, 2);
    channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
    channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MS);
  }

  @Override
  public NettyReactor createReactor(String threadName) {
    EventLoopReactor reactor = new EventLoopReactor(this, threadName);
    reactors.add(reactor);
    return reactor;
  }

  @Override
  public void close() {
    List<Future<?>> shutdowns = new ArrayList<>();
    reactors.forEach(reactor -> shutdowns.add(reactor.shutDown()));
    shutdowns.forEach(Future::awaitUninterruptibly);
  }

  ClusterConfig getCluster() {
    return cluster;
  }

  @Nullable NodeConfig findNode(String nodeId) {
    return nodes.get(nodeId);
  }

  Compatibility getCompatibility() {
    return compatibility;
  }

  String getLocalId() {
    return localId;
  }

  synchronized void addService(Service<?, ?> service) {
    String name = service.protocol().name();
    Deque<Service<?, ?>> rotation = services.computeIfAbsent(name, key -> new ArrayDeque<>());
    if (rotation.stream().anyMatch(other -> other.reactor() == service.reactor())) {
      throw new IllegalStateException("protocol " + name + " is already served");
    }
    rotation.add(service);
  }

  /** Returns the services of one protocol in turn. */
  synchronized @Nullable Service<?, ?> findService(String protocolName) {
    Deque<Service<?, ?>> rotation = services.get(protocolName);
    if (rotation == null) {
      return null;
    }
    rotation.add(rotation.remove());
    return rotation.getLast();
  }
}
