package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.postgres.PostgresSettings;
import io.lazyrep.engine.postgres.changes.Changes;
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
  private final int maxLaneCount;
  private final int writesetsPerLane;
  private final DistributionSummary laneCounts;
  private final Counter fallbackCounter;
  private final List<BackendConnection> lanes = new ArrayList<>();
  private final Deque<PendingPlan> pendingPlans = new ArrayDeque<>();

  ParallelApplier(
      Connector connector, PositionWriter positions, ClusterConfig cluster, MeterRegistry metrics) {
    this.connector = connector;
    this.positions = positions;
    gate = new SnapshotGate(connector.getEventLoop(), metrics);
    laneSettings = SessionSettings.createApplierSettings(cluster.get(PostgresSettings.FILLFACTOR));
    laneSettings.put("lock_timeout", LOCK_TIMEOUT);
    maxLaneCount = PostgresSettings.getMaxApplyLanes(cluster);
    writesetsPerLane = cluster.get(PostgresSettings.WRITESETS_PER_LANE);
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

  /** Starts planning {@code batch}, which {@link #tryApply} will probably get next. */
  void planAhead(RowPlanner planner, List<CommittedWriteset> batch) {
    if (chooseLaneCount(batch) > 1) {
      pendingPlans.add(
          new PendingPlan(planner, batch.get(0).version(), batch.size(), plan(planner, batch)));
    }
  }

  /**
   * Returns a future of false, with nothing changed, if one connection must apply {@code batch}.
   * After true, the caller advances its position and opens the gate.
   */
  CompletableFuture<Boolean> tryApply(
      RowPlanner planner, LogPosition base, List<CommittedWriteset> batch) {
    int laneCount = chooseLaneCount(batch);
    if (laneCount <= 1) {
      laneCounts.record(1);
      pendingPlans.clear();
      return CompletableFuture.completedFuture(false);
    }
    LogPosition end = batch.get(batch.size() - 1).getPosition();
    return takePlan(planner, batch)
        .thenCompose(
            plan ->
                plan.isPresent() && gate.tryBeginEpoch(end.version())
                    ? runEpoch(new Epoch(base, end, plan.get().hash(), laneCount), plan.get())
                    : CompletableFuture.completedFuture(false))
        .thenApply(
            isApplied -> {
              laneCounts.record(isApplied ? laneCount : 1);
              return isApplied;
            });
  }

  private int chooseLaneCount(List<CommittedWriteset> batch) {
    int laneCount =
        writesetsPerLane == 0
            ? maxLaneCount
            : Math.min(maxLaneCount, batch.size() / writesetsPerLane);
    return laneCount <= 1
            || batch.get(0).changesSchema()
            || Applier.countBytes(batch) > MAX_EPOCH_BYTES
        ? 1
        : laneCount;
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
    return plan(planner, batch);
  }

  private CompletableFuture<Optional<EpochPlan>> plan(
      RowPlanner planner, List<CommittedWriteset> batch) {
    int laneCount = chooseLaneCount(batch);
    return Changes.computeInlineIfSmall(
        batch.size() > MAX_INLINE_WRITESETS ? Long.MAX_VALUE : Applier.countBytes(batch),
        connector.getEventLoop(),
        () -> planner.planEpoch(Applier.decodeSteps(batch), laneCount));
  }

  private CompletableFuture<Boolean> runEpoch(Epoch epoch, EpochPlan plan) {
    int laneCount = epoch.laneCount();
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
                    ? commitLanes(laneCount).thenApply(committed -> true)
                    : rollBackLanes(epoch, failure).thenApply(rolledBack -> false))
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
