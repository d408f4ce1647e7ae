package io.lazyrep.certifier.consensus.jraft;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import io.lazyrep.certifier.consensus.Consensus;
import io.lazyrep.certifier.consensus.restart.EntryId;
import io.lazyrep.certifier.consensus.restart.RestartRule;
import io.lazyrep.certifier.consensus.rpc.PeerNetwork;
import io.lazyrep.certifier.consensus.rpc.PeerRequest;
import io.lazyrep.certifier.consensus.rpc.PeerResponse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.runtime.StallDetector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One incarnation of a certifier's Raft node. It only takes part in probes until it is confirmed,
 * and then runs JRaft until it is stopped or its storage fails. With a matching record, JRaft loads
 * the snapshot meanwhile, but sends and receives no request.
 */
public final class RaftNode implements PeerNetwork.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);
  private static final Duration LOG_STALL_TIMEOUT = Duration.ofSeconds(5);

  static {
    RaftOptionsFactory.setSystemProperties();
  }

  private record Started(NodeImpl node, LeaderMonitor leaderMonitor, RequestHandler handler) {}

  private final RaftContext context;
  private final DeliveryQueue deliveries;
  private final RestartRule rule;
  private final Prober prober;
  private final StallDetector logStallDetector =
      new StallDetector(LOG_STALL_TIMEOUT, TICK_INTERVAL);

  /** Cleared under the lock, so that a caller that holds it never reaches a stopped JRaft. */
  private volatile @Nullable Started started;

  /** The commit index at the previous tick. The current one moves too fast to be reached. */
  private long catchUpIndex = Long.MAX_VALUE;

  private boolean isCatchUpQueued;
  private volatile boolean isCaughtUp;
  private volatile long lastLeaderTerm;
  private final CompletableFuture<Void> startCompletion = new CompletableFuture<>();

  public RaftNode(RaftContext context, DeliveryQueue deliveries) {
    this.context = context;
    this.deliveries = deliveries;
    this.rule = new RestartRule(context.getNodeIds().size() - 1, new SecureRandom());
    this.prober = new Prober(context, rule);
  }

  /**
   * Blocks until {@link RaftContext#stopped} completes and nothing uses the storage any more.
   *
   * @throws CompletionException with the cause of a failure
   */
  public void run() throws InterruptedException {
    Reactor reactor = context.network().getControlReactor();
    context.network().setHandler(this);
    Cancellable ticker = reactor.scheduleRepeating(TICK_INTERVAL, this::handleTick);
    try {
      CompletableFuture.anyOf(prober.getStartPermission(), context.stopped()).join();
      if (!context.stopped().isDone()) {
        runRaft();
      }
    } finally {
      context.network().setHandler(null);
      CompletableFuture.runAsync(ticker::cancel, reactor).join();
    }
  }

  public synchronized void propose(long term, byte[] data) {
    if (started != null) {
      started.node().apply(new Task(ByteBuffer.wrap(data), this::onProposalDone, term));
    }
  }

  /** Returns the commit index, or -1 unless this incarnation last led in {@code term}. */
  public long getCommitIndex(long term) {
    Started current = started;
    return current == null || term != lastLeaderTerm
        ? -1
        : NodeInternals.getCommitIndex(current.node());
  }

  public long getConfirmedTerm() {
    return context.storage().isConfirmed() && !context.stopped().isDone()
        ? context.storage().getVoter().term()
        : Consensus.NO_TERM;
  }

  public @Nullable String getLeaderId() {
    Started current = started;
    return current == null ? null : current.leaderMonitor().getLeaderId();
  }

  public @Nullable String getRecoveryDetail() {
    if (!context.storage().isConfirmed()) {
      return (started == null ? "" : "no certifier leads; ") + prober.getDetail();
    }
    Started current = started;
    if (current == null) {
      return "loading the snapshot";
    }
    if (current.leaderMonitor().getLeaderId() == null) {
      return "no certifier leads";
    }
    if (!isCaughtUp) {
      return "catching up: applied entry %d of %d"
          .formatted(deliveries.getQueuedIndex(), current.leaderMonitor().getLeaderCommitIndex());
    }
    return null;
  }

  public boolean hasCaughtUp() {
    return isCaughtUp;
  }

  /** Ends this incarnation, as an error of its own storage would. */
  public void reportFailure(Throwable cause) {
    context.reportFailure(cause);
  }

  /** Blocks briefly. {@code onCompletion} runs on any thread. */
  public void saveSnapshot(Consumer<Boolean> onCompletion) {
    Started current = started;
    if (current == null) {
      onCompletion.accept(false);
      return;
    }
    current
        .node()
        .snapshot(
            status -> {
              if (!status.isOk()) {
                LOG.warn("No snapshot was saved: {}", status);
              }
              onCompletion.accept(status.isOk());
            });
  }

  @Override
  public void onRequest(String peerId, PeerRequest request, Consumer<PeerResponse> responder) {
    Started current = started;
    if (request instanceof PeerRequest.ProbeRequest probe) {
      responder.accept(
          new PeerResponse.ProbeResponse(
              prober.answerProbe(peerId, probe.probe(), this::getLeaderLastId)));
    } else if (request instanceof PeerRequest.GenerationRequest probe) {
      responder.accept(prober.answerGenerationProbe(peerId, probe.probe()));
    } else if (current == null || !context.storage().isConfirmed()) {
      responder.accept(new PeerResponse.Failure("the peer is not ready: " + getRecoveryDetail()));
    } else {
      current.handler().handleRequest(request, responder);
    }
  }

  @Override
  public void onDisconnect(String peerId) {
    Started current = started;
    if (current != null) {
      current.leaderMonitor().onDisconnect(peerId);
    }
  }

  private void runRaft() throws InterruptedException {
    PeerId localId = PeerIds.toPeerId(context.nodeId());
    NodeManager.getInstance().addAddress(localId.getEndpoint());
    NodeImpl node = new NodeImpl(context.workers().getGroupId(), localId);
    PreVoteArbiter arbiter = new PreVoteArbiter(context.nodeId());
    StateMachineBridge bridge =
        new StateMachineBridge(context, node, deliveries, this::onLeaderStart);
    try {
      if (node.init(
          RaftOptionsFactory.createOptions(
              context, new RequestSender(context, rule, arbiter), bridge))) {
        bridge.onNodeInitialized();
        LeaderMonitor monitor = new LeaderMonitor(context, node);
        setStarted(
            new Started(
                node,
                monitor,
                new RequestHandler(context, node, rule, arbiter, deliveries, monitor)));
      } else {
        context.reportFailure(new IOException("JRaft did not start; its log gives the cause"));
      }
      verifyFilesUntilStopped();
    } finally {
      // Shutting down first ends the leadership, so that no probe is answered as by a follower
      // while entries can still commit.
      CompletableFuture.runAsync(
              () -> {
                setStarted(null);
                node.shutdown();
              },
              context.network().getControlReactor())
          .join();
      node.join();
      deliveries.addLeaderStop();
    }
  }

  /** Finds corruption while the other nodes can still repair it. */
  private void verifyFilesUntilStopped() throws InterruptedException {
    while (!waitForStop(context.scrubInterval())) {
      try {
        context.storage().verifyNextFiles();
      } catch (IOException exception) {
        if (context.getNodeIds().size() > 1) {
          context.reportFailure(exception);
        } else {
          LOG.error(
              "{}. This certifier cannot restart until later snapshots have replaced that file.",
              exception.getMessage());
        }
      }
    }
  }

  /** Returns false after {@code timeout}, and throws the cause of a failure. */
  private boolean waitForStop(Duration timeout) throws InterruptedException {
    try {
      context.stopped().get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException exception) {
      return false;
    } catch (ExecutionException exception) {
      throw new CompletionException(exception.getCause());
    }
  }

  private synchronized void setStarted(@Nullable Started started) {
    this.started = started;
    startCompletion.complete(null);
  }

  /** A single node elects itself while JRaft starts, before proposals could reach it. */
  private void onLeaderStart(long term) {
    startCompletion.join();
    lastLeaderTerm = term;
  }

  private void handleTick() {
    Started current = started;
    if (context.stopped().isDone()) {
      return;
    }
    try {
      prober.probeIfNeeded(getLeaderId() != null);
      if (current != null) {
        current.leaderMonitor().checkLeader();
        checkLogProgress(current.node());
        checkCatchUp(current);
      }
    } catch (IOException | IllegalStateException exception) {
      // JRaft throws IllegalStateException once it has failed.
      context.reportFailure(exception);
    }
  }

  /**
   * Throws if this node leads, and its disk stores none of the entries that the other nodes commit.
   * JRaft always counts the leader as alive. If the disks of a majority are slow, nothing commits,
   * and the leader stays.
   */
  private void checkLogProgress(NodeImpl node) throws IOException {
    long durableIndex = context.storage().getLastId().index();
    logStallDetector.recordCheck(
        durableIndex, node.isLeader(false) ? NodeInternals.getCommitIndex(node) : 0);
    if (logStallDetector.isStalled()) {
      throw new IOException(
          "the disk has not stored the committed entry %d within %d s"
              .formatted(durableIndex + 1, LOG_STALL_TIMEOUT.toSeconds()));
    }
  }

  private void checkCatchUp(Started current) {
    if (isCatchUpQueued) {
      return;
    }
    NodeImpl node = current.node();
    long targetIndex =
        node.isLeader(false)
            ? NodeInternals.getCommitIndex(node)
            : current.leaderMonitor().getLeaderCommitIndex();
    if (targetIndex > 0
        && node.getLastAppliedLogIndex() >= Math.min(targetIndex, catchUpIndex)
        && context.storage().hasReachedFloor()) {
      isCatchUpQueued = true;
      deliveries.addAction(() -> isCaughtUp = true);
      context.workers().execute(this::deleteQuarantine);
    }
    catchUpIndex = targetIndex > 0 ? targetIndex : Long.MAX_VALUE;
  }

  private void deleteQuarantine() {
    try {
      context.storage().deleteQuarantine();
    } catch (IOException exception) {
      LOG.warn("Cannot delete the corrupt Raft state that was replaced.", exception);
    }
  }

  /** Returns the id of the last entry, fsynced or not, if this node leads. */
  private @Nullable EntryId getLeaderLastId() {
    Started current = started;
    long term = context.storage().getVoter().term();
    if (current == null || !current.node().isLeader()) {
      return null;
    }
    try {
      long index = current.node().getLastLogIndex();
      return current.node().isLeader() && context.storage().getVoter().term() == term
          ? new EntryId(term, index)
          : null;
    } catch (IllegalStateException exception) {
      // JRaft has failed meanwhile, and no longer leads.
      return null;
    }
  }

  /** EPERM means that the leadership has ended. Any other refusal would leave a silent gap. */
  private void onProposalDone(Status status) {
    if (!status.isOk() && status.getRaftError() != RaftError.EPERM) {
      context.reportFailure(new IOException("a proposal was refused: " + status));
    }
  }
}
