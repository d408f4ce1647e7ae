package io.lazyrep.system.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.BenchListener;
import io.lazyrep.check.CheckReport;
import io.lazyrep.check.CheckSettings;
import io.lazyrep.check.HistoryCheck;
import java.util.concurrent.CompletableFuture;

/** Runs the history checker for as long as a test injects faults. */
public final class FaultHistory {
  /** Injects faults and removes them. */
  @FunctionalInterface
  public interface Faults {
    void inject() throws Exception;
  }

  private FaultHistory() {}

  /**
   * Runs {@code faults} under load, and then requires commits, a valid history and equal replicas.
   */
  public static void checkHistory(TestCluster cluster, Faults faults) throws Exception {
    CheckReport report = recordHistory(cluster, new CheckSettings(), faults);
    assertThat(report.passed()).as(report::format).isTrue();
    cluster.assertReplicasIdentical();
  }

  /** Overwrites the duration, the client count and the rate of {@code settings}. */
  public static CheckReport recordHistory(
      TestCluster cluster, CheckSettings settings, Faults faults) throws Exception {
    settings.clientCount = 8;
    settings.maxRate = 500;
    return recordHistoryAtRate(cluster, settings, faults);
  }

  /** Overwrites only the duration of {@code settings}. */
  public static CheckReport recordHistoryAtRate(
      TestCluster cluster, CheckSettings settings, Faults faults) throws Exception {
    settings.durationSeconds = 500;
    CompletableFuture<Void> loadStart = new CompletableFuture<>();
    CompletableFuture<Void> faultsEnd = loadStart.thenRunAsync(() -> injectFaults(cluster, faults));
    BenchListener listener = BenchListener.runAtStart(() -> loadStart.complete(null));
    try {
      return HistoryCheck.run(cluster.getTarget(), settings, listener, faultsEnd::isDone);
    } finally {
      if (loadStart.isDone()) {
        faultsEnd.join();
      }
    }
  }

  private static void injectFaults(TestCluster cluster, Faults faults) {
    cluster.waitForCommits(50);
    try {
      faults.inject();
    } catch (Exception exception) {
      throw new AssertionError(cluster.describeLogs(), exception);
    }
    cluster.waitUntilUp();
    cluster.waitForCommits(50);
  }
}
