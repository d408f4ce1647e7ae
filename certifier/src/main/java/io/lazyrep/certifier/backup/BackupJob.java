package io.lazyrep.certifier.backup;

import io.lazyrep.core.backup.ImageClient;
import io.lazyrep.core.backup.ImageCopy;
import io.lazyrep.core.backup.ImageDirectory;
import io.lazyrep.core.backup.ImageDownload;
import io.lazyrep.core.backup.ImageManifest;
import io.lazyrep.core.backup.ImageRequest;
import io.lazyrep.core.backup.ImageResponse;
import io.lazyrep.core.backup.ImageTransferException;
import io.lazyrep.core.backup.ImageVerifier;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.storage.DiskHealth;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one backup: it copies a replica's image, which {@link ImageVerifier} must accept. If that
 * replica restarts, the job continues with a new image of it, and copies only the blocks that
 * differ.
 */
final class BackupJob {
  private static final Logger LOG = LoggerFactory.getLogger(BackupJob.class);

  private static final Duration DISK_CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private static final long MAX_WAIT_SECONDS = 600;

  /** The wait for a source that is down, as a multiple of the time that its blocks have taken. */
  private static final int WAIT_FACTOR = 10;

  private static final int MAX_RESTART_COUNT = 5;

  private final Reactor reactor;
  private final BackupStore store;
  private final DiskHealth disk;
  private final List<String> replicaIds;
  private final Supplier<CompletableFuture<Long>> committedVersion;
  private final ImageDownload.Pace pace;
  private CompletableFuture<ImageManifest> copy = new CompletableFuture<>();
  private @Nullable ImageDirectory partial;
  private int restartCount;
  private CompletableFuture<?> spaceCheck = CompletableFuture.completedFuture(null);

  private boolean needsWitness = true;

  /** The first replicas in {@code replicaIds} that are in service are used. */
  BackupJob(
      Reactor reactor,
      BackupStore store,
      DiskHealth disk,
      List<String> replicaIds,
      Supplier<CompletableFuture<Long>> committedVersion,
      ImageDownload.Pace pace) {
    this.reactor = reactor;
    this.store = store;
    this.disk = disk;
    this.replicaIds = replicaIds;
    this.committedVersion = committedVersion;
    this.pace = pace;
  }

  /**
   * Completes with the manifest of a backup that is checked and durable.
   *
   * @param isComparisonOptional whether the only replica that answers may be copied without a
   *     witness
   */
  CompletableFuture<ImageManifest> takeBackup(boolean isComparisonOptional) {
    return collectOffers(isComparisonOptional)
        .thenCompose(offers -> copyReplica(selectSource(offers), false));
  }

  /** Like {@link #takeBackup}, but continues {@code interrupted} from its source. */
  CompletableFuture<ImageManifest> resumeBackup(
      ImageDirectory interrupted, boolean isComparisonOptional) {
    String sourceId = interrupted.getSourceId();
    if (sourceId == null || !replicaIds.contains(sourceId)) {
      return CompletableFuture.failedFuture(
          new ImageTransferException(
              "no replica has the image of the interrupted copy "
                  + interrupted.getManifest().id()));
    }
    partial = interrupted;
    return collectOffers(isComparisonOptional)
        .thenCompose(offers -> resumeAfterRestart(sourceId, interrupted, countPolls(interrupted)));
  }

  /** {@code isImageOpen} tells whether the source still has the image of {@link #partial}. */
  private CompletableFuture<ImageManifest> copyReplica(String sourceId, boolean isImageOpen) {
    ImageClient source = new ImageClient(reactor, sourceId);
    ImageDirectory previous = partial;
    CompletableFuture<ImageManifest> transfer =
        previous != null && isImageOpen
            ? storeImage(
                source, previous.getManifest().id(), CompletableFuture.completedFuture(previous))
            : source
                .fetchManifest(new ImageRequest.Open(true))
                .thenCompose(
                    manifest ->
                        storeImage(
                            source,
                            manifest.id(),
                            previous == null
                                ? store.createImage(manifest)
                                : store.recycleImage(previous, manifest)));
    return watchTransfer(source, transfer)
        .exceptionallyCompose(failure -> resumeIfSourceIsDown(sourceId, failure));
  }

  /** Any other failure is likely to recur, so the next backup uses other nodes. */
  private CompletableFuture<ImageManifest> resumeIfSourceIsDown(
      String sourceId, Throwable failure) {
    ImageDirectory image = partial;
    if (image == null || image.getDurableBlocks() == 0 || ++restartCount > MAX_RESTART_COUNT) {
      return CompletableFuture.failedFuture(failure);
    }
    return fetchOffer(sourceId)
        .thenCompose(
            offer -> {
              if (offer.filter(found -> found.isServing() || found.isRebuilding()).isPresent()) {
                return CompletableFuture.failedFuture(failure);
              }
              LOG.warn(
                  "the backup waits for {}: {}",
                  sourceId,
                  ImageTransferException.describeFailure(failure));
              return resumeAfterRestart(sourceId, image, countPolls(image));
            });
  }

