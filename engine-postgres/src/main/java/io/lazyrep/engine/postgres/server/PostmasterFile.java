package io.lazyrep.engine.postgres.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The content of {@code postmaster.pid} while a server accepts connections. */
public record PostmasterFile(long processId, String port, String socketDirectory) {
  static final String NAME = "postmaster.pid";

  private static final int STATUS_LINE_INDEX = 7;

  /** Returns nothing unless the file says that the server is ready. */
  public static Optional<PostmasterFile> read(Path dataDirectory) throws IOException {
    try {
      List<String> lines = Files.readAllLines(dataDirectory.resolve(NAME));
      return lines.size() > STATUS_LINE_INDEX && lines.get(STATUS_LINE_INDEX).startsWith("ready")
          ? Optional.of(
              new PostmasterFile(Long.parseLong(lines.get(0)), lines.get(3), lines.get(4)))
          : Optional.empty();
    } catch (NoSuchFileException exception) {
      return Optional.empty();
    }
  }

  public Path getSocket() {
    return Path.of(socketDirectory, ".s.PGSQL." + port);
  }
}
