package io.lazyrep.replica.execution;

import io.lazyrep.core.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;

/** The rollbacks that wait at the home's gate, although their attempts have ended. */
public final class DelayedAborts {
  private final Scheduler scheduler;
  private CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);

  public DelayedAborts(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs {@code abort} after {@code passage}, which may be inside this call. */
  void abortAfter(CompletableFuture<Void> passage, Runnable abort) {
    if (passage.isDone()) {
      abort.run();
      return;
    }
    CompletableFuture<Void> aborted = passage.thenRunAsync(abort, scheduler);
    completion = completion.isDone() ? aborted : CompletableFuture.allOf(completion, aborted);
  }

  /** Completes once the aborts of all earlier calls of {@link #abortAfter} have run. */
  CompletableFuture<Void> getCompletion() {
    return completion;
  }
}
