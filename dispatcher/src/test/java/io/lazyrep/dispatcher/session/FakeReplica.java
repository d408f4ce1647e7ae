package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Credentials;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.ScopeType;
import io.lazyrep.core.simulation.SimulatedReactor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A replica that has applied every commit, unless a test stops it. */
final class FakeReplica implements LinkHandler<ReplicaRequest, ReplicaResponse> {
  private static final List<ScopeKey> ORDER_KEYS =
      ScopeKey.listPrefixes(
          "public.orders",
          List.of(
              List.of(new ScopeKey.Column("id", 0, ScopeType.INTEGER)),
              List.of(
                  new ScopeKey.Column("customer", 1, ScopeType.INTEGER),
                  new ScopeKey.Column("number", 2, ScopeType.INTEGER))));

  private final FakeCertifier certifier;
  private long heldVersion = Long.MAX_VALUE;
  private Link<ReplicaResponse> link;
  private int tickCount;

  final SimulatedReactor reactor;
  final FakeHome home;
  final Map<Long, FakeAttempt> attempts = new HashMap<>();
  final List<ReplicaRequest> requests = new ArrayList<>();
  final List<String> executedStatements = new ArrayList<>();
  int localCommitCount;
  boolean isEngineStalled;
  Duration requestDelay = Duration.ZERO;

  boolean isFull;
  boolean reportsPlainReads;
  boolean reportsDeterministicReads;
  long idleDelayNanos;
  int foreignQueueLength;
  boolean isDeferred;

  boolean hasOpenImage;
  String verifier = SimulatedCluster.VERIFIER;

  FakeReplica(SimulatedReactor reactor, FakeCertifier certifier) {
    this.reactor = reactor;
    this.certifier = certifier;
    home = new FakeHome(this, certifier);
    reactor.serve(ReplicaRequest.PROTOCOL, () -> this);
    reactor.scheduleRepeating(ReplicaResponse.HEARTBEAT_INTERVAL, this::onTick);
  }

  long getAppliedVersion() {
    return Math.min(heldVersion, certifier.committedVersion);
  }

  long getSchemaVersion() {
    return certifier.schemaVersion <= heldVersion ? certifier.schemaVersion : 0;
  }

  void holdApply() {
    heldVersion = certifier.committedVersion;
  }

  void resumeApply() {
    heldVersion = Long.MAX_VALUE;
  }

  @Override
  public void onOpen(Link<ReplicaResponse> openedLink) {
    link = openedLink;
    isDeferred = false;
  }

  @Override
  public void onClose(Link<ReplicaResponse> closedLink) {
    attempts.clear();
  }

  @Override
  public void onMessage(Link<ReplicaResponse> source, ReplicaRequest request) {
    if (requestDelay.isZero()) {
      handleRequest(source, request);
    } else {
      reactor.schedule(requestDelay, () -> handleRequest(source, request));
    }
  }

  private void handleRequest(Link<ReplicaResponse> source, ReplicaRequest request) {
    requests.add(request);
    if (home.handleRequest(source, request)) {
      return;
    }
    if (request instanceof ReplicaRequest.Run run) {
      attempts
          .computeIfAbsent(run.attemptId(), id -> new FakeAttempt(this, source, id, run.start()))
          .startRun(run);
    } else if (request instanceof ReplicaRequest.Defer defer) {
      isDeferred = defer.isDeferred();
      sendHeartbeat();
    } else if (request instanceof ReplicaRequest.Abort abort) {
      attempts.remove(abort.attemptId());
    } else if (request instanceof ReplicaRequest.RollBack rollBack) {
      attempts.remove(rollBack.attemptId());
      Outcome outcome = new Outcome.Aborted(SqlError.of(SqlError.QUERY_CANCELED, "rolled back"));
      source.send(
          new ReplicaResponse.Done(
              rollBack.attemptId(),
              new byte[0],
              Completion.of(outcome, 0),
              getAppliedVersion(),
              0));
    } else if (request instanceof ReplicaRequest.Cancel cancel) {
      findAttempt(cancel.attemptId()).ifPresent(FakeAttempt::cancel);
    } else if (request instanceof ReplicaRequest.Acknowledge acknowledge) {
      findAttempt(acknowledge.attemptId())
          .ifPresent(attempt -> attempt.acknowledge(acknowledge.byteCount()));
    } else if (request instanceof ReplicaRequest.LockResult result) {
      findAttempt(result.attemptId()).ifPresent(attempt -> attempt.answerLockCall(result.result()));
    } else if (request instanceof ReplicaRequest.Resolve resolve) {
      attempts.get(resolve.attemptId()).resolve();
    } else if (request instanceof ReplicaRequest.Analyze analyze) {
      String[] words = analyze.statement().text().strip().split(" ", -1);
      String table = words.length < 2 ? "function" : words[1];
      boolean isPlainRead = reportsPlainReads && words[0].equals("SELECT") && words.length == 2;
      source.send(
          new ReplicaResponse.Analyzed(
              analyze.requestId(),
              table.equals("function") || words[0].equals("CALL")
                  ? Analysis.UNKNOWN
                  : new Analysis(
                      List.of("public." + table),
                      isPlainRead,
                      isPlainRead && reportsDeterministicReads,
                      true,
                      table.equals("orders") ? ORDER_KEYS : List.of(),
                      !table.equals("clock"),
                      true,
                      null),
              0));
    } else if (request instanceof ReplicaRequest.ResolveTables lookup) {
      source.send(
          new ReplicaResponse.TablesResolved(
              lookup.requestId(),
              lookup.references().stream().map(table -> "public." + table.name()).toList(),
              List.of(),
              Map.of()));
    } else if (request instanceof ReplicaRequest.Ping ping) {
      source.send(new ReplicaResponse.Pong(ping.requestId()));
    } else if (request instanceof ReplicaRequest.AcquirePermit acquire) {
      source.send(new ReplicaResponse.PermitGranted(acquire.requestId(), 0));
    } else if (request instanceof ReplicaRequest.FetchVerifier fetch) {
      source.send(
          new ReplicaResponse.Verifier(
              fetch.requestId(),
              fetch.user().equals(SimulatedCluster.USER)
                  ? Credentials.ofUnlimited(verifier, fetch.user())
                  : null));
    }
  }

  private Optional<FakeAttempt> findAttempt(long attemptId) {
    return Optional.ofNullable(attempts.get(attemptId));
  }

  private void onTick() {
    List.copyOf(attempts.values()).forEach(FakeAttempt::proceed);
    if (++tickCount % 10 == 0 || !isDeferred) {
      sendHeartbeat();
    }
  }

  private void sendHeartbeat() {
    if (link != null) {
      link.send(
          new ReplicaResponse.Heartbeat(
              true,
              0,
              getAppliedVersion(),
              attempts.size() + foreignQueueLength,
              idleDelayNanos,
              isFull,
              attempts.values().stream()
                  .mapToLong(FakeAttempt::getSnapshotVersion)
                  .filter(version -> version >= 0)
                  .min()
                  .orElse(Long.MAX_VALUE),
              hasOpenImage,
              true,
              false));
    }
  }
}
