package io.lazyrep.cli.local;

import io.lazyrep.cli.config.NodeIds;
import io.lazyrep.cli.config.NodePorts;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The options from which a local cluster is created. */
public record ClusterShape(Map<Role, Integer> nodeCounts, EngineKind engine, int port) {
  public static final ClusterShape DEFAULT =
      new ClusterShape(
          Map.of(Role.CERTIFIER, 3, Role.REPLICA, 3, Role.DISPATCHER, 2),
          EngineKind.POSTGRES,
          6432);

  public static ClusterShape of(ClusterConfig cluster) {
    return new ClusterShape(
        cluster.nodes().stream()
            .collect(Collectors.toMap(NodeConfig::role, node -> 1, Integer::sum)),
        cluster.engine(),
        NodePorts.getBasePort(cluster.nodes().get(0)));
  }

  public ClusterShape withEngine(EngineKind newEngine) {
    return new ClusterShape(nodeCounts, newEngine, port);
  }

  public int getNodeCount(Role role) {
    return nodeCounts.getOrDefault(role, 0);
  }

  List<NodeConfig> createNodes(Path dataRoot) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (Role role : Role.values()) {
      int count = getNodeCount(role);
      if (count < 1) {
        throw new CommandException(
            "--" + NodeIds.formatRole(role) + "s: expected at least 1, got " + count);
      }
      for (int number = 1; number <= count; number++) {
        nodes.add(NodePorts.createNode(role, number, LocalCluster.HOST, port, dataRoot));
      }
    }
    return nodes;
  }

  /** Formats this shape as command-line options. */
  @Override
  public String toString() {
    return "--replicas %d --certifiers %d --dispatchers %d --engine %s --port %d"
        .formatted(
            getNodeCount(Role.REPLICA),
            getNodeCount(Role.CERTIFIER),
            getNodeCount(Role.DISPATCHER),
            engine.name().toLowerCase(Locale.ROOT),
            port);
  }
}
