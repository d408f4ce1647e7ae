package io.lazyrep.core.certification.message;

import io.lazyrep.core.runtime.Protocol;

/** Messages from a subscriber to a certifier. A connection has at most one subscription. */
public sealed interface StreamRequest {
  Protocol<StreamRequest, StreamResponse> PROTOCOL =
      new Protocol<>("writeset-stream", StreamRequest.class, StreamResponse.class);

  /** A source stops sending while this many payload bytes are unacknowledged. */
  int WINDOW_BYTES = 2 << 20;

  /** Replaces the subscription of this connection. */
  record Subscribe(long subscriptionId, LogCursor cursor, boolean notificationsOnly)
      implements StreamRequest {}

  /**
   * While deferred, a subscription gets its records at each progress interval, in fewer messages.
   */
  record Defer(boolean isDeferred) implements StreamRequest {}

  /** Lengthens the progress interval of this connection, with or without a subscription. */
  record Throttle(boolean isThrottled) implements StreamRequest {}

  record Unsubscribe() implements StreamRequest {}

  /** The subscriber has consumed {@code byteCount} more payload bytes. */
  record Acknowledge(int byteCount) implements StreamRequest {}
}
