package io.lazyrep.replica;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * First-come, first-served semaphores that all dispatchers share, with which they limit how many
 * conflicting transactions run at once. Correctness never depends on a permit.
 */
final class SemaphoreTable {
  /** A permit is revoked after this time, so that a paused client or dispatcher blocks nobody. */
  static final Duration LEASE = Duration.ofMillis(200);

  private final Scheduler scheduler;
  private final Map<Long, Semaphore> semaphores = new HashMap<>();

  SemaphoreTable(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Runs {@code grantCallback}, possibly inside this call, once fewer than {@code capacity} permits
   * of {@code key} are held. Cancelling the result withdraws the request or releases the permit.
   */
  Cancellable acquire(long key, int capacity, Runnable grantCallback) {
    Semaphore semaphore = semaphores.computeIfAbsent(key, Semaphore::new);
    Request request = new Request(semaphore, capacity, grantCallback);
    semaphore.waiters.add(request);
    semaphore.grantPermits();
    return request;
  }

  private final class Semaphore {
    final long key;
    final Set<Request> waiters = new LinkedHashSet<>();
    int heldCount;

    Semaphore(long key) {
      this.key = key;
    }

    void grantPermits() {
      while (!waiters.isEmpty()) {
        Request next = waiters.iterator().next();
        if (heldCount > 0 && heldCount >= next.capacity) {
          return;
        }
        waiters.remove(next);
        heldCount++;
        next.lease = scheduler.schedule(LEASE, next::cancel);
        next.grantCallback.run();
      }
      if (heldCount == 0) {
        semaphores.remove(key, this);
      }
    }
  }

  private static final class Request implements Cancellable {
    final Semaphore semaphore;
    final int capacity;
    final Runnable grantCallback;

    /** Present while the permit is held. */
    @Nullable Cancellable lease;

    Request(Semaphore semaphore, int capacity, Runnable grantCallback) {
      this.semaphore = semaphore;
      this.capacity = capacity;
      this.grantCallback = grantCallback;
    }

    @Override
    public void cancel() {
      if (lease != null) {
        lease.cancel();
        lease = null;
        semaphore.heldCount--;
      }
      semaphore.waiters.remove(this);
      semaphore.grantPermits();
    }
  }
}
