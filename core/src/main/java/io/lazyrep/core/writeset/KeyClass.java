package io.lazyrep.core.writeset;

/**
 * The two highest bits of a conflict key. A certifier that cannot keep every key keeps ranges that
 * contain them, and no range spans two classes. So scattered keys, whose ranges soon cover their
 * whole class, cause no conflict for the keys of another class. Any assignment of classes is safe.
 */
public enum KeyClass {
  /** A row whose neighbors in its primary key have nearby conflict keys. */
  ORDERED_ROW(0),
  SCATTERED_ROW(1),
  /** A unique value whose neighbors in its index have nearby conflict keys. */
  ORDERED_VALUE(2),
  SCATTERED_VALUE(3);

  private static final int SHIFT = Long.SIZE - 2;

  private final long prefix;

  KeyClass(long number) {
    prefix = number << SHIFT;
  }

  /** Replaces the highest bits of {@code hash} with this class. */
  public long createKey(long hash) {
    return prefix | (hash & ((1L << SHIFT) - 1));
  }

  public static boolean haveSameClass(long firstKey, long secondKey) {
    return (firstKey ^ secondKey) >>> SHIFT == 0;
  }
}
