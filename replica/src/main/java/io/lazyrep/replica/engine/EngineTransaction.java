package io.lazyrep.replica.engine;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.lease.TableSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One attempt of a client transaction. The contract of {@code ReplicaRequest} applies. */
public interface EngineTransaction {
  /**
   * Runs {@code operations}, and then calls {@link TransactionListener#onComplete} once. If the
   * engine aborted the transaction while it was idle, this call reports it.
   */
  void run(List<Operation> operations, boolean finish);

  /** Tells a transaction that awaits its verdict that it committed. One onComplete follows. */
  void commitLocalState(long version);

  /**
   * Precedes its first run under the lease. It then keeps its locks after it has returned a
   * writeset, until that is committed in place or {@link #abort} is called.
   */
  default void enterLease(HomeContext context) {}

  /** Returns the tables of its finished writeset whose conflicts native locks have decided. */
  default TableSet listLockedTables() {
    return TableSet.NONE;
  }

  /**
   * Returns a future that succeeds if the transaction has held its locks at some instant after this
   * call, has committed in place, or has closed its tables. No run is in progress.
   */
  default CompletableFuture<Void> confirmLocks() {
    return CompletableFuture.completedFuture(null);
  }

  /** As {@link #confirmLocks}, but any instant after it has returned its writeset suffices. */
  default CompletableFuture<Void> confirmFinish() {
    return confirmLocks();
  }

  /** Whether the engine has aborted it since it returned its writeset under the lease. */
  default boolean hasLostLocks() {
    return false;
  }

  /** The agent is submitting the finished writeset, which can now appear in the stream. */
  default void prepareCommit() {}

  /** Its writeset has committed as {@code version} under the lease. It then ends by itself. */
  default void commitInPlace(long version) {
    abort();
  }

  /** Between two runs, returns the current settings that decide which locks a statement awaits. */
  default CompletableFuture<Map<String, String>> readLockSettings() {
    return CompletableFuture.completedFuture(Map.of());
  }

  /** Cancels the running or queued operations. */
  void cancel();

  /** Rolls back in any state and releases the connection. The listener gets no further call. */
  void abort();

  /** Stops or resumes the production of output, for flow control. */
  void setOutputPaused(boolean paused);

  /** Whether its first run waits for a lock without a connection, so that no timeout applies. */
  default boolean isSuspended() {
    return false;
  }

  /** Whether the dispatcher must not apply {@code lock_timeout} while it is suspended. */
  default boolean needsBackendForLockTimeout() {
    return false;
  }

  /** Whether it no longer holds a snapshot, as after the engine aborted it while it was idle. */
  default boolean hasEnded() {
    return false;
  }
}
