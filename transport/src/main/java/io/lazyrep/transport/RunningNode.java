package io.lazyrep.transport;

import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.lease.HomeStatus;
import java.time.Duration;
import java.util.List;

/** A started certifier, replica or dispatcher. */
public interface RunningNode extends AutoCloseable {
  /** May be called from any thread, and does not block. */
  NodeStatus getStatus();

  /** May be called from any thread, and does not block. */
  default HomeStatus getHomeStatus() {
    return HomeStatus.NONE;
  }

  /** A certifier's replication slots. May be called from any thread, and does not block. */
  default List<Slot> listSlots() {
    return List.of();
  }

  /** Follows a change of the replicas or dispatchers. Called outside the event loops. */
  default void updateCluster(ClusterConfig cluster) {}

  /** Takes no new work, and blocks until its work is done or {@code timeout} has passed. */
  default void drain(Duration timeout) {}

  /** Stops the node and its engine, and blocks until its files are closed. */
  @Override
  void close();
}
