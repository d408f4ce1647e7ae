package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.certifier.consensus.restart.VoterState;
import io.lazyrep.core.Hashing;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.TreeSet;

/**
 * Stores a {@link VoterState}. The file is overwritten in place, which takes one fdatasync, and is
 * atomic for node ids of ordinary length because the state then fits in one disk sector.
 */
final class VoterFile {
  private static final Codec<Content> CODEC = Codec.of(Content.class);

  record Content(int nodeCount, long nodeIdsHash, VoterState state) {}

  private VoterFile() {}

  /** Refuses a changed set of certifiers, whose majorities need not overlap with the old ones. */
  static VoterState readState(StorageConfig config) throws IOException {
    Content content = CODEC.decode(FileOperations.readChecksummedFile(config.getVoterFile()));
    if (content.nodeIdsHash() != hashNodeIds(config)) {
      throw new IOException(
          "the configuration lists the certifiers %s, but the cluster was formed with %d under other ids; a certifier can be replaced, but must keep its id"
              .formatted(config.nodeIds(), content.nodeCount()));
    }
    return content.state();
  }

  static void writeState(StorageConfig config, VoterState state) throws IOException {
    Content content = new Content(config.nodeIds().size(), hashNodeIds(config), state);
    try (FileChannel channel = config.opener().openFile(config.getVoterFile())) {
      RecordFiles.writeFully(channel, FileOperations.addChecksum(CODEC.encode(content)), 0);
      FileOperations.syncData(channel);
    }
  }

  private static long hashNodeIds(StorageConfig config) {
    return Hashing.hash(0, String.join(",", new TreeSet<>(config.nodeIds())));
  }
}
