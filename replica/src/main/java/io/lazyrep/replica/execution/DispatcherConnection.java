package io.lazyrep.replica.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.replica.ReplicaAgent;
import io.lazyrep.replica.contention.SemaphoreTable;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.lease.TableDrains;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves one link from a dispatcher, and owns the attempts and pinned sessions that it created. */
public final class DispatcherConnection
    implements LinkHandler<ReplicaRequest, ReplicaResponse>, TableDrains.DispatcherLink {
  /** The limit of attempts, and separately of lookups and of permits. More are refused. */
  private static final int MAX_PENDING_COUNT = 65_536;

  private static final int CHECKS_PER_QUEUE_REPORT = 5;
  private static final long MAX_SILENT_CHECK_COUNT =
      ReplicaRequest.SILENCE_TIMEOUT.dividedBy(ReplicaResponse.HEARTBEAT_INTERVAL);

  private static final SqlError OUT_OF_SERVICE =
      SqlError.of(SqlError.CANNOT_CONNECT_NOW, "the replica is recovering or overloaded");
  static final SqlError ATTEMPT_LOST = Outcome.Aborted.REPLICA_FAILED;

  private final ReplicaAgent agent;
  private final Map<Long, AgentAttempt> attempts = new LinkedHashMap<>();
  private final Map<Long, Cancellable> lookups = new LinkedHashMap<>();
  private final Map<Long, SemaphoreTable.Request> permits = new LinkedHashMap<>();
  private final Set<SessionId> pinnedSessions = new LinkedHashSet<>();
  private final AttemptResponses responses = new AttemptResponses(this::send);
  private @Nullable ResponseSender sender;
  private int queueLength;
  private long silentCheckCount;
  private long queueCheckCount;
  private boolean isDeferred;

  public DispatcherConnection(ReplicaAgent agent) {
    this.agent = agent;
  }

  @Override
  public void onOpen(Link<ReplicaResponse> opened) {
    sender = new ResponseSender(opened, agent.getScheduler(), agent::findPeriodicHeartbeat);
    agent.addDispatcher(this);
  }

  @Override
  public void onClose(Link<ReplicaResponse> closed) {
    agent.removeDispatcher(this);
    permits.values().forEach(permit -> permit.release(0));
    failAll();
    responses.discardAll();
  }

  @Override
  public void onMessage(Link<ReplicaResponse> source, ReplicaRequest message) {
    silentCheckCount = 0;
    if (message instanceof ReplicaRequest.Run run) {
      onRun(run);
    } else if (message instanceof ReplicaRequest.Abort abort) {
      responses.discard(abort.attemptId());
      withAttempt(abort.attemptId(), AgentAttempt::abort);
    } else if (message instanceof ReplicaRequest.RollBack rollBack) {
      onRollBack(rollBack);
    } else if (message instanceof ReplicaRequest.Submit submit) {
      if (!withAttempt(submit.attemptId(), attempt -> attempt.submit(submit))) {
        sendOutcome(submit.attemptId(), new Outcome.Aborted(ATTEMPT_LOST));
      }
    } else if (message instanceof ReplicaRequest.YieldHome request) {
      agent.tryYieldHome(
          request.epoch(),
          hasEnded -> send(new ReplicaResponse.HomeYielded(request.requestId(), hasEnded)));
    } else if (message instanceof ReplicaRequest.AcquireHome acquire) {
      startLookup(
          acquire.requestId(),
          0,
          () ->
              agent
                  .getHomeRole()
                  .acquireHome(acquire.previousEpoch())
                  .thenApply(lease -> new ReplicaResponse.HomeNamed(acquire.requestId(), lease)));
    } else if (message instanceof ReplicaRequest.Drained drained) {
      agent.getHomeRole().getDrains().onDrained(this, drained.drainId(), drained.hasWriters());
    } else if (message instanceof ReplicaRequest.TryDrain trial) {
      agent
          .getHomeRole()
          .getDrains()
          .tryDrain(
              trial.tables(),
              trial.trialNanos(),
              hasWriters -> send(new ReplicaResponse.DrainTried(trial.requestId(), hasWriters)));
    } else if (message instanceof ReplicaRequest.Admit admit) {
      withAttempt(admit.attemptId(), AgentAttempt::admit);
    } else if (message instanceof ReplicaRequest.Accept accept) {
      responses.onAccepted(accept.attemptId());
    } else if (message instanceof ReplicaRequest.Cancel cancel) {
      withAttempt(cancel.attemptId(), AgentAttempt::cancel);
    } else if (message instanceof ReplicaRequest.Acknowledge acknowledge) {
      withAttempt(acknowledge.attemptId(), attempt -> attempt.acknowledge(acknowledge.byteCount()));
    } else if (message instanceof ReplicaRequest.LockResult result) {
      withAttempt(
          result.attemptId(),
          attempt -> attempt.returnLockResult(result.result(), result.requiredVersion()));
    } else if (message instanceof ReplicaRequest.Resolve resolve) {
      if (!withAttempt(resolve.attemptId(), attempt -> attempt.resolve(resolve.version()))) {
        sendOutcome(resolve.attemptId(), new Outcome.Aborted(ATTEMPT_LOST));
      }
    } else if (message instanceof ReplicaRequest.AcquirePermit acquire) {
      acquirePermit(acquire);
    } else if (message instanceof ReplicaRequest.ReleasePermit release) {
      SemaphoreTable.Request permit = permits.remove(release.requestId());
      if (permit != null) {
        permit.release(release.version());
      }
    } else if (message instanceof ReplicaRequest.CloseSession close) {
      if (pinnedSessions.remove(close.session())) {
        agent.getEngine().closeSession(close.session());
      }
    } else if (message instanceof ReplicaRequest.Analyze analyze) {
      startLookup(
          analyze.requestId(),
          analyze.requiredVersion(),
          () ->
              agent
                  .getEngine()
                  .analyze(analyze.state(), analyze.statement())
                  .thenApply(
                      analysis ->
                          new ReplicaResponse.Analyzed(
                              analyze.requestId(), analysis, agent.getSchemaVersion())));
    } else if (message instanceof ReplicaRequest.ResolveTables request) {
      startLookup(request.requestId(), request.requiredVersion(), () -> resolveTables(request));
    } else if (message instanceof ReplicaRequest.AdvanceIndexChange advance) {
      startLookup(
          advance.requestId(),
          advance.requiredVersion(),
          () ->
              agent
                  .getEngine()
                  .advanceIndexChange(advance.request())
                  .thenApply(
                      status ->
                          new ReplicaResponse.IndexChangeProgress(advance.requestId(), status)));
    } else if (message instanceof ReplicaRequest.FetchVerifier fetch) {
      startLookup(
          fetch.requestId(),
          fetch.requiredVersion(),
          () ->
              agent
                  .getEngine()
                  .fetchVerifier(fetch.user())
                  .thenApply(
                      verifier ->
                          new ReplicaResponse.Verifier(fetch.requestId(), verifier.orElse(null))));
    } else if (message instanceof ReplicaRequest.Defer defer) {
      isDeferred = defer.isDeferred();
      agent.updateLaziness();
      if (!isDeferred) {
        sendHeartbeat(agent.findPeriodicHeartbeat());
      }
    } else if (message instanceof ReplicaRequest.Ping ping) {
      if (agent.getEngine().isResponsive()) {
        send(new ReplicaResponse.Pong(ping.requestId()));
      }
    } else if (!(message instanceof ReplicaRequest.KeepAlive)) {
      throw new IllegalStateException("unhandled request " + message.getClass());
    }
  }

  private void onRun(ReplicaRequest.Run run) {
    TransactionStart start = run.start();
    if (start == null) {
      if (!withAttempt(run.attemptId(), attempt -> attempt.run(run))) {
        sendOutcome(run.attemptId(), new Outcome.Aborted(ATTEMPT_LOST));
      }
    } else if (start.isPinned() && !pinnedSessions.contains(start.session())) {
      sendOutcome(
          run.attemptId(), new Outcome.SessionLost("its replica restarted or was disconnected"));
    } else if (!agent.isServing() || attempts.size() >= MAX_PENDING_COUNT) {
      sendOutcome(run.attemptId(), new Outcome.Aborted(OUT_OF_SERVICE));
    } else {
      AgentAttempt attempt = new AgentAttempt(run.attemptId(), start, agent, this);
      agent.getPacing().recordTransaction();
      attempts.put(run.attemptId(), attempt);
      attempt.run(run);
    }
  }

  private CompletableFuture<ReplicaResponse> resolveTables(ReplicaRequest.ResolveTables request) {
    AgentAttempt attempt = attempts.get(request.attemptId());
    EngineTransaction transaction = attempt == null ? null : attempt.getTransaction();
    return transaction == null
        ? resolveTables(request, Map.of())
        : transaction.readLockSettings().thenCompose(settings -> resolveTables(request, settings));
  }

  private CompletableFuture<ReplicaResponse> resolveTables(
      ReplicaRequest.ResolveTables request, Map<String, String> attemptSettings) {
    SessionState state = request.state();
    Map<String, String> settings = new LinkedHashMap<>(state.settings());
    settings.putAll(attemptSettings);
    return agent
        .getEngine()
        .resolveTables(
            new SessionState(
                state.user(), state.startupParameters(), settings, Map.of(), state.defaults()),
            request.isPinned(),
            request.references())
        .thenApply(
            tables ->
                new ReplicaResponse.TablesResolved(
                    request.requestId(),
                    tables,
                    agent.getEngine().findTreeMembers(tables),
                    attemptSettings));
  }

  private void acquirePermit(ReplicaRequest.AcquirePermit request) {
    long requestId = request.requestId();
    SemaphoreTable.Request permit =
        permits.size() >= MAX_PENDING_COUNT
            ? null
            : agent
                .getSemaphores()
                .acquire(request.key(), version -> grantPermit(requestId, version));
    if (permit == null) {
      send(new ReplicaResponse.Unavailable(requestId));
    } else {
      permits.put(requestId, permit);
    }
  }

  private void grantPermit(long requestId, long version) {
    // The holder's first Run will need this version, so its apply overlaps the round trip.
    agent.getAppliedVersion().runAt(version, () -> {});
    send(new ReplicaResponse.PermitGranted(requestId, version));
  }

  private void startLookup(
      long requestId, long requiredVersion, Supplier<CompletableFuture<ReplicaResponse>> lookup) {
    if (!agent.isServing() || lookups.size() >= MAX_PENDING_COUNT) {
      send(new ReplicaResponse.Unavailable(requestId));
      return;
    }
    lookups.put(
        requestId,
        agent
            .getAppliedVersion()
            .runAt(
                requiredVersion,
                () -> {
                  CompletableFuture<ReplicaResponse> response = lookup.get();
                  Futures.continueOn(
                      agent.getScheduler(),
                      response,
                      () -> finishLookup(requestId, response.join()),
                      cause -> finishLookup(requestId, new ReplicaResponse.Unavailable(requestId)));
                }));
  }

  private void finishLookup(long requestId, ReplicaResponse response) {
    if (lookups.remove(requestId) != null) {
      send(response);
    }
  }

  private boolean withAttempt(long attemptId, Consumer<AgentAttempt> action) {
    AgentAttempt attempt = attempts.get(attemptId);
    if (attempt != null) {
      action.accept(attempt);
    }
    return attempt != null;
  }

  /**
   * Releases the locks of a paused dispatcher, for which the clients of others wait. Must be called
   * once per heartbeat interval: a pause of this process then counts as one.
   */
  public void checkSilence() {
    if (++silentCheckCount == MAX_SILENT_CHECK_COUNT) {
      attempts.values().stream()
          .filter(AgentAttempt::canWrite)
          .toList()
          .forEach(attempt -> attempt.fail(ATTEMPT_LOST));
    }
  }

  /** Must be called once per heartbeat interval. */
  public void reportQueueWaits() {
    if (++queueCheckCount % CHECKS_PER_QUEUE_REPORT == 0) {
      List.copyOf(attempts.values()).forEach(AgentAttempt::reportQueueWait);
    }
  }

  /** Whether a takeover would abort one of its attempts, or could later end a pinned session. */
  public boolean needsHome() {
    return !pinnedSessions.isEmpty()
        || attempts.values().stream().anyMatch(AgentAttempt::isOpenAtHome);
  }

  /** Whether one of its attempts is open in the engine, and is not read-only. */
  public boolean mayHaveWriters() {
    return attempts.values().stream()
        .anyMatch(attempt -> attempt.canWrite() && attempt.hasSnapshot());
  }

  public Stream<?> streamOpenHomeAttempts() {
    return attempts.values().stream().filter(AgentAttempt::isOpenAtHome);
  }

  /** As {@link AgentAttempt#checkWithoutLeader}. */
  public void checkWithoutLeader() {
    List.copyOf(attempts.values()).forEach(AgentAttempt::checkWithoutLeader);
  }

  /** Ends all work of this link, because the link or the engine failed. */
  public void failAll() {
    List.copyOf(attempts.values()).forEach(attempt -> attempt.fail(ATTEMPT_LOST));
    lookups.forEach(
        (requestId, holdBack) -> {
          holdBack.cancel();
          send(new ReplicaResponse.Unavailable(requestId));
        });
    lookups.clear();
    pinnedSessions.forEach(agent.getEngine()::closeSession);
    pinnedSessions.clear();
  }

  public void sendHeartbeat(ReplicaResponse.@Nullable Heartbeat heartbeat) {
    Objects.requireNonNull(sender).sendHeartbeat(heartbeat);
  }

  /** As {@link ResponseSender#sendPeriodicHeartbeat}. */
  public void sendPeriodicHeartbeat(ReplicaResponse.Heartbeat heartbeat) {
    Objects.requireNonNull(sender).sendPeriodicHeartbeat(heartbeat);
  }

  private void onRollBack(ReplicaRequest.RollBack request) {
    AgentAttempt attempt = attempts.remove(request.attemptId());
    if (attempt == null) {
      sendOutcome(request.attemptId(), new Outcome.Aborted(ATTEMPT_LOST));
    } else {
      attempt.rollBack();
    }
  }

  void sendOutcome(long attemptId, Outcome outcome) {
    responses.send(
        attemptId,
        new ReplicaResponse.Done(
            attemptId,
            new byte[0],
            Completion.of(outcome, 0),
            agent.getAppliedVersion().get(),
            agent.getSchemaVersion()));
  }

  void sendForAttempt(long attemptId, ReplicaResponse response) {
    responses.send(attemptId, response);
  }

  @Override
  public void send(ReplicaResponse response) {
    Objects.requireNonNull(sender).send(response);
  }

  void removeAttempt(long attemptId) {
    attempts.remove(attemptId);
  }

  void addPinnedSession(SessionId session) {
    pinnedSessions.add(session);
  }

  void changeQueueLength(int delta) {
    queueLength += delta;
  }

  public boolean isIdle() {
    return attempts.isEmpty();
  }

  /** See {@link ReplicaRequest.Defer}. */
  public boolean isDeferred() {
    return isDeferred;
  }

  public int getQueueLength() {
    return queueLength;
  }

  /** Attempts are in the order of their arrival, which is close to that of their snapshots. */
  public long findOldestSnapshotVersion() {
    for (AgentAttempt attempt : attempts.values()) {
      if (attempt.hasSnapshot()) {
        return attempt.getBeginVersion();
      }
    }
    return Long.MAX_VALUE;
  }
}
