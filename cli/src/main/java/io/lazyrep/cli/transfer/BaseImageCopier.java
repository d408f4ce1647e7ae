package io.lazyrep.cli.transfer;

import io.lazyrep.core.backup.ImageClient;
import io.lazyrep.core.backup.ImageDirectory;
import io.lazyrep.core.backup.ImageDownload;
import io.lazyrep.core.backup.ImageManifest;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.storage.WorkerThread;
import io.lazyrep.core.writeset.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;

/** Copies a base backup from the certifier {@code nodeId}. */
record BaseImageCopier(BlockingReactor loop, String nodeId, ImageManifest manifest) {
  /** Returns the copier of the latest base backup that a certifier offers, if there is one. */
  static Optional<BaseImageCopier> findLatest(BlockingReactor loop) {
    return loop
        .runStep(
            () -> ImageClient.collectOffersWithRetry(loop.getReactor(), loop.listCertifierIds()))
        .entrySet()
        .stream()
        .flatMap(
            offer ->
                offer.getValue().backups().stream()
                    .map(manifest -> new BaseImageCopier(loop, offer.getKey(), manifest)))
        .max(Comparator.comparing(copier -> copier.getPosition().version()));
  }

  LogPosition getPosition() {
    return Objects.requireNonNull(manifest.position());
  }

  /**
   * Resumes an interrupted copy of the same backup in {@code directory}, and replaces any other.
   */
  void copyImage(Path directory) throws IOException {
    Optional<ImageDirectory> partial =
        ImageDirectory.open(directory)
            .filter(image -> image.getManifest().id().equals(manifest.id()));
    ImageDirectory image =
        partial.isPresent() ? partial.get() : ImageDirectory.create(directory, manifest);
    String step = "Copying the base image from " + nodeId;
    ImageClient source = loop.connectForImages(nodeId);
    try (WorkerThread worker = new WorkerThread("backup-files");
        var ignored =
            ProgressReporter.watchCount(
                partial.isEmpty()
                    ? step
                    : step + ", resumed at " + ImageDownload.describeProgress(image),
                "MB",
                () -> image.estimateDurableBytes() >> 20,
                manifest.getSizeBytes() >> 20)) {
      DiskQueue disk = new DiskQueue(worker, loop.getReactor());
      loop.runStep(
          () ->
              ImageDownload.copyBlocks(
                      loop.getReactor(), disk, source, image, ImageDownload.Pace.UNLIMITED)
                  .whenComplete((done, failure) -> source.close()));
    }
  }
}
