package io.lazyrep.cli.transfer;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * A file with which one command asks the running import for the cutover. The request lasts while
 * the file is locked, so it ends with that command. The import writes the outcome into the file.
 */
final class CutoverRequest {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final char SUCCESS = '+';
  private static final char FAILURE = '-';

  private final Path file;

  CutoverRequest(ImportDirectory directory) {
    file = directory.getPath().resolve("cutover");
  }

  /** Returns once the cluster accepts writes, or throws. */
  void waitForCutover(ImportDirectory directory) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE);
        var ignored = channel.lock()) {
      channel.truncate(0);
      System.out.println("Waiting for the running import to catch up and cut over");
      while (channel.size() == 0) {
        if (directory.tryLock() && channel.size() == 0) {
          throw new CommandException("the import has stopped; see its output");
        }
        Polling.sleep(POLL_INTERVAL);
      }
      String outcome =
          new String(
              RecordFiles.readRange(channel, 0, (int) channel.size()), StandardCharsets.UTF_8);
      if (outcome.charAt(0) != SUCCESS) {
        throw new CommandException(outcome.substring(1));
      }
      System.out.println(outcome.substring(1) + "\nThe running import prints the comparison");
    }
  }

  boolean isPending() throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      return channel.tryLock() == null && channel.size() == 0;
    } catch (NoSuchFileException absent) {
      return false;
    }
  }

  void reportOutcome(boolean isSuccess, String message) throws IOException {
    if (isPending()) {
      Files.writeString(file, (isSuccess ? SUCCESS : FAILURE) + message);
    }
  }
}
