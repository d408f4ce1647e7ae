package io.lazyrep.certifier.consensus.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Data that was fsynced is missing or fails its checksum. */
public final class CorruptStorageException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptStorageException(Path file, String problem) {
    super(file + " is corrupt: " + problem);
  }
}
