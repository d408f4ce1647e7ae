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
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one backup: it copies a replica's image, which {@link ImageVerifier} must accept. */
final class BackupJob {
  private static final Logger LOG = LoggerFactory.getLogger(BackupJob.class);

  private static final Duration DISK_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final Reactor reactor;
  private final BackupStore store;
  private final DiskHealth disk;
  private final List<String> replicaIds;
  private final Supplier<CompletableFuture<Long>> committedVersion;
  private final ImageDownload.Pace pace;
  private final CompletableFuture<ImageManifest> copy = new CompletableFuture<>();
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
        .thenCompose(
            offers -> {
              ImageClient source = new ImageClient(reactor, selectSource(offers));
              return watchTransfer(
                  source,
                  source
                      .fetchManifest(new ImageRequest.Open(true))
                      .thenCompose(
                          manifest ->
                              storeImage(source, manifest.id(), store.createImage(manifest))));
            });
  }

  /**
   * Like {@link #takeBackup}, but continues {@code partial} while its source still has that image
   * open.
   */
  CompletableFuture<ImageManifest> resumeBackup(
      ImageDirectory partial, boolean isComparisonOptional) {
    String imageId = partial.getManifest().id();
    return collectOffers(isComparisonOptional)
        .thenCompose(
            offers -> {
              offers.values().removeIf(offer -> !offer.holdsImage(imageId));
              if (offers.isEmpty()) {
                throw new ImageTransferException(
                    "no replica still has the image of the interrupted backup " + imageId);
              }
              LOG.info(
                  "resuming backup {} at {}", imageId, ImageDownload.describeProgress(partial));
              ImageClient source = new ImageClient(reactor, offers.keySet().iterator().next());
              return watchTransfer(
                  source, storeImage(source, imageId, CompletableFuture.completedFuture(partial)));
            });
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
    CompletableFuture<ImageManifest> transfer =
        target.thenCompose(image -> copyImage(source, image));
    Futures.continueOn(
        reactor, transfer, () -> copy.complete(transfer.join()), copy::completeExceptionally);
    return copy.handle((copied, failure) -> new ImageRequest.Close(imageId))
        .thenCompose(source::call)
        .handle((closed, failure) -> copy.join());
  }

  private CompletableFuture<ImageManifest> copyImage(ImageClient client, ImageDirectory image) {
    String imageId = image.getManifest().id();
    LOG.info("taking backup {} from {}", imageId, client.getNodeId());
    if (!needsWitness && replicaIds.size() > 1) {
      LOG.warn("backup {} is compared with no second replica, because none answers", imageId);
    }
    return new ImageCopy(reactor, store.getDisk(), client, image, pace)
        .copyImage(
            () ->
                needsWitness
                    ? ImageVerifier.verifyImage(
                        reactor, client, imageId, replicaIds, committedVersion)
                    : client.call(new ImageRequest.Capture(imageId, null)).thenRun(() -> {}))
        .thenApply(copied -> image.getManifest());
  }
}
