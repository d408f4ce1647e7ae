package io.lazyrep.cli;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.transfer.BackupDirectory;
import io.lazyrep.cli.transfer.BackupRestorer;
import io.lazyrep.core.writeset.CommittedWriteset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = "Restores a backup into a running cluster that has committed nothing.")
final class RestoreCommand implements Callable<Integer> {
  @ArgGroup private @Nullable ClusterLocation location;
  @Mixin private StagingOptions staging = new StagingOptions();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "BACKUP",
      description = "The backup's directory.")
  private Path path = Path.of("");

  @Option(
      names = "--version",
      paramLabel = "N",
      description = "The last version to restore. Default: the backup's last.")
  private @Nullable Long version;

  @Option(
      names = "--list",
      description =
          "Only checks the backup's log, and prints the tables that each version changed.")
  private boolean isListing;

  @Override
  public Integer call() throws IOException {
    BackupDirectory backup = new BackupDirectory(path);
    BackupDirectory.Manifest manifest = backup.readManifest();
    if (isListing) {
      System.out.println(
          manifest.base().version()
              + (manifest.base().version() == 0 ? " empty database" : " base image"));
      backup.readLog(
          manifest,
          manifest.end().version(),
          writesets ->
              System.out.print(
                  writesets.stream()
                      .map(RestoreCommand::describeWriteset)
                      .collect(Collectors.joining())));
    } else if (location == null) {
      throw new CommandException("name the new cluster with --dir or --config");
    } else {
      BackupRestorer.restoreBackup(
          backup,
          Objects.requireNonNullElse(version, manifest.end().version()),
          location.readConfig(),
          staging.workParent);
    }
    return 0;
  }

  private static String describeWriteset(CommittedWriteset writeset) {
    return writeset.version()
        + (writeset.changesSchema() ? " schema " : " rows ")
        + String.join(" ", writeset.tables())
        + "\n";
  }
}
