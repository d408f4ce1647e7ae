package io.lazyrep.core.lease;

import io.lazyrep.core.Hashing;

/**
 * The conflict keys that stand for the row locks of a table. A writer at READ COMMITTED does not
 * know its locked rows, and records them as exclusive keys. A transaction at snapshot isolation has
 * them as shared keys.
 */
public final class LockMarker {
  private static final long SEED = 0x4c4f434b4d41524bL;

  private LockMarker() {}

  /**
   * Returns the key for any lock, also that of a foreign key's check. At snapshot isolation, a
   * transaction has it if it has locked a row without writing it.
   */
  public static long getKey(String table) {
    return Hashing.hash(SEED, table);
  }

  /**
   * Returns the key for the locks that no reference key covers. At snapshot isolation, a
   * transaction has it also if it has written its locked row.
   */
  public static long getExplicitKey(String table) {
    return Hashing.hash(SEED + 1, table);
  }
}
