package io.lazyrep.cli.config;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Assigns and checks the ports of nodes. All nodes of a generated cluster have distinct ports. */
public final class NodePorts {
  /** A generated cluster uses no port outside {@code [basePort, basePort + RANGE_SIZE)}. */
  public static final int RANGE_SIZE = 200;

  private static final Map<Role, Integer> MAX_NODE_COUNTS =
      Map.of(Role.DISPATCHER, 16, Role.CERTIFIER, 7, Role.REPLICA, 64);

  /** The SQL ports come first. Each node then has two ports, from the offset of its role. */
  private static final Map<Role, Integer> OFFSETS =
      Map.of(Role.DISPATCHER, 20, Role.CERTIFIER, 52, Role.REPLICA, 70);

  private NodePorts() {}

  /** Creates node {@code number} of {@code role}, with its data below {@code dataRoot}. */
  public static NodeConfig createNode(
      Role role, int number, String host, int basePort, Path dataRoot) {
    int maxCount = Objects.requireNonNull(MAX_NODE_COUNTS.get(role));
    if (number > maxCount) {
      throw new CommandException(
          "a generated cluster has at most " + maxCount + " " + NodeIds.formatRole(role) + "s");
    }
    int maxBasePort = 65536 - RANGE_SIZE;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new CommandException("--port: expected 1 to " + maxBasePort + ", got " + basePort);
    }
    String id = NodeIds.format(role, number);
    int port = basePort + getOffset(role, number);
    int sqlPort = role == Role.DISPATCHER ? basePort + number - 1 : 0;
    return new NodeConfig(id, role, host, port, port + 1, sqlPort, dataRoot.resolve(id));
  }

  /** Returns the {@code basePort} from which {@link #createNode} made {@code node}. */
  public static int getBasePort(NodeConfig node) {
    return node.port() - getOffset(node.role(), NodeIds.parseNumber(node.id()));
  }

  /** Returns the ports of {@code node} by configuration key. */
  public static Map<String, Integer> list(NodeConfig node) {
    Map<String, Integer> ports = new LinkedHashMap<>();
    ports.put("port", node.port());
    ports.put("http_port", node.httpPort());
    if (node.role() == Role.DISPATCHER) {
      ports.put("sql_port", node.sqlPort());
    }
    return ports;
  }

  /** Returns {@code host:port} as in a URL. */
  public static String formatSqlAddress(NodeConfig dispatcher) {
    String host = dispatcher.host();
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + dispatcher.sqlPort();
  }

  /** Describes the first port of {@code node} that cannot be bound on this machine. */
  public static Optional<String> findBindFailure(NodeConfig node) {
    for (Map.Entry<String, Integer> port : list(node).entrySet()) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.bind(new InetSocketAddress(node.host(), port.getValue()));
      } catch (IOException exception) {
        return Optional.of(
            "%s cannot listen on %s:%d (%s): %s"
                .formatted(
                    node.id(),
                    node.host(),
                    port.getValue(),
                    port.getKey(),
                    exception.getMessage()));
      }
    }
    return Optional.empty();
  }

  public static void requireBindable(NodeConfig node) {
    Optional<String> failure = findBindFailure(node);
    if (failure.isPresent()) {
      throw new CommandException(failure.get());
    }
  }

  private static int getOffset(Role role, int number) {
    return Objects.requireNonNull(OFFSETS.get(role)) + 2 * (number - 1);
  }
}
