package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.sql.RelativeTime;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code EngineTransaction.run}.
 *
 * @param entries for each operation, the profile of its statement if it has one
 */
public record Run(
    List<Operation> operations, ProfileCache.@Nullable Entry[] entries, boolean finishes) {
  static final Run NONE = new Run(List.of(), new ProfileCache.Entry[0], false);

  /**
   * Returns the {@code maxRows} of its Execute, or -1 unless it runs one statement and reaches no
   * portal of an earlier run.
   */
  public int findRowLimitOfOnlyExecution() {
    int executionCount = 0;
    int rowLimit = 0;
    boolean isBound = false;
    for (Operation operation : operations) {
      if (operation instanceof Operation.Bind bind && bind.portal().isEmpty()) {
        isBound = true;
      } else if (operation instanceof Operation.Query) {
        executionCount++;
        isBound = false;
      } else if (operation instanceof Operation.Execute execute
          && isBound
          && execute.portal().isEmpty()) {
        executionCount++;
        rowLimit = Math.max(0, execute.maxRows());
        isBound = false;
      } else if (!(operation instanceof Operation.Parse
          || operation instanceof Operation.Echo
          || (operation instanceof Operation.DescribePortal && isBound))) {
        return -1;
      }
    }
    return executionCount == 1 ? rowLimit : -1;
  }

  /** Whether a literal or a parameter can be an input like 'now', which reads the start time. */
  public boolean hasRelativeTime() {
    for (int index = 0; index < entries.length; index++) {
      ProfileCache.Entry entry = entries[index];
      if ((entry != null && entry.profile.shape() != null && !entry.profile.isReusable())
          || (operations.get(index) instanceof Operation.Bind bind
              && RelativeTime.occursIn(
                  new String(bind.arguments(), StandardCharsets.ISO_8859_1)))) {
        return true;
      }
    }
    return false;
  }
}
