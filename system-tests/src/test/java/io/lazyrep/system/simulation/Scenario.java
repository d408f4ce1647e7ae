package io.lazyrep.system.simulation;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.replica.engine.Engine;
import java.util.Map;
import java.util.Random;

/** The engines and the clients of a {@link ClusterSimulation}. */
interface Scenario {
  /** A scenario that runs transactions by itself, and checks their results. */
  interface Workload extends Scenario {
    int getCommitCount();

    void stop();

    /** Adds faults of its own to the random ones of a round. */
    default void injectFaults(SimulatedNetwork network) {}

    /** Checks the final rows of all replicas against what the clients were told. */
    void checkFinalLists(Map<String, String> lists);
  }

  default Map<String, String> getSettings() {
    return Map.of();
  }

  /** The engine that the dispatchers assume. */
  EngineKind getEngineKind();

  Engine createEngine(Scheduler scheduler, Random random, ListEngine.Disk disk);

  /** Returns those of the next connection, without the user. */
  default Map<String, String> createStartupParameters() {
    return Map.of();
  }

  /** Follows the login of {@code client}. */
  void runSession(Scheduler scheduler, SimulatedClient client);
}
