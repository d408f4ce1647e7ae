package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.barrier.CommitHistory;
import io.lazyrep.dispatcher.model.ClusterErrors;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The link of one event loop to one replica, and what that loop knows of the replica's state. */
public final class ReplicaConnection implements LinkHandler<ReplicaResponse, ReplicaRequest> {
  /** The delay that each queued attempt is assumed to add. */
  private static final long SERVICE_NANOS = 100_000;

  /** A running replica sends a message at least this often. */
  private static final long EXPECTED_SILENCE_NANOS =
      ReplicaResponse.HEARTBEAT_INTERVAL.toNanos() * 3 / 2;

  private static final long DEFERRED_SILENCE_NANOS =
      ReplicaResponse.DEFERRED_HEARTBEAT_INTERVAL.toNanos() * 3 / 2;

  /** The link of a lazy replica is deferred again this long after its last request. */
  private static final long DEFER_AFTER_NANOS = 1_000_000_000;

  /** The time that it takes to apply one writeset of a backlog. */
  private static final long APPLY_NANOS = 20_000;

  /** Limits the effect on routing of one long statement on an otherwise idle replica. */
  private static final long MAX_STALL_NANOS = 2_000_000;

  static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  /** Requests that follow each other within this time usually leave in one packet. */
  private static final long SAME_PACKET_NANOS = 300_000;

  private static final int MAX_IDLE_QUEUE_LENGTH = 3;
  private static final long MAX_PENALTY_NANOS = 50_000_000;

  /** The expected wait for a connection of a full replica. */
  private static final long FULL_WAIT_NANOS = 250_000_000;

  /** The expected wait on a replica that cannot reach the certifiers. */
  private static final long PARTITION_WAIT_NANOS = 5_000_000_000L;

  /** The expected wait on a replica that is slow. */
  private static final long AVOIDED_WAIT_NANOS = 15_000_000;

  private static final long MAX_HEALTHY_OVERDUE_NANOS = 50_000_000;
  private static final long MAX_HEALTHY_LAG_NANOS = 250_000_000;

  /** A longer silence interrupts the contact with a replica. */
  private static final long MAX_CONTACT_GAP_NANOS = 1_000_000_000;

  private final String id;
  private final long historyId;
  private final Scheduler scheduler;
  private final CommitHistory history;
  private final Runnable servingListener;
  private final Supplier<Optional<Drains>> drains;
  private final Long2ObjectOpenHashMap<Attempt> attempts = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Consumer<ReplicaResponse>> lookups =
      new Long2ObjectOpenHashMap<>();
  private final SlowReplicaDetector slowDetector;
  private @Nullable Link<ReplicaRequest> link;
  private long nextId = 1;
  private boolean isServing;
  private boolean keepsHome;
  private boolean isFull;
  private ActiveSet.Tier tier = ActiveSet.Tier.STANDBY;
  private boolean isDeferred;
  private long expectedSilenceNanos = EXPECTED_SILENCE_NANOS;
  private boolean isReserved;
  private boolean hasOpenImage;
  private boolean hasLeaderContact;
  private long oldestSnapshotVersion = Long.MAX_VALUE;
  private long linkOpenNanos;
  private long contactSinceNanos;
  private long servingSinceNanos;
  private long appliedVersion;
  private long schemaVersion;
  private int inFlightCount;
  private int silentCheckCount;
  private int foreignQueueLength;
  private long queueLengthSum;
  private int queueSampleCount;
  private long deferredNanos;
  private long lagNanos;
  private long penaltyNanos;
  private long lastMessageNanos;
  private long silentTickCount;
  private long lastProgressNanos;
  private long lastHeartbeatVersion;
  private long lastApplyNanos;
  private long lastRequestNanos;

  ReplicaConnection(
      String id,
      long historyId,
      Scheduler scheduler,
      CommitHistory history,
      Runnable servingListener,
      Supplier<Optional<Drains>> drains) {
    this.id = id;
    this.historyId = historyId;
    this.scheduler = scheduler;
    this.history = history;
    this.servingListener = servingListener;
    this.drains = drains;
    lastRequestNanos = scheduler.getNanoTime();
    lastMessageNanos = lastRequestNanos;
    slowDetector = new SlowReplicaDetector(this, scheduler);
  }

