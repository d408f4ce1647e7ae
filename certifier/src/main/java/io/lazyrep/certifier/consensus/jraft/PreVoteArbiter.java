package io.lazyrep.certifier.consensus.jraft;

import io.lazyrep.certifier.consensus.restart.EntryId;
import java.util.HashMap;
import java.util.Map;

/**
 * Selects one of two nodes whose pre-vote requests cross. If each granted the other's, both would
 * become candidates, and the split vote would cost an election timeout. The longer log wins, and
 * then the lower node id. Confined to the control reactor.
 */
final class PreVoteArbiter {
  private final String nodeId;
  private final Map<String, Integer> pendingCounts = new HashMap<>();
  private EntryId requestedLastId = EntryId.ZERO;
  private boolean isSuccessor;

  PreVoteArbiter(String nodeId) {
    this.nodeId = nodeId;
  }

  /** Whether the leader has asked for the pre-vote that this node is sending. */
  boolean isSuccessor() {
    return isSuccessor;
  }

  void setSuccessor(boolean isSuccessor) {
    this.isSuccessor = isSuccessor;
  }

  /** {@code lastId} is the end of this node's log, as the request states it. */
  void onRequestSent(String peerId, EntryId lastId) {
    pendingCounts.merge(peerId, 1, Integer::sum);
    requestedLastId = lastId;
  }

  /** Must follow every request once, whether it was answered or failed. */
  void onRequestEnded(String peerId) {
    pendingCounts.merge(peerId, -1, Integer::sum);
  }

  /** Whether the pre-vote request of {@code peerId} may be granted. */
  boolean allowsPreVote(String peerId, EntryId peerLastId) {
    int logOrder = peerLastId.compareTo(requestedLastId);
    return pendingCounts.getOrDefault(peerId, 0) == 0
        || logOrder > 0
        || (logOrder == 0 && peerId.compareTo(nodeId) < 0);
  }
}
