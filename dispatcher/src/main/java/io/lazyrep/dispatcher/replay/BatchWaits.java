package io.lazyrep.dispatcher.replay;

import io.lazyrep.dispatcher.routing.Attempt;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** What a batch waits for before its next run. A retry or a replay adds to that. */
public interface BatchWaits {
  /** The version that a replica must have applied, whatever the tables of the batch. */
  long getMinimumVersion();

  void raiseMinimumVersion(long version);

  /** Whether a replica should have started the batch by now. */
  boolean isLate(long nowNanos);

  void renewStartDeadline();

  /** Applies the session's timeouts to a wait on the replica that no backend sees. */
  void limitQueueWait(Attempt attempt, boolean awaitsLock);

  /**
   * The last version that has changed each table that the batch locks, when its name was resolved.
   */
  Map<String, Long> getLockedTableVersions();

  /** Makes the next run lease {@code tables}, which are named {@code schema.name}. */
  void addLeasedTables(List<String> tables);

  /** Continues after a lost conflict. The earlier barrier suffices. */
  void resumeAfterLoss();

  /** Awaits all preconditions again after {@code delay}. */
  void awaitAfter(Duration delay);
}
