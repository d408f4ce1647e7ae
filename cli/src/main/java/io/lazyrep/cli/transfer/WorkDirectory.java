package io.lazyrep.cli.transfer;

import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A private temporary directory, which is deleted with its contents. */
public record WorkDirectory(Path path) implements AutoCloseable {
  public static WorkDirectory create(Path parent) throws IOException {
    return new WorkDirectory(
        Files.createTempDirectory(parent.toAbsolutePath(), "lazyrep-staging-"));
  }

  @Override
  public void close() throws IOException {
    RecordFiles.deleteTree(path);
  }
}
