package io.lazyrep.core.backup;

import java.util.List;
import java.util.Map;

/**
 * The result of reading one replica's tables in one snapshot, while it applies later versions.
 *
 * @param checksums of the rows by table name, and of the definitions by that name with {@link
 *     #DEFINITION_SUFFIX}
 * @param unreadTables those whose rows a later version has made unreadable for the snapshot
 * @param unstableTables those whose checksum a later schema change can have affected. It proves
 *     that two replicas are equal, but not that they differ.
 */
public record TableChecksums(
    Map<String, String> checksums, List<String> unreadTables, List<String> unstableTables) {
  public static final String DEFINITION_SUFFIX = " (definition)";

  public static TableChecksums ofExact(Map<String, String> checksums) {
    return new TableChecksums(checksums, List.of(), List.of());
  }

  /** Whether later versions have had no effect on the result. */
  public boolean isExact() {
    return unreadTables.isEmpty() && unstableTables.isEmpty();
  }
}
