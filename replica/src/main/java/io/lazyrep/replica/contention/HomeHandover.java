package io.lazyrep.replica.contention;

import java.util.Collections;
import java.util.Set;

/**
 * Finds the moment at which a draining replica can give up the home without voiding a lock. New
 * transactions are paused until the open ones have ended. If that takes long, they continue until
 * those have ended, and are then paused again.
 */
public final class HomeHandover {
  static final int MAX_PAUSED_UPDATE_COUNT = 10;

  private final HomeAdmission admission;
  private Set<?> awaitedTransactions = Set.of();
  private int pausedUpdateCount;
  private boolean isComplete;

  public HomeHandover(HomeAdmission admission) {
    this.admission = admission;
  }

  public boolean isComplete() {
    return isComplete;
  }

  /** Must be called periodically during a drain, with the transactions that are open at home. */
  public void update(Set<?> openTransactions) {
    if (isComplete) {
      // The dispatchers have had one period to move the paused transactions.
      admission.setPaused(false);
    } else if (openTransactions.isEmpty()) {
      isComplete = true;
      admission.setPaused(true);
    } else if (!admission.isPaused()) {
      pausedUpdateCount = 0;
      admission.setPaused(Collections.disjoint(awaitedTransactions, openTransactions));
    } else if (++pausedUpdateCount == MAX_PAUSED_UPDATE_COUNT) {
      awaitedTransactions = openTransactions;
      admission.setPaused(false);
    }
  }
}
