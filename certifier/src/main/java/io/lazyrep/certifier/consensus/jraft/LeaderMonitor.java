package io.lazyrep.certifier.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import io.lazyrep.core.runtime.Reactor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the leader, and starts an election as soon as it has timed out or closed its connection.
 * JRaft checks only once per election timeout, so by itself it takes up to twice that long.
 * Followers take turns in the order of their ids, which avoids split votes. A false alarm costs
 * only a pre-vote, which the nodes that still hear the leader deny.
 */
final class LeaderMonitor {
  /** Longer than the heartbeat interval, by which the followers' last contacts may differ. */
  private static final double TURN_TO_TIMEOUT_RATIO = 0.16;

  private final RaftContext context;
  private final NodeImpl node;
  private final Reactor reactor;
  private final long timeoutNanos;
  private volatile long lastContactNanos;
  private volatile long leaderCommitIndex = -1;
  private volatile @Nullable String leaderId;
  private String lastLeaderId = "";
  private long lastCheckNanos;

  LeaderMonitor(RaftContext context, NodeImpl node) {
    this.context = context;
    this.node = node;
    this.reactor = context.network().getControlReactor();
    this.timeoutNanos = TimeUnit.MILLISECONDS.toNanos(context.electionTimeoutMillis());
    this.lastCheckNanos = reactor.getNanoTime() - timeoutNanos;
    expireLeader();
  }

  @Nullable String getLeaderId() {
    return leaderId;
  }

  /** Returns the commit index that a leader last sent, or -1. */
  long getLeaderCommitIndex() {
    return leaderCommitIndex;
  }

  /** May be called from any thread. */
  void onLeaderContact(long commitIndex) {
    lastContactNanos = reactor.getNanoTime();
    leaderCommitIndex = commitIndex;
  }

  /** Called on the control reactor. */
  void onDisconnect(String peerId) {
    if (peerId.equals(leaderId)) {
      expireLeader();
    }
  }

  /** Called on the control reactor, several times per turn. */
  void checkLeader() {
    PeerId leader = node.getLeaderId();
    leaderId = leader == null ? null : PeerIds.toNodeId(leader);
    if (leader != null) {
      lastLeaderId = PeerIds.toNodeId(leader);
    }
    long turnNanos = (long) (timeoutNanos * TURN_TO_TIMEOUT_RATIO);
    long rank =
        context.getNodeIds().stream()
            .filter(id -> id.compareTo(context.nodeId()) < 0 && !id.equals(lastLeaderId))
            .count();
    long nowNanos = reactor.getNanoTime();
    if (nowNanos - lastContactNanos > timeoutNanos + rank * turnNanos
        && nowNanos - lastCheckNanos > context.getNodeIds().size() * turnNanos) {
      lastCheckNanos = nowNanos;
      NodeInternals.checkElectionTimeout(node);
    }
  }

  private void expireLeader() {
    lastContactNanos = reactor.getNanoTime() - timeoutNanos;
    NodeInternals.expireLeader(node);
  }
}
