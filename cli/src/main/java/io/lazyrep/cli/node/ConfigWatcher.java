package io.lazyrep.cli.node;

import io.lazyrep.cli.config.ConfigReader;
import io.lazyrep.cli.config.TextFiles;
import io.lazyrep.cli.config.TlsPolicy;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a running node follow the nodes of its configuration file. All other changes take effect at
 * the next start. An invalid file is logged and ignored.
 */
final class ConfigWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigWatcher.class);

  private final Path file;
  private ClusterConfig current;
  private String lastText = "";
  private String lastError = "";

  ConfigWatcher(Path file, ClusterConfig initial) {
    this.file = file;
    this.current = initial;
  }

  /** Reads the file, and returns the new configuration if its nodes have changed. */
  Optional<ClusterConfig> pollChange() {
    try {
      String text = TextFiles.read(file);
      if (text.equals(lastText)) {
        return Optional.empty();
      }
      lastText = text;
      lastError = "";
      return adoptNodes(ConfigReader.read(file));
    } catch (CommandException exception) {
      String error = String.valueOf(exception.getMessage());
      if (!error.equals(lastError)) {
        LOG.warn("keeping the previous configuration: {}", error);
      }
      lastError = error;
      return Optional.empty();
    }
  }

  private static List<String> listCertifierIds(ClusterConfig cluster) {
    return cluster.getNodes(Role.CERTIFIER).stream().map(NodeConfig::id).toList();
  }

  private Optional<ClusterConfig> adoptNodes(ClusterConfig changed) {
    if (!changed.clusterId().equals(current.clusterId())) {
      throw new CommandException("cluster.id: " + file + " describes another cluster");
    }
    if (!listCertifierIds(changed).equals(listCertifierIds(current))) {
      throw new CommandException("nodes: certifiers can move, but cannot be added or removed");
    }
    if (changed.nodes().equals(current.nodes())) {
      return Optional.empty();
    }
    ClusterConfig adopted = current.withNodes(changed.nodes());
    TlsPolicy.requireProtected(adopted);
    current = adopted;
    LOG.info("the nodes are now {}", current.nodes().stream().map(NodeConfig::id).toList());
    return Optional.of(current);
  }
}
