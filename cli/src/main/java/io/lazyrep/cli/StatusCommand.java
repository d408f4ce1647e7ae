package io.lazyrep.cli;

import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ClusterHealth;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.admin.ClusterTraffic;
import io.lazyrep.cli.admin.Traffic;
import io.lazyrep.cli.local.LocalCluster;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.lease.TableSet;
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
  /**
   * Counted from the start of this JVM. The remainder of the 3 s is for the launcher and output.
   */
  private static final long DEADLINE_MS = 2000;

  private static final String ROW_FORMAT = "%-14s %-12s %-8s %-22s %-10s %s";

  @ArgGroup(multiplicity = "1")
  private ClusterLocation location = new ClusterLocation();

  @Option(names = "--json", description = "Prints JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException {
    LocalCluster local = location.openLocalCluster().orElse(null);
    ClusterConfig config = local == null ? location.readConfig() : local.getConfig();
    StatusPreloader.waitForEventLoop();
    try (ClusterClient client = new ClusterClient(config)) {
      Duration timeout =
          Duration.ofMillis(DEADLINE_MS - ManagementFactory.getRuntimeMXBean().getUptime());
      ClusterStatus status =
          local == null
              ? ClusterStatus.collect(client, timeout, node -> true)
              : local.collectStatus(client, timeout);
      System.out.println(isJson ? status.toJson().toPrettyString() : formatTable(status));
    }
    return 0;
  }

  private static String formatTraffic(Traffic.Interval latest, List<String> missingIds) {
    Double p99Ms = latest.findP99Ms();
    return "last %d s: %s commits/s, %s errors/s%s%s"
        .formatted(
            Traffic.INTERVAL_SECONDS,
            Traffic.roundRate(latest.rates().commits()),
            Traffic.roundRate(latest.rates().sumErrors()),
            p99Ms == null ? "" : ", p99 up to " + p99Ms + " ms",
            missingIds.isEmpty()
                ? ""
                : " (partial: without " + String.join(", ", missingIds) + ")");
  }

  private static String formatLeasedTable(ClusterStatus.LeasedTable table) {
    return "  leases "
        + (table.name().equals(TableSet.ALL_NAME) ? "all tables" : table.name())
        + (table.isBrief() ? " briefly" : "")
        + (table.cause().isEmpty() ? "" : " for: " + table.cause());
  }

  private static String formatSlot(Slot slot) {
    return slot.invalidation() != null
        ? "slot %s: invalid".formatted(slot.name())
        : "slot %s: %s, %d versions and %d s behind"
            .formatted(
                slot.name(),
                slot.isActive() ? "active" : "inactive",
                slot.lagVersions(),
                slot.lagSeconds());
  }

  private static String formatTable(ClusterStatus status) {
    ClusterTraffic traffic = ClusterTraffic.sum(status);
    ClusterHealth health = ClusterHealth.assess(status, traffic);
    List<String> lines = new ArrayList<>(List.of("health: " + health.getLevel()));
    health.listProblems().forEach(problem -> lines.add("  " + problem));
    traffic
        .findLatest()
        .ifPresent(latest -> lines.add(formatTraffic(latest, traffic.missingIds())));
    lines.add(
        "committed version: "
            + Objects.toString(status.committedVersion(), "unknown (no certifier quorum)"));
    if (status.lease().epoch() > 0) {
      lines.add("home: %s, epoch %d".formatted(status.lease().homeId(), status.lease().epoch()));
      status.listLeasedTables().forEach(table -> lines.add(formatLeasedTable(table)));
    }
    status.listSlots().forEach(slot -> lines.add(formatSlot(slot)));
    lines.add(ROW_FORMAT.formatted("NODE", "STATE", "PID", "HTTP", "VERSION", "DETAIL"));
    for (ClusterStatus.Node node : status.nodes()) {
      NodeConfig config = node.config();
      List<String> details =
          Stream.of(
                  node.status().isLeader() ? "leader" : "",
                  status.isHome(node) ? "home" : "",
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
    return String.join("\n", lines.stream().map(TerminalLines::escapeLine).toList());
  }
}
