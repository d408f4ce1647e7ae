package io.lazyrep.cli.node;

import io.lazyrep.cli.admin.Traffic;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Keeps samples of a dispatcher's meters, so that a status page that is opened during an incident
 * shows how it began. It belongs to one thread.
 */
final class TrafficRecorder {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private static final String PREFIX = "lazyrep.dispatcher.";
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(Traffic.INTERVAL_SECONDS);
  private static final long MINUTE_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The totals at one time. {@code latencyCounts} is as in {@link Traffic.Interval}. */
  private record Sample(
      long nanoTime,
      Map<String, Long> outcomes,
      Map<String, Long> conflicts,
      Map<String, Long> retriedConflicts,
      long startCount,
      double startDelaySeconds,
      Map<Long, Long> latencyCounts) {}

  private final MeterRegistry registry;
  private final NavigableMap<Long, Sample> samplesByTime = new TreeMap<>();

  TrafficRecorder(MeterRegistry registry, long nowNanos) {
    this.registry = registry;
    recordSample(nowNanos);
  }

  void recordSample(long nowNanos) {
    samplesByTime.put(nowNanos, readSample(nowNanos));
    samplesByTime
        .headMap(findSample(nowNanos - Traffic.MAX_INTERVALS * INTERVAL_NANOS).nanoTime())
        .clear();
  }

  Traffic summarize(long nowNanos) {
    Sample latest = readSample(nowNanos);
    List<Traffic.Interval> intervals = new ArrayList<>();
    long endNanos = nowNanos;
    do {
      // After a pause of this process, several intervals have the same two samples.
      Map.Entry<Long, Sample> end = samplesByTime.ceilingEntry(endNanos);
      endNanos -= INTERVAL_NANOS;
      intervals.add(subtractSamples(findSample(endNanos), end == null ? latest : end.getValue()));
    } while (intervals.size() < Traffic.MAX_INTERVALS && endNanos > samplesByTime.firstKey());

    Sample minuteAgo = findSample(nowNanos - MINUTE_NANOS);
    Map<String, Traffic.Conflicts> conflicts = new TreeMap<>();
    Stream.concat(latest.conflicts.keySet().stream(), latest.retriedConflicts.keySet().stream())
        .forEach(
            table ->
                conflicts.put(
                    table,
                    new Traffic.Conflicts(
                        latest.conflicts.getOrDefault(table, 0L),
                        countIncrease(minuteAgo.conflicts, latest.conflicts, table),
                        countIncrease(
                            minuteAgo.retriedConflicts, latest.retriedConflicts, table))));
    return new Traffic(intervals, conflicts);
  }

  /** Returns the last sample up to {@code nanoTime}, or else the first one. */
  private Sample findSample(long nanoTime) {
    return Objects.requireNonNullElse(
            samplesByTime.floorEntry(nanoTime), samplesByTime.firstEntry())
        .getValue();
  }

  private static Traffic.Interval subtractSamples(Sample start, Sample end) {
    double seconds = Math.max(1, end.nanoTime - start.nanoTime) / 1e9;
    ToDoubleFunction<String> rates =
        outcome -> countIncrease(start.outcomes, end.outcomes, outcome) / seconds;
    Map<Long, Long> latencyCounts = new TreeMap<>();
    for (long bound : end.latencyCounts.keySet()) {
      long count = countIncrease(start.latencyCounts, end.latencyCounts, bound);
      if (count > 0) {
        latencyCounts.put(bound, count);
      }
    }
    return new Traffic.Interval(
        new Traffic.Rates(
            rates.applyAsDouble("read") + rates.applyAsDouble("update"),
            rates.applyAsDouble("update"),
            rates.applyAsDouble("aborted"),
            rates.applyAsDouble("refused"),
            rates.applyAsDouble("unknown"),
            rates.applyAsDouble("failed")),
        end.startCount - start.startCount,
        end.startDelaySeconds - start.startDelaySeconds,
        latencyCounts);
  }

  private static <K> long countIncrease(Map<K, Long> earlier, Map<K, Long> later, K key) {
    return later.getOrDefault(key, 0L) - earlier.getOrDefault(key, 0L);
  }

  private Sample readSample(long nowNanos) {
    Timer startDelay = registry.find(PREFIX + "start_delay").timer();
    return new Sample(
        nowNanos,
        readCounters("transactions", "outcome"),
        readCounters("conflicts", "table"),
        readCounters("retried_conflicts", "table"),
        startDelay == null ? 0 : startDelay.count(),
        startDelay == null ? 0 : startDelay.totalTime(TimeUnit.SECONDS),
        readLatencyCounts());
  }

  private Map<String, Long> readCounters(String name, String tag) {
    Map<String, Long> counts = new HashMap<>();
    for (Counter counter : registry.find(PREFIX + name).counters()) {
      counts.put(Objects.requireNonNull(counter.getId().getTag(tag)), (long) counter.count());
    }
    return counts;
  }

  private Map<Long, Long> readLatencyCounts() {
    Map<Long, Long> counts = new HashMap<>();
    Timer latency = registry.find(PREFIX + "transaction_latency").timer();
    if (latency != null) {
      HistogramSnapshot snapshot = latency.takeSnapshot();
      long cumulativeCount = 0;
      for (CountAtBucket bucket : snapshot.histogramCounts()) {
        counts.put(
            Math.round(bucket.bucket(TimeUnit.MICROSECONDS)),
            (long) bucket.count() - cumulativeCount);
        cumulativeCount = (long) bucket.count();
      }
    }
    return counts;
  }
}
