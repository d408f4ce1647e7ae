package io.lazyrep.dispatcher.execution;

import io.lazyrep.dispatcher.model.Stage;
import io.lazyrep.dispatcher.routing.Attempt;

/** What a statement waits for in the cluster, as {@code pg_stat_activity.wait_event} names it. */
public enum WaitEvent {
  ADMISSION("Admission"),
  QUEUE("Queue"),
  BARRIER("Barrier"),
  REPLICA_APPLY("ReplicaApply"),
  REPLICA("Replica"),
  CERTIFICATION("Certification"),
  /** Any other reply of a certifier or a replica. */
  REPLY("Reply");

  private final String sqlName;

  WaitEvent(String sqlName) {
    this.sqlName = sqlName;
  }

  public String getSqlName() {
    return sqlName;
  }

  static WaitEvent of(ExecutionState state) {
    if (state instanceof ExecutionState.CommittingLocally committing
        && !committing.commit().isCertified()) {
      // Its effects end with the session, so a termination need not wait for it.
      return REPLICA;
    }
    Stage stage = state.phase().getStage();
    Attempt attempt = state.findAttempt();
    if (stage == null) {
      return REPLY;
    }
    return switch (stage) {
      case ADMISSION -> ADMISSION;
      case QUEUE -> QUEUE;
      case BARRIER -> BARRIER;
      case REPLICA -> attempt != null && attempt.isHeldBack() ? REPLICA_APPLY : REPLICA;
      case CERTIFICATION -> CERTIFICATION;
    };
  }
}
