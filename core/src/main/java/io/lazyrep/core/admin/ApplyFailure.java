package io.lazyrep.core.admin;

import io.lazyrep.core.writeset.LogPosition;
import java.util.List;

/**
 * A writeset that a replica has failed to apply in a batch of its own.
 *
 * @param attemptCount the number of such failures in a row
 * @param changes the lines of {@code Engine.describeChanges}
 */
public record ApplyFailure(
    LogPosition position, int attemptCount, String error, List<String> changes) {
  /** A single failure can come from the server, for example from its crash. */
  public boolean isRepeated() {
    return attemptCount > 1;
  }
}
