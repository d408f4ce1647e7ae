package io.lazyrep.replica.engine;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.core.memory.Reservation;
import java.util.concurrent.atomic.AtomicLong;

/** A part of the node's memory budget, for which the thread of a change stream waits. */
public final class StreamMemory implements AutoCloseable {
  private static final long POLL_INTERVAL_MILLIS = 10;

  /** Streams can wait for each other's memory, so one that has waited this long frees its own. */
  private static final int MAX_POLL_COUNT = 1000;

  private final MemoryBudget budget = MemoryBudget.getNodeBudget();
  private final Reservation reservation = budget.createReservation();
  private final AtomicLong streamBytes;
  private long ownBytes;

  /** The parts of one stream keep their sum in {@code streamBytes}. */
  public StreamMemory(AtomicLong streamBytes) {
    this.streamBytes = streamBytes;
  }

  /**
   * Waits until it holds {@code byteCount} for {@code subject}. Throws {@link
   * EngineUnavailableException} after a timeout, and 53200 if the stream would exceed the whole
   * budget.
   */
  public void resize(long byteCount, String subject) throws InterruptedException {
    long totalBytes = streamBytes.get() - ownBytes + byteCount;
    for (int pollCount = 0; !reservation.tryResize(byteCount); pollCount++) {
      if (totalBytes > budget.getLimitBytes()) {
        throw new SqlErrorException(budget.createRefusal(subject, totalBytes));
      } else if (pollCount == MAX_POLL_COUNT) {
        throw new EngineUnavailableException(budget.createRefusal(subject, totalBytes).message());
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    streamBytes.set(totalBytes);
    ownBytes = byteCount;
  }

  /** Idempotent. It can grow again. */
  @Override
  public void close() {
    reservation.release();
    streamBytes.addAndGet(-ownBytes);
    ownBytes = 0;
  }
}
