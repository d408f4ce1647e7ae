package io.lazyrep.engine.postgres.session;

import java.util.HashMap;
import java.util.Map;

/** Finds the ParameterStatus values of a transaction that its session does not know yet. */
public final class ParameterChanges {
  private final Map<String, String> initial;
  private Map<String, String> reported;

  /** A connection replaces its map on each change, so identity implies equal values. */
  public ParameterChanges(Map<String, String> initial) {
    this.initial = initial;
    reported = initial;
  }

  public Map<String, String> getInitial() {
    return initial;
  }

  public boolean isInitial(Map<String, String> current) {
    return current == initial;
  }

  /**
   * Returns the values that differ from those of the last call, or all with {@code includesAll}.
   */
  public Map<String, String> takeChanges(Map<String, String> current, boolean includesAll) {
    Map<String, String> previous = reported;
    reported = current;
    if (includesAll) {
      return current;
    } else if (current == previous) {
      return Map.of();
    }
    Map<String, String> changes = new HashMap<>(current);
    changes.entrySet().removeAll(previous.entrySet());
    return changes;
  }
}
