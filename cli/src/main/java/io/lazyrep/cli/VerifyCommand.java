package io.lazyrep.cli;

import io.lazyrep.cli.admin.ChecksumComparison;
import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ReplicaVerifier;
import io.lazyrep.core.config.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description =
        "Compares all replicas' table checksums at one version. Exit code 0 only if all are identical.")
final class VerifyCommand implements Callable<Integer> {
  @ArgGroup(multiplicity = "1")
  private ClusterLocation location = new ClusterLocation();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "How long replicas may take to reach a common version. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 60;

  @Override
  public Integer call() throws IOException {
    return printComparison(location.readConfig(), Duration.ofSeconds(timeoutSeconds)) ? 0 : 1;
  }

  /** Returns whether all replicas are identical. */
  static boolean printComparison(ClusterConfig cluster, Duration timeout) {
    try (ClusterClient client = new ClusterClient(cluster)) {
      ChecksumComparison comparison = ReplicaVerifier.compare(client, timeout);
      comparison.describe().forEach(System.out::println);
      return comparison.isIdentical();
    }
  }
}
