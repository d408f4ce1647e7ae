package io.lazyrep.engine.postgres.pool;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.engine.postgres.session.ClientSettings;
import org.jspecify.annotations.Nullable;

/** A user of a {@link PooledBackend}. */
public interface Borrower {
  ClientSettings getSettings();

  /** The session for which it can run user code, or null if it runs none. */
  default @Nullable SessionId getSession() {
    return null;
  }

  /** Whether it may keep its backend while it waits for its client. */
  boolean isInteractive();

  /** Whether its statements often wait for row locks, and then use no core. */
  default boolean isAtHome() {
    return false;
  }

  /** Whether it is at home and can have locked rows, so that others must wait for it. */
  default boolean mayHoldAwaitedLocks() {
    return false;
  }

  /** Whether its writeset is submitted under the lease, so that no statement may be cancelled. */
  default boolean isCommitPending() {
    return false;
  }

  /** Whether the key connection can be waiting for it on its own behalf, which times out. */
  default boolean isBuildingWithLocks() {
    return false;
  }

  /** Whether it ends at {@code postgres.max_transaction_age_ms}. */
  default boolean hasAgeLimit() {
    return true;
  }

  /** Returns true if it releases the locks of its current run soon, without an abort. */
  default boolean tryUndoRun() {
    return false;
  }

  /** Whether its session held an advisory lock when it started. */
  default boolean hasAdvisoryLocks() {
    return false;
  }

  /** Whether its code can change {@code lock_timeout}, or catch the error of its expiry. */
  default boolean needsBackendForLockTimeout() {
    return false;
  }

  /** Releases its backend and joins the {@link LockWaiterQueue}, if it can start again. */
  default boolean trySuspend() {
    return false;
  }

  /** Whether its session would not notice that the custom parameter {@code name} is defined. */
  boolean acceptsCustomSetting(String name);

  /** The borrower must call {@link PooledBackend#release} later, exactly once. */
  void onAcquired(PooledBackend backend);

  /** Ends the borrower with {@code error}, whether it waits for a backend or has one. */
  void abortWith(SqlError error);

  /** Like {@link #abortWith}, but also cancels a running commit, which can still succeed. */
  default void interruptWith(SqlError error) {
    abortWith(error);
  }
}
