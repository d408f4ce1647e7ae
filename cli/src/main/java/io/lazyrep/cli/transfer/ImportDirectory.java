package io.lazyrep.cli.transfer;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;

/**
 * The files of an online import, which outlast an interruption. One process uses them at a time.
 */
final class ImportDirectory implements AutoCloseable {
  private static final String LOCK_NAME = "lock";

  private final Path path;
  private final FileChannel lockFile;

  ImportDirectory(ImportOptions options) throws IOException {
    Path parent = options.workParent().toRealPath();
    path = parent.resolve("lazyrep-import-" + options.cluster().clusterId());
    try {
      Files.createDirectory(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (FileAlreadyExistsException exists) {
      // The name is predictable, and other users can write to the default parent.
      if (!Files.getOwner(path, LinkOption.NOFOLLOW_LINKS)
          .equals(Files.getOwner(Path.of("/proc/self")))) {
        throw new CommandException(path + " belongs to another user", exists);
      }
    }
    lockFile = FileChannel.open(path.resolve(LOCK_NAME), CREATE, WRITE);
  }

  /** Returns false while another process holds the lock. */
  boolean tryLock() throws IOException {
    return lockFile.tryLock() != null;
  }

  Path getPath() {
    return path;
  }

  Path getEngineDirectory() {
    return path.resolve("engine");
  }

  Path getSpoolDirectory() {
    return path.resolve("changes");
  }

  /** It holds one record of each type. */
  <T> Optional<T> readRecord(Class<T> type) throws IOException {
    Path file = path.resolve(type.getSimpleName());
    return Files.exists(file) ? Optional.of(RecordFiles.readRecord(file, type)) : Optional.empty();
  }

  <T> void writeRecord(Class<T> type, T value) throws IOException {
    RecordFiles.writeRecord(path.resolve(type.getSimpleName()), type, value);
  }

  /**
   * Deletes everything but the lock and a request for the cutover. The import's state goes first,
   * so that none resumes.
   */
  void deleteContents() throws IOException {
    Files.deleteIfExists(path.resolve(ImportState.class.getSimpleName()));
    for (Path entry : RecordFiles.listDirectory(path)) {
      if (!entry.endsWith(LOCK_NAME) && !entry.endsWith(CutoverRequest.FILE_NAME)) {
        RecordFiles.deleteTree(entry);
      }
    }
  }

  void deleteDirectory() throws IOException {
    deleteContents();
    RecordFiles.deleteTree(path);
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }
}
