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

  /** The last version that accessed each table whose fence this batch has taken. */
  Map<String, Long> getFencedVersions();

  /** Makes later waits fence {@code tables}, which are named {@code schema.name}. */
  void addFences(List<String> tables);

  /** Continues after a lost conflict. The earlier barrier suffices unless fences were added. */
  void resumeAfterLoss();

  /** Awaits all preconditions again after {@code delay}. */
  void awaitAfter(Duration delay);
}
