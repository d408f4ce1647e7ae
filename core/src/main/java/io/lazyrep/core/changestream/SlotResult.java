package io.lazyrep.core.changestream;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a {@link SlotCommand}, and the state after it.
 *
 * @param lastSkippedVersion the last version that an operator has skipped, or 0
 */
public record SlotResult(
    @Nullable SqlError error, List<Slot> slots, long committedVersion, long lastSkippedVersion) {

  /** Throws the command's error, or 42704 if no slot has {@code name}. */
  public Slot getSlot(String name) {
    requireSuccess();
    return slots.stream()
        .filter(slot -> slot.name().equals(name))
        .findAny()
        .orElseThrow(() -> new SqlErrorException(Slot.createMissingError(name)));
  }

  public void requireSuccess() {
    if (error != null) {
      throw new SqlErrorException(error);
    }
  }
}
