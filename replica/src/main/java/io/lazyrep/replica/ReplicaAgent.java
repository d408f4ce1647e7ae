package io.lazyrep.replica;

import io.lazyrep.core.admin.ApplyFailure;
import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.admin.ReplicaAdminRequest;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.BackupCounters;
import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.runtime.StallDetector;
import io.lazyrep.core.storage.DiskHealth;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.replica.apply.AppliedVersion;
import io.lazyrep.replica.apply.ApplyFailures;
import io.lazyrep.replica.apply.ApplyLag;
import io.lazyrep.replica.apply.ApplyPacing;
import io.lazyrep.replica.apply.StreamApplier;
import io.lazyrep.replica.contention.HomeAdmission;
import io.lazyrep.replica.contention.HomeHandover;
import io.lazyrep.replica.contention.SemaphoreTable;
import io.lazyrep.replica.engine.Engine;
import io.lazyrep.replica.engine.EngineCorruptionException;
import io.lazyrep.replica.engine.EngineUnavailableException;
import io.lazyrep.replica.execution.DelayedAborts;
import io.lazyrep.replica.execution.DispatcherConnection;
import io.lazyrep.replica.lease.HomeRole;
import io.lazyrep.replica.rebuild.ImageService;
import io.lazyrep.replica.rebuild.RebuildCause;
import io.lazyrep.replica.rebuild.Rebuilder;
import io.lazyrep.replica.rebuild.Rebuilder.PeerVerdict;
import io.lazyrep.replica.rebuild.RecoveryPolicy;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of a replica, on one reactor: start the engine, catch up, serve, and after any
 * failure start again from the position that the engine reports.
 */
