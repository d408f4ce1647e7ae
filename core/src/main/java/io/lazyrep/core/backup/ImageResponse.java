package io.lazyrep.core.backup;

import io.lazyrep.core.storage.RecordFiles;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.List;

/** Replies to {@link ImageRequest}. */
public sealed interface ImageResponse {
  /** With {@link #HEARTBEAT_CALL_ID}, it only shows that the sender is alive. */
  record Reply(long callId, ImageResponse response) {
    public static final long HEARTBEAT_CALL_ID = 0;
    public static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);
  }

  /**
   * @param isServing whether the sender is a replica in service
   * @param canOpen whether it also has room for another image with files
   * @param openImageIds the images that a replica has open
   * @param backups the complete backups that a certifier stores
   */
  record Offer(
      boolean isServing,
      boolean canOpen,
      boolean isRebuilding,
      List<String> openImageIds,
      List<ImageManifest> backups)
      implements ImageResponse {
    public boolean holdsImage(String imageId) {
      return openImageIds.contains(imageId)
          || backups.stream().anyMatch(backup -> backup.id().equals(imageId));
    }
  }

  record Manifest(ImageManifest manifest) implements ImageResponse {}

  /** {@code checksum} is the CRC32C of {@code bytes} when they were first read from the engine. */
  record Block(byte[] bytes, int checksum) implements ImageResponse {
    public static Block of(byte[] bytes) {
      return new Block(bytes, RecordFiles.computeChecksum(ByteBuffer.wrap(bytes)));
    }

    public boolean isIntact() {
      return checksum == of(bytes).checksum();
    }

    /** Among the blocks of 300 GB, {@code checksum} would sometimes miss a change. */
    byte[] computeDigest() {
      try {
        return MessageDigest.getInstance("SHA-256").digest(bytes);
      } catch (NoSuchAlgorithmException exception) {
        throw new IllegalStateException("every JVM has SHA-256", exception);
      }
    }
  }

  record Checksums(TableChecksums checksums) implements ImageResponse {}

  record Done() implements ImageResponse {}

  record Refused(String reason) implements ImageResponse {}

  /** The next complete log files after the durable ones. */
  record LogFiles(List<ImageFile> files) implements ImageResponse {}

  /** The size of the base files of an image that is opened now, or 0 if it is unknown. */
  record Size(long sizeBytes) implements ImageResponse {}

  /** Replaces a {@link Block} whose bytes the receiver has. */
  record Unchanged(int checksum) implements ImageResponse {}
}
