package io.lazyrep.cli;

import io.lazyrep.cli.admin.ChecksumComparison;
import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.admin.ReplicaVerifier;
import io.lazyrep.core.admin.ReplicaAdminRequest;
import io.lazyrep.core.config.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description = {
      "Compares all replicas' checksums of each table or key range. Exit code 0 only if all are identical, and no index is invalid.",
      "A replica that differs from the majority is taken out of service and rebuilt."
    })
final class VerifyCommand implements Callable<Integer> {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  @ArgGroup(multiplicity = "1")
  private ClusterLocation location = new ClusterLocation();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "How long replicas may take to reach a common version. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 60;

  @Option(
      names = "--no-rebuild",
      description = "Leaves a replica in service that differs from the majority.")
  private boolean skipsRebuild;

  @Override
  public Integer call() throws IOException {
    try (ClusterClient client = new ClusterClient(location.readConfig())) {
      ChecksumComparison comparison = printComparison(client, Duration.ofSeconds(timeoutSeconds));
      // An invalid index is no difference of the data, so it outvotes no replica.
      List<String> invalidIndexes =
          ClusterStatus.collect(
                  client,
                  REPLY_TIMEOUT,
                  node -> comparison.checksumsByReplica().containsKey(node.id()))
              .describeInvalidIndexes();
      invalidIndexes.forEach(TerminalLines::printLine);
      if (!skipsRebuild) {
        comparison.findOutvotedReplicas().forEach(id -> requestRebuild(client, id));
      }
      return comparison.isIdentical() && invalidIndexes.isEmpty() ? 0 : 1;
    }
  }

  /** Returns whether all replicas are identical. */
  static boolean printComparison(ClusterConfig cluster, Duration timeout) {
    try (ClusterClient client = new ClusterClient(cluster)) {
      return printComparison(client, timeout).isIdentical();
    }
  }

  private static ChecksumComparison printComparison(ClusterClient client, Duration timeout) {
    ChecksumComparison comparison = ReplicaVerifier.compare(client, timeout, System.err::println);
    comparison.describe().forEach(TerminalLines::printLine);
    return comparison;
  }

  private static void requestRebuild(ClusterClient client, String replicaId) {
    var request = new ReplicaAdminRequest.Rebuild("its checksums differ from the majority's");
    var response = client.call(ReplicaAdminRequest.PROTOCOL, replicaId, request);
    Polling.waitForAll(REPLY_TIMEOUT, List.of(response));
    System.out.println(
        Polling.takeResult(response).isPresent()
            ? replicaId
                + " is out of service and is being rebuilt; 'status' shows its progress."
                + " It keeps its old data in other-history-* in its data directory, until you delete that."
            : replicaId + " did not answer the request to rebuild; stop it, or run verify again");
  }
}
