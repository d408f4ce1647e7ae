package io.lazyrep.bench.client;

import java.io.IOException;
import java.nio.file.Path;

/**
 * Resolves {@code --dir} and {@code --config}. The command line module provides it as a service.
 */
public interface ClusterLocator {
  ManagedCluster openDirectory(Path directory) throws IOException;

  ManagedCluster openConfig(Path configFile) throws IOException;
}
