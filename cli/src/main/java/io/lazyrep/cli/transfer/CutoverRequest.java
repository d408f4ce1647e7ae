package io.lazyrep.cli.transfer;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.error.CommandException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file with which one command asks the running import for the cutover. The request lasts while
 * the file is locked, so it ends with that command. The import replaces it with the outcome.
 */
final class CutoverRequest {
  static final String FILE_NAME = "cutover";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final String SUCCESS = "+";
  private static final String FAILURE = "-";

  /** Its group is the timeout in seconds, or empty. */
  private static final Pattern REQUEST = Pattern.compile("timeout=(\\d*)\n");

  private final Path file;

  CutoverRequest(ImportDirectory directory) {
    file = directory.getPath().resolve(FILE_NAME);
  }

  /**
   * Returns once the cluster accepts writes, or throws.
   *
   * @param timeout null for that of the running import
   */
  void waitForCutover(ImportDirectory directory, @Nullable Duration timeout) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE);
        var ignored = channel.lock()) {
      String request = "timeout=" + (timeout == null ? "" : timeout.toSeconds()) + "\n";
      Channels.newOutputStream(channel.truncate(0)).write(request.getBytes(StandardCharsets.UTF_8));
      System.out.println("Waiting for the running import to catch up and cut over");
      while (true) {
        boolean hasStopped = directory.tryLock();
        String outcome = readText(channel);
        if (outcome.startsWith(SUCCESS)) {
          System.out.println(outcome.substring(1) + "\nThe running import prints the comparison");
          return;
        } else if (outcome.startsWith(FAILURE)) {
          throw new CommandException(outcome.substring(1));
        } else if (hasStopped) {
          throw new CommandException(
              "the import has stopped; see its output. If it had closed the source, repeat this command or use --abort");
        }
        Polling.sleep(POLL_INTERVAL);
      }
    }
  }

  boolean isPending() throws IOException {
    return findTimeout(Duration.ZERO).isPresent();
  }

  /** Returns the timeout of the pending request, or nothing if there is no request. */
  synchronized Optional<Duration> findTimeout(Duration defaultTimeout) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      Matcher request = REQUEST.matcher(channel.tryLock() == null ? readText(channel) : "");
      if (!request.matches()) {
        return Optional.empty();
      }
      String seconds = request.group(1);
      return Optional.of(
          seconds.isEmpty() ? defaultTimeout : Duration.ofSeconds(Long.parseLong(seconds)));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  void reportOutcome(boolean isSuccess, String message) throws IOException {
    if (isPending()) {
      Files.writeString(file, (isSuccess ? SUCCESS : FAILURE) + message);
    }
  }

  /** Closing any other descriptor of the file would release this process's lock. */
  private static String readText(FileChannel channel) throws IOException {
    return new String(
        Channels.newInputStream(channel.position(0)).readAllBytes(), StandardCharsets.UTF_8);
  }
}
