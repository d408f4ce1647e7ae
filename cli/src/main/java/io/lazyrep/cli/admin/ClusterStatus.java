package io.lazyrep.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.lease.Lease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of every node at about one instant.
 *
 * @param committedVersion null without a certifier quorum
 * @param lease as logged; {@link Lease#NONE} without a quorum, and before the first home
 */
public record ClusterStatus(@Nullable Long committedVersion, Lease lease, List<Node> nodes) {
  /**
   * One table of the lease.
   *
   * @param cause as in {@code HomeStatus}; empty if the home has reported none
   */
  public record LeasedTable(String name, boolean isBrief, String cause) {}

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
   * @param report null if it is unreachable
   */
  public record Node(
      NodeConfig config,
      State state,
      @Nullable Long pid,
      NodeStatus status,
      @Nullable NodeReport report) {
    static Node fromReport(NodeConfig config, NodeReport report) {
      State state = report.status().isUp() ? State.UP : State.RECOVERING;
      return new Node(config, state, report.pid(), report.status(), report);
    }

    public @Nullable Traffic findTraffic() {
      return report == null ? null : report.traffic();
    }

    /** Reports no problem for a node that is unreachable. */
    NodeReport.Storage findStorage() {
      return report == null ? new NodeReport.Storage(false, false, false) : report.storage();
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
    CompletableFuture<Barrier> barrier = client.requestBarrier(Function.identity());
    List<NodeConfig> certifiers = cluster.getNodes(Role.CERTIFIER);
    if (certifiers.stream().filter(isExpected).count() > certifiers.size() / 2) {
      expected.add(barrier);
    }
    client.waitForReplies(timeout, expected);
    List<Node> nodes = new ArrayList<>();
    reports.forEach(
        (node, report) ->
            nodes.add(
                Polling.takeResult(report)
                    .map(value -> Node.fromReport(node, value))
                    .orElseGet(() -> Node.createUnreachable(node, "no reply", null, null))));
    Optional<Barrier> logged = Polling.takeResult(barrier);
    return new ClusterStatus(
        logged.map(Barrier::committedVersion).orElse(null),
        logged.map(Barrier::lease).orElse(Lease.NONE),
        nodes);
  }

  /** Whether the log names {@code node} as the home. */
  public boolean isHome(Node node) {
    return node.config().id().equals(lease.homeId());
  }

  public List<LeasedTable> listLeasedTables() {
    Map<String, String> causesByTable =
        nodes.stream()
            .filter(this::isHome)
            .flatMap(node -> Stream.ofNullable(node.report()))
            .map(report -> report.home().causesByTable())
            .findAny()
            .orElse(Map.of());
    return lease.tables().names().stream()
        .map(
            table ->
                new LeasedTable(
                    table,
                    lease.briefTables().names().contains(table),
                    causesByTable.getOrDefault(table, "")))
        .toList();
  }

  /** Returns one sentence for each replica that has invalid indexes. */
  public List<String> describeInvalidIndexes() {
    return nodes.stream()
        .filter(node -> node.status().detail().startsWith(NodeStatus.INVALID_INDEXES_PREFIX))
        .map(
            node ->
                "%s has %s. They need REINDEX."
                    .formatted(node.config().id(), node.status().detail()))
        .toList();
  }

  /** Returns the replication slots that the leader reports. */
  public List<Slot> listSlots() {
    return nodes.stream()
        .filter(node -> node.status().isLeader())
        .flatMap(node -> Stream.ofNullable(node.report()))
        .map(NodeReport::slots)
        .findAny()
        .orElse(List.of());
  }

  public Node getNode(String nodeId) {
    return nodes.stream().filter(node -> node.config().id().equals(nodeId)).findAny().orElseThrow();
  }

  public List<Node> getNodes(Role role) {
    return nodes.stream().filter(node -> node.config().role() == role).toList();
  }

  /** The format of {@code status --json}. */
  public ObjectNode toJson() {
    return StatusJson.format(this, false);
  }
}
