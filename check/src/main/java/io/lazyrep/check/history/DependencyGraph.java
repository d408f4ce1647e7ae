package io.lazyrep.check.history;

import io.lazyrep.bench.report.AnomalyLog;
import io.lazyrep.check.history.DirectedGraph.Edge;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides whether a history has strong snapshot isolation.
 *
 * <p>Each transaction has a snapshot node and a later commit node. A write-write, write-read or
 * real-time dependency orders a commit before a snapshot, and an anti-dependency orders a snapshot
 * before a commit. The history is valid exactly if this graph is acyclic. Write skew, whose
 * anti-dependencies are adjacent, forms no cycle in it.
 */
final class DependencyGraph {
  private static final int MAX_DESCRIBED_EDGES = 6;

  private final List<ListTransaction> history;
  private final DirectedGraph graph;

  /** Transactions are named by their index in {@code history}. */
  DependencyGraph(List<ListTransaction> history) {
    this.history = history;
    this.graph = new DirectedGraph(3 * history.size());
    for (int index = 0; index < history.size(); index++) {
      graph.addEdge(index, getCommitNode(index), null);
    }
  }

  /** The snapshot node of a transaction is its index. */
  private int getCommitNode(int index) {
    return history.size() + index;
  }

  /** This node stands for the moment at which the transaction started. */
  private int getClockNode(int index) {
    return 2 * history.size() + index;
  }

  void addDependency(int first, int second, Dependency dependency) {
    if (first == second) {
      return;
    }
    if (dependency == Dependency.RW) {
      graph.addEdge(first, getCommitNode(second), dependency);
    } else {
      graph.addEdge(getCommitNode(first), second, dependency);
    }
  }

  /** Reports cycles of data dependencies first, since real-time edges would mask their kind. */
  void reportCycles(AnomalyLog anomalies) {
    graph.findCycles().forEach(cycle -> reportCycle(cycle, anomalies));
    addRealtimeEdges();
    graph.findCycles().stream()
        .filter(cycle -> countEdges(cycle, Dependency.REALTIME) > 0)
        .forEach(cycle -> reportCycle(cycle, anomalies));
  }

  /** A chain of clock nodes represents the quadratically many real-time pairs in linear space. */
  private void addRealtimeEdges() {
    var clockNodes = new TreeMap<Long, Integer>();
    for (int index = 0; index < history.size(); index++) {
      int ownNode = getClockNode(index);
      graph.addEdge(
          clockNodes.computeIfAbsent(history.get(index).startNanos(), unused -> ownNode),
          index,
          null);
    }
    List<Integer> chain = List.copyOf(clockNodes.values());
    for (int index = 1; index < chain.size(); index++) {
      graph.addEdge(chain.get(index - 1), chain.get(index), null);
    }
    for (int index = 0; index < history.size(); index++) {
      ListTransaction transaction = history.get(index);
      Map.Entry<Long, Integer> nextStart = clockNodes.higherEntry(transaction.endNanos());
      // A transaction with an unknown outcome may commit at any later time.
      if (nextStart != null && transaction.outcome() != Outcome.UNKNOWN) {
        graph.addEdge(getCommitNode(index), nextStart.getValue(), Dependency.REALTIME);
      }
    }
  }

  private void reportCycle(List<Edge> cycle, AnomalyLog anomalies) {
    String description =
        cycle.stream()
            .limit(MAX_DESCRIBED_EDGES)
            .map(
                edge ->
                    history.get(edge.from() % history.size()) + " -" + edge.dependency() + "-> ")
            .collect(Collectors.joining());
    anomalies.add(
        classifyCycle(cycle),
        description + (cycle.size() > MAX_DESCRIBED_EDGES ? "... -> " : "") + "the first");
  }

  private static String classifyCycle(List<Edge> cycle) {
    long antiDependencyCount = countEdges(cycle, Dependency.RW);
    long readCount = countEdges(cycle, Dependency.WR);
    boolean isRealtime = countEdges(cycle, Dependency.REALTIME) > 0;
    String suffix = isRealtime ? "-realtime" : "";
    if (antiDependencyCount == 0) {
      return (readCount == 0 ? "G0" : "G1c") + suffix;
    }
    if (antiDependencyCount > 1) {
      return cycle.size() == 4 && readCount == 2 ? "long_fork" : "G-nonadjacent" + suffix;
    }
    if (!isRealtime) {
      return "G-single";
    }
    return readCount == 0 ? "stale_read" : "non_monotonic_read";
  }

  private static long countEdges(List<Edge> cycle, Dependency dependency) {
    return cycle.stream().filter(edge -> edge.dependency() == dependency).count();
  }
}
