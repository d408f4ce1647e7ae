package io.lazyrep.check.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A graph with labeled edges, and a search for its cycles that uses no recursion. */
final class DirectedGraph {
  private static final int MAX_SHORTENING_SEARCHES = 8;

  private final List<List<Edge>> successors;

  /** An edge without a {@code dependency} is auxiliary and adds nothing to a cycle's length. */
  record Edge(int from, int to, @Nullable Dependency dependency) {}

  DirectedGraph(int nodeCount) {
    successors = Stream.<List<Edge>>generate(() -> new ArrayList<>(2)).limit(nodeCount).toList();
  }

  void addEdge(int from, int to, @Nullable Dependency dependency) {
    successors.get(from).add(new Edge(from, to, dependency));
  }

  /** Returns one short cycle, as its labeled edges, of each strongly connected component. */
  List<List<Edge>> findCycles() {
    int[] components = findComponents();
    var cycles = new TreeMap<Integer, List<Edge>>();
    for (int node = 0; node < components.length; node++) {
      int component = components[node];
      if (!cycles.containsKey(component)
          && successors.get(node).stream().anyMatch(edge -> components[edge.to()] == component)) {
        cycles.put(component, shortenCycle(findShortestCycle(node, components), components));
      }
    }
    return List.copyOf(cycles.values());
  }

  /** The first cycle may detour through a bystander. Its anti-dependencies are nearer the cause. */
  private List<Edge> shortenCycle(List<Edge> cycle, int[] components) {
    return cycle.stream()
        .filter(edge -> edge.dependency() == Dependency.RW)
        .limit(MAX_SHORTENING_SEARCHES)
        .map(edge -> findShortestCycle(edge.from(), components))
        .min(Comparator.comparingInt(List::size))
        .orElse(cycle);
  }

  /** Tarjan's algorithm. Returns the root of each node's component. */
  private int[] findComponents() {
    int nodeCount = successors.size();
    int[] discoveryOrder = new int[nodeCount];
    int[] lowLink = new int[nodeCount];
    int[] nextEdgeIndex = new int[nodeCount];
    int[] components = new int[nodeCount];
    Arrays.fill(components, -1);
    var path = new ArrayDeque<Integer>();
    var unassigned = new ArrayDeque<Integer>();
    int discoveredCount = 0;
    for (int root = 0; root < nodeCount; root++) {
      if (discoveryOrder[root] == 0) {
        path.push(root);
      }
      while (!path.isEmpty()) {
        int node = path.element();
        if (discoveryOrder[node] == 0) {
          discoveryOrder[node] = ++discoveredCount;
          lowLink[node] = discoveredCount;
          unassigned.push(node);
        }
        if (nextEdgeIndex[node] < successors.get(node).size()) {
          int successor = successors.get(node).get(nextEdgeIndex[node]).to();
          if (discoveryOrder[successor] == 0) {
            path.push(successor);
            continue;
          }
          if (components[successor] < 0) {
            lowLink[node] = Math.min(lowLink[node], lowLink[successor]);
          }
          nextEdgeIndex[node]++;
        } else {
          path.pop();
          while (lowLink[node] == discoveryOrder[node] && components[node] < 0) {
            components[unassigned.pop()] = node;
          }
        }
      }
    }
    return components;
  }

  /** A 0-1 breadth-first search from {@code start} back to itself, inside its component. */
  private List<Edge> findShortestCycle(int start, int[] components) {
    var arrivals = new HashMap<Integer, Edge>();
    var frontier = new ArrayDeque<Edge>();
    expandNode(start, components, frontier);
    while (!arrivals.containsKey(start)) {
      Edge edge = frontier.removeFirst();
      if (arrivals.putIfAbsent(edge.to(), edge) == null) {
        expandNode(edge.to(), components, frontier);
      }
    }
    var cycle = new ArrayDeque<Edge>();
    int node = start;
    do {
      Edge edge = Objects.requireNonNull(arrivals.get(node));
      if (edge.dependency() != null) {
        cycle.addFirst(edge);
      }
      node = edge.from();
    } while (node != start);
    return List.copyOf(cycle);
  }

  private void expandNode(int node, int[] components, Deque<Edge> frontier) {
    for (Edge edge : successors.get(node)) {
      if (components[edge.to()] != components[node]) {
        continue;
      }
      if (edge.dependency() == null) {
        frontier.addFirst(edge);
      } else {
        frontier.addLast(edge);
      }
    }
  }
}
