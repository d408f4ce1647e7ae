package io.lazyrep.cli.local;

import io.lazyrep.cli.config.NodeSettings;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.dispatcher.config.DispatcherSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Divides the cores among the nodes of a large local cluster, so that threads find warm caches and
 * do not queue behind those of other roles. In order, they go to the certifiers, the dispatchers,
 * the clients, the first replicas and the other replicas. See journal/where-the-time-goes.md.
 */
public record CpuPlacement(ClusterConfig cluster, List<Integer> cores) {
  private static final int MIN_CORE_COUNT = 24;
  private static final int MIN_REPLICA_COUNT = 8;

  /** The cores that one agent and its server can keep busy. */
  private static final int CORES_PER_BUSY_REPLICA = 3;

  /** Where each share ends on a machine of {@link #REFERENCE_CORE_COUNT} cores. */
  private static final int CERTIFIERS_END = 2;

  private static final int DISPATCHERS_END = 10;
  private static final int CLIENTS_END = 14;
  private static final int BUSY_REPLICAS_END = 26;
  private static final int REFERENCE_CORE_COUNT = 32;

  /** Returns nothing if the nodes of {@code cluster} may use all cores that this process may. */
  public static Optional<CpuPlacement> find(ClusterConfig cluster) {
    List<Integer> cores = Processes.listAllowedCores();
    return cluster.get(NodeSettings.PIN_LOCAL_CORES)
            && cores.size() >= MIN_CORE_COUNT
            && cluster.getNodes(Role.REPLICA).size() >= MIN_REPLICA_COUNT
        ? Optional.of(new CpuPlacement(cluster, cores))
        : Optional.empty();
  }

  /** Moves this process to the cores that no node uses. */
  public void pinClient() throws IOException {
    String list = formatList(cores.subList(scale(DISPATCHERS_END), scale(CLIENTS_END)));
    new ProcessBuilder(
            "taskset",
            "--all-tasks",
            "--pid",
            "--cpu-list",
            list,
            Long.toString(ProcessHandle.current().pid()))
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .onExit()
        .join();
  }

  /** Returns the start of a command line that runs {@code node} on its cores. */
  List<String> createCommandPrefix(NodeConfig node) {
    return List.of("taskset", "--cpu-list", formatList(selectCores(node)));
  }

  List<Integer> selectCores(NodeConfig node) {
    int rank = cluster.getNodes(node.role()).indexOf(node);
    return switch (node.role()) {
      case CERTIFIER -> cores.subList(0, scale(CERTIFIERS_END));
      case DISPATCHER -> {
        int share = countCoresPerDispatcher();
        int start =
            scale(CERTIFIERS_END) + rank * share % (scale(DISPATCHERS_END) - scale(CERTIFIERS_END));
        yield cores.subList(start, start + share);
      }
      case REPLICA -> {
        // Dispatchers prefer the first replicas of a host, so the others mostly just apply.
        int busyCount = (scale(BUSY_REPLICAS_END) - scale(CLIENTS_END)) / CORES_PER_BUSY_REPLICA;
        int start = scale(CLIENTS_END) + Math.min(rank, busyCount) * CORES_PER_BUSY_REPLICA;
        // Those get one core each: Linux can leave most cores of a shared set idle.
        yield rank < busyCount
            ? cores.subList(start, start + CORES_PER_BUSY_REPLICA)
            : List.of(cores.get(start + (rank - busyCount) % (cores.size() - start)));
      }
    };
  }

  /** Gives each core of a dispatcher an event loop, unless {@code settings} has a count. */
  Map<String, String> addDefaults(Map<String, String> settings) {
    Map<String, String> merged = new TreeMap<>(settings);
    merged.putIfAbsent(
        DispatcherSettings.EVENT_LOOPS.key(), Integer.toString(countCoresPerDispatcher()));
    return merged;
  }

  private int countCoresPerDispatcher() {
    return Math.max(
        1,
        (scale(DISPATCHERS_END) - scale(CERTIFIERS_END))
            / cluster.getNodes(Role.DISPATCHER).size());
  }

  private int scale(int referenceIndex) {
    return Math.round((float) referenceIndex * cores.size() / REFERENCE_CORE_COUNT);
  }

  private static String formatList(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
