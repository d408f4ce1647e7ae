package io.lazyrep.certifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.backup.BackupInfo;
import io.lazyrep.core.backup.ImageDirectory;
import io.lazyrep.core.backup.ImageFile;
import io.lazyrep.core.backup.ImageManifest;
import io.lazyrep.core.backup.ImageResponse;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.transport.NettyTransport;
import io.lazyrep.transport.NodeContext;
import io.lazyrep.transport.RunningNode;
import io.lazyrep.transport.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three certifiers with real sockets, disks and Raft. */
@Timeout(300)
class CertifierClusterTest {
  private record Node(Transport transport, RunningNode certifier, MeterRegistry metrics) {
    void stop() {
      certifier.close();
      transport.close();
    }
  }

  private record Corruption(Path file, byte[] prefix) {}

  private static final LogPosition SEED_POSITION = new LogPosition(1, 42);
  private static final byte[] SEED_CONTENT = new byte[1000];
  private static final BackupInfo SEED =
      new BackupInfo(
          ImageManifest.SEED_PREFIX + new UUID(1, 1), SEED_POSITION, SEED_CONTENT.length, 0);

  @TempDir Path directory;

  private final Map<NodeConfig, Node> nodes = new LinkedHashMap<>();
  private ClusterConfig cluster;
  private Transport clientTransport;
  private Reactor reactor;
  private RemoteCertifierClient client;
  private final List<Long> expectedHashes = new ArrayList<>();
  private long committedVersion = SEED_POSITION.version();

  @BeforeEach
  void startCluster() throws Exception {
    List<NodeConfig> configs = new ArrayList<>();
    for (int number = 1; number <= 3; number++) {
      try (ServerSocket socket = new ServerSocket(0)) {
        String id = "certifier-" + number;
        configs.add(
            new NodeConfig(
                id,
                Role.CERTIFIER,
                "127.0.0.1",
                socket.getLocalPort(),
                0,
                0,
                directory.resolve(id)));
      }
    }
    Map<String, String> settings =
        Map.of(
            "certifier.snapshot_interval_kb",
            "4096",
            "certifier.segment_kb",
            "64",
            "certifier.log_retention_kb",
            "0",
            "certifier.stream_memory_kb",
            "0",
            "certifier.scrub_interval_ms",
            "50",
            "certifier.min_free_disk_mb",
            "0",
            "certifier.shared_memory_directory",
            directory.toString());
    cluster =
        new ClusterConfig("test", "secret", EngineKind.EMBEDDED, "", "", "", configs, settings);
    for (NodeConfig node : configs) {
      Files.createDirectories(node.dataDirectory());
      Certifier.format(cluster, node);
      storeSeed(node);
      startNode(node);
    }
    clientTransport = NettyTransport.createClient(cluster);
    reactor = clientTransport.createReactor("client");
    client =
        CompletableFuture.supplyAsync(() -> new RemoteCertifierClient(reactor, cluster), reactor)
            .join();
    assertThat(submitCommand(new Command.Seed(SEED))).isEqualTo(new CommandResult.Value(1));
  }

  @AfterEach
  void stopCluster() {
    clientTransport.close();
    nodes.values().forEach(Node::stop);
  }

  @Test
  void keepsEveryWritesetAfterEachDiskIsWipedInTurn() throws Exception {
    for (NodeConfig node : cluster.nodes()) {
      for (int sizeBytes : new int[] {100, 9 << 20, 100, 200_000}) {
        commitWriteset(sizeBytes);
      }
      nodes.remove(node).stop();
      commitWriteset(100);
      RecordFiles.deleteTree(node.dataDirectory());
      startNode(node);
      waitUntilCaughtUp();
      assertThat(getSeedFile(node)).hasBinaryContent(SEED_CONTENT);
    }
    assertThat(readHashes()).isEqualTo(expectedHashes);
    CompletableFuture<Barrier> barrier = new CompletableFuture<>();
    reactor.execute(() -> client.requestBarrier(0, barrier::complete));
    assertThat(barrier.get().committedVersion()).isEqualTo(committedVersion);
  }

  /** The nodes that reported a backup may have lost their disks before any other one copied it. */
  @Test
  void keepsOwnBackupAndLogUntilItHoldsTheNextBackup() throws Exception {
    for (int count = 0; count < 5; count++) {
      commitWriteset(100_000);
    }
    var lost =
        new BackupInfo(new UUID(2, 2).toString(), new LogPosition(committedVersion, 7), 1, 1);
    submitCommand(new Command.ReportBackup("certifier-1", lost));
    submitCommand(new Command.ReportBackup("certifier-2", lost));
    for (Node node : nodes.values()) {
      // The retry comes a second after the first fetch, and so after several chances to truncate.
      waitUntil(() -> node.metrics().counter("lazyrep.certifier.backup_failures").count() >= 2);
    }

    assertThat(cluster.nodes()).allSatisfy(node -> assertThat(getSeedFile(node)).exists());
    assertThat(readHashes()).isEqualTo(expectedHashes);
  }

