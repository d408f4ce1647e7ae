package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.barrier.LatencyBudget;
import io.lazyrep.dispatcher.execution.ExecutionState.Phase;
import io.lazyrep.dispatcher.model.DispatcherMetrics;
import io.lazyrep.dispatcher.model.Stage;

/** Holds the state of one {@link BatchExecution}, checks its transitions and times its stages. */
final class ExecutionStateMachine {
  private static final ExecutionState INITIAL_STATE = new ExecutionState.Idle(Phase.CREATED);

  private final Scheduler scheduler;
  private final DispatcherMetrics metrics;
  private final LatencyBudget budget;
  private ExecutionState state = INITIAL_STATE;
  private long stageStartNanos;

  ExecutionStateMachine(Scheduler scheduler, DispatcherMetrics metrics, LatencyBudget budget) {
    this.scheduler = scheduler;
    this.metrics = metrics;
    this.budget = budget;
  }

  ExecutionState getState() {
    return state;
  }

  Phase getPhase() {
    return state.phase();
  }

  /** Enters a phase without data. */
  void transitionTo(Phase next) {
    transitionTo(new ExecutionState.Idle(next));
  }

  /** Throws IllegalStateException unless {@link Phase#canFollow} lists the transition. */
  void transitionTo(ExecutionState next) {
    Phase previous = state.phase();
    if (!next.phase().canFollow(previous)) {
      throw new IllegalStateException(
          "illegal transition of a batch from " + previous + " to " + next.phase());
    }
    state = next;
    Stage stage = previous.getStage();
    if (stage != next.phase().getStage()) {
      long nowNanos = scheduler.getNanoTime();
      if (stage != null) {
        metrics.recordStage(stage, nowNanos - stageStartNanos);
        if (stage != Stage.ADMISSION && stage != Stage.QUEUE) {
          budget.recordStage(nowNanos - stageStartNanos);
        }
      }
      stageStartNanos = nowNanos;
    }
  }
}
