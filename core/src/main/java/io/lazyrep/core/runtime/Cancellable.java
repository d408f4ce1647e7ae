package io.lazyrep.core.runtime;

/** A pending timer, request or connection. */
@FunctionalInterface
public interface Cancellable {
  /** Idempotent. When called on the owning event loop, no callback runs afterwards. */
  void cancel();
}
