package io.lazyrep.replica.rebuild;

import io.lazyrep.core.backup.ImageDirectory;
import io.lazyrep.core.backup.ImageManifest;
import io.lazyrep.core.backup.ImageTransferException;
import io.lazyrep.core.storage.CorruptFileException;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.core.writeset.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a rebuild, beside the engine's directory. Once a rebuild has begun, a restart
 * continues it and never opens the old data. All methods block.
 */
final class RebuildFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RebuildFiles.class);

  /** PostgreSQL needs a few WAL segments of 16 MiB. */
  private static final long FULL_DISK_BYTES = 64 << 20;

  private static final String KEPT_DATA_PREFIX = "other-history-";

  private final Path engineDirectory;
  private final Path causeFile;
  private final Path imageDirectory;

  RebuildFiles(Path engineDirectory) {
    this.engineDirectory = engineDirectory;
    causeFile = engineDirectory.resolveSibling("rebuild-cause");
    imageDirectory = engineDirectory.resolveSibling("rebuild-image");
  }

  Optional<RebuildCause> readCause() throws IOException {
    try {
      return Optional.of(RecordFiles.readRecord(causeFile, RebuildCause.class));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    } catch (CorruptFileException corruption) {
      // This kind is safe for any cause, because it deletes nothing.
      return Optional.of(new RebuildCause(corruption.toString(), RebuildCause.Kind.OTHER_HISTORY));
    }
  }

  /** Whether the disk is so full that it explains the engine's failures. */
  boolean isDiskFull() throws IOException {
    return Files.getFileStore(causeFile.resolveSibling(".")).getUsableSpace() < FULL_DISK_BYTES;
  }

  void writeCause(RebuildCause cause) throws IOException {
    RecordFiles.writeRecord(causeFile, RebuildCause.class, cause);
  }

  /**
   * Creates an empty file for each of the skipped {@code positions}, which states that the data
   * omits it from now on. If the data, which ends at {@code dataVersion}, has already passed a
   * position without that file, a rebuild begins first. Returns the cause of that rebuild.
   */
  Optional<RebuildCause> acknowledgeSkips(List<LogPosition> positions, long dataVersion)
      throws IOException {
    for (LogPosition position : positions) {
      Path file =
          engineDirectory.resolveSibling(
              "skipped-%d-%x".formatted(position.version(), position.hash()));
      if (Files.exists(file)) {
        continue;
      }
      if (position.version() <= dataVersion) {
        writeCause(
            new RebuildCause(
                "an operator has skipped version %d in this replica's absence"
                    .formatted(position.version()),
                RebuildCause.Kind.OTHER_HISTORY));
      }
      RecordFiles.syncPath(Files.createFile(file));
      RecordFiles.syncPath(file.resolveSibling("."));
    }
    return readCause();
  }

  /** Returns the copy that an interrupted attempt left, unless it was already installed. */
  Optional<ImageDirectory> openImage() throws IOException {
    return ImageDirectory.open(imageDirectory)
        .filter(image -> Files.exists(image.getFilesDirectory()));
  }

  /**
   * The old data stays until the copy is complete, unless the disk cannot hold both. If that data
   * must be kept, the copy does not start until the operator has made room.
   */
  ImageDirectory createImage(ImageManifest manifest, RebuildCause cause) throws IOException {
    Optional<ImageDirectory> partial = openImage();
    if (partial.isEmpty() && cause.kind() == RebuildCause.Kind.OTHER_HISTORY) {
      requireSpaceBesideOldData(manifest, cause);
    }
    ImageDirectory image =
        partial.isPresent()
            ? partial.get().recycle(imageDirectory, manifest)
            : ImageDirectory.create(imageDirectory, manifest);
    if (Files.getFileStore(imageDirectory).getUsableSpace() < 2 * manifest.getSizeBytes()) {
      removeOldData(cause);
    }
    return image;
  }

  private void requireSpaceBesideOldData(ImageManifest manifest, RebuildCause cause)
      throws IOException {
    Path directory = causeFile.toAbsolutePath().resolveSibling(".").normalize();
    long missingBytes =
        manifest.getSizeBytes() + FULL_DISK_BYTES - Files.getFileStore(directory).getUsableSpace();
    if (missingBytes > 0) {
      removeOldData(cause);
      throw new ImageTransferException(
          "the copy needs %d MB more disk space; move or delete the old data in %s*"
              .formatted((missingBytes >> 20) + 1, directory.resolve(KEPT_DATA_PREFIX)));
    }
  }

  /** Makes {@code image}, or else an empty directory, the engine's, and ends the rebuild. */
  void installImage(Optional<ImageDirectory> image, RebuildCause cause) throws IOException {
    removeOldData(cause);
    if (image.isPresent()) {
      RecordFiles.moveDurably(image.get().getFilesDirectory(), engineDirectory);
    }
    ImageDirectory.delete(imageDirectory);
    Files.delete(causeFile);
    RecordFiles.syncPath(causeFile.resolveSibling("."));
  }

  private void removeOldData(RebuildCause cause) throws IOException {
    if (cause.kind() == RebuildCause.Kind.OTHER_HISTORY && Files.exists(engineDirectory)) {
      Path kept = Files.createTempDirectory(causeFile.resolveSibling("."), KEPT_DATA_PREFIX);
      RecordFiles.moveDurably(engineDirectory, kept.resolve(engineDirectory.getFileName()));
      LOG.warn("the old data is in {}; delete it once it is not needed", kept);
    }
    RecordFiles.deleteTree(engineDirectory);
  }
}
