package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.backup.ImageFile;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Lists the files of a running server that a base backup needs. The omissions are those that the
 * manual allows under "Backing Up the Data Directory".
 */
final class DataFiles extends SimpleFileVisitor<Path> {
  /** The directory is copied without its contents. The WAL follows among the final files. */
  private static final Set<String> EMPTIED_DIRECTORIES =
      Set.of(
          "pg_wal",
          "pg_replslot",
          "pg_dynshmem",
          "pg_notify",
          "pg_serial",
          "pg_snapshots",
          "pg_stat_tmp",
          "pg_subtrans");

  /** The control file is read separately. {@code t3_16384} is a temporary relation. */
  private static final Pattern OMITTED_NAME =
      Pattern.compile(
          "postmaster\\.(pid|opts)|pg_control|backup_label.*|pg_internal\\.init.*|pgsql_tmp.*|t[0-9]+_[0-9].*|.*\\.tmp");

  private final Path root;
  private final List<ImageFile> files = new ArrayList<>();

  private DataFiles(Path root) {
    this.root = root;
  }

  /** Blocks. The paths are relative to {@code root}. */
  static List<ImageFile> listFiles(Path root, Path dataDirectory) throws IOException {
    DataFiles visitor = new DataFiles(root);
    Files.walkFileTree(dataDirectory, visitor);
    return List.copyOf(visitor.files);
  }

  @Override
  public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
    if (isOmitted(directory)) {
      return FileVisitResult.SKIP_SUBTREE;
    }
    files.add(new ImageFile(root.relativize(directory).toString(), true, 0));
    return EMPTIED_DIRECTORIES.contains(directory.getFileName().toString())
        ? FileVisitResult.SKIP_SUBTREE
        : FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
    String path = root.relativize(file).toString();
    if (attributes.isSymbolicLink() && file.endsWith("pg_wal")) {
      files.add(new ImageFile(path, true, 0));
    } else if (!attributes.isRegularFile()) {
      throw new IOException(
          file + " is not a regular file, and a backup cannot include tablespaces or links");
    } else if (!isOmitted(file)) {
      files.add(new ImageFile(path, false, attributes.size()));
    }
    return FileVisitResult.CONTINUE;
  }

  /** The WAL records the removal of a file that the server has just deleted. */
  @Override
  public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
    if (failure instanceof NoSuchFileException) {
      return FileVisitResult.CONTINUE;
    }
    throw failure;
  }

  private static boolean isOmitted(Path path) {
    return OMITTED_NAME.matcher(path.getFileName().toString()).matches();
  }
}
