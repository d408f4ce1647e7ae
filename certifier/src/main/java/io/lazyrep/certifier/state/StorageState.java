package io.lazyrep.certifier.state;

import io.lazyrep.core.backup.BackupInfo;
import io.lazyrep.core.certification.message.Command;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the log records about the certifiers' disks.
 *
 * @param backup the latest backup that a quorum has stored
 * @param candidate a later backup that only {@code candidateHolders} have stored
 */
public record StorageState(
    int certifierCount,
    List<String> lowDiskNodes,
    @Nullable BackupInfo backup,
    @Nullable BackupInfo candidate,
    List<String> candidateHolders) {
  public static final StorageState INITIAL = new StorageState(1, List.of(), null, null, List.of());

  /** The first version that certifiers must keep. A restored replica checks its hash against it. */
  public long getRetainedVersion() {
    return backup == null ? 1 : Math.max(1, backup.position().version());
  }

  public @Nullable BackupInfo getLatestBackup() {
    return candidate != null ? candidate : backup;
  }

  public boolean isRefusingUpdates() {
    return !isQuorum(certifierCount - lowDiskNodes.size());
  }

  StorageState withCertifierCount(int count) {
    return new StorageState(count, lowDiskNodes, backup, candidate, candidateHolders);
  }

  StorageState withDiskSpace(Command.ReportDiskSpace report) {
    List<String> nodes = setMembership(lowDiskNodes, report.nodeId(), report.isLow());
    return new StorageState(certifierCount, nodes, backup, candidate, candidateHolders);
  }

  StorageState withSeed(BackupInfo seed) {
    return new StorageState(certifierCount, lowDiskNodes, seed, null, List.of());
  }

  StorageState withBackup(Command.ReportBackup report) {
    BackupInfo reported = report.backup();
    BackupInfo latest = getLatestBackup();
    boolean isCandidate = reported.equals(candidate);
    if (!isCandidate
        && latest != null
        && reported.position().version() <= latest.position().version()) {
      return this;
    }
    List<String> holders =
        setMembership(isCandidate ? candidateHolders : List.of(), report.nodeId(), true);
    return isQuorum(holders.size())
        ? new StorageState(certifierCount, lowDiskNodes, reported, null, List.of())
        : new StorageState(certifierCount, lowDiskNodes, backup, reported, holders);
  }

  private boolean isQuorum(int nodeCount) {
    return nodeCount > certifierCount / 2;
  }

  private static List<String> setMembership(List<String> nodes, String nodeId, boolean isMember) {
    Set<String> members = new TreeSet<>(nodes);
    if (isMember) {
      members.add(nodeId);
    } else {
      members.remove(nodeId);
    }
    return List.copyOf(members);
  }
}
