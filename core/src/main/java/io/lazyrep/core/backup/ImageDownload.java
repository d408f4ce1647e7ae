package io.lazyrep.core.backup;

import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.storage.DiskQueue;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * Copies the blocks that an {@link ImageDirectory} lacks, a fixed number at a time, so that the
 * source's disk, the network and the local disk work at once and memory stays bounded.
 */
public final class ImageDownload {
  static final int BLOCKS_IN_FLIGHT = 16;

  /** How much of a timer's lateness is made up for. */
  private static final long MAX_CATCH_UP_NANOS = 2_000_000;

  /**
   * How fast a download may be.
   *
   * @param syncIntervalBytes what an interruption can lose. Small syncs delay other writers of the
   *     same disk less, and large ones are faster.
   */
  public record Pace(long bytesPerSecond, long syncIntervalBytes) {
    public static final Pace UNLIMITED = new Pace(Long.MAX_VALUE, 64 << 20);

    public Pace withoutRateLimit() {
      return new Pace(Long.MAX_VALUE, syncIntervalBytes);
    }
  }

  private final Scheduler scheduler;
  private final DiskQueue disk;
  private final ImageClient source;
  private final ImageDirectory target;
  private final Pace pace;
  private final LongFunction<ImageRequest> readRequests;
  private final BlockLayout layout;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private long nextBlockIndex;
  private long writtenBlocks;
  private long unsyncedBytes;
  private long nextRequestNanoTime;
  private boolean isDelayed;

  /** Confined to the disk thread. No block after a failed one may be recorded as durable. */
  private boolean hasWriteFailed;

  /** Passes the blocks to the disk queue in order. */
  private CompletableFuture<Void> lastSubmission = CompletableFuture.completedFuture(null);

  private ImageDownload(
      Scheduler scheduler,
      DiskQueue disk,
      ImageClient source,
      ImageDirectory target,
      Pace pace,
      LongFunction<ImageRequest> readRequests) {
    this.readRequests = readRequests;
    this.scheduler = scheduler;
    this.disk = disk;
    this.source = source;
    this.target = target;
    this.pace = pace;
    layout = new BlockLayout(target.getManifest().files());
    nextBlockIndex = target.getDurableBlocks();
    writtenBlocks = nextBlockIndex;
    nextRequestNanoTime = scheduler.getNanoTime();
  }

  /** Completes once every listed block is durable. Closing {@code source} makes it fail. */
  public static CompletableFuture<Void> copyBlocks(
      Scheduler scheduler, DiskQueue disk, ImageClient source, ImageDirectory target, Pace pace) {
    String imageId = target.getManifest().id();
    return copyBlocks(
        scheduler,
        disk,
        source,
        target,
        pace,
        blockIndex -> new ImageRequest.Read(imageId, blockIndex));
  }

  /** {@code readRequests} creates the request for a block index. */
  static CompletableFuture<Void> copyBlocks(
      Scheduler scheduler,
      DiskQueue disk,
      ImageClient source,
      ImageDirectory target,
      Pace pace,
      LongFunction<ImageRequest> readRequests) {
    ImageDownload download = new ImageDownload(scheduler, disk, source, target, pace, readRequests);
    download.requestBlocks();
    return download.result;
  }

  /** Returns text such as "12 of 300 MB". */
  public static String describeProgress(ImageDirectory target) {
    return (target.estimateDurableBytes() >> 20)
        + " of "
        + (target.getManifest().getSizeBytes() >> 20)
        + " MB";
  }

  private void requestBlocks() {
    if (writtenBlocks == target.getBlockCount()) {
      result.complete(null);
    }
    while (!result.isDone()
        && !isDelayed
        && nextBlockIndex < target.getBlockCount()
        && nextBlockIndex - writtenBlocks < BLOCKS_IN_FLIGHT) {
      long delayNanos = nextRequestNanoTime - scheduler.getNanoTime();
      if (delayNanos > 0) {
        isDelayed = true;
        scheduler.schedule(
            Duration.ofNanos(delayNanos),
            () -> {
              isDelayed = false;
              requestBlocks();
            });
      } else {
        requestBlock(nextBlockIndex++);
      }
    }
  }

  private void requestBlock(long blockIndex) {
    // Counted at the request. Counted on arrival, a whole window would travel as one burst.
    long now = scheduler.getNanoTime();
    nextRequestNanoTime =
        now
            + Math.max(-MAX_CATCH_UP_NANOS, nextRequestNanoTime - now)
            + TimeUnit.SECONDS.toNanos(layout.getBlock(blockIndex).length())
                / pace.bytesPerSecond();
    lastSubmission =
        lastSubmission.thenAcceptBoth(
            source.call(readRequests.apply(blockIndex), ImageResponse.Block.class),
            (ignored, block) -> writeBlock(blockIndex, block));
    lastSubmission.exceptionally(
        failure -> {
          result.completeExceptionally(failure);
          return null;
        });
  }

  private void writeBlock(long blockIndex, ImageResponse.Block block) {
    int length = block.bytes().length;
    unsyncedBytes += length;
    boolean isSyncDue =
        unsyncedBytes >= pace.syncIntervalBytes() || blockIndex + 1 == target.getBlockCount();
    unsyncedBytes = isSyncDue ? 0 : unsyncedBytes;
    disk.run(
        () -> writeOnDiskThread(blockIndex, block, isSyncDue),
        () -> {
          writtenBlocks++;
          requestBlocks();
        },
        result::completeExceptionally);
  }

  private void writeOnDiskThread(long blockIndex, ImageResponse.Block block, boolean isSyncDue)
      throws IOException {
    if (!hasWriteFailed) {
      hasWriteFailed = true;
      target.writeBlock(blockIndex, block);
      if (isSyncDue) {
        target.syncBlocks(blockIndex + 1);
      }
      hasWriteFailed = false;
    }
  }
}
