package io.lazyrep.certifier.service;

import io.lazyrep.certifier.CertifierSettings;
import io.lazyrep.certifier.consensus.CommittedEntry;
import io.lazyrep.certifier.consensus.Consensus;
import io.lazyrep.certifier.consensus.StateMachine;
import io.lazyrep.certifier.state.CertifierState;
import io.lazyrep.certifier.state.StateSnapshot;
import io.lazyrep.certifier.state.StorageState;
import io.lazyrep.certifier.stream.StreamService;
import io.lazyrep.core.certification.message.CertifierResponse;
import io.lazyrep.core.certification.message.WritesetList;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.Writeset;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Applies the replicated log to the {@link CertifierState}, and passes the results to the clients
 * and the writesets to the stream. It belongs to one event loop.
 */
public final class CertifierService implements StateMachine {
  /** What other threads may read of the state. */
  public record View(
      long committedVersion,
      long logBytes,
      long requiredBackupVersion,
      StorageState storage,
      boolean isLeader) {}

  private static final Duration RETENTION_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final long MAX_UNWRITTEN_BYTES = 64 << 20;

  /**
   * How many bytes of entries are still applied above that limit. One large writeset exceeds it,
   * and barriers would otherwise wait until the disk has taken all of that writeset.
   */
  private static final long MAX_EXCESS_ENTRY_BYTES = 16 << 20;

  private static final Duration DISK_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofSeconds(1);

  private final Reactor reactor;
  private final NodeConfig node;
  private final StreamService stream;
  private final DiskQueue snapshotDisk;
  private final CertifierMetrics metrics;
  private final SlotMetrics slotMetrics;
  private final Consensus consensus;
  private final ClientService clients;
  private final long snapshotIntervalBytes;
  private CertifierState state = new CertifierState();
  private long bytesSinceSnapshot;
  private long excessEntryBytes;
  private boolean isSnapshotRequested;
  private boolean isDeliveryPaused;
  private volatile List<Slot> slots = List.of();
  private volatile View view = new View(0, 0, 0, StorageState.INITIAL, false);

  /** Must be called on {@code reactor}. {@code consensusFactory} calls back in later tasks only. */
  public CertifierService(
      Reactor reactor,
      InstantSource clock,
      ClusterConfig cluster,
      NodeConfig node,
      Function<StateMachine, Consensus> consensusFactory,
      StreamService stream,
      Executor snapshotWorker,
      MeterRegistry registry) {
    this.reactor = reactor;
    this.node = node;
    this.stream = stream;
    snapshotDisk = new DiskQueue(snapshotWorker, reactor);
    metrics = new CertifierMetrics(registry);
    snapshotIntervalBytes = cluster.get(CertifierSettings.SNAPSHOT_INTERVAL_KB) * 1024L;
    consensus = consensusFactory.apply(this);
    clients = new ClientService(reactor, clock, cluster, consensus, () -> state, metrics);
    clients.start();
    Duration retention = cluster.get(CertifierSettings.LOG_RETENTION);
    slotMetrics = new SlotMetrics(registry);
    reactor.scheduleRepeating(
        RETENTION_CHECK_INTERVAL,
        () -> updateRetention(clock.instant().getEpochSecond(), retention));
    // The nodes take their snapshots in turn, so that a quorum's disks are never busy with one.
    List<NodeConfig> certifiers = cluster.getNodes(Role.CERTIFIER);
    bytesSinceSnapshot = snapshotIntervalBytes * certifiers.indexOf(node) / certifiers.size();
  }

  /** May be called from any thread. */
  public View getView() {
    return view;
  }

  /** Up to a second old. May be called from any thread. */
  public List<Slot> listSlots() {
    return slots;
  }

  /** The retention starts at the oldest slot, whose large transactions can have earlier parts. */
  private void updateRetention(long epochSecond, Duration retention) {
    slots = state.listSlots(epochSecond);
    slotMetrics.updateSlots(slots);
    long lagSeconds =
        slots.stream()
            .filter(slot -> slot.invalidation() == null)
            .mapToLong(Slot::lagSeconds)
            .max()
            .orElse(0);
    stream.setFirstRecentVersion(
        state.findFirstVersionSince(epochSecond - lagSeconds - retention.toSeconds()));
  }

  public Consensus getConsensus() {
    return consensus;
  }

  /** Tries to make {@code successorId} the leader. May be called from any thread. */
  public void handOver(String successorId) {
    reactor.execute(() -> clients.handOver(successorId));
  }

