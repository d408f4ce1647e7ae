package io.lazyrep.dispatcher.transaction;

/** Runs contended autocommit updates together in one transaction. */
public interface GroupQueue {
  /** Returns whether a group has taken {@code queued} over. */
  boolean tryJoin(QueuedBatch queued);
}
