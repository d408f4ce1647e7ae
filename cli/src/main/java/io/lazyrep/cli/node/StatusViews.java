package io.lazyrep.cli.node;

import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.admin.NodeReport.Traffic;
import io.lazyrep.cli.config.NodeIds;
import io.lazyrep.cli.node.StatusSampler.Sample;
import io.lazyrep.core.admin.StatusView;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The rows of the SQL views, from the same samples as the status page. */
record StatusViews(StatusSampler sampler) implements StatusView.Source {
  @Override
  public CompletableFuture<List<Map<String, Object>>> fetchRows(StatusView view) {
    CompletableFuture<Sample> sample = sampler.requestSample();
    return switch (view) {
      case NODES -> sample.thenApply(latest -> listNodes(latest.status()));
      case CONFLICTS -> sample.thenApply(latest -> listConflicts(latest.status()));
      case THROUGHPUT ->
          sample.thenComposeAsync(
              earlier -> sampler.requestSample().thenApply(later -> listThroughput(earlier, later)),
              CompletableFuture.delayedExecutor(
                  StatusSampler.MIN_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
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
    Map<String, Long> totals = new TreeMap<>();
    for (ClusterStatus.Node node : status.nodes()) {
      if (node.traffic() != null) {
        node.traffic()
            .conflictsByTable()
            .forEach((table, count) -> totals.merge(table, count, Long::sum));
      }
    }
    return totals.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(
            total ->
                Map.<String, Object>of("table_name", total.getKey(), "conflicts", total.getValue()))
        .toList();
  }

  private static List<Map<String, Object>> listThroughput(Sample earlier, Sample later) {
    double elapsedSeconds = (later.nanoTime() - earlier.nanoTime()) / 1e9;
    List<Map<String, Object>> rows = new ArrayList<>();
    for (ClusterStatus.Node node : later.status().nodes()) {
      if (node.config().role() != Role.DISPATCHER) {
        continue;
      }
      Map<String, Object> row = new HashMap<>(Map.of("dispatcher", node.config().id()));
      rows.add(row);
      Traffic after = node.traffic();
      if (after != null) {
        row.put("transactions", after.transactionCount());
        // A dispatcher that restarted between the samples has another process id, and no rates.
        earlier.status().nodes().stream()
            .filter(
                other ->
                    other.config().equals(node.config()) && Objects.equals(other.pid(), node.pid()))
            .map(ClusterStatus.Node::traffic)
            .filter(Objects::nonNull)
            .forEach(before -> addRates(row, before, after, elapsedSeconds));
      }
    }
    return rows;
  }

  private static void addRates(
      Map<String, Object> row, Traffic before, Traffic after, double elapsedSeconds) {
    row.put(
        "transactions_per_second",
        Math.rint((after.transactionCount() - before.transactionCount()) / elapsedSeconds));
    long startCount = after.startCount() - before.startCount();
    if (startCount > 0) {
      row.put(
          "start_delay_ms",
          Math.rint(1e6 * (after.startDelaySeconds() - before.startDelaySeconds()) / startCount)
              / 1000);
    }
  }
}
