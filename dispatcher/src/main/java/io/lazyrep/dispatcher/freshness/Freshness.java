package io.lazyrep.dispatcher.freshness;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.SequenceCaches;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.ScopeFilter;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.Batch;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.ClusterErrors;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which version a transaction's snapshot must have, from its barrier and its tables. */
public final class Freshness {
  private final ClusterAccess cluster;
  private final SessionContext session;
  private final VersionVector versions;

  /** A snapshot at this version is fresh for all tables. */
  private final long barrierVersion;

  private final long barrierSchemaVersion;

  /** The unqualified names of the declared tables, or null if later statements may touch any. */
  private final @Nullable Set<String> declaredTables;

  private final boolean isWholeTransaction;
  private long snapshotVersion;

  /**
   * Create it once the transaction's barrier has returned.
   *
   * @param isWholeTransaction whether the first batch also ends the transaction
   */
  public Freshness(ClusterAccess cluster, SessionContext session, boolean isWholeTransaction) {
    this.cluster = cluster;
    this.session = session;
    this.isWholeTransaction = isWholeTransaction;
    versions = cluster.versions();
    barrierVersion = versions.getCommittedVersion();
    barrierSchemaVersion = versions.getSchemaVersion();
    String declaration = isWholeTransaction ? "" : session.getSetting(TrackedSetting.TABLES);
    declaredTables = declaration.isEmpty() ? null : parseTables(declaration);
  }

  /**
   * Returns the unqualified names of a list such as {@code seats, public."Orders"}, or throws
   * 22023.
   */
  public static Set<String> parseTables(String declaration) {
    Set<String> tables = new HashSet<>();
    List<Token> tokens = SqlLexer.tokenize(declaration);
    for (int index = 0; index < tokens.size(); index += 2) {
      boolean isLast = index == tokens.size() - 1;
      boolean endsName = isLast || tokens.get(index + 1).isSymbol(",");
      if (!tokens.get(index).isIdentifier() || !(endsName || tokens.get(index + 1).isSymbol("."))) {
        throw new SqlErrorException(
            "22023", "lazyrep.tables must be a list of table names that commas separate");
      }
      if (endsName) {
        tables.add(WireFormat.decodeUtf8(tokens.get(index).value()));
      }
    }
    return tables;
  }

  /**
   * Returns a version that suffices for a transaction that starts with {@code batch}. Every result
   * is valid, and a later call returns a lower one if an analysis has arrived since.
   */
  public long computeRequiredVersion(Batch batch) {
    if (!isWholeTransaction && declaredTables == null) {
      return barrierVersion;
    }
    // Like that of every table, this version is at least that of the schema.
    long required = versions.getTableVersion(SequenceCaches.TABLE);
    for (ParsedStatement statement : batch.getStatements()) {
      Analysis analysis = findAnalysis(statement);
      if (analysis == null || analysis.tables() == null) {
        return barrierVersion;
      }
      ScopeFilter.Scope scope =
          isWholeTransaction && cluster.tracksScopes() && batch.findOnlyExecution() != null
              ? statement.scopeFilter().findScope(analysis.scopeKeys(), batch.getArguments())
              : null;
      for (String table : analysis.tables()) {
        required =
            Math.max(
                required,
                scope != null && scope.key().table().equals(table)
                    ? versions.getScopeVersion(table, scope.hash())
                    : versions.getTableVersion(table));
      }
    }
    for (String table : declaredTables == null ? Set.<String>of() : declaredTables) {
      required = Math.max(required, versions.getUnqualifiedTableVersion(table));
    }
    return Math.min(required, barrierVersion);
  }

  /**
   * Records the snapshot of a result, and returns whether that result is fresh. It may not be if a
   * schema change overtook the transaction: engines resolve names in their newest catalog, so a
   * statement can then reach a table that its analysis did not name.
   */
  public boolean checkResult(Attempt attempt, long reportedSnapshotVersion) {
    snapshotVersion =
        Math.max(snapshotVersion, Math.max(reportedSnapshotVersion, attempt.getStartVersion()));
    return snapshotVersion >= barrierVersion || hasAnalyzedSchema(attempt);
  }

  /** Whether the latest result of {@code attempt} has the schema that the analyses describe. */
  boolean hasAnalyzedSchema(Attempt attempt) {
    return attempt.getReplica().getSchemaVersion() <= barrierSchemaVersion;
  }

  /** A lower bound of the version of the snapshot that the results so far came from. */
  public long getSnapshotVersion() {
    return snapshotVersion;
  }

  /**
   * Checks a later batch of the transaction against its snapshot. Returns false if an analysis is
   * still missing, and throws 40001 if the batch could read stale rows.
   */
  public boolean checkLaterBatch(Batch batch) {
    if (declaredTables == null || snapshotVersion >= barrierVersion) {
      return true;
    }
    for (ParsedStatement statement : batch.getStatements()) {
      Analysis analysis = findAnalysis(statement);
      if (analysis == null) {
        return false;
      }
      if (analysis.tables() == null) {
        throw createStaleError("The tables that the statement touches are not known.");
      }
      for (String table : analysis.tables()) {
        if (!declaredTables.contains(VersionVector.getUnqualifiedName(table))
            && versions.getTableVersion(table) > snapshotVersion) {
          throw createStaleError(
              "Table " + table + " is not current in the transaction's snapshot.");
        }
      }
    }
    return true;
  }

  /** Returns every table that the analyses of {@code batch} name. */
  public List<String> findKnownTables(Batch batch) {
    return batch.getStatements().stream()
        .map(this::findAnalysis)
        .flatMap(
            analysis ->
                analysis == null || analysis.tables() == null
                    ? Stream.empty()
                    : analysis.tables().stream())
        .toList();
  }

  /** Returns null for a statement that is never analyzed. */
  public @Nullable ShapeProfile findProfile(ParsedStatement statement) {
    String context = session.getResolutionContext();
    return statement.shape() == null || context == null
        ? null
        : cluster
            .analyses()
            .getProfile(statement.shape(), statement.statement().parameterTypes(), context);
  }

  /** Returns null while the analysis is being fetched. */
  public @Nullable Analysis findAnalysis(ParsedStatement statement) {
    if (statement.touchesNoTable()) {
      return new Analysis(List.of(), false);
    }
    ShapeProfile profile = findProfile(statement);
    return profile == null
        ? Analysis.UNKNOWN
        : cluster.analyses().findAnalysis(profile, session.getState(), statement.statement());
  }

  private static SqlErrorException createStaleError(String detail) {
    return new SqlErrorException(
        ClusterErrors.createConflict("a table that lazyrep.tables does not declare", detail));
  }
}
