package io.lazyrep.core.large;

import java.time.Duration;

/**
 * How far one replica has applied a large transaction.
 *
 * @param reportCount rises while the replica keeps reporting
 */
public record ApplyReport(State state, long reportCount) {
  /** The longest interval between two reports of a running replica. */
  public static final Duration INTERVAL = Duration.ofMillis(250);

  /** The state of the replica's uncommitted transaction. */
  public enum State {
    APPLYING,
    READY,
    /** It was rolled back. The replica starts again at the commit record. */
    FAILED
  }
}
