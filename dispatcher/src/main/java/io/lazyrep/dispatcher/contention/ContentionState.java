package io.lazyrep.dispatcher.contention;

import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ResultEffects;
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
  @Nullable Contention history;

  boolean isContended;

  /** That of a row whose conflict it has lost. It is held until the end of the transaction. */
  @Nullable Permit permit;

  /** Present while it waits for a group or runs in one. */
  @Nullable GroupMembership queue;

  /** The schema version at which its statement was found fit for a group. */
  long analyzedSchemaVersion;

  TransactionStart.Mode mode = TransactionStart.Mode.NORMAL;

  public TransactionStart.Mode getMode() {
    return mode;
  }

  /** Makes it the transaction of a group. */
  public void markGroup() {
    mode = TransactionStart.Mode.GROUP;
  }

  /** Whether the history of its shape lets it join a group. */
  public boolean mayJoinGroup(long nowNanos) {
    return isContended()
        && history != null
        && history.isContended(nowNanos)
        && history.isGroupable(nowNanos);
  }

  /** See {@link Contention#suspendGrouping}. */
  public void suspendGrouping(long nowNanos) {
    if (history != null) {
      history.suspendGrouping(nowNanos);
    }
  }

  public void enterQueue(GroupMembership membership) {
    queue = membership;
  }

  public long getAnalyzedSchemaVersion() {
    return analyzedSchemaVersion;
  }

  public void setAnalyzedSchemaVersion(long version) {
    analyzedSchemaVersion = version;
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
            || ResultEffects.hasSessionEffects(result));
  }

  /** Passes a CancelRequest to its group queue. Returns false if it has none. */
  public boolean cancelInQueue() {
    if (queue == null) {
      return false;
    }
    queue.cancel();
    return true;
  }

  /** Removes the transaction, whose client has gone, from its group queue if it has one. */
  public void abandonQueue() {
    if (queue != null) {
      queue.remove();
      queue = null;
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
