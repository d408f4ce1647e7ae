package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.certifier.consensus.restart.Generations;
import io.lazyrep.core.storage.CorruptFileException;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;

/** Stores {@link Generations}. The file is replaced atomically. */
final class GenerationFile {
  private GenerationFile() {}

  /** A new data directory, and one of formats 1 to 3, lacks the file. */
  static Generations readGenerations(StorageConfig config) throws IOException {
    try {
      return RecordFiles.readRecord(config.getGenerationFile(), Generations.class);
    } catch (NoSuchFileException absent) {
      return Generations.NONE;
    } catch (CorruptFileException corruption) {
      throw new CorruptStorageException(config.getGenerationFile(), "it fails its checksum");
    }
  }

  static void writeGenerations(StorageConfig config, Generations generations) throws IOException {
    RecordFiles.writeRecord(config.getGenerationFile(), Generations.class, generations);
  }
}
