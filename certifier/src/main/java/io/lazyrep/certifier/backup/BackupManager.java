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
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.writeset.LogPosition;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings this certifier's backups in line with the log, one job at a time: it fetches the logged
 * ones, deletes the superseded ones and, on the leader, takes a new one when the log has grown. It
 * also logs whether the disk is low.
 */
public final class BackupManager {
  private static final Logger LOG = LoggerFactory.getLogger(BackupManager.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);

  /** The Raft log shares the disk, and its syncs wait behind these. */
  private static final long SYNC_INTERVAL_BYTES = 4 << 20;

  private final Reactor reactor;
  private final String nodeId;
  private final Supplier<ClusterConfig> cluster;
  private final CertifierService service;
  private final StreamService stream;
  private final BackupStore store;
  private final RemoteCertifierClient client;
  private final Counter failures;
  private final ImageDownload.Pace pace;
  private boolean isJobRunning;
  private boolean isReporting;
  private boolean isInspecting;

  /** The free space above {@code certifier.min_free_disk_mb}. */
  private long spareBytes = Long.MAX_VALUE;

  private long nextBackupNanoTime;
  private long nextFetchNanoTime;
  private Duration retryDelay = MIN_RETRY_DELAY;
  private int backupAttempts;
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
      MeterRegistry metrics) {
    this.reactor = reactor;
    this.nodeId = nodeId;
    this.cluster = cluster;
    this.service = service;
    this.stream = stream;
    this.store = store;
    client = new RemoteCertifierClient(reactor, cluster.get());
    failures = metrics.counter("lazyrep.certifier.backup_failures");
    pace =
        new ImageDownload.Pace(
            (long) cluster.get().get(CertifierSettings.BACKUP_RATE_MB) << 20, SYNC_INTERVAL_BYTES);
    nextBackupNanoTime = reactor.getNanoTime();
    nextFetchNanoTime = nextBackupNanoTime;
    reactor.serve(ImageRequest.PROTOCOL, () -> new ImageConnection(reactor, reactor, store));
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

  private void onTick() {
    if (!service.getConsensus().hasCaughtUp()) {
      fetchWithoutLeader();
      return;
    }
    CertifierService.View view = service.getView();
    StorageState storage = view.storage();
    BackupInfo backup = storage.backup();
    BackupInfo candidate = storage.candidate();
    hasCaughtUp |= backup == null || store.holdsBackup(backup);
    if (backup != null && !needsOlderBackup(backup)) {
      stream.setTruncationLimit(storage.getRetainedVersion());
    }
    inspectDisk(storage);
    if (isJobRunning) {
      return;
    }
    reconcileImages(view);
    if (isReporting) {
      return;
    }
    BackupInfo missing =
        Stream.of(backup, candidate)
            .filter(info -> info != null && !store.holdsBackup(info))
            .findFirst()
            .orElse(null);
    long now = reactor.getNanoTime();
    if (missing != null && isFetchAllowed()) {
      startFetch(missing);
    } else if (view.isLeader() && now - nextBackupNanoTime >= 0 && isBackupDue(view)) {
      runJob(takeBackup(), this::delayNextBackup);
    }
  }

  /** The state may be old, so nothing is deleted or reported until the node has caught up. */
  private void fetchWithoutLeader() {
    BackupInfo backup = service.getView().storage().backup();
    if (service.getConsensus().getLeaderId() == null
        && backup != null
        && store.listImages().stream().noneMatch(image -> isReplacement(image, backup))
        && isFetchAllowed()) {
      startFetch(backup);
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

  private void startFetch(BackupInfo backup) {
    runJob(
        fetchBackup(backup),
        succeeded ->
            nextFetchNanoTime =
                reactor.getNanoTime() + (succeeded ? 0 : MIN_RETRY_DELAY.toNanos()));
  }

  /**
   * A node keeps its own backup and the log after it until it holds {@code backup} too, unless it
   * lacks the space. The quorum that reported {@code backup} may have lost a disk since.
   */
  private boolean needsOlderBackup(BackupInfo backup) {
    return !store.holdsBackup(backup) && spareBytes > backup.sizeBytes();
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
    long minimumBytes = (long) cluster.get().get(CertifierSettings.MIN_FREE_DISK_MB) << 20;
    store
        .fetchUsableBytes()
        .whenComplete(
            (usableBytes, failure) -> {
              spareBytes = failure != null ? -1 : usableBytes - minimumBytes;
              boolean isLow = spareBytes < 0;
              if (isLow == storage.lowDiskNodes().contains(nodeId)) {
                isInspecting = false;
              } else {
                LOG.warn(
                    "free disk space is {} {} MB",
                    isLow ? "below" : "again above",
                    minimumBytes >> 20);
                client.submit(
                    new Command.ReportDiskSpace(nodeId, isLow), result -> isInspecting = false);
              }
            });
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
          reportBackup(
              new BackupInfo(manifest.id(), position, manifest.getSizeBytes(), view.logBytes()));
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

  private boolean isBackupDue(CertifierService.View view) {
    BackupInfo latest = view.storage().getLatestBackup();
    long grownBytes = view.logBytes() - (latest == null ? 0 : latest.logBytes());
    long sizeBytes = latest == null ? 0 : latest.sizeBytes();
    ClusterConfig config = cluster.get();
    long intervalBytes =
        Math.max(
            config.get(CertifierSettings.BACKUP_INTERVAL_KB) * 1024L,
            sizeBytes / 100 * config.get(CertifierSettings.BACKUP_INTERVAL_PERCENT));
    // Truncation is the only remedy for a low disk, and a new backup for a backup or a
    // writeset that no node offers.
    boolean isUrgent =
        view.storage().isRefusingUpdates()
            || stream.isFetchStalled()
            || (latest != null && !store.holdsBackup(latest));
    return grownBytes >= (isUrgent ? 1 : intervalBytes);
  }

  private CompletableFuture<?> takeBackup() {
    // Every replica has its turn, and so has its checksums compared.
    List<String> replicaIds = new ArrayList<>(listNodeIds(Role.REPLICA));
    Collections.rotate(replicaIds, -backupAttempts++);
    return new BackupJob(
            reactor, store, replicaIds, () -> service.getView().committedVersion(), pace)
        .takeBackup()
        .thenAccept(
            manifest -> LOG.info("stored backup {} at {}", manifest.id(), manifest.position()));
  }

  private void delayNextBackup(boolean succeeded) {
    nextBackupNanoTime = reactor.getNanoTime() + (succeeded ? 0 : retryDelay.toNanos());
    retryDelay =
        succeeded
            ? MIN_RETRY_DELAY
            : Collections.min(List.of(retryDelay.multipliedBy(2), MAX_RETRY_DELAY));
  }

  private CompletableFuture<?> fetchBackup(BackupInfo backup) {
    return ImageClient.collectOffers(reactor, listNodeIds(Role.CERTIFIER))
        .thenCompose(
            offers -> {
              for (Map.Entry<String, ImageResponse.Offer> offer : offers.entrySet()) {
                for (ImageManifest manifest : offer.getValue().backups()) {
                  if (manifest.id().equals(backup.id())) {
                    return copyBackup(offer.getKey(), manifest);
                  }
                }
              }
              throw new ImageTransferException("no other certifier offers backup " + backup.id());
            });
  }

  private CompletableFuture<Void> copyBackup(String sourceId, ImageManifest manifest) {
    ImageDirectory partial = store.findImage(manifest.id());
    ImageDownload.Pace fetchPace = hasCaughtUp ? pace : ImageDownload.Pace.UNLIMITED;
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
