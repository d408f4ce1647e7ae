package io.lazyrep.replica.apply;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.replica.engine.Engine;
import io.lazyrep.replica.engine.EngineSnapshot;
import io.lazyrep.replica.engine.EngineUnavailableException;
import io.lazyrep.replica.rebuild.RebuildCause;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the writeset stream in order and in batches, during one run of the engine. After a
 * failure it is stopped and replaced.
 */
public final class StreamApplier implements CertifierClient.StreamListener {
  private static final Logger LOG = LoggerFactory.getLogger(StreamApplier.class);

  /** A writeset of this size is not deferred for long, like the parts of a large transaction. */
  private static final int MIN_URGENT_BYTES = 64 << 10;

  /** The stream is paused above this many queued bytes. */
  private static final int MAX_QUEUED_BYTES = 32 << 20;

  private static final int WRITESET_OVERHEAD_BYTES = 200;

  /** The applier's events, for the agent. */
  public interface Listener {
    /**
     * Runs {@code onValid} unless the engine's data, which has no changes after {@code version},
     * may include those of a skipped version.
     */
    void checkSkippedVersions(SkippedVersions skipped, long version, Runnable onValid);

    /** A schema change is about to become visible. */
    void onSchemaChange(long version);

    /** {@code isDeferring} is whether queued writesets wait only for a larger batch. */
    default void onDeferralChange(boolean isDeferring) {}

    void onApplied(long version, int writesetCount);

    void onCommittedVersion(long version);

    void onFailure(Throwable cause);

    /** The log cannot bring the engine's data up to date. */
    void onUnavailable(RebuildCause cause);

    /** See {@link CertifierClient.StreamListener#onLostVersion}. */
    void onLostVersion(long version);
  }

  /** An open snapshot and the state that it shows. */
  public record Snapshot(EngineSnapshot engineSnapshot, LogPosition position) {}

  private record SnapshotRequest(
      long version, Supplier<CompletableFuture<Void>> action, CompletableFuture<Snapshot> result) {}

  private final Scheduler scheduler;
  private final CertifierClient certifier;
  private final Engine engine;
  private final AppliedVersion appliedVersion;
  private final Collection<String> heldTables;
  private final ApplyPacing pacing;
  private final ApplyFailures failures;
  private final Listener listener;
  private final Deque<CommittedWriteset> queue = new ArrayDeque<>();
  private final PriorityQueue<SnapshotRequest> snapshotRequests =
      new PriorityQueue<>(Comparator.comparingLong(SnapshotRequest::version));
  private CertifierClient.@Nullable Subscription subscription;
  private @Nullable Cancellable intervalTimer;
  private Cancellable skipRequest = () -> {};
  private SkippedVersions skippedVersions = SkippedVersions.NONE;

  /** The last announcement of a skipped version after which the decisions have been read. */
  private long checkedAnnouncementVersion;

  /** The end of a batch of which the engine holds a part. It is applied before anything else. */
  private @Nullable LogPosition incompleteBatchEnd;

  private Cancellable historyCheck = () -> {};

  /** The {@code startedVersion} whose following batch the engine has been asked to plan. */
  private long plannedAfterVersion = -1;

  private long queuedBytes;
  private long receivedVersion;
  private long startedVersion;
  private long startedHash;
  private long lastBatchNanoTime;
  private long lastWritesetNanoTime;
  private long timerNanoTime;

  /** The last version whose apply other nodes may wait for without asking this replica. */
  private long urgentVersion;

  private boolean isStreamPaused;
  private boolean isEngineBusy;
  private boolean isStopped;

  /** Apply stops before a writeset that changes one of {@code heldTables}, which is a live view. */
  public StreamApplier(
      Scheduler scheduler,
      CertifierClient certifier,
      Engine engine,
      AppliedVersion appliedVersion,
      Collection<String> heldTables,
      ApplyPacing pacing,
      ApplyFailures failures,
      Listener listener) {
    this.scheduler = scheduler;
    this.certifier = certifier;
    this.engine = engine;
    this.appliedVersion = appliedVersion;
    this.heldTables = heldTables;
    this.pacing = pacing;
    this.failures = failures;
    this.listener = listener;
    this.lastBatchNanoTime = scheduler.getNanoTime();
  }

