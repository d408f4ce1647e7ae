package io.lazyrep.replica.lease;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.lease.LockMarker;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;

/** Tells from their writesets whether one transaction can have waited for a lock of another. */
final class LockOverlap {
  /** Accesses with more pairs of keys are not compared. */
  private static final long MAX_KEY_PAIR_COUNT = 4096;

  private LockOverlap() {}

  static boolean mayShareLock(Writeset first, Writeset second) {
    if (locksWholeTables(first) || locksWholeTables(second)) {
      return true;
    }
    for (TableAccess own : first.tables()) {
      for (TableAccess other : second.tables()) {
        if (own.table().equals(other.table()) && mayShareRow(own, other)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The commit record of a large transaction lacks its keys. */
  private static boolean locksWholeTables(Writeset writeset) {
    return writeset.changesSchema()
        || LargeRecord.isLargeRecord(writeset.changes())
        || writeset.tables().stream()
            .anyMatch(access -> access.mode() == TableAccess.Mode.EXCLUSIVE);
  }

  private static boolean mayShareRow(TableAccess first, TableAccess second) {
    long[] marker = {LockMarker.getKey(first.table())};
    return mayIntersect(first.exclusiveKeys(), marker)
        || mayIntersect(second.exclusiveKeys(), marker)
        || mayIntersect(first.exclusiveKeys(), second.exclusiveKeys())
        || mayIntersect(first.exclusiveKeys(), second.sharedKeys())
        || mayIntersect(first.sharedKeys(), second.exclusiveKeys());
  }

  private static boolean mayIntersect(long[] firstKeys, long[] secondKeys) {
    if ((long) firstKeys.length * secondKeys.length > MAX_KEY_PAIR_COUNT) {
      return true;
    }
    for (long firstKey : firstKeys) {
      for (long secondKey : secondKeys) {
        if (firstKey == secondKey) {
          return true;
        }
      }
    }
    return false;
  }
}
