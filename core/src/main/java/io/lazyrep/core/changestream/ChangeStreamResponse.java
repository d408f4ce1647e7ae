package io.lazyrep.core.changestream;

import io.lazyrep.core.SqlError;
import java.time.Duration;

/** The answers to a {@link ChangeStreamRequest}. */
public sealed interface ChangeStreamResponse {
  Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);

  /**
   * A message that {@link Changes} leaves incomplete lacks at least this much, so that the error
   * which ends a connection cannot pass for its end.
   */
  int MIN_REMAINING_BYTES = 64 << 10;

  record Heartbeat() implements ChangeStreamResponse {}

  /** {@code nativeId} names a snapshot of exactly {@code version} on the sender's server. */
  record Snapshot(String nativeId, long version) implements ChangeStreamResponse {}

  /**
   * @param messages CopyData messages for the consumer, which end at {@code position}. After {@link
   *     ChangeStreamRequest#ACCEPT_FRAGMENTS}, the start of the next row can follow, and the next
   *     response then continues its message.
   * @param lastChangeVersion the last version for which this stream has had messages, or 0
   */
  record Changes(byte[] messages, StreamPosition position, long lastChangeVersion)
      implements ChangeStreamResponse {}

  /** This replica cannot continue, but another one may. */
  record Unavailable(String reason) implements ChangeStreamResponse {}

  /** This replica has {@link ChangeStreamRequest#MAX_CONNECTIONS} others. */
  record Full() implements ChangeStreamResponse {}

  /** No replica can continue. */
  record Failed(SqlError error) implements ChangeStreamResponse {}

  /** The stream needs {@code version}, which the cluster no longer has. */
  record Lost(long version) implements ChangeStreamResponse {}
}
