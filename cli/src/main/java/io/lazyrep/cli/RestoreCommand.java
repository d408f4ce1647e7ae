package io.lazyrep.cli;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.transfer.BackupDirectory;
import io.lazyrep.cli.transfer.BackupRestorer;
import io.lazyrep.cli.transfer.BackupTimes;
import io.lazyrep.cli.transfer.VersionDescriber;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "restore",
    description = "Restores a backup into a running cluster that has committed nothing.")
final class RestoreCommand implements Callable<Integer> {
  /** Where the restore stops. */
  static final class Target {
    @Option(
        names = "--version",
        paramLabel = "N",
        description = "The last version to restore. Default: the backup's last.")
    @Nullable Long version;

    @Option(
        names = "--time",
        paramLabel = "TIME",
        converter = TimeConverter.class,
        description = "Restores the commits before this second, such as 2030-01-31T14:03:00Z.")
    @Nullable Instant time;
  }

  /** Accepts ISO 8601, and the output of PostgreSQL's timestamptz. */
  static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
      } catch (DateTimeParseException exception) {
        throw new TypeConversionException(
            "expected a time with its UTC offset, such as 2030-01-31T14:03:00Z or"
                + " '2030-01-31 15:03:00+01', got '"
                + text
                + "'");
      }
    }
  }

  @ArgGroup private @Nullable ClusterLocation location;
  @Mixin private StagingOptions staging = new StagingOptions();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "BACKUP",
      description = "The backup's directory.")
  private Path path = Path.of("");

  @ArgGroup private Target target = new Target();

  @Option(
      names = "--list",
      description =
          "Only checks the backup's log, and prints the time, changed tables and DDL of each version.")
  private boolean isListing;

  @Override
  public Integer call() throws IOException {
    BackupDirectory backup = new BackupDirectory(path);
    BackupDirectory.Manifest manifest = backup.readManifest();
    BackupTimes times = backup.readTimes();
    if (isListing) {
      System.out.println(
          manifest.base().version()
              + (manifest.base().version() == 0 ? " empty database" : " base image"));
      VersionDescriber describer = new VersionDescriber(manifest.engine(), times);
      backup.readLog(
          manifest,
          manifest.base(),
          manifest.end().version(),
          writesets ->
              System.out.print(
                  writesets.stream()
                      .map(
                          writeset ->
                              TerminalLines.escapeLine(describer.describeVersion(writeset)) + "\n")
                      .collect(Collectors.joining())));
    } else if (location == null) {
      throw new CommandException("name the new cluster with --dir or --config");
    } else {
      BackupRestorer.restoreBackup(
          backup, selectVersion(manifest, times), location.readConfig(), staging.workParent);
    }
    return 0;
  }

  private long selectVersion(BackupDirectory.Manifest manifest, BackupTimes times) {
    if (target.time == null) {
      return Objects.requireNonNullElse(target.version, manifest.end().version());
    }
    long version =
        times.findVersionBefore(target.time, manifest.getFirstVersion(), manifest.end().version());
    System.out.printf(
        "The last commit before %s is version %d, of %s%n",
        target.time.truncatedTo(ChronoUnit.SECONDS),
        version,
        times.findTime(version).orElseThrow());
    return version;
  }
}
