package io.lazyrep.cli.transfer;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.node.Roles;
import io.lazyrep.core.backup.ImageDirectory;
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
import java.util.function.Consumer;

/**
 * A backup outside the cluster: an optional base image in {@code image}, the later writesets in
 * {@code log}, their {@code times}, and {@code manifest}, which is replaced last and so lists only
 * durable files.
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

  Path getLogDirectory() {
    return path.resolve("log");
  }

  public Manifest readManifest() throws IOException {
    if (!Files.exists(getManifestFile())) {
      throw new CommandException(path + " holds no complete backup (its manifest is missing)");
    }
    return RecordFiles.readRecord(getManifestFile(), Manifest.class);
  }

  /** Passes the writesets up to {@code lastVersion} in order, after checking their running hash. */
  public void readLog(
      Manifest manifest, long lastVersion, Consumer<List<CommittedWriteset>> consumer)
      throws IOException {
    LogPosition position = manifest.base();
    for (Iterator<String> names = manifest.logFiles().iterator();
        position.version() < lastVersion; ) {
      String name = names.next();
      List<CommittedWriteset> writesets =
          readLogFile(name).stream().filter(writeset -> writeset.version() <= lastVersion).toList();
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
  void extractImage(Manifest manifest, Path engineDirectory, ClusterConfig cluster)
      throws IOException {
    if (manifest.base().version() == 0) {
      return;
    }
    ImageDirectory image =
        ImageDirectory.open(getImageDirectory())
            .orElseThrow(
                () -> new CommandException(getImageDirectory() + " is missing or corrupt"));
    ImageDirectory copy =
        ImageDirectory.create(engineDirectory.resolveSibling("image"), image.getManifest());
    for (long index = 0; index < image.getBlockCount(); index++) {
      copy.writeBlock(index, image.readBlock(index));
    }
    RestoreMarker.markBackup(copy);
    Files.move(copy.getFilesDirectory(), engineDirectory);
    Roles.reassignEngineFiles(engineDirectory, manifest.clusterId(), cluster);
  }
}
