package io.lazyrep.cli.transfer;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.node.Roles;
import io.lazyrep.core.backup.ImageDirectory;
import io.lazyrep.core.backup.ImageResponse;
import io.lazyrep.core.certification.message.WritesetList;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.replica.engine.RestoreMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A backup outside the cluster: an optional base image in {@code image}, the later writesets in
 * {@code log}, their {@code times}, and {@code manifest}, which is replaced last and so lists only
 * durable files. A later image in {@code image-VERSION} shortens the replay once it is complete.
 */
public record BackupDirectory(Path path) {
  /**
   * What the directory holds.
   *
   * @param base the position of the image, or the start of the log if there is none
   * @param counters at least the certifier's counters at {@code end}
   */
  public record Manifest(
      String clusterId,
      EngineKind engine,
      String database,
      String owner,
      LogPosition base,
      LogPosition end,
      List<String> logFiles,
      Map<String, Long> counters) {
    public long getFirstVersion() {
      return Math.max(1, base.version());
    }
  }

  /** Where a restore starts. At version 0, {@code imageDirectory} is unused. */
  record Base(LogPosition position, Path imageDirectory) {}

  private static final String NEWER_IMAGE_PREFIX = "image-";

  Path getManifestFile() {
    return path.resolve("manifest");
  }

  Path getTimesFile() {
    return path.resolve("times");
  }

  /** A backup of format 1 or 2 has none. */
  public BackupTimes readTimes() throws IOException {
    return Files.exists(getTimesFile())
        ? RecordFiles.readRecord(getTimesFile(), BackupTimes.class)
        : BackupTimes.EMPTY;
  }

  Path getImageDirectory() {
    return path.resolve("image");
  }

  Path getNewerImageDirectory(long version) {
    return path.resolve(NEWER_IMAGE_PREFIX + version);
  }

  /** Returns the latest complete image that does not exceed {@code lastVersion}. */
  Base selectBase(Manifest manifest, long lastVersion) throws IOException {
    Base base = new Base(manifest.base(), getImageDirectory());
    for (Path directory : listNewerImages()) {
      LogPosition position =
          ImageDirectory.open(directory)
              .filter(ImageDirectory::isComplete)
              .map(image -> image.getManifest().position())
              .orElse(LogPosition.START);
      if (position.version() > base.position().version() && position.version() <= lastVersion) {
        base = new Base(position, directory);
      }
    }
    return base;
  }

  void deleteNewerImagesExcept(List<Path> keptDirectories) throws IOException {
    for (Path directory : listNewerImages()) {
      if (!keptDirectories.contains(directory)) {
        ImageDirectory.delete(directory);
      }
    }
  }

  private List<Path> listNewerImages() throws IOException {
    return RecordFiles.listDirectory(path).stream()
        .filter(entry -> entry.getFileName().toString().matches(NEWER_IMAGE_PREFIX + "[0-9]+"))
        .toList();
  }

  Path getLogDirectory() {
    return path.resolve("log");
  }

  public Manifest readManifest() throws IOException {
    if (!Files.exists(getManifestFile())) {
      throw new CommandException(path + " holds no complete backup (its manifest is missing)");
    }
    return RecordFiles.readRecord(getManifestFile(), Manifest.class);
  }

  /**
   * Passes the writesets after {@code start} up to {@code lastVersion} in order, after checking
   * that their running hash continues that of {@code start}.
   */
  public void readLog(
      Manifest manifest,
      LogPosition start,
      long lastVersion,
      Consumer<List<CommittedWriteset>> consumer)
      throws IOException {
    LogPosition position = start;
    // The name of a file is its first version.
    long earlierCount =
        manifest.logFiles().stream()
            .filter(name -> Long.parseLong(name) <= start.version() + 1)
            .count();
    for (Iterator<String> names =
            manifest.logFiles().stream().skip(Math.max(0, earlierCount - 1)).iterator();
        position.version() < lastVersion; ) {
      String name = names.next();
      List<CommittedWriteset> writesets =
          readLogFile(name).stream()
              .filter(
                  writeset ->
                      writeset.version() > start.version() && writeset.version() <= lastVersion)
              .toList();
      for (CommittedWriteset writeset : writesets) {
        if (!writeset.follows(position)) {
          throw new CommandException(
              getLogDirectory().resolve(name)
                  + " does not continue version "
                  + position.version()
                  + " of this backup");
        }
        position = writeset.getPosition();
      }
      consumer.accept(writesets);
    }
  }

  List<CommittedWriteset> readLogFile(String name) throws IOException {
    return RecordFiles.readRecord(getLogDirectory().resolve(name), WritesetList.class).writesets();
  }

  /** Copies the image, if there is one, to {@code engineDirectory}, and checks every block. */
  void extractImage(Manifest manifest, Base base, Path engineDirectory, ClusterConfig cluster)
      throws IOException {
    if (base.position().version() == 0) {
      return;
    }
    ImageDirectory image =
        ImageDirectory.open(base.imageDirectory())
            .orElseThrow(
                () -> new CommandException(base.imageDirectory() + " is missing or corrupt"));
    ImageDirectory copy =
        ImageDirectory.create(engineDirectory.resolveSibling("image"), image.getManifest());
    AtomicLong copiedBytes = new AtomicLong();
    try (var ignored =
        ProgressReporter.watchCount(
            "Checking and copying the base image to " + engineDirectory.getParent(),
            "MB",
            () -> copiedBytes.get() >> 20,
            image.getManifest().getSizeBytes() >> 20)) {
      for (long index = 0; index < image.getBlockCount(); index++) {
        ImageResponse.Block block = image.readBlock(index);
        copy.writeBlock(index, block);
        copiedBytes.addAndGet(block.bytes().length);
      }
    }
    RestoreMarker.markBackup(copy);
    Files.move(copy.getFilesDirectory(), engineDirectory);
    Roles.reassignEngineFiles(engineDirectory, manifest.clusterId(), cluster);
  }
}
