package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The open transactions under the lease. It decides which runs get a {@link RunSavepoint}: all
 * while a transaction with DDL is open, and otherwise a limited number, because any holder of a row
 * lock can still run DDL. A subtransaction for each run would slow down a busy server.
 */
final class LeaseUsers {
  private static final long SAVEPOINT_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final long SAVEPOINT_BURST_NANOS = 100 * SAVEPOINT_INTERVAL_NANOS;

  /** How long DDL lets the earlier runs without a savepoint take their table locks. */
  private static final Duration DDL_DELAY = Duration.ofMillis(50);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private final Scheduler scheduler;
  private final Set<LeasedLocks> users = new LinkedHashSet<>();
  private final Set<LeasedLocks> schemaChangers = new HashSet<>();

  /** The time at which the optional savepoints so far would be due at their maximum rate. */
  private long savepointDueNanos;

  LeaseUsers(Scheduler scheduler) {
    this.scheduler = scheduler;
    savepointDueNanos = scheduler.getNanoTime();
  }

  void add(LeasedLocks user) {
    users.add(user);
  }

  void remove(LeasedLocks user) {
    users.remove(user);
    schemaChangers.remove(user);
  }

  boolean isEmpty() {
    return users.isEmpty();
  }

  List<LeasedLocks> listOthers(PostgresTransaction transaction) {
    return users.stream().filter(other -> other.getTransaction() != transaction).toList();
  }

  /** Precedes a run with DDL. Returns a future of the time at which it may start, or null. */
  @Nullable CompletableFuture<Void> addSchemaChanger(LeasedLocks user) {
    if (!schemaChangers.add(user) || !hasRunWithoutSavepoint(user)) {
      return null;
    }
    CompletableFuture<Void> start = new CompletableFuture<>();
    awaitRuns(user, start, scheduler.getNanoTime() + DDL_DELAY.toNanos());
    return start;
  }

  private void awaitRuns(LeasedLocks user, CompletableFuture<Void> start, long deadlineNanos) {
    if (scheduler.getNanoTime() - deadlineNanos < 0 && hasRunWithoutSavepoint(user)) {
      scheduler.schedule(POLL_INTERVAL, () -> awaitRuns(user, start, deadlineNanos));
    } else {
      start.complete(null);
    }
  }

  private boolean hasRunWithoutSavepoint(LeasedLocks user) {
    return users.stream().anyMatch(other -> other != user && other.runsWithoutSavepoint());
  }

  /** Whether the next run of {@code user} gets a savepoint. */
  boolean grantSavepoint(LeasedLocks user, boolean acceptsOptional) {
    if (schemaChangers.size() > (schemaChangers.contains(user) ? 1 : 0)) {
      return true;
    }
    long nowNanos = scheduler.getNanoTime();
    long backlogNanos = Math.max(0, savepointDueNanos - nowNanos);
    if (users.size() == 1 || !acceptsOptional || backlogNanos > SAVEPOINT_BURST_NANOS) {
      return false;
    }
    savepointDueNanos = nowNanos + backlogNanos + SAVEPOINT_INTERVAL_NANOS;
    return true;
  }
}
