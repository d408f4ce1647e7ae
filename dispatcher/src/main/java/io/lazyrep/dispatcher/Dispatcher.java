package io.lazyrep.dispatcher;

import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.admin.StatusView;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.scope.RowDecoder;
import io.lazyrep.dispatcher.config.DispatcherSettings;
import io.lazyrep.dispatcher.model.DispatcherMetrics;
import io.lazyrep.dispatcher.session.ActivityService;
import io.lazyrep.dispatcher.session.SessionRegistry;
import io.lazyrep.transport.NettyReactor;
import io.lazyrep.transport.NodeContext;
import io.lazyrep.transport.RunningNode;
import io.lazyrep.transport.TlsFiles;
import io.lazyrep.transport.TlsSettings;
import io.micrometer.core.instrument.Gauge;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The node that clients connect to. Its event loops share no transaction state: each has its own
 * sessions, replica links, certifier client and version vector.
 */
public final class Dispatcher implements RunningNode {
  private static final int CORES_PER_LOOP = 8;
  private static final int MAX_DEDICATED_CORES = 4;
  private static final int ACCEPT_BACKLOG = 4096;
  private static final WriteBufferWaterMark CLIENT_WATER_MARK =
      new WriteBufferWaterMark(64 << 10, 256 << 10);

  private record Loop(NettyReactor reactor, DispatcherLoop state) {}

  private final List<Loop> loops = new ArrayList<>();
  private final SessionRegistry registry;
  private final Channel serverChannel;

  private Dispatcher(NodeContext context, StatusView.Source statusSource, RowDecoder rowDecoder) {
    ClusterConfig config = context.cluster();
    registry =
        new SessionRegistry(
            config.get(DispatcherSettings.MAX_CONNECTIONS),
            SessionRegistry.choosePrefix(
                context.node().id(),
                config.getNodes(Role.DISPATCHER).stream().map(NodeConfig::id).toList()),
            ThreadLocalRandom.current().nextInt());
    Gauge.builder("lazyrep.dispatcher.sessions", registry, SessionRegistry::getSessionCount)
        .description("Authenticated client connections")
        .register(context.metrics());
    SharedBarrierFeeds barrierFeeds =
        getLoopCount(config) > 1
            ? new SharedBarrierFeeds(
                context.transport().createReactor("dispatcher-barriers"), config)
            : null;
    DispatcherLoop.SharedState shared =
        new DispatcherLoop.SharedState(
            new ActivityService.Node(context.node().id(), getLoopCount(config), Clock.systemUTC()),
            registry,
            new DispatcherMetrics(context.metrics()),
            statusSource,
            rowDecoder,
            barrierFeeds);
    for (int number = 1; number <= getLoopCount(config); number++) {
      NettyReactor reactor = context.transport().createReactor("dispatcher-loop-" + number);
      loops.add(
          CompletableFuture.supplyAsync(
                  () -> new Loop(reactor, new DispatcherLoop(reactor, config, shared)), reactor)
              .join());
    }
    SslContext tls =
        TlsFiles.find(config)
            .map(files -> files.createServerContext(context.node().id()))
            .orElse(null);
    serverChannel =
        listen(
            context.node(),
            loops.get(0).reactor(),
            new Acceptor(loops, tls, config.get(TlsSettings.REQUIRED)));
  }

  public static RunningNode start(
      NodeContext context, StatusView.Source statusSource, RowDecoder rowDecoder) {
    return new Dispatcher(context, statusSource, rowDecoder);
  }

  @Override
  public NodeStatus getStatus() {
    String problem = "";
    if (!loops.stream().allMatch(loop -> loop.state().hasLeaderContact())) {
      problem = "no certifier leader answers";
    } else if (!loops.stream().allMatch(loop -> loop.state().hasServingReplica())) {
      problem = "no replica is serving";
    }
    return new NodeStatus(problem.isEmpty(), problem, false, null, null);
  }

  /** Follows the replicas of {@code config}. */
  @Override
  public void updateCluster(ClusterConfig config) {
    loops.forEach(loop -> loop.reactor().execute(() -> loop.state().updateReplicas(config)));
  }

  /** Accepts no more clients, and waits up to {@code timeout} for the open transactions to end. */
  @Override
  public void drain(Duration timeout) {
    serverChannel.close().syncUninterruptibly();
    CompletableFuture.allOf(
            loops.stream()
                .map(
                    loop ->
                        CompletableFuture.supplyAsync(loop.state()::drain, loop.reactor())
                            .thenCompose(drained -> drained))
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  @Override
  public void close() {
    serverChannel.close().syncUninterruptibly();
    for (Loop loop : loops) {
      CompletableFuture.runAsync(loop.state()::close, loop.reactor()).join();
    }
  }

  /** A machine with few cores is taken to be the dispatcher's own, and a large one to be shared. */
  private static int getLoopCount(ClusterConfig config) {
    int configured = config.get(DispatcherSettings.EVENT_LOOPS);
    int coreCount = Runtime.getRuntime().availableProcessors();
    return configured > 0
        ? configured
        : coreCount <= MAX_DEDICATED_CORES
            ? Math.max(1, coreCount - 1)
            : Math.max(2, coreCount / CORES_PER_LOOP);
  }

  private static Channel listen(NodeConfig node, NettyReactor acceptor, Acceptor handler) {
    Channel channel = new ReflectiveChannelFactory<>(acceptor.getServerChannelType()).newChannel();
    channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    channel.config().setOption(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG);
    channel.pipeline().addLast(handler);
    acceptor.getEventLoop().register(channel).syncUninterruptibly();
    return channel
        .bind(new InetSocketAddress(node.host(), node.sqlPort()))
        .syncUninterruptibly()
        .channel();
  }

  /** Gives the event loops new clients in turn. */
  private static final class Acceptor extends ChannelInboundHandlerAdapter {
    private final List<Loop> loops;
    private final @Nullable SslContext tls;
    private final boolean isTlsRequired;
    private int nextIndex;

    Acceptor(List<Loop> loops, @Nullable SslContext tls, boolean isTlsRequired) {
      this.loops = loops;
      this.tls = tls;
      this.isTlsRequired = isTlsRequired;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Loop loop = loops.get(nextIndex);
      nextIndex = (nextIndex + 1) % loops.size();
      Channel client = (Channel) message;
      client
          .pipeline()
          .addLast(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                  if (tls != null) {
                    channel.pipeline().addLast(new TlsNegotiator(tls, isTlsRequired));
                  }
                  channel
                      .pipeline()
                      .addLast(new ClientChannelHandler(channel, loop.state().getServer()));
                  channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
                  channel.config().setWriteBufferWaterMark(CLIENT_WATER_MARK);
                }
              });
      loop.reactor().getEventLoop().register(client);
    }

    /** A failure such as the limit of open files would otherwise repeat without a pause. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LoggerFactory.getLogger(Dispatcher.class)
          .warn("could not accept a client: {}", cause.toString());
      context.channel().config().setAutoRead(false);
      context
          .executor()
          .schedule(() -> context.channel().config().setAutoRead(true), 1, TimeUnit.SECONDS);
    }
  }
}
