package io.lazyrep.certifier.consensus.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.util.Utils;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.commons.lang3.reflect.FieldUtils;

/** The three private methods of JRaft 1.4.1's node that have no public equivalent. */
final class NodeInternals {
  private static final Method GET_BALLOT_BOX = findMethod("getBallotBox");
  private static final Method HANDLE_ELECTION_TIMEOUT = findMethod("handleElectionTimeout");
  private static final Method UPDATE_LAST_LEADER_TIMESTAMP =
      findMethod("updateLastLeaderTimestamp", long.class);
  private static final Method EXECUTE_APPLYING_TASKS =
      findMethod("executeApplyingTasks", List.class);
  private static final Constructor<?> TASK_CONSTRUCTOR = findTaskConstructor();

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

  /** Does the work of {@link NodeImpl#apply} on the calling thread. */
  static void appendEntry(NodeImpl node, long term, byte[] data, Closure done) {
    LogEntry entry = new LogEntry();
    entry.setData(ByteBuffer.wrap(data));
    try {
      Object task = TASK_CONSTRUCTOR.newInstance();
      FieldUtils.writeDeclaredField(task, "entry", entry, true);
      FieldUtils.writeDeclaredField(task, "done", done, true);
      FieldUtils.writeDeclaredField(task, "expectedTerm", term, true);
      invokeMethod(EXECUTE_APPLYING_TASKS, node, List.of(task));
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot create JRaft's task", exception);
    }
  }

  private static Constructor<?> findTaskConstructor() {
    try {
      Constructor<?> constructor =
          Class.forName(NodeImpl.class.getName() + "$LogEntryAndClosure").getDeclaredConstructor();
      constructor.setAccessible(true);
      return constructor;
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("expected JRaft 1.4.1, which has LogEntryAndClosure", exception);
    }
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
