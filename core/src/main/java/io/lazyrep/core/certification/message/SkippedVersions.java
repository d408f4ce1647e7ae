package io.lazyrep.core.certification.message;

import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The writesets whose changes an operator has told every replica to omit. Each decision is a
 * certifier counter, so it is replicated, outlives the truncation of the log and is part of
 * backups.
 */
public record SkippedVersions(Set<String> counterNames) {
  public static final SkippedVersions NONE = new SkippedVersions(Set.of());

  /** No sequence has a zero byte in its name. */
  private static final String PREFIX = "\0skip ";

  public static SkippedVersions fromCounters(Map<String, Long> counters) {
    return new SkippedVersions(
        counters.keySet().stream()
            .filter(name -> name.startsWith(PREFIX))
            .collect(Collectors.toUnmodifiableSet()));
  }

  /** Returns the command that records the decision for the writeset at {@code position}. */
  public static Command createCommand(LogPosition position) {
    return new Command.RaiseCounter(formatName(position), 1);
  }

  /** The hash is needed because a cluster that is restored to an earlier version reuses numbers. */
  private static String formatName(LogPosition position) {
    return PREFIX + position.version() + " " + position.hash();
  }

  /** Returns {@code counters} without the decisions for the versions after {@code lastVersion}. */
  public static Map<String, Long> removeDecisionsAfter(
      Map<String, Long> counters, long lastVersion) {
    Map<String, Long> retained = new HashMap<>(counters);
    retained.keySet().removeIf(name -> name.startsWith(PREFIX) && parseVersion(name) > lastVersion);
    return retained;
  }

  private static long parseVersion(String name) {
    return Long.parseLong(name, PREFIX.length(), name.lastIndexOf(' '), 10);
  }

  public boolean containsVersion(long version) {
    return counterNames.stream().anyMatch(name -> parseVersion(name) == version);
  }

  public boolean contains(CommittedWriteset writeset) {
    return !counterNames.isEmpty() && counterNames.contains(formatName(writeset.getPosition()));
  }

  /** Returns {@code writeset} as an engine must apply it. A skipped one keeps only its position. */
  public CommittedWriteset filterWriteset(CommittedWriteset writeset) {
    if (!contains(writeset)) {
      return writeset;
    }
    return new CommittedWriteset(
        writeset.version(),
        writeset.hash(),
        writeset.changesSchema(),
        writeset.tables(),
        List.of(),
        new byte[0]);
  }
}
