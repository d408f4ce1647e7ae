package io.lazyrep.certifier.consensus.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Opens the log's files. Tests substitute channels that lose unsynced writes or run out of space.
 */
@FunctionalInterface
public interface FileOpener {
  FileOpener DEFAULT =
      file ->
          FileChannel.open(
              file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);

  /** Opens {@code file} for reading and writing, and creates it if it is missing. */
  FileChannel openFile(Path file) throws IOException;
}
