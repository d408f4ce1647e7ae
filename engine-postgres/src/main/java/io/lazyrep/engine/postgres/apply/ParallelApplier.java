package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.postgres.PostgresSettings;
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
 * Applies a large batch as an epoch: several connections, the lanes, each write a part of its rows,
 * and commit once all have succeeded. One epoch runs at a time. See journal/parallel-apply.md.
 */
final class ParallelApplier {
  private static final Logger LOG = LoggerFactory.getLogger(ParallelApplier.class);

  /** All statements of an epoch are in memory at once. */
  private static final int MAX_EPOCH_BYTES = 4 << 20;

  /** Planning more writesets than this would delay the transactions on the event loop. */
  private static final int MAX_INLINE_WRITESETS = 200;

  /**
   * PostgreSQL cannot see a wait between lanes as a deadlock. {@link LaneFunction} prevents such
   * waits, and this timeout ends one that it has not foreseen.
   */
  private static final String LOCK_TIMEOUT = "1s";

  private record PendingPlan(
      RowPlanner planner,
      long firstVersion,
      int writesetCount,
      CompletableFuture<Optional<EpochPlan>> plan) {}

  private final Connector connector;
  private final PositionWriter positions;
  private final SnapshotGate gate;
  private final Map<String, String> laneSettings;
  private final LanePolicy policy;
  private final DistributionSummary laneCounts;
  private final Counter fallbackCounter;
  private final List<BackendConnection> lanes = new ArrayList<>();
  private final Deque<PendingPlan> pendingPlans = new ArrayDeque<>();

  ParallelApplier(
      Connector connector, PositionWriter positions, ClusterConfig cluster, MeterRegistry metrics) {
    this.connector = connector;
    this.positions = positions;
    int maxLaneCount = PostgresSettings.getMaxApplyLanes(cluster);
    gate = new SnapshotGate(connector.getEventLoop(), maxLaneCount > 1, metrics);
    laneSettings = SessionSettings.createApplierSettings(cluster.get(PostgresSettings.FILLFACTOR));
    laneSettings.put("lock_timeout", LOCK_TIMEOUT);
    policy = new LanePolicy(maxLaneCount, cluster.get(PostgresSettings.WRITESETS_PER_LANE));
    laneCounts =
        DistributionSummary.builder("lazyrep.postgres.apply_lanes")
            .serviceLevelObjectives(1, 2, 4, 6, 8)
            .register(metrics);
    fallbackCounter = metrics.counter("lazyrep.postgres.apply_epochs_rolled_back");
  }

  SnapshotGate getGate() {
    return gate;
  }

  /** The backends of the lanes that have not answered. */
  List<Integer> listBusyProcessIds() {
    return lanes.stream()
        .filter(lane -> !lane.isIdle())
        .map(BackendConnection::getProcessId)
        .toList();
  }

  void discardRowStatements() {
    lanes.forEach(BackendConnection::clearStatementCache);
  }

  /** Starts planning {@code batch}, which {@link #apply} will probably get next. */
  void planAhead(RowPlanner planner, List<CommittedWriteset> batch) {
    int laneCount = chooseLaneCount(batch);
    if (laneCount > 1) {
      pendingPlans.add(
          new PendingPlan(
              planner, batch.get(0).version(), batch.size(), plan(planner, batch, laneCount)));
    }
  }

  /**
   * Applies {@code batch} as an epoch, or else with {@code serialApply}. The caller then advances
   * its position and opens the gate.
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
                plan.isPresent() && gate.tryBeginEpoch(end.version())
                    ? runEpoch(base, end, plan.get())
                    : CompletableFuture.completedFuture(0))
        .thenCompose(
            laneCount ->
                laneCount > 0
                    ? CompletableFuture.completedFuture(laneCount)
                    : serialApply.get().thenApply(applied -> 1))
        .thenAccept(
            laneCount -> {
              laneCounts.record(laneCount);
              policy.recordBatch(measureBatch(batch), laneCount, startNanos, System.nanoTime());
            });
  }

  private int chooseLaneCount(List<CommittedWriteset> batch) {
    return batch.get(0).changesSchema() || Applier.countBytes(batch) > MAX_EPOCH_BYTES
        ? 1
        : policy.chooseLaneCount(measureBatch(batch));
  }

  /** Returns the number of writesets, or of kilobytes if that is larger. */
  private static int measureBatch(List<CommittedWriteset> batch) {
    return (int) Math.max(batch.size(), Applier.countBytes(batch) >> 10);
  }

