package io.lazyrep.cli;

import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.transfer.BackupDirectory;
import io.lazyrep.cli.transfer.BackupWriter;
import io.lazyrep.cli.transfer.BlockingReactor;
import io.lazyrep.core.admin.ApplyFailure;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description =
        "Copies the certifiers' base backup and log to a directory. On an earlier backup's directory, it appends the new versions, and adds a newer base backup.")
final class BackupCommand implements Callable<Integer> {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);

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
    ClusterConfig cluster = location.readConfig();
    try (BlockingReactor loop = new BlockingReactor(cluster)) {
      BackupDirectory backup = new BackupDirectory(path);
      BackupWriter writer = new BackupWriter(loop, backup);
      BackupDirectory.Manifest manifest = writer.writeBackup();
      System.out.printf(
          "%s holds %s%n",
          path,
          backup.readTimes().describeRange(manifest.getFirstVersion(), manifest.end().version()));
      requireNoApplyFailure(cluster, manifest);
      writer.adoptNewerBase(manifest);
      writer.requireUpgradedBase(manifest);
    }
    return 0;
  }

  /** Follows the copy, because a restore of the versions before the failure needs the directory. */
  private static void requireNoApplyFailure(
      ClusterConfig cluster, BackupDirectory.Manifest manifest) {
    List<String> replicaIds = cluster.getNodes(Role.REPLICA).stream().map(NodeConfig::id).toList();
    try (ClusterClient client = new ClusterClient(cluster)) {
      for (var state : client.fetchApplyStates(replicaIds, REPLY_TIMEOUT).entrySet()) {
        ApplyFailure failure = state.getValue().failure();
        if (failure != null
            && failure.isRepeated()
            && failure.position().version() > manifest.base().version()
            && failure.position().version() <= manifest.end().version()) {
          throw new CommandException(
              "%s cannot apply version %d, so only the earlier versions of this backup may restore: %s"
                  .formatted(state.getKey(), failure.position().version(), failure.error()));
        }
      }
    }
  }
}
