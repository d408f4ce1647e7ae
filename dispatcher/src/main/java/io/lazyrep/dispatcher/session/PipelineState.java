package io.lazyrep.dispatcher.session;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.execution.Execution;
import io.lazyrep.dispatcher.maintenance.IndexChangeCoordinator;
import io.lazyrep.dispatcher.model.Batch;
import org.jspecify.annotations.Nullable;

/** What a {@link Pipeline} waits for, with the data that exists only during that wait. */
sealed interface PipelineState {
  /** Lists the legal transitions by their target. */
  default boolean canFollow(PipelineState previous) {
    if (this == Simple.CLOSED) {
      return true;
    } else if (this == Simple.READY) {
      return previous != Simple.CLOSED;
    } else if (this == Simple.COPYING) {
      return previous instanceof Executing;
    } else if (this instanceof Executing) {
      return previous.acceptsMessages();
    } else {
      // AwaitingReply, ChangingIndex and RELEASING_LOCKS
      return previous == Simple.READY;
    }
  }

  default boolean acceptsMessages() {
    return this == Simple.READY || this == Simple.COPYING;
  }

  /** The states without data. */
  enum Simple implements PipelineState {
    READY,
    /** The engine expects the data of {@code COPY FROM STDIN}. */
    COPYING,
    RELEASING_LOCKS,
    CLOSED
  }

  /** Why a batch runs. */
  enum Purpose {
    /** It runs in the session's transaction, which stays open. */
    RUN,
    /** As {@link #RUN}, but the client does not see its result. */
    RUN_HIDDEN,
    /** Like {@link #RUN}, and its CommandComplete is held until the commit. */
    END_COPY,
    /** As {@link #RUN}, but it only prepares statements. */
    PREPARE,
    /** It prepares statements in a transaction of its own. */
    PREPARE_DETACHED,
    /** It ends the session's transaction. */
    COMMIT
  }

  /**
   * A batch is in flight.
   *
   * @param continuation runs after its success
   * @param deferredAbort the ErrorResponse that the batch got in the session's transaction, which
   *     is reported if it also fails without that transaction
   */
  record Executing(
      Execution execution,
      Batch batch,
      Purpose purpose,
      Runnable continuation,
      byte @Nullable [] deferredAbort)
      implements PipelineState {}

  /**
   * A request to certifiers or replicas is in flight.
   *
   * @param cancelHandler runs after a CancelRequest has cancelled {@code request}
   */
  record AwaitingReply(Cancellable request, Runnable cancelHandler) implements PipelineState {}

  /** An index command with {@code CONCURRENTLY} runs. */
  record ChangingIndex(IndexChangeCoordinator coordinator) implements PipelineState {}
}
