package io.lazyrep.certifier.consensus;

import io.lazyrep.certifier.consensus.jraft.DeliveryQueue;
import io.lazyrep.certifier.consensus.jraft.RaftContext;
import io.lazyrep.certifier.consensus.jraft.RaftNode;
import io.lazyrep.certifier.consensus.jraft.RaftWorkers;
import io.lazyrep.certifier.consensus.rpc.PeerNetwork;
import io.lazyrep.certifier.consensus.rpc.PeerRequest;
import io.lazyrep.certifier.consensus.storage.FileOpener;
import io.lazyrep.certifier.consensus.storage.NodeStorage;
import io.lazyrep.certifier.consensus.storage.StorageConfig;
import io.lazyrep.core.certification.message.Terms;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.transport.NodeContext;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link Consensus} on SOFAJRaft. If the disk fails, is full or is corrupt, the node falls silent
 * and reopens its storage every second, as a restarted process would.
 */
public final class RaftConsensus implements Consensus {
  private static final Logger LOG = LoggerFactory.getLogger(RaftConsensus.class);
  private static final int SEGMENT_BYTES = 8 << 20;
  private static final Duration REOPEN_DELAY = Duration.ofSeconds(1);
  private static final Duration HANDOVER_REPLY_TIMEOUT = Duration.ofMinutes(1);

  private final String nodeId;
  private final int electionTimeoutMillis;
  private final Duration scrubInterval;
  private final StorageConfig storageConfig;
  private final Reactor reactor;
  private final PeerNetwork network;
  private final RaftWorkers workers;
  private final DeliveryQueue deliveries;
  private final CompletableFuture<Void> closeRequest = new CompletableFuture<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile @Nullable RaftNode node;
  private volatile String storageDetail = "verifying the log";

