package io.lazyrep.core.activity;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The other direction of {@link DispatcherMessage}. */
public sealed interface ReplicaMessage {
  record Pong() implements ReplicaMessage {}

  /** {@code callerId} is the process id of the session whose query asks. */
  record ListSessions(long requestId, int callerId) implements ReplicaMessage {}

  record FindSession(long requestId, int processId) implements ReplicaMessage {}

  /** Cancels the statement of a session of {@code user}, or terminates the session. */
  record Signal(long requestId, int processId, String user, boolean terminates)
      implements ReplicaMessage {}

  record Backends(long requestId, List<BackendActivity> backends) implements ReplicaMessage {}

  /** Passes a ForwardCancel on. The reply is Found. */
  record Cancel(long requestId, int processId, int secret) implements ReplicaMessage {}

  /**
   * The session has the request of a ForwardCancel, or no responding dispatcher has the session.
   */
  record CancelForwarded(long requestId) implements ReplicaMessage {}

  record ListStatements(long requestId) implements ReplicaMessage {}

  /** A null {@code user} and a {@code queryId} of 0 match all statements. The reply is Found. */
  record ResetStatements(
      long requestId, @Nullable String user, long queryId, boolean resetsOnlyExtremes)
      implements ReplicaMessage {}
}
