package io.lazyrep.certifier.consensus.storage;

import java.nio.file.Path;
import java.util.List;

/**
 * Where and how a node stores its Raft state.
 *
 * @param sharedMemoryFile outside the data directory, on a tmpfs
 * @param trustsRecord whether {@code sharedMemoryFile} may confirm a disk
 * @param nodeIds all certifiers
 */
public record StorageConfig(
    Path dataDirectory,
    Path sharedMemoryFile,
    boolean trustsRecord,
    String nodeId,
    List<String> nodeIds,
    int segmentBytes,
    FileOpener opener) {
  Path getRaftDirectory() {
    return dataDirectory.resolve("raft");
  }

  Path getLogDirectory() {
    return getRaftDirectory().resolve("log");
  }

  Path getVoterFile() {
    return getRaftDirectory().resolve("voter");
  }

  Path getGenerationFile() {
    return getRaftDirectory().resolve("generations");
  }

  Path getSyncedIndexFile() {
    return getRaftDirectory().resolve("synced-index");
  }

  public Path getSnapshotDirectory() {
    return getRaftDirectory().resolve("snapshots");
  }
}