  /** No node offers the logged backup, so the rebuilds cannot end. */
  @Test
  void commitsAfterLeaderFailureAndFullRestartWhileTwoNodesRebuild() throws Exception {
    commitWriteset(100);
    var absent =
        new BackupInfo(new UUID(2, 2).toString(), new LogPosition(committedVersion, 7), 1, 1);
    submitCommand(new Command.ReportBackup("certifier-1", absent));
    submitCommand(new Command.ReportBackup("certifier-2", absent));
    NodeConfig source = cluster.getNode("certifier-1");
    for (NodeConfig node : cluster.nodes().subList(1, 3)) {
      nodes.remove(node).stop();
      RecordFiles.deleteTree(node.dataDirectory());
      startNode(node);
      waitUntil(
          () -> nodes.get(node).certifier().getStatus().detail().equals("fetching the backup"));
    }
    nodes.remove(source).stop();
    commitWriteset(100);

    List.copyOf(nodes.keySet()).forEach(node -> nodes.remove(node).stop());
    for (NodeConfig node : cluster.nodes()) {
      startNode(node);
    }
    commitWriteset(100);
    assertThat(readHashes()).isEqualTo(expectedHashes);
  }

  /** The source has no shared-memory record and the third node is down, so no node can lead. */
  @Test
  void fetchesBackupWithoutLeader() throws Exception {
    NodeConfig node = cluster.getNode("certifier-1");
    Path memoryDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "lazyrep-test-");
    try {
      Map<String, String> settings = new HashMap<>(cluster.settings());
      settings.put("certifier.shared_memory_directory", memoryDirectory.toString());
      ClusterConfig withRecord = cluster.withSettings(settings);
      nodes.remove(node).stop();
      startNode(node, withRecord);
      commitWriteset(5 << 20);
      while (cluster.nodes().stream()
          .anyMatch(any -> findFile(any, "raft/snapshots/snapshot_*/state").isEmpty())) {
        commitWriteset(1 << 20);
        waitUntilCaughtUp();
      }
      cluster.nodes().forEach(any -> nodes.remove(any).stop());
      RecordFiles.deleteTree(node.dataDirectory().resolve("backups"));

      startNode(cluster.getNode("certifier-2"));
      startNode(node, withRecord);
      waitUntil(() -> getSeedFile(node).toFile().length() == SEED_CONTENT.length);
      assertThat(nodes.get(node).certifier().getStatus().detail()).startsWith("no certifier leads");
    } finally {
      RecordFiles.deleteTree(memoryDirectory);
    }
  }

  @Test
  void acceptedDataLossSetsAsideWritesetsThatOutlivedRaftLog() throws Exception {
    commitWriteset(100);
    waitUntilCaughtUp();
    NodeConfig survivor = cluster.getNode("certifier-1");
    nodes.remove(survivor).stop();
    commitWriteset(200);
    waitUntilCaughtUp();
    for (NodeConfig node : cluster.nodes().subList(1, 3)) {
      waitUntil(
          () ->
              findFile(node, "writesets/*")
                  .map(file -> file.toFile().length() > 300)
                  .orElse(false));
    }
    for (NodeConfig node : cluster.nodes().subList(1, 3)) {
      nodes.remove(node).stop();
      RecordFiles.deleteTree(node.dataDirectory().resolve("raft"));
      Certifier.acceptDataLoss(cluster, node);
    }
    committedVersion--;
    expectedHashes.remove(1);
    for (NodeConfig node : cluster.nodes()) {
      startNode(node);
    }
    commitWriteset(300);
    waitUntilCaughtUp();
    nodes.remove(survivor).stop();
    assertThat(readHashes()).isEqualTo(expectedHashes);
  }

  @Test
  void repairsFlippedBitInEveryKindOfFileWhileRunningAndAtStart() throws Exception {
    NodeConfig node = cluster.getNode("certifier-1");
    for (int sizeBytes : new int[] {100_000, 100_000}) {
      commitWriteset(sizeBytes);
    }
    for (String pattern :
        List.of(
            "backups/*/files/data",
            "backups/*/checksums",
            "backups/*/progress",
            "writesets/*.log",
            "writesets/*.open",
            "raft/voter",
            "raft/log/*.log",
            "raft/snapshots/snapshot_*/{state,generation-0}",
            "raft/snapshots/snapshot_*/__manifest")) {
      for (boolean isRunning : new boolean[] {true, false}) {
        commitWriteset(pattern.contains("snapshot") ? 5 << 20 : 100);
        waitUntilCaughtUp();
        waitUntil(() -> findFile(node, pattern).isPresent());
        if (!isRunning) {
          nodes.remove(node).stop();
          unsealLastSegment(node);
        }
        Corruption corruption = flipBit(node, pattern);
        if (!isRunning) {
          startNode(node);
        }
        waitUntil(() -> !Arrays.equals(readPrefix(corruption.file()), corruption.prefix()));
        waitUntil(() -> Arrays.equals(readPrefix(getSeedFile(node)), new byte[4]));
      }
    }

    commitWriteset(100);
    waitUntilCaughtUp();
    cluster.nodes().subList(1, 3).forEach(other -> nodes.remove(other).stop());
    assertThat(readHashes()).isEqualTo(expectedHashes);
  }

  /** Undoes what a clean stop does and a crash does not. */
  private static void unsealLastSegment(NodeConfig node) throws IOException {
    Path sealed = findFile(node, "writesets/*").orElseThrow();
    Files.move(
        sealed, sealed.resolveSibling(sealed.getFileName().toString().replaceAll("-.*", ".open")));
  }

  /** Tries again if the running node replaces the file first. */
  private static Corruption flipBit(NodeConfig node, String pattern) throws InterruptedException {
    while (true) {
      try {
        Path file = findFile(node, pattern).orElseThrow();
        byte[] prefix = readPrefix(file);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          prefix[3] ^= 4;
          channel.write(ByteBuffer.wrap(prefix, 3, 1), 3);
        }
        return new Corruption(file, prefix);
      } catch (IOException | NoSuchElementException deletion) {
        Thread.sleep(20);
      }
    }
  }

  private static void storeSeed(NodeConfig node) throws IOException {
    var files = List.of(new ImageFile("data", false, SEED_CONTENT.length));
    ImageDirectory image =
        ImageDirectory.create(
            node.dataDirectory().resolve("backups").resolve(SEED.id()),
            new ImageManifest(SEED.id(), files, SEED_POSITION));
    image.writeBlock(0, ImageResponse.Block.of(SEED_CONTENT));
    image.syncBlocks(1);
  }

  private static Path getSeedFile(NodeConfig node) {
    return node.dataDirectory().resolve("backups/" + SEED.id() + "/files/data");
  }

  /** Returns the last match that has content, or nothing if the tree changes during the search. */
  private static Optional<Path> findFile(NodeConfig node, String pattern) {
    PathMatcher matcher = FileSystems.getDefault().getPathMatcher("glob:" + pattern);
    try (Stream<Path> files = Files.walk(node.dataDirectory())) {
      return files
          .filter(file -> matcher.matches(node.dataDirectory().relativize(file)))
          .filter(file -> file.toFile().length() > 0)
          .max(Comparator.naturalOrder());
    } catch (IOException | UncheckedIOException concurrentDeletion) {
      return Optional.empty();
    }
  }

  /** Returns no bytes for a file that has been deleted. */
  private static byte[] readPrefix(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      return input.readNBytes(4);
    } catch (IOException deletion) {
      return new byte[0];
    }
  }

  private CommandResult submitCommand(Command command) throws Exception {
    CompletableFuture<CommandResult> result = new CompletableFuture<>();
    reactor.execute(() -> client.submit(command, result::complete));
    return result.get();
  }

  private void waitUntilCaughtUp() throws InterruptedException {
    waitUntil(() -> nodes.values().stream().allMatch(this::isCaughtUp));
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(20);
    }
  }

  private boolean isCaughtUp(Node node) {
    NodeStatus status = node.certifier().getStatus();
    return status.isUp() && status.appliedVersion() == committedVersion;
  }

  private void startNode(NodeConfig node) throws IOException {
    startNode(node, cluster);
  }

  private void startNode(NodeConfig node, ClusterConfig config) throws IOException {
    Files.createDirectories(node.dataDirectory());
    Transport transport = NettyTransport.listen(cluster, node.id());
    NodeContext context = new NodeContext(config, node, transport, new SimpleMeterRegistry());
    nodes.put(node, new Node(transport, Certifier.start(context), context.metrics()));
  }

  private void commitWriteset(int sizeBytes) throws Exception {
    byte[] changes = new byte[sizeBytes];
    new Random(committedVersion).nextBytes(changes);
    Writeset writeset = new Writeset(committedVersion, false, List.of(), List.of(), changes);
    TransactionId id = new TransactionId(committedVersion, 1, committedVersion);
    CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    reactor.execute(
        () -> client.certify(id, writeset, new SessionId(1, 1), List.of(), verdict::complete));
    assertThat(verdict.get()).isEqualTo(new Verdict.Committed(++committedVersion));
    expectedHashes.add(Hashing.hash(0, changes));
  }

  private List<Long> readHashes() throws Exception {
    List<Long> hashes = new ArrayList<>();
    CompletableFuture<List<Long>> result = new CompletableFuture<>();
    CertifierClient.StreamListener listener =
        new CertifierClient.StreamListener() {
          @Override
          public void onWritesets(List<CommittedWriteset> writesets) {
            writesets.forEach(writeset -> hashes.add(Hashing.hash(0, writeset.changes())));
            if (hashes.size() == expectedHashes.size()) {
              result.complete(hashes);
            }
          }

          @Override
          public void onCommittedVersion(long version) {}

          @Override
          public void onUnavailable(String reason, boolean isOtherHistory) {
            result.completeExceptionally(new AssertionError(reason));
          }
        };
    reactor.execute(() -> client.subscribe(SEED_POSITION, listener));
    return result.get();
  }
}
