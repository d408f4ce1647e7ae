package io.lazyrep.bench.report;

/**
 * One second of a step.
 *
 * @param committed transactions that were acknowledged in this second
 * @param failed failures among the transactions that were due to start in this second
 * @param reads latency of the reads that were due to start in this second; likewise updates
 * @param longestCommitGapMs the longest interval without an acknowledged row change that overlaps
 *     this second
 */
public record SecondResult(
    int second,
    long committed,
    long failed,
    Latency reads,
    Latency updates,
    double longestCommitGapMs) {
  SecondResult merge(SecondResult other) {
    return new SecondResult(
        second,
        committed + other.committed,
        failed + other.failed,
        reads.merge(other.reads),
        updates.merge(other.updates),
        Math.max(longestCommitGapMs, other.longestCommitGapMs));
  }

  public boolean meetsLimit(double limitMs) {
    return reads.p99Ms() <= limitMs && updates.p99Ms() <= limitMs;
  }
}
