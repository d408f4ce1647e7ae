package io.lazyrep.core.changestream;

import io.lazyrep.core.runtime.Protocol;
import java.util.List;

/**
 * Messages from a dispatcher to the replica that decodes the log for one consumer. A connection has
 * one {@link ExportSnapshot} or {@link Start}, whose resources last until it is closed.
 */
public sealed interface ChangeStreamRequest {
  Protocol<ChangeStreamRequest, ChangeStreamResponse> PROTOCOL =
      new Protocol<>("change-stream", ChangeStreamRequest.class, ChangeStreamResponse.class);

  /** The replica stops sending while this many bytes are unacknowledged. */
  int WINDOW_BYTES = 1 << 20;

  /** A replica serves this many connections, each of which takes one to its server. */
  int MAX_CONNECTIONS = 8;

  /**
   * Precedes a {@link Start}, and lets the replica split the message of a large row. Release 0.2.0
   * neither sends nor interprets it.
   */
  ChangeStreamRequest ACCEPT_FRAGMENTS = new Acknowledge(0);

  /** Asks for a snapshot of {@code minVersion} or a later version. */
  record ExportSnapshot(long minVersion) implements ChangeStreamRequest {}

  /**
   * Asks for the changes after {@code position}.
   *
   * @param committedVersion the publications must exist at this version or a later one
   * @param lastSkippedVersion the stream fails if an operator has skipped a later version
   */
  record Start(
      StreamPosition position,
      List<String> publications,
      boolean isBinary,
      long committedVersion,
      long lastSkippedVersion)
      implements ChangeStreamRequest {}

  /** The dispatcher has passed on {@code byteCount} more bytes. */
  record Acknowledge(int byteCount) implements ChangeStreamRequest {}
}
