package io.lazyrep.bench.driver;

import io.lazyrep.bench.BenchListener;
import io.lazyrep.bench.BenchSettings;
import io.lazyrep.bench.client.Parallel;
import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.client.SessionPool;
import io.lazyrep.bench.report.StepResult;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs steps of a workload on a fixed set of connections, which stay open between steps. */
public final class LoadDriver {
  private static final int CONNECT_THREAD_COUNT = 16;
  private static final double UPDATE_WORKER_SHARE = 0.5;

  private final SessionPool pool;
  private final Workload workload;
  private final BenchSettings settings;
  private final BenchListener listener;
  private final List<Worker> workers = new ArrayList<>();
  private final List<Session> idleSessions = new ArrayList<>();

  /** The connections of one thread. Without read addresses, both rotations hold the same ones. */
  private record Worker(Rotation reads, Rotation updates) {}

  /** Sessions that are used in turn. */
  private static final class Rotation implements Supplier<Session> {
    final List<Session> sessions = new ArrayList<>();
    private int index;

    @Override
    public Session get() {
      index = (index + 1) % sessions.size();
      return sessions.get(index);
    }
  }

  public LoadDriver(
      SessionPool pool, Workload workload, BenchSettings settings, BenchListener listener) {
    this.pool = pool;
    this.workload = workload;
    this.settings = settings;
    this.listener = listener;
    for (int index = 0; index < settings.connections + settings.activeConnections; index++) {
      if (index < settings.connections) {
        workers.add(new Worker(new Rotation(), new Rotation()));
      }
      Worker worker = workers.get(index % settings.connections);
      Session session = pool.createSession();
      worker.updates().sessions.add(session);
      worker.reads().sessions.add(pool.createReadSession(session));
    }
    for (int index = 0; index < settings.idleConnections; index++) {
      idleSessions.add(pool.createSession());
    }
  }

  /** Runs the warm-up and then {@code durationSeconds} of measurement. */
  public StepResult runStep(LoadProfile profile, int durationSeconds, Duration timeout)
      throws SQLException, InterruptedException {
    return runStep(profile, settings.warmupSeconds, durationSeconds, timeout, listener);
  }

  /**
   * Runs the warm-up, has no connection for the idle time, and then measures from the first
   * arrival.
   */
  public StepResult runStepAfterIdleTime(LoadProfile profile, int durationSeconds, Duration timeout)
      throws SQLException, InterruptedException {
    if (settings.warmupSeconds > 0) {
      runStep(profile, 0, settings.warmupSeconds, timeout, line -> {});
    }
    pool.disconnectSessions();
    listener.onProgress("idle for " + settings.idleSeconds + " s");
    TimeUnit.SECONDS.sleep(settings.idleSeconds);
    openConnections(profile, countUpdateWorkers());
    listener.onProgress("the traffic starts");
    return runStep(profile, 0, durationSeconds, timeout, listener);
  }

  private StepResult runStep(
      LoadProfile profile,
      int warmupSeconds,
      int durationSeconds,
      Duration timeout,
      BenchListener stepListener)
      throws SQLException, InterruptedException {
    int updateWorkerCount = countUpdateWorkers();
    openConnections(profile, updateWorkerCount);
    var recorder = new StepRecorder(durationSeconds);
    long warmupNanos = TimeUnit.SECONDS.toNanos(warmupSeconds);
    var step =
        new Step(
            workload,
            recorder,
            stepListener,
            System.nanoTime() + computeStartDelay().toNanos() + warmupNanos,
            Duration.ofSeconds(durationSeconds),
            timeout);
    var threads = new ArrayList<Parallel.Task>();
    threads.add(unused -> step.reportProgress());
    double offeredPerSecond = 0;
    if (profile instanceof LoadProfile.OpenLoop open) {
      offeredPerSecond =
          open.readRate()
              + IntStream.range(0, durationSeconds)
                  .mapToDouble(open.updateRate())
                  .average()
                  .orElse(0);
      long endNanos = TimeUnit.SECONDS.toNanos(durationSeconds);
      var updates =
          new ArrivalQueue(new ArrivalSchedule(open.updateRate(), -warmupNanos), step, endNanos);
      threads.add(unused -> updates.runPacer());
      for (Worker worker : workers.subList(0, updateWorkerCount)) {
        threads.add(unused -> step.runOpenLoop(worker.updates(), true, updates));
      }
      if (open.readRate() > 0) {
        var reads =
            new ArrivalQueue(
                new ArrivalSchedule(second -> open.readRate(), -warmupNanos), step, endNanos);
        threads.add(unused -> reads.runPacer());
        for (Worker worker : workers.subList(updateWorkerCount, workers.size())) {
          threads.add(unused -> step.runOpenLoop(worker.reads(), false, reads));
        }
      }
    } else if (profile instanceof LoadProfile.ClosedLoop closed) {
      for (Worker worker : workers) {
        threads.add(
            unused -> step.runClosedLoop(worker.reads(), worker.updates(), closed.updateShare()));
      }
    }
    Parallel.runThreads(
        threads.size(),
        index -> {
          step.sleepUntil(-warmupNanos);
          threads.get(index).run(index);
        });
    return recorder.finish(offeredPerSecond);
  }

  /** Returns how many workers of an open loop run updates. The others run only reads. */
  private int countUpdateWorkers() {
    if (workload.getUpdateShare() == 1) {
      return workers.size();
    }
    if (settings.updateConnections > 0) {
      return settings.updateConnections;
    }
    double share = Math.min(UPDATE_WORKER_SHARE, 5 * workload.getUpdateShare());
    return Math.max(1, (int) (workers.size() * share));
  }

  private Duration computeStartDelay() {
    if (settings.startAt == null) {
      return Duration.ZERO;
    }
    Duration delay = Duration.between(Instant.now(), settings.startAt);
    if (delay.isNegative()) {
      throw new IllegalArgumentException(
          "--start-at " + settings.startAt + " passed before the connections were open");
    }
    return delay;
  }

  private void openConnections(LoadProfile profile, int updateWorkerCount)
      throws SQLException, InterruptedException {
    boolean isClosedLoop = profile instanceof LoadProfile.ClosedLoop;
    var required = new LinkedHashSet<>(idleSessions);
    for (int index = 0; index < workers.size(); index++) {
      if (isClosedLoop || index < updateWorkerCount) {
        required.addAll(workers.get(index).updates().sessions);
      }
      if (isClosedLoop || index >= updateWorkerCount) {
        required.addAll(workers.get(index).reads().sessions);
      }
    }
    List<Session> sessions = List.copyOf(required);
    Parallel.runThreads(
        CONNECT_THREAD_COUNT,
        threadIndex -> {
          for (int index = threadIndex; index < sessions.size(); index += CONNECT_THREAD_COUNT) {
            sessions.get(index).connect();
          }
        });
  }
}
