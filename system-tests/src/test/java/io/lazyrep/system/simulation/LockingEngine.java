package io.lazyrep.system.simulation;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A {@link ListEngine} with row locks and READ COMMITTED, which runs each {@link LockingStatement}.
 * It keeps the engine's side of the lease: its commits at home take effect in log order, and keep
 * their locks until then.
 */
final class LockingEngine extends ListEngine {
  private final Set<LockingTransaction> transactions = new LinkedHashSet<>();

  private final boolean hasRandomEvents;
  private boolean isApplyPaused;

  /** Without {@code hasRandomEvents}, only a test ends a backend or causes an exclusive apply. */
  LockingEngine(Scheduler scheduler, Random random, Disk disk, boolean hasRandomEvents) {
    super(scheduler, random, disk);
    this.hasRandomEvents = hasRandomEvents;
  }

  /** Returns true for one in {@code period} calls, on average. */
  boolean drawEvent(int period) {
    return hasRandomEvents && getRandom().nextInt(period) == 0;
  }

  void setApplyPaused(boolean isPaused) {
    isApplyPaused = isPaused;
  }

  boolean hasFinishedWriter() {
    return transactions.stream().anyMatch(LockingTransaction::hasWriteset);
  }

  @Override
  public CompletableFuture<LogPosition> start() {
    listTransactions().forEach(LockingTransaction::abort);
    return super.start();
  }

  @Override
  public EngineTransaction begin(TransactionStart start, TransactionListener listener) {
    LockingTransaction transaction =
        new LockingTransaction(this, start.isReadCommitted(), listener);
    transactions.add(transaction);
    return transaction;
  }

  @Override
  public CompletableFuture<Analysis> analyze(SessionState state, Statement statement) {
    String text = statement.text().strip();
    // A dispatcher asks with a CALL whether the names in a statement lock rows.
    return CompletableFuture.completedFuture(
        text.startsWith("CALL ")
            ? text.contains("\"sell\"") ? Analysis.UNKNOWN_LOCKING : Analysis.UNKNOWN
            : LockingStatement.parse(text).analysis());
  }

  @Override
  public CompletableFuture<Boolean> hasWriters(TableSet tables) {
    return CompletableFuture.completedFuture(
        transactions.stream().anyMatch(open -> open.holdsLockIn(tables)));
  }

  @Override
  public boolean hasPendingCommits() {
    return transactions.stream().anyMatch(LockingTransaction::isPending);
  }

  /** The applier aborts its blockers, but awaits the verdict of a pending one. */
  @Override
  void applyBatch(List<CommittedWriteset> batch, Runnable callback) {
    if (isApplyPaused) {
      scheduleApplyStep(() -> applyBatch(batch, callback));
      return;
    }
    CommittedWriteset writeset = batch.get(0);
    LockingTransaction origin =
        transactions.stream().filter(open -> open.isOriginOf(writeset)).findAny().orElse(null);
    List<LockingTransaction> blockers = new ArrayList<>();
    for (String row : decodeRows(writeset).keySet()) {
      LockingTransaction holder = findHolder(row);
      if (holder != null && holder != origin) {
        blockers.add(holder);
      }
    }
    if (origin != null) {
      origin.reportLostBackend();
    }
    if (blockers.stream().anyMatch(LockingTransaction::isPending)) {
      scheduleApplyStep(() -> applyBatch(batch, callback));
      return;
    }
    blockers.forEach(LockingTransaction::abortForEngine);
    storeRows(List.of(writeset));
    if (origin != null) {
      origin.endAfterCommit();
    }
    if (batch.size() == 1) {
      callback.run();
    } else {
      applyBatch(batch.subList(1, batch.size()), callback);
    }
  }

  LockingTransaction findHolder(String row) {
    return transactions.stream().filter(open -> open.holdsLock(row)).findAny().orElse(null);
  }

  List<LockingTransaction> listTransactions() {
    return List.copyOf(transactions);
  }

  void removeTransaction(LockingTransaction transaction) {
    transactions.remove(transaction);
  }

  /** Returns the list of {@code row}, followed by those of the rows that were inserted under it. */
  static String readList(Map<String, String> lists, String row) {
    return lists.getOrDefault(row, "")
        + String.join("", new TreeMap<>(lists).subMap(row + "/", row + "0").values());
  }
}
