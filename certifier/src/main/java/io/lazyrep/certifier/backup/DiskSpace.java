package io.lazyrep.certifier.backup;

/**
 * The use of a certifier's disk. Only a base backup lets the log be truncated, so the log must
 * leave room for the next one.
 *
 * @param minimumBytes {@code certifier.min_free_disk_mb}
 * @param nextBackupBytes what the next backup will add to the disk
 * @param reclaimableBytes the log that this backup will free
 */
record DiskSpace(long usableBytes, long minimumBytes, long nextBackupBytes, long reclaimableBytes) {
  static final DiskSpace UNLIMITED = new DiskSpace(Long.MAX_VALUE / 2, 0, 0, 0);

  /** Returns how much the log can grow until it takes the room of the next backup. */
  long getLogRoomBytes() {
    return usableBytes - minimumBytes - nextBackupBytes;
  }

  boolean canStore(long sizeBytes) {
    return usableBytes - minimumBytes > sizeBytes;
  }

  /**
   * Whether updates must wait. They wait for the room of the next backup only if that backup still
   * fits and will free enough, because the wait could otherwise not end.
   */
  boolean isLow() {
    long roomBytes = getLogRoomBytes();
    return usableBytes < minimumBytes
        || (roomBytes < 0 && usableBytes >= nextBackupBytes && roomBytes + reclaimableBytes >= 0);
  }
}
