package io.lazyrep.cli.transfer;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.transfer.BackupDirectory.Manifest;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.BackupCounters;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.WritesetList;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Copies the certifiers' base backup and log to a directory, or appends to an earlier copy. */
public final class BackupWriter {
  private static final long LOG_FILE_BYTES = 8 << 20;
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);
  private static final String LOCK_FILE_NAME = "lock";
  private static final String BASE_LOCK_FILE_NAME = "base-lock";

  private final BlockingReactor loop;
  private final BackupDirectory directory;

  public BackupWriter(BlockingReactor loop, BackupDirectory directory) {
    this.loop = loop;
    this.directory = directory;
  }

  /** The result includes every commit that was acknowledged before this call. */
  public Manifest writeBackup() throws IOException {
    if (loop.fetchCommittedVersion() == 0) {
      throw new CommandException(
          "the cluster has committed nothing, so there is nothing to back up");
    }
    Path lockFile = Files.createDirectories(directory.path()).resolve(LOCK_FILE_NAME);
    if (!Files.exists(lockFile)
        && !Files.exists(directory.getManifestFile())
        && !RecordFiles.listDirectory(directory.path()).isEmpty()) {
      throw new CommandException(directory.path() + " is neither empty nor a backup");
    }
    Files.setPosixFilePermissions(directory.path(), PosixFilePermissions.fromString("rwx------"));
    try (FileChannel lock = openLockFile(lockFile)) {
      if (lock.tryLock() == null) {
        throw new CommandException("another backup is writing to " + directory.path());
      }
      Files.createDirectories(directory.getLogDirectory());
      RecordFiles.syncPath(directory.path().toAbsolutePath().resolve(".."));
      Manifest earlier =
          Files.exists(directory.getManifestFile()) ? directory.readManifest() : copyBase();
      Manifest manifest = appendLog(earlier);
      appendTimes(earlier.end().version());
      RecordFiles.writeRecord(directory.getManifestFile(), Manifest.class, manifest);
      return manifest;
    }
  }

  /**
   * Adds the certifiers' latest base backup if {@code manifest} covers its version, and deletes the
   * one that was added before. It has its own lock, so that other runs can append the log
   * meanwhile.
   */
  public void adoptNewerBase(Manifest manifest) throws IOException {
    try (FileChannel lock = openLockFile(directory.path().resolve(BASE_LOCK_FILE_NAME))) {
      if (lock.tryLock() == null) {
        return;
      }
      long endVersion = manifest.end().version();
      BackupDirectory.Base current = directory.selectBase(manifest, Long.MAX_VALUE);
      BaseImageCopier latest = BaseImageCopier.findLatest(loop).orElse(null);
      long version = latest == null ? 0 : latest.getPosition().version();
      if (latest != null && version > current.position().version() && version <= endVersion) {
        Path target = directory.getNewerImageDirectory(version);
        directory.deleteNewerImagesExcept(List.of(current.imageDirectory(), target));
        latest.copyImage(target);
        directory.deleteNewerImagesExcept(List.of(target));
      }
    }
  }

  /** Throws if a restore of the last version would replay a writeset of formats 1 to 4. */
  public void requireUpgradedBase(Manifest manifest) throws IOException {
    long upgradeVersion = fetchCounters().getOrDefault(BackupCounters.UPGRADE_VERSION, 0L);
    if (directory.selectBase(manifest, Long.MAX_VALUE).position().version() < upgradeVersion) {
      throw new CommandException(
          "%s may not restore, because it needs the log from before the upgrade, up to version %d; run backup again once the certifiers have stored the base backup that is now due"
              .formatted(directory.path(), upgradeVersion));
    }
  }

  private Map<String, Long> fetchCounters() {
    CommandResult result =
        BlockingReactor.waitForResult(loop.submitCommand(new Command.ReadCounters()));
    return ((CommandResult.Counters) result).values();
  }

  private static FileChannel openLockFile(Path file) throws IOException {
    return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  /** While the certifiers have no base backup, their log is complete. */
  private Manifest copyBase() throws IOException {
    Optional<BaseImageCopier> latest = BaseImageCopier.findLatest(loop);
    if (latest.isPresent()) {
      latest.get().copyImage(directory.getImageDirectory());
    }
    LogPosition base = latest.map(BaseImageCopier::getPosition).orElse(LogPosition.START);
    ClusterConfig cluster = loop.getCluster();
    return new Manifest(
        cluster.clusterId(),
        cluster.engine(),
        cluster.database(),
        cluster.owner(),
        base,
        base,
        List.of(),
        Map.of());
  }

  private Manifest appendLog(Manifest earlier) {
    if (!earlier.clusterId().equals(loop.getCluster().clusterId())) {
      throw new CommandException(
          "%s is a backup of cluster %s, expected %s"
              .formatted(directory.path(), earlier.clusterId(), loop.getCluster().clusterId()));
    }
    Map<String, Long> initialCounters = fetchCounters();
    LogCopy copy = new LogCopy(earlier, loop.fetchCommittedVersion());
    Cancellable subscription =
        loop.runStep(
            () ->
                CompletableFuture.completedFuture(
                    loop.getCertifier().subscribe(earlier.end(), copy)));
    try (var ignored =
        ProgressReporter.watchCount(
            "Copying the log after version " + earlier.end().version(),
            "versions",
            () -> copy.position.version(),
            copy.targetVersion)) {
      while (!copy.completion.isDone()) {
        LogPosition previous = copy.position;
        Polling.waitForAll(STALL_TIMEOUT, List.of(copy.completion));
        if (copy.position.equals(previous)) {
          copy.completion.completeExceptionally(
              new CommandException(
                  "no certifier sent version %d within %d s"
                      .formatted(previous.version() + 1, STALL_TIMEOUT.toSeconds())));
        }
      }
      BlockingReactor.waitForResult(copy.completion);
    } finally {
      loop.getReactor().execute(subscription::cancel);
    }
    // Read after the log, so that they include every value that a copied writeset has drawn.
    Map<String, Long> counters = BackupCounters.resumeSetCounters(initialCounters, fetchCounters());
    requireRestorable(earlier, counters);
    // An earlier version of this backup can need a counter that has since been dropped.
    Map<String, Long> allCounters = new LinkedHashMap<>(earlier.counters());
    allCounters.putAll(counters);
    allCounters.keySet().removeAll(BackupCounters.NAMES);
    return new Manifest(
        earlier.clusterId(),
        earlier.engine(),
        earlier.database(),
        earlier.owner(),
        earlier.base(),
        copy.position,
        copy.fileNames,
        allCounters);
  }

  /** Throws if the versions after {@code earlier} could not be restored from this directory. */
  private void requireRestorable(Manifest earlier, Map<String, Long> counters) {
    long unreplayableVersion = counters.getOrDefault(BackupCounters.UNREPLAYABLE_VERSION, 0L);
    if (earlier.base().version() < unreplayableVersion) {
      throw new CommandException(
          "version %d cannot be replayed, and the base of %s is version %d; back up to a new directory once the certifiers have stored the base backup that is now due"
              .formatted(unreplayableVersion, directory.path(), earlier.base().version()));
    }
    long evictedVersion = counters.getOrDefault(BackupCounters.EVICTED_VERSION, 0L);
    if (earlier.end().version() < evictedVersion) {
      throw new CommandException(
          "cannot extend %s, because the certifiers no longer have the sequences that were dropped up to version %d; back up to a new directory"
              .formatted(directory.path(), evictedVersion));
    }
  }

  private void appendTimes(long firstVersion) throws IOException {
    var times =
        (CommandResult.Times)
            BlockingReactor.waitForResult(loop.submitCommand(new Command.ReadTimes(firstVersion)));
    RecordFiles.writeRecord(
        directory.getTimesFile(), BackupTimes.class, directory.readTimes().append(times.seconds()));
  }

  /** Writes on the event loop, which bounds the memory by keeping the stream from running ahead. */
  private final class LogCopy implements CertifierClient.StreamListener {
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    final List<String> fileNames;
    final long targetVersion;
    volatile LogPosition position;
    private final List<CommittedWriteset> buffer = new ArrayList<>();
    private long bufferedBytes;

    LogCopy(Manifest earlier, long targetVersion) {
      fileNames = new ArrayList<>(earlier.logFiles());
      position = earlier.end();
      this.targetVersion = targetVersion;
    }

    @Override
    public void onWritesets(List<CommittedWriteset> writesets) {
      if (completion.isDone()) {
        return;
      }
      buffer.addAll(writesets);
      bufferedBytes += new WritesetList(writesets).estimateBytes();
      position = writesets.get(writesets.size() - 1).getPosition();
      if (bufferedBytes >= LOG_FILE_BYTES || position.version() >= targetVersion) {
        flushBuffer();
      }
      onCommittedVersion(position.version());
    }

    private void flushBuffer() {
      String name = "%020d".formatted(buffer.get(0).version());
      try {
        RecordFiles.writeRecord(
            directory.getLogDirectory().resolve(name),
            WritesetList.class,
            new WritesetList(buffer));
      } catch (IOException exception) {
        completion.completeExceptionally(exception);
      }
      fileNames.add(name);
      buffer.clear();
      bufferedBytes = 0;
    }

    /** The stream calls it only after it has found the start position in the log. */
    @Override
    public void onCommittedVersion(long version) {
      if (position.version() >= targetVersion) {
        completion.complete(null);
      }
    }

    @Override
    public void onUnavailable(String reason, boolean isOtherHistory) {
      completion.completeExceptionally(
          new CommandException(
              "cannot extend "
                  + directory.path()
                  + ", because "
                  + reason
                  + "; back up to a new directory"));
    }
  }
}
