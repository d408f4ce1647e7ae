package io.lazyrep.core.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Stored bytes do not match their checksum. */
public final class CorruptFileException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptFileException(Path file, long offset) {
    super(file + " is corrupt at offset " + offset);
  }
}
