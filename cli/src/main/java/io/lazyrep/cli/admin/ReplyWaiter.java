package io.lazyrep.cli.admin;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Decides when the nodes that have not replied are unreachable. A timeout alone would blame them
 * for a client that is loading its classes or has no CPU. So the client's event loop must also have
 * been idle for a while since the last reply, which it measures in timer ticks.
 */
final class ReplyWaiter {
  private static final Duration TICK = Duration.ofMillis(20);
  private static final int MIN_IDLE_TICKS = 25;

  private final Scheduler scheduler;
  private final List<? extends CompletableFuture<?>> replies;
  private final long deadlineNanos;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private long replyCount;
  private int idleTickCount;

  private ReplyWaiter(
      Scheduler scheduler, Duration timeout, List<? extends CompletableFuture<?>> replies) {
    this.scheduler = scheduler;
    this.replies = replies;
    deadlineNanos = scheduler.getNanoTime() + timeout.toNanos();
  }

  /** {@code scheduler} is the event loop that receives {@code replies}. */
  static CompletableFuture<Void> awaitReplies(
      Scheduler scheduler, Duration timeout, List<? extends CompletableFuture<?>> replies) {
    ReplyWaiter waiter = new ReplyWaiter(scheduler, timeout, replies);
    CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .whenComplete((done, failure) -> waiter.completion.complete(null));
    scheduler.execute(
        () -> {
          Cancellable timer = scheduler.scheduleRepeating(TICK, waiter::onTick);
          waiter.completion.whenComplete((done, failure) -> timer.cancel());
        });
    return waiter.completion;
  }

  private void onTick() {
    long count = replies.stream().filter(CompletableFuture::isDone).count();
    idleTickCount = count == replyCount ? idleTickCount + 1 : 0;
    replyCount = count;
    if (idleTickCount >= MIN_IDLE_TICKS && scheduler.getNanoTime() - deadlineNanos >= 0) {
      completion.complete(null);
    }
  }
}
