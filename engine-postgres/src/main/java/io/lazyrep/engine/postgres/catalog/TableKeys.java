package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.core.scope.ScopeKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to compute the conflict keys of a table's rows. Keys are read from a key record: the binary
 * row image itself, or the result of {@code derivation} for it.
 *
 * @param derivation the SQL select list of the key record, or null if the image serves
 * @param rowSeed the seed of the key that identifies a row
 * @param rowKey the key that identifies a row, or null if the whole image does
 * @param constraintKeys one key for each unique index and exclusion constraint
 * @param referenceableKeys the constraint keys that a foreign key can reference
 * @param referenceKeys for each foreign key whose values have the form of its parent's, a key that
 *     equals the parent's
 * @param scopeKeys read from the binary row image; empty if every write changes the whole table
 */
public record TableKeys(
    @Nullable String derivation,
    long rowSeed,
    @Nullable KeyDefinition rowKey,
    List<KeyDefinition> constraintKeys,
    List<ReferenceableKey> referenceableKeys,
    List<KeyDefinition> referenceKeys,
    List<ScopeKey> scopeKeys) {

  /**
   * A constraint key that a foreign key can reference.
   *
   * @param imageFields the fields of the row image that hold its columns
   */
  public record ReferenceableKey(KeyDefinition key, int[] imageFields) {}

  /**
   * One key of a row.
   *
   * @param rootName the table that the key belongs to
   * @param predicateField a boolean that says whether a partial index has the row, or -1
   * @param isLossy whether different values can have the same key
   * @param isRowKey whether it stands for the row, and not for its unique value
   */
  public record KeyDefinition(
      String rootName,
      long seed,
      int predicateField,
      int[] fields,
      List<KeyEncoding> encodings,
      boolean areNullsDistinct,
      boolean isLossy,
      boolean isRowKey) {}
}
