package io.lazyrep.core.backup;

import io.lazyrep.core.runtime.Protocol;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Requests for the images that replicas make and certifiers store.
 *
 * <p>A replica's image is copied while it keeps applying, in the order {@link Open}, {@link Read}
 * of the base files, {@link EndBaseCopy}, {@link Capture}, {@link CompleteManifest}, {@link Read}
 * of the final files, and {@link Close}. Each step after the first may be repeated. Until {@link
 * CompleteManifest}, {@link ListLog} and {@link ReadLog} copy the engine's log beside these steps.
 */
public sealed interface ImageRequest {
  Protocol<Call, ImageResponse.Reply> PROTOCOL =
      new Protocol<>("image", Call.class, ImageResponse.Reply.class);

  /** A request and the id that its reply repeats. */
  record Call(long callId, ImageRequest request) {}

  /** Answered with an {@link ImageResponse.Offer}. */
  record Describe() implements ImageRequest {}

  /** Without files, the image serves only to compare checksums. */
  record Open(boolean hasFiles) implements ImageRequest {}

  record Read(String imageId, long blockIndex) implements ImageRequest {}

  record EndBaseCopy(String imageId) implements ImageRequest {}

  /**
   * Fixes the state of the image. It is refused if the replica is past {@code version} or runs out
   * of writesets before it.
   *
   * @param version null for the applied version, at which checksums are then unavailable
   */
  record Capture(String imageId, @Nullable Long version) implements ImageRequest {}

  record ComputeChecksums(String imageId, ChecksumPlan plan) implements ImageRequest {}

  record CompleteManifest(String imageId) implements ImageRequest {}

  record Close(String imageId) implements ImageRequest {}

  /** Takes a replica whose checksums differ from the majority's out of service and rebuilds it. */
  record Rebuild(String reason) implements ImageRequest {}

  /**
   * Makes a certifier take a backup, or join the one that it is taking. Answered once the backup is
   * logged.
   *
   * @param replicaRotation the index of the replica that is preferred as the source
   */
  record TakeBackup(int replicaRotation) implements ImageRequest {}

  /** Begins the upload of a seed to a certifier, or extends its manifest with the final files. */
  record StoreManifest(ImageManifest manifest) implements ImageRequest {}

  record Write(String imageId, long blockIndex, ImageResponse.Block block)
      implements ImageRequest {}

  /**
   * Makes the first {@code blockCount} blocks durable. Each of their writes must have succeeded.
   */
  record Sync(String imageId, long blockCount) implements ImageRequest {}

  /**
   * Releases the first {@code durableFileCount} log files on the source. Answered with {@link
   * ImageResponse.LogFiles}.
   */
  record ListLog(String imageId, int durableFileCount) implements ImageRequest {}

  /** Like {@link Read}, for the blocks of the log files. */
  record ReadLog(String imageId, long blockIndex) implements ImageRequest {}

  /** Answered by a replica in service with an {@link ImageResponse.Size}. */
  record MeasureSize() implements ImageRequest {}

  /**
   * Like {@link Read}, but answered with {@link ImageResponse.Unchanged} if the block has {@code
   * digest}, which is that of the receiver's bytes.
   */
  record ReadIfChanged(String imageId, long blockIndex, byte[] digest) implements ImageRequest {
    public ImageResponse createResponse(ImageResponse.Block block) {
      return Arrays.equals(digest, block.computeDigest())
          ? new ImageResponse.Unchanged(block.checksum())
          : block;
    }
  }
}