  /**
   * Makes {@code node} a member of a new cluster, which elects its first leader once all certifiers
   * have started. A node that replaces another one is not formatted: it starts with an empty disk.
   *
   * @throws IllegalStateException if the node is already formatted
   */
  public static void format(ClusterConfig cluster, NodeConfig node) {
    try {
      NodeStorage.format(createStorageConfig(cluster, node, FileOpener.DEFAULT), 0);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Lets a cluster that lost more disks than it tolerates continue with the longest remaining log.
   * Its next leader needs a node that has the term of {@code node}, and so leads in a new history.
   *
   * @return whether {@code node} holds no entry
   * @throws IllegalStateException unless the node is known to have lost data
   */
  public static boolean acceptDataLoss(ClusterConfig cluster, NodeConfig node) throws IOException {
    return acceptDataLoss(cluster, node, Instant.now());
  }

  static boolean acceptDataLoss(ClusterConfig cluster, NodeConfig node, Instant currentTime)
      throws IOException {
    // Only a lower bound. RestartRule makes the id unique.
    long historyId = Math.max(1, currentTime.getEpochSecond());
    return NodeStorage.format(
        createStorageConfig(cluster, node, FileOpener.DEFAULT), Terms.getFirstTerm(historyId));
  }

  /** Returns at once. {@code stateMachine} is called in later tasks of {@code reactor}. */
  public static Consensus start(NodeContext context, Reactor reactor, StateMachine stateMachine) {
    return start(context, reactor, stateMachine, FileOpener.DEFAULT);
  }

  /** Returns the file in which {@code node} records what it has acknowledged. */
  public static Path getSharedMemoryFile(ClusterConfig cluster, NodeConfig node) {
    return Path.of(cluster.get(ConsensusSettings.SHARED_MEMORY_DIRECTORY))
        .resolve("lazyrep-" + cluster.clusterId() + "-" + node.id());
  }

  static Consensus start(
      NodeContext context, Reactor reactor, StateMachine stateMachine, FileOpener opener) {
    RaftConsensus consensus = new RaftConsensus(context, reactor, stateMachine, opener);
    Gauge.builder(
            "lazyrep.certifier.raft_term",
            consensus,
            source -> Terms.getElectionCount(source.getConfirmedTerm()))
        .description("Increases with each election; -1 while the node is unconfirmed")
        .register(context.metrics());
    consensus.workers.execute(consensus::runUntilClosed);
    return consensus;
  }

  private RaftConsensus(
      NodeContext context, Reactor reactor, StateMachine stateMachine, FileOpener opener) {
    this.nodeId = context.node().id();
    this.electionTimeoutMillis = context.cluster().get(ConsensusSettings.ELECTION_TIMEOUT_MS);
    this.scrubInterval =
        Duration.ofMillis(context.cluster().get(ConsensusSettings.SCRUB_INTERVAL_MS));
    this.storageConfig = createStorageConfig(context.cluster(), context.node(), opener);
    this.reactor = reactor;
    List<String> peerIds =
        storageConfig.nodeIds().stream().filter(id -> !id.equals(nodeId)).toList();
    this.network = new PeerNetwork(context.transport(), peerIds, 3L * electionTimeoutMillis);
    this.workers = RaftWorkers.create(network.getDataReactor());
    this.deliveries = new DeliveryQueue(reactor, stateMachine);
  }

  @Override
  public void propose(byte[] data) {
    RaftNode current = node;
    if (current != null && deliveries.getLeaderTerm() != NO_TERM) {
      current.propose(deliveries.getLeaderTerm(), data);
    }
  }

  @Override
  public void awaitCommitIndex(LongConsumer onApplied) {
    RaftNode current = node;
    long commitIndex = current == null ? -1 : current.getCommitIndex(deliveries.getLeaderTerm());
    if (commitIndex < 0) {
      onApplied.accept(NO_TERM);
    } else {
      deliveries.awaitIndex(commitIndex, onApplied);
    }
  }

  @Override
  public long getConfirmedTerm() {
    RaftNode current = node;
    return current == null ? NO_TERM : current.getConfirmedTerm();
  }

  @Override
  public void requestSnapshot(Consumer<Boolean> onCompletion) {
    RaftNode current = node;
    Consumer<Boolean> onReactor = isSaved -> reactor.execute(() -> onCompletion.accept(isSaved));
    if (current == null) {
      onReactor.accept(false);
    } else {
      workers.execute(() -> current.saveSnapshot(onReactor));
    }
  }

  @Override
  public void setDeliveryPaused(boolean isPaused) {
    deliveries.setPaused(isPaused);
  }

  @Override
  public void transferLeadership(String successorId) {
    if (deliveries.getLeaderTerm() != NO_TERM) {
      // On the data connection, it follows the last entries.
      network.sendDataRequest(
          successorId,
          new PeerRequest.HandoverRequest(deliveries.getLeaderTerm()),
          HANDOVER_REPLY_TIMEOUT.toMillis(),
          response -> {});
    }
  }

  @Override
  public @Nullable String getLeaderId() {
    RaftNode current = node;
    return current == null ? null : current.getLeaderId();
  }

  @Override
  public @Nullable String getRecoveryDetail() {
    RaftNode current = node;
    return current == null ? storageDetail : current.getRecoveryDetail();
  }

  @Override
  public boolean hasCaughtUp() {
    RaftNode current = node;
    return current != null && current.hasCaughtUp();
  }

  @Override
  public void reportFailure(Throwable cause) {
    RaftNode current = node;
    if (current != null) {
      current.reportFailure(cause);
    }
  }

  @Override
  public void close() {
    closeRequest.complete(null);
    deliveries.close();
    termination.join();
    network.close();
  }

  private static StorageConfig createStorageConfig(
      ClusterConfig cluster, NodeConfig node, FileOpener opener) {
    List<String> nodeIds = cluster.getNodes(Role.CERTIFIER).stream().map(NodeConfig::id).toList();
    if (nodeIds.size() % 2 == 0) {
      throw new IllegalArgumentException("expected an odd number of certifiers, got " + nodeIds);
    }
    return new StorageConfig(
        node.dataDirectory(),
        getSharedMemoryFile(cluster, node),
        !cluster.get(ConsensusSettings.SHARED_MEMORY_LIFETIME).isZero(),
        node.id(),
        nodeIds,
        SEGMENT_BYTES,
        opener);
  }

  private void runUntilClosed() {
    try {
      while (!closeRequest.isDone()) {
        runIncarnation();
        closeRequest
            .copy()
            .completeOnTimeout(null, REOPEN_DELAY.toMillis(), TimeUnit.MILLISECONDS)
            .join();
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    } finally {
      termination.complete(null);
    }
  }

  private void runIncarnation() throws InterruptedException {
    try (NodeStorage storage = NodeStorage.open(storageConfig)) {
      RaftContext context =
          new RaftContext(
              nodeId,
              electionTimeoutMillis,
              scrubInterval,
              storageConfig,
              storage,
              network,
              workers,
              closeRequest.copy());
      RaftNode incarnation = new RaftNode(context, deliveries);
      node = incarnation;
      incarnation.run();
    } catch (IOException | RuntimeException exception) {
      Throwable cause = Futures.unwrap(exception);
      String detail = "the log is unusable: " + cause;
      if (!detail.equals(storageDetail)) {
        LOG.error("The log is unusable. Reopening it every {} ms.", REOPEN_DELAY.toMillis(), cause);
      }
      storageDetail = detail;
    } finally {
      node = null;
    }
  }
}
