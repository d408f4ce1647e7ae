package io.lazyrep.certifier.consensus.jraft;

import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.util.Utils;
import java.lang.reflect.Method;

/** The three private methods of JRaft 1.4.1's node that have no public equivalent. */
final class NodeInternals {
  private static final Method GET_BALLOT_BOX = findMethod("getBallotBox");
  private static final Method HANDLE_ELECTION_TIMEOUT = findMethod("handleElectionTimeout");
  private static final Method UPDATE_LAST_LEADER_TIMESTAMP =
      findMethod("updateLastLeaderTimestamp", long.class);

  private NodeInternals() {}

  /**
   * Returns the commit index as followers may know it. {@link NodeImpl#getLastCommittedIndex} is
   * updated later, by the state machine thread, and would allow stale reads.
   */
  static long getCommitIndex(NodeImpl node) {
    return ((BallotBox) invokeMethod(GET_BALLOT_BOX, node)).getLastCommittedIndex();
  }

  /** Starts a pre-vote if {@code node} is a follower and its leader has timed out. */
  static void checkElectionTimeout(NodeImpl node) {
    invokeMethod(HANDLE_ELECTION_TIMEOUT, node);
  }

  /** Makes {@code node} act as if its leader had timed out, until the next heartbeat. */
  static void expireLeader(NodeImpl node) {
    long timeoutMillis = node.getOptions().getElectionTimeoutMs();
    invokeMethod(UPDATE_LAST_LEADER_TIMESTAMP, node, Utils.monotonicMs() - timeoutMillis);
  }

  private static Method findMethod(String name, Class<?>... parameterTypes) {
    try {
      Method method = NodeImpl.class.getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException exception) {
      throw new LinkageError("expected JRaft 1.4.1, which has NodeImpl." + name, exception);
    }
  }

  private static Object invokeMethod(Method method, NodeImpl node, Object... arguments) {
    try {
      return method.invoke(node, arguments);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("NodeImpl." + method.getName() + " failed", exception);
    }
  }
}
