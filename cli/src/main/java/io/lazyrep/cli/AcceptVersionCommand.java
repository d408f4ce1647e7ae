package io.lazyrep.cli;

import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.VersionSkipper;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "accept-version",
    description = {
      "Lets the replicas that cannot apply a version copy the only replica that has applied it.",
      "Rows that this replica lacks are then lost for good, also in the next base backup."
    })
final class AcceptVersionCommand implements Callable<Integer> {
  @ArgGroup(multiplicity = "1")
  private ClusterLocation location = new ClusterLocation();

  @Parameters(paramLabel = "VERSION", description = "The version that 'status' names.")
  private long version;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long replicas may take to reach the version. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 60;

  @Override
  public Integer call() throws IOException {
    try (ClusterClient client = new ClusterClient(location.readConfig())) {
      new VersionSkipper(client, version, List.of(), Duration.ofSeconds(timeoutSeconds))
          .acceptVersion();
      System.out.println("The certifiers have recorded that version " + version + " is accepted.");
      return 0;
    }
  }
}