  public void start(LogPosition position) {
    receivedVersion = position.version();
    startedVersion = position.version();
    startedHash = position.hash();
    failures.recordApplied(position.version());
    LogPosition batchEnd = engine.getIncompleteBatchEnd();
    incompleteBatchEnd = batchEnd;
    if (batchEnd != null) {
      LOG.info("completing the interrupted batch up to version {}", batchEnd.version());
      historyCheck =
          certifier.requestBarrier(
              position.version(),
              barrier -> {
                if (barrier.committedVersion() < batchEnd.version()) {
                  reportLostBatch(batchEnd);
                }
              });
    }
    skipRequest =
        SkippedVersionsReader.readAnnouncedDecisions(
            scheduler,
            certifier,
            skipped -> {
              skippedVersions = skipped;
              listener.checkSkippedVersions(
                  skipped,
                  (batchEnd == null ? position : batchEnd).version(),
                  () -> subscription = certifier.subscribe(position, this));
            });
  }

  /** A replica that was paused or disconnected during a decision has not started again since. */
  private void checkAnnouncement(long version) {
    skipRequest.cancel();
    skipRequest =
        certifier.readSkippedVersions(
            skipped -> {
              if (skipped.counterNames().equals(skippedVersions.counterNames())) {
                checkedAnnouncementVersion = version;
                advance();
              } else {
                listener.onFailure(
                    new EngineUnavailableException("an operator has skipped a version"));
              }
            });
  }

  public void stop() {
    isStopped = true;
    skipRequest.cancel();
    historyCheck.cancel();
    if (subscription != null) {
      subscription.cancel();
    }
    snapshotRequests.forEach(
        request ->
            request
                .result()
                .completeExceptionally(new IllegalStateException("the engine stopped")));
  }

