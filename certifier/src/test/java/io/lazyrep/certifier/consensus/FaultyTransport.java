package io.lazyrep.certifier.consensus;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Protocol;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.transport.NettyReactor;
import io.lazyrep.transport.NettyTransport;
import io.lazyrep.transport.Transport;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A transport with partitions. As with TCP, a blocked message waits while its link is open. */
record FaultyTransport(
    NettyTransport delegate,
    String localId,
    BiPredicate<String, String> isBlocked,
    Predicate<String> areRequestsBlocked)
    implements Transport {
  @Override
  public NettyReactor createReactor(String threadName) {
    return new FilteringReactor(delegate.createReactor(localId + "-" + threadName), this);
  }

  @Override
  public void close() {
    delegate.close();
  }

  private <I, O> LinkHandler<I, O> addFilter(
      Reactor reactor, LinkHandler<I, O> handler, boolean isServer) {
    return new LinkHandler<>() {
      private final Queue<I> messages = new ArrayDeque<>();
      private Cancellable retryTimer = () -> {};

      @Override
      public void onOpen(Link<O> link) {
        retryTimer = reactor.scheduleRepeating(Duration.ofMillis(20), () -> deliverMessages(link));
        handler.onOpen(link);
      }

      @Override
      public void onMessage(Link<O> link, I message) {
        messages.add(message);
        deliverMessages(link);
      }

      @Override
      public void onClose(Link<O> link) {
        retryTimer.cancel();
        messages.clear();
        handler.onClose(link);
      }

      private void deliverMessages(Link<O> link) {
        while (!messages.isEmpty()
            && !isBlocked.test(link.getPeerId(), localId)
            && !(isServer && areRequestsBlocked.test(link.getPeerId()))) {
          handler.onMessage(link, messages.remove());
        }
      }
    };
  }

  private record FilteringReactor(NettyReactor delegate, FaultyTransport transport)
      implements NettyReactor {
    @Override
    public <Q, R> Cancellable connect(
        Protocol<Q, R> protocol, String nodeId, LinkHandler<R, Q> handler) {
      return delegate.connect(protocol, nodeId, transport.addFilter(this, handler, false));
    }

    @Override
    public <Q, R> void serve(Protocol<Q, R> protocol, Supplier<LinkHandler<Q, R>> handlerFactory) {
      delegate.serve(protocol, () -> transport.addFilter(this, handlerFactory.get(), true));
    }

    @Override
    public void execute(Runnable task) {
      delegate.execute(task);
    }

    @Override
    public long getNanoTime() {
      return delegate.getNanoTime();
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
      return delegate.schedule(delay, task);
    }

    @Override
    public Cancellable scheduleRepeating(Duration interval, Runnable task) {
      return delegate.scheduleRepeating(interval, task);
    }

    @Override
    public EventLoop getEventLoop() {
      return delegate.getEventLoop();
    }

    @Override
    public Class<? extends ServerChannel> getServerChannelType() {
      return delegate.getServerChannelType();
    }

    @Override
    public Class<? extends Channel> getUnixChannelType() {
      return delegate.getUnixChannelType();
    }
  }
}
