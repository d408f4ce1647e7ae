package io.lazyrep.cli;

import io.lazyrep.cli.transfer.BackupDirectory;
import io.lazyrep.cli.transfer.BackupWriter;
import io.lazyrep.cli.transfer.BlockingReactor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description =
        "Copies the certifiers' base backup and log to a directory. On an earlier backup's directory, it appends the new versions.")
final class BackupCommand implements Callable<Integer> {
  @ArgGroup(multiplicity = "1")
  private ClusterLocation location = new ClusterLocation();

  @Option(
      names = "--to",
      required = true,
      paramLabel = "BACKUP",
      description = "The backup's directory.")
  private Path path = Path.of("");

  @Override
  public Integer call() throws IOException {
    try (BlockingReactor loop = new BlockingReactor(location.readConfig())) {
      BackupDirectory backup = new BackupDirectory(path);
      BackupDirectory.Manifest manifest = new BackupWriter(loop, backup).writeBackup();
      System.out.printf(
          "%s holds %s%n",
          path,
          backup.readTimes().describeRange(manifest.getFirstVersion(), manifest.end().version()));
    }
    return 0;
  }
}
