package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** The one callback that an execution currently waits for, with its deadline. */
final class TimedWait {
  private @Nullable Cancellable pending;
  private @Nullable SqlError timeoutError;
  private long deadlineNanos;

  /** Replaces the previous wait with one that has no deadline. */
  void set(Cancellable newPending) {
    pending = newPending;
    timeoutError = null;
  }

  void set(Cancellable newPending, long newDeadlineNanos, SqlError newTimeoutError) {
    pending = newPending;
    deadlineNanos = newDeadlineNanos;
    timeoutError = newTimeoutError;
  }

  /** Returns the error of a wait that has expired. */
  @Nullable SqlError findTimeout(long nowNanos) {
    return nowNanos - deadlineNanos >= 0 ? timeoutError : null;
  }

  void clear() {
    if (pending != null) {
      pending.cancel();
    }
    pending = null;
    timeoutError = null;
  }
}
