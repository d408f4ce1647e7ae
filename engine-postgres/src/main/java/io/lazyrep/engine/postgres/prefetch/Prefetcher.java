package io.lazyrep.engine.postgres.prefetch;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import io.lazyrep.engine.postgres.prefetch.ProbePlanner.Task;
import io.lazyrep.replica.engine.EngineContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Reads the pages that queued writesets will change on several connections, while apply waits for
 * the disk. No result depends on it, so it counts its failures and otherwise ignores them. It
 * belongs to the event loop, during one run of the server. See journal/prefetching.md.
 */
public final class Prefetcher {
  /** A backend publishes its statistics at most this often. */
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  /** Fewer writesets than a full window are planned at most this often, to share queries. */
  private static final Duration PLAN_INTERVAL = Duration.ofMillis(2);

  private static final int MAX_WINDOW_WRITESETS = 128;
  private static final int MAX_WINDOW_BYTES = 128 << 10;

  /** Pages that are read further ahead could be evicted before their use. */
  private static final int MAX_LOOKAHEAD_VERSIONS = 8000;

  private final ReplicatedDatabase database;
  private final Scheduler scheduler;
  private final Consumer<Boolean> diskBoundListener;
  private final int maxConnectionCount;
  private final int thresholdMicros;
  private final PrefetchConnections connections;
  private final ReadWaitMonitor monitor;
  private final Cancellable sampleTimer;
  private final Counter prefetchedRows;
  private final Counter failures;

  /** A part of the agent's queue, which bounds its memory. */
  private final Deque<CommittedWriteset> writesets = new ArrayDeque<>();

  /** The rest of one window. */
  private final Deque<Task> tasks = new ArrayDeque<>();

  private ProbePlanner planner;
  private long nextPlanNanos;
  private long sampledVersion;
  private long drainedVersion;
  private boolean isDiskBound;
  private boolean isActive;
  private boolean isSampling;
  private boolean isPlanning;
  private boolean isDispatchScheduled;
  private boolean isClosed;

  /** {@code diskBoundListener} receives {@link #isDiskBound} about once a second. */
  public Prefetcher(
      EngineContext context,
      Connector connector,
      ReplicatedDatabase database,
      Consumer<Boolean> diskBoundListener) {
    this.diskBoundListener = diskBoundListener;
    ClusterConfig cluster = context.cluster();
    MeterRegistry metrics = context.metrics();
    this.database = database;
    scheduler = context.reactor();
    maxConnectionCount = cluster.get(PostgresSettings.PREFETCH_CONNECTIONS);
    connections = new PrefetchConnections(connector, cluster.get(PostgresSettings.FILLFACTOR));
    thresholdMicros = cluster.get(PostgresSettings.PREFETCH_THRESHOLD_US);
    monitor = new ReadWaitMonitor(thresholdMicros);
    planner = new ProbePlanner(database.getCatalog(), connections);
    prefetchedRows = metrics.counter("lazyrep.postgres.prefetched_rows");
    failures = metrics.counter("lazyrep.postgres.prefetch_failures");
    nextPlanNanos = scheduler.getNanoTime();
    sampledVersion = getAppliedVersion();
    updateActivity();
    sampleTimer = scheduler.scheduleRepeating(SAMPLE_INTERVAL, this::sampleReadWait);
  }

  /** Implements {@code Engine.prefetch}. */
  public void addWriteset(CommittedWriteset writeset) {
    if (maxConnectionCount > 0) {
      removeAppliedWritesets();
      writesets.add(writeset);
      scheduleDispatch();
    }
  }

  /**
   * Must complete before the schema change {@code version} is applied: under another schema, a
   * query's table name could mean a view that runs a client's code. The queries hold table locks
   * for as long, so this adds no delay to most schema changes.
   */
  public CompletableFuture<Void> drainQueries(long version) {
    drainedVersion = version - 1;
    return connections.getIdleFuture();
  }

  /** Whether the database has recently read many pages from disk. */
  public boolean isDiskBound() {
    return isDiskBound;
  }

  /** The connector closes the connections. */
  public void close() {
    sampleTimer.cancel();
    isClosed = true;
    updateActivity();
  }

