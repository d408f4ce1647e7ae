package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.lease.HomeRequest;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.TransactionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One execution of a transaction on one replica. */
public final class Attempt {
  /** Receives the replies to the request in flight. */
  public interface Listener {
    /** The listener must acknowledge {@code messages} once it has consumed them. */
    void onOutput(Attempt attempt, byte[] messages);

    void onLockCall(Attempt attempt, LockCall call);

    /** See {@code ReplicaResponse.Queued}. */
    default void onQueued(Attempt attempt, boolean awaitsLock) {}

    /** Also reports the loss of the link, as an abort with 40001. */
    void onDone(Attempt attempt, byte[] messages, Completion completion);
  }

  /** Receives the one reply to {@link #submit}. */
  public interface VerdictListener {
    void onVerdict(Verdict verdict);

    /** The home has not submitted the writeset, and never will. */
    void onNotSubmitted(Outcome outcome);

    /** No reply will come, and the writeset can still commit. */
    void onHomeLost();
  }

  /**
   * A later commit asks the replica, which may have ended the idle transaction for a timeout. An
   * earlier one is as if the finish had come first, and its writeset had been slow to arrive.
   */
  private static final long MAX_PREVIEW_AGE_NANOS = 50_000_000;

  private final ReplicaConnection replica;
  private final long id;
  private final Executor guard;
  private @Nullable SqlError cancelCause;
  private @Nullable Listener listener;
  private Runnable copyListener = () -> {};
  private @Nullable OfferedResponse offer;
  private @Nullable Completion preview;
  private long previewNanos;
  private @Nullable VerdictListener verdictListener;

  /** The replies that have arrived since {@link #holdReplies}. */
  private @Nullable List<Runnable> heldReplies;

  /** That of the lease under which it runs, or 0. */
  private long epoch;

  private boolean isCommittedAtHome;
  private boolean awaitsLocalCommit;
  private long sentNanos;
  private long startVersion;
  private long requiredVersion;
  private boolean isFinishing;
  private boolean isReadCommitted;
  private boolean hasFailedRun;
  private boolean hasEnded;

  Attempt(ReplicaConnection replica, long id, Executor guard) {
    this.guard = guard;
    this.replica = replica;
    this.id = id;
  }

  public long getId() {
    return id;
  }

  public ReplicaConnection getReplica() {
    return replica;
  }

  /** When the latest request was sent. */
  public long getSentNanos() {
    return sentNanos;
  }

  /** The version that the replica had applied before the attempt took its latest snapshot. */
  public long getStartVersion() {
    return startVersion;
  }

  public boolean hasEnded() {
    return hasEnded;
  }

  /** Whether the replica has yet to report the version that the request in flight needs. */
  public boolean isHeldBack() {
    return replica.getAppliedVersion() < requiredVersion;
  }

  /**
   * Whether the replica has been silent for {@code timeoutNanos} and for as long as the transaction
   * had run before, which includes {@code earlierRunNanos}. Long transactions are costly to repeat,
   * and a replica can be silent while it sends a large writeset.
   */
  public boolean hasTimedOut(long nowNanos, long timeoutNanos, long earlierRunNanos) {
    long overdueNanos = replica.getOverdueNanos(nowNanos);
    return overdueNanos > timeoutNanos
        && overdueNanos > earlierRunNanos + (nowNanos - sentNanos - overdueNanos);
  }

  /** Whether the engine has reported an error for the latest Run. */
  public boolean hasFailedRun() {
    return hasFailedRun;
  }

  /** Whether the latest Run was to end the transaction. */
  public boolean isFinishing() {
    return isFinishing;
  }

  /**
   * Sends a Run. The attempt must not have ended.
   *
   * @param laterRequiredVersion as {@code Run.requiredVersion}
   */
  public void run(
      @Nullable TransactionStart start,
      long laterRequiredVersion,
      List<Operation> operations,
      boolean finish,
      @Nullable HomeRequest home,
      Listener runListener) {
    if (isUnderLease() && home == null) {
      throw new IllegalStateException("attempt " + id + " of epoch " + epoch + " has home=null");
    }
    requiredVersion = start == null ? laterRequiredVersion : start.requiredVersion();
    if (start != null) {
      isReadCommitted = start.isReadCommitted();
    }
    if (start != null || isReadCommitted) {
      startVersion = Math.max(startVersion, requiredVersion);
    }
    if (home != null) {
      epoch = home.epoch();
      preview = null;
    }
    isFinishing = finish;
    Completion finished = preview;
    preview = null;
    if (finished != null
        && finish
        && operations.isEmpty()
        && laterRequiredVersion == 0
        && replica.getScheduler().getNanoTime() - previewNanos < MAX_PREVIEW_AGE_NANOS) {
      finishWithPreview(finished, runListener);
      return;
    }
    sendRequest(
        new ReplicaRequest.Run(id, start, laterRequiredVersion, operations, finish, home),
        runListener);
  }

