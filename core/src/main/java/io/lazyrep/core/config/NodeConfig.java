package io.lazyrep.core.config;

import java.nio.file.Path;

/**
 * One node of the cluster.
 *
 * @param host the address that the node binds and that other nodes connect to
 * @param port the port for all traffic between nodes
 * @param sqlPort the client port of a dispatcher, and 0 for other roles
 * @param dataDirectory holds all of the node's state and no configuration
 */
public record NodeConfig(
    String id, Role role, String host, int port, int httpPort, int sqlPort, Path dataDirectory) {}
