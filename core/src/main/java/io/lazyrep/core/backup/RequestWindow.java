package io.lazyrep.core.backup;

import java.time.Duration;

/**
 * Limits the block requests in flight by their delay. TCP alone would fill the queue of the slowest
 * link, in which the source's transactions then wait too.
 */
final class RequestWindow {
  private static final long TARGET_QUEUE_NANOS = Duration.ofMillis(5).toNanos();

  /** The source reads one block while the other is in transit. */
  private static final int MIN_SIZE = 2;

  private final int maxSize;
  private int size = MIN_SIZE;
  private int pendingCount;
  private long lowestDelayNanos = Long.MAX_VALUE;

  RequestWindow(int maxSize) {
    this.maxSize = maxSize;
  }

  boolean isFull() {
    return pendingCount >= size;
  }

  /** Returns the number of requests in flight, this one included. */
  int onRequest() {
    return ++pendingCount;
  }

  /**
   * Sizes the window so that, at the rate that this response shows, a request waits for about
   * {@link #TARGET_QUEUE_NANOS}.
   *
   * @param concurrency the result of its {@link #onRequest}
   */
  void onResponse(int concurrency, int byteCount, long delayNanos) {
    pendingCount--;
    // The delay includes the transmission, so only full blocks are comparable.
    if (byteCount == BlockLayout.BLOCK_BYTES) {
      lowestDelayNanos = Math.min(lowestDelayNanos, delayNanos);
    }
    double targetNanos = Math.min(lowestDelayNanos, delayNanos) + (double) TARGET_QUEUE_NANOS;
    double targetSize = Math.ceil(concurrency * targetNanos / Math.max(1, delayNanos));
    size = (int) Math.max(MIN_SIZE, Math.min(targetSize, Math.min(size + 1, maxSize)));
  }
}