  /**
   * Runs {@code action} and opens a snapshot at exactly {@code requestedVersion}, or if that is
   * null after the current batch. Cancelling the result withdraws the request.
   */
  public CompletableFuture<Snapshot> openSnapshotAt(
      @Nullable Long requestedVersion, Supplier<CompletableFuture<Void>> action) {
    long minVersion = incompleteBatchEnd == null ? startedVersion : incompleteBatchEnd.version();
    long version = requestedVersion == null ? minVersion : requestedVersion;
    if (version < minVersion) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(
              "version " + version + " is older than the applied version " + minVersion));
    }
    snapshotRequests.removeIf(request -> request.result().isDone());
    SnapshotRequest request = new SnapshotRequest(version, action, new CompletableFuture<>());
    snapshotRequests.add(request);
    advance();
    return request.result();
  }

  @Override
  public void onWritesets(List<CommittedWriteset> writesets) {
    for (CommittedWriteset writeset : writesets) {
      if (writeset.version() != ++receivedVersion) {
        throw new IllegalStateException(
            "expectedVersion=" + receivedVersion + ", actualVersion=" + writeset.version());
      }
      if (skippedVersions.contains(writeset)) {
        failures.recordSkip(writeset.version());
      }
      queue.add(skippedVersions.filterWriteset(writeset));
      if (SkippedVersions.isAnnouncement(queue.getLast())) {
        checkAnnouncement(writeset.version());
      }
      if (writeset.changesSchema() || writeset.changes().length >= MIN_URGENT_BYTES) {
        urgentVersion = writeset.version();
      }
      queuedBytes += getSize(queue.getLast());
      engine.prefetch(queue.getLast());
    }
    lastWritesetNanoTime = scheduler.getNanoTime();
    onCommittedVersion(receivedVersion);
    advance();
  }

  @Override
  public void onCommittedVersion(long version) {
    // The first report lets the replica enter service.
    if (incompleteBatchEnd == null) {
      listener.onCommittedVersion(version);
    }
  }

  @Override
  public void onLostVersion(long version) {
    listener.onLostVersion(version);
  }

  @Override
  public void onUnavailable(String reason, boolean isOtherHistory) {
    listener.onUnavailable(
        new RebuildCause(
            reason,
            isOtherHistory ? RebuildCause.Kind.OTHER_HISTORY : RebuildCause.Kind.TRUNCATED));
  }

  /** Whether the engine has nothing to do until more writesets arrive. */
  public boolean isIdle() {
    return !isEngineBusy && queue.isEmpty();
  }

  /** Starts the next snapshot or batch if the engine is free and one is due. */
  public void advance() {
    if (isStopped) {
      return;
    }
    if (!isEngineBusy && incompleteBatchEnd != null) {
      completeBatch(incompleteBatchEnd);
    } else if (!isEngineBusy) {
      snapshotRequests.removeIf(request -> request.result().isDone());
      if (getNextSnapshotVersion() == startedVersion) {
        openSnapshot(snapshotRequests.remove());
      } else if (!queue.isEmpty()) {
        applyWhenDue();
      }
    }
    if (isEngineBusy
        && !isStopped
        && plannedAfterVersion != startedVersion
        && hasFullBatch(getBatchLimits())) {
      plannedAfterVersion = startedVersion;
      List<CommittedWriteset> nextBatch = listNextBatch();
      if (!nextBatch.isEmpty()) {
        engine.planApply(nextBatch);
      }
    }
    updateSubscription();
  }

  /** Defers the stream while nothing needs it, and pauses it while the queue is full. */
  public void updateSubscription() {
    if (subscription != null) {
      boolean isDeferred =
          pacing.isIdle()
              && !engine.hasPendingCommits()
              && !appliedVersion.hasWaiterUpTo(Long.MAX_VALUE);
      subscription.setDeferred(isDeferred);
      subscription.setThrottled(isDeferred && pacing.isLazy());
    }
    if (subscription != null && isStreamPaused != queuedBytes > MAX_QUEUED_BYTES) {
      isStreamPaused = !isStreamPaused;
      subscription.setPaused(isStreamPaused);
    }
  }

  /** No limit of a batch applies, because the engine needs exactly the same writesets again. */
  private void completeBatch(LogPosition batchEnd) {
    if (receivedVersion < batchEnd.version()) {
      return;
    }
    List<CommittedWriteset> batch =
        queue.stream().limit(batchEnd.version() - startedVersion).toList();
    if (batch.get(batch.size() - 1).getPosition().equals(batchEnd)) {
      apply(batch);
    } else {
      reportLostBatch(batchEnd);
    }
  }

  private void reportLostBatch(LogPosition batchEnd) {
    onUnavailable("the log lacks the partly applied version " + batchEnd.version(), true);
  }

  private boolean hasFullBatch(ApplyPacing.Limits limits) {
    return queue.size() >= limits.writesetCount() || queuedBytes >= limits.byteCount();
  }

  /** Returns the limits at which the next batch is due. */
  private ApplyPacing.Limits getDueLimits() {
    if (engine.hasPendingCommits()
        || appliedVersion.hasWaiterUpTo(receivedVersion)
        || !snapshotRequests.isEmpty()) {
      return ApplyPacing.CATCH_UP;
    }
    return pacing.getLimits(urgentVersion > startedVersion);
  }

  /** A replica with a backlog uses no smaller batches than one that a transaction waits for. */
  private ApplyPacing.Limits getBatchLimits() {
    ApplyPacing.Limits limits = getDueLimits();
    return limits.writesetCount() > ApplyPacing.CATCH_UP.writesetCount()
        ? limits
        : ApplyPacing.CATCH_UP;
  }

  private void applyWhenDue() {
    ApplyPacing.Limits limits = getDueLimits();
    long nowNanos = scheduler.getNanoTime();
    long delayNanos =
        Math.min(
            lastBatchNanoTime + limits.intervalNanos() - nowNanos,
            lastWritesetNanoTime + ApplyPacing.MAX_QUIET_NANOS - nowNanos);
    long dueNanoTime = nowNanos + delayNanos;
    if (delayNanos <= 0 || hasFullBatch(limits)) {
      endDeferral();
      apply(listNextBatch());
    } else if (intervalTimer == null || dueNanoTime - timerNanoTime < 0) {
      endDeferral();
      listener.onDeferralChange(true);
      timerNanoTime = dueNanoTime;
      intervalTimer =
          scheduler.schedule(
              Duration.ofNanos(delayNanos),
              () -> {
                intervalTimer = null;
                advance();
              });
    }
  }

  private void endDeferral() {
    listener.onDeferralChange(false);
    if (intervalTimer != null) {
      intervalTimer.cancel();
      intervalTimer = null;
    }
  }

  private List<CommittedWriteset> listNextBatch() {
    ApplyPacing.Limits limits = getBatchLimits();
    List<CommittedWriteset> batch = new ArrayList<>();
    long lastVersion = Math.min(getNextSnapshotVersion(), startedVersion + limits.writesetCount());
    lastVersion = Math.min(lastVersion, failures.getBatchLimit(startedVersion + 1));
    long batchBytes = 0;
    for (CommittedWriteset next : queue) {
      if (batchBytes >= limits.byteCount()
          || next.version() > lastVersion
          || isHeld(next)
          || (SkippedVersions.isAnnouncement(next) && next.version() > checkedAnnouncementVersion)
          || (next.changesSchema() && !batch.isEmpty())) {
        break;
      }
      batch.add(next);
      batchBytes += getSize(next);
      if (next.changesSchema()) {
        break;
      }
    }
    return batch;
  }

  /** {@code batch} is the head of the queue. */
  private void apply(List<CommittedWriteset> batch) {
    if (batch.isEmpty()) {
      return;
    }
    for (CommittedWriteset writeset : batch) {
      queue.remove();
      queuedBytes -= getSize(writeset);
    }
    CommittedWriteset last = batch.get(batch.size() - 1);
    isEngineBusy = true;
    startedVersion = last.version();
    startedHash = last.hash();
    lastBatchNanoTime = scheduler.getNanoTime();
    if (last.changesSchema()) {
      listener.onSchemaChange(last.version());
    }
    Futures.continueOn(
        scheduler,
        engine.apply(batch),
        () -> {
          if (!isStopped) {
            pacing.recordBatch(batch.size(), scheduler.getNanoTime() - lastBatchNanoTime);
            failures.recordApplied(last.version());
            listener.onApplied(last.version(), batch.size());
            if (incompleteBatchEnd != null) {
              incompleteBatchEnd = null;
              onCommittedVersion(receivedVersion);
            }
            isEngineBusy = false;
            advance();
          }
        },
        cause -> fail(batch, cause));
  }

  private void openSnapshot(SnapshotRequest request) {
    endDeferral();
    CompletableFuture<Snapshot> result = request.result();
    isEngineBusy = true;
    CompletableFuture<EngineSnapshot> opened =
        request.action().get().thenCompose(ignored -> engine.openSnapshot());
    Futures.continueOn(
        scheduler,
        opened,
        () -> {
          // The requester may have given up.
          if (!result.complete(
              new Snapshot(opened.join(), new LogPosition(startedVersion, startedHash)))) {
            opened.join().release();
          }
          isEngineBusy = false;
          advance();
        },
        cause -> {
          result.completeExceptionally(cause);
          isEngineBusy = false;
          advance();
        });
  }

  private void fail(List<CommittedWriteset> batch, Throwable cause) {
    if (!isStopped) {
      failures.recordFailure(batch, cause, engine);
      listener.onFailure(cause);
    }
  }

  private long getNextSnapshotVersion() {
    return snapshotRequests.isEmpty() ? Long.MAX_VALUE : snapshotRequests.element().version();
  }

  private boolean isHeld(CommittedWriteset writeset) {
    return !heldTables.isEmpty() && !Collections.disjoint(heldTables, writeset.tables());
  }

  private static long getSize(CommittedWriteset writeset) {
    return (long) WRITESET_OVERHEAD_BYTES + writeset.changes().length;
  }
}
