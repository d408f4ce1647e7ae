package io.lazyrep.replica.execution;

import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of a dispatcher's link. On a busy link, a periodic heartbeat waits for the next
 * response and shares its packet, but only until the link would be silent for a whole interval.
 */
final class ResponseSender {
  private static final long INTERVAL_NANOS = ReplicaResponse.HEARTBEAT_INTERVAL.toNanos();

  /** A shorter wait would seldom meet a response. */
  private static final long MIN_WAIT_NANOS = 1_000_000;

  private final Link<ReplicaResponse> link;
  private final Scheduler scheduler;
  private final Supplier<ReplicaResponse.@Nullable Heartbeat> heartbeatSource;
  private long lastResponseNanos;

  /** Present while a heartbeat waits for a response. */
  private @Nullable Cancellable deadline;

  /** {@code heartbeatSource} returns null while the replica must be silent. */
  ResponseSender(
      Link<ReplicaResponse> link,
      Scheduler scheduler,
      Supplier<ReplicaResponse.@Nullable Heartbeat> heartbeatSource) {
    this.link = link;
    this.scheduler = scheduler;
    this.heartbeatSource = heartbeatSource;
    lastResponseNanos = scheduler.getNanoTime() - INTERVAL_NANOS;
  }

  void send(ReplicaResponse response) {
    link.send(response);
    lastResponseNanos = scheduler.getNanoTime();
    if (deadline != null) {
      sendHeartbeat(heartbeatSource.get());
    }
  }

  /** Sends {@code heartbeat} at once, in place of one that waits. */
  void sendHeartbeat(ReplicaResponse.@Nullable Heartbeat heartbeat) {
    if (deadline != null) {
      deadline.cancel();
      deadline = null;
    }
    if (heartbeat != null && link.isWritable()) {
      link.send(heartbeat);
    }
  }

  /** Sends {@code heartbeat} at once on an idle link, and otherwise a newer one later. */
  void sendPeriodicHeartbeat(ReplicaResponse.Heartbeat heartbeat) {
    long waitNanos = lastResponseNanos + INTERVAL_NANOS - scheduler.getNanoTime();
    if (deadline != null || waitNanos < MIN_WAIT_NANOS) {
      sendHeartbeat(heartbeat);
      return;
    }
    deadline =
        scheduler.schedule(Duration.ofNanos(waitNanos), () -> sendHeartbeat(heartbeatSource.get()));
  }
}
