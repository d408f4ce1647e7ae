package io.lazyrep.core.certification.message;

import java.util.Collection;
import java.util.List;

/**
 * The home replica, and the tables whose writers and lockers should run there, so that they meet in
 * one engine's lock queues. It only prevents aborts: certification does not depend on it.
 *
 * @param replicaId empty if no dispatcher has claimed a home
 * @param tables named as in {@code TableAccess}, or {@link #ALL_TABLES}
 */
public record Homing(String replicaId, List<String> tables) {
  public static final Homing NONE = new Homing("", List.of());

  /** Stands for every table. A table's own name contains a dot. */
  public static final String ALL_TABLES = "*";

  /** More tables than this are replaced with {@link #ALL_TABLES}. */
  public static final int MAX_TABLES = 64;

  public boolean includes(String table) {
    return tables.contains(table) || tables.contains(ALL_TABLES);
  }

  /** {@link #ALL_TABLES} in {@code candidates} matches any homed table. */
  public boolean includesAny(Collection<String> candidates) {
    for (String table : candidates) {
      if (table.equals(ALL_TABLES) ? !tables.isEmpty() : includes(table)) {
        return true;
      }
    }
    return false;
  }
}