  private CompletableFuture<Optional<EpochPlan>> takePlan(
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
    int laneCount = chooseLaneCount(batch);
    return laneCount > 1
        ? plan(planner, batch, laneCount)
        : CompletableFuture.completedFuture(Optional.empty());
  }

  private CompletableFuture<Optional<EpochPlan>> plan(
      RowPlanner planner, List<CommittedWriteset> batch, int laneCount) {
    Supplier<Optional<EpochPlan>> planning =
        () -> planner.planEpoch(Applier.decodeSteps(batch), laneCount);
    return measureBatch(batch) <= MAX_INLINE_WRITESETS
        ? CompletableFuture.supplyAsync(planning, Runnable::run)
        : CompletableFuture.supplyAsync(planning)
            .whenCompleteAsync((plan, failure) -> {}, connector.getEventLoop());
  }

  /** Returns a future of the lane count, or of 0 if the lanes have rolled back. */
  private CompletableFuture<Integer> runEpoch(LogPosition base, LogPosition end, EpochPlan plan) {
    int laneCount = plan.lanes().size();
    Epoch epoch = new Epoch(base, end, plan.hash(), laneCount);
    return connectLanes(laneCount)
        .thenCompose(
            connected ->
                runOnLanes(
                    laneCount,
                    lane -> {
                      lanes.get(lane).enqueue("BEGIN");
                      positions.enqueueLane(lanes.get(lane), epoch, plan, lane);
                      return lanes.get(lane).sync();
                    }))
        .handle(
            (written, failure) ->
                failure == null
                    ? commitLanes(laneCount).thenApply(committed -> laneCount)
                    : rollBackLanes(epoch, failure).thenApply(rolledBack -> 0))
        .thenCompose(result -> result);
  }

  /** Most replicas never have a backlog, so the connections are opened on demand. */
  private CompletableFuture<Void> connectLanes(int laneCount) {
    lanes.removeIf(lane -> !lane.isOpen());
    return runOnLanes(
        laneCount - lanes.size(),
        lane -> connector.connectAsSuperuser(laneSettings).thenAccept(lanes::add));
  }

  /** After a failure some lanes may have committed, and only recovery can complete the epoch. */
  private CompletableFuture<Void> commitLanes(int laneCount) {
    return gate.close()
        .thenCompose(closed -> runOnLanes(laneCount, lane -> lanes.get(lane).query("COMMIT")));
  }

  /** No lane has committed, and a backend that has lost its connection rolls back by itself. */
  private CompletableFuture<Void> rollBackLanes(Epoch epoch, Throwable failure) {
    if (!(Futures.unwrap(failure) instanceof PostgresException error)) {
      return CompletableFuture.failedFuture(failure);
    }
    fallbackCounter.increment();
    LOG.warn(
        "applying versions {} to {} on one connection, after a lane has failed: {}",
        epoch.base().version() + 1,
        epoch.end().version(),
        error.getMessage());
    lanes.removeIf(lane -> !lane.isOpen());
    return runOnLanes(lanes.size(), lane -> lanes.get(lane).executeScript("ROLLBACK"));
  }

  /** Completes once the futures of all lanes have, also if one fails. */
  private static CompletableFuture<Void> runOnLanes(
      int laneCount, IntFunction<CompletableFuture<?>> action) {
    return CompletableFuture.allOf(
        IntStream.range(0, laneCount).mapToObj(action).toArray(CompletableFuture<?>[]::new));
  }
}
