package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.writeset.ChangeGroup;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableKeys.KeyDefinition;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets the transactions that a complete pending index checks join the {@link ChangeGroup} of its
 * commit. A transaction must obtain it before its first write.
 */
public final class IndexMembership {
  /**
   * What a member's writeset needs.
   *
   * @param table the table before the change
   * @param changedTable the table after the change
   * @param newKey the conflict key that the change adds to it, if any
   * @param buildSettings those for rows that were captured without their own, because their table
   *     had no index that depends on them
   */
  public record Terms(
      String changeId,
      ChangeGroup group,
      Table table,
      Table changedTable,
      @Nullable KeyDefinition newKey,
      Step.IndexSettings buildSettings) {
    /** Whether no other schema change has given {@code current} other keys or another identity. */
    public boolean appliesTo(@Nullable Table current) {
      return current != null
          && current.identity().equals(table.identity())
          && (current.hasSameKeys(table) || current.hasSameKeys(changedTable));
    }
  }

  private @Nullable Terms terms;
  private boolean isActive;
  private boolean isRevoked;
  private long maxSnapshotVersion = Long.MAX_VALUE;

  /** Has no effect if the change gives the table's rows another identity. */
  public void prepare(
      String changeId,
      String token,
      Table table,
      Table changedTable,
      Step.IndexSettings buildSettings) {
    if (table.identity().equals(changedTable.identity())) {
      List<Long> seeds = table.keys().constraintKeys().stream().map(KeyDefinition::seed).toList();
      terms =
          new Terms(
              changeId,
              new ChangeGroup(table.rootName(), token),
              table,
              changedTable,
              changedTable.keys().constraintKeys().stream()
                  .filter(key -> !seeds.contains(key.seed()))
                  .findAny()
                  .orElse(null),
              buildSettings);
    }
  }

  /** Writesets join the group from now on. */
  public void activate() {
    isActive = true;
  }

  /** Must precede the moment at which the index stops checking rows. */
  public void revoke() {
    isRevoked = true;
  }

  /** The change has committed as {@code version} or earlier, so later snapshots need no group. */
  public void limitTo(long version) {
    maxSnapshotVersion = version - 1;
  }

  /** Returns null unless a transaction with {@code snapshotVersion} is a member. */
  public @Nullable Terms findTerms(long snapshotVersion) {
    return !isActive || isRevoked || snapshotVersion > maxSnapshotVersion ? null : terms;
  }
}
