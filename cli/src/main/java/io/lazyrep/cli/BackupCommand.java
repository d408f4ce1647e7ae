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
      BackupDirectory.Manifest manifest =
          new BackupWriter(loop, new BackupDirectory(path)).writeBackup();
      System.out.printf(
          "%s holds versions %d to %d%n",
          path, manifest.getFirstVersion(), manifest.end().version());
    }
    return 0;
  }
}
