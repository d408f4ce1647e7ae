package io.lazyrep.certifier.backup;

import io.lazyrep.certifier.CertifierSettings;
import io.lazyrep.certifier.service.CertifierService;
import io.lazyrep.certifier.state.StorageState;
import io.lazyrep.certifier.stream.StreamService;
import io.lazyrep.core.backup.BackupInfo;
import io.lazyrep.core.backup.ImageClient;
import io.lazyrep.core.backup.ImageConnection;
import io.lazyrep.core.backup.ImageDirectory;
import io.lazyrep.core.backup.ImageDownload;
import io.lazyrep.core.backup.ImageManifest;
import io.lazyrep.core.backup.ImageRequest;
import io.lazyrep.core.backup.ImageResponse;
import io.lazyrep.core.backup.ImageTransferException;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.storage.DiskHealth;
import io.lazyrep.core.writeset.LogPosition;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings this certifier's backups in line with the log, one job at a time: it fetches the logged
 * ones, deletes the superseded ones, and takes a new one when the leader asks for it. It also logs
 * whether the disk is low, and tells the leader the size of the heap.
 */
public final class BackupManager {
  private static final Logger LOG = LoggerFactory.getLogger(BackupManager.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  private static final Duration FETCH_RETRY_DELAY = Duration.ofSeconds(1);

  private final Reactor reactor;
  private final String nodeId;
  private final Supplier<ClusterConfig> cluster;
  private final CertifierService service;
  private final StreamService stream;
  private final BackupStore store;
  private final DiskHealth disk;
  private final RemoteCertifierClient client;
  private final Counter failures;
  private final ImageDownload.Pace pace;
  private final BackupSchedule schedule;
  private final BackupSizeEstimate sizeEstimate;
  private boolean isJobRunning;
  private boolean hasTriedResume;
  private boolean isReporting;
  private boolean isInspecting;
  private boolean isReportingHeap;

  private DiskSpace space = DiskSpace.UNLIMITED;
  private boolean hasLastFetchFailed;

  /**
   * Whether this node needs a backup that is overdue, or that it has failed to take or to fetch.
   */
  private volatile boolean isFailing;

  /** Only the leader sets this. */
  private volatile boolean isOverdue;

  private long nextFetchNanoTime;
  private CompletableFuture<?> ownBackup = CompletableFuture.completedFuture(null);

  /** The logged backups that no other certifier offered at the last attempt to fetch them. */
  private List<BackupInfo> unofferedBackups = List.of();

  private long verifiedBlocks;

  /** Whether this process has held the logged backup. A later one is fetched while it is up. */
  private volatile boolean hasCaughtUp;

  private volatile @Nullable ImageDirectory fetchedImage;

  /** Must be called on {@code reactor}, to which {@code store} belongs. */
  public BackupManager(
      Reactor reactor,
      String nodeId,
      Supplier<ClusterConfig> cluster,
      CertifierService service,
      StreamService stream,
      BackupStore store,
      DiskHealth disk,
      MeterRegistry metrics) {
    this.reactor = reactor;
    this.nodeId = nodeId;
    this.cluster = cluster;
    this.service = service;
    this.stream = stream;
    this.store = store;
    this.disk = disk;
    client = new RemoteCertifierClient(reactor, cluster.get());
    failures = metrics.counter("lazyrep.certifier.backup_failures");
    nextFetchNanoTime = reactor.getNanoTime();
    schedule = new BackupSchedule(cluster.get(), nextFetchNanoTime);
    pace = schedule.createPace(reactor::getNanoTime);
    sizeEstimate = new BackupSizeEstimate(reactor);
    Gauge.builder("lazyrep.certifier.backup_failing", () -> isFailing ? 1 : 0).register(metrics);
    Gauge.builder("lazyrep.certifier.backup_overdue", () -> isOverdue ? 1 : 0).register(metrics);
    Gauge.builder("lazyrep.certifier.next_backup_bytes", sizeEstimate::getSizeBytes)
        .strongReference(true)
        .register(metrics);
    reactor.serve(
        ImageRequest.PROTOCOL,
        () -> new ImageConnection(reactor, reactor, disk, this::handleRequest));
    reactor.scheduleRepeating(TICK_INTERVAL, this::onTick);
  }

  /** Returns null unless this node started without the logged backup. From any thread. */
  public @Nullable String getRecoveryDetail() {
    if (hasCaughtUp || service.getView().storage().backup() == null) {
      return null;
    }
    ImageDirectory image = fetchedImage;
    return "fetching the backup"
        + (image == null ? "" : ": " + ImageDownload.describeProgress(image));
  }

  private void reportHeapSize() {
    if (!isReportingHeap) {
      isReportingHeap = true;
      client.submit(
          new Command.ReportHeapSize(nodeId, Runtime.getRuntime().maxMemory()),
          result -> isReportingHeap = false);
    }
  }

  private void onTick() {
    reportHeapSize();
    if (!service.getConsensus().hasCaughtUp()) {
      fetchWithoutLeader();
      return;
    }
    CertifierService.View view = service.getView();
    schedule.recordVersion(view.committedVersion(), reactor.getNanoTime());
    StorageState storage = view.storage();
    BackupInfo backup = storage.backup();
    BackupInfo candidate = storage.candidate();
    hasCaughtUp |= backup == null || store.holdsBackup(backup);
    if (backup != null && !needsOlderBackup(backup)) {
      stream.setTruncationLimit(storage.getRetainedVersion());
    }
    inspectDisk(storage);
    boolean isDue =
        view.isLeader() && schedule.isBackupDue(view, isBackupUrgent(storage), getLogRoomBytes());
    hasLastFetchFailed &= Stream.of(backup, candidate).anyMatch(this::isMissing);
    updateOverdueState(view);
    isFailing = hasLastFetchFailed || isOverdue || (isDue && schedule.hasLastAttemptFailed());
    if (isJobRunning || tryResumeBackup(storage)) {
      return;
    }
    reconcileImages(view);
    if (isReporting) {
      return;
    }
    long now = reactor.getNanoTime();
    boolean isDeferred =
        view.isLeader()
            && candidate != null
            && !storage.isRefusingUpdates()
            && !store.holdsBackup(candidate)
            && schedule.isFetchDeferred(candidate, now);
    List<BackupInfo> missing =
        Stream.of(backup, isDeferred ? null : candidate).filter(this::isMissing).toList();
    if (!missing.isEmpty() && isFetchAllowed()) {
      startFetch(missing);
    } else if (isDue && !isDeferred && schedule.isAttemptAllowed(now)) {
      runJob(
          delegateBackup(), succeeded -> schedule.recordResult(succeeded, reactor.getNanoTime()));
    }
  }

  private void updateOverdueState(CertifierService.View view) {
    boolean wasOverdue = isOverdue;
    isOverdue = view.isLeader() && schedule.isBackupOverdue(view, getLogRoomBytes());
    if (isOverdue && !wasOverdue) {
      LOG.warn(
          "the base backup is overdue: the log has grown by two intervals; unless backups fail, raise {}",
          CertifierSettings.BACKUP_RATE_MB.key());
    }
  }

  /**
   * Continues the backup that the previous process was taking, unless a logged one must be fetched.
   */
  private boolean tryResumeBackup(StorageState storage) {
    boolean isFirstCall = !hasTriedResume;
    hasTriedResume = true;
    if (!isFirstCall || isMissing(storage.backup()) || isMissing(storage.candidate())) {
      return false;
    }
    for (ImageDirectory image : store.listImages()) {
      if (!image.isComplete() && !image.getManifest().isSeed()) {
        runJob(
            logBackup(createJob(0).resumeBackup(image, isComparisonOptional())), succeeded -> {});
        return true;
      }
    }
    return false;
  }

  private boolean isMissing(@Nullable BackupInfo backup) {
    return backup != null && !store.holdsBackup(backup);
  }

  private CompletableFuture<? extends ImageResponse> handleRequest(ImageRequest request) {
    if (!(request instanceof ImageRequest.TakeBackup take)) {
      return store.handleRequest(request);
    }
    if (ownBackup.isDone()) {
      if (isJobRunning || !service.getConsensus().hasCaughtUp()) {
        throw new ImageTransferException("it is catching up, or busy with another backup");
      }
      runJob(takeBackup(take.replicaRotation()), succeeded -> {});
    }
    return ownBackup.thenApply(ignored -> new ImageResponse.Done());
  }

  /** The state may be old, so nothing is deleted or reported until the node has caught up. */
  private void fetchWithoutLeader() {
    BackupInfo backup = service.getView().storage().backup();
    if (service.getConsensus().getLeaderId() == null
        && backup != null
        && store.listImages().stream().noneMatch(image -> isReplacement(image, backup))
        && isFetchAllowed()) {
      startFetch(List.of(backup));
    }
  }

  /** Whether {@code image} is {@code backup} or a later one, for which it may have been deleted. */
  private static boolean isReplacement(ImageDirectory image, BackupInfo backup) {
    LogPosition position = image.getManifest().position();
    return image.isComplete()
        && position != null
        && position.version() >= backup.position().version();
  }

  private boolean isFetchAllowed() {
    return !isJobRunning && reactor.getNanoTime() - nextFetchNanoTime >= 0;
  }

  private void startFetch(List<BackupInfo> backups) {
    runJob(
        fetchBackup(backups),
        succeeded -> {
          hasLastFetchFailed = !succeeded;
          nextFetchNanoTime = reactor.getNanoTime() + (succeeded ? 0 : FETCH_RETRY_DELAY.toNanos());
        });
  }

  /**
   * A node keeps its own backup and the log after it until it holds {@code backup} too, unless it
   * lacks the space. The quorum that reported {@code backup} may have lost a disk since.
   */
  private boolean needsOlderBackup(BackupInfo backup) {
    return !store.holdsBackup(backup) && space.canStore(backup.sizeBytes());
  }

  /** Checks the free space, and one block of the backup, so that corruption does not accumulate. */
  private void inspectDisk(StorageState storage) {
    if (isInspecting) {
      return;
    }
    isInspecting = true;
    BackupInfo backup = storage.backup();
    ImageDirectory image = backup == null ? null : store.findImage(backup.id());
    if (image != null && image.isComplete() && image.getBlockCount() > 0) {
      store.verifyBlock(image, verifiedBlocks++ % image.getBlockCount());
    }
    sizeEstimate.refreshSize(listNodeIds(Role.REPLICA));
    store
        .fetchUsableBytes()
        .whenComplete(
            (usableBytes, failure) -> {
              space = describeSpace(failure != null ? -1 : usableBytes, backup);
              stream.setMaxOptionalBytes(Math.max(0, getLogRoomBytes() / 2));
              boolean isLow = space.isLow();
              if (isLow == storage.lowDiskNodes().contains(nodeId)) {
                isInspecting = false;
              } else {
                LOG.warn(
                    "free disk space is {}: {} MB, with a minimum of {} MB and {} MB for the next backup",
                    isLow ? "low" : "sufficient again",
                    space.usableBytes() >> 20,
                    space.minimumBytes() >> 20,
                    space.nextBackupBytes() >> 20);
                client.submit(
                    new Command.ReportDiskSpace(nodeId, isLow), result -> isInspecting = false);
              }
            });
  }

  /** The writesets that only the retention keeps are deleted when the log needs their room. */
  private long getLogRoomBytes() {
    return space.getLogRoomBytes() + stream.getOptionalBytes();
  }

  private DiskSpace describeSpace(long usableBytes, @Nullable BackupInfo backup) {
    ClusterConfig config = cluster.get();
    long backupBytes =
        sizeEstimate.getSizeBytes() == 0 && backup != null
            ? backup.sizeBytes()
            : sizeEstimate.getSizeBytes();
    return new DiskSpace(
        usableBytes,
        (long) config.get(CertifierSettings.MIN_FREE_DISK_MB) << 20,
        Math.max(0, backupBytes - store.estimateReplacementBytes()),
        // The log must also make up for the growth from one backup to the next.
        stream.getStoredBytes()
            - ((long) config.get(CertifierSettings.SEGMENT_KB) << 10)
            - backupBytes
            + (backup == null ? 0 : backup.sizeBytes()));
  }

  /** While updates are refused, the copy competes with no commit. */
  private ImageDownload.Pace selectPace() {
    return service.getView().storage().isRefusingUpdates() ? pace.withoutRateLimit() : pace;
  }

  /** Reports the backups that the log does not yet count, and deletes those it has passed. */
  private void reconcileImages(CertifierService.View view) {
    StorageState storage = view.storage();
    BackupInfo backup = storage.backup();
    BackupInfo candidate = storage.candidate();
    BackupInfo latest = storage.getLatestBackup();
    for (ImageDirectory image : store.listImages()) {
      ImageManifest manifest = image.getManifest();
      LogPosition position = manifest.position();
      if (candidate != null && candidate.id().equals(manifest.id())) {
        if (image.isComplete() && !storage.candidateHolders().contains(nodeId)) {
          reportBackup(candidate);
        }
      } else if (backup == null || !backup.id().equals(manifest.id())) {
        boolean isNeeded = image.isComplete() && backup != null && needsOlderBackup(backup);
        if (manifest.isSeed()) {
          // Only Command.Seed logs such an image, and only while the cluster is empty.
          if (view.committedVersion() > 0 && !isNeeded) {
            store.deleteImage(manifest.id());
          }
        } else if (image.isComplete()
            && position != null
            && (latest == null || position.version() > latest.position().version())) {
          reportBackup(describeBackup(manifest));
        } else if (!isNeeded) {
          store.deleteImage(manifest.id());
        }
      }
    }
  }

  private void reportBackup(BackupInfo backup) {
    if (!isReporting) {
      isReporting = true;
      client.submit(new Command.ReportBackup(nodeId, backup), result -> isReporting = false);
    }
  }

  /**
   * Truncation is the only remedy for a low disk, and a new backup for a backup or a writeset that
   * no node offers.
   */
  private boolean isBackupUrgent(StorageState storage) {
    BackupInfo latest = storage.getLatestBackup();
    boolean isDataUnavailable =
        (latest != null && !store.holdsBackup(latest))
            ? unofferedBackups.contains(latest)
            : stream.isFetchStalled();
    return isDataUnavailable || storage.isRefusingUpdates();
  }

  private CompletableFuture<?> delegateBackup() {
    int replicaRotation = schedule.advanceReplicaRotation();
    return ImageClient.collectOffers(reactor, listNodeIds(Role.CERTIFIER))
        .thenCompose(
            offers -> {
              String followerId = schedule.chooseFollower(List.copyOf(offers.keySet()));
              if (followerId == null) {
                return takeBackup(replicaRotation).thenRun(() -> {});
              }
              ImageClient follower = new ImageClient(reactor, followerId);
              return follower
                  .call(new ImageRequest.TakeBackup(replicaRotation))
                  .whenComplete((done, failure) -> follower.close())
                  .thenRun(() -> {});
            });
  }

  private CompletableFuture<?> takeBackup(int replicaRotation) {
    return logBackup(createJob(replicaRotation).takeBackup(isComparisonOptional()));
  }

  private BackupJob createJob(int replicaRotation) {
    List<String> replicaIds = new ArrayList<>(listNodeIds(Role.REPLICA));
    Collections.rotate(replicaIds, -replicaRotation);
    return new BackupJob(
        reactor, store, disk, replicaIds, this::readCommittedVersion, selectPace());
  }

  private boolean isComparisonOptional() {
    return schedule.isComparisonOptional(service.getView(), getLogRoomBytes());
  }

  /** Completes once the backup is logged, so that the leader no longer finds one due. */
  private CompletableFuture<?> logBackup(CompletableFuture<ImageManifest> storedBackup) {
    ownBackup =
        storedBackup.thenCompose(
            manifest -> {
              LOG.info("stored backup {} at {}", manifest.id(), manifest.position());
              Command report = new Command.ReportBackup(nodeId, describeBackup(manifest));
              return this.<CommandResult>callLeader(callback -> client.submit(report, callback));
            });
    return ownBackup;
  }

  private BackupInfo describeBackup(ImageManifest manifest) {
    return new BackupInfo(
        manifest.id(),
        Objects.requireNonNull(manifest.position()),
        manifest.getSizeBytes(),
        service.getView().logBytes());
  }

  /** A follower's own state may trail the replicas'. */
  private CompletableFuture<Long> readCommittedVersion() {
    return callLeader(
        callback ->
            client.requestBarrier(
                CertifierRequest.ReadBarrier.NO_VERSIONS,
                barrier -> callback.accept(barrier.committedVersion())));
  }

  /** Fails without contact to a leader, which may still reach this node and wait for its backup. */
  private <T> CompletableFuture<T> callLeader(Function<Consumer<T>, Cancellable> sender) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Cancellable request = sender.apply(result::complete);
    Cancellable contactCheck =
        reactor.scheduleRepeating(
            TICK_INTERVAL,
            () -> {
              if (!client.hasLeaderContact()) {
                request.cancel();
                result.completeExceptionally(
                    new ImageTransferException("no certifier leader answers"));
              }
            });
    return result.whenComplete((value, failure) -> contactCheck.cancel());
  }

