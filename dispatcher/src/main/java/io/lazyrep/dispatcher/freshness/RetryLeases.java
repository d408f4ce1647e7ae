package io.lazyrep.dispatcher.freshness;

import java.util.List;

/**
 * The tables that a client's own retry leases before its snapshot. Without them, readers would
 * starve a {@code LOCK TABLE} that is in a routine, or that cannot renew its snapshot.
 */
public final class RetryLeases {
  private static final long RETRY_TIMEOUT_NANOS = 60_000_000_000L;

  private List<String> tables = List.of();
  private int firstShapeHash;
  private long failureNanos;

  public void recordFailure(List<String> lockedTables, int shapeHash, long nowNanos) {
    firstShapeHash = shapeHash;
    tables = lockedTables;
    failureNanos = nowNanos;
  }

  /** Returns the tables of a recent failure, only once. */
  public List<String> takeTables(int shapeHash, long nowNanos) {
    List<String> taken = shapeHash == firstShapeHash ? tables : List.of();
    tables = List.of();
    return nowNanos - failureNanos < RETRY_TIMEOUT_NANOS ? taken : List.of();
  }
}
