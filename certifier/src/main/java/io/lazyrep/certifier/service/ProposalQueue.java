package io.lazyrep.certifier.service;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.PacingInterval;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Batches the commands of one leader term into log entries. An idle leader proposes at once. While
 * entries are in flight, the next one follows at an interval, so a command waits at most that long,
 * and the number of entries does not grow with the load. See journal/leader-load.md.
 */
final class ProposalQueue {
  private static final int ENTRY_BYTES = 512 << 10;
  private static final long CAPACITY_BYTES = 64 << 20;
  private static final int ENTRIES_PER_ROUND_TRIP = 2;

  private final Scheduler scheduler;
  private final Consumer<byte[]> proposer;
  private final CertifierMetrics metrics;
  private final int maxEntriesInFlight;
  private final PacingInterval interval;
  private final Deque<LogEntry.Request> requests = new ArrayDeque<>();

  /** When each entry in flight was proposed. */
  private final Deque<Long> proposalNanoTimes = new ArrayDeque<>();

  private long queuedBytes;
  private long firstRequestNanoTime;
  private boolean isScheduled;
  private @Nullable Cancellable timer;

  ProposalQueue(
      Scheduler scheduler,
      Consumer<byte[]> proposer,
      CertifierMetrics metrics,
      int maxEntriesInFlight,
      Duration minInterval) {
    this.scheduler = scheduler;
    this.proposer = proposer;
    this.metrics = metrics;
    this.maxEntriesInFlight = maxEntriesInFlight;
    interval = new PacingInterval(minInterval.toNanos(), ENTRIES_PER_ROUND_TRIP);
  }

  /** Whether the caller must stop adding writesets. */
  boolean isFull() {
    return queuedBytes >= CAPACITY_BYTES;
  }

  void addRequest(LogEntry.Request request) {
    if (requests.isEmpty()) {
      firstRequestNanoTime = scheduler.getNanoTime();
    }
    requests.add(request);
    queuedBytes += request.estimateBytes();
    if (!isScheduled && timer == null && proposalNanoTimes.size() < maxEntriesInFlight) {
      // The other requests of this loop iteration join the entry.
      isScheduled = true;
      scheduler.execute(
          () -> {
            isScheduled = false;
            proposeEntries();
          });
    }
  }

  /** Called before they are applied, so that the next entry's sync overlaps that work. */
  void onEntriesCommitted(int entryCount) {
    for (int count = 0; count < entryCount; count++) {
      long replicationNanos = scheduler.getNanoTime() - proposalNanoTimes.removeFirst();
      metrics.recordReplication(replicationNanos);
      interval.recordRoundTrip(replicationNanos);
    }
    proposeEntries();
  }

  /** Drops the waiting requests, which clients send again to the next leader. */
  void clear() {
    requests.clear();
    queuedBytes = 0;
  }

  private void proposeEntries() {
    while (!requests.isEmpty() && proposalNanoTimes.size() < maxEntriesInFlight) {
      long delayNanos =
          proposalNanoTimes.isEmpty()
              ? 0
              : proposalNanoTimes.getLast() + interval.getNanos() - scheduler.getNanoTime();
      if (delayNanos > 0) {
        if (timer == null) {
          timer = scheduler.schedule(Duration.ofNanos(delayNanos), this::onTimer);
        }
        return;
      }
      proposeEntry();
    }
  }

  private void onTimer() {
    timer = null;
    proposeEntries();
  }

  private void proposeEntry() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    List<LogEntry.Request> batch = new ArrayList<>();
    long batchBytes = 0;
    while (!requests.isEmpty() && batchBytes < ENTRY_BYTES) {
      batchBytes += requests.getFirst().estimateBytes();
      batch.add(requests.removeFirst());
    }
    queuedBytes -= batchBytes;
    long now = scheduler.getNanoTime();
    metrics.recordQueueing(now - firstRequestNanoTime);
    firstRequestNanoTime = now;
    proposalNanoTimes.add(now);
    proposer.accept(LogEntry.CODEC.encode(new LogEntry(batch)));
  }
}
