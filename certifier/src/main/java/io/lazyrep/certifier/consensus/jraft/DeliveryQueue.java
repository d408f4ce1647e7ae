package io.lazyrep.certifier.consensus.jraft;

import io.lazyrep.certifier.consensus.CommittedEntry;
import io.lazyrep.certifier.consensus.Consensus;
import io.lazyrep.certifier.consensus.StateMachine;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries events from JRaft's state machine thread to the reactor of a {@link StateMachine}, in
 * order and with bounded memory. It outlives restarts of the Raft node, after which JRaft repeats
 * entries that the state machine already has.
 */
public final class DeliveryQueue {
  private static final long MAX_QUEUED_BYTES = 16 << 20;

  /** Bounds the number of events as well. */
  private static final int EVENT_OVERHEAD_BYTES = 256;

  private record Event(long byteCount, Runnable action) {}

  private record IndexWaiter(long index, LongConsumer callback) {}

  private final Executor reactor;
  private final StateMachine stateMachine;

  // Guarded by this.
  private final Queue<Event> events = new ArrayDeque<>();

  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  /** The index that the state machine will have reached after the queued events. */
  private volatile long queuedIndex;

  // Confined to the reactor.
  private final Queue<IndexWaiter> waiters = new ArrayDeque<>();
  private long appliedIndex;
  private long leaderTerm = Consensus.NO_TERM;
  private boolean isPaused;
  private boolean isLoadingSnapshot;

  public DeliveryQueue(Executor reactor, StateMachine stateMachine) {
    this.reactor = reactor;
    this.stateMachine = stateMachine;
  }

  /** Returns the term of the last {@link StateMachine#onLeaderStart} until its stop. */
  public long getLeaderTerm() {
    return leaderTerm;
  }

  public void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    if (!isPaused) {
      reactor.execute(this::deliverEvents);
    }
  }

  /** Reports the leader term once {@code index} is applied or the leadership has ended. */
  public void awaitIndex(long index, LongConsumer callback) {
    if (leaderTerm == Consensus.NO_TERM || index <= appliedIndex) {
      callback.accept(leaderTerm);
    } else {
      waiters.add(new IndexWaiter(index, callback));
    }
  }

  /** Drops all events, and releases a blocked producer. */
  public synchronized void close() {
    closed.complete(null);
    events.clear();
    notifyAll();
  }

  boolean isFull() {
    return queuedBytes.get() >= MAX_QUEUED_BYTES;
  }

  long getQueuedIndex() {
    return queuedIndex;
  }

  /** Blocks while the queue is full. {@code entries} must follow {@link #getQueuedIndex}. */
  synchronized void addEntries(List<CommittedEntry> entries, long byteCount)
      throws InterruptedException {
    while (isFull() && !closed.isDone()) {
      wait();
    }
    long lastIndex = entries.get(entries.size() - 1).index();
    queuedIndex = lastIndex;
    addEvent(
        byteCount,
        () -> {
          stateMachine.applyEntries(entries);
          appliedIndex = lastIndex;
          while (!waiters.isEmpty() && waiters.element().index() <= lastIndex) {
            waiters.remove().callback().accept(leaderTerm);
          }
        });
  }

  /** {@code commitIndex} is that of the entry with which the leader opened its term. */
  void addLeaderStart(long term, long commitIndex) {
    addAction(
        () -> {
          leaderTerm = term;
          appliedIndex = commitIndex;
          stateMachine.onLeaderStart(term);
        });
  }

  void addLeaderStop() {
    addAction(
        () -> {
          if (leaderTerm != Consensus.NO_TERM) {
            leaderTerm = Consensus.NO_TERM;
            stateMachine.onLeaderStop();
            while (!waiters.isEmpty()) {
              waiters.remove().callback().accept(Consensus.NO_TERM);
            }
          }
        });
  }

  CompletableFuture<Void> addSnapshotSave(Path directory) {
    CompletableFuture<CompletableFuture<Void>> started = new CompletableFuture<>();
    addAction(() -> started.complete(stateMachine.saveSnapshot(directory)));
    return started.thenCompose(saved -> saved);
  }

  /** Blocks until the state machine has loaded the snapshot, or this queue is closed. */
  void loadSnapshot(Path directory, long index) {
    CompletableFuture<Void> loaded = new CompletableFuture<>();
    queuedIndex = index;
    addAction(
        () -> {
          isLoadingSnapshot = true;
          stateMachine
              .loadSnapshot(directory)
              .whenComplete(
                  (result, failure) ->
                      reactor.execute(
                          () -> {
                            if (failure != null) {
                              throw new IllegalStateException("cannot load " + directory, failure);
                            }
                            isLoadingSnapshot = false;
                            loaded.complete(null);
                            deliverEvents();
                          }));
        });
    CompletableFuture.anyOf(loaded, closed).join();
  }

  /** Runs {@code action} on the reactor after the queued events. */
  void addAction(Runnable action) {
    addEvent(0, action);
  }

  private synchronized void addEvent(long byteCount, Runnable action) {
    if (!closed.isDone()) {
      events.add(new Event(byteCount + EVENT_OVERHEAD_BYTES, action));
      queuedBytes.addAndGet(byteCount + EVENT_OVERHEAD_BYTES);
      if (events.size() == 1) {
        reactor.execute(this::deliverEvents);
      }
    }
  }

  /** Delivers one event per task, so that a long replay does not starve the reactor's links. */
  private void deliverEvents() {
    Event event = isPaused || isLoadingSnapshot ? null : pollEvent();
    if (event != null) {
      event.action().run();
    }
  }

  private synchronized @Nullable Event pollEvent() {
    Event event = events.poll();
    if (event != null) {
      queuedBytes.addAndGet(-event.byteCount());
      notifyAll();
      if (!events.isEmpty()) {
        reactor.execute(this::deliverEvents);
      }
    }
    return event;
  }
}
