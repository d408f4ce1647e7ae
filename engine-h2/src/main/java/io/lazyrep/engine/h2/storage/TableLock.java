package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.core.writeset.TableAccess;

/**
 * A table lock, with the same conflicts at home and in certification. A writer shares its table's
 * name, and a reader the name of its {@link ReadLocks read lock}.
 *
 * @param name as in {@link TableAccess}
 */
public record TableLock(String name, boolean isExclusive) {
  public static TableLock of(TableAccess access) {
    return new TableLock(access.table(), access.mode() == TableAccess.Mode.EXCLUSIVE);
  }

  boolean conflictsWith(TableLock other) {
    return (isExclusive || other.isExclusive) && name.equals(other.name);
  }
}
