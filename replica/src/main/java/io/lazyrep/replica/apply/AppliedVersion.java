package io.lazyrep.replica.apply;

import io.lazyrep.core.runtime.Cancellable;
import java.util.Comparator;
import java.util.Objects;
import java.util.TreeSet;

/** The version that new snapshots see, and the work that is held back until it rises. */
public final class AppliedVersion {
  private record Waiter(long version, long sequence, Runnable task) {}

  private final TreeSet<Waiter> waiters =
      new TreeSet<>(Comparator.comparingLong(Waiter::version).thenComparingLong(Waiter::sequence));
  private final Runnable demandListener;
  private volatile long version;
  private long nextSequence;

  /** {@code demandListener} runs each time work is held back. */
  public AppliedVersion(Runnable demandListener) {
    this.demandListener = demandListener;
  }

  /** May be called from any thread. */
  public long get() {
    return version;
  }

  /** Sets the version, which is lower than before only after an engine restart. */
  public void set(long newVersion) {
    version = newVersion;
    while (!waiters.isEmpty() && waiters.first().version() <= newVersion) {
      Objects.requireNonNull(waiters.pollFirst()).task().run();
    }
  }

  /** Runs {@code task} once {@code requiredVersion} is applied, which may be inside this call. */
  public Cancellable runAt(long requiredVersion, Runnable task) {
    if (requiredVersion <= version) {
      task.run();
      return () -> {};
    }
    Waiter waiter = new Waiter(requiredVersion, nextSequence++, task);
    waiters.add(waiter);
    demandListener.run();
    return () -> waiters.remove(waiter);
  }

  boolean hasWaiterUpTo(long maxVersion) {
    return !waiters.isEmpty() && waiters.first().version() <= maxVersion;
  }
}
