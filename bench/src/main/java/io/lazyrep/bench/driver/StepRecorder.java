package io.lazyrep.bench.driver;

import io.lazyrep.bench.report.Latency;
import io.lazyrep.bench.report.SecondResult;
import io.lazyrep.bench.report.StepResult;
import java.util.ArrayList;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Records one step. Times are nanoseconds since the end of the warm-up. Thread-safe. */
final class StepRecorder {
  /** How a transaction ended. */
  enum Ending {
    CHANGED,
    UNCHANGED,
    FAILED,
    UNKNOWN
  }

  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long MAX_LATENCY_MICROS = 120_000_000;

  private final Second[] seconds;
  private final Map<String, Histogram> readLatencies = new ConcurrentHashMap<>();
  private final Map<String, Histogram> updateLatencies = new ConcurrentHashMap<>();
  private final Map<String, Long> errors = new ConcurrentHashMap<>();
  private final Recorder recentReads = new Recorder(MAX_LATENCY_MICROS, 2);
  private final Recorder recentUpdates = new Recorder(MAX_LATENCY_MICROS, 2);
  private final LongAdder changed = new LongAdder();
  private final LongAdder failedCount = new LongAdder();
  private final LongAdder attempts = new LongAdder();
  private final LongAdder unknownOutcomes = new LongAdder();
  private final AtomicLong lastCommitNanos = new AtomicLong();

  private static final class Second {
    final Histogram reads = new AtomicHistogram(MAX_LATENCY_MICROS, 2);
    final Histogram updates = new AtomicHistogram(MAX_LATENCY_MICROS, 2);
    final LongAdder committed = new LongAdder();
    final LongAdder failed = new LongAdder();
    final AtomicLong longestGapNanos = new AtomicLong();
  }

  StepRecorder(int durationSeconds) {
    seconds = Stream.generate(Second::new).limit(durationSeconds).toArray(Second[]::new);
  }

  void recordError(long intendedNanos, String name) {
    if (intendedNanos >= 0) {
      errors.merge(name, 1L, Long::sum);
    }
  }

  void recordTransaction(
      String name,
      boolean isUpdate,
      long intendedNanos,
      long endNanos,
      int attemptCount,
      Ending ending) {
    boolean isCommitted = ending == Ending.CHANGED || ending == Ending.UNCHANGED;
    if (isCommitted && endNanos >= 0 && endNanos / NANOS_PER_SECOND < seconds.length) {
      seconds[(int) (endNanos / NANOS_PER_SECOND)].committed.increment();
    }
    if (ending == Ending.CHANGED) {
      recordCommitGap(endNanos);
    }
    if (intendedNanos < 0) {
      return;
    }
    Second second = seconds[(int) (intendedNanos / NANOS_PER_SECOND)];
    long micros = Math.min((endNanos - intendedNanos) / 1000, MAX_LATENCY_MICROS);
    (isUpdate ? second.updates : second.reads).recordValue(micros);
    (isUpdate ? updateLatencies : readLatencies)
        .computeIfAbsent(name, unused -> new AtomicHistogram(MAX_LATENCY_MICROS, 3))
        .recordValue(micros);
    (isUpdate ? recentUpdates : recentReads).recordValue(micros);
    attempts.add(attemptCount);
    if (!isCommitted) {
      second.failed.increment();
      failedCount.increment();
    }
    if (ending == Ending.CHANGED) {
      changed.increment();
    } else if (ending == Ending.UNKNOWN) {
      unknownOutcomes.increment();
    }
  }

  private void recordCommitGap(long commitNanos) {
    long previousNanos = lastCommitNanos.getAndAccumulate(commitNanos, Math::max);
    long gapNanos = commitNanos - previousNanos;
    long lastIndex = Math.min(commitNanos / NANOS_PER_SECOND, seconds.length - 1);
    for (int index = (int) (previousNanos / NANOS_PER_SECOND); index <= lastIndex; index++) {
      if (gapNanos > seconds[index].longestGapNanos.get()) {
        seconds[index].longestGapNanos.accumulateAndGet(gapNanos, Math::max);
      }
    }
  }

  /**
   * Describes a second that has just ended, with the latency of the transactions that ended in it.
   */
  String describeSecond(int index) {
    Second second = seconds[index];
    return String.format(
        Locale.ROOT,
        "%4d s: %,9d committed, read p99 %6.1f ms, update p99 %6.1f ms, %d failed so far",
        index + 1,
        second.committed.sum(),
        recentReads.getIntervalHistogram().getValueAtPercentile(99) / 1e3,
        recentUpdates.getIntervalHistogram().getValueAtPercentile(99) / 1e3,
        failedCount.sum());
  }

  /** Call it once, after all workers have stopped. */
  StepResult finish(double offeredPerSecond) {
    recordCommitGap(seconds.length * NANOS_PER_SECOND);
    var transactions = new TreeMap<String, Latency>();
    Latency reads = summarizeLatencies(readLatencies, transactions);
    Latency updates = summarizeLatencies(updateLatencies, transactions);
    var results = new ArrayList<SecondResult>();
    for (Second second : seconds) {
      results.add(
          new SecondResult(
              results.size() + 1,
              second.committed.sum(),
              second.failed.sum(),
              Latency.of(second.reads),
              Latency.of(second.updates),
              second.longestGapNanos.get() / 1e6));
    }
    return new StepResult(
        offeredPerSecond,
        changed.sum(),
        attempts.sum(),
        unknownOutcomes.sum(),
        reads,
        updates,
        transactions,
        new TreeMap<>(errors),
        results,
        null);
  }

  private static Latency summarizeLatencies(
      Map<String, Histogram> histograms, Map<String, Latency> summaries) {
    var total = new Histogram(MAX_LATENCY_MICROS, 3);
    histograms.forEach(
        (name, histogram) -> {
          total.add(histogram);
          summaries.put(name, Latency.of(histogram));
        });
    return Latency.of(total);
  }
}
