package io.lazyrep.cli;

import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.VersionSkipper;
import io.lazyrep.core.admin.ApplyFailure;
import io.lazyrep.core.writeset.LogPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "skip-version",
    description = {
      "Makes all replicas omit a committed transaction that none of them can apply, and prints it.",
      "Its changes are lost for good, although its client was told that it committed."
    })
final class SkipVersionCommand implements Callable<Integer> {
  @ArgGroup(multiplicity = "1")
  private ClusterLocation location = new ClusterLocation();

  @Parameters(paramLabel = "VERSION", description = "The version that 'status' names.")
  private long version;

  @Option(names = "--dry-run", description = "Only prints what would be omitted.")
  private boolean isDryRun;

  @Option(
      names = "--without",
      paramLabel = "NODE_ID",
      split = ",",
      description =
          "Replicas that are down. One that has applied the version is rebuilt on its return.")
  private List<String> absentIds = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "How long replicas may take to reach the version, and to pass it. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 60;

  @Override
  public Integer call() throws IOException {
    try (ClusterClient client = new ClusterClient(location.readConfig())) {
      VersionSkipper skipper =
          new VersionSkipper(client, version, absentIds, Duration.ofSeconds(timeoutSeconds));
      Optional<LogPosition> recordedPosition = skipper.findRecordedDecision();
      if (recordedPosition.isPresent()) {
        if (!isDryRun) {
          skipper.announceDecision(recordedPosition.get());
        }
        System.out.println("Version " + version + " is already skipped.");
        return 0;
      }
      ApplyFailure failure = skipper.waitForCommonFailure();
      TerminalLines.printLine("No replica can apply version " + version + ": " + failure.error());
      System.out.println(
          "Its changes, all of which " + (isDryRun ? "would be" : "are") + " omitted:");
      failure.changes().forEach(line -> TerminalLines.printLine("  " + line));
      if (!isDryRun) {
        skipper.recordDecision(failure.position());
        System.out.println("The certifiers have recorded that version " + version + " is skipped.");
        skipper
            .waitForReplicas(skipper.announceDecision(failure.position()))
            .forEach(TerminalLines::printLine);
      }
      return 0;
    }
  }
}
