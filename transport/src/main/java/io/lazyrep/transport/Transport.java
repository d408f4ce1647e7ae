package io.lazyrep.transport;

/** The connections of one process to the nodes of its cluster. */
public interface Transport extends AutoCloseable {
  /** Starts an event loop thread. */
  NettyReactor createReactor(String threadName);

  /** Closes all connections and stops all reactors. */
  @Override
  void close();
}
