package io.lazyrep.certifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.certification.Barrier;
import io.lazyrep.core.certification.CertifierClient;
import io.lazyrep.core.certification.RemoteCertifierClient;
import io.lazyrep.core.certification.SessionId;
import io.lazyrep.core.certification.Verdict;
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
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three certifiers with real sockets, disks and Raft. */
@Timeout(120)
class CertifierClusterTest {
  private record Node(Transport transport, RunningNode certifier) {
    void stop() {
      certifier.close();
      transport.close();
    }
  }

  @TempDir Path directory;

  private final Map<NodeConfig, Node> nodes = new LinkedHashMap<>();
  private ClusterConfig cluster;
  private Transport clientTransport;
  private Reactor reactor;
  private CertifierClient client;
  private long committedVersion;

  @BeforeEach
  void startCluster() throws IOException {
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
            "certifier.min_free_disk_mb",
            "0",
            "certifier.shared_memory_directory",
            directory.toString());
    cluster =
        new ClusterConfig("test", "secret", EngineKind.EMBEDDED, "", "", "", configs, settings);
    for (NodeConfig node : configs) {
      Files.createDirectories(node.dataDirectory());
      Certifier.format(cluster, node);
      startNode(node);
    }
    clientTransport = NettyTransport.createClient(cluster);
    reactor = clientTransport.createReactor("client");
    client =
        CompletableFuture.supplyAsync(() -> new RemoteCertifierClient(reactor, cluster), reactor)
            .join();
  }

  @AfterEach
  void stopCluster() {
    clientTransport.close();
    nodes.values().forEach(Node::stop);
  }

  @Test
  void keepsEveryWritesetAfterEachDiskIsWipedInTurn() throws Exception {
    List<Long> expectedHashes = new ArrayList<>();
    for (NodeConfig node : cluster.nodes()) {
      for (int sizeBytes : new int[] {100, 9 << 20, 100, 200_000}) {
        expectedHashes.add(commitWriteset(sizeBytes));
      }
      nodes.remove(node).stop();
      expectedHashes.add(commitWriteset(100));
      RecordFiles.deleteTree(node.dataDirectory());
      startNode(node);
      while (!nodes.values().stream().allMatch(this::isCaughtUp)) {
        Thread.sleep(20);
      }
    }
    assertThat(readHashes()).isEqualTo(expectedHashes);
    CompletableFuture<Barrier> barrier = new CompletableFuture<>();
    reactor.execute(() -> client.requestBarrier(0, barrier::complete));
    assertThat(barrier.get().committedVersion()).isEqualTo(expectedHashes.size());
  }

  private boolean isCaughtUp(Node node) {
    NodeStatus status = node.certifier().getStatus();
    return status.isUp() && status.appliedVersion() == committedVersion;
  }

  private void startNode(NodeConfig node) throws IOException {
    Files.createDirectories(node.dataDirectory());
    Transport transport = NettyTransport.listen(cluster, node.id());
    NodeContext context = new NodeContext(cluster, node, transport, new SimpleMeterRegistry());
    nodes.put(node, new Node(transport, Certifier.start(context)));
  }

  /** Returns the hash of its changes. */
  private long commitWriteset(int sizeBytes) throws Exception {
    byte[] changes = new byte[sizeBytes];
    new Random(committedVersion).nextBytes(changes);
    Writeset writeset = new Writeset(committedVersion, false, List.of(), List.of(), changes);
    TransactionId id = new TransactionId(committedVersion, 1, committedVersion);
    CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    reactor.execute(
        () -> client.certify(id, writeset, new SessionId(1, 1), List.of(), verdict::complete));
    assertThat(verdict.get()).isEqualTo(new Verdict.Committed(++committedVersion));
    return Hashing.hash(0, changes);
  }

  private List<Long> readHashes() throws Exception {
    List<Long> hashes = new ArrayList<>();
    CompletableFuture<List<Long>> result = new CompletableFuture<>();
    CertifierClient.StreamListener listener =
        new CertifierClient.StreamListener() {
          @Override
          public void onWritesets(List<CommittedWriteset> writesets) {
            writesets.forEach(writeset -> hashes.add(Hashing.hash(0, writeset.changes())));
            if (hashes.size() == committedVersion) {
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
    reactor.execute(() -> client.subscribe(LogPosition.START, listener));
    return result.get();
  }
}
