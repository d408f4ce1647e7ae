package io.lazyrep.certifier.consensus.jraft;

import com.alipay.sofa.jraft.entity.PeerId;

/** JRaft sees node ids in place of host names, so a node keeps its identity at a new address. */
final class PeerIds {
  private PeerIds() {}

  /** An empty {@code nodeId} gives the empty peer. */
  static PeerId toPeerId(String nodeId) {
    return nodeId.isEmpty() ? PeerId.emptyPeer() : new PeerId(nodeId, 1);
  }

  /** The empty peer gives an empty id. */
  static String toNodeId(PeerId peerId) {
    return peerId.isEmpty() ? "" : peerId.getIp();
  }
}
