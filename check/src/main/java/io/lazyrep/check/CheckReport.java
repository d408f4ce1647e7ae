package io.lazyrep.check;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.bench.report.ReportFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The result of a history check.
 *
 * @param outcomes transactions by the outcome that the client saw, and resolved unknown outcomes
 * @param errors failed transactions by SQLSTATE
 * @param checks how often each check ran
 */
public record CheckReport(
    Map<String, Long> outcomes,
    long committedWrites,
    Map<String, Long> errors,
    double longestCommitGapMs,
    Map<String, Long> checks,
    List<Anomaly> anomalies) {
  @JsonProperty
  public boolean passed() {
    return anomalies.isEmpty();
  }

  /** Returns the report for a terminal. */
  public String format() {
    return String.format(
        Locale.ROOT,
        "Transactions: %s%nCommitted writes: %d%nErrors: %s%nLongest commit gap: %.1f ms%nChecks run, by the anomaly that they look for: %s%n%s",
        outcomes,
        committedWrites,
        errors,
        longestCommitGapMs,
        checks,
        ReportFormatter.formatAnomalies(anomalies));
  }
}
