package io.lazyrep.core.runtime;

import java.util.function.Supplier;

/** An event loop with its connections to other nodes. All handlers run on this loop. */
public interface Reactor extends Scheduler {
  /**
   * Keeps one connection to {@code nodeId} open until cancelled, and reconnects after each failure.
   * A paused or partitioned peer leaves the connection open and silent, so callers need their own
   * timeouts. Closing a silent link forces a reconnection. A node that the configuration lacks is
   * unreachable, because its id can come from a file or from a peer with another configuration.
   */
  <Q, R> Cancellable connect(Protocol<Q, R> protocol, String nodeId, LinkHandler<R, Q> handler);

  /**
   * Accepts {@code protocol} on this node's port, and gets a handler for each connection. Several
   * reactors that serve one protocol get its connections in turn.
   */
  <Q, R> void serve(Protocol<Q, R> protocol, Supplier<LinkHandler<Q, R>> handlerFactory);
}
