package io.lazyrep.dispatcher.contention;

import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.dispatcher.group.StatementGroup;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * What {@link ContentionControl} has decided for one transaction. Only this package sets the
 * fields, and the transaction path uses the public methods.
 */
public final class ContentionState {
  /** The key of its {@link Contention}. */
  @Nullable String firstShape;

  /** The batch with the statement of {@link #firstShape}. */
  @Nullable Batch firstBatch;

  /** Present if its shape has lost a conflict. */
  public @Nullable Contention history;

  boolean isContended;

  /** That of a row whose conflict it has lost. It is held until the end of the transaction. */
  @Nullable Permit permit;

  /** Present while it waits for a group or runs in one. */
  public @Nullable GroupMembership queue;

  /** The schema version at which its statement was found fit for a group. */
  public long analyzedSchemaVersion;

  public TransactionStart.Mode mode = TransactionStart.Mode.NORMAL;

  public TransactionStart.Mode getMode() {
    return mode;
  }

  /** Whether it holds a permit or waits for one. */
  public boolean hasPermit() {
    return permit != null;
  }

  public boolean awaitsPermit() {
    return permit != null && permit.isAwaited();
  }

  /** Whether it, or the transactions that begin like it, keep losing conflicts. */
  public boolean isContended() {
    // The permit orders groups. At home they would also queue behind each single statement.
    return isContended && mode != TransactionStart.Mode.GROUP;
  }

  /** Whether its replay after a conflict is likely to have other results. */
  public boolean expectsFailedMove() {
    return history != null && history.hasFutileMoves();
  }

  /** Records the result of a replay after a conflict. */
  public void recordMove(boolean hasFailed) {
    if (history != null) {
      history.recordMove(hasFailed);
    }
  }

  /** The highest version that the holders of its permit have committed, or 0. */
  public long getPermitVersion() {
    return permit == null ? 0 : permit.getVersion();
  }

  /**
   * Whether it is a group whose {@code result} has effects that belong to one session, or may have
   * run client code that a schema change added after the analysis.
   */
  public boolean isUngroupable(Completion result, long replicaSchemaVersion) {
    return mode == TransactionStart.Mode.GROUP
        && (replicaSchemaVersion > analyzedSchemaVersion
            || StatementGroup.hasSessionEffects(result));
  }

  /** Passes a CancelRequest to the group queue of {@code owner}. Returns false if it has none. */
  public boolean cancelInQueue(Transaction owner) {
    if (queue == null) {
      return false;
    }
    queue.cancel(owner);
    return true;
  }

  /** Removes {@code owner}, whose client has gone, from its group queue if it has one. */
  public void abandonQueue(Transaction owner) {
    if (queue != null) {
      queue.remove(owner);
    }
  }

  /** Ends the wait for its permit, which it keeps until {@link #release}. */
  public void stopWaiting() {
    if (permit != null) {
      permit.stopWaiting();
    }
  }

  /** Releases its permit. Idempotent. */
  public void release() {

    if (permit != null) {
      permit.cancel();
      permit = null;
    }
  }

  /** Returns false if it had already left, because its client has gone. */
  public boolean leaveQueue() {
    boolean wasQueued = queue != null;
    queue = null;
    return wasQueued;
  }
}
