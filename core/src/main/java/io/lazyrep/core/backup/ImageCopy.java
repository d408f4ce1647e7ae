package io.lazyrep.core.backup;

import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.storage.DiskQueue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts or resumes the copy of an image. The engine's log is copied beside the base files and
 * during the capture, so the source retains only the log files that are in transit.
 */
public final class ImageCopy {
  private static final Logger LOG = LoggerFactory.getLogger(ImageCopy.class);
  private static final Duration LOG_POLL_INTERVAL = Duration.ofMillis(100);

  private final Scheduler scheduler;
  private final DiskQueue disk;
  private final ImageClient source;
  private final ImageDirectory target;
  private final ImageDownload.Pace pace;
  private final String imageId;

  /** Completes once the capture has ended, or either download has failed. */
  private final CompletableFuture<Void> captureEnd = new CompletableFuture<>();

  private CompletableFuture<?> logRound = CompletableFuture.completedFuture(null);

  /** {@code pace} does not limit the rate of the log, which must equal that of its growth. */
  public ImageCopy(
      Scheduler scheduler,
      DiskQueue disk,
      ImageClient source,
      ImageDirectory target,
      ImageDownload.Pace pace) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.source = source;
    this.target = target;
    this.pace = pace;
    imageId = target.getManifest().id();
  }

  /**
   * Completes once the target is complete. Only an image for which {@code capture} has succeeded
   * gets a position, so a complete one has passed the checks of that step.
   */
  public CompletableFuture<Void> copyImage(Supplier<CompletableFuture<Void>> capture) {
    if (target.getManifest().position() != null) {
      return copyFinalFiles();
    }
    return disk.perform(() -> target.recordSource(source.getNodeId()))
        .thenCompose(recorded -> disk.supply(target::openLog))
        .thenCompose(
            log -> {
              copyLog(log);
              ImageDownload.copyBlocks(scheduler, disk, source, target, pace)
                  .thenCompose(copied -> source.call(new ImageRequest.EndBaseCopy(imageId)))
                  .thenRun(() -> LOG.info("the files of image {} are copied", imageId))
                  .thenCompose(ended -> capture.get())
                  .thenAccept(captureEnd::complete)
                  .exceptionally(this::fail);
              return captureEnd
                  .thenCompose(captured -> logRound)
                  .thenCompose(
                      copied -> source.fetchManifest(new ImageRequest.CompleteManifest(imageId)))
                  .thenCompose(
                      manifest -> disk.perform(() -> target.completeManifest(manifest, log)));
            })
        .thenCompose(completed -> copyFinalFiles());
  }

  /** The source releases no log file meanwhile. */
  private CompletableFuture<Void> copyFinalFiles() {
    return ImageDownload.copyBlocks(scheduler, disk, source, target, pace.withoutRateLimit());
  }

  /** Repeats itself until {@link #captureEnd}. A resumed copy can lack blocks of listed files. */
  private void copyLog(ImageDirectory log) {
    if (captureEnd.isDone()) {
      return;
    }
    CompletableFuture<Boolean> round =
        copyLogFiles(log).thenCompose(copied -> copyNextLogFiles(log));
    logRound = round;
    round
        .thenAccept(
            hasCopied ->
                scheduler.schedule(
                    hasCopied ? Duration.ZERO : LOG_POLL_INTERVAL, () -> copyLog(log)))
        .exceptionally(this::fail);
  }

  /** Returns whether the source has listed a file. */
  private CompletableFuture<Boolean> copyNextLogFiles(ImageDirectory log) {
    ImageManifest manifest = log.getManifest();
    return source
        .call(
            new ImageRequest.ListLog(imageId, manifest.files().size()),
            ImageResponse.LogFiles.class)
        .thenCompose(
            reply -> {
              List<ImageFile> files = reply.files();
              return files.isEmpty()
                  ? CompletableFuture.completedFuture(false)
                  : disk.perform(() -> log.extendManifest(manifest.appendFiles(files, null)))
                      .thenCompose(extended -> copyLogFiles(log))
                      .thenApply(copied -> true);
            });
  }

  private CompletableFuture<Void> copyLogFiles(ImageDirectory log) {
    return ImageDownload.copyLogBlocks(scheduler, disk, source, log, pace.withoutRateLimit());
  }

  private @Nullable Void fail(Throwable failure) {
    captureEnd.completeExceptionally(failure);
    return null;
  }
}
