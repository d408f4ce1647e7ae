package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.dispatcher.freshness.SessionAnalyses;
import io.lazyrep.dispatcher.freshness.StatementFreshness;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.routing.LockingProbes;
import io.lazyrep.dispatcher.statement.LockProbe;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.RowLocking;
import io.lazyrep.dispatcher.transaction.HomePlacement;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import io.lazyrep.sql.StatementKind;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the row locks and tables that the text of a batch does not show, as in a routine. */
final class IndirectLocks {
  private static final int MAX_UNPREDICTED_PROBE_COUNT = 256;

  private final SessionContext session;
  private final Transaction transaction;
  private final LockingProbes lockingProbes;

  /** The texts of its probes without a prediction, whose statements can run dynamic SQL. */
  private @Nullable Set<String> unpredictedProbes;

  /** The {@link LockProbe} of each statement of the last batch, which can be planned again. */
  private @Nullable IdentityHashMap<ParsedStatement, Optional<Statement>> probes;

  /** The predicted tables of those statements of the last batch that have a prediction. */
  private final IdentityHashMap<ParsedStatement, TableSet> footprints = new IdentityHashMap<>(0);

  private boolean hasAnalyzedLock;
  private boolean hasProbedLock;

  /** Whether a statement without a prediction can have changed the transaction's schema. */
  private boolean mayHaveOwnSchema;

  IndirectLocks(SessionContext session, Transaction transaction, LockingProbes lockingProbes) {
    this.lockingProbes = lockingProbes;
    this.session = session;
    this.transaction = transaction;
    if (session.getPinnedReplica() == null) {
      // The earlier definitions are committed or rolled back.
      session.getPrivateCode().clear();
    }
  }

  /** Inspects {@code batch}, and returns false if it should wait for an analysis. */
  boolean inspect(Batch batch, HomePlacement.Options options) {

    hasAnalyzedLock = false;
    hasProbedLock = false;
    footprints.clear();
    boolean isAnalyzed = findAnalyzedLocks(batch);
    return (isAnalyzed || !options.canAwaitAnalysis())
        && (probeLocks(batch) || !options.canAwaitProbe());
  }

  /** Follows the end of a batch, whose statements can be large. */
  void forgetBatch() {
    probes = null;
    footprints.clear();
  }

  /** Follows a lock that no analysis has shown. A trigger of an earlier batch can have run it. */
  void recordUnplannedLock() {
    if (unpredictedProbes != null) {
      lockingProbes.addAll(unpredictedProbes);
    }
  }

  /** Whether the last batch locks rows that its text does not show. */
  boolean locksRows() {
    return hasAnalyzedLock || hasProbedLock;
  }

  /** Whether it locks rows in a statement that no analysis is proven to describe. */
  boolean locksUnknownTables() {
    return hasProbedLock;
  }

  /** Returns an upper bound of the tables of {@code statement}, which is in the last batch. */
  TableSet getFootprint(ParsedStatement statement) {
    return footprints.getOrDefault(statement, TableSet.ALL);
  }

  /**
   * Counts the leading statements of {@code batch} whose tables are known in the transaction's
   * present state. An analysis without tables proves nothing, because it may have failed.
   */
  int countResolvedStatements(Batch batch) {
    if (transaction.statementFreshness.mayHaveChangedResolution()) {
      return 0;
    }
    int resolvedCount = 0;
    for (ParsedStatement statement : batch.getStatements()) {
      if (StatementFreshness.mayChangeResolution(session.getAnalyses(), statement)) {
        break;
      }
      resolvedCount++;
    }
    return resolvedCount;
  }

  static boolean mayWriteRows(ParsedStatement statement) {
    return switch (statement.kind()) {
      case DML, COPY_IN, PROCEDURAL, EXECUTE -> true;
      // A query of the catalog stays on the replica whose object ids the client knows.
      case QUERY ->
          statement.locksRows()
              || (statement.takesSnapshot()
                  && (!statement.usesObjectIds() || statement.hasUserDefinedParameter()));
      default -> statement.locksRows();
    };
  }