  @Override
  public void applyEntries(List<CommittedEntry> entries) {
    clients.onEntriesCommitted(entries.size());
    if (stream.getUnwrittenBytes() <= MAX_UNWRITTEN_BYTES) {
      excessEntryBytes = 0;
    } else {
      excessEntryBytes += entries.stream().mapToLong(entry -> entry.data().length).sum();
    }
    List<WritesetList> lists = new ArrayList<>();
    for (CommittedEntry entry : entries) {
      List<LogEntry.Request> requests = LogEntry.CODEC.decode(entry.data()).requests();
      for (LogEntry.Request request : requests) {
        clients.sendResult(
            request,
            state.applyCommand(request.clientId(), request.requestId(), request.command()));
      }
      List<CommittedWriteset> commits = state.drainCommits();
      if (!commits.isEmpty()) {
        lists.add(new WritesetList(commits));
        clients.recordCommits(commits);
      }
      metrics.recordEntry(requests.size());
      bytesSinceSnapshot += entry.data().length;
    }
    if (!lists.isEmpty()) {
      stream.appendLists(lists);
    }
    publishView(view.isLeader());
    if (!isDeliveryPaused) {
      limitUnwrittenBytes();
    }
    requestSnapshotIfDue();
  }

  private void limitUnwrittenBytes() {
    IOException failure = stream.getWriteFailure();
    boolean isOverLimit =
        stream.getUnwrittenBytes() > MAX_UNWRITTEN_BYTES
            && (failure != null || excessEntryBytes > MAX_EXCESS_ENTRY_BYTES);
    if (isOverLimit != isDeliveryPaused) {
      isDeliveryPaused = isOverLimit;
      consensus.setDeliveryPaused(isOverLimit);
    }
    if (isOverLimit) {
      if (failure != null) {
        // A leader that cannot apply entries would stall the cluster.
        consensus.reportFailure(failure);
      }
      reactor.schedule(DISK_POLL_INTERVAL, this::limitUnwrittenBytes);
    }
  }

  private void requestSnapshotIfDue() {
    // An incomplete upload would be copied into the snapshot, so it defers one within a bound.
    long dueBytes = snapshotIntervalBytes + (state.hasUploads() ? Writeset.MAX_BYTES : 0);
    // A node with a gap keeps its Raft log. As the leader it would otherwise send its snapshot to
    // a follower whose unapplied entries are the last copy of those writesets.
    if (isSnapshotRequested || bytesSinceSnapshot < dueBytes || !stream.isComplete()) {
      return;
    }
    isSnapshotRequested = true;
    consensus.requestSnapshot(
        isSaved -> {
          if (isSaved) {
            isSnapshotRequested = false;
          } else {
            reactor.schedule(SNAPSHOT_RETRY_DELAY, () -> isSnapshotRequested = false);
          }
        });
  }

  private void publishView(boolean isLeader) {
    StorageState storage = state.getStorage();
    if (!storage.equals(view.storage())) {
      stream.setRetention(storage.getRetainedVersion(), storage.lowDiskNodes().contains(node.id()));
    }
    view =
        new View(
            state.getPosition().version(),
            state.getLogBytes(),
            state.getRequiredBackupVersion(),
            storage,
            isLeader);
  }

  @Override
  public void onLeaderStart(long term) {
    clients.onLeaderStart(term);
    stream.setLeaderTerm(term);
    publishView(true);
  }

  @Override
  public void onLeaderStop() {
    clients.onLeaderStop();
    stream.setLeaderTerm(CertifierResponse.Leadership.NO_TERM);
    publishView(false);
  }

  @Override
  public CompletableFuture<Void> saveSnapshot(Path directory) {
    bytesSinceSnapshot = 0;
    StateSnapshot snapshot = state.captureSnapshot();
    CompletableFuture<Void> saved = new CompletableFuture<>();
    // The Raft log is the only durable copy of the writesets until the store is synced.
    stream.sync(
        () ->
            snapshotDisk.run(
                () -> snapshot.writeFiles(directory),
                () -> saved.complete(null),
                saved::completeExceptionally),
        saved::completeExceptionally);
    return saved;
  }

  @Override
  public CompletableFuture<Void> loadSnapshot(Path directory) {
    CompletableFuture<Void> loaded = new CompletableFuture<>();
    snapshotDisk.submit(
        () -> StateSnapshot.readState(directory),
        loadedState -> {
          state = loadedState;
          publishView(false);
          stream.skipTo(state.getPosition());
          loaded.complete(null);
        },
        loaded::completeExceptionally);
    return loaded;
  }
}
