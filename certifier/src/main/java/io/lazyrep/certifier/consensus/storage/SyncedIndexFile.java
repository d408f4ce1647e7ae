package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * The last index that the only node of a cluster has fsynced. In the log itself, a corrupt last
 * batch looks like a torn write, and no other node can report that it was committed.
 */
final class SyncedIndexFile {
  private SyncedIndexFile() {}

  /** Returns 0 if the file is missing or invalid, as after a crash during its creation. */
  static long readIndex(StorageConfig config) throws IOException {
    try {
      return ByteBuffer.wrap(FileOperations.readChecksummedFile(config.getSyncedIndexFile()))
          .getLong();
    } catch (CorruptStorageException unusable) {
      return 0;
    }
  }

  static void writeIndex(StorageConfig config, long index) throws IOException {
    byte[] payload = ByteBuffer.allocate(Long.BYTES).putLong(index).array();
    try (FileChannel channel = config.opener().openFile(config.getSyncedIndexFile())) {
      RecordFiles.writeFully(channel, FileOperations.addChecksum(payload), 0);
      FileOperations.syncData(channel);
    }
  }
}
