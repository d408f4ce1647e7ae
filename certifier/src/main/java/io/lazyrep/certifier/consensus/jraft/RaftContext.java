package io.lazyrep.certifier.consensus.jraft;

import io.lazyrep.certifier.consensus.rpc.PeerNetwork;
import io.lazyrep.certifier.consensus.storage.NodeStorage;
import io.lazyrep.certifier.consensus.storage.StorageConfig;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What the parts of one {@link RaftNode} share.
 *
 * @param workers runs tasks that block
 * @param stopped completes when the node must fall silent: exceptionally after a failure
 */
public record RaftContext(
    String nodeId,
    int electionTimeoutMillis,
    Duration scrubInterval,
    StorageConfig storageConfig,
    NodeStorage storage,
    PeerNetwork network,
    RaftWorkers workers,
    CompletableFuture<Void> stopped) {
  List<String> getNodeIds() {
    return storageConfig.nodeIds();
  }

  void reportFailure(Throwable cause) {
    stopped.completeExceptionally(cause);
  }
}
