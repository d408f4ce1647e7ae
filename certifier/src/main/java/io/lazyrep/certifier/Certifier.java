package io.lazyrep.certifier;

import io.lazyrep.certifier.backup.BackupManager;
import io.lazyrep.certifier.backup.BackupStore;
import io.lazyrep.certifier.consensus.Consensus;
import io.lazyrep.certifier.consensus.ConsensusSettings;
import io.lazyrep.certifier.consensus.RaftConsensus;
import io.lazyrep.certifier.consensus.storage.FileOpener;
import io.lazyrep.certifier.handover.HandoverMonitor;
import io.lazyrep.certifier.service.CertifierService;
import io.lazyrep.certifier.store.WritesetStore;
import io.lazyrep.certifier.stream.StreamService;
import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.storage.DiskMonitor;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.core.storage.WorkerThread;
import io.lazyrep.transport.NodeContext;
import io.lazyrep.transport.RunningNode;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A certifier node: it creates the threads and connects the parts. */
public final class Certifier implements RunningNode {
  private static final String WRITESET_DIRECTORY = "writesets";
  private static final String BACKUP_DIRECTORY = "backups";

  /** Enough for the Raft log between two snapshots, and for the next snapshot. */
  private static final long RAFT_RESERVE_BYTES = 512 << 20;

  private final WritesetStore store;
  private final WorkerThread storeWorker = new WorkerThread("certifier-store");
  private final WorkerThread snapshotWorker = new WorkerThread("certifier-snapshot");
  private final WorkerThread backupWorker = new WorkerThread("certifier-backup-files");
  private final WorkerThread probeWorker = new WorkerThread("disk-probe");
  private final DiskMonitor diskMonitor;
  private final StreamService stream;
  private final CertifierService service;
  private final BackupManager backups;
  private final HandoverMonitor handovers;
  private volatile ClusterConfig cluster;

  private Certifier(NodeContext context) throws IOException {
    cluster = context.cluster();
    NodeConfig node = context.node();
    store =
        new WritesetStore(
            node.dataDirectory().resolve(WRITESET_DIRECTORY),
            cluster.get(CertifierSettings.SEGMENT_KB) * 1024L,
            FileOpener.DEFAULT);
    Reactor streamReactor = context.transport().createReactor("certifier-stream");
    List<? extends Reactor> senders =
        IntStream.rangeClosed(1, getSenderCount(cluster))
            .mapToObj(number -> context.transport().createReactor("certifier-sender-" + number))
            .toList();
    stream = StreamService.start(streamReactor, senders, cluster, node, store, storeWorker);
    Reactor reactor = context.transport().createReactor("certifier");
    service =
        CompletableFuture.supplyAsync(
                () ->
                    new CertifierService(
                        reactor,
                        InstantSource.system(),
                        cluster,
                        node,
                        machine -> RaftConsensus.start(context, reactor, machine),
                        stream,
                        snapshotWorker,
                        context.metrics()),
                reactor)
            .join();
    Reactor handoverReactor = context.transport().createReactor("certifier-handover");
    handovers =
        CompletableFuture.supplyAsync(
                () ->
                    new HandoverMonitor(
                        handoverReactor,
                        node.id(),
                        cluster.getNodes(Role.CERTIFIER).stream().map(NodeConfig::id).toList(),
                        service.getConsensus(),
                        service::handOver),
                handoverReactor)
            .join();
    Reactor backupReactor = context.transport().createReactor("certifier-backup");
    diskMonitor = DiskMonitor.start(backupReactor, probeWorker, node.dataDirectory());
    // A backup may use most of the reserve, because it is what lets the log be truncated.
    BackupStore backupStore =
        new BackupStore(
            node.dataDirectory().resolve(BACKUP_DIRECTORY),
            new DiskQueue(backupWorker, backupReactor),
            Math.min(
                ((long) cluster.get(CertifierSettings.MIN_FREE_DISK_MB) << 20) / 2,
                RAFT_RESERVE_BYTES));
    backups =
        CompletableFuture.supplyAsync(
                () ->
                    new BackupManager(
                        backupReactor,
                        node.id(),
                        () -> cluster,
                        service,
                        stream,
                        backupStore,
                        diskMonitor,
                        context.metrics()),
                backupReactor)
            .join();
    Gauge.builder("lazyrep.certifier.committed_version", () -> service.getView().committedVersion())
        .register(context.metrics());
    Gauge.builder(
            "lazyrep.certifier.retained_version",
            () -> service.getView().storage().getRetainedVersion())
        .register(context.metrics());
    Gauge.builder(
            "lazyrep.certifier.low_disks", () -> service.getView().storage().lowDiskNodes().size())
        .register(context.metrics());
    Gauge.builder(
            "lazyrep.certifier.disk_low",
            () -> service.getView().storage().lowDiskNodes().contains(node.id()) ? 1 : 0)
        .register(context.metrics());
    Gauge.builder(
            "lazyrep.certifier.refusing_updates",
            () -> service.getView().storage().isRefusingUpdates() ? 1 : 0)
        .register(context.metrics());
    Gauge.builder("lazyrep.certifier.writeset_log_bytes", stream::getStoredBytes)
        .register(context.metrics());
  }

