package io.lazyrep.core.backup;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What each replica reads in one round of a comparison.
 *
 * @param excludedTables the tables and definitions that are already compared
 * @param lockedTables those that are read whole while DDL waits, because it keeps interrupting them
 * @param durationMs the time after which the rest is left to later rounds, or {@link #UNLIMITED}
 * @param cursors where the large tables continue, by table name
 */
public record ChecksumPlan(
    List<String> excludedTables,
    List<String> lockedTables,
    long durationMs,
    Map<String, Cursor> cursors) {
  /** Each table is read whole, so its checksum is comparable with that of any other engine. */
  public static final long UNLIMITED = 0;

  public static final ChecksumPlan WHOLE_DATABASE =
      new ChecksumPlan(List.of(), List.of(), UNLIMITED, Map.of());

  /** The steps of the comparison of a large table. */
  public enum Phase {
    /** Its rows are read in the order of its primary key. */
    KEYS,
    /** Its pages are searched for rows that the index of that key lacks. */
    PAGES,
    /** It is read in one round, because a replica could not read it by its key. */
    WHOLE
  }

  /**
   * The position in a large table.
   *
   * @param lastKey the end of the last compared range, or null
   * @param rangeRows the number of rows in each range
   * @param firstPage the first page that remains in the phase {@link Phase#PAGES}
   */
  public record Cursor(Phase phase, @Nullable String lastKey, int rangeRows, long firstPage) {
    public static final Cursor START = new Cursor(Phase.KEYS, null, 16_384, 0);
  }
}
