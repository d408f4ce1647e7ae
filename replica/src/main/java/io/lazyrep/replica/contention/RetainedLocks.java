package io.lazyrep.replica.contention;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the row locks of finished transactions until their writesets are applied here, so that
 * {@code SKIP LOCKED} gives concurrent transactions different rows.
 *
 * <p>The locks end with a rollback just before the apply. A locking statement that ran at that time
 * could take the rows, and one whose snapshot preceded the apply would fail on them. So such
 * statements and apply batches alternate. Correctness depends on none of this.
 */
public final class RetainedLocks {
  /** Ends the locks of a writeset that lost certification or was never submitted. */
  static final Duration RETENTION_TIMEOUT = Duration.ofMillis(250);

  /** The longest delay of an apply batch. */
  static final Duration DRAIN_TIMEOUT = Duration.ofMillis(40);

  private enum Phase {
    EXECUTING,
    DRAINING,
    APPLYING
  }

  private final Scheduler scheduler;
  private final Runnable drainListener;

  /** What ends each retained transaction, by the changes of its writeset. */
  private final Map<ByteBuffer, Runnable> releasers = new HashMap<>();

  private final Set<Run> waitingRuns = new LinkedHashSet<>();
  private final Set<Run> activeRuns = new LinkedHashSet<>();
  private Phase phase = Phase.EXECUTING;
  private Cancellable drainTimer = () -> {};

  /** {@code drainListener} runs when {@link #tryBeginApply} would succeed after it has failed. */
  public RetainedLocks(Scheduler scheduler, Runnable drainListener) {
    this.scheduler = scheduler;
    this.drainListener = drainListener;
  }

  /** The first Run of a transaction that retains its locks. Cancel it once it has completed. */
  public final class Run implements Cancellable {
    private final Runnable task;

    private Run(Runnable task) {
      this.task = task;
    }

    /** Runs the task between two apply batches, which may be inside this call. */
    public void start() {
      if (phase == Phase.EXECUTING) {
        activeRuns.add(this);
        task.run();
      } else {
        waitingRuns.add(this);
      }
    }

    @Override
    public void cancel() {
      waitingRuns.remove(this);
      if (activeRuns.remove(this) && activeRuns.isEmpty() && phase == Phase.DRAINING) {
        drainTimer.cancel();
        drainTimer = scheduler.schedule(Duration.ZERO, RetainedLocks.this::endDrain);
      }
    }
  }

  public Run createRun(Runnable task) {
    return new Run(task);
  }

  /**
   * Takes over a transaction that has finished with {@code changes}, and ends it with {@code
   * rollback}.
   */
  public void retain(Runnable rollback, byte[] changes) {
    ByteBuffer key = ByteBuffer.wrap(changes);
    if (changes.length == 0 || releasers.containsKey(key)) {
      rollback.run();
      return;
    }
    Cancellable timeout = scheduler.schedule(RETENTION_TIMEOUT, () -> release(key));
    releasers.put(
        key,
        () -> {
          timeout.cancel();
          rollback.run();
        });
  }

  /** Returns whether the applier may start a batch. If so, it must call {@link #endApply} later. */
  public boolean tryBeginApply() {
    if (phase == Phase.EXECUTING && !releasers.isEmpty()) {
      phase = activeRuns.isEmpty() ? Phase.APPLYING : Phase.DRAINING;
      if (phase == Phase.DRAINING) {
        drainTimer = scheduler.schedule(DRAIN_TIMEOUT, this::endDrain);
      }
    }
    return phase != Phase.DRAINING;
  }

  /** Rolls back the transactions whose writesets are in {@code batch}. */
  public void releaseLocks(List<CommittedWriteset> batch) {
    for (int index = 0; index < batch.size() && !releasers.isEmpty(); index++) {
      release(ByteBuffer.wrap(batch.get(index).changes()));
    }
  }

  /** Starts the runs that waited. Idempotent. */
  public void endApply() {
    drainTimer.cancel();
    phase = Phase.EXECUTING;
    while (!waitingRuns.isEmpty() && phase == Phase.EXECUTING) {
      Run run = waitingRuns.iterator().next();
      waitingRuns.remove(run);
      run.start();
    }
  }

  private void endDrain() {
    // A run that has outlasted the timeout delays no further batch.
    activeRuns.clear();
    phase = Phase.APPLYING;
    drainListener.run();
  }

  private void release(ByteBuffer changes) {
    Runnable releaser = releasers.remove(changes);
    if (releaser != null) {
      releaser.run();
    }
  }
}