  /** For a few replicas, the hand-off to a sender costs more than the writes. */
  private static int getSenderCount(ClusterConfig cluster) {
    int count =
        Math.min(
            cluster.getNodes(Role.REPLICA).size()
                / cluster.get(CertifierSettings.REPLICAS_PER_SENDER),
            Runtime.getRuntime().availableProcessors() / 2);
    return count > 1 ? count : 0;
  }

  public static RunningNode start(NodeContext context) {
    try {
      return new Certifier(context);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Makes {@code node} a founding member of a new cluster. It is done once, before any start. */
  public static void format(ClusterConfig cluster, NodeConfig node) {
    RaftConsensus.format(cluster, node);
  }

  /** Makes a node that has lost data a voter again, and begins a new history. */
  public static void acceptDataLoss(ClusterConfig cluster, NodeConfig node) throws IOException {
    boolean isLogEmpty = RaftConsensus.acceptDataLoss(cluster, node);
    // Files that outlived a corrupt Raft log may hold versions that the new history reuses.
    for (String name : List.of(WRITESET_DIRECTORY, BACKUP_DIRECTORY)) {
      Path directory = node.dataDirectory().resolve(name);
      if (isLogEmpty
          && Files.exists(directory)
          && !RecordFiles.listDirectory(directory).isEmpty()) {
        Path kept = Files.createTempDirectory(node.dataDirectory(), "other-history-");
        RecordFiles.moveDurably(directory, kept.resolve(name));
      }
    }
  }

  @Override
  public NodeStatus getStatus() {
    String detail =
        Stream.of(
                diskMonitor.describeStall(),
                service.getConsensus().getRecoveryDetail(),
                stream.getRecoveryDetail(),
                backups.getRecoveryDetail())
            .filter(Objects::nonNull)
            .collect(Collectors.joining("; "));
    CertifierService.View view = service.getView();
    // A state machine that waits for its disk has not yet received the end of its leadership.
    boolean isLeader =
        view.isLeader() && service.getConsensus().getConfirmedTerm() != Consensus.NO_TERM;
    return new NodeStatus(detail.isEmpty(), detail, isLeader, view.committedVersion(), null);
  }

  @Override
  public List<Slot> listSlots() {
    return service.listSlots();
  }

  @Override
  public void updateCluster(ClusterConfig newCluster) {
    cluster = newCluster;
  }

  @Override
  public void drain(Duration timeout) {
    // A handover that takes longer delays commits more than an ordinary election does.
    long timeoutMillis =
        Math.min(timeout.toMillis(), cluster.get(ConsensusSettings.ELECTION_TIMEOUT_MS));
    handovers.resign().completeOnTimeout(null, timeoutMillis, TimeUnit.MILLISECONDS).join();
  }

  @Override
  public void close() {
    service.getConsensus().close();
    diskMonitor.close();
    probeWorker.close();
    backupWorker.close();
    snapshotWorker.close();
    storeWorker.close();
    try {
      store.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
