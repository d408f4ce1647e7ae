package io.lazyrep.core.backup;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of reading one replica's tables in one snapshot, while it applies later versions.
 *
 * @param checksums of the rows by table name, and of the definitions by that name with {@link
 *     #DEFINITION_SUFFIX}
 * @param unreadTables those whose rows a later version has made unreadable for the snapshot
 * @param unstableTables those whose checksum a later schema change can have affected. It proves
 *     that two replicas are equal, but not that they differ.
 * @param deferredTables those for which the plan's duration has left no time
 * @param keyRanges the consecutive ranges after the cursor of each large table that was read by key
 * @param pageChecks of the large tables whose key ranges are already compared
 * @param largeRowCount an estimate of the rows in all tables that are read by key
 */
public record TableChecksums(
    Map<String, String> checksums,
    List<String> unreadTables,
    List<String> unstableTables,
    List<String> deferredTables,
    Map<String, List<KeyRange>> keyRanges,
    Map<String, PageCheck> pageChecks,
    long largeRowCount) {
  public static final String DEFINITION_SUFFIX = " (definition)";

  /** The rows up to and including {@code endKey}, which is null for the last range of a table. */
  public record KeyRange(@Nullable String endKey, long rowCount, long hash) {}

  /**
   * The result of a search for rows that the primary key's index lacks, before {@code nextPage}.
   */
  public record PageCheck(long nextPage, long pageCount, boolean hasUnindexedRows) {
    public static final long END = Long.MAX_VALUE;
  }

  public static TableChecksums ofExact(Map<String, String> checksums) {
    return new TableChecksums(checksums, List.of(), List.of(), List.of(), Map.of(), Map.of(), 0);
  }

  /** Whether later versions have had no effect on the result. */
  public boolean isExact() {
    return unreadTables.isEmpty() && unstableTables.isEmpty();
  }
}
