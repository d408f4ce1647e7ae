package io.lazyrep.replica.contention;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * First-come, first-served semaphores with one permit each, which all dispatchers share so that
 * conflicting transactions run one at a time. Correctness never depends on a permit.
 */
public final class SemaphoreTable {
  /** A permit is revoked after this time, so that a paused client or dispatcher blocks nobody. */
  static final Duration LEASE = Duration.ofMillis(200);

  private final Scheduler scheduler;
  private final Map<Long, Semaphore> semaphores = new HashMap<>();

  public SemaphoreTable(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Runs {@code listener}, possibly inside this call, once the permit of {@code key} is free. It
   * gets the highest version of a release since the semaphore was last free.
   */
  public Request acquire(long key, LongConsumer listener) {
    Semaphore semaphore = semaphores.computeIfAbsent(key, Semaphore::new);

    Request request = new Request(semaphore, listener);
    semaphore.waiters.add(request);
    semaphore.grantPermits();

    return request;
  }

  private final class Semaphore {
    final long key;
    final Set<Request> waiters = new LinkedHashSet<>();
    boolean isHeld;
    long version;

    Semaphore(long key) {
      this.key = key;
    }

    void grantPermits() {
      while (!isHeld && !waiters.isEmpty()) {
        Request next = waiters.iterator().next();
        waiters.remove(next);
        isHeld = true;
        next.lease = scheduler.schedule(LEASE, () -> next.release(0));
        next.listener.accept(version);
      }
      if (!isHeld) {
        semaphores.remove(key, this);
      }
    }
  }

  public static final class Request {
    private final Semaphore semaphore;
    private final LongConsumer listener;

    /** Present while the permit is held. */
    private @Nullable Cancellable lease;

    private Request(Semaphore semaphore, LongConsumer listener) {
      this.semaphore = semaphore;
      this.listener = listener;
    }

    /** Withdraws the request or releases the permit. Later holders get {@code version}. */
    public void release(long version) {
      semaphore.version = Math.max(semaphore.version, version);
      if (lease != null) {
        lease.cancel();
        lease = null;
        semaphore.isHeld = false;
      }
      semaphore.waiters.remove(this);
      semaphore.grantPermits();
    }
  }
}
