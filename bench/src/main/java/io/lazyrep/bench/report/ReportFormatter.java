package io.lazyrep.bench.report;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Locale;

/** Formats reports for a terminal. */
public final class ReportFormatter {
  private ReportFormatter() {}

  public static String format(BenchReport report) {
    var text = new StringWriter();
    var out = new PrintWriter(text);
    out.printf(
        "%s, scale %d, %d connections%n", report.variant(), report.scale(), report.connections());
    if (report.steps().size() > 1) {
      report.steps().forEach(step -> out.println("  " + summarizeStep(step, report.limitMs())));
    }
    if (!report.steps().isEmpty()) {
      printStep(out, report, report.steps().get(report.reportedStep()));
    }
    if (report.goodput() != null) {
      out.printf(
          Locale.ROOT,
          "Goodput: %,.0f transactions/s at p99 <= %.0f ms%n",
          report.goodput(),
          report.limitMs());
    }
    out.println("Checks run, by the anomaly that they look for: " + report.checks());
    report.invalidReasons().forEach(reason -> out.println("INVALID: " + reason));
    return text + formatAnomalies(report.anomalies());
  }

  public static String formatAnomalies(List<Anomaly> anomalies) {
    var text =
        new StringBuilder(
            "Anomalies: " + anomalies.stream().mapToLong(Anomaly::count).sum() + "\n");
    for (Anomaly anomaly : anomalies) {
      text.append("  ").append(anomaly.kind()).append(": ").append(anomaly.count()).append('\n');
      anomaly.examples().forEach(example -> text.append("    ").append(example).append('\n'));
    }
    return text.toString();
  }

  /** Returns one line with the step's load, throughput and verdict. */
  public static String summarizeStep(StepResult step, double limitMs) {
    return String.format(
        Locale.ROOT,
        "%s: %,.0f committed/s, read p99 %.1f ms, update p99 %.1f ms, %.3f%% failed, %s%s the limit",
        step.offeredPerSecond() == 0
            ? "closed loop"
            : String.format(Locale.ROOT, "offered %,.0f/s", step.offeredPerSecond()),
        step.committedPerSecond(),
        step.reads().p99Ms(),
        step.updates().p99Ms(),
        100 * step.failedShare(),
        step.replicaLagVersions() == null
            ? ""
            : String.format(Locale.ROOT, "replica lag %,d versions, ", step.replicaLagVersions()),
        step.meetsLimit(limitMs) ? "within" : "over");
  }

  private static void printStep(PrintWriter out, BenchReport report, StepResult step) {
    out.printf(
        "%n%-16s %12s %9s %9s %9s %9s%n", "latency (ms)", "count", "p50", "p99", "p99.9", "max");
    printLatency(out, "reads", step.reads());
    printLatency(out, "updates", step.updates());
    step.transactions().forEach((name, latency) -> printLatency(out, "  " + name, latency));
    if (!step.seconds().stream()
        .allMatch(second -> second.meetsLimit(report.limitMs()) && second.failed() == 0)) {
      out.printf(
          "%n%6s %10s %8s %12s %14s %14s%n",
          "second", "committed", "failed", "read p99 ms", "update p99 ms", "commit gap ms");
      for (SecondResult second : step.seconds()) {
        out.printf(
            Locale.ROOT,
            "%6d %,10d %,8d %12.1f %14.1f %14.1f%n",
            second.second(),
            second.committed(),
            second.failed(),
            second.reads().p99Ms(),
            second.updates().p99Ms(),
            second.longestCommitGapMs());
      }
    }
    out.printf("%nResult: %s%n", summarizeStep(step, report.limitMs()));
    out.printf(
        Locale.ROOT,
        "Changed a row: %.1f%% of transactions, %,.0f/s%n",
        100 * step.changedShare(),
        step.changedPerSecond());
    if (step.reads().count() == 0) {
      out.printf(Locale.ROOT, "Attempts per change: %.2f%n", step.attemptsPerChange());
    }
    out.printf(Locale.ROOT, "Longest commit gap: %.1f ms%n", step.longestCommitGapMs());
    out.printf(
        "Failed: %d, of which %d with an unknown outcome. Errors, retried ones included: %s%n",
        step.failed(), step.unknownOutcomes(), step.errors());
    if (report.variant().equals("burst")) {
      out.println(
          "Recovery after the overload: "
              + (report.recoverySeconds() == null
                  ? "not within the run"
                  : report.recoverySeconds() + " s"));
    }
  }

  private static void printLatency(PrintWriter out, String name, Latency latency) {
    if (latency.count() > 0) {
      out.printf(
          Locale.ROOT,
          "%-16s %,12d %9.2f %9.2f %9.2f %9.2f%n",
          name,
          latency.count(),
          latency.p50Ms(),
          latency.p99Ms(),
          latency.p999Ms(),
          latency.maxMs());
    }
  }
}
