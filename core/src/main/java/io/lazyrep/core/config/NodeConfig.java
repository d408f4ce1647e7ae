package io.lazyrep.core.config;

import java.nio.file.Path;

/**
 * One node of the cluster.
 *
 * @param host the address that the node binds and that other nodes connect to
 * @param port the port for all traffic between nodes
 * @param sqlPort the client port of a dispatcher, and 0 for other roles
 * @param dataDirectory holds all of the node's state and no configuration
 * @param zone the availability zone of {@code host}, or empty
 */
public record NodeConfig(
    String id,
    Role role,
    String host,
    int port,
    int httpPort,
    int sqlPort,
    Path dataDirectory,
    String zone) {

  /** Creates a node without a zone. */
  public NodeConfig(
      String id, Role role, String host, int port, int httpPort, int sqlPort, Path dataDirectory) {
    this(id, role, host, port, httpPort, sqlPort, dataDirectory, "");
  }

  public NodeConfig withZone(String newZone) {
    return new NodeConfig(id, role, host, port, httpPort, sqlPort, dataDirectory, newZone);
  }

  /** False if either zone is empty. */
  public boolean isOutsideZone(String otherZone) {
    return !zone.isEmpty() && !otherZone.isEmpty() && !zone.equals(otherZone);
  }
}