  /** The replica rolls back while the writeset is certified. */
  private void finishWithPreview(Completion finished, Listener runListener) {
    sendRequest(new ReplicaRequest.Abort(id), runListener);
    replica
        .getScheduler()
        .execute(
            () -> {
              if (!hasEnded) {
                deliverReply(() -> deliverDone(new byte[0], finished));
              }
            });
  }

  /** Tells an attempt that awaits its verdict that it committed. */
  public void resolve(long version, Listener resolveListener) {
    requiredVersion = 0;
    if (isCommittedAtHome) {
      // The home has the verdict already, and replies unasked.
      startRequest(resolveListener);
    } else {
      sendRequest(new ReplicaRequest.Resolve(id, version), resolveListener);
    }
  }

  /** Has the home submit the writeset of an attempt under the lease. */
  public void submit(
      TransactionId transactionId, List<LockName> advisoryLocks, VerdictListener submitListener) {
    verdictListener = submitListener;
    requiredVersion = 0;
    sentNanos = replica.getScheduler().getNanoTime();
    sendIfOpen(new ReplicaRequest.Submit(id, transactionId, advisoryLocks));
  }

  public boolean isUnderLease() {
    return epoch != 0;
  }

  /** Returns 0 unless it {@link #isUnderLease}. */
  public long getEpoch() {
    return epoch;
  }

  /** Delays the delivery of its replies until {@link #releaseReplies}. */
  public void holdReplies() {
    heldReplies = new ArrayList<>(1);
  }

  public void releaseReplies() {
    List<Runnable> replies = heldReplies;
    heldReplies = null;
    if (replies != null) {
      for (Runnable reply : replies) {
        if (!hasEnded) {
          reply.run();
        }
      }
    }
  }

  /** Ends it as if its replica had aborted it with {@code error}. Held replies are dropped. */
  public void fail(SqlError error) {
    sendIfOpen(new ReplicaRequest.Abort(id));
    heldReplies = null;
    VerdictListener submitter = takeVerdictListener();
    deliverDone(new byte[0], Completion.of(new Outcome.Aborted(error), 0));
    if (submitter != null) {
      guard.execute(submitter::onHomeLost);
    }
  }

  public void acknowledge(int byteCount) {
    sendIfOpen(new ReplicaRequest.Acknowledge(id, byteCount));
  }

  public void answerLockCall(boolean result) {
    sendIfOpen(new ReplicaRequest.LockResult(id, result));
  }

  /** Grants the pending lock once the replica has applied {@code holderVersion}. */
  public void grantLock(long holderVersion) {
    sendIfOpen(new ReplicaRequest.LockResult(id, true, holderVersion));
  }

  public void cancel() {
    sendIfOpen(new ReplicaRequest.Cancel(id));
  }

  /** Cancels the statement, whose 57014 then stands for {@code cause}. */
  public void cancelWith(SqlError cause) {
    cancelCause = cause;
    cancel();
  }

  /** Returns and clears the argument of {@link #cancelWith}. A COPY can fail in a later Run. */
  public @Nullable SqlError takeCancelCause() {
    SqlError cause = cancelCause;
    cancelCause = null;
    return cause;
  }

  public void requestAdmission() {
    sendIfOpen(new ReplicaRequest.Admit(id));
  }

  public boolean isReadCommitted() {
    return isReadCommitted;
  }

  /**
   * Sends a {@link ReplicaRequest.RollBack}. {@code callback} gets the outcome once the replica has
   * confirmed that or has failed, or after {@code timeout}.
   */
  public void rollBack(Duration timeout, Consumer<Outcome> callback) {
    if (hasEnded) {
      callback.accept(replica.createFailure().outcome());
      return;
    }
    Cancellable timer =
        replica
            .getScheduler()
            .schedule(
                timeout,
                () -> {
                  abort();
                  callback.accept(replica.createFailure().outcome());
                });
    requiredVersion = 0;
    sendRequest(
        new ReplicaRequest.RollBack(id),
        new Listener() {
          @Override
          public void onOutput(Attempt attempt, byte[] messages) {}

          @Override
          public void onLockCall(Attempt attempt, LockCall call) {}

          @Override
          public void onDone(Attempt attempt, byte[] messages, Completion completion) {
            timer.cancel();
            callback.accept(completion.outcome());
          }
        });
  }

  /** Idempotent. The listener gets no further call. */
  public void abort() {
    sendIfOpen(new ReplicaRequest.Abort(id));
    takeListener();
    takeVerdictListener();
    end();
    takeOfferedMemory().cancel();
  }

