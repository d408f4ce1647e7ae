package io.lazyrep.certifier.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.consensus.storage.FaultyDisk;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.transport.NettyTransport;
import io.lazyrep.transport.NodeContext;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;

/** Raft nodes in this process, with real sockets and files. */
final class ConsensusCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  record Node(
      String id,
      FaultyTransport transport,
      Reactor reactor,
      Consensus consensus,
      ListStateMachine state) {
    /** Runs {@code request} on the reactor, and returns what it passes to its callback. */
    <T> T callOnReactor(Consumer<Consumer<T>> request) {
      CompletableFuture<T> result = new CompletableFuture<>();
      reactor.execute(() -> request.accept(result::complete));
      return result.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }

    void propose(String value) {
      reactor.execute(() -> consensus.propose(value.getBytes(StandardCharsets.UTF_8)));
    }

    void saveSnapshot() {
      assertThat(this.<Boolean>callOnReactor(consensus::requestSnapshot)).isTrue();
    }
  }

  private final Path directory;
  private final List<NodeConfig> nodeConfigs = new ArrayList<>();
  private final ClusterConfig config;
  private final Map<String, Node> nodes = new TreeMap<>();
  private final Map<String, ClusterConfig> configsByNode = new HashMap<>();
  private final Map<String, FaultyDisk> disks = new HashMap<>();
  private final Set<List<String>> blockedDirections = ConcurrentHashMap.newKeySet();
  private final Set<String> blockedRequesters = ConcurrentHashMap.newKeySet();
  private final List<String> committedValues = new ArrayList<>();

  /** Formats and starts the nodes. */
  ConsensusCluster(Path directory, int nodeCount) throws IOException {
    this(directory, nodeCount, Map.of());
  }

  ConsensusCluster(Path directory, int nodeCount, Map<String, String> settings) throws IOException {
    this.directory = directory;
    for (int number = 1; number <= nodeCount; number++) {
      String id = "certifier-" + number;
      nodeConfigs.add(createNodeConfig(id));
      disks.put(id, new FaultyDisk());
    }
    config =
        new ClusterConfig(
            UUID.randomUUID().toString(),
            "secret",
            EngineKind.POSTGRES,
            "database",
            "owner",
            "",
            nodeConfigs,
            settings);
    nodeConfigs.forEach(node -> formatNode(node.id()));
    startNodes(getIds());
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("time until %s", description)
          .isLessThan(TIMEOUT);
      sleepMillis(2);
    }
  }

  static void sleepMillis(long millis) {
    java.util.concurrent.locks.LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  List<String> getIds() {
    return nodeConfigs.stream().map(NodeConfig::id).toList();
  }

  Node getNode(String id) {
    return nodes.get(id);
  }

  FaultyDisk getDisk(String id) {
    return disks.get(id);
  }

  Path getDataDirectory(String id) {
    return directory.resolve(id);
  }

  Path getSharedMemoryFile(String id) {
    return RaftConsensus.getSharedMemoryFile(config, config.getNode(id));
  }

  /** Replaces the cluster's settings for the later starts of one node. */
  void overrideSettings(String id, Map<String, String> settings) {
    configsByNode.put(id, config.withSettings(settings));
  }

  void acceptDataLoss(String id, Instant currentTime) throws IOException {
    RaftConsensus.acceptDataLoss(config, config.getNode(id), currentTime);
  }

  void formatNode(String id) {
    RaftConsensus.format(config, config.getNode(id));
  }

  void startNodes(List<String> ids) {
    for (String id : ids) {
      FaultyTransport transport =
          new FaultyTransport(
              NettyTransport.listen(config, id),
              id,
              (from, to) -> blockedDirections.contains(List.of(from, to)),
              blockedRequesters::contains);
      Reactor reactor = transport.createReactor("state-machine");
      ListStateMachine state = new ListStateMachine();
      NodeContext context =
          new NodeContext(
              configsByNode.getOrDefault(id, config),
              config.getNode(id),
              transport,
              new SimpleMeterRegistry());
      Consensus consensus = RaftConsensus.start(context, reactor, state, disks.get(id));
      nodes.put(id, new Node(id, transport, reactor, consensus, state));
    }
  }

  void stopNode(String id) {
    Node node = nodes.remove(id);
    node.consensus().close();
    node.transport().close();
  }

  /** Stops the node, and loses its shared memory and its unsynced writes. */
  void cutPower(String id) throws IOException {
    stopNode(id);
    disks.get(id).losePower(() -> true);
    Files.deleteIfExists(getSharedMemoryFile(id));
  }

  void wipeDisk(String id) throws IOException {
    FileUtils.cleanDirectory(getDataDirectory(id).toFile());
  }

  void saveDisk(String id) throws IOException {
    FileUtils.copyDirectory(
        getDataDirectory(id).toFile(), directory.resolve(id + "-saved").toFile());
  }

  void restoreDisk(String id) throws IOException {
    wipeDisk(id);
    FileUtils.copyDirectory(
        directory.resolve(id + "-saved").toFile(), getDataDirectory(id).toFile());
  }

  /** Gives a stopped node a new port, which the others use for their next connection. */
  void moveNode(String id) throws IOException {
    nodeConfigs.set(getIds().indexOf(id), createNodeConfig(id));
    nodes.values().forEach(node -> node.transport().delegate().addNodes(nodeConfigs));
  }

  void blockMessages(List<String> senderIds, List<String> receiverIds) {
    senderIds.forEach(from -> receiverIds.forEach(to -> blockedDirections.add(List.of(from, to))));
  }

  /** The node still replies to a leader, but cannot collect votes. */
  void blockRequests(String senderId) {
    blockedRequesters.add(senderId);
  }

  void healNetwork() {
    blockedRequesters.clear();
    blockedDirections.clear();
  }

  List<String> getOtherIds(String id) {
    return getIds().stream().filter(other -> !other.equals(id)).toList();
  }

  Optional<Node> findLeader(List<String> ids) {
    return nodes.values().stream()
        .filter(node -> ids.contains(node.id()) && node.state().isLeader())
        .findFirst();
  }

  Node awaitLeader(List<String> ids) {
    List<Node> found = new ArrayList<>();
    waitUntil("one of " + ids + " leads", () -> findLeader(ids).map(found::add).orElse(false));
    return found.get(0);
  }

  /** Commits {@code value} through one of {@code ids}, and proposes it again after an election. */
  Node commitValue(String value, List<String> ids) {
    while (true) {
      Node leader = awaitLeader(ids);
      long term = leader.callOnReactor(done -> leader.consensus().awaitCommitIndex(done::accept));
      if (term != Consensus.NO_TERM && !leader.state().getValues().contains(value)) {
        leader.propose(value);
      }
      waitUntil(
          "a proposal ends",
          () ->
              leader.state().getValues().contains(value)
                  || !leader.state().isLeader()
                  || leader.consensus().getConfirmedTerm() != term);
      if (leader.state().getValues().contains(value)) {
        committedValues.add(value);
        return leader;
      }
    }
  }

  Node commitValue(String value) {
    return commitValue(value, getIds());
  }

  /** Waits until every running node is up and holds exactly the committed values. */
  void assertConvergence() {
    for (Node node : nodes.values()) {
      waitUntil(
          node.id() + " is up and complete",
          () ->
              node.consensus().getRecoveryDetail() == null
                  && node.state().getValues().size() >= committedValues.size());
      assertThat(node.state().getValues()).isEqualTo(committedValues);
    }
  }

  /** Checks for several election timeouts that no node leads. */
  void assertNoLeader() {
    for (int step = 0; step < 150; step++) {
      assertThat(findLeader(getIds()).map(Node::id)).as("the leader").isEmpty();
      sleepMillis(10);
    }
  }

  @Override
  public void close() throws IOException {
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
    for (NodeConfig node : nodeConfigs) {
      Files.deleteIfExists(RaftConsensus.getSharedMemoryFile(config, node));
    }
  }

  private NodeConfig createNodeConfig(String id) throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Path dataDirectory = Files.createDirectories(getDataDirectory(id));
      return new NodeConfig(
          id, Role.CERTIFIER, "127.0.0.1", socket.getLocalPort(), 0, 0, dataDirectory);
    }
  }
}
