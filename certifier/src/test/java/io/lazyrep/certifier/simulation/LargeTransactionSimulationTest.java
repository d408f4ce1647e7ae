package io.lazyrep.certifier.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.large.ApplyReport;
import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.large.LargeUpload;
import io.lazyrep.core.large.LockCoverage;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Large and small transactions on the same keys, while certifiers and origins fail. */
class LargeTransactionSimulationTest {
  private static final Map<String, String> SETTINGS =
      Map.of(
          "certifier.window_keys", "8192",
          "certifier.snapshot_interval_kb", "128",
          "certifier.lock_lease_ms", "1000");
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int KEY_COUNT = 200_000;
  private static final long[] NO_KEYS = {};

  /** It writes the keys from {@code firstKey} up to {@code endKey}. */
  private record Commit(long snapshotVersion, long version, long firstKey, long endKey) {}

  @TempDir Path directory;

  private final List<Commit> commits = new ArrayList<>();
  private final Map<Long, Integer> partCounts = new HashMap<>();
  private final Set<Long> completeIds = new HashSet<>();
  private SimulatedCertifiers certifiers;
  private SimulatedNetwork network;
  private Random random;
  private long observedVersion;
  private long sequence;
  private int largeCommitCount;
  private int fencedCount;
  private int tableLockCommitCount;
  private boolean requestsTableLocks;
  private boolean isLoadStopped;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("lazyrep.seeds", 2));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void firstCommitterWinsAndEveryCommitHasAllItsParts(long seed) throws IOException {
    runSimulation(seed);
  }

  /** The logs of formats 1 to 4 contain these locks. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void firstCommitterWinsWithWriterKeysLocks(long seed) throws IOException {
    requestsTableLocks = true;
    runSimulation(seed);
    assertThat(tableLockCommitCount).isPositive();
  }

  private void runSimulation(long seed) throws IOException {
    certifiers = new SimulatedCertifiers(seed, 3, directory, SETTINGS);
    network = certifiers.network;
    random = network.getRandom();
    startReplica();
    RemoteCertifierClient dispatcher = certifiers.createClient("dispatcher");
    runSmall(dispatcher);
    runLarge("origin-1", certifiers.createClient("origin-1"));
    runLarge("origin-2", certifiers.createClient("origin-2"));
    for (int round = 0; round < 12; round++) {
      network.runFor(Duration.ofMillis(random.nextInt(400)));
      injectFault();
    }
    isLoadStopped = true;
    network.runFor(Duration.ofSeconds(2));
    certifiers.waitUntil(partCounts::isEmpty, TIMEOUT);

    commits.sort(Comparator.comparingLong(Commit::version));
    for (int index = 0; index < commits.size(); index++) {
      Commit later = commits.get(index);
      for (int other = index - 1;
          other >= 0 && commits.get(other).version() > later.snapshotVersion();
          other--) {
        Commit earlier = commits.get(other);
        assertThat(earlier.endKey() <= later.firstKey() || later.endKey() <= earlier.firstKey())
            .as("%s and %s are concurrent and disjoint", earlier, later)
            .isTrue();
      }
    }
    assertThat(largeCommitCount).isGreaterThan(5);
    assertThat(fencedCount).isPositive();
  }

  /** Checks the order of the records, and reports a transaction as ready after its last part. */
  private void startReplica() {
    RemoteCertifierClient client = certifiers.createClient("replica");
    client.subscribe(
        LogPosition.START, new RecordingSubscriber(LogPosition.START, this::applyWriteset));
    network
        .getNode("replica")
        .scheduleRepeating(
            Duration.ofMillis(20),
            () ->
                completeIds.forEach(
                    id ->
                        client.submit(
                            new Command.ReportApply(id, "replica", ApplyReport.State.READY),
                            result -> {})));
  }

  private void applyWriteset(CommittedWriteset writeset) {
    observedVersion = Math.max(observedVersion, writeset.version());
    LargeRecord record = LargeRecord.decode(writeset.changes());
    if (record instanceof LargeRecord.Part part) {
      assertThat(part.index() + 1).isEqualTo(partCounts.merge(part.largeId(), 1, Integer::sum));
      if (part.end() == LargeRecord.End.TRANSACTION) {
        completeIds.add(part.largeId());
      }
    } else if (record instanceof LargeRecord.Commit commit) {
      assertThat(completeIds.remove(commit.largeId())).isTrue();
      largeCommitCount++;
    } else if (record instanceof LargeRecord.Retain retain) {
      List<Long> openIds = Arrays.stream(retain.openIds()).boxed().toList();
      partCounts.keySet().retainAll(openIds);
      completeIds.retainAll(openIds);
    }
  }

  private void runSmall(CertifierClient client) {
    long snapshotVersion = Math.max(0, observedVersion - random.nextInt(20));
    long key = random.nextInt(KEY_COUNT);
    Writeset writeset =
        new Writeset(
            snapshotVersion, false, List.of(writeKeys(key, key + 1)), List.of(), new byte[8]);
    certify(client, writeset, key, key + 1)
        .thenRun(() -> scheduleUnlessStopped("dispatcher", () -> runSmall(client)));
  }

  private void runLarge(String nodeId, CertifierClient client) {
    long firstKey = random.nextInt(KEY_COUNT);
    // The keys of two transactions often exceed what the certifier keeps.
    long endKey = firstKey + random.nextInt(1, 7000);
    Writeset header =
        new Writeset(
            observedVersion,
            false,
            List.of(writeKeys(firstKey, firstKey + 1)),
            List.of(),
            new byte[0]);
    LargeUpload upload =
        new LargeUpload(network.getNode(nodeId), client, random.nextLong(), 16 << 20, header);
    boolean locksTable = requestsTableLocks && random.nextInt(4) == 0;
    if (locksTable) {
      upload.setPartWrapper(LargeTransactionSimulationTest::addTableLock);
    }
    upload
        .begin()
        .thenCompose(
            begun ->
                // An origin of format 4 omits the keys of a locked table that is unchanged.
                upload.addKeys(
                    locksTable && !upload.hasConcurrentCommits()
                        ? List.of()
                        : List.of(writeKeys(firstKey, endKey))))
        .thenCompose(
            added -> upload.addChunk(new byte[random.nextInt(10) == 0 ? 200_000 : 100], false))
        .thenCompose(added -> upload.addChunk(new byte[10], true))
        .thenCompose(added -> upload.awaitReplicas())
        .thenCompose(
            isReady -> certify(client, upload.createCommitRecord(new byte[0]), firstKey, endKey))
        .thenAccept(isCommitted -> tableLockCommitCount += locksTable && isCommitted ? 1 : 0)
        .whenComplete(
            (done, failure) -> scheduleUnlessStopped(nodeId, () -> runLarge(nodeId, client)));
  }

  private static Command addTableLock(Command.AddPart part) {
    return part.index() > 0
        ? part
        : new Command.AddPart(
            part.largeId(), 0, part.writeset(), Map.of("s.t", LockCoverage.WRITER_KEYS));
  }

  private void scheduleUnlessStopped(String nodeId, Runnable task) {
    if (!isLoadStopped) {
      network.getNode(nodeId).schedule(Duration.ofMillis(2), task);
    }
  }

  /** Completes with whether {@code writeset} has committed. */
  private CompletableFuture<Boolean> certify(
      CertifierClient client, Writeset writeset, long firstKey, long endKey) {
    CompletableFuture<Boolean> decided = new CompletableFuture<>();
    client.certify(
        new TransactionId(observedVersion, 1, ++sequence),
        writeset,
        new SessionId(1, 1),
        List.of(),
        verdict -> {
          if (verdict instanceof Verdict.Committed committed) {
            commits.add(
                new Commit(writeset.snapshotVersion(), committed.version(), firstKey, endKey));
          } else if (verdict instanceof Verdict.Aborted abort
              && abort.cause() == Verdict.Cause.FENCED) {
            fencedCount++;
          }
          decided.complete(verdict instanceof Verdict.Committed);
        });
    return decided;
  }

  private static TableAccess writeKeys(long firstKey, long endKey) {
    return new TableAccess(
        "s.t", TableAccess.Mode.WRITE, 0, LongStream.range(firstKey, endKey).toArray(), NO_KEYS);
  }

  private void injectFault() throws IOException {
    String originId = "origin-" + random.nextInt(1, 3);
    switch (random.nextInt(4)) {
      case 0 -> network.getNode(originId).breakLinks();
      case 1 -> {
        network.getNode(originId).crash();
        runLarge(originId, certifiers.createClient(originId));
      }
      default -> {
        String leaderId = certifiers.consensus.getLeaderId();
        List<String> others = new ArrayList<>(certifiers.nodeIds);
        others.remove(leaderId);
        Collections.shuffle(others, random);
        certifiers.cutPower(leaderId);
        certifiers.consensus.elect(others.get(0), others);
        network.runFor(Duration.ofMillis(random.nextInt(100)));
        certifiers.startNode(leaderId);
        network.runFor(Duration.ofMillis(30));
        certifiers.consensus.spreadTerm();
      }
    }
  }
}
