package io.lazyrep.core.backup;

import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.storage.DiskQueue;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the blocks that an {@link ImageDirectory} lacks, a fixed number at a time, so that the
 * source's disk, the network and the local disk work at once and memory stays bounded. Bytes that
 * an earlier copy has left are compared with the source's, and count for no rate if they are equal.
 */
public final class ImageDownload {
  private static final Logger LOG = LoggerFactory.getLogger(ImageDownload.class);

  static final int BLOCKS_IN_FLIGHT = 16;

  /** How much of a timer's lateness is made up for. */
  private static final long MAX_CATCH_UP_NANOS = 2_000_000;

  /**
   * How fast a download may be.
   *
   * @param syncIntervalBytes what an interruption can lose. Small syncs delay other writers of the
   *     same disk less, and large ones are faster.
   * @param isExempt whether {@link #UNLIMITED} applies instead at the moment
   */
  public record Pace(long bytesPerSecond, long syncIntervalBytes, BooleanSupplier isExempt) {
    public static final Pace UNLIMITED = new Pace(Long.MAX_VALUE, 64 << 20);

    public Pace(long bytesPerSecond, long syncIntervalBytes) {
      this(bytesPerSecond, syncIntervalBytes, () -> false);
    }

    public Pace withoutRateLimit() {
      return new Pace(Long.MAX_VALUE, syncIntervalBytes, isExempt);
    }

    private Pace selectCurrent() {
      return isExempt.getAsBoolean() ? UNLIMITED : this;
    }
  }

  private final Scheduler scheduler;
  private final DiskQueue disk;
  private final ImageClient source;
  private final ImageDirectory target;
  private final Pace pace;
  private final LongFunction<ImageRequest> readRequests;
  private final BitSet existingBlocks;
  private final BlockLayout layout;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private long nextBlockIndex;
  private long writtenBlocks;
  private long unsyncedBytes;
  private long unchangedBytes;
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
      LongFunction<ImageRequest> readRequests,
      BitSet existingBlocks) {
    this.readRequests = readRequests;
    this.existingBlocks = existingBlocks;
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
    LongFunction<ImageRequest> readRequests = index -> new ImageRequest.Read(imageId, index);
    return disk.supply(target::findExistingBlocks)
        .thenCompose(
            existing ->
                new ImageDownload(scheduler, disk, source, target, pace, readRequests, existing)
                    .start());
  }

  /** Like {@link #copyBlocks}, for the copy of the engine's {@code log}. */
  static CompletableFuture<Void> copyLogBlocks(
      Scheduler scheduler, DiskQueue disk, ImageClient source, ImageDirectory log, Pace pace) {
    String imageId = log.getManifest().id();
    LongFunction<ImageRequest> readRequests = index -> new ImageRequest.ReadLog(imageId, index);
    return new ImageDownload(scheduler, disk, source, log, pace, readRequests, new BitSet())
        .start();
  }

  private CompletableFuture<Void> start() {
    requestBlocks();
    return result;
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
      if (unchangedBytes > 0) {
        LOG.info("{} MB of the earlier copy were unchanged", unchangedBytes >> 20);
      }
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

  private CompletableFuture<? extends ImageResponse> fetchBlock(long blockIndex) {
    if (!existingBlocks.get(Math.toIntExact(blockIndex))) {
      // Counted at the request. Counted on arrival, a whole window would travel as one burst.
      delayNextRequest(blockIndex);
      return source.call(readRequests.apply(blockIndex), ImageResponse.Block.class);
    }
    String imageId = target.getManifest().id();
    return disk.supply(() -> target.computeDigest(blockIndex))
        .thenCompose(
            digest ->
                source.call(
                    new ImageRequest.ReadIfChanged(imageId, blockIndex, digest),
                    ImageResponse.class))
        .whenComplete(
            (response, failure) -> {
              if (response instanceof ImageResponse.Block) {
                delayNextRequest(blockIndex);
              }
            });
  }

  private void delayNextRequest(long blockIndex) {
    long now = scheduler.getNanoTime();
    nextRequestNanoTime =
        now
            + Math.max(-MAX_CATCH_UP_NANOS, nextRequestNanoTime - now)
            + TimeUnit.SECONDS.toNanos(layout.getBlock(blockIndex).length())
                / pace.selectCurrent().bytesPerSecond();
  }

  private void requestBlock(long blockIndex) {
    lastSubmission =
        lastSubmission.thenAcceptBoth(
            fetchBlock(blockIndex), (ignored, response) -> writeBlock(blockIndex, response));
    lastSubmission.exceptionally(
        failure -> {
          result.completeExceptionally(failure);
          return null;
        });
  }

  private void writeBlock(long blockIndex, ImageResponse response) {
    int length = layout.getBlock(blockIndex).length();
    unchangedBytes += response instanceof ImageResponse.Unchanged ? length : 0;
    unsyncedBytes += length;
    boolean isSyncDue =
        unsyncedBytes >= pace.selectCurrent().syncIntervalBytes()
            || blockIndex + 1 == target.getBlockCount();
    unsyncedBytes = isSyncDue ? 0 : unsyncedBytes;
    disk.run(
        () -> writeOnDiskThread(blockIndex, response, isSyncDue),
        () -> {
          writtenBlocks++;
          requestBlocks();
        },
        result::completeExceptionally);
  }

  private void writeOnDiskThread(long blockIndex, ImageResponse response, boolean isSyncDue)
      throws IOException {
    if (!hasWriteFailed) {
      hasWriteFailed = true;
      if (response instanceof ImageResponse.Unchanged unchanged) {
        target.keepBlock(blockIndex, unchanged.checksum());
      } else {
        target.writeBlock(blockIndex, (ImageResponse.Block) response);
      }
      if (isSyncDue) {
        target.syncBlocks(blockIndex + 1);
      }
      hasWriteFailed = false;
    }
  }
}
