package io.lazyrep.cli;

import io.lazyrep.cli.config.ConfigReader;
import io.lazyrep.cli.config.ConfigWriter;
import io.lazyrep.cli.config.NewCluster;
import io.lazyrep.cli.config.NodeIds;
import io.lazyrep.cli.config.NodePorts;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.local.ClusterShape;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description =
        "Writes the configuration, the secrets and the certificates of a new cluster on real machines.")
final class InitCommand implements Callable<Integer> {
  @Mixin private ClusterCommand.DirectoryOption directory = new ClusterCommand.DirectoryOption();

  @Option(
      names = "--certifiers",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "One host per certifier: 3 or 5.")
  private List<String> certifierHosts = new ArrayList<>();

  @Option(
      names = "--replicas",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "One host per replica.")
  private List<String> replicaHosts = new ArrayList<>();

  @Option(
      names = "--dispatchers",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "One host per dispatcher.")
  private List<String> dispatcherHosts = new ArrayList<>();

  @Option(
      names = "--engine",
      paramLabel = "ENGINE",
      description = "embedded or postgres. Default: ${DEFAULT-VALUE}.")
  private EngineKind engine = EngineKind.POSTGRES;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "The SQL port of dispatcher-1. All ports lie within PORT + 199. Default: ${DEFAULT-VALUE}.")
  private int port = ClusterShape.DEFAULT.port();

  @Option(
      names = "--data-root",
      paramLabel = "PATH",
      description = "The parent of the data directory on each machine. Default: ${DEFAULT-VALUE}.")
  private Path dataRoot = Path.of("/var/lib/lazyrep");

  @Option(
      names = "--zones",
      split = ",",
      paramLabel = "HOST=ZONE",
      description = "The availability zone of each host.")
  private Map<String, String> zonesByHost = new TreeMap<>();

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Stores a setting.")
  private Map<String, String> settings = new TreeMap<>();

  @Override
  public Integer call() throws IOException {
    Path path = directory.path.toAbsolutePath().normalize();
    Path configFile = path.resolve(ConfigWriter.FILE_NAME);
    NewCluster.requireUnused(path);
    List<NodeConfig> nodes = new ArrayList<>();
    addNodes(nodes, Role.CERTIFIER, certifierHosts);
    addNodes(nodes, Role.REPLICA, replicaHosts);
    addNodes(nodes, Role.DISPATCHER, dispatcherHosts);
    zonesByHost.forEach((host, zone) -> validateZone(host, zone, nodes));
    nodes.replaceAll(node -> node.withZone(zonesByHost.getOrDefault(node.host(), "")));
    NewCluster.generate(engine, nodes, settings).write(path);
    System.out.printf(
        "Wrote %s. The owner's password is in %s.%n"
            + "Copy the other files to every machine, except tls/ca.key and other nodes' keys. Then run:%n"
            + "  lazyrep format --config FILE --id certifier-N   (once, for each certifier)%n"
            + "  lazyrep node --config FILE --id NODE_ID%n",
        configFile, path.resolve(NewCluster.PASSWORD_FILE_NAME));
    return 0;
  }

  private static void validateZone(String host, String zone, List<NodeConfig> nodes) {
    if (nodes.stream().noneMatch(node -> node.host().equals(host))) {
      throw new CommandException("--zones: no node has the host \"%s\"".formatted(host));
    }
    if (!zone.matches(ConfigReader.ZONE_PATTERN)) {
      throw new CommandException(
          "--zones: expected a zone that matches %s, got \"%s\""
              .formatted(ConfigReader.ZONE_PATTERN, zone));
    }
  }

  private void addNodes(List<NodeConfig> nodes, Role role, List<String> hosts) {
    for (int index = 0; index < hosts.size(); index++) {
      String host = hosts.get(index).strip();
      if (!host.matches(ConfigReader.HOST_PATTERN)) {
        throw new CommandException(
            "--%ss: expected a host name or address, got \"%s\""
                .formatted(NodeIds.formatRole(role), host));
      }
      nodes.add(NodePorts.createNode(role, index + 1, host, port, dataRoot.toAbsolutePath()));
    }
  }
}
