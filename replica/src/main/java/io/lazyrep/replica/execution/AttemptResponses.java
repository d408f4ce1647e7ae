package io.lazyrep.replica.execution;

import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.core.memory.Reservation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends the responses of a link's attempts, in order for each attempt. A large one is offered
 * first, and withheld until the dispatcher has memory for it.
 */
final class AttemptResponses {
  /** The response and its encoded form. */
  private static final int COPY_COUNT = 2;

  private record Withheld(ReplicaResponse response, Reservation memory) {}

  private final Consumer<ReplicaResponse> sender;
  private final Map<Long, Deque<Withheld>> withheldByAttempt = new HashMap<>();

  AttemptResponses(Consumer<ReplicaResponse> sender) {
    this.sender = sender;
  }

  void send(long attemptId, ReplicaResponse response) {
    Deque<Withheld> queue = withheldByAttempt.isEmpty() ? null : withheldByAttempt.get(attemptId);
    long byteCount = estimateBytes(response);
    if (queue == null) {
      if (byteCount <= ReplicaResponse.MAX_UNOFFERED_BYTES) {
        sender.accept(response);
        return;
      }
      queue = new ArrayDeque<>();
      withheldByAttempt.put(attemptId, queue);
      sender.accept(new ReplicaResponse.Offer(attemptId, byteCount));
    }
    Reservation memory = MemoryBudget.getNodeBudget().createReservation();
    memory.adopt(COPY_COUNT * byteCount);
    queue.add(new Withheld(response, memory));
  }

  /** Sends the offered response and those behind it, up to the next large one. */
  void onAccepted(long attemptId) {
    Deque<Withheld> queue = withheldByAttempt.remove(attemptId);
    if (queue != null) {
      Withheld offered = queue.remove();
      sender.accept(offered.response());
      offered.memory().release();
      for (Withheld next : queue) {
        send(attemptId, next.response());
        next.memory().release();
      }
    }
  }

  void discard(long attemptId) {
    Deque<Withheld> queue =
        withheldByAttempt.isEmpty() ? null : withheldByAttempt.remove(attemptId);
    if (queue != null) {
      queue.forEach(withheld -> withheld.memory().release());
    }
  }

  void discardAll() {
    withheldByAttempt
        .values()
        .forEach(queue -> queue.forEach(withheld -> withheld.memory().release()));
    withheldByAttempt.clear();
  }

  private static long estimateBytes(ReplicaResponse response) {
    if (response instanceof ReplicaResponse.Done done) {
      return done.completion().outcome() instanceof Outcome.Finished finished
              && finished.writeset() != null
          ? done.messages().length + finished.writeset().estimateBytes()
          : done.completion().outcome() instanceof Outcome.Failed failed
              ? (long) done.messages().length + failed.errorResponse().length
              : done.messages().length;
    }
    return response instanceof ReplicaResponse.Output output ? output.messages().length : 0;
  }
}
