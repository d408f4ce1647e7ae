package io.lazyrep.cli.admin;

import io.lazyrep.cli.admin.ClusterStatus.Node;
import io.lazyrep.cli.admin.ClusterStatus.State;
import io.lazyrep.cli.config.NodeIds;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.config.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/**
 * What the state of the nodes means for clients.
 *
 * @param outages the causes for which no client can read, or none can write
 * @param warnings the causes of errors, or of a loss of capacity or redundancy
 */
public record ClusterHealth(List<String> outages, List<String> warnings) {
  private static final double MAX_ERROR_SHARE = 0.1;

  public static ClusterHealth assess(ClusterStatus status, ClusterTraffic traffic) {
    ClusterHealth health = new ClusterHealth(new ArrayList<>(), new ArrayList<>());
    if (status.committedVersion() == null) {
      health.outages.add("No certifier quorum: reads and writes fail.");
    }
    health.assessDisks(status);
    health.warnings.addAll(status.describeInvalidIndexes());
    for (Slot slot : status.listSlots()) {
      if (slot.invalidation() != null) {
        health.warnings.add(
            "Replication slot %s is invalid, because %s."
                .formatted(slot.name(), slot.invalidation()));
      }
    }
    traffic.findLatest().ifPresent(latest -> health.assessErrors(latest.rates()));
    for (Role role : Role.values()) {
      health.assessRole(status.getNodes(role), role);
    }
    return health;
  }

  /** Returns {@code outage}, {@code degraded} or {@code ok}. */
  public String getLevel() {
    return !outages.isEmpty() ? "outage" : !warnings.isEmpty() ? "degraded" : "ok";
  }

  /** The most severe ones come first. */
  public List<String> listProblems() {
    List<String> problems = new ArrayList<>(outages);
    problems.addAll(warnings);
    return problems;
  }

  private void assessDisks(ClusterStatus status) {
    List<Node> certifiers = status.getNodes(Role.CERTIFIER);
    String lowIds = joinIds(certifiers, node -> node.findStorage().isDiskLow());
    // A follower's state can be old.
    if (certifiers.stream()
        .anyMatch(node -> node.status().isLeader() && node.findStorage().isRefusingUpdates())) {
      outages.add(
          "All writes are refused, because a majority of certifiers are low on disk space.");
    }
    if (!lowIds.isEmpty()) {
      warnings.add("Low on disk space: " + lowIds + ".");
    }
    String failingIds = joinIds(certifiers, node -> node.findStorage().isBackupFailing());
    if (!failingIds.isEmpty()) {
      warnings.add(
          "The last base backup has failed or is overdue, so the log grows. Read the log of "
              + failingIds
              + ".");
    }
  }

  private void assessErrors(Traffic.Rates rates) {
    double errors = rates.sumErrors();
    double share = errors / (errors + rates.commits());
    if (share > MAX_ERROR_SHARE) {
      warnings.add(String.format(Locale.ROOT, "%.0f%% of transactions fail.", 100 * share));
    }
    if (rates.refused() > 0) {
      warnings.add("Transactions are refused (57P03).");
    }
    if (rates.unknown() > 0) {
      warnings.add("Commits have an unknown outcome (08007).");
    }
  }

  private void assessRole(List<Node> nodes, Role role) {
    String name = NodeIds.formatRole(role);
    long downCount = nodes.stream().filter(node -> node.state() != State.UP).count();
    // A dispatcher is "recovering" without a replica or a leader, which an earlier outage can
    // explain.
    boolean isOutage =
        switch (role) {
          case CERTIFIER -> false;
          case REPLICA -> downCount == nodes.size();
          case DISPATCHER ->
              (downCount == nodes.size() && outages.isEmpty())
                  || nodes.stream().allMatch(node -> node.state() == State.UNREACHABLE);
        };
    if (isOutage) {
      outages.add("No " + name + " is up: reads and writes fail.");
    } else if (downCount > 0) {
      warnings.add(
          "%d of %d %ss not up: %s."
              .formatted(
                  downCount, nodes.size(), name, joinIds(nodes, node -> node.state() != State.UP)));
    }
  }

  private static String joinIds(List<Node> nodes, Predicate<Node> filter) {
    return String.join(
        ", ", nodes.stream().filter(filter).map(node -> node.config().id()).toList());
  }
}
