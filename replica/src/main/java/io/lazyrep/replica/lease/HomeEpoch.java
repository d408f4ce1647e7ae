package io.lazyrep.replica.lease;

import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.runtime.InjectedFault;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One epoch of this replica as the home, with its transactions.
 *
 * <p>A transaction that finishes proves that it still has its locks, and that so has each earlier
 * finisher whose locks can conflict with them. Both have then held their locks at one instant. So
 * it has not taken a lock that another writeset has lost with its backend, and overwritten a row
 * that it has not seen.
 */
final class HomeEpoch {
  private static final Logger LOG = LoggerFactory.getLogger(HomeEpoch.class);

  private final long number;
  private final long startVersion;
  private final TableGrants grants;
  private final RequestGate gate = new RequestGate();
  private final Set<LeasedTransaction> transactions = new LinkedHashSet<>();
  private long eventCount;
  private boolean isOpen = true;

  HomeEpoch(HomeServices services, CommandResult.LeaseState initial) {
    number = initial.lease().epoch();
    startVersion = initial.committedVersion();
    grants = new TableGrants(services, initial, () -> end("another replica has become the home"));
  }

  long getNumber() {
    return number;
  }

  /** No commit of an earlier epoch follows this version. */
  long getStartVersion() {
    return startVersion;
  }

  TableGrants getGrants() {
    return grants;
  }

  RequestGate getGate() {
    return gate;
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Numbers the events whose order decides whether a verification is recent enough. */
  long nextEventNumber() {
    return ++eventCount;
  }

  void addTransaction(LeasedTransaction transaction) {
    transactions.add(transaction);
  }

  void removeTransaction(LeasedTransaction transaction) {
    transactions.remove(transaction);
  }

  boolean mayHaveRunningSchemaChange() {
    return transactions.stream().anyMatch(LeasedTransaction::mayBeChangingSchema);
  }

  List<LeasedTransaction> listPendingCommits() {
    return transactions.stream().filter(LeasedTransaction::isPending).toList();
  }

  /** Returns a future of the verification of the earlier finishers that can have blocked it. */
  CompletableFuture<Void> verifyPredecessors(LeasedTransaction finisher) {
    List<CompletableFuture<Void>> verifications = new ArrayList<>(2);
    if (!InjectedFault.SKIP_LOCK_CONFIRMATION.isEnabled()) {
      for (LeasedTransaction earlier : List.copyOf(transactions)) {
        if (earlier != finisher && earlier.mayHaveBlocked(finisher)) {
          verifications.add(earlier.verifyLocksAfter(finisher));
        }
      }
    }
    return CompletableFuture.allOf(verifications.toArray(CompletableFuture[]::new));
  }

  void end(String reason) {
    if (!isOpen) {
      return;
    }
    LOG.info("epoch {} ends: {}", number, reason);
    isOpen = false;
    grants.close();
    // The others must not get the locks of the pending commits, nor pass the gate behind them.
    List<LeasedTransaction> pendingCommits = listPendingCommits();
    transactions.stream()
        .filter(open -> !open.isPending())
        .toList()
        .forEach(LeasedTransaction::onEpochEnd);
    pendingCommits.forEach(LeasedTransaction::onEpochEnd);
  }
}
