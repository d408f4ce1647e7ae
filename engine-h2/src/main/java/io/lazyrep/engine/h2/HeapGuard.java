package io.lazyrep.engine.h2;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Keeps a huge statement, or a database that outgrows the heap, from ending the process. When the
 * heap is nearly full after a collection, long statements fail and rows cannot be added.
 */
final class HeapGuard {
  static final Duration CHECK_INTERVAL = Duration.ofMillis(20);
  private static final double FULL_FRACTION = 0.7;
  private static final double COLLECTION_FRACTION = 0.8;

  private static final int THROTTLE_MILLIS = 500;

  /** Forced collections take at most this share of the time while the heap stays full. */
  private static final int COLLECTION_TIME_DIVISOR = 20;

  private static final SqlError OUT_OF_MEMORY =
      new SqlError(
          "53200",
          "out of memory: the heap of the embedded engine is nearly full",
          null,
          "Process fewer rows at a time, delete data, or raise -Xmx in LAZYREP_JAVA_OPTIONS.");

  /** The young generation has no usage threshold, and its content is mostly garbage. */
  private final List<MemoryPoolMXBean> longLivedPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  private final Set<TransactionState> longTransactions = ConcurrentHashMap.newKeySet();
  private final Set<TransactionState> interruptedTransactions = new HashSet<>();
  private volatile boolean isFull;
  private long nextRecheckNanos;
  private double fractionAfterCollection;

  /** Runs {@code task} such that a full heap interrupts {@code transaction}. */
  <T> T runGuarded(TransactionState transaction, Supplier<T> task) {
    longTransactions.add(transaction);
    try {
      return task.get();
    } finally {
      longTransactions.remove(transaction);
    }
  }

  void checkRowsCanBeAdded() {
    if (isFull) {
      throw new SqlErrorException(OUT_OF_MEMORY);
    }
  }

  /** Called every {@link #CHECK_INTERVAL} on one thread. */
  void checkHeap() {
    double fraction = getUsedFraction();
    isFull &= fraction > FULL_FRACTION;
    boolean hasGrown =
        fraction > Math.max(COLLECTION_FRACTION, (1 + 3 * fractionAfterCollection) / 4);
    // Once the interrupted statements have ended, their rows are garbage.
    boolean hasFreedRows = interruptedTransactions.retainAll(longTransactions);
    if (!hasGrown && !hasFreedRows && !(isFull && System.nanoTime() - nextRecheckNanos > 0)) {
      return;
    }
    long startNanos = System.nanoTime();
    // The collection is concurrent, and a statement could exhaust the rest of the heap meanwhile.
    longTransactions.forEach(
        transaction -> transaction.setThrottleMillis(hasGrown ? THROTTLE_MILLIS : 0));
    System.gc();
    long endNanos = System.nanoTime();
    fractionAfterCollection = getUsedFraction();
    nextRecheckNanos = endNanos + COLLECTION_TIME_DIVISOR * (endNanos - startNanos);
    boolean isOverLimit = fractionAfterCollection > FULL_FRACTION;
    if (isOverLimit && hasGrown) {
      interruptedTransactions.addAll(longTransactions);
      interruptedTransactions.forEach(transaction -> transaction.interrupt(OUT_OF_MEMORY));
    }
    longTransactions.forEach(transaction -> transaction.setThrottleMillis(0));
    isFull = isOverLimit && (isFull || interruptedTransactions.isEmpty());
  }

  private double getUsedFraction() {
    return longLivedPools.stream()
        .map(MemoryPoolMXBean::getUsage)
        .mapToDouble(usage -> (double) usage.getUsed() / usage.getMax())
        .max()
        .orElse(0);
  }
}
