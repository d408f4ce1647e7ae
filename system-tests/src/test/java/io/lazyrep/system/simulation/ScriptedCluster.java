package io.lazyrep.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.replica.engine.Engine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A {@link ClusterSimulation} under the lease, whose clients and faults a test controls. */
final class ScriptedCluster implements Scenario {
  static final String HOME_ID = "replica-3";

  /** Longer than any exchange of messages, and shorter than any timeout of the product. */
  static final Duration SETTLING_TIME = Duration.ofMillis(200);

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The sessions, in the order of their connections. The first four use dispatcher-1. */
  enum Session {
    FIXED_AT_HOME,
    FIRST,
    SECOND,
    SPARE_1,
    OTHER_DISPATCHER,
    SPARE_2,
    SPARE_3,
    FIXED_AWAY
  }

  private final Map<Session, SimulatedClient> clients = new HashMap<>();
  private final Map<Scheduler, LockingEngine> engines = new HashMap<>();
  private final ClusterSimulation simulation;
  private final SimulatedNetwork network;
  private int connectionCount;

  /** Returns with {@link #HOME_ID} as the home, and only the table shows leased. */
  ScriptedCluster(Path directory) {
    simulation = new ClusterSimulation(1, directory, random -> this);
    network = simulation.getNetwork();
    waitUntil(() -> clients.size() == Session.values().length);
    run(Session.FIXED_AT_HOME, "BEGIN", LockingStatement.formatLock(0), "ROLLBACK");
    network.runFor(SETTLING_TIME);
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  long getEpoch() {
    return simulation.getEpoch();
  }

  LockingEngine getHomeEngine() {
    return engines.get(network.getNode(HOME_ID));
  }

  LockingEngine getAwayEngine() {
    return engines.get(network.getNode("replica-1"));
  }

  /** Sends {@code text} without advancing the time. */
  CompletableFuture<SimulatedClient.Result> send(Session session, String text) {
    CompletableFuture<SimulatedClient.Result> result = new CompletableFuture<>();
    clients.get(session).sendQuery(text, result::complete);
    return result;
  }

  /** Returns once {@code text} has completed or is blocked. */
  CompletableFuture<SimulatedClient.Result> start(Session session, String text) {
    CompletableFuture<SimulatedClient.Result> result = send(session, text);
    network.runUntil(result::isDone, SETTLING_TIME);
    return result;
  }

  /** Each statement must succeed. Returns the value of the last one. */
  String run(Session session, String... statements) {
    String value = "";
    for (String statement : statements) {
      SimulatedClient.Result result = await(send(session, statement));
      assertThat(result.sqlState()).as(statement).isEmpty();
      value = result.value();
    }
    return value;
  }

  SimulatedClient.Result await(CompletableFuture<SimulatedClient.Result> result) {
    waitUntil(result::isDone);
    return result.join();
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(network.runUntil(condition, TIMEOUT))
        .as("the condition within %s", TIMEOUT)
        .isTrue();
  }

  @Override
  public EngineKind getEngineKind() {
    return EngineKind.POSTGRES;
  }

  @Override
  public Engine createEngine(Scheduler scheduler, Random random, ListEngine.Disk disk) {
    return engines.computeIfAbsent(scheduler, key -> new LockingEngine(key, random, disk, false));
  }

  @Override
  public Map<String, String> createStartupParameters() {
    Session session = Session.values()[connectionCount++];
    Map<String, String> parameters = new HashMap<>(Map.of("application_name", session.name()));
    if (session == Session.FIXED_AT_HOME || session == Session.FIXED_AWAY) {
      parameters.put("lazyrep.replica", session == Session.FIXED_AWAY ? "replica-1" : HOME_ID);
    }
    return parameters;
  }

  @Override
  public void runSession(Scheduler scheduler, SimulatedClient client) {
    clients.put(Session.valueOf(client.getStartupParameters().get("application_name")), client);
  }
}
