package io.lazyrep.dispatcher.maintenance;

import io.lazyrep.core.execution.IndexChangeRequest;
import io.lazyrep.core.execution.IndexChangeRequest.Phase;
import io.lazyrep.core.execution.IndexChangeStatus;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.SessionGuard;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the serving replicas through one phase of an index change. It does not wait for one that is
 * paused, far behind or keeps failing, which builds the index when it applies the commit.
 */
final class IndexChangePoller implements Cancellable {
  private static final long TICK_NANOS = 50_000_000;

  /** Well below the lease of a change. */
  static final long RENEWAL_NANOS = 1_000_000_000;

  /** A replica answers within 200 ms once it has the required version. */
  private static final long SILENCE_NANOS = 2_000_000_000;

  private static final int MAX_INTERRUPTION_COUNT = 10;
  private static final int MAX_OUTAGE_COUNT = 3;

  /** What is known of one replica. */
  private static final class Progress {
    private @Nullable Cancellable request;
    private long requestNanos;
    private long answerNanos;
    private boolean isActive;
    private boolean hasReached;
    private int interruptionCount;
    private int outageCount;
  }

  private final ClusterAccess cluster;
  private final IndexChangeRequest request;
  private final String onlyReplicaId;
  private final long requiredVersion;
  private final SessionGuard guard;
  private final BiConsumer<IndexChangeStatus, String> callback;
  private final Map<ReplicaConnection, Progress> replicas = new LinkedHashMap<>();
  private Cancellable timer = () -> {};
  private long lastAnswerNanos;
  private IndexChangeStatus reachedStatus = new IndexChangeStatus.Running();
  private boolean hasEnded;

  /**
   * @param onlyReplicaId limits it to one replica, unless it is empty
   * @param callback gets the final status and a replica that has it, never inside {@link #start}
   */
  IndexChangePoller(
      ClusterAccess cluster,
      IndexChangeRequest request,
      String onlyReplicaId,
      long requiredVersion,
      SessionGuard guard,
      BiConsumer<IndexChangeStatus, String> callback) {
    this.cluster = cluster;
    this.request = request;
    this.onlyReplicaId = onlyReplicaId;
    this.requiredVersion = requiredVersion;
    this.guard = guard;
    this.callback = callback;
  }

  IndexChangePoller start() {
    lastAnswerNanos = cluster.getNanoTime();
    timer =
        cluster
            .scheduler()
            .scheduleRepeating(Duration.ofNanos(TICK_NANOS), guard.wrapCallback(this::update));
    update();
    return this;
  }

  @Override
  public void cancel() {
    hasEnded = true;
    timer.cancel();
    replicas.values().forEach(IndexChangePoller::cancelRequest);
  }

  private void update() {
    long nowNanos = cluster.getNanoTime();
    List<ReplicaConnection> serving =
        cluster.replicas().listServing().stream()
            .filter(replica -> onlyReplicaId.isEmpty() || replica.getId().equals(onlyReplicaId))
            .toList();
    serving.forEach(replica -> replicas.computeIfAbsent(replica, key -> new Progress()));
    replicas.forEach((replica, progress) -> checkOutage(replica, progress));
    // A build holds a snapshot, so a busy cluster builds only on replicas that routing can reserve.
    long freeSlotCount =
        request.isClusterBusy() && request.phase() == Phase.BUILD
            ? Math.max(1, serving.size() / 4)
            : serving.size();
    freeSlotCount -= replicas.values().stream().filter(each -> isAwaited(each, nowNanos)).count();
    String reachedId = null;
    boolean isComplete = true;
    for (int index = serving.size() - 1; index >= 0; index--) {
      ReplicaConnection replica = serving.get(index);
      Progress progress = replicas.getOrDefault(replica, new Progress());
      if (!progress.isActive && freeSlotCount-- > 0) {
        progress.isActive = true;
        progress.answerNanos = replica.getLastMessageNanos();
      }
      if (progress.isActive
          && (progress.request == null
              ? !progress.hasReached || nowNanos - progress.requestNanos > RENEWAL_NANOS
              : nowNanos - progress.requestNanos > SILENCE_NANOS)) {
        sendRequest(replica, progress, nowNanos);
      }
      isComplete &= progress.isActive && !isAwaited(progress, nowNanos);
      if (progress.hasReached && (reachedId == null || replica.isHealthy(nowNanos))) {
        reachedId = replica.getId();
      }
    }
    if (isComplete && reachedId != null) {
      end(reachedStatus, reachedId);
    } else if (nowNanos - lastAnswerNanos > cluster.timeouts().startNanos()) {
      end(new IndexChangeStatus.Failed(ClusterErrors.NO_FRESH_REPLICA), "");
    }
  }

  private static void checkOutage(ReplicaConnection replica, Progress progress) {
    if (progress.isActive && !replica.isServing()) {
      cancelRequest(progress);
      progress.isActive = false;
      progress.hasReached = false;
      progress.outageCount++;
    }
  }

  private static boolean isAwaited(Progress progress, long nowNanos) {
    return progress.isActive
        && !progress.hasReached
        && progress.outageCount < MAX_OUTAGE_COUNT
        && nowNanos - progress.answerNanos <= SILENCE_NANOS;
  }

  private void sendRequest(ReplicaConnection replica, Progress progress, long nowNanos) {
    cancelRequest(progress);
    progress.requestNanos = nowNanos;
    progress.request =
        replica.lookUp(
            id -> new ReplicaRequest.AdvanceIndexChange(id, requiredVersion, request),
            response -> {
              // After Unavailable the request counts as unanswered.
              if (response instanceof ReplicaResponse.IndexChangeProgress answer) {
                guard.execute(() -> onAnswer(replica, progress, answer.status()));
              }
            });
  }

  private void onAnswer(ReplicaConnection replica, Progress progress, IndexChangeStatus status) {
    progress.request = null;
    lastAnswerNanos = cluster.getNanoTime();
    progress.answerNanos = lastAnswerNanos;
    progress.hasReached = status instanceof IndexChangeStatus.Reached;
    if (progress.hasReached) {
      reachedStatus = status;
    } else if (status instanceof IndexChangeStatus.Interrupted
        ? ++progress.interruptionCount > MAX_INTERRUPTION_COUNT
        : !(status instanceof IndexChangeStatus.Running)) {
      end(status, replica.getId());
      return;
    }
    update();
  }

  private void end(IndexChangeStatus status, String replicaId) {
    if (!hasEnded) {
      cancel();
      callback.accept(status, replicaId);
    }
  }

  private static void cancelRequest(Progress progress) {
    if (progress.request != null) {
      progress.request.cancel();
      progress.request = null;
    }
  }
}
