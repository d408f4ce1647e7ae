package io.lazyrep.dispatcher.freshness;

import io.lazyrep.dispatcher.barrier.VersionVector;
import java.util.HashMap;
import java.util.Map;

/**
 * What the interactive transactions that start with one statement shape went on to need. It only
 * predicts: {@link Freshness} checks every statement. Its clock is the count of ended transactions.
 * See journal/early-snapshots.md.
 */
final class TransactionProfile {
  /** The transactions that are only observed, after each statement without an analysis. */
  private static final int WARM_UP_COUNT = 8;

  /** The transactions for which an observation counts. */
  private static final int RETENTION_COUNT = 10_000;

  private static final int FAILED_MOVE_RETENTION_COUNT = 100 * RETENTION_COUNT;
  private static final int MAX_TABLES = 32;

  /** At most one transaction in this many may move because of a scope, apart from a burst. */
  private static final int MOVE_COST = 8;

  private static final int MAX_MOVE_DEBT = 16 * MOVE_COST;

  private final Map<String, Long> expiryByTable = new HashMap<>(4);
  private long endedCount;
  private long barrierExpiry = WARM_UP_COUNT;
  private int moveDebt;

  /** Whether the next transaction should wait for all tables. */
  boolean needsBarrier() {
    return endedCount < barrierExpiry;
  }

  /** The version at which the predicted tables are current. */
  long computeRequiredVersion(VersionVector versions) {
    long required = 0;
    for (Map.Entry<String, Long> entry : expiryByTable.entrySet()) {
      if (entry.getValue() > endedCount) {
        required = Math.max(required, versions.getTableVersion(entry.getKey()));
      }
    }
    return required;
  }

  /** A later statement has needed all of {@code table}. */
  void recordTable(String table) {
    if (expiryByTable.size() >= MAX_TABLES && !expiryByTable.containsKey(table)) {
      expiryByTable.values().removeIf(expiry -> expiry <= endedCount);
      if (expiryByTable.size() >= MAX_TABLES) {
        recordBarrierNeed();
        return;
      }
    }
    expiryByTable.put(table, endedCount + RETENTION_COUNT);
  }

  /** A transaction moves because a scope of {@code table} is stale. */
  void recordStaleScope(String table) {
    moveDebt = Math.min(moveDebt + MOVE_COST, MAX_MOVE_DEBT);
    if (moveDebt == MAX_MOVE_DEBT) {
      recordTable(table);
    }
  }

  void recordMissingAnalysis() {
    requireBarrierFor(WARM_UP_COUNT);
  }

  /** A transaction has needed all tables, or has done what a move cannot repeat. */
  void recordBarrierNeed() {
    requireBarrierFor(RETENTION_COUNT);
  }

  void recordFailedMove() {
    requireBarrierFor(FAILED_MOVE_RETENTION_COUNT);
  }

  void recordEnd() {
    endedCount++;
    moveDebt = Math.max(0, moveDebt - 1);
  }

  private void requireBarrierFor(int transactionCount) {
    barrierExpiry = Math.max(barrierExpiry, endedCount + transactionCount);
  }
}
