package io.lazyrep.cli.node;

import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.admin.ClusterTraffic;
import io.lazyrep.cli.admin.Traffic;
import io.lazyrep.cli.config.NodeIds;
import io.lazyrep.core.admin.StatusView;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The rows of the SQL views, from the same samples as the status page. */
record StatusViews(StatusSampler sampler) implements StatusView.Source {
  @Override
  public CompletableFuture<List<Map<String, Object>>> fetchRows(StatusView view) {
    CompletableFuture<ClusterStatus> status = sampler.requestSample();
    return switch (view) {
      case NODES -> status.thenApply(StatusViews::listNodes);
      case CONFLICTS -> status.thenApply(StatusViews::listConflicts);
      case THROUGHPUT -> status.thenApply(StatusViews::listThroughput);
    };
  }

  private static List<Map<String, Object>> listNodes(ClusterStatus status) {
    List<Map<String, Object>> rows = new ArrayList<>();
    for (ClusterStatus.Node node : status.nodes()) {
      NodeConfig config = node.config();
      Map<String, Object> row =
          new HashMap<>(
              Map.of(
                  "id",
                  config.id(),
                  "role",
                  NodeIds.formatRole(config.role()),
                  "state",
                  node.state().toString(),
                  "host",
                  config.host(),
                  "is_leader",
                  node.status().isLeader(),
                  "detail",
                  node.status().detail()));
      Long appliedVersion = node.status().appliedVersion();
      Long committedVersion = status.committedVersion();
      if (appliedVersion != null) {
        row.put("applied_version", appliedVersion);
        if (committedVersion != null) {
          row.put("lag_versions", Math.max(0, committedVersion - appliedVersion));
        }
      }
      rows.add(row);
    }
    return rows;
  }

  private static List<Map<String, Object>> listConflicts(ClusterStatus status) {
    return ClusterTraffic.sum(status).conflicts().stream()
        .map(
            entry ->
                Map.<String, Object>of(
                    "table_name", entry.getKey(),
                    "conflicts", entry.getValue().totalCount(),
                    "conflicts_last_minute", entry.getValue().recentCount(),
                    "retried_last_minute", entry.getValue().recentRetryCount()))
        .toList();
  }

  private static List<Map<String, Object>> listThroughput(ClusterStatus status) {
    List<Map<String, Object>> rows = new ArrayList<>();
    for (ClusterStatus.Node node : status.getNodes(Role.DISPATCHER)) {
      Map<String, Object> row = new HashMap<>(Map.of("dispatcher", node.config().id()));
      rows.add(row);
      Traffic traffic = node.findTraffic();
      if (traffic != null) {
        Traffic.Interval latest = traffic.intervals().get(0);
        row.put("commits_per_second", Traffic.roundRate(latest.rates().commits()));
        row.put("errors_per_second", Traffic.roundRate(latest.rates().sumErrors()));
        row.computeIfAbsent("p99_ms", column -> latest.findP99Ms());
        row.computeIfAbsent("start_delay_ms", column -> latest.findMeanStartDelayMs());
      }
    }
    return rows;
  }
}
