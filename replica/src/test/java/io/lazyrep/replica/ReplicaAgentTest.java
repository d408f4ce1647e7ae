package io.lazyrep.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.admin.ReplicaAdminRequest;
import io.lazyrep.core.admin.ReplicaAdminResponse;
import io.lazyrep.core.backup.ChecksumPlan;
import io.lazyrep.core.backup.TableChecksums;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.storage.DiskHealth;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.replica.rebuild.Rebuilder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaAgentTest {
  private static final SessionState STATE = new SessionState("user", Map.of(), Map.of(), Map.of());

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final Reactor reactor = network.startNode("replica-1");
  private final Reactor client = network.startNode("client");
  private final FakeEngine engine = new FakeEngine(reactor);
  private final FakeCertifier certifier = new FakeCertifier(reactor);
  private final Map<Long, Completion> completions = new HashMap<>();
  private final List<ReplicaAdminResponse> adminResponses = new ArrayList<>();
  private final List<ReplicaResponse.Heartbeat> heartbeats = new ArrayList<>();
  private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
  private ReplicaAgent agent;
  private long oldestSnapshotVersion;
  private Link<ReplicaRequest> link;
  private Link<ReplicaAdminRequest> adminLink;

  @BeforeEach
  void startAgent(@TempDir Path directory) {
    ClusterConfig cluster =
        new ClusterConfig(
            "cluster", "secret", EngineKind.EMBEDDED, "db", "user", "", List.of(), Map.of());
    Rebuilder rebuilder =
        new Rebuilder(reactor, "replica-1", () -> cluster, directory.resolve("engine"), reactor);
    agent =
        new ReplicaAgent(
            "replica-1",
            reactor,
            certifier,
            engine,
            rebuilder,
            DiskHealth.RESPONSIVE,
            cluster,
            metrics);
    agent.start();
    client.connect(
        ReplicaRequest.PROTOCOL,
        "replica-1",
        (source, message) -> {
          link = source;
          if (message instanceof ReplicaResponse.Done done) {
            completions.put(done.attemptId(), done.completion());
          } else if (message instanceof ReplicaResponse.Heartbeat heartbeat) {
            oldestSnapshotVersion = heartbeat.oldestSnapshotVersion();
            heartbeats.add(heartbeat);
          }
        });
    client.connect(
        ReplicaAdminRequest.PROTOCOL,
        "replica-1",
        new LinkHandler<>() {
          @Override
          public void onOpen(Link<ReplicaAdminRequest> opened) {
            adminLink = opened;
          }

          @Override
          public void onMessage(Link<ReplicaAdminRequest> source, ReplicaAdminResponse message) {
            adminResponses.add(message);
          }
        });
    runOneSecond();
  }

  @Test
  void holdsAnAttemptBackOnlyUntilItsOwnVersion() {
    adminLink.send(new ReplicaAdminRequest.HoldApply("seats"));
    runOneSecond();
    certifier.commit("events", false);
    certifier.commit("seats", false);
    startAttempt(1, 1);
    startAttempt(2, 2);
    runOneSecond();
    assertThat(completions).containsOnlyKeys(1L);
    adminLink.close();
    runOneSecond();
    assertThat(completions.get(2L).snapshotVersion()).isEqualTo(2);
  }

  @Test
  void appliesASchemaChangeAloneAndBatchesTheRest() {
    List.of(false, false, true, false, false)
        .forEach(changesSchema -> certifier.commit("seats", changesSchema));
    runOneSecond();
    assertThat(engine.batchSizes).containsExactly(2, 1, 2);
  }

  @Test
  void opensASnapshotInTheMiddleOfABatch() {
    adminLink.send(
        new ReplicaAdminRequest.ComputeChecksums(3, 10_000, ChecksumPlan.WHOLE_DATABASE));
    runOneSecond();
    IntStream.range(0, 5).forEach(index -> certifier.commit("seats", false));
    runOneSecond();
    adminLink.send(
        new ReplicaAdminRequest.ComputeChecksums(4, 10_000, ChecksumPlan.WHOLE_DATABASE));
    runOneSecond();
    assertThat(adminResponses.get(0))
        .isEqualTo(
            new ReplicaAdminResponse.Checksums(3, TableChecksums.ofExact(Map.of("version", "3"))));
    assertThat(adminResponses.get(1)).isInstanceOf(ReplicaAdminResponse.Refused.class);
  }

  @Test
  void servesNothingOldAfterTheEngineRestartsAtAnOlderVersion() {
    IntStream.range(0, 3).forEach(index -> certifier.commit("seats", false));
    startAttempt(1, 4);
    runOneSecond();
    engine.position = new LogPosition(1, 0);
    agent.onEngineFailure(new IllegalStateException("killed"));
    startAttempt(2, 3);
    runOneSecond();
    startAttempt(3, 3);
    runOneSecond();
    assertThat(((Outcome.Aborted) completions.get(1L).outcome()).error().sqlState())
        .isEqualTo("40001");
    assertThat(((Outcome.Aborted) completions.get(2L).outcome()).error().sqlState())
        .isEqualTo("57P03");
    assertThat(completions.get(3L).snapshotVersion()).isEqualTo(3);
  }

  @Test
  void isNotUpWhileApplyMakesNoProgress() {
    engine.stallsApply = true;
    IntStream.range(0, 11).forEach(second -> runOneSecond());
    assertThat(agent.getStatus().isUp()).isTrue();
    certifier.commit("seats", false);
    IntStream.range(0, 11).forEach(second -> runOneSecond());
    assertThat(agent.getStatus().isUp()).isFalse();
    assertThat(agent.getStatus().detail()).contains("no version was applied");
  }

  @Test
  void abortsWaitingAttemptWithoutLeaderContact() {
    certifier.hasLeaderContact = false;
    startAttempt(1, 1);
    IntStream.range(0, 4).forEach(second -> runOneSecond());
    assertThat(((Outcome.Aborted) completions.get(1L).outcome()).error().sqlState())
        .isEqualTo("40001");
    assertThat(agent.getStatus().isUp()).isFalse();
    certifier.hasLeaderContact = true;
    assertThat(agent.getStatus().isUp()).isTrue();
  }

  @Test
  void staysOutOfServiceWhileAWritesetCannotBeApplied() {
    engine.failsApply = true;
    certifier.commit("seats", false);
    runOneSecond();
    assertThat(agent.getStatus().isUp()).isFalse();
    assertThat(agent.getStatus().detail()).contains("row is missing");
    assertThat(agent.getStatus().appliedVersion()).isZero();
  }

  @Test
  void repeatsExactlyTheBatchOfWhichTheEngineHoldsAPart() {
    restartWithIncompleteBatch(new LogPosition(4, 0));
    assertThat(engine.batchSizes).containsExactly(3, 2);
    assertThat(agent.getStatus().isUp()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4, 99", "7, 0"})
  void neverServesAPartOfABatchThatTheLogLacks(long endVersion, long endHash) {
    restartWithIncompleteBatch(new LogPosition(endVersion, endHash));
    assertThat(engine.batchSizes).isEmpty();
    assertThat(agent.getStatus().isUp()).isFalse();
    assertThat(agent.getStatus().detail()).contains("partly applied version " + endVersion);
  }

  /** The log has six versions, and the engine restarts at version 1. */
  private void restartWithIncompleteBatch(LogPosition batchEnd) {
    IntStream.range(0, 6).forEach(index -> certifier.commit("seats", false));
    runOneSecond();
    engine.batchSizes.clear();
    engine.position = new LogPosition(1, 0);
    engine.incompleteBatchEnd = batchEnd;
    agent.onEngineFailure(new IllegalStateException("killed"));
    runOneSecond();
  }

  @Test
  void reportsTheOldestSnapshotUntilItsTransactionEnds() {
    for (long attemptId = 1; attemptId <= 2; attemptId++) {
      certifier.commit("seats", false);
      startAttempt(attemptId, attemptId, false);
      runOneSecond();
    }
    assertThat(oldestSnapshotVersion).isEqualTo(1);
    link.send(new ReplicaRequest.Abort(1));
    runOneSecond();
    assertThat(oldestSnapshotVersion).isEqualTo(2);
    engine.hasAbortedTransactions = true;
    runOneSecond();
    assertThat(oldestSnapshotVersion).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void abortsATransactionOnlyWhenItsDispatcherIsSilent() {
    startAttempt(1, 0, false);
    for (int second = 0; second < 10; second++) {
      link.send(new ReplicaRequest.KeepAlive());
      runOneSecond();
    }
    assertThat(oldestSnapshotVersion).isZero();
    network.runFor(ReplicaRequest.SILENCE_TIMEOUT);
    assertThat(oldestSnapshotVersion).isEqualTo(Long.MAX_VALUE);
    link.send(new ReplicaRequest.Run(1, null, 0, List.of(), true));
    runOneSecond();
    assertThat(((Outcome.Aborted) completions.get(1L).outcome()).error().sqlState())
        .isEqualTo("40001");
  }

  @ParameterizedTest
  @CsvSource({"false, 20, 300", "true, 1, 30"})
  void appliesAndSendsHeartbeatsLessOftenOnADeferredLink(
      boolean isDeferred, int batchCount, int heartbeatCount) {
    deferLink(isDeferred);
    commitForMillis(3000);
    assertThat(engine.batchSizes.size()).isBetween(batchCount - 1, batchCount + 1);
    assertThat(heartbeats.size()).isBetween(heartbeatCount - 1, heartbeatCount + 1);
    assertThat(certifier.isThrottled).isEqualTo(isDeferred);
  }

  /** A batch takes 1.5 ms, so only a high rate of commits is worth waiting 15 ms for. */
  @ParameterizedTest
  @CsvSource({"1, 1", "5, 15"})
  void anActiveReplicaDelaysItsBatchesOnlyUnderLoad(int commitsPerStep, int maxBatchSize) {
    engine.applyDuration = Duration.ofNanos(1_500_000);
    for (int step = 1; step <= 100; step++) {
      startAttempt(step, 0);
      IntStream.range(0, commitsPerStep).forEach(index -> certifier.commit("seats", false));
      network.runFor(Duration.ofMillis(5));
    }
    assertThat(engine.batchSizes.subList(10, engine.batchSizes.size())).containsOnly(maxBatchSize);
  }

  @Test
  void isNotLazyWhileAnotherDispatcherMayUseIt() {
    client.connect(ReplicaRequest.PROTOCOL, "replica-1", (source, message) -> {});
    deferLink(true);
    commitForMillis(900);
    assertThat(engine.position.version()).isGreaterThan(700);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"attempt", "end of the deferral", "schema change", "snapshot", "observation"})
  void catchesUpAtOnceAfter(String event) {
    deferLink(true);
    commitForMillis(800);
    assertThat(engine.position.version()).isZero();
    switch (event) {
      case "attempt" -> startAttempt(1, 800);
      case "end of the deferral" -> link.send(new ReplicaRequest.Defer(false));
      case "observation" -> adminLink.send(new ReplicaAdminRequest.ReadApplyState());
      case "schema change" -> certifier.commit("seats", true);
      default -> agent.openSnapshotAt(800L, Duration.ofSeconds(1));
    }
    network.runFor(Duration.ofMillis(10));
    assertThat(engine.position.version()).isGreaterThanOrEqualTo(800);
    assertThat(certifier.isThrottled)
        .isEqualTo(List.of("schema change", "snapshot").contains(event));
  }

  @Test
  void reportsADeferralAsDeliberateAndAStalledBatchAsLag() {
    deferLink(true);
    commitForMillis(900);
    assertThat(getLastDelayMillis()).isBetween(800L, 1000L);
    assertThat(metrics.get("lazyrep.replica.lag_versions").gauge().value()).isZero();
    assertThat(agent.getStatus().isUp()).isTrue();
    assertThat(agent.getStatus().detail()).startsWith("lazy");
    runOneSecond();
    assertThat(engine.position.version()).isEqualTo(900);
    assertThat(agent.getStatus().detail()).isEmpty();
    assertThat(metrics.get("lazyrep.replica.apply_lag").timer().max(MILLISECONDS)).isLessThan(10);

    engine.stallsApply = true;
    commitForMillis(9000);
    assertThat(getLastDelayMillis()).isLessThan(5100L);
    assertThat(metrics.get("lazyrep.replica.lag_versions").gauge().value()).isEqualTo(9000);
    commitForMillis(6100);
    assertThat(agent.getStatus().isUp()).isFalse();
  }

  @Test
  void limitsTheBacklogOfALazyReplica() {
    deferLink(true);
    for (int millis = 0; millis < 3000; millis++) {
      IntStream.range(0, 40).forEach(index -> certifier.commit("seats", false));
      network.runFor(Duration.ofMillis(1));
    }
    assertThat(engine.batchSizes)
        .hasSizeGreaterThanOrEqualTo(3)
        .allMatch(size -> size >= 22_400 && size <= 32_000);
  }

  private long getLastDelayMillis() {
    return heartbeats.get(heartbeats.size() - 1).idleDelayNanos() / 1_000_000;
  }

  private void deferLink(boolean isDeferred) {
    link.send(new ReplicaRequest.Defer(isDeferred));
    runOneSecond();
    heartbeats.clear();
  }

  /** Commits one writeset per millisecond. */
  private void commitForMillis(int millis) {
    for (int count = 0; count < millis; count++) {
      certifier.commit("seats", false);
      network.runFor(Duration.ofMillis(1));
    }
  }

  private void startAttempt(long attemptId, long requiredVersion) {
    startAttempt(attemptId, requiredVersion, true);
  }

  private void startAttempt(long attemptId, long requiredVersion, boolean finish) {
    TransactionStart start =
        new TransactionStart(
            new SessionId(1, attemptId),
            STATE,
            requiredVersion,
            false,
            false,
            false,
            TransactionStart.Mode.NORMAL);
    link.send(new ReplicaRequest.Run(attemptId, start, 0, List.of(), finish));
  }

  private void runOneSecond() {
    network.runFor(Duration.ofSeconds(1));
  }
}
