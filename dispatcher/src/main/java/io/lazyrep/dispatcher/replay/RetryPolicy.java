package io.lazyrep.dispatcher.replay;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.dispatcher.model.WaitLimit;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.LockLimits;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Decides whether and when a transaction whose results the client has not seen runs again. */
public final class RetryPolicy {
  private static final Duration MAX_BACKOFF = Duration.ofMillis(20);
  private static final Duration MAX_WAIT_BACKOFF = Duration.ofMillis(50);

  /** A statement that outlasts the retry period still gets this many attempts. */
  private static final int MIN_ATTEMPTS = 12;

  private static final int LARGE_WRITESET_KEYS = 64;
  private static final int LOSSES_BEFORE_LARGE_LEASE = 2;

  private static final int LOSSES_BEFORE_DEFINITIONS_LEASE = 3;
  private static final int LOSSES_BEFORE_LEASE = 10;
  private static final long STARVATION_NANOS = 1_000_000_000;

  private final ClusterAccess cluster;
  private final long startNanos;
  private int lossCount;
  private int waitCount;

  public RetryPolicy(ClusterAccess cluster, long startNanos) {
    this.cluster = cluster;
    this.startNanos = startNanos;
  }

  /** Whether an error of the engine reports a race, and was not raised by the user's own code. */
  public static boolean isConflict(Outcome.Failed failure) {
    if (!failure.sqlState().equals(SqlError.SERIALIZATION_FAILURE)
        && !failure.sqlState().equals("40P01")) {
      return false;
    }
    ByteBuf body =
        Unpooled.wrappedBuffer(failure.errorResponse()).skipBytes(WireFormat.HEADER_BYTES);
    ErrorFields error = ErrorFields.read(body);
    // A RAISE of the agent names its schema if another attempt can succeed.
    return !"exec_stmt_raise".equals(error.fields().get('R'))
        || "lazyrep_internal".equals(error.fields().get('s'));
  }

  /**
   * Whether {@code failure} is the engine's 40001 for a row that another transaction has changed.
   */
  public static boolean isRowConflict(Outcome.Failed failure) {
    return failure.sqlState().equals(SqlError.SERIALIZATION_FAILURE) && isConflict(failure);
  }

  /** Counts a lost conflict. Returns the delay before the retry, or null to report the error. */
  @Nullable Duration recordLoss() {
    if (++lossCount >= MIN_ATTEMPTS
        && cluster.getNanoTime() - startNanos > cluster.timeouts().startNanos()) {
      return null;
    }
    return lossCount == 1 ? Duration.ZERO : cluster.loop().computeBackoff(lossCount, MAX_BACKOFF);
  }

  /** Returns the error of the session's lock_timeout or statement_timeout, if one has expired. */
  public @Nullable SqlError findExpiredTimeout(SessionContext session) {
    WaitLimit limit = LockLimits.create(session, session.getTimeoutSettings(), startNanos);
    return limit != null && limit.hasExpired(cluster.getNanoTime()) ? limit.error() : null;
  }

  /** Returns the delay before a retry after an unavailable replica. */
  public Duration recordWait() {
    return cluster.loop().computeBackoff(++waitCount, MAX_WAIT_BACKOFF);
  }

  /**
   * Whether the transaction is unlikely to ever win unless it stops the other writers. A lease
   * delays all of them, so a small transaction gets one only after it has starved.
   */
  boolean needsLease(@Nullable Writeset lostWriteset) {
    if (lostWriteset != null && lossCount >= LOSSES_BEFORE_LARGE_LEASE && isLarge(lostWriteset)) {
      return true;
    }
    return lossCount >= LOSSES_BEFORE_LEASE
        && cluster.getNanoTime() - startNanos >= STARVATION_NANOS;
  }

  /** Whether a schema change should stop the other schema changes. */
  boolean needsDefinitionsLease() {
    return lossCount >= LOSSES_BEFORE_DEFINITIONS_LEASE;
  }

  private static boolean isLarge(Writeset writeset) {
    return writeset.tables().stream()
        .anyMatch(
            access ->
                access.mode() == TableAccess.Mode.EXCLUSIVE
                    || access.exclusiveKeys().length >= LARGE_WRITESET_KEYS);
  }
}
