package io.lazyrep.replica.lease;

import io.lazyrep.core.runtime.Cancellable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;

/** Cancellable waits in sequence. Each may end inside the call that starts it. */
final class WaitChain implements Cancellable {
  private final Deque<Function<Runnable, Cancellable>> steps = new ArrayDeque<>();
  private Cancellable currentWait = () -> {};
  private boolean isCancelled;

  /** {@code step} starts a wait, and runs its argument at the end of that. */
  void addStep(Function<Runnable, Cancellable> step) {
    steps.add(step);
  }

  /** Runs {@code task} directly at the end of the last step. */
  Cancellable start(Runnable task) {
    if (isCancelled) {
      return this;
    }
    Function<Runnable, Cancellable> step = steps.poll();
    if (step == null) {
      task.run();
      return this;
    }
    int remainingCount = steps.size();
    Cancellable wait = step.apply(() -> start(task));
    // Otherwise this step has ended already, and a later one is the current wait.
    if (steps.size() == remainingCount) {
      currentWait = wait;
    }
    return this;
  }

  @Override
  public void cancel() {
    isCancelled = true;
    currentWait.cancel();
  }
}
