package io.lazyrep.core.scope;

import io.lazyrep.core.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Columns by which the changes of a table are tracked. A scope is the set of rows with one value in
 * each of them, and is named by {@code seed} extended with those values. A statement that reads
 * only one scope need not wait for the writes of others. Scopes with equal hashes only share their
 * waits.
 *
 * @param table named as in {@code TableAccess}
 */
public record ScopeKey(String table, long seed, List<Column> columns) {
  private static final int MAX_COLUMNS = 4;
  private static final int MAX_KEYS_PER_TABLE = 12;

  /**
   * @param field the position in the engine's rows
   */
  public record Column(String name, int field, ScopeType type) {}

  /**
   * Returns a key for each prefix of {@code columnLists}, the longest first. A prefix ends before a
   * null element, which stands for a column without a {@link ScopeType}.
   */
  public static List<ScopeKey> listPrefixes(
      String table, List<List<@Nullable Column>> columnLists) {
    Set<ScopeKey> keys = new LinkedHashSet<>();
    for (List<@Nullable Column> columns : columnLists) {
      List<Column> prefix = new ArrayList<>();
      long seed = hashTable(table);
      for (Column column : columns) {
        // Statements name columns in the client's encoding, which is certain only for ASCII.
        if (column == null
            || prefix.size() == MAX_COLUMNS
            || column.name().chars().anyMatch(character -> character > 127)) {
          break;
        }
        prefix.add(column);
        seed = Hashing.hash(seed, column.name());
        keys.add(new ScopeKey(table, seed, List.copyOf(prefix)));
      }
    }
    // Every replica must keep the same keys, whatever the order of its catalog.
    return keys.stream()
        .sorted(
            Comparator.comparingInt((ScopeKey key) -> key.columns().size())
                .thenComparingLong(ScopeKey::seed))
        .limit(MAX_KEYS_PER_TABLE)
        .sorted(Comparator.comparingInt(key -> -key.columns().size()))
        .toList();
  }

  /** Returns the scope that stands for every scope of {@code table}. */
  public static long hashTable(String table) {
    return Hashing.hash(0, table);
  }
}
