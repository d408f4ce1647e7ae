package io.lazyrep.core.execution;

import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.lease.HomeRequest;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Protocol;
import io.lazyrep.core.writeset.TransactionId;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages from a dispatcher to a replica. Ids are unique within a link. Closing the link aborts
 * its attempts and closes its pinned sessions. A message for an ended attempt is ignored, except
 * that {@link Run}, {@link RollBack} and {@link Resolve} are always answered.
 */
public sealed interface ReplicaRequest {
  Protocol<ReplicaRequest, ReplicaResponse> PROTOCOL =
      new Protocol<>("execution", ReplicaRequest.class, ReplicaResponse.class);

  /** A replica pauses an attempt while more than this many bytes of Output are unacknowledged. */
  int OUTPUT_WINDOW_BYTES = 1 << 20;

  /** After this time without a request, a replica aborts the link's attempts that can write. */
  Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

  /**
   * Runs operations. The reply is any number of Output messages and then one Done. An attempt has
   * one Run in flight. An operation that starts {@code COPY FROM STDIN} is the last of its Run,
   * which does not finish.
   *
   * @param start present in the first Run of an attempt
   * @param requiredVersion delays a later Run until the replica has applied it, for a statement at
   *     READ COMMITTED or for one that takes the snapshot; otherwise 0
   * @param finish whether to end the transaction after the operations and return its writeset
   * @param home present in every Run under the lease. An attempt at snapshot isolation may have it
   *     only from a later Run on.
   */
  record Run(
      long attemptId,
      @Nullable TransactionStart start,
      long requiredVersion,
      List<Operation> operations,
      boolean finish,
      @Nullable HomeRequest home)
      implements ReplicaRequest {
    /** Creates a Run outside the lease. */
    public Run(
        long attemptId,
        @Nullable TransactionStart start,
        long requiredVersion,
        List<Operation> operations,
        boolean finish) {
      this(attemptId, start, requiredVersion, operations, finish, null);
    }
  }

  /** Rolls the attempt back in any state. No reply, and a Run in flight gets no Done. */
  record Abort(long attemptId) implements ReplicaRequest {}

  /**
   * Aborts an attempt under the lease that has no Run in flight. A later {@link Abort} has no
   * effect. The reply is a Done, after which no new statement at home sees the attempt's locks.
   */
  record RollBack(long attemptId) implements ReplicaRequest {}

  /**
   * Cancels the Run in flight, which then ends with 57014 unless it was about to complete. A COPY
   * that continues fails in its next Run.
   */
  record Cancel(long attemptId) implements ReplicaRequest {}

  /**
   * Commits an attempt that awaits its verdict, as {@code version} if it has a writeset. A replica
   * commits no temporary table or held cursor without it. The reply is a Done.
   */
  record Resolve(long attemptId, long version) implements ReplicaRequest {}

  /**
   * Makes the home submit the writeset of a finished attempt under the lease. The reply is Decided,
   * or a Done if it has not been submitted. A later Abort only suppresses the reply.
   */
  record Submit(long attemptId, TransactionId transactionId, List<LockName> advisoryLocks)
      implements ReplicaRequest {}

  /**
   * Asks the replica to be the home of the epoch after {@code previousEpoch}. The reply is
   * HomeNamed, or Unavailable.
   */
  record AcquireHome(long requestId, long previousEpoch) implements ReplicaRequest {}

  /**
   * Asks the home to end {@code epoch}, unless a transaction or a pinned session needs it. That
   * includes a writer of a leased table outside the lease. The reply is HomeYielded, or
   * Unavailable.
   */
  record YieldHome(long requestId, long epoch) implements ReplicaRequest {}

  /**
   * The sender has no open writer of the tables of a DrainRequested on another replica.
   *
   * @param hasWriters whether a trial has expired instead
   */
  record Drained(long drainId, boolean hasWriters) implements ReplicaRequest {}

  /** Has the home drain {@code tables} for {@code trialNanos}, without a lease or an abort. */
  record TryDrain(long requestId, TableSet tables, long trialNanos) implements ReplicaRequest {}

  /** The dispatcher has consumed {@code byteCount} bytes of Output messages. */
  record Acknowledge(long attemptId, int byteCount) implements ReplicaRequest {}

  /** The dispatcher has memory for the response of the attempt's Offer. */
  record Accept(long attemptId) implements ReplicaRequest {}

  /**
   * The return value of the attempt's pending lock function, once {@code requiredVersion} is
   * applied.
   */
  record LockResult(long attemptId, boolean result, long requiredVersion)
      implements ReplicaRequest {
    public LockResult(long attemptId, boolean result) {
      this(attemptId, result, 0);
    }
  }

  /** Ends an attempt's wait for admission at home, if the engine has a connection. No reply. */
  record Admit(long attemptId) implements ReplicaRequest {}

  /** Discards the state of a pinned session. */
  record CloseSession(SessionId session) implements ReplicaRequest {}

  /** Analyzes a statement once {@code requiredVersion} is applied. The reply is Analyzed. */
  record Analyze(long requestId, long requiredVersion, SessionState state, Statement statement)
      implements ReplicaRequest {}

  /**
   * Finds the tables that a session may lease, once {@code requiredVersion} is applied. The reply
   * is TablesResolved.
   *
   * @param attemptId the session's open attempt, whose settings override {@code state}, or 0
   */
  record ResolveTables(
      long requestId,
      long requiredVersion,
      long attemptId,
      SessionState state,
      boolean isPinned,
      List<TableReference> references)
      implements ReplicaRequest {}

  /** Waits until {@code requiredVersion} is applied. The reply is IndexChangeProgress. */
  record AdvanceIndexChange(long requestId, long requiredVersion, IndexChangeRequest request)
      implements ReplicaRequest {}

  /** Looks a user up once {@code requiredVersion} is applied. The reply is Verifier. */
  record FetchVerifier(long requestId, long requiredVersion, String user)
      implements ReplicaRequest {}

  /**
   * Waits for the only permit of the semaphore {@code key}, which expires by itself. The reply is
   * PermitGranted, or Unavailable.
   */
  record AcquirePermit(long requestId, long key) implements ReplicaRequest {}

  /**
   * Withdraws an AcquirePermit or releases its permit. No reply.
   *
   * @param version a committed version that the next holder should see, or 0
   */
  record ReleasePermit(long requestId, long version) implements ReplicaRequest {}

  /**
   * Sent every second on a link with attempts. TCP keepalives also succeed for a paused process.
   */
  record KeepAlive() implements ReplicaRequest {}

  /**
   * While {@code isDeferred}, the link carries no attempt, and gets a heartbeat only once per
   * {@link ReplicaResponse#DEFERRED_HEARTBEAT_INTERVAL}. A replica whose links are all deferred
   * applies in its largest batches. A new link is not deferred.
   */
  record Defer(boolean isDeferred) implements ReplicaRequest {}

  /** The reply is a Pong, unless the replica's engine does not respond. */
  record Ping(long requestId) implements ReplicaRequest {}
}