  private long countPolls(ImageDirectory image) {
    long waitSeconds = WAIT_FACTOR * image.estimateDurableBytes() / pace.bytesPerSecond();
    return Math.min(waitSeconds, MAX_WAIT_SECONDS) / POLL_INTERVAL.toSeconds();
  }

  private CompletableFuture<ImageManifest> resumeAfterRestart(
      String sourceId, ImageDirectory image, long pollCount) {
    String imageId = image.getManifest().id();
    return fetchOffer(sourceId)
        .thenCompose(
            offer -> {
              if (offer.filter(ImageResponse.Offer::isServing).isPresent()) {
                LOG.info(
                    "resuming backup {} at {}", imageId, ImageDownload.describeProgress(image));
                return copyReplica(sourceId, offer.get().holdsImage(imageId));
              } else if (pollCount == 0
                  || offer.filter(ImageResponse.Offer::isRebuilding).isPresent()) {
                throw new ImageTransferException(
                    "%s, the source of backup %s, is not in service".formatted(sourceId, imageId));
              }
              CompletableFuture<Void> delay = new CompletableFuture<>();
              reactor.schedule(POLL_INTERVAL, () -> delay.complete(null));
              return delay.thenCompose(
                  elapsed -> resumeAfterRestart(sourceId, image, pollCount - 1));
            });
  }

  private CompletableFuture<Optional<ImageResponse.Offer>> fetchOffer(String replicaId) {
    return ImageClient.collectOffers(reactor, List.of(replicaId))
        .thenApply(offers -> offers.values().stream().findAny());
  }

  /** A replica that answers without serving can have failed on the other one's commit. */
  private CompletableFuture<Map<String, ImageResponse.Offer>> collectOffers(
      boolean isComparisonOptional) {
    return ImageClient.collectOffers(reactor, replicaIds)
        .thenApply(
            offers -> {
              needsWitness = replicaIds.size() > 1 && (!isComparisonOptional || offers.size() > 1);
              return offers;
            });
  }

  /** The source retains its WAL while the connection is open. */
  private CompletableFuture<ImageManifest> watchTransfer(
      ImageClient source, CompletableFuture<ImageManifest> transfer) {
    Cancellable diskCheck = reactor.scheduleRepeating(DISK_CHECK_INTERVAL, () -> checkDisk(source));
    return transfer.whenComplete(
        (manifest, failure) -> {
          diskCheck.cancel();
          source.close();
        });
  }

  /** The size of the engine's log is unknown at the start, and the Raft log shares the disk. */
  private void checkDisk(ImageClient source) {
    if (disk.hasTimedOut()) {
      source.close();
    } else if (spaceCheck.isDone()) {
      spaceCheck =
          store
              .requireSpace(0)
              .exceptionally(
                  failure -> {
                    copy.completeExceptionally(failure);
                    return null;
                  });
    }
  }

  private String selectSource(Map<String, ImageResponse.Offer> offers) {
    offers.values().removeIf(offer -> !offer.canOpen());
    if (offers.size() < (needsWitness ? 2 : 1)) {
      throw new ImageTransferException("only " + offers.size() + " replicas are in service");
    }
    return offers.keySet().iterator().next();
  }

  /** Closes the image on {@code source} in any outcome, so that it retains no WAL. */
  private CompletableFuture<ImageManifest> storeImage(
      ImageClient source, String imageId, CompletableFuture<ImageDirectory> target) {
    CompletableFuture<ImageManifest> result = new CompletableFuture<>();
    copy = result;
    CompletableFuture<ImageManifest> transfer =
        target.thenCompose(image -> copyImage(source, image));
    Futures.continueOn(
        reactor, transfer, () -> result.complete(transfer.join()), result::completeExceptionally);
    return result
        .handle((copied, failure) -> new ImageRequest.Close(imageId))
        .thenCompose(source::call)
        .handle((closed, failure) -> result.join());
  }

  private CompletableFuture<ImageManifest> copyImage(ImageClient client, ImageDirectory image) {
    String imageId = image.getManifest().id();
    partial = image;
    LOG.info("taking backup {} from {}", imageId, client.getNodeId());
    if (!needsWitness && replicaIds.size() > 1) {
      LOG.warn("backup {} is compared with no second replica, because none answers", imageId);
    }
    return new ImageCopy(reactor, store.getDisk(), client, image, pace)
        .copyImage(
            () ->
                needsWitness
                    ? ImageVerifier.verifyImage(
                        reactor,
                        client,
                        imageId,
                        replicaIds,
                        committedVersion,
                        progress -> LOG.debug("backup {}: {}", imageId, progress))
                    : client.call(new ImageRequest.Capture(imageId, null)).thenRun(() -> {}))
        .thenApply(copied -> image.getManifest());
  }
}
