package io.lazyrep.certifier.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.consensus.storage.FaultyDisk;
import io.lazyrep.certifier.handover.HandoverMonitor;
import io.lazyrep.certifier.service.CertifierService;
import io.lazyrep.certifier.store.WritesetStore;
import io.lazyrep.certifier.stream.StreamService;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.simulation.SimulatedReactor;
import io.lazyrep.core.storage.RecordFiles;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The production certifier classes on a simulated network, with real files. */
public final class SimulatedCertifiers {
  private record Node(
      CertifierService service, StreamService stream, WritesetStore store, MeterRegistry metrics) {}

  public final SimulatedNetwork network;
  public final FakeConsensusGroup consensus;
  public final List<String> nodeIds;

  private final ClusterConfig cluster;
  private final Map<String, FaultyDisk> disks = new HashMap<>();
  private final Map<String, List<Runnable>> stalledTasks = new HashMap<>();
  private final Map<String, Node> nodes = new TreeMap<>();

  public SimulatedCertifiers(
      long seed, int nodeCount, Path directory, Map<String, String> settings) {
    network = new SimulatedNetwork(seed);
    consensus = new FakeConsensusGroup(network, directory);
    nodeIds =
        IntStream.rangeClosed(1, nodeCount).mapToObj(number -> "certifier-" + number).toList();
    // A replica on another host makes the certifiers compress the stream.
    List<NodeConfig> configs =
        new ArrayList<>(
            List.of(new NodeConfig("remote", Role.REPLICA, "remote", 0, 0, 0, directory)));
    for (String id : nodeIds) {
      configs.add(new NodeConfig(id, Role.CERTIFIER, "", 0, 0, 0, directory.resolve(id)));
    }
    cluster = new ClusterConfig("test", "", EngineKind.EMBEDDED, "", "", "", configs, settings);
    nodeIds.forEach(this::startNode);
    network.runFor(Duration.ofMillis(1));
    consensus.elect(nodeIds.get(0), nodeIds);
  }

  public RemoteCertifierClient createClient(String clientName) {
    return new RemoteCertifierClient(
        network.startNode(clientName), nodeIds, network.getRandom().nextLong());
  }

  public void startNode(String nodeId) {
    SimulatedReactor reactor = network.startNode(nodeId);
    NodeConfig node = cluster.getNode(nodeId);
    try {
      WritesetStore store = new WritesetStore(getStoreDirectory(nodeId), 64 << 10, getDisk(nodeId));
      // Every other node passes its subscribers' events through a task, as a sender thread does.
      List<SimulatedReactor> senders =
          nodeIds.indexOf(nodeId) % 2 == 0 ? List.of(reactor) : List.of();
      StreamService stream =
          StreamService.start(
              reactor, senders, cluster, node, store, task -> runDiskTask(nodeId, reactor, task));
      MeterRegistry metrics = new SimpleMeterRegistry();
      CertifierService service =
          new CertifierService(
              reactor,
              () -> Instant.EPOCH.plusNanos(reactor.getNanoTime()),
              cluster,
              node,
              machine -> consensus.join(reactor, machine),
              stream,
              reactor,
              metrics);
      nodes.put(nodeId, new Node(service, stream, store, metrics));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  HandoverMonitor startHandoverMonitor(String nodeId) {
    CertifierService service = nodes.get(nodeId).service();
    return new HandoverMonitor(
        network.getNode(nodeId), nodeId, nodeIds, service.getConsensus(), service::handOver);
  }

  /** Crashes a node, and drops a random part of what it has not synced. */
  public void cutPower(String nodeId) throws IOException {
    network.getNode(nodeId).crash();
    for (Path file : listSegments(nodeId, ".open")) {
      long syncedLength = getDisk(nodeId).getSyncedLength(file);
      try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
        output.setLength(network.getRandom().nextLong(syncedLength, output.length() + 1));
      }
    }
  }

  /** Delays the node's accesses to its writeset log until {@link #resumeDisk}. */
  void stallDisk(String nodeId) {
    stalledTasks.put(nodeId, new ArrayList<>());
  }

  void resumeDisk(String nodeId) {
    Objects.requireNonNull(stalledTasks.remove(nodeId)).forEach(network.getNode(nodeId)::execute);
  }

  private void runDiskTask(String nodeId, SimulatedReactor reactor, Runnable task) {
    List<Runnable> tasks = stalledTasks.get(nodeId);
    if (tasks == null) {
      reactor.execute(task);
    } else {
      tasks.add(task);
    }
  }

  FaultyDisk getDisk(String nodeId) {
    return disks.computeIfAbsent(nodeId, id -> new FaultyDisk());
  }

  double countBarriers(String nodeId) {
    return nodes.get(nodeId).metrics().counter("lazyrep.certifier.barriers").count();
  }

  StreamService getStream(String nodeId) {
    return nodes.get(nodeId).stream();
  }

  void wipeDisk(String nodeId) throws IOException {
    network.getNode(nodeId).crash();
    RecordFiles.deleteTree(cluster.getNode(nodeId).dataDirectory());
    consensus.discardSnapshot(nodeId);
  }

  List<Path> listSegments(String nodeId, String suffix) {
    try {
      return RecordFiles.listDirectory(getStoreDirectory(nodeId)).stream()
          .filter(file -> file.toString().endsWith(suffix))
          .toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Whether every node's disk holds all versions from {@code firstVersion} to the last. */
  boolean holdVersions(long firstVersion, long lastVersion) {
    return nodes.values().stream()
        .allMatch(
            node ->
                node.service().getView().committedVersion() >= lastVersion
                    && node.stream().getRecoveryDetail() == null
                    && node.store().findGap(firstVersion, lastVersion).isEmpty());
  }

  public void waitUntil(BooleanSupplier condition, Duration timeout) {
    assertThat(network.runUntil(condition, timeout)).as("condition within %s", timeout).isTrue();
  }

  private Path getStoreDirectory(String nodeId) {
    return cluster.getNode(nodeId).dataDirectory().resolve("writesets");
  }
}
