package io.lazyrep.engine.postgres.analysis;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.StatementShape;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables and effects of statements, and caches them by shape until a schema change
 * affects them.
 */
public final class StatementAnalyzer {
  /** The role and settings under which a statement is parsed. */
  public interface Context {
    /** Equal for two contexts only if every statement means the same in both. */
    String getParsingKey();

    /** Calls {@code action} with a connection of this context, and then rolls back. */
    <T> CompletableFuture<T> useConnection(
        Function<BackendConnection, CompletableFuture<T>> action);
  }

  private record Key(StatementShape shape, List<Integer> parameterTypes, String parsingKey) {}

  private static final String FIND_RETURNING_TABLE =
      "SELECT lazyrep_internal.find_returning_table($1::pg_catalog.text, $2::pg_catalog.bool)";

  private static final String LIST_IDENTITIES =
      "SELECT * FROM lazyrep_internal.list_insertable_identities("
          + "lazyrep_internal.find_returning_table($1::pg_catalog.text, false))";

  private static final String LIST_LOCK_FUNCTIONS =
      """
      SELECT oid::pg_catalog.int8 FROM pg_catalog.pg_proc
      WHERE pronamespace OPERATOR(pg_catalog.=) 'pg_catalog'::pg_catalog.regnamespace
        AND proname OPERATOR(pg_catalog.~) '^pg_(try_)?advisory_xact_lock(_shared)?$'
      """;

  private static final int MAX_CACHED_CHARS = 8 << 20;
  private static final int ENTRY_OVERHEAD_CHARS = 256;

  /** Limits the analyses that no caller waits for. */
  private static final int MAX_BACKGROUND_COUNT = 4;

