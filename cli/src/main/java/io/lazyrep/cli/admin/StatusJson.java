package io.lazyrep.cli.admin;

import static io.lazyrep.cli.admin.Traffic.roundRate;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lazyrep.cli.config.NodeIds;
import io.lazyrep.cli.config.NodePorts;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;

/** The format of {@code status --json} and {@code /status.json}. */
public final class StatusJson {
  private StatusJson() {}

  public static ObjectNode format(ClusterStatus status, boolean includesHistory) {
    ClusterTraffic traffic = ClusterTraffic.sum(status);
    ClusterHealth health = ClusterHealth.assess(status, traffic);
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    root.put("health", health.getLevel());
    health.listProblems().forEach(root.putArray("problems")::add);
    root.put("committed_version", status.committedVersion());
    writeHome(status, root);
    ArrayNode slots = root.putArray("slots");
    status.listSlots().forEach(slot -> writeSlot(slot, slots.addObject()));
    ArrayNode nodes = root.putArray("nodes");
    status.nodes().forEach(node -> writeNode(node, nodes.addObject()));
    traffic.missingIds().forEach(root.putArray("missing_dispatchers")::add);
    traffic.findLatest().ifPresent(latest -> writeInterval(latest, root.putObject("traffic")));
    ArrayNode conflicts = root.putArray("conflicts");
    for (var entry : traffic.conflicts()) {
      conflicts
          .addObject()
          .put("table", entry.getKey())
          .put("last_minute", entry.getValue().recentCount())
          .put("retried_last_minute", entry.getValue().recentRetryCount())
          .put("total", entry.getValue().totalCount());
    }
    if (includesHistory) {
      ArrayNode history = root.putArray("history");
      for (ClusterTraffic.Sum sum : traffic.history()) {
        writeInterval(sum.interval(), history.addObject().put("partial", sum.isPartial()));
      }
    }
    return root;
  }

  private static void writeSlot(Slot slot, ObjectNode object) {
    object
        .put("name", slot.name())
        .put("active", slot.isActive())
        .put("confirmed_version", slot.confirmedVersion())
        .put("lag_versions", slot.lagVersions())
        .put("lag_seconds", slot.lagSeconds())
        .put("invalidation", slot.invalidation());
  }

  private static void writeHome(ClusterStatus status, ObjectNode root) {
    if (status.lease().epoch() == 0) {
      root.putNull("home");
      return;
    }
    ArrayNode tables =
        root.putObject("home")
            .put("replica", status.lease().homeId())
            .put("epoch", status.lease().epoch())
            .putArray("leased_tables");
    for (ClusterStatus.LeasedTable table : status.listLeasedTables()) {
      tables
          .addObject()
          .put("table", table.name())
          .put("brief", table.isBrief())
          .put("statement", table.cause());
    }
  }

  private static void writeNode(ClusterStatus.Node node, ObjectNode json) {
    NodeConfig config = node.config();
    json.put("id", config.id())
        .put("role", NodeIds.formatRole(config.role()))
        .put("state", node.state().toString())
        .put("detail", node.status().detail())
        .put("pid", node.pid())
        .put("release", node.report() == null ? null : node.report().release())
        .put("data_directory", config.dataDirectory().toString())
        .put("host", config.host());
    NodePorts.list(config).forEach(json::put);
    if (config.role() == Role.CERTIFIER) {
      json.put("leader", node.status().isLeader()).put("low_disk", node.findStorage().isDiskLow());
    }
    if (config.role() != Role.DISPATCHER) {
      json.put("applied_version", node.status().appliedVersion());
    }
    if (config.role() == Role.REPLICA) {
      json.put("engine_pid", node.status().enginePid());
    }
    Traffic traffic = node.findTraffic();
    if (traffic != null) {
      writeInterval(traffic.intervals().get(0), json.putObject("traffic"));
    }
  }

  private static void writeInterval(Traffic.Interval interval, ObjectNode json) {
    Traffic.Rates rates = interval.rates();
    json.put("commits_per_second", roundRate(rates.commits()))
        .put("updates_per_second", roundRate(rates.updates()))
        .put("errors_per_second", roundRate(rates.sumErrors()))
        .put("p99_ms", interval.findP99Ms())
        .put("start_delay_ms", interval.findMeanStartDelayMs())
        .putObject("errors_per_second_by_sqlstate")
        .put("40001", roundRate(rates.aborted()))
        .put("57P03", roundRate(rates.refused()))
        .put("08007", roundRate(rates.unknown()))
        .put("other", roundRate(rates.failed()));
  }
}
