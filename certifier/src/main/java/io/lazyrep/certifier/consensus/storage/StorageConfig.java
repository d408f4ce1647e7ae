package io.lazyrep.certifier.consensus.storage;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Where and how a node stores its Raft state.
 *
 * @param sharedMemoryFile outside the data directory, on a tmpfs
 * @param recordLifetime how long after its last write {@code sharedMemoryFile} confirms a disk
 * @param nodeIds all certifiers
 */
public record StorageConfig(
    Path dataDirectory,
    Path sharedMemoryFile,
    Duration recordLifetime,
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

  public Path getSnapshotDirectory() {
    return getRaftDirectory().resolve("snapshots");
  }
}
