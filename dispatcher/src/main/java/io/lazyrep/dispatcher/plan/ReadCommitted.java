package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.routing.LeaseTracker;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;

/**
 * Finds the batches of a READ COMMITTED transaction that can run as a transaction of their own at
 * snapshot isolation, on any replica. A single statement that succeeds at that level has a result
 * which READ COMMITTED allows too.
 */
public final class ReadCommitted {
  private ReadCommitted() {}

  /**
   * Whether {@code batch} precedes all state of an explicit transaction, and leaves none: it only
   * has deterministic reads, and no portal stays open.
   */
  public static boolean isDetachedRead(
      ClusterAccess cluster, SessionContext session, Transaction transaction, Batch batch) {
    ParsedStatement statement = batch.findOnlyExecution();
    if (statement == null
        || transaction.hasStarted()
        || !transaction.isExplicit()
        || !transaction.isReadCommitted(session)
        || session.hasUnrepeatableState()
        // now() is the start of the backend's transaction, which must precede the first read.
        || cluster.homes() instanceof LeaseTracker
        || !session.canDetachReads(cluster.getNanoTime())
        || statement.usesObjectIds()
        || batch.hasRelativeTime()
        || !completesPortals(batch)) {
      return false;
    }
    Analysis analysis = session.getAnalyses().findAnalysis(statement);
    return analysis != null && analysis.isDeterministic();
  }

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

  /** Whether {@code batch} uses only the unnamed portal, and runs it to its end. */
  private static boolean completesPortals(Batch batch) {
    boolean isOpen = false;
    for (Operation operation : batch.getOperations()) {
      if (operation instanceof Operation.Bind) {
        isOpen = true;
      } else if (operation instanceof Operation.Execute execute) {
        if (!isOpen || !execute.portal().isEmpty() || execute.maxRows() > 0) {
          return false;
        }
        isOpen = false;
      }
    }
    return !isOpen;
  }
}
