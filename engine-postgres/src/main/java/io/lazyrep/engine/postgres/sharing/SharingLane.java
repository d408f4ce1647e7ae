package io.lazyrep.engine.postgres.sharing;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shared backends of the sessions with equal settings. First runs go to one backend, and wait
 * while that is busy, so that its next segment is larger.
 */
final class SharingLane {
  /** A segment that has run for longer no longer delays first runs, unless the pool has a queue. */
  private static final long OVERTAKE_NANOS = Duration.ofMillis(3).toNanos();

  private static final int MAX_WAITING_COUNT = 32;
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);

  private final BackendSharing sharing;
  private final Scheduler scheduler;
  private final AnalysisContext context;
  private final SharingRate rate;
  private final BackendReservations reservations;

  /** The last one has received first runs most recently. */
  private final List<SharedBackend> backends = new ArrayList<>();

  private List<SharedTransaction> waiting = new ArrayList<>();
  private @Nullable Cancellable timer;
  private boolean isDispatchScheduled;

  SharingLane(BackendSharing sharing, AnalysisContext context, SharingRate rate) {
    this.sharing = sharing;
    this.context = context;
    this.rate = rate;
    scheduler = sharing.getServices().getScheduler();
    reservations = new BackendReservations(sharing, this);
  }

  void addTransaction(SharedTransaction transaction) {
    waiting.add(transaction);
    if (waiting.size() >= MAX_WAITING_COUNT) {
      assignFirstRuns();
    }
    scheduleDispatch();
  }

  /** Sends segments at the end of the event loop iteration, which can add further runs. */
  void scheduleDispatch() {
    if (!isDispatchScheduled) {
      isDispatchScheduled = true;
      scheduler.execute(this::dispatch);
    }
  }

  private void dispatch() {
    isDispatchScheduled = false;
    if (!waiting.isEmpty() && !mustWait()) {
      assignFirstRuns();
    }
    for (SharedBackend backend : backends.toArray(new SharedBackend[0])) {
      backend.sendSegment();
    }
  }

  private boolean mustWait() {
    if (backends.isEmpty()) {
      return false;
    }
    SharedBackend last = backends.get(backends.size() - 1);
    return !last.isIdle()
        && (scheduler.getNanoTime() - last.getStateChangeNanos() < OVERTAKE_NANOS
            || context.pool().getWaiterCount() > 0);
  }

  private void assignFirstRuns() {
    List<SharedTransaction> transactions = waiting;
    waiting = new ArrayList<>();
    SharedBackend reused =
        findBackend(transactions.stream().noneMatch(SharedTransaction::needsNewSnapshot));
    SharedBackend selected = reused != null ? reused : new SharedBackend(sharing, this);
    backends.remove(selected);
    backends.add(selected);
    selected.addFirstRuns(transactions);
    if (timer == null) {
      timer = scheduler.scheduleRepeating(CHECK_INTERVAL, this::checkTimeouts);
    }
    if (reused == null) {
      context.pool().acquire(selected);
    } else {
      selected.sendSegment();
    }
  }

  /** Prefers a snapshot that exists. */
  private @Nullable SharedBackend findBackend(boolean canJoinSnapshot) {
    SharedBackend spare = null;
    for (SharedBackend backend : backends) {
      if (canJoinSnapshot && backend.isIdle() && backend.hasCurrentSnapshot()) {
        return backend;
      } else if (spare == null && backend.isSpare()) {
        spare = backend;
      }
    }
    if (spare != null) {
      spare.discardSnapshot();
    }
    return spare;
  }

  private void checkTimeouts() {
    long nowNanos = scheduler.getNanoTime();
    List.copyOf(backends).forEach(backend -> backend.checkTimeouts(nowNanos));
    dispatch();
  }

  void removeBackend(SharedBackend backend) {
    backends.remove(backend);
    if (backends.isEmpty()) {
      stopTimer();
    }
    scheduleDispatch();
  }

  void stopTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  boolean isEmpty() {
    return backends.isEmpty() && waiting.isEmpty();
  }

  BackendReservations getReservations() {
    return reservations;
  }

  SharingRate getRate() {
    return rate;
  }

  AnalysisContext getContext() {
    return context;
  }
}
