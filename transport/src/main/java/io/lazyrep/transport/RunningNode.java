package io.lazyrep.transport;

import io.lazyrep.core.admin.NodeStatus;

/** A started certifier, replica or dispatcher. */
public interface RunningNode extends AutoCloseable {
  /** May be called from any thread, and does not block. */
  NodeStatus getStatus();

  /** Stops the node and its engine, and blocks until its files are closed. */
  @Override
  void close();
}
