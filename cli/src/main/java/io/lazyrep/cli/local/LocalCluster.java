package io.lazyrep.cli.local;

import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.config.ConfigReader;
import io.lazyrep.cli.config.ConfigWriter;
import io.lazyrep.cli.config.KnownSettings;
import io.lazyrep.cli.config.NewCluster;
import io.lazyrep.cli.config.NodeIds;
import io.lazyrep.cli.config.NodePorts;
import io.lazyrep.cli.config.NodeSettings;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.node.DataDirectory;
import io.lazyrep.cli.node.Roles;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster on loopback whose files are in one directory: the configuration and its secrets, {@code
 * data/} with the data directories, {@code logs/}, and {@code run/} with the pid files.
 */
public final class LocalCluster {
  static final String HOST = "127.0.0.1";

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);

  /** PostgreSQL writes its changed buffers before it exits. As in {@code lazyrep@.service}. */
  private static final Duration SERVER_STOP_TIMEOUT = Duration.ofMinutes(15);

  private static final Duration EARLY_EXIT_TIMEOUT = Duration.ofSeconds(10);

  private final Path directory;
  private final ClusterConfig config;

  private LocalCluster(Path directory) {
    this.directory = directory;
    this.config = ConfigReader.read(directory.resolve(ConfigWriter.FILE_NAME));
  }

  public static LocalCluster open(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(ConfigWriter.FILE_NAME))) {
      throw new CommandException(
          "%s holds no cluster (%s is missing); create one with: lazyrep cluster up --dir %s"
              .formatted(directory, ConfigWriter.FILE_NAME, directory));
    }
    return new LocalCluster(directory.toRealPath());
  }

  /**
   * Opens the cluster in {@code directory}, or forms one if there is none. Starts nothing.
   *
   * @param overrides applies the operator's explicit options, which an existing cluster must match
   * @param settings are added to the configuration file
   */
  public static LocalCluster openOrCreate(
      Path directory, UnaryOperator<ClusterShape> overrides, Map<String, String> settings)
      throws IOException {
    Path realPath = Files.createDirectories(directory).toRealPath();
    try (FileChannel ignored = lockConfig(realPath)) {
      if (!Files.exists(realPath.resolve(ConfigWriter.FILE_NAME))) {
        create(realPath, overrides.apply(ClusterShape.DEFAULT), settings);
        return new LocalCluster(realPath);
      }
      LocalCluster cluster = new LocalCluster(realPath);
      ClusterShape shape = ClusterShape.of(cluster.config);
      if (!overrides.apply(shape).equals(shape)) {
        throw new CommandException(
            directory
                + " already holds a cluster with "
                + shape
                + "; omit the options that differ");
      }
      if (settings.isEmpty()) {
        return cluster;
      }
      settings.forEach(KnownSettings::validate);
      Map<String, String> merged = new TreeMap<>(cluster.config.settings());
      merged.putAll(settings);
      ConfigWriter.write(cluster.config.withSettings(merged), realPath);
      return new LocalCluster(realPath);
    }
  }

  /**
   * The configuration file is written last, and its existence is what prevents a second formatting:
   * a certifier whose data directory is later wiped rejoins the existing history.
   */
  private static void create(Path directory, ClusterShape shape, Map<String, String> settings)
      throws IOException {
    Path dataRoot = directory.resolve("data");
    List<NodeConfig> nodes = shape.createNodes(dataRoot);
    for (NodeConfig node : nodes) {
      if (Files.exists(node.dataDirectory())) {
        throw new CommandException(
            "%s exists, but %s has no %s; restore that file or choose another --dir"
                .formatted(node.dataDirectory(), directory, ConfigWriter.FILE_NAME));
      }
      NodePorts.requireBindable(node);
    }
    NewCluster.requireUnused(directory);
    NewCluster generated = NewCluster.generate(shape.engine(), nodes, settings);
    Optional<CpuPlacement> placement = CpuPlacement.find(generated.config());
    if (placement.isPresent()) {
      generated = NewCluster.generate(shape.engine(), nodes, placement.get().addDefaults(settings));
    }
    ClusterConfig cluster = generated.config();
    try {
      Roles.checkEngineInstalled(cluster);
    } catch (CommandException missing) {
      throw new CommandException(
          missing.getMessage()
              + ". Or pass --engine embedded, which needs no installation but runs only a subset of"
              + " SQL, and no ORM.",
          missing);
    }
    for (NodeConfig certifier : cluster.getNodes(Role.CERTIFIER)) {
      Roles.formatCertifier(cluster, certifier);
    }
    generated.write(directory);
  }

  public Path getDirectory() {
    return directory;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public Path getPasswordFile() {
    return directory.resolve(NewCluster.PASSWORD_FILE_NAME);
  }

  public LocalNode getNode(String nodeId) {
    return new LocalNode(directory, config, NodeIds.findNode(config, nodeId));
  }

  public List<LocalNode> getNodes() {
    return config.nodes().stream().map(node -> getNode(node.id())).toList();
  }

  public List<LocalNode> getNodes(Role role) {
    return config.getNodes(role).stream().map(node -> getNode(node.id())).toList();
  }

  /** Waits until exactly one reachable certifier reports that it leads, and returns its id. */
  public String waitForLeader(ClusterClient client, Duration timeout) {
    List<String> leaderIds = new ArrayList<>();
    boolean hasLeader =
        Polling.waitUntil(
            timeout,
            () -> {
              leaderIds.clear();
              collectStatus(client, Duration.ofSeconds(1)).nodes().stream()
                  .filter(node -> node.status().isLeader())
                  .forEach(node -> leaderIds.add(node.config().id()));
              return leaderIds.size() == 1;
            });
    if (!hasLeader) {
      throw new CommandException("no certifier leads after " + timeout.toSeconds() + " s");
    }
    return leaderIds.get(0);
  }

  /** Starts a node and reports an exit during its start. Returns false if it already runs. */
  public boolean startNode(String nodeId) throws IOException {
    LocalNode node = getNode(nodeId);
    Optional<Process> started = node.start();
    started.ifPresent(
        process -> {
          Polling.waitUntil(EARLY_EXIT_TIMEOUT, () -> !process.isAlive() || node.hasStarted());
          node.requireAlive(process);
        });
    return started.isPresent();
  }

  /** Lets the node's open transactions finish, and stops it. */
  public void stopNode(String nodeId) {
    stopNodes(List.of(getNode(nodeId)));
  }

  /** Stops every node and engine, paused ones too. */
  public void stopAll() {
    stopNodes(getNodes());
  }

  void stopNodes(List<LocalNode> nodes) {
    // Dispatchers go first, so that their transactions can finish.
    for (List<Role> roles :
        List.of(List.of(Role.DISPATCHER), List.of(Role.REPLICA, Role.CERTIFIER))) {
      List<ProcessHandle> processes =
          nodes.stream()
              .filter(node -> roles.contains(node.getConfig().role()))
              .flatMap(node -> node.findProcess().stream())
              .toList();
      boolean hasServer =
          nodes.stream()
              .anyMatch(
                  node ->
                      roles.contains(node.getConfig().role()) && node.findPostmaster().isPresent());
      Processes.stop(
          processes,
          config
              .get(NodeSettings.DRAIN_TIMEOUT)
              .plus(hasServer ? SERVER_STOP_TIMEOUT : STOP_TIMEOUT));
    }
  }

  /** Like {@link ClusterStatus#collect}, with the process ids of unreachable nodes. */
  public ClusterStatus collectStatus(ClusterClient client, Duration timeout) {
    ClusterStatus status =
        ClusterStatus.collect(client, timeout, node -> canReply(getNode(node.id())));
    return new ClusterStatus(
        status.committedVersion(),
        status.lease(),
        status.nodes().stream().map(this::addProcessIds).toList());
  }

  static boolean canReply(LocalNode node) {
    return node.findProcess().filter(process -> !Processes.isPaused(process)).isPresent();
  }

  private ClusterStatus.Node addProcessIds(ClusterStatus.Node node) {
    if (node.state() != ClusterStatus.State.UNREACHABLE) {
      return node;
    }
    LocalNode local = getNode(node.config().id());
    Optional<ProcessHandle> process = local.findProcess();
    return ClusterStatus.Node.createUnreachable(
        node.config(),
        process
            .map(running -> Processes.isPaused(running) ? "paused" : node.status().detail())
            .orElse("not running"),
        process.map(ProcessHandle::pid).orElse(null),
        local.findPostmaster().map(ProcessHandle::pid).orElse(null));
  }

  /** Adds a node with the least unused number to the configuration, and returns its id. */
  public String addNode(Role role) throws IOException {
    requireChangeable(role);
    try (FileChannel ignored = lockConfig(directory)) {
      ClusterConfig latest = new LocalCluster(directory).config;
      Set<String> ids = latest.nodes().stream().map(NodeConfig::id).collect(Collectors.toSet());
      int number = 1;
      while (ids.contains(NodeIds.format(role, number))) {
        number++;
      }
      NodeConfig node =
          NodePorts.createNode(
              role, number, HOST, ClusterShape.of(latest).port(), directory.resolve("data"));
      NodePorts.requireBindable(node);
      if (role == Role.REPLICA) {
        // A removed replica with the same id may have left its data, which is possibly damaged.
        DataDirectory.archiveState(latest, node);
      }
      ConfigWriter.write(
          latest.withNodes(
              Stream.concat(latest.nodes().stream(), Stream.of(node))
                  .sorted(NodeIds.ORDER)
                  .toList()),
          directory);
      return node.id();
    }
  }

  /** Drains and stops a node, and removes it from the configuration. Its data directory remains. */
  public void removeNode(String nodeId) throws IOException {
    try (FileChannel ignored = lockConfig(directory)) {
      ClusterConfig latest = new LocalCluster(directory).config;
      NodeConfig node = NodeIds.findNode(latest, nodeId);
      requireChangeable(node.role());
      if (latest.getNodes(node.role()).size() == 1) {
        throw new CommandException(nodeId + " is the only node of its role; add another one first");
      }
      stopNode(nodeId);
      ConfigWriter.write(
          latest.withNodes(latest.nodes().stream().filter(other -> !other.equals(node)).toList()),
          directory);
    }
  }

  private static void requireChangeable(Role role) {
    if (role == Role.CERTIFIER) {
      throw new CommandException(
          "the number of certifiers is fixed; to replace one, start it with an empty data directory");
    }
  }

  private static FileChannel lockConfig(Path directory) throws IOException {
    return lockFile(Files.createDirectories(directory.resolve("run")).resolve("config.lock"));
  }

  /** Blocks until no other process holds {@code file}. Closing the channel releases it. */
  static FileChannel lockFile(Path file) throws IOException {
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }
}
