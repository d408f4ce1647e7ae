package io.lazyrep.core.runtime;

/**
 * Receives the events of a connection, on one event loop.
 *
 * @param <I> inbound messages
 * @param <O> outbound messages
 */
@FunctionalInterface
public interface LinkHandler<I, O> {
  /** Both sides are authenticated. */
  default void onOpen(Link<O> link) {}

  void onMessage(Link<O> link, I message);

  /** {@link Link#isWritable} became true. */
  default void onWritable(Link<O> link) {}

  /** Follows each {@link #onOpen} once. Messages in flight may be lost. */
  default void onClose(Link<O> link) {}
}
