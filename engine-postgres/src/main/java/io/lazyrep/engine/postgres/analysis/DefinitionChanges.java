package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.Definitions;
import io.lazyrep.engine.postgres.changes.ConcurrentCommit;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells which analyses the schema changes of this replica have outdated. The epoch rises when the
 * apply of a change begins, and again when it ends.
 */
public final class DefinitionChanges {
  private static final int MAX_NAME_COUNT = 100_000;

  /** What one analysis depends on. */
  public static final class Validity {
    /** For facts that no schema change can make wrong. */
    static final Validity PERMANENT =
        new Validity(new DefinitionChanges(), List.of(), Long.MAX_VALUE);

    private final DefinitionChanges changes;
    private final @Nullable List<Long> definitions;
    private final long epoch;
    private long checkedEpoch;

    private Validity(DefinitionChanges changes, @Nullable List<Long> definitions, long epoch) {
      this.changes = changes;
      this.definitions = definitions;
      this.epoch = epoch;
      checkedEpoch = epoch;
    }

    /** Whether no change of a definition that the analysis depends on has begun since. */
    public boolean isCurrent() {
      return changes.isCurrent(this);
    }

    /** Whether no change since can have given the statement writes that the analysis lacks. */
    public boolean hasSameWrites() {
      return changes.writeEpoch <= checkedEpoch || isCurrent();
    }
  }

  private final Long2LongOpenHashMap epochsByName = new Long2LongOpenHashMap();
  private long epoch;
  private long globalEpoch;

  /** The last epoch of a change that is no {@link ConcurrentCommit}. */
  private long writeEpoch;

  private boolean isChanging;
  private CompletableFuture<Void> changeEnd = CompletableFuture.completedFuture(null);

  public long getEpoch() {
    return epoch;
  }

  /** The last epoch that has outdated every analysis. */
  public long getGlobalEpoch() {
    return globalEpoch;
  }

  public boolean isChanging() {
    return isChanging;
  }

  public void beginChange(CommittedWriteset change) {
    isChanging = true;
    changeEnd = new CompletableFuture<>();
    recordChange(change);
  }

  public void endChange(CommittedWriteset change) {
    isChanging = false;
    recordChange(change);
    changeEnd.complete(null);
  }

  /** Completes once no change is in progress. */
  public CompletableFuture<Void> getChangeEnd() {
    return changeEnd;
  }

  private void recordChange(CommittedWriteset change) {
    epoch++;
    writeEpoch = ConcurrentCommit.matches(change) ? writeEpoch : epoch;
    if (!change.isConfined() || epochsByName.size() > MAX_NAME_COUNT) {
      globalEpoch = epoch;
      epochsByName.clear();
      return;
    }
    for (String table : change.tables()) {
      Definitions.parseName(table).ifPresent(name -> epochsByName.put(name, epoch));
    }
  }

  /** No change may be in progress. {@code definitions} is as in {@code Analysis}. */
  Validity createValidity(@Nullable List<Long> definitions) {
    return new Validity(this, definitions, epoch);
  }

  private boolean isCurrent(Validity validity) {
    if (validity.checkedEpoch >= epoch) {
      return true;
    } else if (validity.definitions == null || validity.epoch < globalEpoch) {
      return false;
    }
    for (long name : validity.definitions) {
      if (epochsByName.get(name) > validity.epoch) {
        return false;
      }
    }
    validity.checkedEpoch = epoch;
    return true;
  }

  /**
   * Returns a number that is equal for two executions of a statement only if the server would
   * prepare it alike, or -1 if a change in progress can affect it. {@code facts} must be current.
   */
  public long getPreparationEpoch(StatementFacts facts) {
    if (facts.validity().epoch <= epoch) {
      return facts.validity().epoch;
    }
    return isChanging ? -1 : epoch;
  }
}
