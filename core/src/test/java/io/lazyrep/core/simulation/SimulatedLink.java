package io.lazyrep.core.simulation;

import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One end of a simulated connection. */
final class SimulatedLink<I, O> implements Link<O> {
  private static final int MAX_UNSENT_BYTES = 1 << 20;
  private static final long RETRANSMISSION_NANOS = Duration.ofMillis(10).toNanos();

  private final SimulatedNetwork network;
  private final SimulatedReactor reactor;
  private final Codec<O> codec;
  private final Consumer<SimulatedLink<I, O>> closeCallback;
  private final List<Runnable> deliveries = new ArrayList<>();
  private LinkHandler<I, O> handler;
  private SimulatedLink<O, I> peer;
  private long unsentBytes;
  private boolean isClosed;

  SimulatedLink(
      SimulatedNetwork network,
      SimulatedReactor reactor,
      Class<O> outboundType,
      LinkHandler<I, O> handler,
      Consumer<SimulatedLink<I, O>> closeCallback) {
    this.network = network;
    this.reactor = reactor;
    this.codec = Codec.of(outboundType);
    this.handler = handler;
    this.closeCallback = closeCallback;
  }

  void open(SimulatedLink<O, I> other) {
    peer = other;
    other.peer = this;
    other.handler.onOpen(other);
    handler.onOpen(this);
  }

  @Override
  public void send(O message) {
    if (isClosed) {
      return;
    }
    byte[] bytes = codec.encode(message);
    unsentBytes += bytes.length;
    transmit(
        () -> {
          boolean wasFull = !isWritable();
          unsentBytes -= bytes.length;
          if (wasFull && isWritable()) {
            reactor.execute(() -> handler.onWritable(this));
          }
          if (!peer.isClosed) {
            peer.handler.onMessage(peer, codec.decode(bytes));
          }
        });
  }

  private void transmit(Runnable delivery) {
    if (deliveries.isEmpty()) {
      network.addEvent(network.drawDelayNanos(reactor.getNodeId(), getPeerId()), this::deliverAll);
    }
    deliveries.add(delivery);
  }

  private void deliverAll() {
    if (network.isBlocked(reactor.getNodeId(), getPeerId())) {
      network.addEvent(RETRANSMISSION_NANOS, this::deliverAll);
      return;
    }
    deliveries.forEach(peer.reactor::execute);
    deliveries.clear();
  }

  @Override
  public boolean isWritable() {
    return !isClosed && unsentBytes <= MAX_UNSENT_BYTES;
  }

  @Override
  public String getPeerId() {
    return peer.reactor.getNodeId();
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      closeCallback.accept(this);
      reactor.execute(() -> handler.onClose(this));
      transmit(peer::close);
    }
  }

  /** Closes the link and loses what it has not delivered. */
  void reset() {
    deliveries.clear();
    close();
  }

  /** Closes the link without any further call of its handler. */
  void detach() {
    handler = (link, message) -> {};
    close();
  }
}
