package io.lazyrep.dispatcher.contention;

import io.lazyrep.dispatcher.transaction.Transaction;

/**
 * The queue in which a statement waits for its group, as the statement's own event loop sees it.
 */
public interface GroupMembership {
  /** Handles a CancelRequest of a member. One whose group has been submitted still commits. */
  void cancel(Transaction member);

  /** Drops a member whose client has gone. One that is already running may commit. */
  void remove(Transaction member);
}
