package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;

/**
 * Finds the batches of a READ COMMITTED transaction that can run as a transaction of their own at
 * snapshot isolation, on any replica. A single statement that succeeds at that level has a result
 * which READ COMMITTED allows too.
 */
public final class ReadCommitted {
  private ReadCommitted() {}

  /**
   * Whether {@code batch}, which is a whole implicit transaction, cannot observe its isolation
   * level. After a conflict it runs again at READ COMMITTED.
   */
  public static boolean canRunOptimistically(
      ClusterAccess cluster, SessionContext session, Batch batch) {
    ParsedStatement statement = batch.findOnlyExecution();
    if (statement == null || statement.locksRows() || session.hasUnrepeatableState()) {
      return false;
    }
    Analysis analysis = session.getAnalyses().findAnalysis(statement);
    return analysis != null && (analysis.isDeterministic() || analysis.isGroupable());
  }
}
