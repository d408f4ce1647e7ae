package io.lazyrep.engine.postgres.capture;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * The parts of the WAL that can hold one transaction's row locks. They exclude what other
 * transactions wrote while its backend was idle, so a pause does not make the commit slower.
 */
final class WalRanges {
  /** The activity count of a backend that is executing a request. */
  static final long BUSY = -1;

  private final LongSupplier activityCount;

  /** The start and the end of each range. The last range has no end yet. */
  private final LongArrayList bounds = new LongArrayList(1);

  private long countBeforeSample = BUSY;

  /** The activity count of the current pause, which began before {@link #pauseStart}. */
  private long pauseCount = BUSY;

  private long pauseStart;

  /**
   * @param start a position that precedes the transaction's locks
   * @param activityCount returns {@link #BUSY}, or a number that changes with each request
   */
  WalRanges(long start, LongSupplier activityCount) {
    this.activityCount = activityCount;
    bounds.add(start);
  }

  long getStart() {
    return bounds.getLong(0);
  }

  /** Takes a later position that also precedes the locks, before any pause has been seen. */
  void advanceStart(long start) {
    bounds.set(0, Math.max(start, getStart()));
  }

  /** Must precede the request for the position that {@link #endSample} gets. */
  void beginSample() {
    countBeforeSample = activityCount.getAsLong();
  }

  /** Omits the WAL between two samples if the backend was idle from before one until after both. */
  void endSample(long position) {
    long count = activityCount.getAsLong();
    if (count == BUSY || count != countBeforeSample) {
      return;
    }
    int lastIndex = bounds.size() - 1;
    if (count != pauseCount) {
      pauseCount = count;
      pauseStart = position;
    } else if (lastIndex > 0 && bounds.getLong(lastIndex - 1) == pauseStart) {
      bounds.set(lastIndex, position);
    } else {
      bounds.add(pauseStart);
      bounds.add(position);
    }
  }

  /** Returns the bounds as a {@code pg_lsn[]}. */
  String formatBounds() {
    return bounds
        .longStream()
        .mapToObj(WalRanges::formatPosition)
        .collect(Collectors.joining(",", "{", "}"));
  }

  static String formatPosition(long position) {
    return Long.toHexString(position >>> Integer.SIZE) + "/" + Integer.toHexString((int) position);
  }

  static long parsePosition(String text) {
    int slash = text.indexOf('/');
    return (Long.parseLong(text, 0, slash, 16) << Integer.SIZE)
        | Long.parseLong(text, slash + 1, text.length(), 16);
  }
}
