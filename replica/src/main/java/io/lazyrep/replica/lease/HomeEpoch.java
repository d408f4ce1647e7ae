package io.lazyrep.replica.lease;

import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.runtime.Futures;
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
 * <p>Writesets are submitted in serial rounds. Each round first proves that its members and all
 * pending commits still hold their locks. So no member has taken a lock that an earlier writeset
 * has lost with its backend, and overwritten a row that it has not seen.
 */
final class HomeEpoch {
  private static final Logger LOG = LoggerFactory.getLogger(HomeEpoch.class);

  private final HomeServices services;
  private final long number;
  private final long startVersion;
  private final TableGrants grants;
  private final RequestGate gate = new RequestGate();
  private final Set<LeasedTransaction> transactions = new LinkedHashSet<>();
  private List<LeasedTransaction> nextRound = new ArrayList<>();
  private boolean isRoundRunning;
  private boolean isOpen = true;

  HomeEpoch(HomeServices services, CommandResult.LeaseState initial) {
    this.services = services;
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

  void addToRound(LeasedTransaction transaction) {
    nextRound.add(transaction);
    startRound();
  }

  private void startRound() {
    if (isRoundRunning || nextRound.isEmpty() || !isOpen) {
      return;
    }
    isRoundRunning = true;
    List<LeasedTransaction> members = nextRound;
    nextRound = new ArrayList<>();
    List<LeasedTransaction> holders = new ArrayList<>(members);
    if (!InjectedFault.SKIP_LOCK_CONFIRMATION.isEnabled()) {
      holders.addAll(listPendingCommits());
    }
    Futures.continueOn(
        services.scheduler(),
        CompletableFuture.allOf(
            holders.stream().map(LeasedTransaction::verifyLocks).toArray(CompletableFuture[]::new)),
        () -> {
          members.forEach(LeasedTransaction::submitIfConfirmed);
          isRoundRunning = false;
          startRound();
        },
        cause -> {
          throw new IllegalStateException(
              "the lock verification of epoch " + number + " failed", cause);
        });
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
