package io.lazyrep.cli.admin;

import io.lazyrep.bench.client.ClusterLocator;
import io.lazyrep.bench.client.ManagedCluster;
import io.lazyrep.cli.config.ConfigReader;
import io.lazyrep.cli.config.ConfigWriter;
import io.lazyrep.cli.config.NewCluster;
import io.lazyrep.cli.config.NodePorts;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.local.CpuPlacement;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Gives {@code bench} and {@code check} their {@code --dir} and {@code --config} options. */
public final class ConfigClusterLocator implements ClusterLocator {
  private static final Duration VERIFY_TIMEOUT = Duration.ofMinutes(2);

  @Override
  public ManagedCluster openDirectory(Path directory) throws IOException {
    Path file = directory.resolve(ConfigWriter.FILE_NAME);
    ManagedCluster cluster = openConfig(file);
    Optional<CpuPlacement> placement = CpuPlacement.find(ConfigReader.read(file));
    if (placement.isPresent()) {
      placement.get().pinClient();
    }
    return cluster;
  }

  @Override
  public ManagedCluster openConfig(Path file) throws IOException {
    try {
      ClusterConfig cluster = ConfigReader.read(file);
      return new ManagedCluster(
          cluster.getNodes(Role.DISPATCHER).stream().map(NodePorts::formatSqlAddress).toList(),
          cluster.database(),
          cluster.owner(),
          NewCluster.readPassword(file.resolveSibling(NewCluster.PASSWORD_FILE_NAME)).orElse(null),
          () -> findDifferences(file));
    } catch (CommandException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }

  /** Reads {@code file} again, because replicas may have been added or removed during the run. */
  private static List<String> findDifferences(Path file) throws IOException {
    try (ClusterClient client = new ClusterClient(ConfigReader.read(file))) {
      ChecksumComparison comparison = ReplicaVerifier.compare(client, VERIFY_TIMEOUT);
      return comparison.isIdentical() ? List.of() : comparison.describe();
    } catch (CommandException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }
}
