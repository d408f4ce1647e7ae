package io.lazyrep.cli;

import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.local.LocalCluster;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows every node, within 3 s whatever is down.")
final class StatusCommand implements Callable<Integer> {
  /** Counted from the start of this JVM. The remainder of the 3 s is for printing and exiting. */
  private static final long DEADLINE_MS = 2600;

  /** The first handshakes load many classes, so a shorter timeout would miss live nodes. */
  private static final long MIN_TIMEOUT_MS = 1000;

  private static final String ROW_FORMAT = "%-14s %-12s %-8s %-22s %-10s %s";

  @ArgGroup(multiplicity = "1")
  private ClusterLocation location = new ClusterLocation();

  @Option(names = "--json", description = "Prints JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException {
    LocalCluster local = location.openLocalCluster().orElse(null);
    ClusterStatus status;
    try (ClusterClient client =
        new ClusterClient(local == null ? location.readConfig() : local.getConfig())) {
      Duration timeout = computeTimeout(ManagementFactory.getRuntimeMXBean().getUptime());
      status =
          local == null
              ? ClusterStatus.collect(client, timeout, node -> true)
              : local.collectStatus(client, timeout);
    }
    System.out.println(isJson ? status.toJson().toPrettyString() : formatTable(status));
    return 0;
  }

  /** On a machine that is too overloaded to meet the deadline, the answer is late but right. */
  private static Duration computeTimeout(long uptimeMs) {
    long remainingMs = DEADLINE_MS - uptimeMs;
    return Duration.ofMillis(remainingMs >= MIN_TIMEOUT_MS ? remainingMs : uptimeMs);
  }

  private static String formatTable(ClusterStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "committed version: "
            + Objects.toString(status.committedVersion(), "unknown (no certifier quorum)"));
    lines.add(ROW_FORMAT.formatted("NODE", "STATE", "PID", "HTTP", "VERSION", "DETAIL"));
    for (ClusterStatus.Node node : status.nodes()) {
      NodeConfig config = node.config();
      List<String> details =
          Stream.of(
                  node.status().isLeader() ? "leader" : "",
                  config.role() == Role.DISPATCHER ? "SQL port " + config.sqlPort() : "",
                  node.status().detail())
              .filter(detail -> !detail.isEmpty())
              .toList();
      lines.add(
          ROW_FORMAT
              .formatted(
                  config.id(),
                  node.state(),
                  Objects.toString(node.pid(), "-"),
                  config.host() + ":" + config.httpPort(),
                  Objects.toString(node.status().appliedVersion(), "-"),
                  String.join(", ", details))
              .stripTrailing());
    }
    return String.join("\n", lines);
  }
}
