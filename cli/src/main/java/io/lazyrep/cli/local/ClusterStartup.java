package io.lazyrep.cli.local;

import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.config.NewCluster;
import io.lazyrep.cli.config.NodePorts;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.node.Roles;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;

/** Starts the stopped nodes of a local cluster and waits until it serves queries. */
public final class ClusterStartup {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
  private static final String INVALID_PASSWORD = "28P01";

  private final LocalCluster cluster;
  private final Map<LocalNode, Process> started = new LinkedHashMap<>();
  private List<String> obstacles = List.of();

  private ClusterStartup(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Returns once every node that is not paused is up and each such dispatcher has answered a query.
   * If a node cannot start, the nodes that this call started are stopped again. After {@code
   * timeout} they keep running, because a rebuild may need longer.
   */
  public static void run(LocalCluster cluster, Duration timeout, PrintStream progress)
      throws IOException {
    ClusterStartup startup = new ClusterStartup(cluster);
    boolean isReady;
    try {
      startup.startNodes();
      isReady = startup.waitUntilReady(timeout, progress);
    } catch (CommandException | IOException exception) {
      cluster.stopNodes(List.copyOf(startup.started.keySet()));
      throw exception;
    }
    if (!isReady) {
      throw new CommandException(
          "the cluster is not ready after %d s: %s. Its nodes keep running, and log to %s"
              .formatted(
                  timeout.toSeconds(),
                  String.join("; ", startup.obstacles),
                  cluster.getDirectory().resolve("logs")));
    }
  }

  private void startNodes() throws IOException {
    Roles.checkEngineInstalled(cluster.getConfig());
    for (LocalNode node : cluster.getNodes()) {
      node.start().ifPresent(process -> started.put(node, process));
    }
  }

  private boolean waitUntilReady(Duration timeout, PrintStream progress) {
    long deadline = System.nanoTime() + timeout.toNanos();
    try (ClusterClient client = new ClusterClient(cluster.getConfig())) {
      while (true) {
        Duration remaining = Duration.ofNanos(deadline - System.nanoTime());
        Duration interval = Collections.min(List.of(remaining, PROGRESS_INTERVAL));
        if (Polling.waitUntil(interval, () -> checkReady(client))) {
          return true;
        }
        if (System.nanoTime() - deadline >= 0) {
          return false;
        }
        progress.println("waiting: " + String.join("; ", obstacles));
      }
    }
  }

  private boolean checkReady(ClusterClient client) {
    started.forEach(LocalNode::requireAlive);
    obstacles = findObstacles(client);
    return obstacles.isEmpty();
  }

  /** Runs the cheapest checks first, because the starting nodes need the CPU. */
  private List<String> findObstacles(ClusterClient client) {
    List<NodeConfig> expected =
        cluster.getNodes().stream()
            .filter(node -> node.findProcess().filter(Processes::isPaused).isEmpty())
            .map(LocalNode::getConfig)
            .toList();
    Optional<NodeConfig> starting =
        expected.stream().filter(node -> !cluster.getNode(node.id()).hasStarted()).findFirst();
    if (starting.isPresent()) {
      return List.of(starting.get().id() + " is starting");
    }
    List<String> found = new ArrayList<>();
    for (ClusterStatus.Node node : cluster.collectStatus(client, STATUS_TIMEOUT).nodes()) {
      if (node.state() != ClusterStatus.State.UP && expected.contains(node.config())) {
        found.add(
            "%s is %s (%s)".formatted(node.config().id(), node.state(), node.status().detail()));
      }
    }
    if (!found.isEmpty()) {
      return found;
    }
    List<NodeConfig> dispatchers =
        expected.stream().filter(node -> node.role() == Role.DISPATCHER).toList();
    return dispatchers.isEmpty()
        ? List.of("every dispatcher is paused")
        : dispatchers.stream().flatMap(node -> findQueryFailure(node).stream()).toList();
  }

  private Optional<String> findQueryFailure(NodeConfig dispatcher) {
    ClusterConfig config = cluster.getConfig();

    Properties properties = new Properties();
    properties.setProperty("user", config.owner());
    properties.setProperty(
        "password", NewCluster.readPassword(cluster.getPasswordFile()).orElse("unknown"));
    properties.setProperty("socketTimeout", "15");
    String url =
        "jdbc:postgresql://" + NodePorts.formatSqlAddress(dispatcher) + "/" + config.database();
    try (Connection connection = DriverManager.getConnection(url, properties);
        Statement statement = connection.createStatement()) {
      statement.execute("SELECT 1");
      return Optional.empty();
    } catch (SQLException exception) {
      // The owner may have changed the password. Rejecting the old one takes a working replica.
      return INVALID_PASSWORD.equals(exception.getSQLState())
          ? Optional.empty()
          : Optional.of("a query on " + dispatcher.id() + " failed: " + exception.getMessage());
    }
  }
}
