package io.lazyrep.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.simulation.SimulatedCertifiers;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.scope.RowDecoder;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.simulation.SimulatedReactor;
import io.lazyrep.core.storage.DiskHealth;
import io.lazyrep.dispatcher.barrier.BarrierFeed;
import io.lazyrep.dispatcher.freshness.ResultCache;
import io.lazyrep.dispatcher.model.DispatcherMetrics;
import io.lazyrep.dispatcher.rowcache.RowCache;
import io.lazyrep.dispatcher.session.SessionRegistry;
import io.lazyrep.dispatcher.session.SqlServer;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.replica.ReplicaAgent;
import io.lazyrep.replica.engine.Engine;
import io.lazyrep.replica.rebuild.Rebuilder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The production classes of all three roles in one thread and in virtual time. Only Raft and the
 * engine are models. Messages are delayed, lost when a link breaks, and duplicated by the
 * repetitions that follow.
 */
final class ClusterSimulation {
  private static final List<String> REPLICA_IDS = List.of("replica-1", "replica-2", "replica-3");
  private static final List<String> DISPATCHER_IDS = List.of("dispatcher-1", "dispatcher-2");
  private static final int LOOPS_PER_DISPATCHER = 2;
  private static final int SESSIONS_PER_LOOP = 2;
  private static final int FAULT_ROUND_COUNT = 12;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  private final SimulatedCertifiers certifiers;
  private final SimulatedNetwork network;
  private final Random random;
  private final ClusterConfig config;
  private final Scenario scenario;
  private final Map<String, ListEngine.Disk> disks = new TreeMap<>();
  private final Map<String, ReplicaAgent> agents = new TreeMap<>();
  private final List<String> nodeIds;

  /** Creates the simulation of lists at snapshot isolation. */
  ClusterSimulation(long seed, Path directory) {
    this(
        seed,
        directory,
        random ->
            new ListWorkload(
                random,
                seed % 2 == 0 ? Map.of() : Map.of("dispatcher.old_snapshot_versions", "3")));
  }

  ClusterSimulation(long seed, Path directory, Function<Random, Scenario> scenarioFactory) {
    certifiers =
        new SimulatedCertifiers(
            seed,
            seed % 3 == 0 ? 5 : 3,
            directory,
            Map.of(
                "certifier.window_keys", "65536",
                "certifier.snapshot_interval_kb", "64",
                "certifier.stream_memory_kb", "16"));
    network = certifiers.network;
    random = network.getRandom();
    scenario = scenarioFactory.apply(random);
    List<NodeConfig> replicas =
        REPLICA_IDS.stream()
            .map(id -> new NodeConfig(id, Role.REPLICA, id, 0, 0, 0, directory.resolve(id)))
            .toList();
    String user = SimulatedClient.USER;
    config =
        new ClusterConfig(
            "test",
            "secret",
            scenario.getEngineKind(),
            user,
            user,
            SimulatedClient.VERIFIER,
            replicas,
            scenario.getSettings());
    nodeIds =
        Stream.of(certifiers.nodeIds, REPLICA_IDS, DISPATCHER_IDS).flatMap(List::stream).toList();
    REPLICA_IDS.forEach(this::startNode);
    DISPATCHER_IDS.forEach(this::startNode);
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the highest epoch that a replica holds, or 0. */
  long getEpoch() {
    return agents.values().stream()
        .mapToLong(agent -> agent.getHomeRole().getStatus().epoch())
        .max()
        .orElseThrow();
  }

  /** Returns the state that all replicas reach after random faults. It needs a workload. */
  ListEngine.State run() throws IOException {
    Scenario.Workload workload = (Scenario.Workload) scenario;
    for (int round = 0; round < FAULT_ROUND_COUNT; round++) {
      waitForCommits(workload, 20);
      network.setMaxDelay(Duration.ofMillis(random.nextInt(4) == 0 ? 20 : 1));
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        injectFault();
        network.runFor(Duration.ofMillis(random.nextInt(100)));
      }
      workload.injectFaults(network);
      // A long fault outlasts the dispatcher's timeouts.
      network.runFor(Duration.ofMillis(random.nextInt(random.nextInt(12) == 0 ? 12_000 : 1000)));
      removeFaults();
    }
    waitForCommits(workload, 20);
    workload.stop();
    network.runFor(Duration.ofSeconds(5));

    ListEngine.State state = disks.get(REPLICA_IDS.get(0)).getLastState();
    assertThat(disks.values()).extracting(ListEngine.Disk::getLastState).containsOnly(state);
    assertThat(agents.values()).allMatch(agent -> agent.getStatus().isUp());
    workload.checkFinalLists(state.lists());
    return state;
  }

  private void waitForCommits(Scenario.Workload workload, int count) {
    int expectedCount = workload.getCommitCount() + count;
    certifiers.waitUntil(() -> workload.getCommitCount() >= expectedCount, RECOVERY_TIMEOUT);
  }

