package io.lazyrep.core.certification.message;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@code setval} invalidates the sequence values that replicas have cached by raising the version
 * of {@link #TABLE}. Every later transaction waits for that version, and a replica discards its
 * caches before it applies it.
 */
public final class SequenceCaches {
  /** No client can create a table in this schema. */
  public static final String TABLE = "lazyrep_internal.sequence_caches";

  private SequenceCaches() {}

  /**
   * A transaction that is already open passes no further barrier. One that takes a cached value
   * after its first batch has this shared key, and the end of {@code epoch} has it exclusively.
   */
  public static long createEpochKey(String counterName, long epoch) {
    return Hashing.hash(epoch, counterName);
  }

  /** Adds the exclusive {@code epochKey} of the sequence {@code table} to an invalidation. */
  public static Writeset createInvalidation(long committedVersion, String table, long epochKey) {
    List<TableAccess> accesses = new ArrayList<>(createInvalidation(committedVersion).tables());
    accesses.add(
        new TableAccess(table, TableAccess.Mode.REFERENCE, 0, new long[] {epochKey}, new long[0]));
    return new Writeset(committedVersion, false, accesses, List.of(), new byte[0]);
  }

  /** Returns a writeset without changes or conflict keys. */
  public static Writeset createInvalidation(long committedVersion) {
    TableAccess access =
        new TableAccess(TABLE, TableAccess.Mode.WRITE, 0, new long[0], new long[0]);
    return new Writeset(committedVersion, false, List.of(access), List.of(), new byte[0]);
  }
}
