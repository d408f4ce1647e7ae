package io.lazyrep.core.writeset;

import io.lazyrep.core.Hashing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The pseudo-tables of a <em>confined</em> schema change, which is one that changes only the
 * definitions of known relations. It does not raise the schema version. It conflicts with another
 * one through the keys of their names, and raises the version of each name that it changes. See
 * journal/confined-schema-changes.md.
 */
public final class Definitions {
  /** Every confined change writes it. No client can create a table in this schema. */
  public static final String TABLE = "lazyrep_internal.definitions";

  private static final String NAME_PREFIX = TABLE + " ";
  private static final long[] NO_KEYS = new long[0];

  private Definitions() {}

  /**
   * Returns the key of {@code schema.name}. It ignores case, quotes and punctuation, so that it is
   * the same for every spelling of the name, and for the array type of a table.
   */
  public static long hashName(String qualifiedName) {
    long hash = 0;
    for (int index = 0; index < qualifiedName.length(); index++) {
      char character = qualifiedName.charAt(index);
      if (character > Byte.MAX_VALUE || Character.isLetterOrDigit(character)) {
        hash = Hashing.combine(hash, Character.toLowerCase(character));
      }
    }
    return hash;
  }

  /**
   * Returns the accesses of a confined change.
   *
   * @param changedNames the keys of the names that it creates, alters or drops
   * @param affectedNames the keys of further names whose versions it raises, without a conflict
   * @param usedNames the keys of the names whose meaning it can depend on
   * @param dependsOnAllNames whether it conflicts with every concurrent schema change
   */
  public static List<TableAccess> listAccesses(
      Set<Long> changedNames,
      Set<Long> affectedNames,
      Set<Long> usedNames,
      boolean dependsOnAllNames,
      long snapshotVersion) {
    List<TableAccess> accesses = new ArrayList<>();
    accesses.add(
        new TableAccess(
            TABLE,
            dependsOnAllNames ? TableAccess.Mode.EXCLUSIVE : TableAccess.Mode.WRITE,
            snapshotVersion,
            changedNames.stream().mapToLong(Long::longValue).toArray(),
            usedNames.stream()
                .filter(name -> !changedNames.contains(name))
                .mapToLong(Long::longValue)
                .toArray(),
            NO_KEYS));
    Set<Long> raisedNames = new LinkedHashSet<>(changedNames);
    raisedNames.addAll(affectedNames);
    for (long name : raisedNames) {
      accesses.add(
          new TableAccess(
              NAME_PREFIX + Long.toHexString(name),
              TableAccess.Mode.WRITE,
              0,
              NO_KEYS,
              NO_KEYS,
              NO_KEYS));
    }
    return accesses;
  }

  /**
   * Returns the key of the name whose version {@code table} holds, if it is such a pseudo-table.
   */
  public static OptionalLong parseName(String table) {
    return table.startsWith(NAME_PREFIX)
        ? OptionalLong.of(Long.parseUnsignedLong(table, NAME_PREFIX.length(), table.length(), 16))
        : OptionalLong.empty();
  }

  /** Whether a schema change with {@code accesses} is confined. */
  public static boolean isConfined(Collection<TableAccess> accesses) {
    return accesses.stream().anyMatch(access -> access.table().equals(TABLE));
  }
}