  private void injectFault() throws IOException {
    String leaderId = certifiers.consensus.getLeaderId();
    String targetId = random.nextInt(4) == 0 ? leaderId : selectNode(nodeIds);
    SimulatedReactor target = network.getNode(targetId);
    switch (random.nextInt(7)) {
      case 0 -> crashNode(targetId);
      case 1 -> target.setPaused(true);
      case 2 -> network.isolate(targetId);
      case 3 -> network.blockLink(targetId, selectNode(nodeIds));
      case 4 -> target.breakLinks();
      case 5 -> {
        // The leader stays in office, and only its clients lose it.
        DISPATCHER_IDS.forEach(id -> network.blockLink(id, leaderId));
        return;
      }
      default -> {
        String replicaId = selectNode(REPLICA_IDS);
        ReplicaAgent agent = agents.get(replicaId);
        network.getNode(replicaId).execute(() -> agent.onEngineFailure(new EngineCrash()));
      }
    }
    if (targetId.equals(leaderId)) {
      List<String> voterIds = new ArrayList<>(certifiers.nodeIds);
      voterIds.removeIf(id -> id.equals(leaderId) || network.getNode(id).isCrashed());
      Collections.shuffle(voterIds, random);
      int quorumSize = certifiers.nodeIds.size() / 2 + 1;
      if (voterIds.size() >= quorumSize) {
        certifiers.consensus.elect(voterIds.get(0), voterIds.subList(0, quorumSize));
      }
    }
  }

  private void crashNode(String nodeId) throws IOException {
    if (certifiers.nodeIds.contains(nodeId)) {
      certifiers.cutPower(nodeId);
    } else {
      network.getNode(nodeId).crash();
      if (random.nextInt(3) == 0) {
        disks.remove(nodeId);
      }
    }
  }

  private void removeFaults() {
    String leaderId = certifiers.consensus.getLeaderId();
    boolean isLeaderCrashed = network.getNode(leaderId).isCrashed();
    network.heal();
    for (String nodeId : nodeIds) {
      network.getNode(nodeId).setPaused(false);
      if (network.getNode(nodeId).isCrashed()) {
        startNode(nodeId);
      }
    }
    if (isLeaderCrashed) {
      certifiers.consensus.elect(leaderId, certifiers.nodeIds);
    }
    network.runFor(Duration.ofMillis(random.nextInt(30)));
    certifiers.consensus.spreadTerm();
  }

  private String selectNode(List<String> ids) {
    return ids.get(random.nextInt(ids.size()));
  }

  private void startNode(String nodeId) {
    if (REPLICA_IDS.contains(nodeId)) {
      startReplica(nodeId);
    } else if (DISPATCHER_IDS.contains(nodeId)) {
      startDispatcher(nodeId);
    } else {
      certifiers.startNode(nodeId);
    }
  }

  private void startReplica(String nodeId) {
    CertifierClient certifier = certifiers.createClient(nodeId);
    SimulatedReactor reactor = network.getNode(nodeId);
    Engine engine =
        scenario.createEngine(
            reactor, random, disks.computeIfAbsent(nodeId, id -> new ListEngine.Disk()));
    Path directory = config.getNode(nodeId).dataDirectory();
    Rebuilder rebuilder = new Rebuilder(reactor, nodeId, () -> config, directory, reactor);
    ReplicaAgent agent =
        new ReplicaAgent(
            nodeId,
            reactor,
            certifier,
            engine,
            rebuilder,
            DiskHealth.RESPONSIVE,
            config,
            new SimpleMeterRegistry());
    agents.put(nodeId, agent);
    agent.start();
  }

  private void startDispatcher(String nodeId) {
    CertifierClient feedClient = certifiers.createClient(nodeId);
    BarrierFeed barrierFeed = new BarrierFeed(network.getNode(nodeId), feedClient::requestBarrier);
    for (int count = 0; count < LOOPS_PER_DISPATCHER; count++) {
      startDispatcherLoop(nodeId, barrierFeed);
    }
  }

  private void startDispatcherLoop(String nodeId, BarrierFeed barrierFeed) {
    SimulatedReactor reactor = network.getNode(nodeId);
    CertifierClient certifier =
        new RemoteCertifierClient(reactor, certifiers.nodeIds, random.nextLong());
    DispatcherMetrics metrics = new DispatcherMetrics(new SimpleMeterRegistry());
    SqlServer server =
        new SqlServer(
            config,
            ClusterAccess.create(
                config,
                reactor,
                certifier,
                barrierFeed,
                metrics,
                new ResultCache(1),
                new RowCache(0, RowDecoder.NONE),
                random.nextLong()),
            new SessionRegistry(SESSIONS_PER_LOOP),
            view -> CompletableFuture.completedFuture(List.of()));
    for (int count = 0; count < SESSIONS_PER_LOOP; count++) {
      connectClient(reactor, server);
    }
  }

  private void connectClient(SimulatedReactor reactor, SqlServer server) {
    new SimulatedClient(
        reactor,
        server,
        scenario.createStartupParameters(),
        client -> scenario.runSession(reactor, client),
        () -> reactor.schedule(Duration.ofMillis(100), () -> connectClient(reactor, server)));
  }

  /** It has no stack trace, which keeps the log short. */
  private static final class EngineCrash extends RuntimeException {
    private static final long serialVersionUID = 1;

    EngineCrash() {
      super("the simulated engine crashed", null, false, false);
    }
  }
}
