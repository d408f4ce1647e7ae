package io.lazyrep.core.simulation;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A seeded, single-threaded model of processes and their links, in virtual time. Links behave like
 * TCP connections: ordered, with random delays, stalled by a partition, and losing the messages in
 * flight when they break. Every message passes through its codec.
 */
public final class SimulatedNetwork {
  private record Event(long nanoTime, long sequence, Runnable task) {}

  private final Random random;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanoTime).thenComparingLong(Event::sequence));
  private final Map<String, SimulatedReactor> reactors = new TreeMap<>();
  private final Set<List<String>> blockedRoutes = new HashSet<>();
  private final Map<String, Long> extraDelayNanosByNode = new TreeMap<>();
  private Duration maxDelay = Duration.ofMillis(1);
  private long nanoTime;
  private long nextSequence;

  public SimulatedNetwork(long seed) {
    random = new Random(seed);
  }

  /** Starts a process. An earlier process with this id crashes. */
  public SimulatedReactor startNode(String nodeId) {
    SimulatedReactor reactor = new SimulatedReactor(this, nodeId);
    SimulatedReactor previous = reactors.put(nodeId, reactor);
    if (previous != null) {
      previous.crash();
    }
    return reactor;
  }

  /** The newest process with this id. */
  public SimulatedReactor getNode(String nodeId) {
    return Objects.requireNonNull(reactors.get(nodeId), nodeId);
  }

  public Random getRandom() {
    return random;
  }

  public long getNanoTime() {
    return nanoTime;
  }

  public void setMaxDelay(Duration maxDelay) {
    this.maxDelay = maxDelay;
  }

  /** Adds {@code delay} to every message from and to {@code nodeId}. */
  public void setExtraDelay(String nodeId, Duration delay) {
    extraDelayNanosByNode.put(nodeId, delay.toNanos());
  }

  /** Stalls what {@code sourceId} sends to {@code targetId} until {@link #heal}. */
  public void blockLink(String sourceId, String targetId) {
    blockedRoutes.add(List.of(sourceId, targetId));
  }

  /** Blocks all traffic from and to {@code nodeId}. */
  public void isolate(String nodeId) {
    for (String otherId : reactors.keySet()) {
      blockLink(nodeId, otherId);
      blockLink(otherId, nodeId);
    }
  }

  public void heal() {
    blockedRoutes.clear();
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /**
   * Runs until {@code condition} holds or {@code timeout} has passed, and returns the condition.
   */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadline = nanoTime + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().nanoTime() > deadline) {
        nanoTime = deadline;
        return false;
      }
      Event event = events.remove();
      nanoTime = event.nanoTime();
      event.task().run();
    }
    return true;
  }

  void addEvent(long delayNanos, Runnable task) {
    events.add(new Event(nanoTime + delayNanos, nextSequence++, task));
  }

  long drawDelayNanos() {
    return 1 + random.nextLong(maxDelay.toNanos());
  }

  long drawDelayNanos(String sourceId, String targetId) {
    return drawDelayNanos()
        + extraDelayNanosByNode.getOrDefault(sourceId, 0L)
        + extraDelayNanosByNode.getOrDefault(targetId, 0L);
  }

  boolean isBlocked(String sourceId, String targetId) {
    return !blockedRoutes.isEmpty() && blockedRoutes.contains(List.of(sourceId, targetId));
  }

  @Nullable SimulatedReactor findNode(String nodeId) {
    return reactors.get(nodeId);
  }
}
