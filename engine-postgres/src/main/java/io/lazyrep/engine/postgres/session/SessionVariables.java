package io.lazyrep.engine.postgres.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The non-transactional state of a session during one attempt. Operations are pipelined, so a
 * change is made when its operation is written, and is undone if that operation does not succeed.
 */
public final class SessionVariables {
  /** The state travels with every transaction of its session. */
  private static final int MAX_CHARS = 1 << 20;

  private record Undo(int operationIndex, Map<String, String> previous) {}

  private final List<Undo> undoLog = new ArrayList<>();
  private Map<String, String> reported;
  private Map<String, String> current;

  public SessionVariables(Map<String, String> initial) {
    reported = initial;
    current = initial;
  }

  public Map<String, String> getAll() {
    return current;
  }

  /** Whether {@code addedChars} more would stay within the limit of the state's size. */
  public boolean hasCapacity(int addedChars) {
    long chars = addedChars;
    for (Map.Entry<String, String> entry : current.entrySet()) {
      chars += entry.getKey().length() + entry.getValue().length();
    }
    return chars <= MAX_CHARS;
  }

  /** Applies {@code change}, which takes effect only if the operation succeeds. */
  public void update(int operationIndex, Consumer<Map<String, String>> change) {
    undoLog.add(new Undo(operationIndex, current));
    current = new HashMap<>(current);
    change.accept(current);
  }

  /** Undoes the changes of the operation {@code failedIndex} and of the later ones. */
  public void undoFrom(int failedIndex) {
    for (Undo undo : undoLog) {
      if (undo.operationIndex() >= failedIndex) {
        current = undo.previous();
        return;
      }
    }
  }

  /** Ends a run. Returns the variables, or null if they are unchanged since the last call. */
  public @Nullable Map<String, String> takeChanges() {
    if (undoLog.isEmpty()) {
      return null;
    }
    undoLog.clear();
    Map<String, String> previous = reported;
    reported = current;
    return current.equals(previous) ? null : current;
  }
}
