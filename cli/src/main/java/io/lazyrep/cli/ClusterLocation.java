package io.lazyrep.cli;

import io.lazyrep.cli.config.ConfigReader;
import io.lazyrep.cli.local.LocalCluster;
import io.lazyrep.core.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mutually exclusive options that name a local cluster or any cluster. */
final class ClusterLocation {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "A local cluster's directory.")
  private @Nullable Path directory;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "A configuration file.")
  private @Nullable Path configFile;

  ClusterConfig readConfig() throws IOException {
    return configFile != null
        ? ConfigReader.read(configFile)
        : LocalCluster.open(Objects.requireNonNull(directory)).getConfig();
  }

  /** Returns nothing for {@code --config}. */
  Optional<LocalCluster> openLocalCluster() throws IOException {
    return directory == null ? Optional.empty() : Optional.of(LocalCluster.open(directory));
  }
}