  private void sampleReadWait() {
    removeAppliedWritesets();
    updateActivity();
    connections.trimConnections(isActive ? maxConnectionCount : 1);
    boolean isIdle = sampledVersion == getAppliedVersion() && writesets.isEmpty();
    if (isIdle || isSampling) {
      return;
    }
    sampledVersion = getAppliedVersion();
    isSampling = true;
    connections
        .query(ReadWaitMonitor.QUERY)
        .whenComplete(
            (result, failure) -> {
              isSampling = false;
              if (failure == null) {
                Row row = result.getOnlyRow();
                monitor.recordSample(
                    new ReadWaitMonitor.Sample(
                        scheduler.getNanoTime(),
                        row.getLong(0),
                        row.getLong(1),
                        ReadWaitMonitor.readDiskKilobytes()));
                updateActivity();
              }
            });
  }

  private void updateActivity() {
    isDiskBound = monitor.isWaitingForDisk(scheduler.getNanoTime());
    diskBoundListener.accept(isDiskBound);
    isActive = !isClosed && maxConnectionCount > 0 && (isDiskBound || thresholdMicros == 0);
    scheduleDispatch();
  }

  private void scheduleDispatch() {
    if (isActive && !isDispatchScheduled && !(writesets.isEmpty() && tasks.isEmpty())) {
      isDispatchScheduled = true;
      scheduler.schedule(
          Duration.ofNanos(Math.max(0, nextPlanNanos - scheduler.getNanoTime())),
          () -> {
            isDispatchScheduled = false;
            nextPlanNanos = scheduler.getNanoTime() + PLAN_INTERVAL.toNanos();
            dispatchTasks(1);
          });
    }
  }

  /** Plans a window only if {@code minWritesetCount} writesets are waiting. */
  private void dispatchTasks(int minWritesetCount) {
    removeAppliedWritesets();
    while (isActive && !isPlanning && connections.hasCapacity(maxConnectionCount)) {
      Task task = tasks.poll();
      if (task != null) {
        if (task.lastVersion() > getAppliedVersion()) {
          runTask(task);
        }
      } else if (writesets.size() >= minWritesetCount && isPlannable(writesets.element())) {
        planWindow(takeWindow());
      } else {
        break;
      }
    }
    scheduleDispatch();
  }

  /** The writesets after a schema change need its catalog, so they wait until it is applied. */
  private boolean isPlannable(CommittedWriteset writeset) {
    return !writeset.changesSchema()
        && writeset.version() <= getAppliedVersion() + MAX_LOOKAHEAD_VERSIONS;
  }

  private List<CommittedWriteset> takeWindow() {
    List<CommittedWriteset> window = new ArrayList<>();
    int byteCount = 0;
    while (window.size() < MAX_WINDOW_WRITESETS
        && byteCount < MAX_WINDOW_BYTES
        && !writesets.isEmpty()
        && isPlannable(writesets.element())) {
      CommittedWriteset writeset = writesets.remove();
      // Decoding a larger one would stall the event loop.
      if (writeset.changes().length <= Changes.MAX_INLINE_BYTES) {
        window.add(writeset);
        byteCount += writeset.changes().length;
      }
    }
    return window;
  }

  private void planWindow(List<CommittedWriteset> window) {
    if (planner.getCatalog() != database.getCatalog()) {
      planner = new ProbePlanner(database.getCatalog(), connections);
    }
    isPlanning = true;
    CompletableFuture.completedFuture(window)
        .thenCompose(planner::planTasks)
        .whenComplete(
            (planned, failure) -> {
              isPlanning = false;
              if (failure == null) {
                tasks.addAll(planned);
                scheduleDispatch();
              } else {
                failures.increment();
              }
            });
  }

  private void runTask(Task task) {
    CompletableFuture.completedFuture(task.images())
        .thenApply(task.probe()::encodeParameters)
        .thenCompose(parameters -> connections.query(task.probe().sql(), parameters))
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                prefetchedRows.increment(task.images().size());
                dispatchTasks(MAX_WINDOW_WRITESETS);
              } else {
                failures.increment();
              }
            });
  }

  private void removeAppliedWritesets() {
    long appliedVersion = getAppliedVersion();
    while (!writesets.isEmpty() && writesets.element().version() <= appliedVersion) {
      writesets.remove();
    }
  }

  /** No query starts for a writeset up to this version. */
  private long getAppliedVersion() {
    return Math.max(drainedVersion, database.getPosition().version());
  }
}