  /** Whether memory is reserved for the response that is being delivered. */
  public boolean hasOfferedMemory() {
    return offer != null;
  }

  /**
   * Keeps the memory of the response that is being delivered reserved, until the result is
   * cancelled.
   */
  public Cancellable takeOfferedMemory() {
    OfferedResponse taken = offer;
    offer = null;
    return taken == null ? () -> {} : taken;
  }

  void deliverReply(Runnable delivery) {
    if (heldReplies == null) {
      delivery.run();
    } else {
      heldReplies.add(delivery);
    }
  }

  void deliverVerdict(Verdict verdict) {
    VerdictListener submitter = takeVerdictListener();
    isCommittedAtHome = verdict instanceof Verdict.Committed;
    if (!isCommittedAtHome || !awaitsLocalCommit) {
      end();
    }
    if (submitter != null) {
      guard.execute(() -> submitter.onVerdict(verdict));
    }
  }

  void deliverOffer(OfferedResponse offered) {
    offer = offered;
    offered.reserveMemory(
        () -> sendIfOpen(new ReplicaRequest.Accept(id)),
        refusal -> {
          sendIfOpen(new ReplicaRequest.Abort(id));
          deliverDone(new byte[0], Completion.of(new Outcome.Aborted(refusal), 0));
        });
  }

  void deliverOutput(byte[] messages) {
    Listener receiver = listener;
    if (receiver != null) {
      guard.execute(() -> receiver.onOutput(this, messages));
    }
    takeOfferedMemory().cancel();
  }

  void deliverQueued(boolean awaitsLock) {
    Listener receiver = listener;
    if (receiver != null) {
      guard.execute(() -> receiver.onQueued(this, awaitsLock));
    }
  }

  /** Sets the receiver of {@link ReplicaResponse.CopyPending}. */
  public void setCopyListener(Runnable newListener) {
    copyListener = newListener;
  }

  void deliverCopyPending() {
    guard.execute(copyListener);
  }

  void deliverLockCall(LockCall call) {
    Listener receiver = listener;
    if (receiver != null) {
      guard.execute(() -> receiver.onLockCall(this, call));
    }
  }

  void deliverDone(byte[] messages, Completion completion) {
    Listener receiver = takeListener();
    VerdictListener submitter = takeVerdictListener();
    awaitsLocalCommit =
        completion.outcome() instanceof Outcome.Finished finished && finished.awaitsVerdict();
    hasFailedRun = completion.outcome() instanceof Outcome.Failed;
    if (!continuesAfter(completion.outcome())) {
      end();
    } else if (completion.outcome() instanceof Outcome.Open open && open.preview() != null) {
      preview = Completion.of(open.preview(), completion.snapshotVersion());
      previewNanos = replica.getLastMessageNanos();
    }
    if (completion.outcome() instanceof Outcome.Open) {
      // A routine has caught the cancellation.
      cancelCause = null;
    }
    if (receiver != null) {
      guard.execute(() -> receiver.onDone(this, messages, completion));
    } else if (submitter != null) {
      guard.execute(() -> submitter.onNotSubmitted(completion.outcome()));
    }
    takeOfferedMemory().cancel();
  }

  private boolean continuesAfter(Outcome outcome) {
    if (outcome instanceof Outcome.Finished finished) {
      return finished.awaitsVerdict() || (isUnderLease() && finished.writeset() != null);
    }
    if (outcome instanceof Outcome.LeaseRefused refused) {
      return refused.reason() == Outcome.LeaseRefused.Reason.OUTDATED_ANALYSIS;
    }
    if (outcome instanceof Outcome.Failed) {
      return !isFinishing;
    }
    return outcome instanceof Outcome.Open || outcome instanceof Outcome.CopyIn;
  }

  private void sendRequest(ReplicaRequest request, Listener requestListener) {
    startRequest(requestListener);
    replica.send(request);
  }

  private void startRequest(Listener requestListener) {
    if (hasEnded || listener != null) {
      throw new IllegalStateException("attempt " + id + " has ended or has a request in flight");
    }
    listener = requestListener;
    sentNanos = replica.onRequestStarted();
  }

  private void sendIfOpen(ReplicaRequest request) {
    if (!hasEnded) {
      replica.send(request);
    }
  }

  private @Nullable Listener takeListener() {
    Listener current = listener;
    if (current != null) {
      listener = null;
      replica.onRequestEnded();
    }
    return current;
  }

  private @Nullable VerdictListener takeVerdictListener() {
    VerdictListener current = verdictListener;
    verdictListener = null;
    return current;
  }

  private void end() {
    if (!hasEnded) {
      hasEnded = true;
      replica.removeAttempt(id);
    }
  }
}
