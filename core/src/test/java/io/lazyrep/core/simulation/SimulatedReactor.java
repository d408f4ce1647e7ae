package io.lazyrep.core.simulation;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Protocol;
import io.lazyrep.core.runtime.Reactor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One process of a {@link SimulatedNetwork}. */
public final class SimulatedReactor implements Reactor {
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(20);

  private final SimulatedNetwork network;
  private final String nodeId;
  private final Map<String, Supplier<?>> handlerFactories = new HashMap<>();
  private final Set<SimulatedLink<?, ?>> links = new LinkedHashSet<>();
  private final Queue<Runnable> readyTasks = new ArrayDeque<>();
  private boolean isPaused;
  private boolean isCrashed;

  SimulatedReactor(SimulatedNetwork network, String nodeId) {
    this.network = network;
    this.nodeId = nodeId;
  }

  /** Ends the process. Its tasks never run, and its peers see their links close. */
  public void crash() {
    isCrashed = true;
    breakLinks();
  }

  /** Closes every link of the process, and loses the messages in flight. */
  public void breakLinks() {
    List.copyOf(links).forEach(SimulatedLink::reset);
  }

  /** While paused, tasks and messages queue up. */
  public void setPaused(boolean paused) {
    isPaused = paused;
    network.addEvent(0, this::runReadyTasks);
  }

  public boolean isCrashed() {
    return isCrashed;
  }

  public String getNodeId() {
    return nodeId;
  }

  @Override
  public long getNanoTime() {
    return network.getNanoTime();
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    network.addEvent(
        Math.max(0, delay.toNanos()),
        () -> {
          readyTasks.add(
              () -> {
                if (!isCancelled.get()) {
                  task.run();
                }
              });
          runReadyTasks();
        });
    return () -> isCancelled.set(true);
  }

  private void runReadyTasks() {
    while (!isPaused && !isCrashed && !readyTasks.isEmpty()) {
      readyTasks.remove().run();
    }
  }

  @Override
  public Cancellable scheduleRepeating(Duration interval, Runnable task) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    repeat(interval, task, isCancelled);
    return () -> isCancelled.set(true);
  }

  private void repeat(Duration interval, Runnable task, AtomicBoolean isCancelled) {
    schedule(
        interval,
        () -> {
          if (!isCancelled.get()) {
            task.run();
            repeat(interval, task, isCancelled);
          }
        });
  }

  @Override
  public <Q, R> void serve(Protocol<Q, R> protocol, Supplier<LinkHandler<Q, R>> handlerFactory) {
    handlerFactories.put(protocol.name(), handlerFactory);
  }

  @Override
  public <Q, R> Cancellable connect(
      Protocol<Q, R> protocol, String serverId, LinkHandler<R, Q> handler) {
    Connection<Q, R> connection = new Connection<>(protocol, serverId, handler);
    schedule(Duration.ofNanos(network.drawDelayNanos()), connection::connect);
    return connection;
  }

  private final class Connection<Q, R> implements Cancellable {
    private final Protocol<Q, R> protocol;
    private final String serverId;
    private final LinkHandler<R, Q> handler;
    private @Nullable SimulatedLink<R, Q> link;
    private boolean isCancelled;

    Connection(Protocol<Q, R> protocol, String serverId, LinkHandler<R, Q> handler) {
      this.protocol = protocol;
      this.serverId = serverId;
      this.handler = handler;
    }

    @SuppressWarnings("unchecked")
    void connect() {
      if (isCancelled) {
        return;
      }
      SimulatedReactor server = network.findNode(serverId);
      if (server == null
          || server.isCrashed
          || server.isPaused
          || !server.handlerFactories.containsKey(protocol.name())
          || network.isBlocked(nodeId, serverId)
          || network.isBlocked(serverId, nodeId)) {
        schedule(RECONNECT_DELAY, this::connect);
        return;
      }
      var serverHandler = (LinkHandler<Q, R>) server.handlerFactories.get(protocol.name()).get();
      var serverLink =
          new SimulatedLink<>(
              network,
              server,
              protocol.responseType(),
              serverHandler,
              closed -> server.links.remove(closed));
      link =
          new SimulatedLink<>(
              network,
              SimulatedReactor.this,
              protocol.requestType(),
              handler,
              closed -> {
                links.remove(closed);
                schedule(RECONNECT_DELAY, this::connect);
              });
      links.add(link);
      server.links.add(serverLink);
      link.open(serverLink);
    }

    @Override
    public void cancel() {
      isCancelled = true;
      if (link != null) {
        link.detach();
      }
    }
  }
}
