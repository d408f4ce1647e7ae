package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a large batch as a parallel batch: several connections, the workers, each write a part of
 * its rows, and commit once all have succeeded. One parallel batch runs at a time. See
 * journal/parallel-apply.md.
 */
final class ParallelApplier {
  private static final Logger LOG = LoggerFactory.getLogger(ParallelApplier.class);

  /** All statements of a parallel batch are in memory at once. */
  static final int MAX_BATCH_BYTES = 16 << 20;

  /** Planning more writesets than this would delay the transactions on the event loop. */
  private static final int MAX_INLINE_WRITESETS = 200;

  /**
   * PostgreSQL cannot see a wait between workers as a deadlock. {@link WorkerFunction} prevents
   * such waits, and this timeout ends one that it has not foreseen.
   */
  private static final String LOCK_TIMEOUT = "1s";

  private record PendingPlan(
      RowPlanner planner,
      long firstVersion,
      int writesetCount,
      CompletableFuture<Optional<ParallelBatchPlan>> plan) {}

  private final Connector connector;
  private final PositionWriter positions;
  private final SnapshotGate gate;
  private final Map<String, String> workerSettings;
  private final WorkerPolicy policy;
  private final DistributionSummary workerCounts;
  private final Counter fallbackCounter;
  private final List<BackendConnection> workers = new ArrayList<>();
  private final Deque<PendingPlan> pendingPlans = new ArrayDeque<>();

  ParallelApplier(
      Connector connector, PositionWriter positions, ClusterConfig cluster, MeterRegistry metrics) {
    this.connector = connector;
    this.positions = positions;
    int maxWorkerCount = PostgresSettings.getMaxApplyWorkers(cluster);
    gate = new SnapshotGate(connector.getEventLoop(), maxWorkerCount > 1, metrics);
    workerSettings =
        SessionSettings.createApplierSettings(cluster.get(PostgresSettings.FILLFACTOR));
    workerSettings.put("lock_timeout", LOCK_TIMEOUT);
    policy = new WorkerPolicy(maxWorkerCount, cluster.get(PostgresSettings.WRITESETS_PER_LANE));
    workerCounts =
        DistributionSummary.builder("lazyrep.postgres.apply_lanes")
            .serviceLevelObjectives(1, 2, 4, 6, 8)
            .register(metrics);
    fallbackCounter = metrics.counter("lazyrep.postgres.apply_epochs_rolled_back");
  }

  SnapshotGate getGate() {
    return gate;
  }

  /** The backends of the workers that have not answered. */
  List<Integer> listBusyProcessIds() {
    return workers.stream()
        .filter(worker -> !worker.isIdle())
        .map(BackendConnection::getProcessId)
        .toList();
  }

  void discardRowStatements() {
    workers.forEach(BackendConnection::clearStatementCache);
  }

  /** Starts planning {@code batch}, which {@link #apply} will probably get next. */
  void planAhead(RowPlanner planner, List<CommittedWriteset> batch) {
    int workerCount = chooseWorkerCount(batch);
    if (workerCount > 1) {
      pendingPlans.add(
          new PendingPlan(
              planner, batch.get(0).version(), batch.size(), plan(planner, batch, workerCount)));
    }
  }

  /**
   * Applies {@code batch} as a parallel batch, or else with {@code serialApply}. The caller then
   * advances its position and opens the gate.
   */
  CompletableFuture<Void> apply(
      RowPlanner planner,
      LogPosition base,
      List<CommittedWriteset> batch,
      Supplier<CompletableFuture<Void>> serialApply) {
    long startNanos = System.nanoTime();
    LogPosition end = batch.get(batch.size() - 1).getPosition();
    return takePlan(planner, batch)
        .thenCompose(
            plan ->
                plan.isPresent() && gate.tryBeginParallelBatch(end.version())
                    ? runParallelBatch(base, end, plan.get())
                    : CompletableFuture.completedFuture(0))
        .thenCompose(
            workerCount ->
                workerCount > 0
                    ? CompletableFuture.completedFuture(workerCount)
                    : serialApply.get().thenApply(applied -> 1))
        .thenAccept(
            workerCount -> {
              workerCounts.record(workerCount);
              policy.recordBatch(measureBatch(batch), workerCount, startNanos, System.nanoTime());
            });
  }

