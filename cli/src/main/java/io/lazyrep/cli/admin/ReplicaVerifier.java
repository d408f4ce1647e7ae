package io.lazyrep.cli.admin;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.admin.ReplicaAdminRequest;
import io.lazyrep.core.admin.ReplicaAdminResponse;
import io.lazyrep.core.admin.ReplicaAdminResponse.Checksums;
import io.lazyrep.core.admin.ReplicaAdminResponse.Refused;
import io.lazyrep.core.backup.ChecksumPlan;
import io.lazyrep.core.backup.ChecksumRounds;
import io.lazyrep.core.backup.TableChecksums;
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
import java.util.function.Consumer;

/**
 * Gets the checksums of all replicas at common versions, without stopping updates.
 *
 * <p>A replica can only checksum a version that it has not passed. The first attempt uses the
 * committed version, which suffices on an idle cluster. Later attempts add the number of versions
 * that were committed during a lead time, which doubles with each attempt. Tables that DDL has
 * changed during an attempt, and the rest of a large database, are compared in {@linkplain
 * ChecksumRounds further rounds}.
 */
public final class ReplicaVerifier {
  private static final Duration FIRST_LEAD_TIME = Duration.ofMillis(50);
  private static final Duration MAX_LEAD_TIME = Duration.ofSeconds(2);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RECOVERY_POLL_INTERVAL = Duration.ofMillis(200);
  private static final String NO_REPLY = "no reply within " + REPLY_TIMEOUT.toSeconds() + " s";

  /** The replies to the requests for one version. */
  private record Attempt(
      long version,
      Map<String, TableChecksums> resultsByReplica,
      Map<String, String> failuresByReplica) {}

  private final ClusterClient client;
  private final Duration timeout;
  private final ChecksumRounds rounds;
  private final Consumer<String> progressListener;

  /** The replicas that get no more requests, each with the reason. */
  private final Map<String, String> excludedReplicas = new TreeMap<>();

  private final long startNanos = System.nanoTime();
  private long deadline;

  private ReplicaVerifier(
      ClusterClient client,
      Duration timeout,
      long roundDurationMs,
      Consumer<String> progressListener) {
    this.client = client;
    this.progressListener = progressListener;
    rounds = new ChecksumRounds(roundDurationMs);
    this.timeout = timeout;
    this.deadline = System.nanoTime() + timeout.toNanos();
  }

  /**
   * Compares the replicas in short rounds, each at its own version.
   *
   * @param timeout for reaching a common version; computing the checksums may take longer
   * @param progressListener gets a description of the progress between two rounds
   */
  public static ChecksumComparison compare(
      ClusterClient client, Duration timeout, Consumer<String> progressListener) {
    return new ReplicaVerifier(client, timeout, ChecksumRounds.ROUND_DURATION_MS, progressListener)
        .run();
  }

  /** Compares the replicas in short rounds, without reports of the progress. */
  public static ChecksumComparison compare(ClusterClient client, Duration timeout) {
    return compare(client, timeout, progress -> {});
  }

  /** Reads each table under one snapshot, so that a staging engine has the same checksums. */
  public static ChecksumComparison compareWholeTables(ClusterClient client, Duration timeout) {
    return createWholeTableVerifier(client, timeout).run();
  }

  private static ReplicaVerifier createWholeTableVerifier(ClusterClient client, Duration timeout) {
    return new ReplicaVerifier(client, timeout, ChecksumPlan.UNLIMITED, progress -> {});
  }

  /**
   * Compares the replicas at {@code version}, which none may have passed. A replica counts as
   * failed if later DDL can have affected its checksums.
   *
   * @param timeout for the commit of that version
   */
  public static ChecksumComparison compareAt(ClusterClient client, long version, Duration timeout) {
    Attempt attempt =
        createWholeTableVerifier(client, timeout).attempt(version, timeout.dividedBy(2));
    Map<String, Map<String, String>> checksums = new LinkedHashMap<>();
    Map<String, String> failures = new TreeMap<>(attempt.failuresByReplica());
    attempt
        .resultsByReplica()
        .forEach(
            (id, result) -> {
              if (result.isExact()) {
                checksums.put(id, result.checksums());
              } else {
                failures.put(id, "DDL after version " + version + " interrupted its checksums");
              }
            });
    return new ChecksumComparison(version, checksums, failures);
  }

