package io.lazyrep.cli;

import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.config.ConfigReader;
import io.lazyrep.cli.config.NodeIds;
import io.lazyrep.cli.config.NodePorts;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.node.DataDirectory;
import io.lazyrep.cli.node.Roles;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "format",
    description = {
      "Forms a new cluster. Run it once for each certifier, on its machine, before its first start.",
      "Never run it for a certifier that lost its disk: start that node empty, and it catches up."
    })
final class FormatCommand implements Callable<Integer> {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(8);

  @Mixin private NodeOptions options = new NodeOptions();

  @Option(
      names = "--accept-data-loss",
      description =
          "After a majority of the certifiers lost their disks: continues with the longest remaining log, which may lack acknowledged commits.")
  private boolean acceptsDataLoss;

  @Override
  public Integer call() throws IOException {
    ClusterConfig cluster = ConfigReader.read(options.configFile);
    NodeConfig node = NodeIds.findNode(cluster, options.nodeId);
    if (node.role() != Role.CERTIFIER) {
      throw new CommandException(node.id() + " needs no formatting; only certifiers do");
    }
    try (ClusterClient client = new ClusterClient(cluster)) {
      refuseExistingHistory(ClusterStatus.collect(client, PROBE_TIMEOUT, any -> true), node);
    }
    if (!acceptsDataLoss && DataDirectory.hasState(node.dataDirectory())) {
      throw new CommandException("data directory " + node.dataDirectory() + " is not empty");
    }
    // Fails on any machine but the node's own.
    NodePorts.requireBindable(node);
    Roles.formatCertifier(cluster, node, acceptsDataLoss);
    System.out.println("Formatted " + node.dataDirectory() + " for cluster " + cluster.clusterId());
    return 0;
  }

  /** Catches the likely mistake. A history whose nodes are all unreachable cannot be detected. */
  private void refuseExistingHistory(ClusterStatus status, NodeConfig node) {
    for (ClusterStatus.Node other : status.nodes()) {
      Long version = other.status().appliedVersion();
      if (other.status().isLeader() || (!acceptsDataLoss && version != null && version > 0)) {
        throw new CommandException(
            "the cluster is already formed (%s is at version %s); start %s without formatting"
                .formatted(other.config().id(), version, node.id()));
      }
    }
    // A dispatcher reports no version, and only --accept-data-loss gives the history a new id.
    for (ClusterStatus.Node dispatcher : status.getNodes(Role.DISPATCHER)) {
      if (!acceptsDataLoss && dispatcher.state() != ClusterStatus.State.UNREACHABLE) {
        throw new CommandException(
            "%s is running, and may have served an earlier cluster; stop it before you format %s"
                .formatted(dispatcher.config().id(), node.id()));
      }
    }
  }
}
