package io.lazyrep.bench;

import io.lazyrep.bench.client.ReplicaLag;
import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.client.SessionPool;
import io.lazyrep.bench.client.Target;
import io.lazyrep.bench.driver.Burst;
import io.lazyrep.bench.driver.GoodputSearch;
import io.lazyrep.bench.driver.LoadDriver;
import io.lazyrep.bench.driver.LoadProfile;
import io.lazyrep.bench.driver.Workload;
import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.bench.report.BenchReport;
import io.lazyrep.bench.report.ReportFormatter;
import io.lazyrep.bench.report.StepResult;
import io.lazyrep.bench.workload.BestAvailableWorkload;
import io.lazyrep.bench.workload.Checks;
import io.lazyrep.bench.workload.CounterWorkload;
import io.lazyrep.bench.workload.DataLoader;
import io.lazyrep.bench.workload.HoldIds;
import io.lazyrep.bench.workload.OnSaleWorkload;
import io.lazyrep.bench.workload.ReplicaComparison;
import io.lazyrep.bench.workload.TransfersWorkload;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Loads, runs and checks one benchmark against any PostgreSQL-protocol addresses. */
public final class Benchmark {
  /** The fraction of the update share that must change a row: 18% of the standard mix. */
  private static final double MIN_CHANGED_FRACTION = 0.9;

  /** Sampling noise that the limit on changed rows tolerates, in standard deviations. */
  private static final double NOISE_TOLERANCE = 4;

  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration LAG_POLL_INTERVAL = Duration.ofMillis(500);

  private final Target target;
  private final BenchSettings settings;
  private final BenchListener listener;
  private final SessionPool pool;
  private final Session session;
  private final Checks checks = new Checks();
  private final List<StepResult> steps = new ArrayList<>();
  private final List<String> invalidReasons = new ArrayList<>();
  private int reportedStep;
  private @Nullable Double goodput;
  private @Nullable Integer recoverySeconds;

  private Benchmark(
      Target target, BenchSettings settings, BenchListener listener, SessionPool pool) {
    this.target = target;
    this.settings = settings;
    this.listener = listener;
    this.pool = pool;
    session = pool.createSession();
  }

  /**
   * Runs the benchmark on the calling thread. Errors under load are counted in the report.
   *
   * @throws SQLException if connecting, loading or the final checks fail
   */
  public static BenchReport run(Target target, BenchSettings settings, BenchListener listener)
      throws SQLException, IOException, InterruptedException {
    settings.validate();
    try (var pool = new SessionPool(target)) {
      return new Benchmark(target, settings, listener, pool).execute();
    }
  }

  private BenchReport execute() throws SQLException, IOException, InterruptedException {
    session.connect();
    int scale = settings.scale;
    if (settings.variant.usesMix() || settings.variant == Variant.BEST_AVAILABLE) {
      if (!settings.skipLoad) {
        DataLoader.load(pool, session, scale, settings.loadConnections, listener);
      }
      scale = DataLoader.readScale(session);
    }
    if (!settings.loadOnly) {
      Workload workload = createWorkload(scale);
      runSteps(workload);
      checkValidity(workload);
      listener.onProgress("checking the final state");
      workload.verifyFinalState(session);
      // While other drivers write, the standbys have no common state to compare.
      if (settings.variant.usesMix() && settings.driverIndex == 0) {
        ReplicaComparison.compareStandbys(target, pool, session, checks);
      }
      ReplicaComparison.compareReplicas(target, checks);
    }
    List<Anomaly> anomalies = checks.getAnomalies();
    if (goodput != null && !anomalies.isEmpty()) {
      goodput = 0.0;
    }
    return new BenchReport(
        settings.variant.toString(),
        scale,
        settings.connections,
        settings.limitMs,
        steps,
        reportedStep,
        goodput,
        recoverySeconds,
        checks.getCounts(),
        anomalies,
        invalidReasons);
  }

  private Workload createWorkload(int scale) throws SQLException {
    var holdIds = new HoldIds(settings.driverIndex, Instant.now());
    return switch (settings.variant) {
      case ON_SALE, BURST ->
          new OnSaleWorkload(scale, 0.2, settings.openHoldCount, holdIds, checks);
      case BROWSE -> new OnSaleWorkload(scale, 0.02, settings.openHoldCount, holdIds, checks);
      case BEST_AVAILABLE -> new BestAvailableWorkload(scale, holdIds, checks);
      case COUNTER -> CounterWorkload.create(session, settings.capacity, checks);
      case TRANSFERS -> TransfersWorkload.create(session, settings.accountCount, checks);
    };
  }

