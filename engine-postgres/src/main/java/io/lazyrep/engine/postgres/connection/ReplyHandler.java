package io.lazyrep.engine.postgres.connection;

import io.netty.buffer.ByteBuf;

/** Receives the replies to the protocol messages that were written with it. */
public interface ReplyHandler {
  /** Discards all replies. */
  ReplyHandler IGNORE = (type, message) -> {};

  /**
   * Receives a reply other than ErrorResponse, NoticeResponse and ParameterStatus.
   *
   * @param message the whole message with its header; valid only during the call
   */
  void onMessage(byte type, ByteBuf message);

  /** The request failed, or for a Sync, its segment. A Sync or a Query still gets ReadyForQuery. */
  default void onError(PostgresException error) {}

  /** The request gets no further reply, after an earlier error or the loss of the connection. */
  default void onSkipped(PostgresException cause) {}
}
