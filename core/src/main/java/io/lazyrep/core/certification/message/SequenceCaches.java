package io.lazyrep.core.certification.message;

import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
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

  /** Returns a writeset without changes or conflict keys. */
  public static Writeset createInvalidation(long committedVersion) {
    TableAccess access =
        new TableAccess(TABLE, TableAccess.Mode.WRITE, 0, new long[0], new long[0]);
    return new Writeset(committedVersion, false, List.of(access), List.of(), new byte[0]);
  }
}
