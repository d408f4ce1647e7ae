package io.lazyrep.cli.transfer;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.certification.message.CommitSecond;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The times of a backup's versions. It lacks those that an older release has committed, and those
 * that the certifiers had forgotten.
 *
 * @param seconds in the order of their versions. The last one may be empty or reach beyond the
 *     backup, and then tells up to which time the backup is complete.
 */
public record BackupTimes(List<CommitSecond> seconds) {
  static final BackupTimes EMPTY = new BackupTimes(List.of());

  /** {@code later} is not empty, and replaces the seconds that it overlaps. */
  BackupTimes append(List<CommitSecond> later) {
    List<CommitSecond> merged = new ArrayList<>(seconds);
    merged.removeIf(second -> second.firstVersion() >= later.get(0).firstVersion());
    merged.addAll(later);
    return new BackupTimes(merged);
  }

  public Optional<Instant> findTime(long version) {
    int index =
        Collections.binarySearch(
            seconds,
            new CommitSecond(0, version, version),
            Comparator.comparingLong(CommitSecond::firstVersion));
    int floorIndex = index >= 0 ? index : -index - 2;
    return floorIndex >= 0 && version <= seconds.get(floorIndex).lastVersion()
        ? Optional.of(Instant.ofEpochSecond(seconds.get(floorIndex).epochSecond()))
        : Optional.empty();
  }

  /**
   * Returns the version before the first commit at {@code time} or later. Throws unless it lies
   * between {@code firstVersion} and {@code lastVersion}, and the times around it are known.
   */
  public long findVersionBefore(Instant time, long firstVersion, long lastVersion) {
    CommitSecond next =
        seconds.stream()
            .filter(second -> second.epochSecond() >= time.getEpochSecond())
            .findFirst()
            .orElse(null);
    long version = next == null ? Long.MAX_VALUE : next.firstVersion() - 1;
    if (version < firstVersion || version > lastVersion) {
      throw new CommandException(
          "--time: %s is %s the backup, which holds %s"
              .formatted(
                  time,
                  seconds.isEmpty() ? "not in" : version < firstVersion ? "before" : "after",
                  describeRange(firstVersion, lastVersion)));
    }
    if (findTime(version).isEmpty()) {
      throw new CommandException(
          "--time: the backup lacks the time of version %d, the last one that can precede %s; use --version"
              .formatted(version, time));
    }
    return version;
  }

  /** Names the versions, and the times that {@link #findVersionBefore} accepts. */
  public String describeRange(long firstVersion, long lastVersion) {
    List<CommitSecond> held =
        seconds.stream()
            .filter(second -> second.lastVersion() >= firstVersion)
            .filter(second -> second.firstVersion() <= lastVersion + 1)
            .toList();
    String versions = "versions %d to %d".formatted(firstVersion, lastVersion);
    return held.isEmpty() || held.get(0).epochSecond() >= held.get(held.size() - 1).epochSecond()
        ? versions
        : "%s, and the times %s to %s"
            .formatted(
                versions,
                Instant.ofEpochSecond(held.get(0).epochSecond() + 1),
                Instant.ofEpochSecond(held.get(held.size() - 1).epochSecond()));
  }
}
