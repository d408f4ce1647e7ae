package io.lazyrep.engine.postgres.transaction;

/** The states of a {@link PostgresTransaction}. */
enum TransactionState {
  /** Waits for the next run. */
  IDLE,
  /** Waits for a backend, its settings, or the moment at which the run may start. */
  ACQUIRING,
  RUNNING,
  /** The backend has answered the run, whose outcome is being built. */
  FINISHING,
  /** Has returned its writeset, and stays open for its commit. */
  AWAITING_VERDICT,
  /** The backend commits, and only its reply decides the outcome. */
  COMMITTING,
  ENDED;

  boolean canChangeTo(TransactionState next) {
    return switch (this) {
      case IDLE, ACQUIRING -> next == ACQUIRING || next == RUNNING || next == ENDED;
      case RUNNING -> next == FINISHING || next == ENDED;
      // It runs again to end a COPY that has failed.
      case FINISHING ->
          next == RUNNING || next == IDLE || next == AWAITING_VERDICT || next == ENDED;
      case AWAITING_VERDICT -> next == COMMITTING || next == ENDED;
      case COMMITTING -> next == AWAITING_VERDICT || next == ENDED;
      case ENDED -> false;
    };
  }
}
