package io.lazyrep.certifier.backup;

import io.lazyrep.certifier.CertifierSettings;
import io.lazyrep.certifier.service.CertifierService;
import io.lazyrep.core.backup.BackupInfo;
import io.lazyrep.core.backup.ImageDownload;
import io.lazyrep.core.config.ClusterConfig;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's decisions about backups: when one is due, which certifier takes it, and when the
 * leader fetches its own copy. See journal/leader-load.md.
 */
final class BackupSchedule {
  private static final long MIN_RETRY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_RETRY_NANOS = Duration.ofMinutes(5).toNanos();

  /** The time for a follower to notice a backup, and to report its copy. */
  private static final long REPORT_NANOS = Duration.ofSeconds(1).toNanos();

  /** The rate of a copy beside commits, unless one is configured. */
  private static final int DEFAULT_RATE_MB = 32;

  /** The Raft log shares the disk, and its syncs wait behind these. */
  private static final long SYNC_INTERVAL_BYTES = 4 << 20;

  /** After this time without a commit, a copy competes with none. */
  private static final long IDLE_NANOS = Duration.ofSeconds(1).toNanos();

  private final ClusterConfig config;
  private long committedVersion;
  private long lastCommitNanoTime;
  private long nextBackupNanoTime;
  private long retryDelayNanos = MIN_RETRY_NANOS;
  private int failureCount;
  private int attemptCount;
  private @Nullable BackupInfo deferredBackup;
  private long deferralEndNanoTime;

  BackupSchedule(ClusterConfig config, long nowNanos) {
    this.config = config;
    nextBackupNanoTime = nowNanos;
    lastCommitNanoTime = nowNanos;
  }

  void recordVersion(long version, long nowNanos) {
    if (version != committedVersion) {
      committedVersion = version;
      lastCommitNanoTime = nowNanos;
    }
  }

  /** Unless a rate is configured, it limits a copy only while transactions commit. */
  ImageDownload.Pace createPace(LongSupplier nanoClock) {
    boolean isAutomatic = config.get(CertifierSettings.BACKUP_RATE_MB) == 0;
    return new ImageDownload.Pace(
        getBytesPerSecond(),
        SYNC_INTERVAL_BYTES,
        () -> isAutomatic && nanoClock.getAsLong() - lastCommitNanoTime >= IDLE_NANOS);
  }

  private long getBytesPerSecond() {
    int rateMb = config.get(CertifierSettings.BACKUP_RATE_MB);
    return (long) (rateMb == 0 ? DEFAULT_RATE_MB : rateMb) << 20;
  }

  /**
   * If {@code isUrgent}, any growth of the log makes a backup due. So does a growth that exceeds
   * {@code logRoomBytes}, so that half of the log's room remains for the duration of the backup.
   */
  boolean isBackupDue(CertifierService.View view, boolean isUrgent, long logRoomBytes) {
    BackupInfo latest = view.storage().getLatestBackup();
    long version = latest == null ? 0 : latest.position().version();
    return measureGrowth(view, latest)
            >= (isUrgent ? 1 : computeIntervalBytes(latest, logRoomBytes))
        || version < view.requiredBackupVersion();
  }

  /** Whether the log has grown by two intervals since the last backup that a quorum holds. */
  boolean isBackupOverdue(CertifierService.View view, long logRoomBytes) {
    BackupInfo backup = view.storage().backup();
    return measureGrowth(view, backup) >= 2 * computeIntervalBytes(backup, logRoomBytes);
  }

  /**
   * Whether a backup may omit the comparison with a second replica. It first waits for a quarter of
   * the interval, so that a restart of that replica does not cost the comparison.
   */
  boolean isComparisonOptional(CertifierService.View view, long logRoomBytes) {
    BackupInfo latest = view.storage().getLatestBackup();
    return view.storage().isRefusingUpdates()
        || measureGrowth(view, latest) >= computeIntervalBytes(latest, logRoomBytes) / 4 * 5;
  }

  private static long measureGrowth(CertifierService.View view, @Nullable BackupInfo backup) {
    return view.logBytes() - (backup == null ? 0 : backup.logBytes());
  }

  long computeIntervalBytes(@Nullable BackupInfo latest, long logRoomBytes) {
    long sizeBytes = latest == null ? 0 : latest.sizeBytes();
    long intervalBytes =
        Math.max(
            config.get(CertifierSettings.BACKUP_INTERVAL_KB) * 1024L,
            sizeBytes / 100 * config.get(CertifierSettings.BACKUP_INTERVAL_PERCENT));
    // Truncation deletes whole segments.
    return Math.min(
        intervalBytes, Math.max(logRoomBytes, config.get(CertifierSettings.SEGMENT_KB) * 1024L));
  }

  boolean isAttemptAllowed(long nowNanos) {
    return nowNanos - nextBackupNanoTime >= 0;
  }

  boolean hasLastAttemptFailed() {
    return failureCount > 0;
  }

  /** Returns null for the leader itself, whose turn comes after each follower has failed. */
  @Nullable String chooseFollower(List<String> followerIds) {
    int index = failureCount % (followerIds.size() + 1);
    return index < followerIds.size() ? followerIds.get(index) : null;
  }

  /** Every replica has its turn as the source, and so has its checksums compared. */
  int advanceReplicaRotation() {
    return attemptCount++;
  }

  void recordResult(boolean succeeded, long nowNanos) {
    failureCount = succeeded ? 0 : failureCount + 1;
    nextBackupNanoTime = nowNanos + (succeeded ? 0 : retryDelayNanos);
    retryDelayNanos = succeeded ? MIN_RETRY_NANOS : Math.min(2 * retryDelayNanos, MAX_RETRY_NANOS);
  }

  /**
   * Whether the leader leaves {@code candidate} to the followers for now. While only one certifier
   * writes a backup, the other two commit entries at full speed.
   */
  boolean isFetchDeferred(BackupInfo candidate, long nowNanos) {
    if (!candidate.equals(deferredBackup)) {
      deferredBackup = candidate;
      deferralEndNanoTime =
          nowNanos
              + REPORT_NANOS
              + TimeUnit.MILLISECONDS.toNanos(
                  2 * candidate.sizeBytes() * 1000 / getBytesPerSecond());
    }
    return nowNanos - deferralEndNanoTime < 0;
  }
}
