package io.lazyrep.dispatcher.freshness;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.sql.StatementKind;

/**
 * Decides whether a later batch of one transaction at READ COMMITTED needs only the tables of its
 * analyses. Earlier statements can change name resolution, and defer triggers until the commit.
 */
public final class StatementFreshness {
  private long firstSchemaVersion = Long.MAX_VALUE;
  private boolean hasUnknownTables;
  private boolean mayHaveChangedResolution;
  private boolean hasWrite;
  private boolean isLastBatchPlainRead;

  /** Must precede each batch at any isolation level, because a later one can change the level. */
  public void addBatch(
      SessionAnalyses analyses, Batch batch, long schemaVersion, boolean isReadCommitted) {
    firstSchemaVersion = Math.min(firstSchemaVersion, schemaVersion);
    // An earlier statement can have run under another definition than its analysis had.
    hasUnknownTables |= schemaVersion > firstSchemaVersion;
    isLastBatchPlainRead = !batch.resumesPortal();
    for (ParsedStatement statement : batch.getStatements()) {
      mayHaveChangedResolution =
          mayHaveChangedResolution || mayChangeResolution(analyses, statement);
      if (!statement.touchesNoTable()) {
        Analysis analysis = isReadCommitted ? analyses.findAnalysis(statement) : null;
        hasUnknownTables |= analysis == null || analysis.tables() == null;
        isLastBatchPlainRead &= analysis != null && analysis.isPlainRead();
      }
    }
    hasWrite |= !isLastBatchPlainRead;
  }

  /** Whether the analyses, which assume the committed state, may resolve later names wrongly. */
  public boolean mayHaveChangedResolution() {
    return mayHaveChangedResolution;
  }

  /** False only if {@code statement} keeps the search path, the role and all definitions. */
  public static boolean mayChangeResolution(SessionAnalyses analyses, ParsedStatement statement) {
    if (statement.kind() != StatementKind.SET && !statement.takesSnapshot()) {
      return false;
    }
    Analysis analysis = analyses.findAnalysis(statement);
    return analysis == null || analysis.tables() == null;
  }

  /** Whether the last batch waits for all tables. {@code finish} tells that it commits. */
  public boolean needsAllTables(boolean finish) {
    return hasUnknownTables || !isLastBatchPlainRead || (finish && hasWrite);
  }
}
