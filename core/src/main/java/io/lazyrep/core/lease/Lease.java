package io.lazyrep.core.lease;

/**
 * The logged right of one replica, the home, to write and lock {@code tables}. The certifier
 * refuses the writesets of other replicas for them, so the home's native locks decide their
 * conflicts. See journal/home-lease.md.
 *
 * @param epoch rises by 1 with each naming of a home, and is 0 before the first
 * @param briefTables those of {@code tables} that the home releases as soon as their transactions
 *     have ended
 */
public record Lease(long epoch, String homeId, TableSet tables, TableSet briefTables) {
  public static final Lease NONE = new Lease(0, "", TableSet.NONE, TableSet.NONE);
}
