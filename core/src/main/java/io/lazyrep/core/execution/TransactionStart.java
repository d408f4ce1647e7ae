package io.lazyrep.core.execution;

import io.lazyrep.core.certification.message.SessionId;
import org.jspecify.annotations.Nullable;

/**
 * The context of a transaction attempt.
 *
 * @param requiredVersion the replica holds the attempt until it has applied this version
 * @param isExplicit whether the client sent {@code BEGIN}
 * @param isPinned whether an earlier outcome pinned the session to this replica; the attempt fails
 *     with {@link Outcome.SessionLost} if that state no longer exists
 * @param isReadCommitted whether each statement takes its own snapshot. Each later Run then has its
 *     own required version. The embedded engine ignores it.
 * @param hasAdvisoryLocks whether the session already holds one, so that others can wait for it
 * @param addresses null unless the transaction belongs to one client with a TCP connection
 */
public record TransactionStart(
    SessionId session,
    SessionState state,
    long requiredVersion,
    boolean isExplicit,
    boolean isReadOnly,
    boolean isPinned,
    Mode mode,
    boolean isReadCommitted,
    boolean hasAdvisoryLocks,
    @Nullable SocketAddresses addresses) {

  /** Creates the start of a transaction at snapshot isolation that ends with a rollback. */
  public TransactionStart(
      SessionId session,
      SessionState state,
      long requiredVersion,
      boolean isExplicit,
      boolean isReadOnly,
      boolean isPinned,
      Mode mode) {
    this(
        session,
        state,
        requiredVersion,
        isExplicit,
        isReadOnly,
        isPinned,
        mode,
        false,
        false,
        null);
  }

  public TransactionStart toReadWrite() {
    return new TransactionStart(
        session,
        state,
        requiredVersion,
        isExplicit,
        false,
        isPinned,
        mode,
        isReadCommitted,
        hasAdvisoryLocks,
        addresses);
  }

  /** The treatment of a transaction whose kind keeps conflicting. */
  public enum Mode {
    NORMAL,
    /** Each statement stands for an autocommit transaction, so no constraint is deferred. */
    GROUP
  }
}
