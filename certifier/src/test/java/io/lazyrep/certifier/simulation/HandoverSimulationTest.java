package io.lazyrep.certifier.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.handover.HandoverMonitor;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a leader hands over, in virtual time. A client commits throughout, and none may fail. */
class HandoverSimulationTest {
  private static final String FIRST_LEADER = "certifier-1";
  private static final Duration DELAY = Duration.ofMillis(10);
  private static final Duration DETECTION_TIMEOUT = Duration.ofSeconds(1);

  @TempDir Path directory;

  private final Map<String, HandoverMonitor> monitors = new HashMap<>();
  private SimulatedCertifiers certifiers;
  private SimulatedNetwork network;
  private RemoteCertifierClient client;
  private long committedVersion;

  @AfterEach
  void checkThatCommitsContinue() {
    long version = committedVersion;
    certifiers.waitUntil(() -> committedVersion > version, Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void leaderWithDelayedLinksHandsOverOnce(int nodeCount) {
    startCluster(1, nodeCount);
    network.setExtraDelay(FIRST_LEADER, DELAY);
    certifiers.waitUntil(() -> !getLeaderId().equals(FIRST_LEADER), DETECTION_TIMEOUT);

    network.runFor(Duration.ofSeconds(20));
    assertThat(certifiers.consensus.getSuccessorIds()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"50, 900", "400, 1600"})
  void leaderThatRunsHalfOfTheTimeHandsOver(int pauseMillis, int timeoutMillis) {
    startCluster(1, 3);
    for (int elapsed = 0; elapsed < timeoutMillis; elapsed += 2 * pauseMillis) {
      pauseNode(FIRST_LEADER, pauseMillis);
      network.runFor(Duration.ofMillis(pauseMillis));
    }
    assertThat(getLeaderId()).isNotEqualTo(FIRST_LEADER);
  }

  /** A cold successor gives its first answers later than the former leader does. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void barriersAndTheStreamLeaveTheSlowFormerLeader(long seed) {
    startCluster(seed, 3);
    List<Duration> barrierTimes = recordBarrierTimes();
    RecordingSubscriber subscriber = new RecordingSubscriber(LogPosition.START, writeset -> {});
    certifiers.createClient("replica").subscribe(LogPosition.START, subscriber);
    network.runFor(Duration.ofSeconds(1));
    network.setExtraDelay(FIRST_LEADER, DELAY);
    certifiers.waitUntil(() -> !getLeaderId().equals(FIRST_LEADER), DETECTION_TIMEOUT);
    network.runFor(Duration.ofMillis(5));
    pauseNode(getLeaderId(), 50);
    network.runFor(Duration.ofMillis(200));

    barrierTimes.clear();
    for (int count = 0; count < 20; count++) {
      long version = committedVersion + 1;
      certifiers.waitUntil(() -> committedVersion == version, Duration.ofSeconds(1));
      certifiers.waitUntil(() -> subscriber.position.version() >= version, DELAY.dividedBy(2));
    }
    assertThat(Collections.max(barrierTimes)).isLessThan(DELAY);
  }

  /** The delay is below that of a hedge. */
  @ParameterizedTest
  @ValueSource(strings = {"certifier-2", "certifier-3"})
  void barriersLeaveASlightlySlowFollower(String followerId) {
    startCluster(1, 3);
    network.setMaxDelay(Duration.ofNanos(100_000));
    List<Duration> barrierTimes = recordBarrierTimes();
    network.runFor(Duration.ofMillis(100));
    network.setExtraDelay(followerId, Duration.ofMillis(2));
    network.runFor(Duration.ofMillis(100));

    barrierTimes.clear();
    network.runFor(Duration.ofMillis(100));
    assertThat(Collections.max(barrierTimes)).isLessThan(Duration.ofMillis(4));
  }

  @Test
  void singlePauseOfTheLeaderCausesNoHandover() {
    startCluster(1, 3);
    pauseNode(FIRST_LEADER, 490);
    network.runFor(Duration.ofSeconds(5));
    assertThat(certifiers.consensus.getSuccessorIds()).isEmpty();
  }

  @Test
  void slowFollowerCausesNoHandoverAndIsNoSuccessor() {
    startCluster(1, 3);
    network.setExtraDelay("certifier-2", DELAY);
    network.runFor(Duration.ofSeconds(10));
    assertThat(certifiers.consensus.getSuccessorIds()).isEmpty();

    CompletableFuture<Void> resignation = monitors.get(FIRST_LEADER).resign();
    certifiers.waitUntil(resignation::isDone, Duration.ofMillis(100));
    assertThat(getLeaderId()).isEqualTo("certifier-3");
  }

  /** Each node is paused in {@code pausePercent} of all time slices. */
  @ParameterizedTest
  @CsvSource({
    "1, 20, 30",
    "2, 50, 10",
    "3, 50, 30",
    "4, 80, 10",
    "5, 70, 30",
    "6, 5, 30",
    "7, 10, 50",
    "8, 30, 50"
  })
  void overloadOfAllNodesCausesNoHandover(long seed, int pausePercent, int sliceMillis) {
    startCluster(seed, 3);
    for (int elapsed = 0; elapsed < 60_000; elapsed += sliceMillis) {
      for (String nodeId : certifiers.nodeIds) {
        network.getNode(nodeId).setPaused(network.getRandom().nextInt(100) < pausePercent);
      }
      network.runFor(Duration.ofMillis(sliceMillis));
    }
    certifiers.nodeIds.forEach(nodeId -> network.getNode(nodeId).setPaused(false));
    assertThat(certifiers.consensus.getSuccessorIds()).isEmpty();
  }

  @Test
  void cooldownDoublesIfEveryLeaderBecomesSlow() {
    startCluster(1, 3);
    for (int step = 0; step < 700; step++) {
      for (String nodeId : certifiers.nodeIds) {
        network.setExtraDelay(nodeId, nodeId.equals(getLeaderId()) ? DELAY : Duration.ZERO);
      }
      network.runFor(Duration.ofMillis(100));
    }
    // After about 1, 5, 13, 29 and 61 s.
    assertThat(certifiers.consensus.getSuccessorIds()).hasSize(5);
  }

  @Test
  void failedHandoverIsRepeatedWithAnotherSuccessorAtGrowingIntervals() {
    startCluster(1, 3);
    certifiers.consensus.disableTransfers();
    network.setExtraDelay("certifier-3", Duration.ofMillis(1));
    network.setExtraDelay(FIRST_LEADER, DELAY);
    network.runFor(Duration.ofSeconds(20));
    // After about 1, 5 and 13 s.
    assertThat(certifiers.consensus.getSuccessorIds())
        .containsExactly("certifier-2", "certifier-3", "certifier-2");
  }

  @Test
  void leaderWithoutSuccessorResignsAtOnce() {
    startCluster(1, 3);
    assertThat(List.of("certifier-2", "certifier-3"))
        .map(nodeId -> monitors.get(nodeId).resign())
        .allMatch(resignation -> network.runUntil(resignation::isDone, Duration.ofMillis(1)));
    network.runFor(Duration.ofMillis(10));

    certifiers.waitUntil(monitors.get(FIRST_LEADER).resign()::isDone, Duration.ofMillis(1));
    assertThat(certifiers.consensus.getSuccessorIds()).isEmpty();
  }

  /** Returns after the cooldown of the first leader. */
  private void startCluster(long seed, int nodeCount) {
    certifiers =
        new SimulatedCertifiers(
            seed, nodeCount, directory, Map.of("certifier.window_keys", "4096"));
    network = certifiers.network;
    certifiers.nodeIds.forEach(id -> monitors.put(id, certifiers.startHandoverMonitor(id)));
    client = certifiers.createClient("client");
    commitRepeatedly();
    network.runFor(Duration.ofSeconds(10));
  }

  private void commitRepeatedly() {
    client.certify(
        new TransactionId(committedVersion, 1, committedVersion),
        new Writeset(committedVersion, false, List.of(), List.of(), new byte[1]),
        new SessionId(1, 1),
        List.of(),
        verdict -> {
          assertThat(verdict).isEqualTo(new Verdict.Committed(++committedVersion));
          network.getNode("client").schedule(Duration.ofMillis(5), this::commitRepeatedly);
        });
  }

  /** Requests barriers from now on, and adds their round trips to the result. */
  private List<Duration> recordBarrierTimes() {
    List<Duration> times = new ArrayList<>();
    network
        .getNode("client")
        .scheduleRepeating(
            Duration.ofMillis(2),
            () -> {
              long startNanos = network.getNanoTime();
              client.requestBarrier(
                  committedVersion,
                  barrier -> times.add(Duration.ofNanos(network.getNanoTime() - startNanos)));
            });
    return times;
  }

  private void pauseNode(String nodeId, int durationMillis) {
    network.getNode(nodeId).setPaused(true);
    network.runFor(Duration.ofMillis(durationMillis));
    network.getNode(nodeId).setPaused(false);
  }

  private String getLeaderId() {
    return certifiers.consensus.getLeaderId();
  }
}