  /** The abort of a transaction whose replica no longer answers. */
  public Completion createFailure() {
    return Completion.of(new Outcome.Aborted(createFailureError()), 0);
  }

  public SqlError createFailureError() {
    return ClusterErrors.createConflict(
        "the failure of " + id + ", which ran the transaction", null);
  }

  public long getLastMessageNanos() {
    return lastMessageNanos;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  public String getId() {
    return id;
  }

  public boolean isServing() {
    return isServing;
  }

  /** Whether it drains, and stays the home until its lock holders have ended. */
  public boolean keepsHome() {
    return keepsHome;
  }

  /** Whether it has served without interruption since {@code timeNanos}, and so was not rebuilt. */
  public boolean hasServedSince(long timeNanos) {
    return isServing && timeNanos - servingSinceNanos >= 0;
  }

  /** Whether its link has been open since {@code timeNanos}, so that it has not restarted. */
  boolean hasLinkSince(long timeNanos) {
    return link != null && timeNanos - linkOpenNanos >= 0;
  }

  /**
   * Whether it has not regained contact with this loop or the certifiers after {@code timeNanos}.
   */
  boolean hasContactSince(long timeNanos) {
    return timeNanos - contactSinceNanos >= 0;
  }

  public long getAppliedVersion() {
    return appliedVersion;
  }

  /** The newest schema change that the latest result can reflect. */
  public long getSchemaVersion() {
    return schemaVersion;
  }

  /** The smoothed time by which the replica trails the commits. */
  public long getLagNanos() {
    return lagNanos;
  }

  /** How long it has trailed the commits without applying one. */
  long getApplyStallNanos() {
    return Math.min(lagNanos, lastMessageNanos - lastApplyNanos);
  }

  ActiveSet.Tier getTier() {
    return tier;
  }

  void setTier(ActiveSet.Tier newTier, long nowNanos) {
    tier = newTier;
    setDeferred(
        tier == ActiveSet.Tier.LAZY && isIdle() && nowNanos - lastRequestNanos > DEFER_AFTER_NANOS,
        nowNanos);
  }

  private void setDeferred(boolean deferred, long nowNanos) {
    if (deferred != isDeferred && link != null) {
      isDeferred = deferred;
      link.send(new ReplicaRequest.Defer(deferred));
      expectedSilenceNanos =
          deferred
              ? DEFERRED_SILENCE_NANOS
              : Math.min(
                  expectedSilenceNanos, nowNanos - lastMessageNanos + EXPECTED_SILENCE_NANOS);
    }
  }

  /** Whether it can be one of the {@link ActiveSet}. */
  boolean isUsable(long nowNanos) {
    return isHealthy(nowNanos) && !isReserved && !isFull && !slowDetector.isLastinglySlow(nowNanos);
  }

  /** Has routing avoid it for as long as its round trips exceed {@code limitNanos}. */
  public void probeRoundTrips(long limitNanos) {
    slowDetector.startProbing(limitNanos);
  }

  /** Returns the mean queue length in the heartbeats since the last call. */
  double takeMeanQueueLength() {
    double mean = (double) queueLengthSum / Math.max(1, queueSampleCount);
    queueLengthSum = 0;
    queueSampleCount = 0;
    return mean;
  }

  /** Whether routing avoids it for an old snapshot. See {@link ReplicaReservations}. */
  boolean isReserved() {
    return isReserved;
  }

  void setReserved(boolean reserved) {
    isReserved = reserved;
  }

  long getOldestSnapshotVersion() {
    return oldestSnapshotVersion;
  }

  boolean hasOpenImage() {
    return hasOpenImage;
  }

  public boolean hasLeaderContact() {
    return hasLeaderContact;
  }

  /** How long the next message has been overdue, or 0. */
  public long getOverdueNanos(long nowNanos) {
    long observedNanos = (silentTickCount + 1) * TICK_INTERVAL.toNanos();
    return Math.max(0, Math.min(nowNanos - lastMessageNanos, observedNanos) - expectedSilenceNanos);
  }

  /**
   * Must be called once per {@link #TICK_INTERVAL}. A pause of this event loop then counts as one
   * interval of silence, and deposes no home.
   */
  void recordTick() {
    silentTickCount++;
  }

  /** Whether work that must meet on one replica should stay on this one. */
  public boolean isHealthy(long nowNanos) {
    return isServing
        && hasLeaderContact
        && getOverdueNanos(nowNanos) <= MAX_HEALTHY_OVERDUE_NANOS
        && lagNanos <= MAX_HEALTHY_LAG_NANOS;
  }

  int getInFlightCount() {
    return inFlightCount;
  }

  public boolean isAlmostIdle() {
    return inFlightCount + foreignQueueLength <= MAX_IDLE_QUEUE_LENGTH;
  }

  /** Whether an interactive transaction would wait for one of its connections. */
  public boolean isFull() {
    return isFull;
  }

  /** Diverts new transactions after another replica overtook an attempt. The effect decays. */
  public void addPenalty(long delayNanos) {
    penaltyNanos = Math.min(MAX_PENALTY_NANOS, penaltyNanos + delayNanos / 8);
  }

  /** The replica must be serving. {@code guard} runs each call of the attempt's listener. */
  public Attempt createAttempt(Executor guard) {
    setDeferred(false, scheduler.getNanoTime());
    Attempt attempt = new Attempt(this, nextId, guard);
    attempts.put(nextId++, attempt);
    return attempt;
  }

  public void closeSession(SessionId session) {
    send(new ReplicaRequest.CloseSession(session));
  }

  /** Whether it lacks {@code requiredVersion}, and another replica has recently overtaken it. */
  boolean isFallingBehind(long requiredVersion) {
    return appliedVersion < requiredVersion && penaltyNanos > SERVICE_NANOS;
  }

  /** Whether a further request would probably share the packet of the last one. */
  boolean hasUnflushedRequest(long nowNanos) {
    return inFlightCount > 0 && nowNanos - lastRequestNanos < SAME_PACKET_NANOS;
  }

  long estimateWaitNanos(long requiredVersion, long nowNanos) {
    long waitNanos =
        (inFlightCount + foreignQueueLength / 2) * SERVICE_NANOS
            + penaltyNanos
            + (isFull ? FULL_WAIT_NANOS : 0)
            + (slowDetector.isSlow(nowNanos) ? AVOIDED_WAIT_NANOS : 0)
            + (hasLeaderContact ? 0 : PARTITION_WAIT_NANOS)
            + getOverdueNanos(nowNanos);
    if (inFlightCount > 0) {
      waitNanos += Math.min(MAX_STALL_NANOS, (nowNanos - lastProgressNanos) / 4);
    }
    return appliedVersion < requiredVersion ? waitNanos + SERVICE_NANOS + lagNanos : waitNanos;
  }

  /** The time that it would need from now to have {@code requiredVersion}, which it lacks. */
  public long estimateApplyNanos(long requiredVersion) {
    return lagNanos + estimateCatchUpNanos(requiredVersion);
  }

  /** The time to apply the writesets up to {@code requiredVersion} that it has deferred. */
  long estimateCatchUpNanos(long requiredVersion) {
    return Math.min(deferredNanos, Math.max(0, requiredVersion - appliedVersion) * APPLY_NANOS);
  }

  /** Sends the request that {@code requestFactory} creates from an id. The reply may never come. */
  public Cancellable lookUp(
      LongFunction<ReplicaRequest> requestFactory, Consumer<ReplicaResponse> callback) {
    long requestId = nextId++;
    lookups.put(requestId, callback);
    send(requestFactory.apply(requestId));
    return () -> lookups.remove(requestId);
  }

  boolean isIdle() {
    return attempts.isEmpty();
  }

  /**
   * Forces a reconnection once {@code maxSilentChecks} calls have passed without a heartbeat.
   * Counting calls instead of time keeps a pause of this process from closing healthy links. Until
   * then, each call keeps the open attempts alive.
   */
  void checkLink(long maxSilentChecks) {
    if (link != null && ++silentCheckCount >= maxSilentChecks) {
      silentCheckCount = 0;
      link.close();
    } else if (!isIdle()) {
      send(new ReplicaRequest.KeepAlive());
    }
  }

  /** Stops all use of a connection that will not be opened again. */
  void disconnect() {
    link = null;
    isServing = false;
    keepsHome = false;
    slowDetector.stopProbing();
  }

  public void send(ReplicaRequest request) {
    if (link != null) {
      link.send(request);
    }
  }

  /** Returns the current time. */
  long onRequestStarted() {
    long nowNanos = scheduler.getNanoTime();
    lastRequestNanos = nowNanos;
    if (inFlightCount++ == 0) {
      lastProgressNanos = nowNanos;
    }
    return nowNanos;
  }

  void onRequestEnded() {
    inFlightCount--;
  }

  void failAttemptsBefore(long epoch) {
    for (Attempt attempt : List.copyOf(attempts.values())) {
      if (attempt.isUnderLease() && attempt.getEpoch() < epoch) {
        attempt.fail(ClusterErrors.HOME_CHANGED);
      }
    }
  }

  void removeAttempt(long attemptId) {
    attempts.remove(attemptId);
  }

  @Override
  public void onOpen(Link<ReplicaRequest> openedLink) {
    link = openedLink;
    isDeferred = false;
    expectedSilenceNanos = EXPECTED_SILENCE_NANOS;
    linkOpenNanos = scheduler.getNanoTime();
    contactSinceNanos = linkOpenNanos;
    silentCheckCount = 0;
    silentTickCount = 0;
    lastMessageNanos = scheduler.getNanoTime();
  }

  @Override
  public void onMessage(Link<ReplicaRequest> source, ReplicaResponse message) {
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos - lastMessageNanos > MAX_CONTACT_GAP_NANOS) {
      contactSinceNanos = nowNanos;
    }
    silentTickCount = 0;
    lastMessageNanos = nowNanos;
    expectedSilenceNanos = isDeferred ? DEFERRED_SILENCE_NANOS : EXPECTED_SILENCE_NANOS;
    if (message instanceof ReplicaResponse.Done done) {
      lastProgressNanos = lastMessageNanos;
      appliedVersion = done.appliedVersion();
      schemaVersion = done.schemaVersion();
      Attempt attempt = attempts.get(done.attemptId());
      if (attempt != null) {
        attempt.deliverReply(() -> attempt.deliverDone(done.messages(), done.completion()));
      }
    } else if (message instanceof ReplicaResponse.Heartbeat heartbeat) {
      onHeartbeat(heartbeat);
    } else if (message instanceof ReplicaResponse.Output output) {
      Attempt attempt = attempts.get(output.attemptId());
      if (attempt != null) {
        attempt.deliverReply(() -> attempt.deliverOutput(output.messages()));
      }
    } else if (message instanceof ReplicaResponse.Offer offer) {
      Attempt attempt = attempts.get(offer.attemptId());
      if (attempt != null) {
        attempt.deliverReply(
            () -> attempt.deliverOffer(new OfferedResponse(scheduler, offer.byteCount())));
      }
    } else if (message instanceof ReplicaResponse.LockCalled lockCalled) {
      Attempt attempt = attempts.get(lockCalled.attemptId());
      if (attempt != null) {
        attempt.deliverReply(() -> attempt.deliverLockCall(lockCalled.call()));
      }
    } else if (message instanceof ReplicaResponse.Queued queued) {
      Attempt attempt = attempts.get(queued.attemptId());
      if (attempt != null) {
        attempt.deliverQueued(queued.awaitsLock());
      }
    } else if (message instanceof ReplicaResponse.Decided decided) {
      Attempt attempt = attempts.get(decided.attemptId());
      if (attempt != null) {
        attempt.deliverVerdict(decided.verdict());
      }
    } else if (message instanceof ReplicaResponse.DrainRequested drain) {
      drains.get().ifPresent(open -> open.startDrain(this, drain));
    } else if (message instanceof ReplicaResponse.DrainEnded drain) {
      drains.get().ifPresent(open -> open.endDrain(this, drain.drainId()));
    } else if (message instanceof ReplicaResponse.DrainTried tried) {
      completeLookup(tried.requestId(), message);
    } else if (message instanceof ReplicaResponse.HomeYielded yielded) {
      completeLookup(yielded.requestId(), message);
    } else if (message instanceof ReplicaResponse.HomeNamed named) {
      completeLookup(named.requestId(), message);
    } else if (message instanceof ReplicaResponse.CopyPending pending) {
      Attempt attempt = attempts.get(pending.attemptId());
      if (attempt != null) {
        attempt.deliverCopyPending();
      }
    } else if (message instanceof ReplicaResponse.Analyzed analyzed) {
      completeLookup(analyzed.requestId(), message);
    } else if (message instanceof ReplicaResponse.TablesResolved resolved) {
      completeLookup(resolved.requestId(), message);
    } else if (message instanceof ReplicaResponse.IndexChangeProgress progress) {
      completeLookup(progress.requestId(), message);
    } else if (message instanceof ReplicaResponse.Verifier verifier) {
      completeLookup(verifier.requestId(), message);
    } else if (message instanceof ReplicaResponse.PermitGranted granted) {
      completeLookup(granted.requestId(), message);
    } else if (message instanceof ReplicaResponse.Pong pong) {
      completeLookup(pong.requestId(), message);
    } else if (message instanceof ReplicaResponse.Unavailable unavailable) {
      completeLookup(unavailable.requestId(), message);
    }
  }

