package io.lazyrep.certifier.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.lazyrep.core.backup.BackupInfo;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.HeldLock;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.Notification;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Single faults, in virtual time. */
class CertifierScenarioTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final SessionId SESSION = new SessionId(1, 1);
  private static final LockName LOCK = new LockName.Advisory(7, false);

  @TempDir Path directory;

  private SimulatedCertifiers certifiers;
  private SimulatedNetwork network;
  private RemoteCertifierClient client;
  private long committedVersion;
  private long sequence;

  @BeforeEach
  void startCluster() {
    Map<String, String> settings =
        Map.of(
            "certifier.window_keys", "4096",
            "certifier.snapshot_interval_kb", "64",
            "certifier.stream_memory_kb", "0",
            "certifier.log_retention_kb", "0");
    certifiers = new SimulatedCertifiers(1, 3, directory, settings);
    network = certifiers.network;
    client = certifiers.createClient("client");
    commit(1, 10);
  }

  @Test
  void findsNewLeaderWhileOldOneIsPausedWithItsConnectionOpen() {
    network.getNode("certifier-1").setPaused(true);
    List<Object> answers = new ArrayList<>();
    client.requestBarrier(0, answers::add);
    submit(10, List.of(), List.of(), answers::add);
    network.runFor(Duration.ofMillis(300));
    assertThat(answers).isEmpty();
    certifiers.consensus.elect("certifier-2", List.of("certifier-2", "certifier-3"));
    certifiers.waitUntil(() -> answers.size() == 2, Duration.ofMillis(30));
  }

  @Test
  void barriersWithOneKnownVersionGetEachScopeChangeOnce() {
    List<Barrier> barriers = new ArrayList<>();
    for (int count = 1; count <= 2; count++) {
      int expectedCount = count;
      client.requestBarrier(0, barriers::add);
      certifiers.waitUntil(() -> barriers.size() == expectedCount, Duration.ofMillis(20));
    }
    assertThat(barriers)
        .extracting(barrier -> barrier.scopes().sinceVersion())
        .containsExactly(0L, 1L);
    assertThat(barriers.get(1).tableVersions()).isEqualTo(barriers.get(0).tableVersions());
  }

  @Test
  void barriersBetweenHostsDeliverTheRowsOfTheRequestedTables() {
    long tableMask = ScopeChanges.getTableMask("s.seats");
    List<Barrier> barriers = new ArrayList<>();
    client.requestBarrier(0, tableMask, barriers::add);
    certifiers.waitUntil(() -> barriers.size() == 1, TIMEOUT);

    byte[] changes = {1, 2, 3};
    TableAccess access =
        new TableAccess(
            "s.seats", TableAccess.Mode.WRITE, 0, new long[] {1}, new long[0], new long[] {1});
    client.certify(
        new TransactionId(committedVersion, 1, ++sequence),
        new Writeset(committedVersion, false, List.of(access), List.of(), changes),
        SESSION,
        List.of(),
        verdict -> client.requestBarrier(committedVersion, tableMask, barriers::add));
    certifiers.waitUntil(() -> barriers.size() == 2, TIMEOUT);
    assertThat(barriers.get(1).scopes().rows())
        .extracting(ScopeChanges.Rows::version, ScopeChanges.Rows::changes)
        .containsExactly(tuple(committedVersion + 1, changes));
  }

  /** Only the Raft log of certifier-3 still holds the writesets that certifier-2 lacks. */
  @Test
  void rebuildingLeaderMakesNoFollowerDiscardLastCopyOfWritesets() throws IOException {
    network.getNode("certifier-3").crash();
    commit(9, 10_000);
    network.runFor(Duration.ofMillis(500));
    certifiers.wipeDisk("certifier-2");
    network.blockLink("certifier-1", "certifier-2");
    certifiers.consensus.installSnapshot("certifier-1", "certifier-2");
    certifiers.startNode("certifier-2");
    network.runFor(Duration.ofMillis(100));
    certifiers.wipeDisk("certifier-1");
    certifiers.consensus.elect("certifier-2", certifiers.nodeIds);
    commit(50, 10_000);

    network.heal();
    certifiers.startNode("certifier-3");
    certifiers.startNode("certifier-1");
    certifiers.waitUntil(() -> certifiers.holdVersions(1, committedVersion), TIMEOUT);
  }

  @Test
  void deposedLeaderCannotAnswerBarrierAlone() {
    network.blockLink("certifier-2", "client");
    certifiers.consensus.elect("certifier-2", List.of("certifier-2", "certifier-3"));
    List<Barrier> barriers = new ArrayList<>();
    client.requestBarrier(0, barriers::add);
    network.runFor(Duration.ofSeconds(1));
    assertThat(barriers).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"certifier-1, client", "client, certifier-1"})
  void clientReachesLeaderThroughFollowerAndKeepsItsLock(String senderId, String receiverId) {
    assertThat(tryLock(client, SESSION)).isZero();
    network.blockLink(senderId, receiverId);
    List<Object> answers = new ArrayList<>();
    client.requestBarrier(0, answers::add);
    submit(10, List.of(), List.of(), answers::add);
    certifiers.waitUntil(() -> answers.size() == 2, Duration.ofMillis(700));
    assertThat(answers).contains(new Verdict.Committed(2));

    network.runFor(Duration.ofSeconds(10));
    network.getNode("certifier-2").crash();
    submit(10, List.of(), List.of(LOCK), answers::add);
    certifiers.waitUntil(() -> answers.size() == 3, Duration.ofMillis(700));
    assertThat(answers).endsWith(new Verdict.Committed(3));

    // Once the direct route works, the client no longer depends on the relay.
    network.heal();
    network.runFor(Duration.ofMillis(100));
    network.getNode("certifier-3").setPaused(true);
    submit(10, List.of(), List.of(LOCK), answers::add);
    certifiers.waitUntil(() -> answers.size() == 4, Duration.ofMillis(30));
    assertThat(answers).endsWith(new Verdict.Committed(4));
  }

  @ParameterizedTest
  @CsvSource({"certifier-2, client", "client, certifier-2"})
  void clientReachesMajorityThroughLeader(String senderId, String receiverId) {
    network.getNode("certifier-3").crash();
    network.blockLink(senderId, receiverId);
    for (int roundIndex = 0; roundIndex < 2; roundIndex++) {
      List<Barrier> barriers = new ArrayList<>();
      client.requestBarrier(0, barriers::add);
      certifiers.waitUntil(() -> !barriers.isEmpty(), Duration.ofSeconds(1));
      network.runFor(Duration.ofSeconds(10));
    }
  }

  @ParameterizedTest
  @CsvSource({"certifier-2", "certifier-3"})
  void clientReplacesRelayThroughPausedLeader(String newLeaderId) {
    network.getNode("certifier-3").setPaused(true);
    network.blockLink("client", "certifier-2");
    List<Object> answers = new ArrayList<>();
    client.requestBarrier(0, answers::add);
    certifiers.waitUntil(() -> answers.size() == 1, Duration.ofSeconds(1));
    network.getNode("certifier-3").setPaused(false);
    network.runFor(Duration.ofSeconds(1));

    network.getNode("certifier-1").setPaused(true);
    certifiers.consensus.elect(newLeaderId, List.of("certifier-2", "certifier-3"));
    client.requestBarrier(0, answers::add);
    submit(10, List.of(), List.of(), answers::add);
    certifiers.waitUntil(() -> answers.size() == 3, Duration.ofSeconds(1));
    assertThat(answers).contains(new Verdict.Committed(2));
  }

  @Test
  void barriersContinueWhenEitherFollowerIsPaused() {
    for (String followerId : List.of("certifier-2", "certifier-3", "certifier-2")) {
      network.getNode(followerId).setPaused(true);
      List<Barrier> barriers = new ArrayList<>();
      client.requestBarrier(0, barriers::add);
      certifiers.waitUntil(() -> !barriers.isEmpty(), Duration.ofMillis(20));
      network.getNode(followerId).setPaused(false);
    }
  }

  @Test
  void slowLeaderGetsEachBarrierRequestOnce() {
    network.setMaxDelay(Duration.ofMillis(10));
    double initialCount = certifiers.countBarriers("certifier-1");
    for (int count = 0; count < 50; count++) {
      List<Barrier> barriers = new ArrayList<>();
      client.requestBarrier(0, barriers::add);
      certifiers.waitUntil(() -> !barriers.isEmpty(), TIMEOUT);
    }
    network.runFor(Duration.ofMillis(100));
    assertThat(certifiers.countBarriers("certifier-1") - initialCount).isEqualTo(50);
  }

  @Test
  void streamLeavesSilentSourceWithin100Milliseconds() {
    RecordingSubscriber subscriber = subscribe("replica", LogPosition.START);
    network.runFor(Duration.ofSeconds(2));
    network.blockLink("certifier-1", "replica");
    commit(1, 10);
    certifiers.waitUntil(() -> subscriber.position.version() == 2, Duration.ofMillis(100));
  }

  @Test
  void throttledStreamDeliversTenTimesPerSecondAndLeavesSilentSource() {
    List<Long> deliveryTimes = new ArrayList<>();
    RecordingSubscriber subscriber =
        new RecordingSubscriber(
            LogPosition.START, writeset -> deliveryTimes.add(network.getNanoTime() / 10_000_000));
    var subscription = certifiers.createClient("replica").subscribe(LogPosition.START, subscriber);
    subscription.setDeferred(true);
    subscription.setThrottled(true);
    network.runFor(Duration.ofSeconds(20));
    deliveryTimes.clear();
    for (int count = 0; count < 200; count++) {
      submit(10, List.of(), List.of(), verdict -> {});
      network.runFor(Duration.ofMillis(10));
    }
    assertThat(deliveryTimes.stream().distinct().count()).isBetween(19L, 25L);

    network.blockLink("certifier-1", "replica");
    commit(1, 10);
    certifiers.waitUntil(
        () -> subscriber.position.version() == committedVersion, Duration.ofMillis(500));
    subscription.setThrottled(false);
    commit(2, 10);
    certifiers.waitUntil(
        () -> subscriber.position.version() == committedVersion, Duration.ofMillis(100));
  }

  @Test
  void pausedSubscriberReceivesBoundedBytes() {
    RecordingSubscriber subscriber = new RecordingSubscriber(LogPosition.START, writeset -> {});
    var subscription = client.subscribe(LogPosition.START, subscriber);
    subscription.setPaused(true);
    commit(60, 100_000);
    assertThat(subscriber.position.version()).isLessThan(30);
    subscription.setPaused(false);
    certifiers.waitUntil(() -> subscriber.position.version() == committedVersion, TIMEOUT);
  }

  @Test
  void refusesSubscribersWithAnotherHistory() {
    for (LogPosition position : List.of(new LogPosition(1, 42), new LogPosition(9, 42))) {
      RecordingSubscriber subscriber = subscribe("replica", position);
      certifiers.waitUntil(() -> subscriber.unavailableReason != null, TIMEOUT);
      assertThat(subscriber.reportedVersion).isEqualTo(-1);
    }
  }

  @Test
  void truncatesOnlyBelowBackupThatQuorumHolds() {
    List<LogPosition> positions = new ArrayList<>();
    client.subscribe(
        LogPosition.START,
        new RecordingSubscriber(
            LogPosition.START, writeset -> positions.add(writeset.getPosition())));
    commit(40, 20_000);
    BackupInfo backup = new BackupInfo("b", positions.get(30), 1, 1);
    certifiers.nodeIds.forEach(id -> certifiers.getStream(id).setTruncationLimit(31));
    client.submit(new Command.ReportBackup("certifier-1", backup), result -> {});
    network.runFor(Duration.ofSeconds(1));
    assertThat(certifiers.holdVersions(1, committedVersion)).isTrue();

    client.submit(new Command.ReportBackup("certifier-2", backup), result -> {});
    network.runFor(Duration.ofSeconds(1));
    RecordingSubscriber empty = subscribe("empty", LogPosition.START);
    RecordingSubscriber restored = subscribe("restored", backup.position());
    certifiers.waitUntil(() -> restored.position.version() == committedVersion, TIMEOUT);
    certifiers.waitUntil(() -> empty.unavailableReason != null, TIMEOUT);
    assertThat(empty.unavailableReason).contains("starts at version 31");
  }

  @Test
  void wipedNodeFetchesWritesetsThatSnapshotOmits() throws IOException {
    commit(100, 5000);
    certifiers.wipeDisk("certifier-3");
    certifiers.startNode("certifier-3");
    certifiers.waitUntil(() -> certifiers.holdVersions(1, committedVersion), TIMEOUT);
    assertThat(certifiers.consensus.getInstalledSnapshotCount()).isPositive();
  }

  @Test
  void repairsFlippedBitFromOtherNodes() throws IOException {
    commit(40, 5000);
    Path segment = certifiers.listSegments("certifier-1", ".log").get(0);
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length / 2] ^= 1;
    Files.write(segment, bytes);
    RecordingSubscriber subscriber = subscribe("replica", LogPosition.START);
    certifiers.waitUntil(() -> subscriber.position.version() == committedVersion, TIMEOUT);
    certifiers.waitUntil(() -> !Files.exists(segment), TIMEOUT);
    certifiers.waitUntil(() -> certifiers.holdVersions(1, committedVersion), TIMEOUT);
  }

  @Test
  void fullDisksLoseNoWritesetAndAreWrittenOnceTheyHaveSpace() {
    RecordingSubscriber subscriber = subscribe("replica", LogPosition.START);
    for (int sizeBytes : new int[] {100, 30_000, 1_300_000}) {
      certifiers.nodeIds.forEach(id -> certifiers.getDisk(id).setFull(true));
      commit(5, sizeBytes);
      network.runFor(Duration.ofSeconds(1));
      assertThat(subscriber.position.version()).isEqualTo(committedVersion);
      assertThat(certifiers.getStream("certifier-1").getRecoveryDetail()).contains("No space left");

      certifiers.nodeIds.forEach(id -> certifiers.getDisk(id).setFull(false));
      certifiers.waitUntil(() -> certifiers.holdVersions(1, committedVersion), TIMEOUT);
    }
    RecordingSubscriber lateSubscriber = subscribe("late-replica", LogPosition.START);
    certifiers.waitUntil(() -> lateSubscriber.position.equals(subscriber.position), TIMEOUT);
    assertThat(certifiers.consensus.getFailedNodeIds()).isEmpty();
  }

  @Test
  void nodeWithFullDiskStopsOnceItsBacklogReachesTheLimit() {
    certifiers.getDisk("certifier-3").setFull(true);
    commit(140, 500_000);
    certifiers.waitUntil(() -> !certifiers.consensus.getFailedNodeIds().isEmpty(), TIMEOUT);
    assertThat(certifiers.consensus.getFailedNodeIds()).containsExactly("certifier-3");

    certifiers.getDisk("certifier-3").setFull(false);
    certifiers.waitUntil(() -> certifiers.holdVersions(1, committedVersion), TIMEOUT);
  }

  @Test
  void leaderServesWhileItWritesOneLargeWritesetButLimitsTheBacklog() {
    certifiers.stallDisk("certifier-1");
    commit(1, 68 << 20);
    commit(3, 10);

    List<Verdict> verdicts = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      submit(500_000, List.of(), List.of(), verdicts::add);
      network.runFor(Duration.ofMillis(20));
    }
    assertThat(verdicts).hasSizeBetween(30, 36);
    certifiers.resumeDisk("certifier-1");
    certifiers.waitUntil(() -> verdicts.size() == 40, TIMEOUT);
  }

  @Test
  void revokesLocksOfSilentClientOnly() {
    assertThat(tryLock(client, SESSION)).isZero();
    RemoteCertifierClient rival = certifiers.createClient("rival");
    network.runFor(Duration.ofSeconds(10));
    assertThat(tryLock(rival, new SessionId(2, 1))).isEqualTo(-1);

    network.getNode("client").setPaused(true);
    network.runFor(Duration.ofSeconds(4));
    assertThat(tryLock(rival, new SessionId(2, 1))).isZero();
    network.getNode("client").setPaused(false);
    List<Boolean> checks = new ArrayList<>();
    client.checkLock(new HeldLock(SESSION, LOCK, false), checks::add);
    network.runFor(Duration.ofSeconds(1));
    rival.checkLock(new HeldLock(new SessionId(2, 1), LOCK, false), checks::add);
    network.runFor(Duration.ofSeconds(1));
    assertThat(checks).containsExactly(false, true);
    List<Verdict> verdicts = new ArrayList<>();
    submit(10, List.of(), List.of(LOCK), verdicts::add);
    certifiers.waitUntil(() -> !verdicts.isEmpty(), TIMEOUT);
    assertThat(((Verdict.Aborted) verdicts.get(0)).cause()).isEqualTo(Verdict.Cause.LOCK_LOST);
  }

  @Test
  void streamsNotificationsOnceAcrossLeaderChange() {
    List<Long> versions = new ArrayList<>();
    client.subscribeToNotifications(
        1, (version, notifications) -> versions.add(version), lostVersion -> {});
    for (String leaderId : List.of("certifier-2", "certifier-3")) {
      submit(10, List.of(new Notification("channel", "")), List.of(), verdict -> {});
      certifiers.consensus.elect(leaderId, certifiers.nodeIds);
      network.runFor(Duration.ofMillis(100));
      commit(2, 10);
    }
    network.runFor(Duration.ofMillis(100));
    assertThat(versions).containsExactly(2L, 5L);
  }

  private long tryLock(CertifierClient source, SessionId session) {
    List<Long> results = new ArrayList<>();
    source.tryLock(session, LOCK, false, results::add);
    certifiers.waitUntil(() -> !results.isEmpty(), TIMEOUT);
    return results.get(0);
  }

  private RecordingSubscriber subscribe(String name, LogPosition position) {
    RecordingSubscriber subscriber = new RecordingSubscriber(position, writeset -> {});
    certifiers.createClient(name).subscribe(position, subscriber);
    return subscriber;
  }

  private void commit(int count, int sizeBytes) {
    for (int index = 0; index < count; index++) {
      long previousVersion = committedVersion;
      submit(
          sizeBytes,
          List.of(),
          List.of(),
          verdict -> committedVersion = ((Verdict.Committed) verdict).version());
      certifiers.waitUntil(() -> committedVersion > previousVersion, TIMEOUT);
    }
  }

  private void submit(
      int sizeBytes,
      List<Notification> notifications,
      List<LockName> locks,
      Consumer<Verdict> callback) {
    Writeset writeset =
        new Writeset(committedVersion, false, List.of(), notifications, new byte[sizeBytes]);
    client.certify(
        new TransactionId(committedVersion, 1, ++sequence), writeset, SESSION, locks, callback);
  }
}
