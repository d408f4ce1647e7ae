package io.lazyrep.certifier.service;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Batches the commands of one leader term into log entries. While the allowed number of entries is
 * in flight, commands wait and then share the next one, so batches grow with the load and an idle
 * leader adds no delay.
 */
final class ProposalQueue {
  private static final int ENTRY_BYTES = 512 << 10;
  private static final long CAPACITY_BYTES = 64 << 20;

  private final Executor loop;
  private final Consumer<byte[]> proposer;
  private final int maxEntriesInFlight;
  private final Deque<LogEntry.Request> requests = new ArrayDeque<>();
  private long queuedBytes;
  private int entriesInFlight;
  private boolean isScheduled;

  ProposalQueue(Executor loop, Consumer<byte[]> proposer, int maxEntriesInFlight) {
    this.loop = loop;
    this.proposer = proposer;
    this.maxEntriesInFlight = maxEntriesInFlight;
  }

  /** Whether the caller must stop adding writesets. */
  boolean isFull() {
    return queuedBytes >= CAPACITY_BYTES;
  }

  void addRequest(LogEntry.Request request) {
    requests.add(request);
    queuedBytes += request.estimateBytes();
    if (!isScheduled && entriesInFlight < maxEntriesInFlight) {
      // The other requests of this loop iteration join the entry.
      isScheduled = true;
      loop.execute(
          () -> {
            isScheduled = false;
            proposeEntries();
          });
    }
  }

  /** Called before they are applied, so that the next entry's sync overlaps that work. */
  void onEntriesCommitted(int entryCount) {
    entriesInFlight -= entryCount;
    proposeEntries();
  }

  /** Drops the waiting requests, which clients send again to the next leader. */
  void clear() {
    requests.clear();
    queuedBytes = 0;
  }

  private void proposeEntries() {
    while (!requests.isEmpty() && entriesInFlight < maxEntriesInFlight) {
      List<LogEntry.Request> batch = new ArrayList<>();
      long batchBytes = 0;
      while (!requests.isEmpty() && batchBytes < ENTRY_BYTES) {
        batchBytes += requests.getFirst().estimateBytes();
        batch.add(requests.removeFirst());
      }
      queuedBytes -= batchBytes;
      entriesInFlight++;
      proposer.accept(LogEntry.CODEC.encode(new LogEntry(batch)));
    }
  }
}