public final class ReplicaAgent {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaAgent.class);
  private static final Duration OPERATOR_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration APPLY_STALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SNAPSHOT_POLL_INTERVAL = Duration.ofMillis(500);

  /** A recovering replica serves once it has applied what was committed this long ago. */
  private static final Duration CATCH_UP_LAG = Duration.ofMillis(250);

  /** Also the time for attempts to arrive that a dispatcher sent before it knew of a drain. */
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(50);

  /** The status explains a longer deferral, whose versions would look like lag. */
  private static final Duration MIN_REPORTED_DEFERRAL = Duration.ofMillis(200);

  private static final String LAZY_DETAIL = "lazy: applies in large batches until it is needed";

  private static final long TICKS_PER_DEFERRED_HEARTBEAT =
      ReplicaResponse.DEFERRED_HEARTBEAT_INTERVAL.dividedBy(ReplicaResponse.HEARTBEAT_INTERVAL);

  private final Reactor reactor;
  private final CertifierClient certifier;
  private final Engine engine;
  private final Rebuilder rebuilder;
  private final DiskHealth disk;
  private final RecoveryPolicy recovery;
  private final ImageService images = new ImageService(this);
  private final ApplyFailures applyFailures = new ApplyFailures();
  private final StallDetector stallDetector =
      new StallDetector(APPLY_STALL_TIMEOUT, ReplicaResponse.HEARTBEAT_INTERVAL);
  private final SemaphoreTable semaphores;
  private final HomeRole homeRole;
  private final HomeAdmission homeAdmission;
  private final DelayedAborts delayedAborts;
  private final ApplyPacing pacing;
  private final ApplyLag applyLag;
  private final DistributionSummary batchSizes;
  private final AppliedVersion appliedVersion = new AppliedVersion(this::advanceApply);
  private final Set<DispatcherConnection> dispatchers = new LinkedHashSet<>();
  private final List<String> heldTables = new ArrayList<>();
  private @Nullable StreamApplier applier;
  private Cancellable catchUp = () -> {};
  private long schemaVersion;
  private Cancellable heartbeatTimer = () -> {};
  private long ticksPerTimer;
  private long ticksSinceDeferredHeartbeat;
  private boolean isHistoryVerified;
  private boolean isStopped;

  /** Present once the replica drains. */
  private @Nullable HomeHandover homeHandover;

  private volatile long committedVersion;
  private volatile boolean isServing;
  private volatile boolean isLazy;
  private volatile String lastFailure = "";

  public ReplicaAgent(
      String nodeId,
      Reactor reactor,
      CertifierClient certifier,
      Engine engine,
      Rebuilder rebuilder,
      DiskHealth disk,
      ClusterConfig cluster,
      MeterRegistry metrics) {
    this.reactor = reactor;
    this.certifier = certifier;
    this.engine = engine;
    this.rebuilder = rebuilder;
    this.disk = disk;
    recovery = new RecoveryPolicy(reactor.getNanoTime());
    semaphores = new SemaphoreTable(reactor);
    homeRole =
        new HomeRole(
            nodeId, reactor, certifier, appliedVersion, this::getSchemaVersion, engine::hasWriters);
    homeAdmission = new HomeAdmission(reactor, () -> isServing && engine.isFull());
    delayedAborts = new DelayedAborts(reactor);
    pacing = new ApplyPacing(reactor);
    applyLag = new ApplyLag(reactor, metrics);
    batchSizes = metrics.summary("lazyrep.replica.apply_batch_writesets");
    Gauge.builder("lazyrep.replica.applied_version", appliedVersion::get).register(metrics);
    Gauge.builder(
            "lazyrep.replica.lag_versions",
            () -> applyLag.isDeferring() ? 0 : Math.max(0, committedVersion - appliedVersion.get()))
        .register(metrics);
  }

  /** Must be called on the reactor. */
  public void start() {
    certifier.setHistoryListener(this::onHistoryChange);
    reactor.serve(ReplicaRequest.PROTOCOL, () -> new DispatcherConnection(this));
    reactor.serve(ReplicaAdminRequest.PROTOCOL, () -> new AdminConnection(this));
    scheduleHeartbeats(1);
    reactor.scheduleRepeating(OPERATOR_POLL_INTERVAL, engine::recheckCallFailure);
    rebuilder.findUnfinishedRebuild(
        cause -> cause.ifPresentOrElse(this::rebuildData, this::startEngine));
  }

  /** Lets other nodes copy this replica, with blocks read on {@code readWorker}. */
  void serveImages(Reactor transferReactor, Executor readWorker) {
    images.serve(transferReactor, readWorker, disk);
  }

  /** Asks the dispatchers for no new attempts, and completes once the open ones have ended. */
  public CompletableFuture<Void> drain() {
    HomeHandover handover = new HomeHandover(homeAdmission);
    homeHandover = handover;
    updateHandover(handover);
    CompletableFuture<Void> drained = new CompletableFuture<>();
    Cancellable poll =
        reactor.scheduleRepeating(
            DRAIN_POLL_INTERVAL,
            () -> {
              updateHandover(handover);
              if (dispatchers.stream().allMatch(DispatcherConnection::isIdle)
                  && homeRole.streamPendingCommits().findAny().isEmpty()) {
                drained.complete(null);
              }
            });
    return drained.thenRun(poll::cancel);
  }

  private void updateHandover(HomeHandover handover) {
    handover.update(
        Stream.concat(
                homeRole.streamPendingCommits(),
                dispatchers.stream().flatMap(DispatcherConnection::streamOpenHomeAttempts))
            .collect(Collectors.toSet()));
    sendHeartbeats();
  }

  /**
   * See {@link ReplicaRequest.YieldHome}. {@code callback} gets whether {@code epoch} has ended.
   */
  public void tryYieldHome(long epoch, Consumer<Boolean> callback) {
    if (isHomeInUse()) {
      callback.accept(false);
      return;
    }
    // The engine also reports the locks of the applier, and of rollbacks in progress.
    CompletableFuture<Boolean> hasWriters =
        dispatchers.stream().anyMatch(DispatcherConnection::mayHaveWriters)
            ? homeRole.hasWriters(epoch)
            : CompletableFuture.completedFuture(false);
    Futures.continueOn(
        reactor,
        hasWriters,
        () ->
            callback.accept(
                !hasWriters.join() && !isHomeInUse() && homeRole.tryEndUnusedEpoch(epoch)),
        cause -> callback.accept(false));
  }

  private boolean isHomeInUse() {
    return dispatchers.stream().anyMatch(DispatcherConnection::needsHome);
  }

  /** Stops serving and applying. The caller then closes the engine. */
  public void stop() {
    isStopped = true;
    leaveService();
  }

  /** May be called from any thread. */
  public NodeStatus getStatus() {
    String problem =
        Objects.requireNonNullElse(disk.describeStall(), isServing ? describeStall() : lastFailure);
    boolean isUp = isServing && problem.isEmpty();
    long applied = appliedVersion.get();
    String progress = "applied version " + applied + " of " + Math.max(applied, committedVersion);
    String detail =
        isUp
            ? describeService()
            : problem.isEmpty()
                ? progress
                : progress + "; " + applyFailures.describeFailure() + problem;
    String rebuildDetail = rebuilder.getDetail();
    return new NodeStatus(
        isUp,
        rebuildDetail.isEmpty() ? detail : rebuildDetail,
        false,
        applied,
        engine.getProcessId());
  }

  private String describeService() {
    List<String> invalidIndexes = engine.listInvalidIndexes();
    if (!invalidIndexes.isEmpty()) {
      return NodeStatus.INVALID_INDEXES_PREFIX + String.join(", ", invalidIndexes);
    }
    return isLazy ? LAZY_DETAIL : "";
  }

  /** Returns why a serving replica cannot advance or answer calls, or an empty string. */
  private String describeStall() {
    if (!certifier.hasLeaderContact()) {
      return "no certifier leader answers";
    }
    if (stallDetector.isStalled()) {
      return "no version was applied for " + APPLY_STALL_TIMEOUT.toSeconds() + " s";
    }
    String callFailure = engine.getCallFailure();
    return callFailure == null ? "" : NodeStatus.CALL_FAILURE_PREFIX + callFailure;
  }

  /**
   * Takes the replica out of service and restarts the engine, unless it is already restarting. An
   * {@link EngineCorruptionException} causes a rebuild instead.
   */
  public void onEngineFailure(Throwable cause) {
    if (cause instanceof EngineCorruptionException) {
      repairCorruption(String.valueOf(cause.getMessage()));
    } else if (applier != null) {
      leaveService();
      scheduleRestart(cause);
    }
  }

  /** The restart compares the engine's position with the log, and rebuilds if it is not in it. */
  private void onHistoryChange() {
    onEngineFailure(
        new EngineUnavailableException("the certifiers continue after an accepted data loss"));
    homeRole.forgetEpochs();
    committedVersion = 0;
    schemaVersion = 0;
  }

  /** Without a peer to copy, the replica keeps serving the data that is intact. */
  private void repairCorruption(String problem) {
    if (applier == null || !recovery.tryBeginRepair(reactor.getNanoTime())) {
      return;
    }
    LOG.error("the engine's data is corrupt: {}", problem);
    rebuilder.checkRebuildHelps(
        new RebuildEvents(),
        () -> requestRebuild(new RebuildCause(problem, RebuildCause.Kind.DAMAGED)),
        () -> recovery.postponeRepair(reactor.getNanoTime()));
  }

  private void startEngine() {
    if (!isStopped) {
      CompletableFuture<LogPosition> started = engine.start();
      Futures.continueOn(
          reactor, started, () -> startApplier(started.join()), this::scheduleRestart);
    }
  }

  private void rebuildData(RebuildCause cause) {
    appliedVersion.set(0);
    rebuilder.rebuildData(cause, engine, new RebuildEvents());
  }

  private void rebuildIfHelpful() {
    RebuildCause cause =
        new RebuildCause(
            "the engine keeps failing with \"" + lastFailure + "\"", RebuildCause.Kind.DAMAGED);
    rebuilder.checkRebuildHelps(new RebuildEvents(), () -> rebuildData(cause), this::startEngine);
  }

  private void scheduleRestart(Throwable cause) {
    if (isStopped) {
      return;
    }
    if (cause instanceof EngineUnavailableException) {
      if (!lastFailure.equals(cause.getMessage())) {
        lastFailure = String.valueOf(cause.getMessage());
        LOG.warn("out of service: {}", lastFailure);
      }
      reactor.schedule(OPERATOR_POLL_INTERVAL, this::startEngine);
      return;
    }
    RecoveryPolicy.Restart restart = recovery.recordFailure(appliedVersion.get());
    LOG.error("out of service; restarting the engine in {} ms", restart.delay().toMillis(), cause);
    lastFailure = String.valueOf(cause.getMessage());
    reactor.schedule(
        restart.delay(), restart.suspectsData() ? this::rebuildIfHelpful : this::startEngine);
  }

  private void startApplier(LogPosition position) {
    if (isStopped) {
      return;
    }
    LOG.info("the engine holds version {}", position.version());
    appliedVersion.set(position.version());
    applyLag.reset(position.version());
    applier =
        new StreamApplier(
            reactor,
            certifier,
            engine,
            appliedVersion,
            heldTables,
            pacing,
            applyFailures,
            new ApplierEvents());
    isHistoryVerified = false;
    applier.start(position);
  }

  /**
   * Waits for the committed version repeatedly, until one round takes less than {@link
   * #CATCH_UP_LAG}.
   */
  private void awaitCatchUp() {
    catchUp =
        certifier.requestBarrier(
            0,
            barrier -> {
              long deadline = reactor.getNanoTime() + CATCH_UP_LAG.toNanos();
              committedVersion = Math.max(committedVersion, barrier.committedVersion());
              // The engine may hold schema changes that this process did not apply.
              schemaVersion = Math.max(schemaVersion, barrier.findLastSchemaChange());
              Runnable finishRound =
                  () -> {
                    if (reactor.getNanoTime() - deadline > 0) {
                      awaitCatchUp();
                    } else {
                      enterService();
                    }
                  };
              catchUp = appliedVersion.runAt(barrier.committedVersion(), finishRound);
            });
  }

  private void enterService() {
    LOG.info("serving at version {}", appliedVersion.get());
    isServing = true;
    lastFailure = "";
    recovery.recordRecovery();
    rebuilder.recordRecovery();
    sendHeartbeats();
  }

  private void leaveService() {
    isServing = false;
    catchUp.cancel();
    images.closeImages();
    if (applier != null) {
      applier.stop();
      applier = null;
      applyLag.setDeferring(false);
    }
    sendHeartbeats();
    homeRole.endEpoch("the replica leaves service");
    dispatchers.forEach(DispatcherConnection::failAll);
  }

  private void scheduleHeartbeats(long newTicksPerTimer) {
    if (newTicksPerTimer != ticksPerTimer) {
      ticksPerTimer = newTicksPerTimer;
      ticksSinceDeferredHeartbeat = 0;
      heartbeatTimer.cancel();
      heartbeatTimer =
          reactor.scheduleRepeating(
              ReplicaResponse.HEARTBEAT_INTERVAL.multipliedBy(ticksPerTimer),
              this::onHeartbeatTimer);
    }
  }

  /** It runs less often only while all links are deferred, and so have no attempt to check. */
  private void onHeartbeatTimer() {
    dispatchers.forEach(DispatcherConnection::checkSilence);
    dispatchers.forEach(DispatcherConnection::reportQueueWaits);
    if (!certifier.hasLeaderContact()) {
      dispatchers.forEach(DispatcherConnection::checkWithoutLeader);
    }
    if (disk.hasTimedOut()) {
      // The engine keeps running, because a restart would block on the same disk.
      sendHeartbeats();
      dispatchers.forEach(DispatcherConnection::failAll);
    }
    isLazy = pacing.isLazy() && applyLag.getDeferredNanos() > MIN_REPORTED_DEFERRAL.toNanos();
    long targetVersion = heldTables.isEmpty() && !applyLag.isDeferring() ? committedVersion : 0;
    for (int tick = 0; tick < ticksPerTimer; tick++) {
      stallDetector.recordCheck(appliedVersion.get(), targetVersion);
    }
    ReplicaResponse.Heartbeat heartbeat = findPeriodicHeartbeat();
    if (heartbeat != null) {
      ticksSinceDeferredHeartbeat += ticksPerTimer;
      boolean includesDeferred = ticksSinceDeferredHeartbeat >= TICKS_PER_DEFERRED_HEARTBEAT;
      ticksSinceDeferredHeartbeat = includesDeferred ? 0 : ticksSinceDeferredHeartbeat;
      for (DispatcherConnection dispatcher : dispatchers) {
        if (includesDeferred || !dispatcher.isDeferred()) {
          dispatcher.sendPeriodicHeartbeat(heartbeat);
        }
      }
    }
  }

  /** Must follow each change of the links, or of their {@link ReplicaRequest.Defer}. */
  public void updateLaziness() {
    boolean areLinksDeferred =
        !dispatchers.isEmpty() && dispatchers.stream().allMatch(DispatcherConnection::isDeferred);
    pacing.setLinksDeferred(areLinksDeferred);
    if (areLinksDeferred != ticksPerTimer > 1) {
      // The new timer starts a whole interval, which would be too long for some links.
      ReplicaResponse.Heartbeat heartbeat = findPeriodicHeartbeat();
      dispatchers.forEach(dispatcher -> dispatcher.sendHeartbeat(heartbeat));
    }
    scheduleHeartbeats(areLinksDeferred ? TICKS_PER_DEFERRED_HEARTBEAT : 1);
    advanceApply();
  }

  /** With a paused server the agent is silent too, so that dispatchers route around both alike. */
  public ReplicaResponse.@Nullable Heartbeat findPeriodicHeartbeat() {
    return !isServing || engine.isResponsive() ? createHeartbeat() : null;
  }

  private void sendHeartbeats() {
    ReplicaResponse.Heartbeat heartbeat = createHeartbeat();
    dispatchers.forEach(dispatcher -> dispatcher.sendHeartbeat(heartbeat));
  }

  private ReplicaResponse.Heartbeat createHeartbeat() {
    int queueLength = 0;
    long oldestSnapshotVersion = isServing ? engine.getOldestBuildVersion() : Long.MAX_VALUE;
    for (DispatcherConnection dispatcher : dispatchers) {
      queueLength += dispatcher.getQueueLength();
      oldestSnapshotVersion =
          Math.min(oldestSnapshotVersion, dispatcher.findOldestSnapshotVersion());
    }
    return new ReplicaResponse.Heartbeat(
        isServing && homeHandover == null && !disk.hasTimedOut(),
        certifier.getHistoryId(),
        appliedVersion.get(),
        queueLength,
        applyLag.getDeferredNanos() + pacing.getStreamDelayNanos(),
        isServing && engine.isFull(),
        oldestSnapshotVersion,
        images.hasOpenImage(),
        certifier.hasLeaderContact() && engine.getCallFailure() == null,
        isServing && homeHandover != null && !homeHandover.isComplete());
  }

  /** As {@link ApplyPacing#recordObservation}. */
  void recordObservation() {
    pacing.recordObservation();
    advanceApply();
  }

  private void advanceApply() {
    if (applier != null) {
      applier.advance();
    }
  }

  public void addDispatcher(DispatcherConnection dispatcher) {
    dispatchers.add(dispatcher);
    homeRole.getDrains().addLink(dispatcher);
    updateLaziness();
    sendHeartbeats();
  }

  public void removeDispatcher(DispatcherConnection dispatcher) {
    dispatchers.remove(dispatcher);
    homeRole.getDrains().removeLink(dispatcher);
    updateLaziness();
  }

  Cancellable holdApply(String table) {
    heldTables.add(table);
    return () -> {
      heldTables.remove(table);
      advanceApply();
    };
  }

  /**
   * As in {@link StreamApplier#openSnapshotAt}. It waits for any backlog, and fails once no
   * writeset is left to apply, because {@code version} may never commit.
   */
  public CompletableFuture<StreamApplier.Snapshot> openSnapshotAt(
      @Nullable Long version, Supplier<CompletableFuture<Void>> action) {
    StreamApplier current = applier;
    if (current == null) {
      return CompletableFuture.failedFuture(new IllegalStateException("the engine is not running"));
    }
    CompletableFuture<StreamApplier.Snapshot> snapshot = current.openSnapshotAt(version, action);
    Cancellable poll =
        reactor.scheduleRepeating(
            SNAPSHOT_POLL_INTERVAL,
            () -> {
              if (current.isIdle()) {
                snapshot.completeExceptionally(
                    new TimeoutException("version " + version + " has not arrived"));
              }
            });
    snapshot.whenComplete((opened, failure) -> poll.cancel());
    return snapshot;
  }

  /** As in {@link StreamApplier#openSnapshotAt}, and fails after {@code timeout}. */
  CompletableFuture<StreamApplier.Snapshot> openSnapshotAt(long version, Duration timeout) {
    if (applier == null) {
      return CompletableFuture.failedFuture(new IllegalStateException("the engine is not running"));
    }
    CompletableFuture<StreamApplier.Snapshot> snapshot =
        applier.openSnapshotAt(version, () -> CompletableFuture.completedFuture(null));
    reactor.schedule(
        timeout,
        () ->
            snapshot.completeExceptionally(
                new TimeoutException("version " + version + " was not applied in time")));
    return snapshot;
  }

  /** Ignored unless the engine runs, because it is then already restarting or being rebuilt. */
  public void requestRebuild(RebuildCause cause) {
    if (applier != null) {
      leaveService();
      rebuildData(cause);
    }
  }

  public boolean isCertifier(String peerId) {
    return rebuilder.isCertifier(peerId);
  }

  public Scheduler getScheduler() {
    return reactor;
  }

  ApplyFailures getApplyFailures() {
    return applyFailures;
  }

  public ApplyPacing getPacing() {
    return pacing;
  }

  public Engine getEngine() {
    return engine;
  }

  public HomeRole getHomeRole() {
    return homeRole;
  }

  public HomeAdmission getHomeAdmission() {
    return homeAdmission;
  }

  public DelayedAborts getDelayedAborts() {
    return delayedAborts;
  }

  public SemaphoreTable getSemaphores() {
    return semaphores;
  }

  /** A transaction at home may soon be in the stream, which must then not be deferred. */
  public void expectCommit() {
    pacing.recordTransaction();
    if (applier != null) {
      applier.updateSubscription();
    }
  }

  public AppliedVersion getAppliedVersion() {
    return appliedVersion;
  }

  public long getSchemaVersion() {
    return schemaVersion;
  }

  public boolean isRebuilding() {
    return !rebuilder.getDetail().isEmpty();
  }

  public boolean isServing() {
    return isServing;
  }

  private final class RebuildEvents implements Rebuilder.Listener {
    @Override
    public CompletableFuture<Long> fetchCommittedVersion() {
      CompletableFuture<Long> version = new CompletableFuture<>();
      certifier.requestBarrier(
          CertifierRequest.ReadBarrier.NO_VERSIONS,
          barrier -> version.complete(barrier.committedVersion()));
      return version;
    }

    @Override
    public CompletableFuture<PeerVerdict> fetchPeerVerdict() {
      long version = applyFailures.getBlockedVersion();
      if (version == 0) {
        return CompletableFuture.completedFuture(PeerVerdict.NONE);
      }
      CompletableFuture<PeerVerdict> verdict = new CompletableFuture<>();
      certifier.submit(
          new Command.ReadCounters(),
          result -> {
            Map<String, Long> counters = ((CommandResult.Counters) result).values();
            long acceptedVersion = counters.getOrDefault(BackupCounters.UNREPLAYABLE_VERSION, 0L);
            verdict.complete(
                acceptedVersion < version ? PeerVerdict.SUSPECT : PeerVerdict.ACCEPTED);
          });
      return verdict;
    }

    /** A restore would fail at the same version, so the certifiers need a later base backup. */
    @Override
    public CompletableFuture<Void> reportFailedReplay() {
      ApplyFailure failure = applyFailures.getFailure();
      if (failure == null) {
        return CompletableFuture.completedFuture(null);
      }
      CompletableFuture<Void> logged = new CompletableFuture<>();
      certifier.submit(
          new Command.RaiseCounter(
              BackupCounters.UNREPLAYABLE_VERSION, failure.position().version()),
          result -> logged.complete(null));
      return logged;
    }

    @Override
    public void onCompletion(boolean isPeerCopy) {
      recovery.recordRebuild(isPeerCopy);
      startEngine();
    }
  }

  private final class ApplierEvents implements StreamApplier.Listener {
    @Override
    public void checkSkippedVersions(SkippedVersions skipped, long version, Runnable onValid) {
      StreamApplier current = applier;
      rebuilder.checkMissedDecisions(
          skipped,
          version,
          cause -> {
            if (applier == current) {
              cause.ifPresentOrElse(ReplicaAgent.this::requestRebuild, onValid);
            }
          });
    }

    @Override
    public void onSchemaChange(long version) {
      schemaVersion = Math.max(schemaVersion, version);
    }

    @Override
    public void onDeferralChange(boolean isDeferring) {
      applyLag.setDeferring(isDeferring);
    }

    @Override
    public void onApplied(long version, int writesetCount) {
      batchSizes.record(writesetCount);
      applyLag.recordApplied(version);
      appliedVersion.set(version);
    }

    @Override
    public void onCommittedVersion(long version) {
      committedVersion = Math.max(committedVersion, version);
      applyLag.recordCommitted(version);
      // The stream reports nothing until it has found the engine's position in the log.
      if (!isHistoryVerified) {
        isHistoryVerified = true;
        awaitCatchUp();
      }
    }

    @Override
    public void onFailure(Throwable cause) {
      onEngineFailure(cause);
    }

    /** Keeps the data unless a peer serves, which a replica without {@code version} must not. */
    @Override
    public void onLostVersion(long version) {
      String reason = "no certifier can read version " + version;
      if (isServing) {
        onEngineFailure(new EngineUnavailableException(reason));
        return;
      }
      lastFailure = reason;
      rebuilder.checkRebuildHelps(
          new RebuildEvents(),
          () -> {
            if (applier != null && appliedVersion.get() < version) {
              rebuilder.recordLostVersion(version);
              requestRebuild(new RebuildCause(reason, RebuildCause.Kind.TRUNCATED));
            }
          },
          () -> {});
    }

    @Override
    public void onUnavailable(RebuildCause cause) {
      requestRebuild(cause);
    }
  }
}
