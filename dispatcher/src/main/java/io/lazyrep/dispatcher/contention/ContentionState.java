package io.lazyrep.dispatcher.contention;

import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * What {@link ContentionControl} has decided for one transaction. Only this package sets the
 * fields, and the transaction path uses the public methods.
 */
public final class ContentionState {
  /** The key of its {@link Contention}. */
  @Nullable String firstShape;

  /** Present until its end, if it is interactive and its shape has lost a conflict before. */
  @Nullable RowPredictor predictor;

  /** Valid while {@link #predictor} is present. */
  long firstStatementHash;

  /** Held from before its snapshot until its end, if its shape is contended. */
  @Nullable Permit permit;

  /** Whether {@link #permit} is one of those whose number adapts to the losses of its shape. */
  boolean isLimitedByShape;

  /** Whether it runs on the replica of {@link #permit}. */
  boolean followsPermit;

  /** Whether its row's queue was full, so that it may only read. */
  boolean isShed;

  /** Present while it waits for a group or runs in one. */
  @Nullable StatementQueue queue;

  /** The schema version at which its statement was found fit for a group. */
  long analyzedSchemaVersion;

  TransactionStart.Mode mode = TransactionStart.Mode.NORMAL;

  public TransactionStart.Mode getMode() {
    return mode;
  }

  /** Whether it holds a permit or waits for one. */
  public boolean hasPermit() {
    return permit != null;
  }

  /** Whether it runs on the replica of its permit, after the commits of the previous holders. */
  public boolean followsPermit() {
    return followsPermit && permit != null;
  }

  /** The highest version that the holders of its permit have committed, or 0. */
  public long getPermitVersion() {
    return permit == null ? 0 : permit.getVersion();
  }

  /** Returns the healthy replica on which the holders of the permit that it follows meet. */
  public @Nullable ReplicaConnection findPermitReplica(long nowNanos) {
    return followsPermit && permit != null ? permit.findReplica(nowNanos) : null;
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

  /** Tells the row predictor how a transaction that the client has ended itself turned out. */
  public void recordEnd(boolean isReadOnly) {
    if (predictor != null) {
      predictor.recordEnd(isReadOnly);
    }
  }

  /** Releases its permit. Idempotent. */
  public void release() {
    predictor = null;
    if (permit != null) {
      permit.cancel();
      permit = null;
    }
  }

  /** Returns false if it had already left, because its client has gone. */
  boolean leaveQueue() {
    boolean wasQueued = queue != null;
    queue = null;
    return wasQueued;
  }
}
