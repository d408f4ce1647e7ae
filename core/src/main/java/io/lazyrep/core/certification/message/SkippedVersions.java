package io.lazyrep.core.certification.message;

import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.Writeset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The writesets whose changes an operator has told every replica to omit. Each decision is a
 * certifier counter, so it is replicated, outlives the truncation of the log and is part of
 * backups.
 *
 * @param absences the counters of {@link #createAbsenceCommand}
 */
public record SkippedVersions(Set<String> counterNames, Map<String, Long> absences) {
  public static final SkippedVersions NONE = new SkippedVersions(Set.of(), Map.of());

  /** As the id of an absent replica, matches any data directory, also one of a removed node. */
  public static final String ANY_REPLICA_ID = "*";

  /** As the id of an absent replica, records that the operator has left out a replica. */
  private static final String OMITTED_REPLICA_ID = "*omitted";

  /** The value of the absence of {@link #ANY_REPLICA_ID} once the announcement has committed. */
  private static final long ANNOUNCED_VALUE = 2;

  /** No sequence has a zero byte in its name. */
  private static final String PREFIX = "\0skip ";

  private static final String ABSENCE_PREFIX = "\0absent ";

  public static SkippedVersions fromCounters(Map<String, Long> counters) {
    return new SkippedVersions(
        selectCounters(counters, PREFIX).keySet(), selectCounters(counters, ABSENCE_PREFIX));
  }

  private static Map<String, Long> selectCounters(Map<String, Long> counters, String prefix) {
    return counters.entrySet().stream()
        .filter(counter -> counter.getKey().startsWith(prefix))
        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /**
   * Returns the command that records that {@code replicaId} may have applied the writeset at {@code
   * position}. It must precede the decision.
   */
  public static Command createAbsenceCommand(String replicaId, LogPosition position) {
    return new Command.RaiseCounter(formatAbsenceName(replicaId, position), 1);
  }

  /**
   * Returns the command that records that a replica may have served the writeset at {@code
   * position}, also to change streams. It must precede the decision.
   */
  public static Command createExposureCommand(LogPosition position) {
    return createAbsenceCommand(OMITTED_REPLICA_ID, position);
  }

  /** Whether a skipped version in this range has had a {@link #createExposureCommand}. */
  public boolean containsExposedVersion(long firstVersion, long lastVersion) {
    return listMissedDecisions(ANY_REPLICA_ID).stream()
        .filter(position -> getAbsenceValue(OMITTED_REPLICA_ID, position) > 0)
        .anyMatch(
            position -> position.version() >= firstVersion && position.version() <= lastVersion);
  }

  private static String formatAbsenceName(String replicaId, LogPosition position) {
    return ABSENCE_PREFIX + replicaId + formatName(position);
  }

  /** Returns the skipped writesets that {@code replicaId} may have applied before the decision. */
  public List<LogPosition> listMissedDecisions(String replicaId) {
    return counterNames.stream()
        .map(name -> new LogPosition(parseVersion(name), parseHash(name)))
        .filter(
            position ->
                getAbsenceValue(replicaId, position) > 0
                    || getAbsenceValue(ANY_REPLICA_ID, position) > 0)
        .toList();
  }

  /** Returns the skipped writesets whose {@link #createAnnouncement} may not have committed. */
  public List<LogPosition> listUnannouncedDecisions() {
    return listMissedDecisions(ANY_REPLICA_ID).stream()
        .filter(position -> getAbsenceValue(ANY_REPLICA_ID, position) < ANNOUNCED_VALUE)
        .toList();
  }

  /** Returns the command that removes {@code position} from {@link #listUnannouncedDecisions}. */
  public static Command createCompletionCommand(LogPosition position) {
    return new Command.RaiseCounter(formatAbsenceName(ANY_REPLICA_ID, position), ANNOUNCED_VALUE);
  }

  private long getAbsenceValue(String replicaId, LogPosition position) {
    return absences.getOrDefault(formatAbsenceName(replicaId, position), 0L);
  }

  /**
   * Returns the writeset that follows a decision in the log. As a schema change, it invalidates all
   * cached results and precedes every later snapshot. A replica reads the decisions again before it
   * applies it.
   */
  public static Writeset createAnnouncement(long committedVersion) {
    return new Writeset(committedVersion, true, List.of(), List.of(), new byte[0]);
  }

  public static boolean isAnnouncement(CommittedWriteset writeset) {
    return writeset.changesSchema()
        && writeset.tables().isEmpty()
        && writeset.changes().length == 0;
  }

  /** Returns the command that records the decision for the writeset at {@code position}. */
  public static Command createCommand(LogPosition position) {
    return new Command.RaiseCounter(formatName(position), 1);
  }

  /** The hash is needed because a cluster that is restored to an earlier version reuses numbers. */
  private static String formatName(LogPosition position) {
    return PREFIX + position.version() + " " + position.hash();
  }

  /**
   * Returns {@code counters} without the decisions for the versions after {@code lastVersion}, and
   * without the absences, which refer to the replicas of one cluster.
   */
  public static Map<String, Long> removeDecisionsAfter(
      Map<String, Long> counters, long lastVersion) {
    Map<String, Long> retained = new HashMap<>(counters);
    retained.keySet().removeIf(name -> name.startsWith(PREFIX) && parseVersion(name) > lastVersion);
    retained.keySet().removeIf(name -> name.startsWith(ABSENCE_PREFIX));
    return retained;
  }

  /** Returns the version whose decision is the counter {@code name}, if it is one. */
  public static OptionalLong findDecidedVersion(String name) {
    return name.startsWith(PREFIX) ? OptionalLong.of(parseVersion(name)) : OptionalLong.empty();
  }

  private static long parseVersion(String name) {
    return Long.parseLong(name, PREFIX.length(), name.lastIndexOf(' '), 10);
  }

  private static long parseHash(String name) {
    return Long.parseLong(name, name.lastIndexOf(' ') + 1, name.length(), 10);
  }

  /** Returns 0 if no version is skipped. */
  public long findLastVersion() {
    return counterNames.stream().mapToLong(SkippedVersions::parseVersion).max().orElse(0);
  }

  public boolean containsVersion(long version) {
    return containsAnyVersion(version, version);
  }

  public boolean containsAnyVersion(long firstVersion, long lastVersion) {
    return counterNames.stream()
        .mapToLong(SkippedVersions::parseVersion)
        .anyMatch(version -> version >= firstVersion && version <= lastVersion);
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
