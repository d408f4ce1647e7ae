package io.lazyrep.bench.report;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Collects violations by kind, in bounded memory. Thread-safe. */
public final class AnomalyLog {
  private static final int MAX_EXAMPLES = 3;

  private final Map<String, Anomaly> anomalies = new TreeMap<>();

  public void add(String kind, String example) {
    add(new Anomaly(kind, 1, List.of(example)));
  }

  public synchronized void add(Anomaly anomaly) {
    anomalies.merge(
        anomaly.kind(),
        anomaly,
        (first, second) ->
            new Anomaly(
                first.kind(),
                first.count() + second.count(),
                Stream.concat(first.examples().stream(), second.examples().stream())
                    .limit(MAX_EXAMPLES)
                    .toList()));
  }

  public synchronized List<Anomaly> toList() {
    return List.copyOf(anomalies.values());
  }

  public synchronized long getTotalCount() {
    return anomalies.values().stream().mapToLong(Anomaly::count).sum();
  }
}
