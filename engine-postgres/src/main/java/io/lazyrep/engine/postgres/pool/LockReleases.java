package io.lazyrep.engine.postgres.pool;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rollbacks of lock holders that the server has not completed. A later statement waits for
 * them, because {@code SKIP LOCKED} and {@code NOWAIT} would see the locks of an ended transaction.
 */
public final class LockReleases {
  private CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);

  /** {@code rollback} must complete normally, also if its backend fails. */
  public void addRollback(CompletableFuture<Void> rollback) {
    if (!rollback.isDone()) {
      completion = completion.isDone() ? rollback : CompletableFuture.allOf(completion, rollback);
    }
  }

  /** Returns a future of the rollbacks that have begun so far, or null if all have completed. */
  public @Nullable CompletableFuture<Void> findPendingRollbacks() {
    return completion.isDone() ? null : completion;
  }
}
