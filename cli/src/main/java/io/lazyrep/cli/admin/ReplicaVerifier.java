package io.lazyrep.cli.admin;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.admin.ReplicaAdminRequest;
import io.lazyrep.core.admin.ReplicaAdminResponse;
import io.lazyrep.core.admin.ReplicaAdminResponse.Checksums;
import io.lazyrep.core.admin.ReplicaAdminResponse.Refused;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Gets the checksums of all replicas at one version, without stopping updates.
 *
 * <p>A replica can only checksum a version that it has not passed. The first attempt uses the
 * committed version, which suffices on an idle cluster. Later attempts add the number of versions
 * that were committed during a lead time, which doubles with each attempt.
 */
public final class ReplicaVerifier {
  private static final Duration FIRST_LEAD_TIME = Duration.ofMillis(50);
  private static final Duration MAX_LEAD_TIME = Duration.ofSeconds(2);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterClient client;
  private final Map<String, String> excludedReplicas = new TreeMap<>();
  private long deadline;

  private ReplicaVerifier(ClusterClient client, Duration timeout) {
    this.client = client;
    this.deadline = System.nanoTime() + timeout.toNanos();
  }

  /**
   * Compares the replicas.
   *
   * @param timeout for reaching a common version; computing the checksums may take longer
   */
  public static ChecksumComparison compare(ClusterClient client, Duration timeout) {
    return new ReplicaVerifier(client, timeout).run();
  }

  private ChecksumComparison run() {
    long version = fetchCommittedVersion();
    Duration leadTime = Duration.ZERO;
    while (true) {
      ChecksumComparison result = attempt(version, leadTime);
      boolean isComplete = result.failuresByReplica().keySet().equals(excludedReplicas.keySet());
      if (isComplete) {
        return result;
      }
      if (getRemainingMillis() == 0) {
        if (!excludeRecovering()) {
          return result;
        }
        deadline = System.nanoTime() + REPLY_TIMEOUT.toNanos();
      }
      leadTime = leadTime.isZero() ? FIRST_LEAD_TIME : leadTime.multipliedBy(2);
      leadTime = Collections.min(List.of(leadTime, MAX_LEAD_TIME));
      long before = fetchCommittedVersion();
      Polling.sleep(leadTime);
      long after = fetchCommittedVersion();
      version = after + (after - before);
    }
  }

  private ChecksumComparison attempt(long version, Duration leadTime) {
    var request = new ReplicaAdminRequest.ComputeChecksums(version, getRemainingMillis());
    Map<String, CompletableFuture<ReplicaAdminResponse>> responses = new LinkedHashMap<>();
    for (NodeConfig node : client.getCluster().getNodes(Role.REPLICA)) {
      if (!excludedReplicas.containsKey(node.id())) {
        responses.put(node.id(), client.call(ReplicaAdminRequest.PROTOCOL, node.id(), request));
      }
    }
    waitForResponses(responses, version, leadTime);
    Map<String, Map<String, String>> checksums = new LinkedHashMap<>();
    Map<String, String> failures = new TreeMap<>(excludedReplicas);
    responses.forEach(
        (id, future) -> {
          ReplicaAdminResponse response = Polling.takeResult(future).orElse(null);
          if (response instanceof Checksums reply) {
            checksums.put(id, reply.checksums());
          } else if (response instanceof Refused refusal) {
            failures.put(id, refusal.reason());
          } else {
            failures.putIfAbsent(id, "no checksums of version " + version + " within the timeout");
          }
        });
    return new ChecksumComparison(version, checksums, failures);
  }

  /** Returns early after a refusal, or if updates stopped before {@code version} was committed. */
  private void waitForResponses(
      Map<String, CompletableFuture<ReplicaAdminResponse>> responses,
      long version,
      Duration leadTime) {
    CompletableFuture<Void> settled = new CompletableFuture<>();
    for (CompletableFuture<ReplicaAdminResponse> future : responses.values()) {
      future.thenAccept(
          response -> {
            if (response instanceof Refused) {
              settled.complete(null);
            }
          });
    }
    CompletableFuture.allOf(responses.values().toArray(CompletableFuture<?>[]::new))
        .whenComplete((result, failure) -> settled.complete(null));
    Polling.waitForAll(CHECK_INTERVAL.plus(leadTime.multipliedBy(2)), List.of(settled));
    if (!settled.isDone() && fetchCommittedVersion() < version) {
      return;
    }
    while (!settled.isDone()) {
      cancelUnreachable(responses);
      Polling.waitForAll(CHECK_INTERVAL, List.of(settled));
    }
  }

  /** A checksum of a large database has no time limit, so liveness is checked separately. */
  private void cancelUnreachable(Map<String, CompletableFuture<ReplicaAdminResponse>> responses) {
    Map<String, CompletableFuture<NodeReport>> reports = new LinkedHashMap<>();
    responses.forEach(
        (id, response) -> {
          if (!response.isDone()) {
            reports.put(id, client.requestReport(id));
          }
        });
    Polling.waitForAll(REPLY_TIMEOUT, reports.values());
    reports.forEach(
        (id, report) -> {
          if (Polling.takeResult(report).isEmpty()
              && Objects.requireNonNull(responses.get(id)).cancel(false)) {
            excludedReplicas.put(id, "no reply within " + REPLY_TIMEOUT.toSeconds() + " s");
          }
        });
  }

  /**
   * Excludes the replicas that are out of service, because their refusals end each attempt before
   * the others answer. Returns false if there are none.
   */
  private boolean excludeRecovering() {
    Map<String, CompletableFuture<NodeReport>> reports = new LinkedHashMap<>();
    for (NodeConfig node : client.getCluster().getNodes(Role.REPLICA)) {
      if (!excludedReplicas.containsKey(node.id())) {
        reports.put(node.id(), client.requestReport(node.id()));
      }
    }
    Polling.waitForAll(REPLY_TIMEOUT, reports.values());
    int previousCount = excludedReplicas.size();
    reports.forEach(
        (id, report) ->
            Polling.takeResult(report)
                .map(NodeReport::status)
                .filter(status -> !status.isUp())
                .ifPresent(
                    status -> excludedReplicas.put(id, "it is recovering: " + status.detail())));
    return excludedReplicas.size() > previousCount;
  }

  private long fetchCommittedVersion() {
    CompletableFuture<Long> version = client.requestCommittedVersion();
    Polling.waitForAll(REPLY_TIMEOUT, List.of(version));
    return Polling.takeResult(version)
        .orElseThrow(
            () ->
                new CommandException(
                    "no certifier quorum answered within " + REPLY_TIMEOUT.toSeconds() + " s"));
  }

  private long getRemainingMillis() {
    return Math.max(0, TimeUnit.NANOSECONDS.toMillis(deadline - System.nanoTime()));
  }
}