  private final Supplier<Catalog> catalog;
  private final DefinitionChanges changes;
  private final Cache<Key, StatementFacts> results =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_CHARS)
          .<Key, StatementFacts>weigher(
              (key, facts) -> key.shape().text().length() + ENTRY_OVERHEAD_CHARS)
          .build();
  private final Map<Key, CompletableFuture<StatementFacts>> running = new HashMap<>();

  /** Incomplete while a schema change is applied. */
  private CompletableFuture<SchemaFacts> schema;

  /** Loaded at its first use after each schema change. */
  private @Nullable CompletableFuture<FootprintIndex> footprints;

  public StatementAnalyzer(
      Supplier<Catalog> catalog, DefinitionChanges changes, SchemaFacts schemaFacts) {
    this.changes = changes;
    this.catalog = catalog;
    this.schema = CompletableFuture.completedFuture(schemaFacts);
  }

  /** Delays new analyses until {@code nextSchema} completes. */
  public void delayAnalyses(CompletableFuture<SchemaFacts> nextSchema) {
    schema = nextSchema;
    footprints = null;
    running.clear();
  }

  /** Returns what is known now. After a cache miss, the analysis runs in the background. */
  public StatementFacts findFacts(StatementProfile profile, Context context) {
    StatementShape shape = profile.shape();
    if (shape == null) {
      return classifyByKind(profile.kind());
    }
    Key key = new Key(shape, profile.statement().parameterTypes(), context.getParsingKey());
    StatementFacts facts = results.getIfPresent(key);
    if (facts != null && facts.validity().isCurrent()) {
      return facts;
    }
    if (running.size() < MAX_BACKGROUND_COUNT) {
      analyze(profile, context);
    }
    return StatementFacts.UNKNOWN;
  }

  /**
   * Analyzes a statement by its names alone. The result has the tables of {@link FootprintIndex}.
   *
   * @param catalogConnection a superuser's
   */
  public CompletableFuture<Analysis> analyzeNames(
      StatementProfile profile, BackendConnection catalogConnection) {
    String text = profile.statement().text();
    CompletableFuture<SchemaFacts> startSchema = schema;
    if (footprints == null || footprints.isCompletedExceptionally()) {
      footprints =
          startSchema.thenCompose(facts -> FootprintIndex.load(catalogConnection, catalog.get()));
    }
    return footprints.thenCompose(
        index ->
            schema != startSchema
                ? analyzeNames(profile, catalogConnection)
                : CompletableFuture.completedFuture(
                    combineReach(
                        isCall(profile) ? index.predictFootprint(text) : null,
                        startSchema.join().code().findReach(profile, text),
                        text.endsWith(Analysis.READ_ONLY_SUFFIX))));
  }

  private static Analysis combineReach(
      FootprintIndex.@Nullable Prediction prediction, CodeIndex.Reach reach, boolean isReadOnly) {
    boolean firesLockingCode =
        reach.mayFireLockingCode(isReadOnly) && (prediction == null || prediction.takesLocks());
    return Analysis.ofNames(
        prediction == null ? null : prediction.tables(),
        reach.takesLocks(isReadOnly) || firesLockingCode);
  }

  private static boolean isCall(StatementProfile profile) {
    return SqlLexer.tokenize(profile.statement().text(), 1).stream()
        .anyMatch(token -> token.isWord("call"));
  }

  /** Completes with the facts at the schema version that is current at that moment. */
  public CompletableFuture<StatementFacts> analyze(StatementProfile profile, Context context) {
    StatementShape shape = profile.shape();
    if (shape == null) {
      return CompletableFuture.completedFuture(classifyByKind(profile.kind()));
    }
    Key key = new Key(shape, profile.statement().parameterTypes(), context.getParsingKey());
    StatementFacts cached = results.getIfPresent(key);
    if (cached != null && cached.validity().isCurrent()) {
      return CompletableFuture.completedFuture(cached);
    }
    CompletableFuture<StatementFacts> shared = running.get(key);
    if (shared != null) {
      return shared;
    }
    CompletableFuture<StatementFacts> result = new CompletableFuture<>();
    running.put(key, result);
    CompletableFuture<SchemaFacts> startSchema = schema;
    startSchema
        .thenCompose(
            facts -> context.useConnection(connection -> readFacts(connection, profile, facts)))
        .handle(
            (facts, failure) -> {
              running.remove(key, result);
              if (schema != startSchema) {
                return analyze(profile, context);
              } else if (failure != null) {
                return convertFailure(failure);
              }
              results.put(key, facts);
              return CompletableFuture.completedFuture(facts);
            })
        .thenCompose(future -> future)
        .whenComplete(
            (facts, failure) -> {
              if (failure == null) {
                result.complete(facts);
              } else {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  /** An error is not cached, because a literal may be its cause. A lock timeout is no answer. */
  private static CompletableFuture<StatementFacts> convertFailure(Throwable failure) {
    return failure.getCause() instanceof PostgresException error
            && !error.isConnectionFailure()
            && !error.getSqlState().equals("55P03")
        ? CompletableFuture.completedFuture(StatementFacts.UNKNOWN)
        : CompletableFuture.failedFuture(failure);
  }

  private static StatementFacts classifyByKind(StatementKind kind) {
    return switch (kind) {
      case EMPTY, SHOW, SAVEPOINT, RELEASE, ROLLBACK_TO -> StatementFacts.INERT;
      default -> StatementFacts.UNKNOWN;
    };
  }

  private CompletableFuture<StatementFacts> readFacts(
      BackendConnection connection, StatementProfile profile, SchemaFacts facts) {
    SimpleDml dml = SimpleDml.parse(profile.statement().text());
    LockingSelect select = LockingSelect.parse(profile.statement().text());
    CompletableFuture<@Nullable Table> table =
        dml != null
            ? enqueueTableLookup(
                connection, dml.tableName(), dml.command() == SimpleDml.Command.DELETE)
            : select != null
                ? enqueueTableLookup(connection, select.tableName(), false)
                : CompletableFuture.completedFuture(null);
    CompletableFuture<List<Row>> identities =
        dml != null && dml.command() == SimpleDml.Command.INSERT
            ? connection
                .enqueue(LIST_IDENTITIES, dml.tableName().getBytes(StandardCharsets.ISO_8859_1))
                .thenApply(QueryResult::rows)
            : CompletableFuture.completedFuture(List.of());
    CompletableFuture<List<Long>> lockFunctions =
        profile.statement().text().toLowerCase(Locale.ROOT).contains("advisory_xact_lock")
            ? connection
                .enqueue(LIST_LOCK_FUNCTIONS)
                .thenApply(result -> result.rows().stream().map(row -> row.getLong(0)).toList())
            : CompletableFuture.completedFuture(List.of());
    return QueryTreeReader.readTree(connection, profile.statement())
        .thenApply(
            tree ->
                classifyTree(
                    profile,
                    tree,
                    facts,
                    dml,
                    lockFunctions.join(),
                    createClause(
                        tree,
                        dml,
                        select,
                        table.join(),
                        findIdentityInsertion(profile, tree, identities.join()))));
  }

  private static @Nullable IdentityInsertion findIdentityInsertion(
      StatementProfile profile, QueryTree tree, List<Row> identities) {
    SequenceDraw draw = tree.draw;
    for (Row identity : identities) {
      if (draw != null
          && draw.kind() == SequenceDraw.Kind.IDENTITY
          && draw.sequenceOid() == identity.getLong(0)) {
        String column = new String(identity.getBytes(1), StandardCharsets.ISO_8859_1);
        return IdentityInsertion.create(profile.statement().text(), draw.sequenceOid(), column);
      }
    }
    return null;
  }

  private CompletableFuture<@Nullable Table> enqueueTableLookup(
      BackendConnection connection, String tableName, boolean isDelete) {
    return connection
        .enqueue(FIND_RETURNING_TABLE, tableName.getBytes(StandardCharsets.ISO_8859_1), isDelete)
        .<@Nullable Table>thenApply(
            result -> catalog.get().findTable(result.getOnlyRow().getLong(0)));
  }

  private static @Nullable ReturningClause createClause(
      QueryTree tree,
      @Nullable SimpleDml dml,
      @Nullable LockingSelect select,
      @Nullable Table table,
      @Nullable IdentityInsertion identity) {
    if (table == null || !tree.relations.contains(table.oid())) {
      return null;
    } else if (select != null) {
      return select.createClause(tree, table);
    }
    return dml != null && tree.writingQueryCount == 1
        ? ReturningClause.create(dml, table, tree, identity)
        : null;
  }

  private StatementFacts classifyTree(
      StatementProfile profile,
      QueryTree tree,
      SchemaFacts facts,
      @Nullable SimpleDml dml,
      List<Long> lockFunctions,
      @Nullable ReturningClause clause) {
    boolean usesSequence = tree.functions.remove(SequenceDraw.NEXTVAL_OID);
    String text = profile.statement().text();
    CodeIndex.Reach reach = facts.code().findReach(profile, text);
    // ReachableCode checks the values of each execution, but only if the tables are unknown.
    List<String> tables =
        reach.readsAddress() ? null : facts.safeObjects().findTableSet(tree, catalog.get());
    boolean isLockingQuery =
        (tree.locksRows && !tree.writes)
            || !Collections.disjoint(tree.functions, facts.routines().lockingRoutineIds());
    if (tables == null) {
      boolean onlyTakesLocks =
          tree.relations.isEmpty()
              && !usesSequence
              && !reach.readsAddress()
              && tree.functions.removeAll(lockFunctions)
              && (facts.safeObjects().findTableSet(tree, catalog.get()) != null
                  || InjectedFault.IGNORE_CODE_BESIDE_LOCK_CALL.isEnabled());
      return new StatementFacts(
          isLockingQuery || reach.takesLocks() ? Analysis.UNKNOWN_LOCKING : Analysis.UNKNOWN,
          List.of(),
          true,
          true,
          null,
          changes.createValidity(null),
          onlyTakesLocks);
    }
    List<Long> definitions =
        DefinitionDependencies.listDefinitions(
            text, tree, tables, catalog.get(), facts.safeObjects());
    boolean isPlainRead = !tree.writes && !tree.locksRows && !usesSequence;
    boolean isRepeatable =
        !tree.locksRows
            && !usesSequence
            && ResultDependencies.isDeterministic(tree, catalog.get(), facts);
    List<ScopeKey> scopeKeys = ResultDependencies.listScopeKeys(tree, catalog.get(), dml);
    return new StatementFacts(
        new Analysis(
            tables,
            isPlainRead,
            isPlainRead && isRepeatable,
            !usesSequence && ResultDependencies.isGroupable(tree, facts),
            scopeKeys,
            isRepeatable,
            !usesSequence && !tree.hasIdentityDefault,
            ConstraintDependencies.findChecks(tree, catalog.get(), dml, !scopeKeys.isEmpty()),
            definitions,
            isLockingQuery,
            isPlainRead && isRepeatable
                ? ResultDependencies.findLayout(tree, catalog.get())
                : null),
        Objects.requireNonNullElse(catalog.get().findTableSet(tree.relations, false), tables),
        tree.locksRows,
        tree.writes,
        clause,
        changes.createValidity(definitions),
        false);
  }
}