  private ChecksumComparison run() {
    // Without a quorum, fail now instead of waiting for replicas that cannot catch up.
    fetchCommittedVersion();
    Duration leadTime = Duration.ZERO;
    while (true) {
      waitForRecoveringReplicas();
      Attempt result = attempt(predictVersion(leadTime), leadTime);
      boolean isComplete = result.failuresByReplica().keySet().equals(excludedReplicas.keySet());
      if (isComplete || getRemainingMillis() == 0) {
        rounds.addRound(result.resultsByReplica());
        if (!rounds.needsRound()) {
          return createComparison(result);
        }
        excludedReplicas.putAll(result.failuresByReplica());
        progressListener.accept(
            rounds.describeProgress(Duration.ofNanos(System.nanoTime() - startNanos)));
        deadline = System.nanoTime() + timeout.toNanos();
        leadTime = Duration.ZERO;
      }
      leadTime = leadTime.isZero() ? FIRST_LEAD_TIME : leadTime.multipliedBy(2);
      leadTime = Collections.min(List.of(leadTime, MAX_LEAD_TIME));
    }
  }

  private ChecksumComparison createComparison(Attempt lastAttempt) {
    Map<String, Map<String, String>> checksums = new LinkedHashMap<>();
    lastAttempt
        .resultsByReplica()
        .keySet()
        .forEach(id -> checksums.put(id, rounds.getChecksums(id)));
    return new ChecksumComparison(
        lastAttempt.version(),
        checksums,
        lastAttempt.failuresByReplica(),
        rounds.listPendingTables());
  }

  private long predictVersion(Duration leadTime) {
    long before = fetchCommittedVersion();
    if (leadTime.isZero()) {
      return before;
    }
    Polling.sleep(leadTime);
    long after = fetchCommittedVersion();
    return after + (after - before);
  }

  /**
   * A recovering replica would refuse every attempt, and each attempt makes the others read all of
   * their data. One that still recovers at the deadline is excluded, and the others are compared.
   */
  private void waitForRecoveringReplicas() {
    while (true) {
      Map<String, String> recoveringReplicas = new TreeMap<>();
      List<String> replicaIds = listIncludedReplicas();
      Map<String, NodeStatus> statuses = fetchStatuses(replicaIds);
      for (String id : replicaIds) {
        NodeStatus status = statuses.get(id);
        if (status == null) {
          excludedReplicas.put(id, NO_REPLY);
        } else if (!status.canComputeChecksums()) {
          recoveringReplicas.put(id, "it is recovering: " + status.detail());
        }
      }
      if (getRemainingMillis() == 0) {
        excludedReplicas.putAll(recoveringReplicas);
        if (!replicaIds.equals(listIncludedReplicas())) {
          // The wait for the excluded replicas must not leave the others without time.
          deadline = System.nanoTime() + REPLY_TIMEOUT.toNanos();
        }
        return;
      }
      if (recoveringReplicas.isEmpty()) {
        return;
      }
      Polling.sleep(RECOVERY_POLL_INTERVAL);
    }
  }

  private List<String> listIncludedReplicas() {
    return client.getCluster().getNodes(Role.REPLICA).stream()
        .map(NodeConfig::id)
        .filter(id -> !excludedReplicas.containsKey(id))
        .toList();
  }

  /** Omits the replicas that do not answer. */
  private Map<String, NodeStatus> fetchStatuses(List<String> replicaIds) {
    Map<String, CompletableFuture<NodeReport>> reports = new LinkedHashMap<>();
    replicaIds.forEach(id -> reports.put(id, client.requestReport(id)));
    Polling.waitForAll(REPLY_TIMEOUT, reports.values());
    Map<String, NodeStatus> statuses = new LinkedHashMap<>();
    reports.forEach(
        (id, future) ->
            Polling.takeResult(future).ifPresent(report -> statuses.put(id, report.status())));
    return statuses;
  }

  private Attempt attempt(long version, Duration leadTime) {
    var request =
        new ReplicaAdminRequest.ComputeChecksums(
            version, getRemainingMillis(), rounds.createPlan());
    Map<String, CompletableFuture<ReplicaAdminResponse>> responses = new LinkedHashMap<>();
    for (String id : listIncludedReplicas()) {
      responses.put(id, client.call(ReplicaAdminRequest.PROTOCOL, id, request));
    }
    waitForResponses(responses, version, leadTime);
    Map<String, TableChecksums> checksums = new LinkedHashMap<>();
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
    return new Attempt(version, checksums, failures);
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
    List<String> pendingIds =
        responses.entrySet().stream()
            .filter(entry -> !entry.getValue().isDone())
            .map(Map.Entry::getKey)
            .toList();
    Map<String, NodeStatus> statuses = fetchStatuses(pendingIds);
    for (String id : pendingIds) {
      if (!statuses.containsKey(id) && Objects.requireNonNull(responses.get(id)).cancel(false)) {
        excludedReplicas.put(id, NO_REPLY);
      }
    }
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
