package io.lazyrep.core.storage;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Whether the disk of a node responds. Any thread may use it, and no method blocks. */
@FunctionalInterface
public interface DiskHealth {
  DiskHealth RESPONSIVE = () -> Duration.ZERO;

  /** From this wait time on, the node is not up, and is not selected for a backup or a rebuild. */
  Duration STALL_THRESHOLD = Duration.ofSeconds(10);

  /** From this wait time on, the node also fails the work for which others wait. */
  Duration TIMEOUT = Duration.ofSeconds(20);

  /** Returns how long a small synchronous write has been pending. */
  Duration getWaitTime();

  default boolean isStalled() {
    return getWaitTime().compareTo(STALL_THRESHOLD) >= 0;
  }

  default boolean hasTimedOut() {
    return getWaitTime().compareTo(TIMEOUT) >= 0;
  }

  /** Returns null unless {@link #isStalled}. */
  default @Nullable String describeStall() {
    return isStalled()
        ? "the disk has not completed a write within " + STALL_THRESHOLD.toSeconds() + " s"
        : null;
  }
}
