package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.dispatcher.commit.LocalCommit;
import io.lazyrep.dispatcher.commit.Submission;
import io.lazyrep.dispatcher.model.Stage;
import io.lazyrep.dispatcher.replay.HedgedExecution;
import io.lazyrep.dispatcher.replay.TransactionReplay;
import io.lazyrep.dispatcher.routing.Attempt;
import org.jspecify.annotations.Nullable;

/** The phase of a {@link BatchExecution}, with the data that exists only in that phase. */
sealed interface ExecutionState {
  /** The phases, each with the stage whose histogram counts its time. */
  enum Phase {
    CREATED(null),
    AWAITING_ADMISSION(Stage.ADMISSION),
    AWAITING_TABLE_NAMES(Stage.QUEUE),
    QUEUED(Stage.QUEUE),
    AWAITING_BARRIER(Stage.BARRIER),
    /**
     * It waits for the analyses that tell its tables, for a home, or for the end of a brief lease.
     */
    AWAITING_HOME(Stage.QUEUE),
    SPECULATING(Stage.BARRIER),
    VALIDATING(Stage.REPLICA),
    STARTING(Stage.REPLICA),
    REPLAYING(Stage.REPLICA),
    AWAITING_ANALYSIS(Stage.REPLICA),
    RUNNING(Stage.REPLICA),
    FINISHED(Stage.ADMISSION),
    CERTIFYING(Stage.CERTIFICATION),
    COMMITTING_LOCALLY(Stage.CERTIFICATION),
    /**
     * It has no attempt, and waits for an advisory lock, a permit or the backoff before a retry.
     */
    SUSPENDED(Stage.QUEUE),
    ENDED(null);

    private final @Nullable Stage stage;

    Phase(@Nullable Stage stage) {
      this.stage = stage;
    }

    /** Lists the legal transitions by their target. */
    boolean canFollow(Phase previous) {
      return switch (this) {
        case CREATED -> false;
        case AWAITING_ADMISSION -> previous == CREATED;
        case AWAITING_TABLE_NAMES, QUEUED -> previous.isPreparing();
        case AWAITING_BARRIER ->
            previous.isPreparing()
                || previous == QUEUED
                || previous == SPECULATING
                || previous == AWAITING_HOME;
        case AWAITING_HOME ->
            previous.isPreparing() || previous == QUEUED || previous == AWAITING_BARRIER;
        case SPECULATING -> previous == AWAITING_BARRIER;
        case VALIDATING -> previous == SPECULATING;
        case STARTING ->
            previous == AWAITING_BARRIER
                || previous == VALIDATING
                || previous == QUEUED
                || previous == SUSPENDED;
        case REPLAYING, AWAITING_ANALYSIS -> previous.precedesLaterRun();
        case RUNNING ->
            previous == STARTING || previous == VALIDATING || previous.precedesLaterRun();
        case FINISHED -> previous == RUNNING;
        case CERTIFYING -> previous == RUNNING || previous == FINISHED;
        case COMMITTING_LOCALLY -> previous == RUNNING || previous == CERTIFYING;
        case SUSPENDED ->
            previous == RUNNING
                || previous == FINISHED
                || previous == COMMITTING_LOCALLY
                || previous == CERTIFYING
                || previous == STARTING
                || previous == REPLAYING;
        case ENDED -> previous != ENDED;
      };
    }

    @Nullable Stage getStage() {
      return stage;
    }

    private boolean isPreparing() {
      return this == CREATED
          || this == AWAITING_ADMISSION
          || this == AWAITING_TABLE_NAMES
          || this == SUSPENDED;
    }

    /** Whether a batch of an open transaction can go to its attempt from this phase. */
    private boolean precedesLaterRun() {
      return isPreparing()
          || this == AWAITING_BARRIER
          || this == REPLAYING
          || this == AWAITING_ANALYSIS;
    }
  }

  Phase phase();

  /** The attempt that runs the batch or has run it. */
  default @Nullable Attempt findAttempt() {
    return null;
  }

  /** The successful end of the transaction on its replica. */
  default @Nullable Finished findFinished() {
    return null;
  }

  /** A phase without data. */
  record Idle(Phase phase) implements ExecutionState {}

  /** The batch runs during its barrier. */
  record Speculating(Speculation speculation) implements ExecutionState {
    @Override
    public Phase phase() {
      return Phase.SPECULATING;
    }
  }

  /** The barrier has returned, and no reply to the speculation has been validated yet. */
  record Validating(Speculation speculation) implements ExecutionState {
    @Override
    public Phase phase() {
      return Phase.VALIDATING;
    }
  }

  /** The first batch has been routed, and no replica has replied yet. */
  record Starting(HedgedExecution hedgedExecution) implements ExecutionState {
    @Override
    public Phase phase() {
      return Phase.STARTING;
    }
  }

  /** The open transaction gets a newer snapshot before the batch runs. */
  record Replaying(TransactionReplay replay) implements ExecutionState {
    @Override
    public Phase phase() {
      return Phase.REPLAYING;
    }
  }

  /** One attempt runs the batch. */
  record Running(Attempt attempt) implements ExecutionState {
    @Override
    public Phase phase() {
      return Phase.RUNNING;
    }

    @Override
    public Attempt findAttempt() {
      return attempt;
    }
  }

  /** The replica has ended the transaction. An update that is not admitted yet waits here. */
  record Finished(Attempt attempt, Completion completion) implements ExecutionState {
    @Override
    public Phase phase() {
      return Phase.FINISHED;
    }

    @Override
    public Attempt findAttempt() {
      return attempt;
    }

    @Override
    public Finished findFinished() {
      return this;
    }

    Outcome.Finished getOutcome() {
      return (Outcome.Finished) completion.outcome();
    }
  }

  /** The writeset has been submitted. */
  record Certifying(Finished finished, Submission certification) implements ExecutionState {
    @Override
    public Phase phase() {
      return Phase.CERTIFYING;
    }

    @Override
    public Attempt findAttempt() {
      return finished.attempt();
    }

    @Override
    public Finished findFinished() {
      return finished;
    }
  }

  /** The replica commits the temporary tables and held cursors. */
  record CommittingLocally(Finished finished, LocalCommit commit) implements ExecutionState {
    @Override
    public Phase phase() {
      return Phase.COMMITTING_LOCALLY;
    }

    @Override
    public Attempt findAttempt() {
      return finished.attempt();
    }

    @Override
    public Finished findFinished() {
      return finished;
    }
  }
}
