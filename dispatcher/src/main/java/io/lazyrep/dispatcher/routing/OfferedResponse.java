package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.core.memory.Reservation;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.function.Consumer;

/** Waits until this node has memory for a large response that a replica withholds. */
final class OfferedResponse implements Cancellable {
  /** The frame and the decoded response, and later that and its copy for the next hop. */
  private static final int COPY_COUNT = 2;

  /** The holders of the memory belong to other event loops, so the wait polls. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final MemoryBudget budget = MemoryBudget.getNodeBudget();
  private final Reservation memory = budget.createReservation();
  private final Scheduler scheduler;
  private final long neededBytes;
  private final long deadlineNanos;
  private Cancellable timer = () -> {};

  OfferedResponse(Scheduler scheduler, long byteCount) {
    this.scheduler = scheduler;
    neededBytes = COPY_COUNT * byteCount;
    deadlineNanos = scheduler.getNanoTime() + TIMEOUT.toNanos();
  }

  /** Calls one of the callbacks, possibly inside this call. */
  void reserveMemory(Runnable onReserved, Consumer<SqlError> onRefused) {
    if (memory.tryResize(neededBytes)) {
      onReserved.run();
    } else if (neededBytes > budget.getLimitBytes()
        || scheduler.getNanoTime() - deadlineNanos > 0) {
      onRefused.accept(
          budget.createRefusal("a large row or writeset on the dispatcher", neededBytes));
    } else {
      timer = scheduler.schedule(POLL_INTERVAL, () -> reserveMemory(onReserved, onRefused));
    }
  }

  /** Ends the wait, or releases the memory. */
  @Override
  public void cancel() {
    timer.cancel();
    memory.release();
  }
}
