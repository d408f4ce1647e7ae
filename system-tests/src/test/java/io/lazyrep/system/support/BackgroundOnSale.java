package io.lazyrep.system.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.BenchListener;
import io.lazyrep.bench.BenchSettings;
import io.lazyrep.bench.Benchmark;
import io.lazyrep.bench.client.Target;
import io.lazyrep.bench.report.BenchReport;
import io.lazyrep.bench.report.ReportFormatter;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;

/** A checked on-sale that runs while the test injects faults. */
public final class BackgroundOnSale {
  private final CompletableFuture<Void> measurementStart = new CompletableFuture<>();
  private final CompletableFuture<BenchReport> report = new CompletableFuture<>();

  private BackgroundOnSale() {}

  /** Returns once the data is loaded and the measured load runs. */
  public static BackgroundOnSale start(TestCluster cluster, int durationSeconds) {
    return start(cluster, createSettings(durationSeconds));
  }

  public static BenchSettings createSettings(int durationSeconds) {
    BenchSettings settings = new BenchSettings();
    settings.scale = 1;
    settings.connections = 8;
    settings.warmupSeconds = 1;
    settings.rate = 400;
    settings.durationSeconds = durationSeconds;
    return settings;
  }

  public static BackgroundOnSale start(TestCluster cluster, BenchSettings settings) {
    BackgroundOnSale load = new BackgroundOnSale();
    new Thread(() -> load.run(cluster.getTarget(), settings), "on-sale").start();
    CompletableFuture.anyOf(load.measurementStart, load.report).join();
    return load;
  }

  public boolean isRunning() {
    return !report.isDone();
  }

  public BenchReport waitForReport() {
    return report.join();
  }

  /** Waits for the end, and asserts that every check of the workload passed. */
  public BenchReport assertPassed() {
    BenchReport result = waitForReport();
    assertThat(result.passed()).as(ReportFormatter.format(result)).isTrue();
    return result;
  }

  private void run(Target target, BenchSettings settings) {
    BenchListener listener = BenchListener.runAtStart(() -> measurementStart.complete(null));
    try {
      report.complete(Benchmark.run(target, settings, listener));
    } catch (SQLException | IOException | InterruptedException | RuntimeException exception) {
      report.completeExceptionally(exception);
    }
  }
}
