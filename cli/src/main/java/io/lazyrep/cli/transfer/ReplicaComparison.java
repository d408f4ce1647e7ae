package io.lazyrep.cli.transfer;

import io.lazyrep.cli.admin.ChecksumComparison;
import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.admin.ReplicaVerifier;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;

/** Compares the replicas with the copy in a {@link StagingEngine}. */
final class ReplicaComparison {
  static final Duration VERIFY_TIMEOUT = Duration.ofMinutes(1);

  static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(250);

  private ReplicaComparison() {}

  /**
   * Waits until the replicas have the image of {@code version}, and calls {@link #checkReplicas}.
   */
  static boolean compareImage(
      ClusterConfig cluster, long version, Map<String, String> expectedChecksums) {
    try (ClusterClient client = new ClusterClient(cluster)) {
      AtomicReference<String> progress = new AtomicReference<>("");
      try (var ignored =
          new ProgressReporter(
              "The cluster is at version "
                  + version
                  + ". Waiting for the replicas to copy the image",
              progress::toString)) {
        do {
          Polling.sleep(STATUS_INTERVAL);
          progress.set(describeLaggingReplicas(client, version));
        } while (!progress.toString().isEmpty());
      }
      return checkReplicas(
          ReplicaVerifier.compareWholeTables(client, VERIFY_TIMEOUT), version, expectedChecksums);
    }
  }

  /** Returns an empty text if every replica serves and has applied {@code version}. */
  static String describeLaggingReplicas(ClusterClient client, long version) {
    // The request keeps lazy replicas current.
    client.fetchApplyStates(
        client.getCluster().getNodes(Role.REPLICA).stream().map(NodeConfig::id).toList(),
        STATUS_TIMEOUT);
    return ClusterStatus.collect(client, STATUS_TIMEOUT, node -> node.role() == Role.REPLICA)
        .nodes()
        .stream()
        .filter(node -> node.config().role() == Role.REPLICA)
        .filter(
            node ->
                !node.status().isUp()
                    || Objects.requireNonNullElse(node.status().appliedVersion(), 0L) < version)
        .map(node -> node.config().id() + ": " + node.status().detail())
        .collect(Collectors.joining("; "));
  }

  /**
   * Throws if the replicas differ. Returns whether they were compared with the copy too, which
   * needs their checksums to be of its {@code version}.
   */
  static boolean checkReplicas(
      ChecksumComparison replicas, long version, Map<String, String> expectedChecksums) {
    Map<String, Map<String, String>> checksums = new LinkedHashMap<>(replicas.checksumsByReplica());
    boolean isUnchanged = replicas.version() == version;
    if (isUnchanged) {
      checksums.put("the copy", expectedChecksums);
    }
    ChecksumComparison comparison =
        new ChecksumComparison(
            replicas.version(),
            checksums,
            replicas.failuresByReplica(),
            replicas.uncomparedTables());
    if (!comparison.isIdentical()) {
      throw new CommandException(String.join("\n", comparison.describe()));
    }
    System.out.println(
        replicas.describe().get(0)
            + (isUnchanged ? ", and equal to the copy" : "; clients have already changed them"));
    return isUnchanged;
  }
}
