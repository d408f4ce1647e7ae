package io.lazyrep.bench.driver;

import io.lazyrep.bench.client.Session;
import java.sql.SQLException;

/** A source of transactions, with the checks on their results. Thread-safe. */
public interface Workload {
  /** Returns the fraction of transactions that are updates. */
  default double getUpdateShare() {
    return 1;
  }

  /** Returns a read for {@code session}. Not called if the update share is 1. */
  default Transaction createRead(Session session) {
    throw new UnsupportedOperationException("the workload has only updates");
  }

  Transaction createUpdate();

  /** Returns whether there is no work left, which ends the step. */
  default boolean isExhausted() {
    return false;
  }

  /** Checks the final state against the acknowledged transactions, after all have ended. */
  void verifyFinalState(Session session) throws SQLException;
}
