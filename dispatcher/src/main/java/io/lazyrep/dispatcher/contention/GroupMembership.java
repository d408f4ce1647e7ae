package io.lazyrep.dispatcher.contention;

/**
 * The entry of one statement in the queue of its group, as the statement's own event loop sees it.
 */
public interface GroupMembership {
  /** Handles a CancelRequest of the member. One whose group has been submitted still commits. */
  void cancel();

  /** Drops the member, whose client has gone. One that is already running may commit. */
  void remove();
}