  /** Copies the first of {@code backups} that is offered, from the leader only as a last resort. */
  private CompletableFuture<?> fetchBackup(List<BackupInfo> backups) {
    List<String> sourceIds = new ArrayList<>(listNodeIds(Role.CERTIFIER));
    String leaderId = service.getConsensus().getLeaderId();
    sourceIds.sort(Comparator.comparing(sourceId -> sourceId.equals(leaderId)));
    return ImageClient.collectOffers(reactor, sourceIds)
        .thenCompose(
            offers -> {
              unofferedBackups = List.of();
              for (BackupInfo backup : backups) {
                for (Map.Entry<String, ImageResponse.Offer> offer : offers.entrySet()) {
                  for (ImageManifest manifest : offer.getValue().backups()) {
                    if (manifest.id().equals(backup.id())) {
                      return copyBackup(offer.getKey(), manifest);
                    }
                  }
                }
              }
              unofferedBackups = backups;
              throw new ImageTransferException(
                  "no other certifier offers backup " + backups.get(0).id());
            });
  }

  private CompletableFuture<Void> copyBackup(String sourceId, ImageManifest manifest) {
    ImageDirectory partial = store.findImage(manifest.id());
    ImageDownload.Pace fetchPace = hasCaughtUp ? selectPace() : ImageDownload.Pace.UNLIMITED;
    LOG.info("fetching backup {} from {}", manifest.id(), sourceId);
    ImageClient source = new ImageClient(reactor, sourceId);
    return (partial != null
            ? CompletableFuture.completedFuture(partial)
            : store.createImage(manifest))
        .thenCompose(
            image -> {
              fetchedImage = image;
              return ImageDownload.copyBlocks(reactor, store.getDisk(), source, image, fetchPace);
            })
        .whenComplete((ignored, failure) -> source.close());
  }

  private void runJob(CompletableFuture<?> job, Consumer<Boolean> onEnd) {
    isJobRunning = true;
    job.whenCompleteAsync(
        (ignored, failure) -> {
          isJobRunning = false;
          fetchedImage = null;
          if (failure != null) {
            failures.increment();
            LOG.warn("no backup was stored: {}", ImageTransferException.describeFailure(failure));
          }
          onEnd.accept(failure == null);
        },
        reactor);
  }

  private List<String> listNodeIds(Role role) {
    return cluster.get().getNodes(role).stream()
        .map(NodeConfig::id)
        .filter(id -> !id.equals(nodeId))
        .toList();
  }
}
