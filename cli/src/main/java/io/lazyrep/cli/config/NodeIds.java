package io.lazyrep.cli.config;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Node ids have the form {@code role-number}, with numbers from 1. */
public final class NodeIds {
  public static final Comparator<NodeConfig> ORDER =
      Comparator.comparing(NodeConfig::role).thenComparingInt(node -> parseNumber(node.id()));

  private NodeIds() {}

  public static String format(Role role, int number) {
    return formatRole(role) + "-" + number;
  }

  public static String formatRole(Role role) {
    return role.name().toLowerCase(Locale.ROOT);
  }

  /** Returns nothing if {@code id} is malformed. */
  public static Optional<Role> parseRole(String id) {
    return Arrays.stream(Role.values())
        .filter(role -> id.matches(formatRole(role) + "-[1-9][0-9]{0,3}"))
        .findFirst();
  }

  public static int parseNumber(String id) {
    return Integer.parseInt(id.substring(id.indexOf('-') + 1));
  }

  /** Like {@link ClusterConfig#getNode}, for an id that the operator typed. */
  public static NodeConfig findNode(ClusterConfig cluster, String id) {
    List<String> ids = cluster.nodes().stream().map(NodeConfig::id).toList();
    if (!ids.contains(id)) {
      throw new CommandException("unknown node id \"" + id + "\"; expected one of " + ids);
    }
    return cluster.getNode(id);
  }
}
