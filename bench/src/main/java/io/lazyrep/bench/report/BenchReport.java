package io.lazyrep.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a benchmark.
 *
 * @param steps every step in order; only a goodput search or a sweep has several
 * @param reportedStep index in {@code steps} of the step that the figures come from
 * @param goodput result of a goodput search, 0 if no rate met the limit or there was an anomaly;
 *     null without a search
 * @param recoverySeconds for {@code burst}: seconds from the end of the overload until latency
 *     stays within the limit; null if it never does
 * @param checks how often each check ran
 * @param invalidReasons why the figures don't count, even without an anomaly
 */
public record BenchReport(
    String variant,
    int scale,
    int connections,
    double limitMs,
    List<StepResult> steps,
    int reportedStep,
    @Nullable Double goodput,
    @Nullable Integer recoverySeconds,
    Map<String, Long> checks,
    List<Anomaly> anomalies,
    List<String> invalidReasons) {
  @JsonProperty
  public boolean passed() {
    return anomalies.isEmpty() && invalidReasons.isEmpty();
  }

  /** Combines the reports of two driver processes that ran one step at the same time. */
  public BenchReport merge(BenchReport other) {
    if (!variant.equals(other.variant) || steps.size() != 1 || other.steps.size() != 1) {
      throw new IllegalArgumentException(
          "only single-step reports of one variant can be merged, but got %s with %d steps and %s with %d"
              .formatted(variant, steps.size(), other.variant, other.steps.size()));
    }
    var allChecks = new TreeMap<>(checks);
    other.checks.forEach((name, count) -> allChecks.merge(name, count, Long::sum));
    var allAnomalies = new AnomalyLog();
    Stream.concat(anomalies.stream(), other.anomalies.stream()).forEach(allAnomalies::add);
    Integer slowestRecovery = null;
    if (recoverySeconds != null && other.recoverySeconds != null) {
      slowestRecovery = Math.max(recoverySeconds, other.recoverySeconds);
    }
    return new BenchReport(
        variant,
        scale,
        connections + other.connections,
        limitMs,
        List.of(steps.get(0).merge(other.steps.get(0))),
        0,
        null,
        slowestRecovery,
        allChecks,
        allAnomalies.toList(),
        Stream.concat(invalidReasons.stream(), other.invalidReasons.stream()).toList());
  }
}
