package io.lazyrep.bench.workload;

import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.bench.report.AnomalyLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Counts the checks that ran and collects their violations. Thread-safe. */
public final class Checks {
  private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();
  private final AnomalyLog anomalies = new AnomalyLog();

  /** Records one run of the check for the anomaly {@code kind}. */
  public void verify(String kind, boolean holds, Supplier<String> description) {
    counts.computeIfAbsent(kind, unused -> new LongAdder()).increment();
    if (!holds) {
      anomalies.add(kind, description.get());
    }
  }

  /** Records the findings of a check that examined {@code itemCount} items at once. */
  public void addResults(String name, long itemCount, List<Anomaly> found) {
    counts.computeIfAbsent(name, unused -> new LongAdder()).add(itemCount);
    found.forEach(anomalies::add);
  }

  public Map<String, Long> getCounts() {
    var result = new TreeMap<String, Long>();
    counts.forEach((kind, count) -> result.put(kind, count.sum()));
    return result;
  }

  public List<Anomaly> getAnomalies() {
    return anomalies.toList();
  }
}
