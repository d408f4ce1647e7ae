package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a transaction's calls to the agent add to its writeset. A savepoint undoes none of it. */
public final class CallEffects {
  /** No client can create a table in this schema. */
  public static final String ADVISORY_LOCK_TABLE = "lazyrep_internal.advisory_locks";

  private final Map<String, Step.SequencePosition> boundsBySequence = new LinkedHashMap<>(0);
  private final Map<String, Set<Long>> epochKeysBySequence = new LinkedHashMap<>(0);
  private final Set<Long> exclusiveLockKeys = new LinkedHashSet<>(0);
  private final Set<Long> sharedLockKeys = new LinkedHashSet<>(0);

  private int processId;

  /** {@code sessionProcessId} is the sender of the transaction's notifications. */
  public void setProcessId(int sessionProcessId) {
    processId = sessionProcessId;
  }

  int getProcessId() {
    return processId;
  }

  /** Records the latest value of the sequence {@code schema.name}. */
  public void setSequenceBound(String sequence, Step.SequencePosition bound) {
    boundsBySequence.put(sequence, bound);
  }

  /** Makes the transaction conflict with the {@code setval} that ends an epoch of the sequence. */
  public void addCachedEpoch(String sequence, long epochKey) {
    epochKeysBySequence.computeIfAbsent(sequence, name -> new LinkedHashSet<>(2)).add(epochKey);
  }

  /** Follows the transaction's own {@code setval}. */
  public void removeCachedEpochs(String sequence) {
    epochKeysBySequence.remove(sequence);
  }

  /** Code that takes a lock and then reads must not commit from before the last holder's commit. */
  public void addAdvisoryLock(LockName.Advisory name, boolean isShared) {
    long seed = Hashing.hash(name.isPair() ? 1 : 0, ADVISORY_LOCK_TABLE);
    (isShared ? sharedLockKeys : exclusiveLockKeys).add(Hashing.combine(seed, name.key()));
  }

  Collection<Step.SequencePosition> getSequenceBounds() {
    return boundsBySequence.values();
  }

  /**
   * A draw conflicts with a change of its sequence's definition. Advisory locks matter only to a
   * transaction that changes something.
   */
  public List<TableAccess> listAccesses(
      Set<String> resetSequences, long snapshotVersion, boolean hasChanges) {
    List<TableAccess> accesses = new ArrayList<>();
    long[] noKeys = new long[0];
    for (String sequence : resetSequences) {
      accesses.add(
          new TableAccess(sequence, TableAccess.Mode.EXCLUSIVE, snapshotVersion, noKeys, noKeys));
    }
    for (String sequence : boundsBySequence.keySet()) {
      if (!resetSequences.contains(sequence)) {
        Set<Long> epochKeys = epochKeysBySequence.get(sequence);
        long[] sharedKeys = epochKeys == null ? noKeys : toArray(epochKeys);
        accesses.add(new TableAccess(sequence, TableAccess.Mode.REFERENCE, 0, noKeys, sharedKeys));
      }
    }
    if (hasChanges && !(exclusiveLockKeys.isEmpty() && sharedLockKeys.isEmpty())) {
      accesses.add(
          new TableAccess(
              ADVISORY_LOCK_TABLE,
              TableAccess.Mode.WRITE,
              0,
              toArray(exclusiveLockKeys),
              toArray(sharedLockKeys)));
    }
    return accesses;
  }

  private static long[] toArray(Set<Long> keys) {
    return keys.stream().mapToLong(Long::longValue).toArray();
  }
}