  /** Returns false if a statement has no analysis yet. */
  private boolean findAnalyzedLocks(Batch batch) {
    SessionAnalyses analyses = session.getAnalyses();
    boolean isAnalyzed = true;
    for (ParsedStatement statement : batch.getStatements()) {
      if (mayWriteRows(statement)) {
        Analysis analysis = analyses.findAnalysis(statement);
        isAnalyzed &= analysis != null;
        hasAnalyzedLock |= analysis != null && analysis.locksRows();
      }
    }
    return isAnalyzed;
  }

  /** Returns false if a probe has no analysis yet. */
  private boolean probeLocks(Batch batch) {
    // In a writer at READ COMMITTED, whatever can run private code leases all tables.
    boolean isReadCommittedWriter =
        transaction.isReadCommitted(session) && !transaction.isReadOnly(session);
    if (isReadCommittedWriter && session.getPinnedReplica() != null) {
      return true;
    }
    SessionAnalyses analyses = session.getAnalyses();
    List<ParsedStatement> statements = batch.getStatements();
    int resolvedCount = countResolvedStatements(batch);
    boolean isKnown = true;
    for (int index = 0; index < statements.size(); index++) {
      ParsedStatement statement = statements.get(index);
      session.getPrivateCode().addDefinition(statement);
      mayHaveOwnSchema |= statement.kind() == StatementKind.DDL;
      if (!mayLockRows(statement) || (index < resolvedCount && isAnalysisSufficient(statement))) {
        continue;
      }
      List<ParsedStatement> earlierStatements = statements.subList(0, index);
      probes = probes == null ? new IdentityHashMap<>() : probes;
      Optional<Statement> probe =
          probes.computeIfAbsent(
              statement, key -> createProbe(key, earlierStatements, isReadCommittedWriter));
      Analysis analysis =
          probe.isEmpty() ? Analysis.UNKNOWN_LOCKING : analyses.findProbeAnalysis(probe.get());
      isKnown &= analysis != null;
      hasProbedLock |= analysis != null && analysis.locksRows();
      if (analysis == null) {
        continue;
      }
      List<String> tables = LockProbe.isBlock(statement) ? null : analysis.tables();
      mayHaveOwnSchema |= tables == null;
      if (tables != null
          && (isReadCommittedWriter || (!mayHaveOwnSchema && session.getPinnedReplica() == null))) {
        footprints.put(statement, TableSet.copyOf(tables));
      } else if (!isReadCommittedWriter && probe.isPresent()) {
        addUnpredictedProbe(probe.get().text());
      }
    }
    return isKnown;
  }

  /** An analysis counts row locks too, which must not send a read-only transaction home. */
  private boolean isAnalysisSufficient(ParsedStatement statement) {
    if (!transaction.isReadOnly(session)) {
      return mayWriteRows(statement);
    }
    Analysis analysis = session.getAnalyses().findAnalysis(statement);
    return analysis != null && analysis.tables() != null;
  }

  private void addUnpredictedProbe(String text) {
    hasProbedLock |= lockingProbes.contains(text);
    if (unpredictedProbes == null) {
      unpredictedProbes = new HashSet<>();
    }
    if (unpredictedProbes.size() < MAX_UNPREDICTED_PROBE_COUNT) {
      unpredictedProbes.add(text);
    }
  }

  /** Returns nothing if the code that no replica has indexed has a locking clause or LOCK. */
  private Optional<Statement> createProbe(
      ParsedStatement statement,
      List<ParsedStatement> earlierStatements,
      boolean omitsPrivateCode) {
    String code =
        LockProbe.findPreparedText(statement, earlierStatements, session.getState())
            + (omitsPrivateCode ? "" : session.getPrivateCode().findCode(statement));
    boolean isReadOnly = transaction.isReadOnly(session);
    return (isReadOnly || RowLocking.scanText(code) == RowLocking.NONE)
            && !LockProbe.hasTableLock(code)
        ? Optional.of(LockProbe.createProbe(statement, code, isReadOnly))
        : Optional.empty();
  }

  private static boolean mayLockRows(ParsedStatement statement) {
    return switch (statement.kind()) {
      case DECLARE, COPY_OUT, QUERY -> statement.takesSnapshot();
      default -> mayWriteRows(statement);
    };
  }
}
