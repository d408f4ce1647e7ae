package io.lazyrep.certifier.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults under load. The system property {@code lazyrep.seeds} sets the number of seeds. */
class CertifierSimulationTest {
  private static final Map<String, String> SETTINGS =
      Map.of(
          "certifier.window_keys", "4096",
          "certifier.snapshot_interval_kb", "256",
          "certifier.stream_memory_kb", "32");
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(20);
  private static final List<String> CLIENT_NAMES = List.of("client-1", "client-2", "client-3");

  @TempDir Path directory;

  private final CheckedHistory history = new CheckedHistory();
  private final List<RecordingSubscriber> subscribers = new ArrayList<>();
  private SimulatedCertifiers certifiers;
  private SimulatedNetwork network;
  private Random random;
  private boolean isLoadStopped;
  private int runningSessions;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("lazyrep.seeds", 3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void keepsEveryPromiseUnderRandomFaults(long seed) {
    assertThatCode(() -> runSimulation(seed)).as("seed %d", seed).doesNotThrowAnyException();
  }

  private void runSimulation(long seed) throws IOException {
    certifiers = new SimulatedCertifiers(seed, seed % 3 == 0 ? 5 : 3, directory, SETTINGS);
    network = certifiers.network;
    random = network.getRandom();
    CLIENT_NAMES.forEach(this::startClient);
    for (int round = 0; round < 15; round++) {
      network.runFor(Duration.ofMillis(random.nextInt(200)));
      injectFault();
    }
    isLoadStopped = true;
    certifiers.waitUntil(() -> runningSessions == 0, RECOVERY_TIMEOUT);
    RemoteCertifierClient lateClient = certifiers.createClient("late-client");
    subscribe(lateClient);
    long lastVersion = history.getObservedVersion();
    certifiers.waitUntil(
        () ->
            subscribers.stream()
                .allMatch(subscriber -> subscriber.position.version() >= lastVersion),
        RECOVERY_TIMEOUT);
    waitUntilStoresAreComplete();
    history.checkVerdicts();
    assertThat(lastVersion).isGreaterThan(500);
    assertThat(history.countAborts()).isGreaterThan(20);
  }

  private void startClient(String name) {
    RemoteCertifierClient client = certifiers.createClient(name);
    subscribe(client);
    for (int session = 0; session < 3; session++) {
      runningSessions++;
      runTransaction(network.getNode(name), client);
    }
    readBarriers(network.getNode(name), client);
  }

  private void subscribe(CertifierClient client) {
    RecordingSubscriber subscriber =
        new RecordingSubscriber(LogPosition.START, history::recordStreamed);
    subscribers.add(subscriber);
    client.subscribe(LogPosition.START, subscriber);
  }

  private void readBarriers(Scheduler scheduler, CertifierClient client) {
    long observedVersion = history.getObservedVersion();
    client.requestBarrier(
        0,
        barrier -> {
          history.recordBarrier(observedVersion, barrier);
          scheduler.execute(() -> readBarriers(scheduler, client));
        });
  }

  private void runTransaction(Scheduler scheduler, CertifierClient client) {
    if (isLoadStopped) {
      runningSessions--;
      return;
    }
    long snapshotVersion = Math.max(0, history.getObservedVersion() - random.nextInt(5));
    int sizeBytes = random.nextInt(500) == 0 ? 1_300_000 : 8 + random.nextInt(300);
    Writeset writeset = history.createWriteset(snapshotVersion, random.nextInt(60), sizeBytes);
    long number = CheckedHistory.getNumber(writeset.changes());
    TransactionId id = new TransactionId(snapshotVersion, 1, number);
    Consumer<Verdict> onVerdict =
        verdict -> {
          history.recordVerdict(number, verdict);
          runTransaction(scheduler, client);
        };
    var submission = client.certify(id, writeset, new SessionId(1, 1), List.of(), onVerdict);
    if (random.nextInt(20) == 0) {
      submission.abandon();
      client.resolve(id, onVerdict);
    }
  }

  private void injectFault() throws IOException {
    List<String> others = new ArrayList<>(certifiers.nodeIds);
    Collections.shuffle(others, random);
    String leaderId = certifiers.consensus.getLeaderId();
    String targetId = random.nextBoolean() ? leaderId : others.get(0);
    others.remove(targetId);
    int kind = random.nextInt(8);
    if (kind == 7) {
      failDuringRebuilds(leaderId);
      return;
    }
    switch (kind) {
      case 0 -> certifiers.cutPower(targetId);
      case 1 -> {
        waitUntilStoresAreComplete();
        certifiers.wipeDisk(targetId);
      }
      case 2 -> network.getNode(targetId).setPaused(true);
      case 3 -> network.isolate(targetId);
      case 4 -> network.blockLink(targetId, CLIENT_NAMES.get(0));
      case 5 -> network.getNode(CLIENT_NAMES.get(random.nextInt(3))).breakLinks();
      // The node is deposed without being told, and stays reachable.
      default -> {}
    }
    network.runFor(Duration.ofMillis(random.nextInt(30)));
    if (targetId.equals(leaderId)) {
      certifiers.consensus.elect(
          others.get(0), others.subList(0, certifiers.nodeIds.size() / 2 + 1));
    }
    network.runFor(Duration.ofMillis(random.nextInt(300)));
    network.heal();
    network.getNode(targetId).setPaused(false);
    if (network.getNode(targetId).isCrashed()) {
      certifiers.startNode(targetId);
    }
    network.runFor(Duration.ofMillis(random.nextInt(30)));
    certifiers.consensus.spreadTerm();
  }

  /** All followers lose their disks, one of them leads before it has fetched, and all restart. */
  private void failDuringRebuilds(String sourceId) throws IOException {
    waitUntilStoresAreComplete();
    List<String> rebuiltIds = new ArrayList<>(certifiers.nodeIds);
    rebuiltIds.remove(sourceId);
    for (String nodeId : rebuiltIds) {
      network.blockLink(sourceId, nodeId);
      certifiers.wipeDisk(nodeId);
      certifiers.startNode(nodeId);
    }
    network.runFor(Duration.ofMillis(30));
    certifiers.cutPower(sourceId);
    certifiers.consensus.elect(rebuiltIds.get(0), rebuiltIds);
    long version = history.getObservedVersion();
    certifiers.waitUntil(() -> history.getObservedVersion() > version + 100, RECOVERY_TIMEOUT);
    for (String nodeId : rebuiltIds) {
      certifiers.cutPower(nodeId);
    }
    network.heal();
    certifiers.nodeIds.forEach(certifiers::startNode);
    certifiers.consensus.elect(rebuiltIds.get(1), certifiers.nodeIds);
  }

  private void waitUntilStoresAreComplete() {
    long version = history.getObservedVersion();
    certifiers.waitUntil(() -> certifiers.holdVersions(1, version), RECOVERY_TIMEOUT);
  }
}
