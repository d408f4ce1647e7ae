package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.util.List;

/**
 * The part of the active replicas that one of many dispatchers uses. Its requests then share more
 * packets, and its other links can defer their heartbeats. The subsets are overlapping ranges whose
 * starts are evenly spaced. See journal/goodput-on-separate-machines.md.
 *
 * @param dispatcherIndex the position among the {@code dispatcherCount} dispatchers of its zone
 */
public record ReplicaSubset(int dispatcherIndex, int dispatcherCount) {
  static final ReplicaSubset ALL = new ReplicaSubset(0, 1);

  /** Leaves a choice while one replica is slow and another one pauses. */
  private static final int MIN_SIZE = 4;

  /** The overlap through which routing moves load from a slow replica to distant ones. */
  private static final int MIN_DISPATCHERS_PER_REPLICA = 3;

  /** A dispatcher that has much more than its share of the work needs more replicas. */
  private static final int MAX_REQUESTS_PER_REPLICA = 4;

  /** {@code config} must contain {@code dispatcher}. */
  public static ReplicaSubset of(ClusterConfig config, NodeConfig dispatcher) {
    List<NodeConfig> peers =
        config.getNodes(Role.DISPATCHER).stream()
            .filter(node -> node.zone().equals(dispatcher.zone()))
            .toList();
    return new ReplicaSubset(peers.indexOf(dispatcher), peers.size());
  }

  /**
   * Whether it has the active replica at {@code replicaIndex}.
   *
   * @param inFlightCount the requests of the event loop that await a reply from any replica
   */
  boolean containsReplica(int replicaIndex, int activeCount, int inFlightCount) {
    int evenSize =
        (MIN_DISPATCHERS_PER_REPLICA * activeCount + dispatcherCount - 1) / dispatcherCount;
    int size = Math.max(Math.max(MIN_SIZE, evenSize), inFlightCount / MAX_REQUESTS_PER_REPLICA);
    int startIndex = dispatcherIndex * activeCount / dispatcherCount;
    return Math.floorMod(replicaIndex - startIndex, activeCount) < size;
  }
}
