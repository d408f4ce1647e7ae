package io.lazyrep.dispatcher.barrier;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.lease.TableSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates from barriers how many writesets commit per second, and which tables are <em>busy</em>:
 * one replica could not execute all of their writers.
 *
 * <p>A barrier tells only the last commit of each table. The share of the barriers whose newest
 * commit has written a table estimates that table's share of all commits.
 */
public final class CommitRates {
  /** What one replica can certainly execute. */
  public static final double MAX_HOME_COMMITS_PER_SECOND = 3000;

  private static final long INTERVAL_NANOS = 1_000_000_000;

  private final Map<String, Integer> newestCommitCounts = new HashMap<>();
  private int sampleCount;
  private long startNanos;
  private long startVersion;
  private long latestVersion;
  private double commitsPerSecond;
  private TableSet busyTables = TableSet.NONE;

  /** The rate of the whole cluster, as of the last interval of at least a second. */
  public double getCommitsPerSecond() {
    return commitsPerSecond;
  }

  /** As of the same interval. */
  public TableSet getBusyTables() {
    return busyTables;
  }

  void addBarrier(Barrier barrier, long nowNanos) {
    if (barrier.committedVersion() > latestVersion) {
      latestVersion = barrier.committedVersion();
      sampleCount++;
      barrier
          .tableVersions()
          .forEach(
              (table, version) -> {
                if (version == latestVersion) {
                  newestCommitCounts.merge(table, 1, Integer::sum);
                }
              });
    }
    if (startVersion == 0 || nowNanos - startNanos >= INTERVAL_NANOS) {
      endInterval(nowNanos);
    }
  }

  private void endInterval(long nowNanos) {
    commitsPerSecond =
        startVersion == 0 ? 0 : (latestVersion - startVersion) * 1e9 / (nowNanos - startNanos);
    newestCommitCounts
        .values()
        .removeIf(count -> commitsPerSecond * count / sampleCount <= MAX_HOME_COMMITS_PER_SECOND);
    busyTables = TableSet.copyOf(newestCommitCounts.keySet());
    newestCommitCounts.clear();
    sampleCount = 0;
    startNanos = nowNanos;
    startVersion = latestVersion;
  }
}
