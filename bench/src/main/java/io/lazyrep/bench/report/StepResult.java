package io.lazyrep.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The measured part of one run at one load. Latencies include failed transactions.
 *
 * @param offeredPerSecond 0 for a closed loop
 * @param changed committed transactions that changed a row
 * @param attempts executions of transactions, retries included
 * @param errors failed attempts by SQLSTATE, and transactions that timed out before their start
 * @param replicaLagVersions what the last replica lacked at the end; null if it was not measured
 */
public record StepResult(
    double offeredPerSecond,
    long changed,
    long attempts,
    long unknownOutcomes,
    Latency reads,
    Latency updates,
    Map<String, Latency> transactions,
    Map<String, Long> errors,
    List<SecondResult> seconds,
    @Nullable Long replicaLagVersions) {
  /**
   * Two of a lazy replica's largest batches: one that it applies, and one that has become due. A
   * replica exceeds this only if it applies more slowly than the cluster commits.
   */
  public static final long MAX_REPLICA_LAG_VERSIONS = 64_000;

  private static final double MAX_FAILED_SHARE = 0.001;

  @JsonProperty
  public double committedPerSecond() {
    return seconds.stream().mapToLong(SecondResult::committed).average().orElse(0);
  }

  @JsonProperty
  public double changedPerSecond() {
    return (double) changed / seconds.size();
  }

  @JsonProperty
  public long failed() {
    return seconds.stream().mapToLong(SecondResult::failed).sum();
  }

  @JsonProperty
  public double failedShare() {
    return (double) failed() / Math.max(1, reads.count() + updates.count());
  }

  @JsonProperty
  public double changedShare() {
    return (double) changed / Math.max(1, reads.count() + updates.count());
  }

  @JsonProperty
  public double attemptsPerChange() {
    return (double) attempts / Math.max(1, changed);
  }

  @JsonProperty
  public double longestCommitGapMs() {
    return seconds.stream().mapToDouble(SecondResult::longestCommitGapMs).max().orElse(0);
  }

  /**
   * Returns whether both p99 latencies are within {@code limitMs}, under 0.1% failed, and the
   * replicas kept up.
   */
  public boolean meetsLimit(double limitMs) {
    return reads.p99Ms() <= limitMs
        && updates.p99Ms() <= limitMs
        && failedShare() < MAX_FAILED_SHARE
        && !hasLaggingReplica();
  }

  public boolean hasLaggingReplica() {
    return replicaLagVersions != null && replicaLagVersions > MAX_REPLICA_LAG_VERSIONS;
  }

  public StepResult withReplicaLag(@Nullable Long versionCount) {
    return new StepResult(
        offeredPerSecond,
        changed,
        attempts,
        unknownOutcomes,
        reads,
        updates,
        transactions,
        errors,
        seconds,
        versionCount);
  }

  /** Combines this step with the simultaneous step of another driver process. */
  StepResult merge(StepResult other) {
    if (seconds.size() != other.seconds.size()) {
      throw new IllegalArgumentException(
          "durations differ: " + seconds.size() + " s and " + other.seconds.size() + " s");
    }
    var allTransactions = new TreeMap<>(transactions);
    other.transactions.forEach(
        (name, latency) -> allTransactions.merge(name, latency, Latency::merge));
    var allErrors = new TreeMap<>(errors);
    other.errors.forEach((name, count) -> allErrors.merge(name, count, Long::sum));
    return new StepResult(
        offeredPerSecond + other.offeredPerSecond,
        changed + other.changed,
        attempts + other.attempts,
        unknownOutcomes + other.unknownOutcomes,
        reads.merge(other.reads),
        updates.merge(other.updates),
        allTransactions,
        allErrors,
        IntStream.range(0, seconds.size())
            .mapToObj(index -> seconds.get(index).merge(other.seconds.get(index)))
            .toList(),
        null);
  }
}
