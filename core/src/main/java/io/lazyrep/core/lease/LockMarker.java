package io.lazyrep.core.lease;

import io.lazyrep.core.Hashing;

/**
 * A conflict key that stands for the explicit row locks of a table. A writer at READ COMMITTED does
 * not know its locked rows, and records it as an exclusive key. A transaction at snapshot isolation
 * that has locked a row has it as a shared key.
 */
public final class LockMarker {
  private static final long SEED = 0x4c4f434b4d41524bL;

  private LockMarker() {}

  public static long getKey(String table) {
    return Hashing.hash(SEED, table);
  }

  /** Returns the shared key that tells that a locked row of {@code table} was not written. */
  public static long getUnwrittenRowKey(String table) {
    return Hashing.hash(SEED + 1, table);
  }
}
