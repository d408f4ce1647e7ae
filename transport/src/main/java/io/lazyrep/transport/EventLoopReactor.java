package io.lazyrep.transport;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Protocol;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One Netty event loop thread. */
final class EventLoopReactor implements NettyReactor {
  private static final Logger LOG = LoggerFactory.getLogger(EventLoopReactor.class);

  private final NettyTransport transport;
  private final EventLoopGroup group;
  private final EventLoop loop;

  EventLoopReactor(NettyTransport transport, String threadName) {
    this.transport = transport;
    group =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory(threadName, true),
            Epoll.isAvailable()
                ? EpollIoHandler.newFactory(
                    0, () -> new PollingStrategy(System::nanoTime, SpareCores::exist))
                : NioIoHandler.newFactory());
    loop = group.next();
  }

  /** Netty would only log the failure, and leave the node running with inconsistent state. */
  static void reportBug(Throwable failure) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
  }

  static void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      reportBug(failure);
    }
  }

  @Override
  public EventLoop getEventLoop() {
    return loop;
  }

  @Override
  public Class<? extends ServerChannel> getServerChannelType() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  @Override
  public Class<? extends Channel> getUnixChannelType() {
    return Epoll.isAvailable() ? EpollDomainSocketChannel.class : NioDomainSocketChannel.class;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    try {
      loop.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException exception) {
      LOG.debug("dropped a task after shutdown", exception);
    }
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    return startTimer(
        () -> loop.schedule(() -> runGuarded(task), delay.toNanos(), TimeUnit.NANOSECONDS));
  }

  @Override
  public Cancellable scheduleRepeating(Duration interval, Runnable task) {
    long nanos = interval.toNanos();
    return startTimer(
        () ->
            loop.scheduleWithFixedDelay(
                () -> runGuarded(task), nanos, nanos, TimeUnit.NANOSECONDS));
  }

  private static Cancellable startTimer(Supplier<Future<?>> starter) {
    try {
      Future<?> timer = starter.get();
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException exception) {
      LOG.debug("dropped a timer after shutdown", exception);
      return () -> {};
    }
  }

  @Override
  public <Q, R> Cancellable connect(
      Protocol<Q, R> protocol, String nodeId, LinkHandler<R, Q> handler) {
    Connector<Q, R> connector = new Connector<>(transport, this, protocol, nodeId, handler);
    execute(connector::connect);
    return connector;
  }

  @Override
  public <Q, R> void serve(Protocol<Q, R> protocol, Supplier<LinkHandler<Q, R>> handlerFactory) {
    transport.addService(new Service<>(this, protocol, handlerFactory));
  }

  Future<?> shutDown() {
    return group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
