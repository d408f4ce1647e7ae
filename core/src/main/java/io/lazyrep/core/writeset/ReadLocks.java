package io.lazyrep.core.writeset;

import org.jspecify.annotations.Nullable;

/**
 * Names the {@link TableAccess} that stands for the {@code ACCESS SHARE} lock of a table. A writer
 * that has only read the table references it, and {@code LOCK TABLE} in {@code ACCESS EXCLUSIVE}
 * mode takes it exclusively. Other lock modes and DDL do not, and so conflict with no such reader.
 */
public final class ReadLocks {
  private static final String SUFFIX = " (read lock)";

  private ReadLocks() {}

  public static String getName(String table) {
    return table + SUFFIX;
  }

  /** Returns the table whose read lock is {@code name}, or null for another name. */
  public static @Nullable String findTable(String name) {
    return name.endsWith(SUFFIX) ? name.substring(0, name.length() - SUFFIX.length()) : null;
  }
}