  private void runSteps(Workload workload) throws SQLException, InterruptedException {
    var driver = new LoadDriver(pool, workload, settings, listener);
    double updateShare = workload.getUpdateShare();
    if (settings.variant == Variant.BURST) {
      runBurst(driver);
    } else if (settings.rate > 0) {
      runStep(
          driver,
          LoadProfile.OpenLoop.createSteady(settings.rate, updateShare),
          settings.durationSeconds);
    } else {
      StepResult peak =
          runStep(driver, new LoadProfile.ClosedLoop(updateShare), settings.durationSeconds);
      if (settings.searchGoodput) {
        searchGoodput(driver, updateShare, peak.committedPerSecond());
      }
    }
    for (double rate : settings.sweepRates) {
      runStep(
          driver, LoadProfile.OpenLoop.createSteady(rate, updateShare), settings.durationSeconds);
    }
  }

  private void searchGoodput(LoadDriver driver, double updateShare, double peakRate)
      throws SQLException, InterruptedException {
    goodput = 0.0;
    var search = new GoodputSearch(peakRate);
    while (!search.isFinished() && checks.getAnomalies().isEmpty()) {
      StepResult step =
          runStep(
              driver,
              LoadProfile.OpenLoop.createSteady(search.getRate(), updateShare),
              settings.durationSeconds);
      boolean passed = step.meetsLimit(settings.limitMs);
      if (passed) {
        goodput = step.committedPerSecond();
        reportedStep = steps.size() - 1;
      }
      search.recordResult(passed);
    }
  }

  private void runBurst(LoadDriver driver) throws SQLException, InterruptedException {
    double overloadRate = settings.overloadRate;
    if (overloadRate == 0) {
      listener.onProgress("measuring the highest rate of updates");
      overloadRate =
          Math.max(
              1,
              2
                  * driver
                      .runStep(
                          new LoadProfile.ClosedLoop(1),
                          settings.durationSeconds,
                          settings.getTimeout())
                      .committedPerSecond());
    }
    listener.onProgress(
        String.format(Locale.ROOT, "the overload offers %,.0f updates/s", overloadRate));
    StepResult step =
        runStep(driver, Burst.createProfile(settings.rate, overloadRate), Burst.DURATION_SECONDS);
    recoverySeconds = Burst.computeRecoverySeconds(step.seconds(), settings.limitMs);
  }

  private StepResult runStep(LoadDriver driver, LoadProfile profile, int durationSeconds)
      throws SQLException, InterruptedException {
    if (!steps.isEmpty() && steps.get(steps.size() - 1).hasLaggingReplica()) {
      waitForReplicas();
    }
    listener.onProgress(
        "step "
            + (steps.size() + 1)
            + ": "
            + settings.warmupSeconds
            + " s of warm-up, then "
            + durationSeconds
            + " s");
    StepResult step =
        settings.idleSeconds > 0
            ? driver.runStepAfterIdleTime(profile, durationSeconds, settings.getTimeout())
            : driver.runStep(profile, durationSeconds, settings.getTimeout());
    if (settings.hasSeveralSteps()) {
      step = step.withReplicaLag(ReplicaLag.fetchVersionCount(session));
    }
    steps.add(step);
    listener.onProgress(ReportFormatter.summarizeStep(step, settings.limitMs));
    return step;
  }

  /** Keeps the lag of an overload from failing the next step. After the timeout it does fail it. */
  private void waitForReplicas() throws SQLException, InterruptedException {
    listener.onProgress("waiting for the replicas to catch up");
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < CATCH_UP_TIMEOUT.toNanos()) {
      Long versionCount = ReplicaLag.fetchVersionCount(session);
      if (versionCount == null || versionCount <= StepResult.MAX_REPLICA_LAG_VERSIONS / 2) {
        return;
      }
      Thread.sleep(LAG_POLL_INTERVAL.toMillis());
    }
  }

  private void checkValidity(Workload workload) {
    StepResult step = steps.get(reportedStep);
    double updateShare = workload.getUpdateShare();
    double noise =
        Math.sqrt(
            updateShare
                * (1 - updateShare)
                / Math.max(1, step.reads().count() + step.updates().count()));
    double minimumShare =
        Math.min(MIN_CHANGED_FRACTION * updateShare, updateShare - NOISE_TOLERANCE * noise);
    if (workload.isExhausted()) {
      invalidReasons.add("every event sold out before the end: raise --scale or lower --duration");
    } else if (step.changed() == 0) {
      invalidReasons.add("no transaction changed a row");
    } else if (updateShare < 1
        && settings.variant != Variant.BURST
        && step.changedShare() < minimumShare) {
      invalidReasons.add(
          String.format(
              Locale.ROOT,
              "%.1f%% of transactions changed a row, and the minimum is %.1f%%",
              100 * step.changedShare(),
              100 * minimumShare));
    }
  }
}
