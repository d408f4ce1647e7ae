package io.lazyrep.core.certification.client;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.HeldLock;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.certification.message.Terms;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.lease.HomeOrigin;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.Notification;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The certifier group as dispatchers and replicas see it. An instance belongs to one event loop.
 *
 * <p>Each call shares a packet with the others of its loop iteration, and is repeated across leader
 * changes until it is answered or cancelled. Callers own the timeouts. Callbacks never run inside
 * the call.
 */
public interface CertifierClient extends AutoCloseable {
  /** Another session holds the lock. */
  long LOCK_BUSY = -1;

  /** A holder of the lock waits, directly or through others, for a lock of the requester. */
  long LOCK_CYCLE = -2;

  /** A writeset on its way to a verdict. */
  @FunctionalInterface
  interface Submission {
    /** Stops waiting. Returns false only if no certifier can have received the writeset. */
    boolean abandon();
  }

  /** A position in the writeset stream. */
  interface Subscription extends Cancellable {
    /** While paused, a bounded number of bytes is still delivered. */
    void setPaused(boolean paused);

    /** While deferred, writesets may arrive one progress interval later, in fewer messages. */
    void setDeferred(boolean deferred);

    /** While throttled, the progress interval is longer, and so is the wait for a failed source. */
    void setThrottled(boolean throttled);
  }

  /** Receives committed writesets in version order. */
  interface StreamListener {
    /** Continues without a gap or a duplicate, also across sources. Hashes are already checked. */
    void onWritesets(List<CommittedWriteset> writesets);

    /** A source reported its committed version. Sent on connection and periodically. */
    void onCommittedVersion(long version);

    /** No certifier can read {@code version}, the next one. Repeats while the stream retries. */
    default void onLostVersion(long version) {}

    /** The log no longer holds the next version, or holds another history. The stream has ended. */
    void onUnavailable(String reason, boolean isOtherHistory);
  }

  /** Returns the highest {@linkplain Terms history} in which a leader is known. */
  long getHistoryId();

  /**
   * Runs {@code listener} when the history changes, before any answer of the new one is delivered.
   * All versions and epochs that the caller knows may then have another meaning, so the pending
   * commands of a home get no result. It may close this client.
   */
  void setHistoryListener(Runnable listener);

  /** False once no leader has answered for about 3 s. May be called from any thread. */
  default boolean hasLeaderContact() {
    return true;
  }

  /** Answers with a state that includes every commit that preceded this call. */
  Cancellable requestBarrier(long knownVersion, Consumer<Barrier> callback);

  /** Also asks for the rows of the tables in {@code rowTableMask}, as in {@code ScopeChanges}. */
  default Cancellable requestBarrier(
      long knownVersion, long rowTableMask, Consumer<Barrier> callback) {
    return requestBarrier(knownVersion, callback);
  }

  /**
   * Certifies {@code writeset}, which aborts unless {@code session} still holds every one of {@code
   * requiredLocks}. An {@code Expired} verdict on the only transmission is reported as an abort
   * with {@code SNAPSHOT_TOO_OLD}.
   */
  Submission certify(
      TransactionId id,
      Writeset writeset,
      SessionId session,
      List<LockName> requiredLocks,
      Consumer<Verdict> callback);

  /**
   * As {@link #certify}, but the leader may delay the log entry until {@code entryIntervalNanos}
   * after its previous one.
   */
  default Submission certifyPaced(
      Command.Certify command, long entryIntervalNanos, Consumer<Verdict> callback) {
    return certify(
        command.id(), command.writeset(), command.session(), command.requiredLocks(), callback);
  }

  /** Certifies the writeset of a transaction that has run under the lease. */
  Submission certifyAtHome(Command.Certify command, HomeOrigin origin, Consumer<Verdict> callback);

  /** Returns the verdict of {@code id}, after it has logged an abort if there is none yet. */
  Cancellable resolve(TransactionId id, Consumer<Verdict> callback);

  /**
   * Tries once to take a lock. It is not counted: a session holds a lock in a mode or does not.
   * This client renews its sessions' locks, and the leader revokes them when the client is silent.
   * The callback gets {@link #LOCK_BUSY}, {@link #LOCK_CYCLE} or a version. That is at least the
   * last commit of a holder in a conflicting mode. A refused session counts as waiting for the lock
   * until its next lock call.
   */
  void tryLock(SessionId session, LockName name, boolean shared, LongConsumer callback);

  /**
   * Runs {@code listener} whenever a refused {@link #tryLock} of {@code session} may now succeed.
   */
  default Cancellable watchLockReleases(SessionId session, Runnable listener) {
    return () -> {};
  }

  /** Tells whether {@code lock} was still held at some instant after this call. */
  Cancellable checkLock(HeldLock lock, Consumer<Boolean> callback);

  /** Releases a lock. A session's lock calls take effect in call order. */
  void unlock(SessionId session, LockName name, boolean shared, Runnable callback);

  /** Logs {@code command}, at least once, and reports the result of one application. */
  Cancellable submit(Command command, Consumer<CommandResult> callback);

  /** Answers with every version that an operator skipped before this call. */
  Cancellable readSkippedVersions(Consumer<SkippedVersions> callback);

  /** Streams every writeset after {@code position}, and switches source when one falls behind. */
  Subscription subscribe(LogPosition position, StreamListener listener);

  /**
   * Streams the notifications of the versions after {@code version}, once each and in order. If the
   * log no longer has some, {@code lossListener} gets the last lost version, and the stream
   * continues after it.
   */
  Cancellable subscribeToNotifications(
      long version, BiConsumer<Long, List<Notification>> listener, LongConsumer lossListener);

  @Override
  void close();
}
