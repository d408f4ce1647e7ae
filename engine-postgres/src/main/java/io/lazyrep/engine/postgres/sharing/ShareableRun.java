package io.lazyrep.engine.postgres.sharing;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.transaction.Run;
import io.lazyrep.engine.postgres.transaction.SignatureWriter;
import io.lazyrep.engine.postgres.transaction.TransactionServices;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run of one statement that a rollback undoes completely, and that can observe nothing of its
 * backend but the start time of its transaction.
 *
 * @param writtenTable the root name of the table that it writes, or null for a read
 */
record ShareableRun(
    Run run, ProfileCache.Entry entry, StatementFacts facts, @Nullable String writtenTable) {

  /** Returns null unless {@code run} is such a run at the current schema version. */
  static @Nullable ShareableRun classify(
      Run run, TransactionStart start, AnalysisContext context, TransactionServices services) {
    int rowLimit = run.findRowLimitOfOnlyExecution();
    if (rowLimit < 0 || run.hasRelativeTime()) {
      return null;
    }
    ShareableRun found = null;
    for (int index = 0; index < run.entries().length; index++) {
      ProfileCache.Entry entry = run.entries()[index];
      if (entry == null) {
        continue;
      }
      StatementFacts facts = services.getAnalyzer().findFacts(entry.profile, context);
      if (!entry.profile.isReusable()
          || !SignatureWriter.acceptsSettings(entry.profile.statement(), context.settings())
          || !(facts.isPlainRead()
              ? facts.analysis().isDeterministic() && rowLimit == 0
              : !start.isReadOnly() && isShareableWrite(facts, rowLimit, services))) {
        return null;
      }
      Operation operation = run.operations().get(index);
      if (operation instanceof Operation.Bind || operation instanceof Operation.Query) {
        ReturningClause clause = facts.returningClause();
        if (found != null) {
          return null;
        }
        String table =
            clause == null
                ? null
                : services.getDatabase().getCatalog().findRootName(clause.tableOid());
        if (table == null && !facts.isPlainRead()) {
          return null;
        }
        found = new ShareableRun(run, entry, facts, table);
      }
    }
    return found;
  }

  private static boolean isShareableWrite(
      StatementFacts facts, int rowLimit, TransactionServices services) {
    ReturningClause clause = facts.returningClause();
    return clause != null
        && !clause.isLock()
        && (rowLimit == 0 || !clause.extendsResult())
        && !clause.readsBackendState()
        && facts.analysis().isDiscardable()
        && !services.getDatabase().getCatalog().hasDeferrableTriggers();
  }

  boolean isWrite() {
    return writtenTable != null;
  }

  /** Whether a second execution on the same rows writes the same. */
  boolean canBeRepeated() {
    ReturningClause clause = facts.returningClause();
    return facts.analysis().isRepeatable() && (clause == null || clause.isPlanIndependent());
  }

  /** Whether the shared transaction block must begin after its arrival, as for {@code now()}. */
  boolean needsNewSnapshot() {
    return !facts.analysis().isGroupable();
  }

  /** Whether its outcome can depend on the rows that {@code earlier} has written. */
  boolean dependsOn(ShareableRun earlier) {
    if (earlier.writtenTable == null) {
      return false;
    }
    // An update with a ReturningClause assigns no column that a foreign key compares.
    Analysis analysis = facts.analysis();
    ReturningClause clause = earlier.facts.returningClause();
    List<String> tables =
        clause != null && clause.effect() == ReturningClause.Effect.UPDATE
            ? facts.queriedTables()
            : analysis.tables();
    return tables == null || tables.contains(earlier.writtenTable);
  }

  /** The memory that a history needs for its operations. */
  long countBytes() {
    long byteCount = entry.profile.statement().text().length();
    for (Operation operation : run.operations()) {
      byteCount += operation instanceof Operation.Bind bind ? bind.arguments().length : 0;
    }
    return byteCount;
  }
}
