package io.lazyrep.cli;

import io.lazyrep.cli.local.ClusterShape;
import io.lazyrep.cli.local.ClusterStartup;
import io.lazyrep.cli.local.LocalCluster;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "cluster", description = "Manages a local cluster with one process per node.")
final class ClusterCommand {
  /** Explicit options, which replace the defaults or must match an existing cluster. */
  static final class ShapeOptions {
    @Option(names = "--replicas", paramLabel = "N", description = "1 to 64. Default: 3.")
    @Nullable Integer replicaCount;

    @Option(names = "--certifiers", paramLabel = "N", description = "1 to 7. Default: 3.")
    @Nullable Integer certifierCount;

    @Option(names = "--dispatchers", paramLabel = "N", description = "1 to 16. Default: 2.")
    @Nullable Integer dispatcherCount;

    @Option(
        names = "--engine",
        paramLabel = "ENGINE",
        description = "postgres or embedded. Default: postgres, and for the demo embedded.")
    @Nullable EngineKind engine;

    @Option(
        names = "--port",
        paramLabel = "PORT",
        description =
            "The SQL port of dispatcher-1. All ports lie within PORT + 199. Default: 6432.")
    @Nullable Integer port;

    ClusterShape applyTo(ClusterShape base) {
      Map<Role, Integer> nodeCounts = new HashMap<>(base.nodeCounts());
      nodeCounts.compute(
          Role.REPLICA, (role, count) -> Objects.requireNonNullElse(replicaCount, count));
      nodeCounts.compute(
          Role.CERTIFIER, (role, count) -> Objects.requireNonNullElse(certifierCount, count));
      nodeCounts.compute(
          Role.DISPATCHER, (role, count) -> Objects.requireNonNullElse(dispatcherCount, count));
      return new ClusterShape(
          nodeCounts,
          Objects.requireNonNullElse(engine, base.engine()),
          Objects.requireNonNullElse(port, base.port()));
    }
  }

  /** The option that names a local cluster. */
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's directory.")
    Path path = Path.of("");

    LocalCluster openCluster() throws IOException {
      return LocalCluster.open(path);
    }
  }

  @Command(
      name = "up",
      description =
          "Creates the cluster if needed, starts its stopped nodes, and returns once it serves queries.")
  void startCluster(
      @Mixin DirectoryOption directory,
      @Mixin ShapeOptions shape,
      @Option(
              names = "--set",
              paramLabel = "KEY=VALUE",
              description = "Stores a setting for the nodes that start from now on.")
          @Nullable Map<String, String> settings,
      @Option(
              names = "--timeout",
              paramLabel = "SECONDS",
              defaultValue = "180",
              description = "How long to wait for the nodes. Default: ${DEFAULT-VALUE}.")
          int timeoutSeconds)
      throws IOException {
    LocalCluster cluster =
        LocalCluster.openOrCreate(
            directory.path, shape::applyTo, Objects.requireNonNullElse(settings, Map.of()));
    ClusterStartup.run(cluster, Duration.ofSeconds(timeoutSeconds), System.err);
    System.out.println("The cluster is up: " + ClusterShape.of(cluster.getConfig()));
    printConnectionHelp(cluster);
  }

  @Command(name = "down", description = "Stops every node, paused ones too, and keeps the data.")
  void stopCluster(@Mixin DirectoryOption directory) throws IOException {
    directory.openCluster().stopAll();
    System.out.println("The cluster is stopped. Its data remains in " + directory.path);
  }

  @Command(name = "start-node", description = "Starts one stopped or killed node.")
  void startNode(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "NODE_ID", description = "Such as replica-1.") String nodeId)
      throws IOException {
    boolean isStarted = directory.openCluster().startNode(nodeId);
    System.out.println(nodeId + (isStarted ? " is started" : " already runs"));
  }

  @Command(
      name = "stop-node",
      description = "Lets a node's open transactions finish, and stops it.")
  void stopNode(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "NODE_ID", description = "Such as replica-1.") String nodeId)
      throws IOException {
    directory.openCluster().stopNode(nodeId);
    System.out.println(nodeId + " is stopped");
  }

  @Command(name = "add-node", description = "Adds a node to the running cluster, and starts it.")
  void addNode(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "ROLE", description = "replica or dispatcher.") Role role)
      throws IOException {
    String nodeId = directory.openCluster().addNode(role);
    startNode(directory, nodeId);
  }

  @Command(
      name = "remove-node",
      description = "Drains and stops a replica or dispatcher, and removes it from the cluster.")
  void removeNode(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "NODE_ID", description = "Such as replica-1.") String nodeId)
      throws IOException {
    LocalCluster cluster = directory.openCluster();
    cluster.removeNode(nodeId);
    System.out.println(
        nodeId
            + " is removed. You can delete "
            + cluster.getConfig().getNode(nodeId).dataDirectory());
  }

  static void printConnectionHelp(LocalCluster cluster) {
    ClusterConfig config = cluster.getConfig();
    NodeConfig dispatcher = config.getNodes(Role.DISPATCHER).get(0);
    System.out.printf(
        "  connect:     PGPASSWORD=\"$(cat %s)\" psql -h %s -p %d -U %s %s%n",
        quoteForShell(cluster.getPasswordFile()),
        dispatcher.host(),
        dispatcher.sqlPort(),
        config.owner(),
        config.database());
    System.out.printf("  status page: http://%s:%d/%n", dispatcher.host(), dispatcher.httpPort());
    System.out.printf(
        "  stop:        %s cluster down --dir %s%n",
        System.getProperty("lazyrep.command", "lazyrep"), quoteForShell(cluster.getDirectory()));
  }

  private static String quoteForShell(Path path) {
    String text = path.toString();
    return text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
