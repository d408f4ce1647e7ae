package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import org.jspecify.annotations.Nullable;

/**
 * The protocol of a transaction outside the lease. Certification decides its conflicts, so its
 * native locks may end with its last run.
 */
final class CertifiedLocks implements LockProtocol {
  private final PostgresTransaction transaction;
  private final TransactionServices services;
  private final TransactionStart start;

  /** Present at READ COMMITTED, from the start of the first run. */
  private @Nullable VersionTracker tracker;

  CertifiedLocks(
      PostgresTransaction transaction, TransactionServices services, TransactionStart start) {
    this.transaction = transaction;
    this.services = services;
    this.start = start;
  }

  @Override
  public boolean isAtHome() {
    return false;
  }

  @Override
  public StatementTracker createTracker(PooledBackend backend) {
    tracker = new VersionTracker(services, start, backend.connection);
    return tracker;
  }

  @Override
  public boolean acceptsOutput() {
    if (tracker != null && tracker.needsLease()) {
      transaction.refuseLease();
    }
    return !transaction.hasEnded();
  }

  @Override
  public boolean withholdResult(Runnable recheck) {
    return !acceptsOutput();
  }

  @Override
  public Outcome.@Nullable Finished buildPreview() {
    RunExecutor executor = transaction.getExecutor();
    FinishPreviewer.PrecomputedWriteset preview =
        start.mode() == TransactionStart.Mode.NORMAL
                && !start.isPinned()
                && !executor.hasChangedParameters()
            ? transaction
                .getPreviewer()
                .buildPreview(
                    transaction.getRun().entries(),
                    executor.getWriter(),
                    executor.getSnapshotVersion())
            : null;
    return preview == null ? null : new Outcome.Finished(preview.writeset(), null, false, false);
  }

  @Override
  public void releaseLocksEarly(Runnable rollback) {
    rollback.run();
  }
}