  @Override
  public void onClose(Link<ReplicaRequest> closedLink) {
    disconnect();
    lookups.clear();
    for (Attempt attempt : List.copyOf(attempts.values())) {
      attempt.fail(createFailureError());
    }
  }

  private void onHeartbeat(ReplicaResponse.Heartbeat heartbeat) {
    boolean wasServing = isServing;
    silentCheckCount = 0;
    isServing = heartbeat.isServing() && heartbeat.historyId() == historyId;
    keepsHome = heartbeat.keepsHome() && heartbeat.historyId() == historyId;
    deferredNanos = heartbeat.idleDelayNanos();
    if (!wasServing) {
      servingSinceNanos = scheduler.getNanoTime();
    }
    appliedVersion = heartbeat.appliedVersion();
    if (!wasServing || appliedVersion != lastHeartbeatVersion) {
      lastHeartbeatVersion = appliedVersion;
      lastApplyNanos = lastMessageNanos;
    }
    isFull = heartbeat.isFull();

    hasOpenImage = heartbeat.hasOpenImage();
    if (!hasLeaderContact && heartbeat.hasLeaderContact()) {
      contactSinceNanos = lastMessageNanos;
    }
    hasLeaderContact = heartbeat.hasLeaderContact();
    oldestSnapshotVersion = heartbeat.oldestSnapshotVersion();
    foreignQueueLength = Math.max(0, heartbeat.queueLength() - inFlightCount);
    queueLengthSum += heartbeat.queueLength();
    queueSampleCount++;
    long sampleNanos = history.getLagNanos(appliedVersion, lastMessageNanos) - deferredNanos;
    lagNanos = (lagNanos + Math.max(0, sampleNanos)) / 2;
    penaltyNanos = penaltyNanos * 7 / 8;
    if (isServing && !wasServing) {
      servingListener.run();
    }
  }

  private void completeLookup(long requestId, ReplicaResponse response) {
    Consumer<ReplicaResponse> callback = lookups.remove(requestId);
    if (callback != null) {
      callback.accept(response);
    }
  }
}
