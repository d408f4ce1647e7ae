package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.scope.RowDecoder;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.simulation.SimulatedReactor;
import io.lazyrep.dispatcher.barrier.BarrierFeed;
import io.lazyrep.dispatcher.config.DispatcherSettings;
import io.lazyrep.dispatcher.freshness.ResultCache;
import io.lazyrep.dispatcher.model.DispatcherMetrics;
import io.lazyrep.dispatcher.rowcache.RowCache;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.pgwire.Scram;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One event loop of a dispatcher with fake replicas and certifiers, in virtual time. */
final class SimulatedCluster {
  static final String USER = "lazyrep";
  static final String PASSWORD = "secret";
  static final String VERIFIER = Scram.createVerifier(PASSWORD);

  final SimulatedNetwork network = new SimulatedNetwork(1);
  final MeterRegistry metrics = new SimpleMeterRegistry();
  final List<FakeReplica> replicas = new ArrayList<>();
  final FakeCertifier certifier;
  final SqlServer server;

  /** Runs whenever a session or a shared object of the dispatcher reads the time. */
  Runnable clockListener = () -> {};

  SimulatedCluster() {
    this(Map.of());
  }

  SimulatedCluster(Map<String, String> settings) {
    this(settings, false);
  }

  SimulatedCluster(Map<String, String> settings, boolean hasSeparateHosts) {
    this(settings, hasSeparateHosts, 3);
  }

  SimulatedCluster(Map<String, String> settings, boolean hasSeparateHosts, int replicaCount) {
    this(settings, hasSeparateHosts, replicaCount, EngineKind.EMBEDDED);
  }

  SimulatedCluster(
      Map<String, String> settings, boolean hasSeparateHosts, int replicaCount, EngineKind engine) {
    SimulatedReactor dispatcher = network.startNode("dispatcher-1");
    certifier = new FakeCertifier(dispatcher);
    List<NodeConfig> nodes = new ArrayList<>();
    for (int number = 1; number <= replicaCount; number++) {
      String id = "replica-" + number;
      nodes.add(new NodeConfig(id, Role.REPLICA, hasSeparateHosts ? id : "", 0, 0, 0, Path.of(id)));
      replicas.add(new FakeReplica(network.startNode(id), certifier));
    }
    ClusterConfig config =
        new ClusterConfig("test", "cluster secret", engine, USER, USER, VERIFIER, nodes, settings);
    RowCache rowCache = new RowCache(1, RowDecoder.NONE);
    ClusterAccess access =
        ClusterAccess.create(
            config,
            addClockListener(dispatcher),
            certifier,
            new BarrierFeed(dispatcher, rowCache.createBarrierSource(certifier)),
            new DispatcherMetrics(metrics),
            new ResultCache(1),
            rowCache,
            1);
    server =
        new SqlServer(
            config,
            access,
            new SessionRegistry(config.get(DispatcherSettings.MAX_CONNECTIONS)),
            view ->
                CompletableFuture.completedFuture(List.of(Map.of("id", "a", "is_leader", true))));
    runForMillis(100);
  }

  /** Returns a client that has authenticated. */
  TestClient connect() {
    TestClient client = new TestClient(this);
    assertThat(client.logIn(Map.of("user", USER), PASSWORD)).endsWith("Z:I");
    return client;
  }

  /** Returns the replica that ran the latest statement of {@code client}. */
  FakeReplica getLastReplica(TestClient client) {
    String id = client.queryValue("SHOW lazyrep.last_replica");
    return replicas.stream()
        .filter(replica -> replica.reactor.getNodeId().equals(id))
        .findFirst()
        .orElseThrow();
  }

  long countRequests(Class<? extends ReplicaRequest> type) {
    return replicas.stream()
        .flatMap(replica -> replica.requests.stream())
        .filter(type::isInstance)
        .count();
  }

  /** Counts the attempts that remain once the messages in flight have arrived. */
  int countOpenAttempts() {
    runForMillis(10);
    return replicas.stream().mapToInt(replica -> replica.attempts.size()).sum();
  }

  double getCount(String name) {
    return metrics.get("lazyrep.dispatcher." + name).counter().count();
  }

  void runForMillis(long millis) {
    network.runFor(Duration.ofMillis(millis));
  }

  private Reactor addClockListener(Reactor reactor) {
    return (Reactor)
        Proxy.newProxyInstance(
            Reactor.class.getClassLoader(),
            new Class<?>[] {Reactor.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("getNanoTime")) {
                clockListener.run();
              }
              return method.invoke(reactor, arguments);
            });
  }
}
