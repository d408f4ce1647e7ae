package io.lazyrep.core.certification.message;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The names of the certifier counters that tell from which versions the log cannot be restored. The
 * value of each is a version, which the base of a restore must include. No sequence has a zero byte
 * in its name.
 */
public final class BackupCounters {
  /**
   * The last version that a replica could not apply to a base backup and the log after it, and that
   * two other replicas or an operator have confirmed.
   */
  public static final String UNREPLAYABLE_VERSION = "\0unreplayable";

  /**
   * The last version of formats 1 to 4, or 0 if the cluster has none. Their writesets can lack what
   * a replay needs, see journal/old-logs.md.
   */
  public static final String UPGRADE_VERSION = "\0upgrade";

  /** The last version before which a sequence existed whose counter has been deleted. */
  public static final String EVICTED_VERSION = "\0evicted";

  /** A base backup of this version allows the deletion of many dropped counters. */
  public static final String EVICTABLE_VERSION = "\0evictable";

  /** The version of the image of a restore or import. The ids of its commits are unknown. */
  public static final String SEED_VERSION = "\0seed";

  /** They describe the log of one cluster, so a restore does not copy them. */
  public static final Set<String> NAMES =
      Set.of(
          UNREPLAYABLE_VERSION, UPGRADE_VERSION, EVICTED_VERSION, EVICTABLE_VERSION, SEED_VERSION);

  /** Precedes a sequence's name in the counter that changes with each {@code setval}. */
  public static final String EPOCH_PREFIX = "epoch:";

  /** The same for the flag that lets it continue after the furthest value that it has had. */
  public static final String RESUMED_PREFIX = "resumed:";

  private BackupCounters() {}

  /**
   * Returns the counters for the rows of a version between the reads of {@code before} and {@code
   * after}. A sequence that was set meanwhile can be behind those rows, so it is resumed.
   */
  public static Map<String, Long> resumeSetCounters(
      Map<String, Long> before, Map<String, Long> after) {
    Map<String, Long> counters = new LinkedHashMap<>(after);
    after.forEach(
        (key, epoch) -> {
          if (key.startsWith(EPOCH_PREFIX)) {
            counters.merge(
                RESUMED_PREFIX + key.substring(EPOCH_PREFIX.length()),
                epoch.equals(before.get(key)) ? 0L : 1L,
                Math::max);
          }
        });
    return counters;
  }
}
