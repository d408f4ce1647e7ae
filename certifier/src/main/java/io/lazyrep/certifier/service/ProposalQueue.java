package io.lazyrep.certifier.service;

import io.lazyrep.core.runtime.DeadlineTimer;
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
 * Batches the commands of one leader term into log entries. Each command states how long after the
 * previous entry its own may be proposed, and the shortest of these intervals applies
 * (journal/pacing.md). While entries are in flight, the interval has a minimum, so that their
 * number does not grow with the load (journal/leader-load.md).
 */
final class ProposalQueue {
  private static final int ENTRY_BYTES = 512 << 10;
  private static final long CAPACITY_BYTES = 64 << 20;
  private static final int ENTRIES_PER_ROUND_TRIP = 2;

  private final Scheduler scheduler;
  private final Consumer<byte[]> proposer;
  private final CertifierMetrics metrics;
  private final int maxEntriesInFlight;
  private final PacingInterval overlapInterval;
  private final DeadlineTimer timer;
  private final Deque<LogEntry.Request> requests = new ArrayDeque<>();

  /** When each entry in flight was proposed. */
  private final Deque<Long> proposalNanoTimes = new ArrayDeque<>();

  private long queuedBytes;
  private long firstRequestNanoTime;
  private long lastProposalNanoTime;
  private boolean isPaused;
  private @Nullable Runnable drainListener;

  /** The shortest one among {@link #requests}. */
  private long requestedIntervalNanos = Long.MAX_VALUE;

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
    overlapInterval = new PacingInterval(minInterval.toNanos(), ENTRIES_PER_ROUND_TRIP);
    timer = new DeadlineTimer(scheduler, this::proposeEntries);
    lastProposalNanoTime = scheduler.getNanoTime();
  }

  /** Whether the caller must stop adding writesets. */
  boolean isFull() {
    return queuedBytes >= CAPACITY_BYTES;
  }

  /** The entry of {@code request} may wait until {@code intervalNanos} after the previous one. */
  void addRequest(LogEntry.Request request, long intervalNanos) {
    if (requests.isEmpty()) {
      firstRequestNanoTime = scheduler.getNanoTime();
    }
    requests.add(request);
    queuedBytes += request.estimateBytes();
    long allowedNanos = queuedBytes < ENTRY_BYTES ? intervalNanos : 0;
    if (allowedNanos < requestedIntervalNanos) {
      requestedIntervalNanos = allowedNanos;
      // The other requests of this loop iteration join the entry.
      scheduler.execute(this::proposeEntries);
    }
  }

  /** Called before they are applied, so that the next entry's sync overlaps that work. */
  void onEntriesCommitted(int entryCount) {
    for (int count = 0; count < entryCount; count++) {
      long replicationNanos = scheduler.getNanoTime() - proposalNanoTimes.removeFirst();
      metrics.recordReplication(replicationNanos);
      overlapInterval.recordRoundTrip(replicationNanos);
    }
    proposeEntries();
  }

  /**
   * Proposes nothing until {@link #resume}, and runs {@code listener} once no entry is in flight.
   */
  void pause(Runnable listener) {
    isPaused = true;
    drainListener = listener;
    proposeEntries();
  }

  boolean isPaused() {
    return isPaused;
  }

  void resume() {
    isPaused = false;
    drainListener = null;
    proposeEntries();
  }

  /** Drops the waiting requests, which clients send again to the next leader. */
  void clear() {
    requests.clear();
    queuedBytes = 0;
  }

  private void proposeEntries() {
    if (drainListener != null && proposalNanoTimes.isEmpty()) {
      Runnable listener = drainListener;
      drainListener = null;
      listener.run();
    }
    while (!isPaused && !requests.isEmpty() && proposalNanoTimes.size() < maxEntriesInFlight) {
      long intervalNanos =
          Math.max(
              requestedIntervalNanos, proposalNanoTimes.isEmpty() ? 0 : overlapInterval.getNanos());
      if (!timer.checkDeadline(lastProposalNanoTime + intervalNanos)) {
        return;
      }
      proposeEntry();
    }
  }

  private void proposeEntry() {
    List<LogEntry.Request> batch = new ArrayList<>();
    long batchBytes = 0;
    while (!requests.isEmpty() && batchBytes < ENTRY_BYTES) {
      batchBytes += requests.getFirst().estimateBytes();
      batch.add(requests.removeFirst());
    }
    queuedBytes -= batchBytes;
    requestedIntervalNanos = requests.isEmpty() ? Long.MAX_VALUE : 0;
    long now = scheduler.getNanoTime();
    metrics.recordQueueing(now - firstRequestNanoTime);
    firstRequestNanoTime = now;
    lastProposalNanoTime = now;
    proposalNanoTimes.add(now);
    proposer.accept(LogEntry.CODEC.encode(new LogEntry(batch)));
  }
}
