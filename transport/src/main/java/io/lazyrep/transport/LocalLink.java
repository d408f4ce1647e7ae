package io.lazyrep.transport;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One end of a link within a process, with no encoding, flow control or reconnection. */
final class LocalLink<I, O> implements Link<O> {
  private final EventLoopReactor reactor;
  private final String peerId;
  private final LinkHandler<I, O> handler;
  private @Nullable LocalLink<O, I> peer;
  private List<O> batch = new ArrayList<>();
  private boolean isClosed;

  private LocalLink(EventLoopReactor reactor, String peerId, LinkHandler<I, O> handler) {
    this.reactor = reactor;
    this.peerId = peerId;
    this.handler = handler;
  }

  static <Q, R> Cancellable connect(
      EventLoopReactor reactor, String nodeId, Service<Q, R> service, LinkHandler<R, Q> handler) {
    LocalLink<R, Q> client = new LocalLink<>(reactor, nodeId, handler);
    service
        .reactor()
        .execute(
            () -> {
              LocalLink<Q, R> server =
                  new LocalLink<>(service.reactor(), nodeId, service.handlerFactory().get());
              server.peer = client;
              client.peer = server;
              reactor.execute(() -> handler.onOpen(client));
              server.handler.onOpen(server);
            });
    return client::close;
  }

  @Override
  public void send(O message) {
    if (!reactor.getEventLoop().inEventLoop()) {
      reactor.execute(() -> send(message));
      return;
    }
    if (batch.isEmpty()) {
      reactor.execute(this::flush);
    }
    batch.add(message);
  }

  private void flush() {
    List<O> messages = batch;
    batch = new ArrayList<>();
    LocalLink<O, I> receiver = Objects.requireNonNull(peer);
    if (receiver.reactor == reactor) {
      receiver.deliverMessages(messages);
    } else {
      receiver.reactor.execute(() -> receiver.deliverMessages(messages));
    }
  }

  private void deliverMessages(List<I> messages) {
    for (I message : messages) {
      if (!isClosed) {
        handler.onMessage(this, message);
      }
    }
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public String getPeerId() {
    return peerId;
  }

  @Override
  public void close() {
    reactor.execute(
        () -> {
          if (!isClosed) {
            isClosed = true;
            handler.onClose(this);
            Objects.requireNonNull(peer).close();
          }
        });
  }
}
