package io.lazyrep.core.execution;

import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.lease.TableSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Messages from a replica to a dispatcher. */
public sealed interface ReplicaResponse {
  /**
   * The longest interval between two messages of a running replica, which is also the mean one
   * between two {@link Heartbeat} messages.
   */
  Duration HEARTBEAT_INTERVAL = Duration.ofMillis(10);

  /** Replaces {@link #HEARTBEAT_INTERVAL} after a {@link ReplicaRequest.Defer}. */
  Duration DEFERRED_HEARTBEAT_INTERVAL = Duration.ofMillis(100);

  /** A larger response needs an {@link Offer}. */
  int MAX_UNOFFERED_BYTES = 1 << 20;

  /**
   * Sent on connection and periodically.
   *
   * @param isServing false while the replica recovers; it then aborts attempts with 57P03
   * @param historyId the history to which the replica's versions belong
   * @param queueLength the attempts that are held back or running, from all dispatchers
   * @param idleDelayNanos the part of its lag for which it has deliberately delayed its apply
   * @param isFull whether a further interactive transaction would wait for a connection
   * @param oldestSnapshotVersion the applied version at the start of its oldest open transaction,
   *     or {@code Long.MAX_VALUE} without one
   * @param hasOpenImage whether it is being copied or checksummed, for a backup or a rebuild
   * @param hasLeaderContact false if no certifier leader answers it, or if it cannot pass the
   *     answers to sequence and lock calls on to its engine. Dispatchers then prefer any other
   *     replica.
   * @param keepsHome whether it drains, and still accepts transactions at home for its lock holders
   */
  record Heartbeat(
      boolean isServing,
      long historyId,
      long appliedVersion,
      int queueLength,
      long idleDelayNanos,
      boolean isFull,
      long oldestSnapshotVersion,
      boolean hasOpenImage,
      boolean hasLeaderContact,
      boolean keepsHome)
      implements ReplicaResponse {}

  /** The first parts of a large result, as whole backend messages. */
  record Output(long attemptId, byte[] messages) implements ReplicaResponse {}

  /**
   * The end of a Run.
   *
   * @param messages the rest of the output, which needs no acknowledgement
   * @param schemaVersion as in {@link Analyzed}
   */
  record Done(
      long attemptId,
      byte[] messages,
      Completion completion,
      long appliedVersion,
      long schemaVersion)
      implements ReplicaResponse {}

  /**
   * The attempt's next response has {@code byteCount} bytes. It and those behind it are withheld
   * until an Accept, or dropped by an Abort.
   */
  record Offer(long attemptId, long byteCount) implements ReplicaResponse {}

  /**
   * Repeated while the attempt's first Run waits outside the engine. The dispatcher must enforce
   * the session's timeouts.
   *
   * @param awaitsLock false if it waits for admission, and so may conflict with no lock, or if only
   *     its backend can apply its lock_timeout
   */
  record Queued(long attemptId, boolean awaitsLock) implements ReplicaResponse {}

  /**
   * A {@code COPY FROM STDIN} that is between two Runs has an error, output or a lock call, which
   * the next Run returns. The dispatcher must not wait for its client's next message.
   */
  record CopyPending(long attemptId) implements ReplicaResponse {}

  /**
   * The reply to Submit. A commit is visible at home by now. If the attempt awaited its verdict and
   * has committed, a Done follows, as after a Resolve.
   */
  record Decided(long attemptId, Verdict verdict) implements ReplicaResponse {}

  /** The reply to AcquireHome. Another replica may have become the home of {@code lease}. */
  record HomeNamed(long requestId, Lease lease) implements ReplicaResponse {}

  /** The reply to YieldHome. If {@code hasEpochEnded}, a takeover aborts no transaction. */
  record HomeYielded(long requestId, boolean hasEpochEnded) implements ReplicaResponse {}

  /**
   * The home will lease {@code tables} after a Drained from each link, or after a timeout.
   *
   * @param trialNanos that of a TryDrain, which no lease follows, or else 0
   */
  record DrainRequested(long drainId, TableSet tables, boolean isBrief, long trialNanos)
      implements ReplicaResponse {}

  /** The reply to TryDrain. */
  record DrainTried(long requestId, boolean hasWriters) implements ReplicaResponse {}

  /**
   * The log has answered the request that followed the drain, so later barriers show its result. Or
   * no request will follow.
   */
  record DrainEnded(long drainId) implements ReplicaResponse {}

  /** The running statement waits for a LockResult. */
  record LockCalled(long attemptId, LockCall call) implements ReplicaResponse {}

  /**
   * The reply to Analyze.
   *
   * @param schemaVersion at least the version of every schema change that the analysis can reflect,
   *     or 0 if the replica has applied none since it started
   */
  record Analyzed(long requestId, Analysis analysis, long schemaVersion)
      implements ReplicaResponse {}

  /**
   * The reply to ResolveTables, with the settings that it has read from the attempt.
   *
   * @param treeMembers describes those of {@code tables} that have a parent or a child
   */
  record TablesResolved(
      long requestId,
      List<String> tables,
      List<TreeMember> treeMembers,
      Map<String, String> settings)
      implements ReplicaResponse {}

  /** The reply to AdvanceIndexChange. */
  record IndexChangeProgress(long requestId, IndexChangeStatus status) implements ReplicaResponse {}

  /** {@code credentials} is null if the user cannot log in. */
  record Verifier(long requestId, @Nullable Credentials credentials) implements ReplicaResponse {}

  /**
   * The reply to AcquirePermit.
   *
   * @param version the highest version of a ReleasePermit since the semaphore was last free, or 0
   */
  record PermitGranted(long requestId, long version) implements ReplicaResponse {}

  /** The replica could not serve a request that has a {@code requestId}. Another replica may. */
  record Unavailable(long requestId) implements ReplicaResponse {}

  /** The reply to Ping. */
  record Pong(long requestId) implements ReplicaResponse {}
}
