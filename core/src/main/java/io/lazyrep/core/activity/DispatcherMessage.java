package io.lazyrep.core.activity;

import io.lazyrep.core.runtime.Protocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages about sessions, from one event loop of a dispatcher to a replica. The replica that runs
 * a query of {@code pg_stat_activity} asks every loop, over links that carry no transactions.
 */
public sealed interface DispatcherMessage {
  Protocol<DispatcherMessage, ReplicaMessage> PROTOCOL =
      new Protocol<>("activity", DispatcherMessage.class, ReplicaMessage.class);

  /** Sent on connection and periodically. The reply is Pong. */
  record Ping(int loopCount) implements DispatcherMessage {}

  /** The reply to ListSessions. */
  record Sessions(long requestId, List<SessionActivity> sessions) implements DispatcherMessage {}

  /** The reply to FindSession and Signal. {@code user} is null if the loop has no such session. */
  record Found(long requestId, @Nullable String user) implements DispatcherMessage {}

  /** The reply is Backends. */
  record ListBackends(long requestId) implements DispatcherMessage {}

  /** A client's CancelRequest for a session of another dispatcher. The reply is CancelForwarded. */
  record ForwardCancel(long requestId, int processId, int secret) implements DispatcherMessage {}

  /** The reply to ListStatements. {@code resetMicros} is the time of the last complete reset. */
  record Statements(
      long requestId, List<StatementStatistics> statements, long evictionCount, long resetMicros)
      implements DispatcherMessage {}
}