  private int chooseWorkerCount(List<CommittedWriteset> batch) {
    return batch.get(0).changesSchema() || Applier.countBytes(batch) > MAX_BATCH_BYTES
        ? 1
        : policy.chooseWorkerCount(measureBatch(batch));
  }

  /** Returns the number of writesets, or of kilobytes if that is larger. */
  private static int measureBatch(List<CommittedWriteset> batch) {
    return (int) Math.max(batch.size(), Applier.countBytes(batch) >> 10);
  }

  private CompletableFuture<Optional<ParallelBatchPlan>> takePlan(
      RowPlanner planner, List<CommittedWriteset> batch) {
    long firstVersion = batch.get(0).version();
    while (!pendingPlans.isEmpty() && pendingPlans.element().firstVersion() <= firstVersion) {
      PendingPlan pending = pendingPlans.remove();
      if (pending.planner() == planner
          && pending.firstVersion() == firstVersion
          && pending.writesetCount() == batch.size()) {
        return pending.plan();
      }
    }
    int workerCount = chooseWorkerCount(batch);
    return workerCount > 1
        ? plan(planner, batch, workerCount)
        : CompletableFuture.completedFuture(Optional.empty());
  }

  private CompletableFuture<Optional<ParallelBatchPlan>> plan(
      RowPlanner planner, List<CommittedWriteset> batch, int workerCount) {
    Supplier<Optional<ParallelBatchPlan>> planning =
        () -> planner.planParallelBatch(Applier.decodeSteps(batch), workerCount);
    return measureBatch(batch) <= MAX_INLINE_WRITESETS
        ? CompletableFuture.supplyAsync(planning, Runnable::run)
        : CompletableFuture.supplyAsync(planning)
            .whenCompleteAsync((plan, failure) -> {}, connector.getEventLoop());
  }

  /** Returns a future of the worker count, or of 0 if the workers have rolled back. */
  private CompletableFuture<Integer> runParallelBatch(
      LogPosition base, LogPosition end, ParallelBatchPlan plan) {
    int workerCount = plan.workers().size();
    ParallelBatch parallelBatch = new ParallelBatch(base, end, plan.hash(), workerCount);
    return connectWorkers(workerCount)
        .thenCompose(
            connected ->
                runOnWorkers(
                    workerCount,
                    worker -> {
                      workers.get(worker).enqueue("BEGIN");
                      positions.enqueueWorker(workers.get(worker), parallelBatch, plan, worker);
                      return workers.get(worker).sync();
                    }))
        .handle(
            (written, failure) ->
                failure == null
                    ? commitWorkers(workerCount).thenApply(committed -> workerCount)
                    : rollBackWorkers(parallelBatch, failure).thenApply(rolledBack -> 0))
        .thenCompose(result -> result);
  }

  /** Most replicas never have a backlog, so the connections are opened on demand. */
  private CompletableFuture<Void> connectWorkers(int workerCount) {
    workers.removeIf(worker -> !worker.isOpen());
    return runOnWorkers(
        workerCount - workers.size(),
        worker -> connector.connectAsSuperuser(workerSettings).thenAccept(workers::add));
  }

  /**
   * After a failure some workers may have committed, and only recovery can complete the parallel
   * batch.
   */
  private CompletableFuture<Void> commitWorkers(int workerCount) {
    return gate.close()
        .thenCompose(
            closed -> runOnWorkers(workerCount, worker -> workers.get(worker).query("COMMIT")));
  }

  /** No worker has committed, and a backend that has lost its connection rolls back by itself. */
  private CompletableFuture<Void> rollBackWorkers(ParallelBatch parallelBatch, Throwable failure) {
    if (!(Futures.unwrap(failure) instanceof PostgresException error)) {
      return CompletableFuture.failedFuture(failure);
    }
    fallbackCounter.increment();
    LOG.warn(
        "applying versions {} to {} on one connection, after a worker has failed: {}",
        parallelBatch.base().version() + 1,
        parallelBatch.end().version(),
        error.getMessage());
    workers.removeIf(worker -> !worker.isOpen());
    return runOnWorkers(workers.size(), worker -> workers.get(worker).executeScript("ROLLBACK"));
  }

  /** Completes once the futures of all workers have, also if one fails. */
  private static CompletableFuture<Void> runOnWorkers(
      int workerCount, IntFunction<CompletableFuture<?>> action) {
    return CompletableFuture.allOf(
        IntStream.range(0, workerCount).mapToObj(action).toArray(CompletableFuture<?>[]::new));
  }
}
