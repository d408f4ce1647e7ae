package io.lazyrep.replica.apply;

import io.lazyrep.core.admin.ApplyFailure;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.replica.engine.ChangeReport;
import io.lazyrep.replica.engine.Engine;
import io.lazyrep.replica.engine.EngineCorruptionException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the writeset that makes apply fail, across restarts of the engine. The writesets of a batch
 * that has failed are applied one at a time.
 */
public final class ApplyFailures {
  private static final Logger LOG = LoggerFactory.getLogger(ApplyFailures.class);

  private final Set<Long> skippedVersions = new TreeSet<>();
  private long firstSuspectVersion;
  private long lastSuspectVersion;
  private long lastFailedVersion;
  private long blockedVersion;
  private volatile @Nullable ApplyFailure failure;

  /** Returns the last version that a batch may contain if it starts with {@code firstVersion}. */
  long getBatchLimit(long firstVersion) {
    return firstVersion > lastSuspectVersion
        ? Long.MAX_VALUE
        : Math.max(firstVersion, firstSuspectVersion - 1);
  }

  void recordFailure(List<CommittedWriteset> batch, Throwable cause, Engine engine) {
    CommittedWriteset first = batch.get(0);
    if (first.version() == lastFailedVersion && !(cause instanceof EngineCorruptionException)) {
      blockedVersion = first.version();
    }
    lastFailedVersion = first.version();
    if (batch.size() > 1) {
      firstSuspectVersion = first.version();
      lastSuspectVersion = batch.get(batch.size() - 1).version();
      return;
    }
    if (first.version() > lastSuspectVersion || first.version() < firstSuspectVersion) {
      firstSuspectVersion = first.version();
      lastSuspectVersion = first.version();
    }
    ApplyFailure previous = failure;
    String error = String.valueOf(cause.getMessage());
    failure =
        previous != null && previous.position().equals(first.getPosition())
            ? new ApplyFailure(
                first.getPosition(), previous.attemptCount() + 1, error, previous.changes())
            : new ApplyFailure(first.getPosition(), 1, error, describeChanges(first, engine));
  }

  private static List<String> describeChanges(CommittedWriteset writeset, Engine engine) {
    ChangeReport report = new ChangeReport();
    try {
      engine.describeChanges(writeset, report);
    } catch (RuntimeException exception) {
      // This can be the very reason why the writeset fails.
      report.addDetail(
          () -> "changes of %s that cannot be decoded: %s".formatted(writeset.tables(), exception));
    }
    writeset.notifications().stream()
        .filter(notification -> !notification.isSender())
        .forEach(
            notification ->
                report.addDetail(
                    () -> "NOTIFY " + notification.channel() + " (already delivered)"));
    return report.listLines();
  }

  void recordApplied(long version) {
    if (version >= blockedVersion) {
      blockedVersion = 0;
    }
    ApplyFailure current = failure;
    if (current != null && version >= current.position().version()) {
      failure = null;
    }
  }

  void recordSkip(long version) {
    LOG.warn("omitting the changes of version {}, which an operator has skipped", version);
    skippedVersions.add(version);
  }

  /**
   * Returns the first version of two consecutive failed batches until it is applied, and otherwise
   * 0. A failure that proves the engine's own data corrupt does not count.
   */
  public long getBlockedVersion() {
    return blockedVersion;
  }

  public @Nullable ApplyFailure getFailure() {
    return failure;
  }

  /** The versions that this process has omitted. */
  public List<Long> listSkippedVersions() {
    return List.copyOf(skippedVersions);
  }

  /** Returns a prefix for the replica's last error. May be called from any thread. */
  public String describeFailure() {
    ApplyFailure current = failure;
    return current != null && current.isRepeated()
        ? "cannot apply version " + current.position().version() + ": "
        : "";
  }
}
