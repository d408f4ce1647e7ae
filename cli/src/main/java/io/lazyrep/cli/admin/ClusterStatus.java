package io.lazyrep.cli.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lazyrep.cli.config.NodeIds;
import io.lazyrep.cli.config.NodePorts;
import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of every node at about one instant.
 *
 * @param committedVersion null without a certifier quorum
 */
public record ClusterStatus(@Nullable Long committedVersion, List<Node> nodes) {
  /** Whether a node serves. */
  public enum State {
    UP,
    RECOVERING,
    UNREACHABLE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One node.
   *
   * @param pid null if the node is not known to run
   * @param traffic the totals of a reachable dispatcher
   */
  public record Node(
      NodeConfig config,
      State state,
      @Nullable Long pid,
      NodeStatus status,
      NodeReport.@Nullable Traffic traffic) {
    static Node fromReport(NodeConfig config, NodeReport report) {
      State state = report.status().isUp() ? State.UP : State.RECOVERING;
      return new Node(config, state, report.pid(), report.status(), report.traffic());
    }

    public static Node createUnreachable(
        NodeConfig config, String detail, @Nullable Long pid, @Nullable Long enginePid) {
      NodeStatus status = new NodeStatus(false, detail, false, null, enginePid);
      return new Node(config, State.UNREACHABLE, pid, status, null);
    }
  }

  /**
   * Asks all nodes at once.
   *
   * @param isExpected whether a node may answer; the others' replies are not waited for
   */
  public static ClusterStatus collect(
      ClusterClient client, Duration timeout, Predicate<NodeConfig> isExpected) {
    ClusterConfig cluster = client.getCluster();
    List<CompletableFuture<?>> expected = new ArrayList<>();
    Map<NodeConfig, CompletableFuture<NodeReport>> reports = new LinkedHashMap<>();
    for (NodeConfig node : cluster.nodes()) {
      CompletableFuture<NodeReport> report = client.requestReport(node.id());
      reports.put(node, report);
      if (isExpected.test(node)) {
        expected.add(report);
      }
    }
    CompletableFuture<Long> committedVersion = client.requestCommittedVersion();
    List<NodeConfig> certifiers = cluster.getNodes(Role.CERTIFIER);
    if (certifiers.stream().filter(isExpected).count() > certifiers.size() / 2) {
      expected.add(committedVersion);
    }
    Polling.waitForAll(timeout, expected);
    List<Node> nodes = new ArrayList<>();
    reports.forEach(
        (node, report) ->
            nodes.add(
                Polling.takeResult(report)
                    .map(value -> Node.fromReport(node, value))
                    .orElseGet(() -> Node.createUnreachable(node, "no reply", null, null))));
    return new ClusterStatus(Polling.takeResult(committedVersion).orElse(null), nodes);
  }

  public Node getNode(String nodeId) {
    return nodes.stream().filter(node -> node.config().id().equals(nodeId)).findAny().orElseThrow();
  }

  /** The format of {@code status --json}. */
  public ObjectNode toJson() {
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    root.put("committed_version", committedVersion);
    ArrayNode array = root.putArray("nodes");
    nodes.forEach(node -> writeNode(node, array.addObject()));
    return root;
  }

  private static void writeNode(Node node, ObjectNode json) {
    NodeConfig config = node.config();
    json.put("id", config.id())
        .put("role", NodeIds.formatRole(config.role()))
        .put("state", node.state().toString())
        .put("detail", node.status().detail())
        .put("pid", node.pid())
        .put("data_directory", config.dataDirectory().toString())
        .put("host", config.host());
    NodePorts.list(config).forEach(json::put);
    if (config.role() == Role.CERTIFIER) {
      json.put("leader", node.status().isLeader());
    }
    if (config.role() != Role.DISPATCHER) {
      json.put("applied_version", node.status().appliedVersion());
    }
    if (config.role() == Role.REPLICA) {
      json.put("engine_pid", node.status().enginePid());
    }
    NodeReport.Traffic traffic = node.traffic();
    if (traffic != null) {
      json.put("transaction_count", traffic.transactionCount())
          .put("start_count", traffic.startCount())
          .put("start_delay_seconds", traffic.startDelaySeconds());
      traffic.conflictsByTable().forEach(json.putObject("conflicts_by_table")::put);
    }
  }
}
