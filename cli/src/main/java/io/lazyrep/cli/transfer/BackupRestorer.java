package io.lazyrep.cli.transfer;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.node.Roles;
import io.lazyrep.cli.transfer.BackupDirectory.Manifest;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.schema.DatabaseLocale;
import io.lazyrep.engine.postgres.schema.LocaleFinder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;

/**
 * Replays a backup up to a version in a staging engine, and seeds a new cluster with the result.
 */
public final class BackupRestorer {
  private BackupRestorer() {}

  public static void restoreBackup(
      BackupDirectory backup, long version, ClusterConfig cluster, Path workParent)
      throws IOException {
    Manifest manifest = backup.readManifest();
    if (version < manifest.getFirstVersion() || version > manifest.end().version()) {
      throw new CommandException(
          "--version: expected %d to %d, the versions in %s, got %d"
              .formatted(
                  manifest.getFirstVersion(), manifest.end().version(), backup.path(), version));
    }
    requireEqual(
        "engine",
        manifest.engine().name().toLowerCase(Locale.ROOT),
        cluster.engine().name().toLowerCase(Locale.ROOT));
    requireEqual("database", manifest.database(), cluster.database());
    requireEqual("owner", manifest.owner(), cluster.owner());
    Roles.checkEngineInstalled(cluster);
    BackupDirectory.Base base = backup.selectBase(manifest, version);
    try (BlockingReactor loop = new BlockingReactor(cluster);
        WorkDirectory work = WorkDirectory.create(workParent)) {
      ClusterSeeder seeder = new ClusterSeeder(loop);
      Path engineDirectory = work.path().resolve("engine");
      backup.extractImage(manifest, base, engineDirectory, cluster);
      try (StagingEngine engine =
          new StagingEngine(
              loop,
              base.position().version() > 0
                  ? cluster
                  : applySourceLocale(backup, manifest, cluster),
              engineDirectory)) {
        try (var ignored =
            new ProgressReporter("Starting the base image", () -> "rebuilding its indexes")) {
          engine.start();
        }
        if (!engine.getPosition().equals(base.position())) {
          throw new CommandException(
              "the image in %s holds %s, expected %s"
                  .formatted(backup.path(), engine.getPosition(), base.position()));
        }
        try (var ignored =
            ProgressReporter.watchCount(
                "Replaying the log after version "
                    + base.position().version()
                    + " up to version "
                    + version,
                "versions",
                () -> engine.getPosition().version(),
                version)) {
          SkippedVersions skipped = SkippedVersions.fromCounters(manifest.counters());
          backup.readLog(
              manifest,
              base.position(),
              version,
              writesets ->
                  engine.applyWritesets(writesets.stream().map(skipped::filterWriteset).toList()));
        }
        Roles.resetOwnerPassword(engineDirectory, cluster);
        seeder.seedCluster(
            engine,
            SkippedVersions.removeDecisionsAfter(manifest.counters(), version),
            version < manifest.end().version());
      }
    }
  }

  /** Without an image, the staging engine creates the database, which needs the source's locale. */
  private static ClusterConfig applySourceLocale(
      BackupDirectory backup, Manifest manifest, ClusterConfig cluster) throws IOException {
    if (cluster.engine() != EngineKind.POSTGRES
        || DatabaseLocale.findConfigured(cluster).isPresent()) {
      return cluster;
    }
    LocaleFinder finder = new LocaleFinder();
    for (String name : manifest.logFiles()) {
      backup.readLogFile(name).forEach(writeset -> finder.addChanges(writeset.changes()));
      Optional<DatabaseLocale> locale = finder.getLocale();
      if (locale.isPresent()) {
        return locale.get().applyTo(cluster);
      }
    }
    return cluster;
  }

  private static void requireEqual(String name, String backupValue, String clusterValue) {
    if (!backupValue.equals(clusterValue)) {
      throw new CommandException(
          "the backup has %s \"%s\", but the cluster has \"%s\""
              .formatted(name, backupValue, clusterValue));
    }
  }
}
