package io.lazyrep.cli.node;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.FormatVersion;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * An exclusively locked data directory that belongs to one node of one cluster.
 *
 * <p>Its identity is the name of an empty file. Creating that file is atomic, and it has no content
 * that a power loss could tear.
 */
public final class DataDirectory implements AutoCloseable {
  private static final String LOCK_FILE_NAME = "lock";
  private static final String ARCHIVE_PREFIX = "removed-";
  private static final Pattern IDENTITY =
      Pattern.compile("identity_format=([0-9]+)_cluster=([^_]+)_node=(.+)");

  /** A killed process releases its lock only after the kernel has freed its memory. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(3);

  private final FileChannel lockChannel;

  private DataDirectory(FileChannel lockChannel) {
    this.lockChannel = lockChannel;
  }

  /**
   * Creates the directory if needed, locks it, checks or records its identity, and closes it to
   * other accounts.
   */
  public static DataDirectory open(ClusterConfig cluster, NodeConfig node) throws IOException {
    Path path = Files.createDirectories(node.dataDirectory());
    FileChannel channel =
        FileChannel.open(
            path.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (!Polling.waitUntil(LOCK_TIMEOUT, () -> tryLock(channel))) {
        throw new CommandException("data directory " + path + " is locked by another process");
      }
      checkIdentity(path, cluster.clusterId(), node.id());
      restrictAccess(path);
      return new DataDirectory(channel);
    } catch (IOException | RuntimeException exception) {
      channel.close();
      throw exception;
    }
  }

  /** Whether {@code path} holds more than what {@link #open} creates. */
  public static boolean hasState(Path path) throws IOException {
    return Files.exists(path)
        && listEntries(path).stream().anyMatch(name -> !IDENTITY.matcher(name).matches());
  }

  /**
   * Moves the state of {@code node} to a new subdirectory. The data directory itself stays, because
   * it may be a mount point or a symbolic link.
   */
  public static void archiveState(ClusterConfig cluster, NodeConfig node) throws IOException {
    Path path = node.dataDirectory();
    if (!hasState(path)) {
      return;
    }
    try (DataDirectory ignored = open(cluster, node)) {
      Path archive = Files.createTempDirectory(path, ARCHIVE_PREFIX);
      for (String name : listEntries(path)) {
        if (!IDENTITY.matcher(name).matches() && !name.startsWith(ARCHIVE_PREFIX)) {
          RecordFiles.moveDurably(path.resolve(name), archive.resolve(name));
        }
      }
      RecordFiles.syncPath(path);
    }
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  /** The files have all rows and password verifiers, and the modes of the process's umask. */
  private static void restrictAccess(Path path) {
    try {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException exception) {
      throw new CommandException(
          "cannot set mode 0700 on data directory %s, which the node's user must own: %s"
              .formatted(path, exception.getMessage()));
    }
  }

  private static boolean tryLock(FileChannel channel) {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException exception) {
      return false;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void checkIdentity(Path path, String clusterId, String nodeId) throws IOException {
    List<String> entries = listEntries(path);
    Path identityFile =
        path.resolve(
            "identity_format=%d_cluster=%s_node=%s"
                .formatted(FormatVersion.CURRENT, clusterId, nodeId));
    if (entries.isEmpty()) {
      Files.createFile(identityFile);
      RecordFiles.syncPath(path);
      RecordFiles.syncPath(path.resolve(".."));
      return;
    }
    List<Matcher> identities =
        entries.stream().map(IDENTITY::matcher).filter(Matcher::matches).toList();
    if (identities.isEmpty()) {
      throw new CommandException(
          "data directory " + path + " is neither empty nor a lazyrep data directory");
    }
    for (Matcher identity : identities) {
      FormatVersion.requireReadable(path, Integer.parseInt(identity.group(1)));
      requireEqual(path, "cluster id", identity.group(2), clusterId);
      requireEqual(path, "node id", identity.group(3), nodeId);
    }
    if (Integer.parseInt(identities.get(0).group(1)) < FormatVersion.CURRENT) {
      // From now on the directory gets records that the older release cannot read.
      RecordFiles.moveDurably(path.resolve(identities.get(0).group()), identityFile);
    }
  }

  private static void requireEqual(Path path, String name, String actual, String expected) {
    if (!actual.equals(expected)) {
      throw new CommandException(
          "data directory %s has %s %s, expected %s".formatted(path, name, actual, expected));
    }
  }

  /** Omits the lock file, and the entry that a mount point has. */
  private static List<String> listEntries(Path path) throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      return entries
          .map(entry -> entry.getFileName().toString())
          .filter(name -> !name.equals(LOCK_FILE_NAME) && !name.equals("lost+found"))
          .toList();
    }
  }
}
