package io.lazyrep.engine.postgres.index;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.IndexChangeRequest;
import io.lazyrep.core.execution.IndexChangeRequest.Phase;
import io.lazyrep.core.execution.IndexChangeStatus;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.apply.Applier;
import io.lazyrep.engine.postgres.apply.IndexMembership;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.CatalogLoader;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.sql.ConcurrentStatement;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One try of a concurrent statement on this replica. It writes system catalogs only as jobs of the
 * applier, which therefore meets no concurrent update there.
 */
final class IndexChange {
  static final String PENDING_PREFIX = "lazyrep_pending_";

  /** How long a transaction that has not used the table can delay a phase. */
  private static final String UNRELATED_TIMEOUT = "1s";

  private static final Duration RESTORE_RETRY_DELAY = Duration.ofMillis(100);

  private static final String REGISTER =
      """
      INSERT INTO lazyrep_internal.index_changes
      VALUES ($1::text, $2::name, $3::oid, $4::name, $5::text, $6::boolean, $7::text, $8::int4, $9::int8,
        $10::text::jsonb)
      RETURNING CASE WHEN runs_user_code THEN lazyrep_internal.invalidate_table(table_id) END
      """;

  private static final String SET_STATE =
      "UPDATE lazyrep_internal.index_changes SET state = $2::text WHERE change_id = $1::text AND state <> 'committed'";
  private static final String FORMAT_COMMIT =
      "SELECT lazyrep_internal.format_index_commit($1::text)";

  private final IndexChangeRequest request;
  private final ConcurrentStatement statement;
  private final AnalysisContext session;
  private final Applier applier;
  private final IndexBackends backends;
  private final Scheduler scheduler;
  private final IndexRenumberer renumberer;
  private final byte[] secret;
  private final Map<Phase, CompletableFuture<?>> phases = new EnumMap<>(Phase.class);
  private final IndexMembership membership = new IndexMembership();
  private final Consumer<IndexMembership> membershipListener;
  private IndexPlan plan;
  private @Nullable BackendConnection connection;
  private boolean isStopped;
  private boolean hasCommitted;
  private long buildStartVersion = Long.MAX_VALUE;

  /** {@code membershipListener} is called once the index checks every later write. */
  IndexChange(
      IndexChangeRequest request,
      ConcurrentStatement statement,
      AnalysisContext session,
      Applier applier,
      IndexBackends backends,
      Scheduler scheduler,
      byte[] secret,
      Consumer<IndexMembership> membershipListener) {
    this.membershipListener = membershipListener;
    this.request = request;
    this.statement = statement;
    this.session = session;
    this.applier = applier;
    this.backends = backends;
    this.scheduler = scheduler;
    renumberer = new IndexRenumberer(backends, applier, scheduler);
    this.secret = secret;
    plan = new IndexPlan(0, "", null, false, null, request.statement().text());
  }

  /** Whether the pending index {@code indexName} may belong to this change. */
  boolean needsIndex(String indexName) {
    return !isStopped
        && switch (statement.kind()) {
          case CREATE_INDEX -> indexName.equals(getPendingName());
          case REINDEX -> !indexName.startsWith(PENDING_PREFIX) && connection != null;
          case DROP_INDEX -> false;
        };
  }

  boolean isReindex() {
    return statement.kind() == ConcurrentStatement.Kind.REINDEX;
  }

  /** Returns the table on which it may have a pending unique index, or 0. */
  long getUniqueTableOid() {
    return statement.isUnique() ? plan.tableOid() : 0;
  }

  /** The applied version at the start of its running build, or {@code Long.MAX_VALUE}. */
  long getBuildStartVersion() {
    return buildStartVersion;
  }

  /** Starts whatever {@code phase} lacks. The future completes with a final status. */
  CompletableFuture<IndexChangeStatus> advanceTo(Phase phase) {
    Statement commit =
        Statement.of("CALL lazyrep_internal.commit_index_change('" + request.changeId() + "')");
    return runPhase(phase)
        .handle(
            (done, failure) ->
                failure != null
                    ? convertFailure(Futures.unwrap(failure))
                    : isStopped ? createStop().getStatus() : new IndexChangeStatus.Reached(commit));
  }

  private CompletableFuture<?> runPhase(Phase phase) {
    CompletableFuture<?> future = phases.get(phase);
    if (future == null) {
      future =
          switch (phase) {
            case BUILD -> runBuildPhase();
            case ENFORCE -> runAfter(runPhase(Phase.BUILD), this::enforce);
            case DRAIN ->
                runAfter(runPhase(Phase.ENFORCE), () -> awaitTransactions(UNRELATED_TIMEOUT));
            case END, RENEW ->
                throw new IllegalArgumentException(phase + " is no step of a change");
          };
      phases.put(phase, future);
    }
    return future;
  }

  private CompletableFuture<?> runBuildPhase() {
    long schemaVersion = applier.getSchemaVersion();
    if (statement.kind() == ConcurrentStatement.Kind.REINDEX) {
      return runAfter(build("reindexing", schemaVersion), renumberer::restoreIds);
    }
    CompletableFuture<?> planned =
        session
            .useConnection(
                backend ->
                    new IndexPlanner(
                            backend,
                            secret,
                            statement,
                            request.statement().text(),
                            getPendingName())
                        .createPlan())
            .thenAccept(created -> plan = created);
    CompletableFuture<?> ready =
        runAfter(
            planned,
            () ->
                statement.kind() == ConcurrentStatement.Kind.DROP_INDEX
                    ? register("ready", schemaVersion)
                        .thenRun(() -> membershipListener.accept(membership))
                    : buildPendingIndex(schemaVersion));
    return runAfter(ready, () -> applier.runLocalJob(this::prepareMembership));
  }

  /** The reload shows the index to the checks of large rows and of extreme keys. */
  private CompletableFuture<?> buildPendingIndex(long schemaVersion) {
    CompletableFuture<?> hidden =
        runAfter(build("building", schemaVersion), this::findBuiltIndex)
            .thenRun(() -> membershipListener.accept(membership));
    CompletableFuture<?> unused =
        runAfter(runAfter(hidden, () -> awaitTransactions("0")), this::renumberPendingIndex);
    return runAfter(runAfter(unused, () -> setState("ready")), applier::reloadCatalog);
  }

  private CompletableFuture<?> renumberPendingIndex() {
    return findBuiltIndex()
        .thenCompose(
            indexOid -> renumberer.renumberIndex(indexOid, plan.tableOid(), request.indexId()));
  }

  /** The future fails if the index is gone. */
  private CompletableFuture<?> setState(String state) {
    return applier
        .runLocalJob(
            job -> {
              job.enqueue(SET_STATE, request.changeId(), state);
              return job.query(FORMAT_COMMIT, request.changeId());
            })
        .thenAccept(result -> requireIndex(!result.getOnlyRow().isNull(0)));
  }

  private String getRoleName() {
    return session.pool().getRoleDefaults().getRoleName(session.settings().getLogin());
  }

  private CompletableFuture<?> build(String state, long schemaVersion) {
    return useConnection(
        backends.connectAsClient(getRoleName(), session.settings(), request.isClusterBusy()),
        () ->
            runAfter(
                    register(state, schemaVersion),
                    () -> {
                      BackendConnection builder = Objects.requireNonNull(connection);
                      if (statement.kind() == ConcurrentStatement.Kind.CREATE_INDEX) {
                        builder.query(
                            "SELECT lazyrep_internal.begin_index_build(lazyrep_internal.unwrap_secret($1))",
                            secret);
                      }
                      buildStartVersion = applier.getPosition().version();
                      return builder.executeClientStatement(
                          Objects.requireNonNull(plan.buildSql()));
                    })
                .whenComplete((done, failure) -> buildStartVersion = Long.MAX_VALUE));
  }

  /** The catalog then tells the applier to write the table with its owner's rights, if needed. */
  private CompletableFuture<?> register(String state, long schemaVersion) {
    CompletableFuture<?> registered =
        applier.runLocalJob(
            job -> {
              if (plan.runsUserCode() && applier.getSchemaVersion() != schemaVersion) {
                throw StatusException.ofInterruption("the schema has changed");
              }
              job.enqueue(
                  REGISTER,
                  request.changeId(),
                  getRoleName(),
                  plan.tableOid(),
                  plan.indexName(),
                  plan.definition(),
                  plan.runsUserCode(),
                  state,
                  connection == null ? 0 : connection.getProcessId(),
                  request.indexId(),
                  plan.timeZone());
              return job.query("SELECT lazyrep_internal.mark_index_ids()");
            });
    return plan.runsUserCode() ? runAfter(registered, applier::reloadCatalog) : registered;
  }

  private CompletableFuture<Long> findBuiltIndex() {
    return applier
        .runLocalJob(
            job ->
                job.query(
                    "SELECT lazyrep_internal.find_built_index($1::text)::oid::int8",
                    request.changeId()))
        .thenApply(
            result -> {
              requireIndex(!result.getOnlyRow().isNull(0));
              return result.getOnlyRow().getLong(0);
            });
  }

  /** All replicas run this at once, so it must not delay their appliers. */
  private CompletableFuture<?> enforce() {
    return runAfter(
        setState("enforcing").thenRun(membership::activate),
        () -> awaitTransactions(UNRELATED_TIMEOUT));
  }

  /** Tries the commit, to learn which conflict keys the table will have. */
  private CompletableFuture<Void> prepareMembership(BackendConnection job) {
    Catalog catalog = applier.getCatalog();
    job.enqueue("BEGIN");
    CompletableFuture<QueryResult> timeZone =
        job.enqueue(
            "SELECT coalesce(lazyrep_internal.find_pending_time_zone($1::oid), '{}')::text",
            plan.tableOid());
    return job.query(FORMAT_COMMIT, request.changeId())
        .thenCompose(
            result -> {
              requireIndex(!result.getOnlyRow().isNull(0));
              return job.executeScript(result.getOnlyRow().getString(0));
            })
        .thenCompose(committed -> CatalogLoader.reloadLockedRelations(job, catalog))
        .thenAccept(
            changed ->
                membership.prepare(
                    request.changeId(),
                    request.changeId()
                        + "-"
                        + Long.toHexString(
                            Hashing.hash(0, plan.indexName() + "\0" + plan.definition())),
                    Objects.requireNonNull(catalog.findTable(plan.tableOid())),
                    Objects.requireNonNull(changed.findTable(plan.tableOid())),
                    new Step.IndexSettings(timeZone.join().getOnlyRow().getString(0))));
  }

  private CompletableFuture<?> awaitTransactions(String unrelatedTimeout) {
    return useConnection(
        backends.connectAsSuperuser(),
        () ->
            Objects.requireNonNull(connection)
                .executeScript(
                    "CALL lazyrep_internal.await_transactions(%d, '%s')"
                        .formatted(plan.tableOid(), unrelatedTimeout)));
  }

  private CompletableFuture<?> useConnection(
      CompletableFuture<BackendConnection> opened, Supplier<CompletableFuture<?>> step) {
    return runAfter(opened.thenAccept(backend -> connection = backend), step)
        .whenComplete(
            (done, failure) -> {
              connection = null;
              opened.thenAccept(BackendConnection::close);
            });
  }

  /** Prevents further steps. The future completes once its backend has ended. */
  CompletableFuture<?> stop() {
    membership.revoke();
    return stopSteps();
  }

  private CompletableFuture<?> stopSteps() {
    isStopped = true;
    return connection == null ? renumberer.stop() : backends.terminate(connection.getProcessId());
  }

  /** Stops it, and removes its pending indexes and its row. */
  CompletableFuture<?> discard(PendingIndexSweeper sweeper) {
    stopSteps();
    String changeId = request.changeId();
    return CompletableFuture.allOf(phases.values().toArray(CompletableFuture<?>[]::new))
        .exceptionally(failure -> null)
        .thenCompose(ended -> applier.runLocalJob(this::abandonUnlessCommitted))
        .handle((disabled, failure) -> sweeper.sweep())
        .thenCompose(swept -> swept)
        .thenCompose(swept -> restoreIdsAfterStop())
        .thenCompose(
            restored ->
                applier.runLocalJob(
                    job -> {
                      job.enqueue(
                          "DELETE FROM lazyrep_internal.index_changes WHERE change_id = $1::text"
                              + " RETURNING CASE WHEN runs_user_code THEN lazyrep_internal.invalidate_table(table_id) END",
                          changeId);
                      return job.query("SELECT lazyrep_internal.unmark_index_ids()");
                    }))
        .thenCompose(
            deleted ->
                // The table may need its owner's rights no longer, and REINDEX changes object ids.
                hasCommitted ? CompletableFuture.completedFuture(null) : applier.reloadCatalog());
  }

  /**
   * A failed {@code REINDEX} can have replaced some indexes. A schema change can interrupt this.
   */
  private CompletableFuture<Void> restoreIdsAfterStop() {
    if (statement.kind() != ConcurrentStatement.Kind.REINDEX) {
      return CompletableFuture.completedFuture(null);
    }
    return new IndexRenumberer(backends, applier, scheduler)
        .restoreIds()
        .exceptionallyCompose(
            failure -> {
              CompletableFuture<Void> pause = new CompletableFuture<>();
              if (!backends.isClosed()) {
                scheduler.schedule(RESTORE_RETRY_DELAY, () -> pause.complete(null));
              }
              return pause.thenCompose(done -> restoreIdsAfterStop());
            });
  }

  private CompletableFuture<QueryResult> abandonUnlessCommitted(BackendConnection job) {
    return job.query(
            "SELECT FROM lazyrep_internal.index_changes WHERE change_id = $1::text AND state = 'committed'",
            request.changeId())
        .thenCompose(
            committed -> {
              membership.limitTo(applier.getPosition().version());
              hasCommitted = !committed.rows().isEmpty();
              if (!hasCommitted) {
                membership.revoke();
              }
              return job.query(
                  "SELECT lazyrep_internal.abandon_index_change($1::text)", request.changeId());
            });
  }

  IndexMembership getMembership() {
    return membership;
  }

  private CompletableFuture<?> runAfter(
      CompletableFuture<?> previous, Supplier<CompletableFuture<?>> step) {
    return previous.thenCompose(
        done -> isStopped ? CompletableFuture.failedFuture(createStop()) : step.get());
  }

  private IndexChangeStatus convertFailure(Throwable cause) {
    if (cause instanceof StatusException exception) {
      return exception.getStatus();
    } else if (cause instanceof PostgresException error
        && !error.isConnectionFailure()
        && !isIndexLost(error)
        && !error.getSqlState().startsWith("40")) {
      SqlError reported = error.toSqlError();
      return new IndexChangeStatus.Failed(
          new SqlError(
              reported.sqlState(),
              reported.message().replace(getPendingName(), plan.indexName()),
              reported.detail(),
              reported.hint()));
    } else if (cause instanceof PostgresException || cause instanceof SqlErrorException) {
      return new IndexChangeStatus.Interrupted(String.valueOf(cause.getMessage()));
    }
    return new IndexChangeStatus.Failed(SqlError.of("XX000", cause.toString()));
  }

  /** Whether another backend has changed, dropped or renumbered an index that a step has used. */
  private static boolean isIndexLost(PostgresException error) {
    String message = error.getField('M');
    return error.isCatalogConflict()
        || (error.isInternalError()
            && message.matches("(cache lookup failed|could not open relation) .*"))
        || (error.getSqlState().equals("42P01") && message.contains(PENDING_PREFIX));
  }

  private String getPendingName() {
    return PENDING_PREFIX + request.changeId();
  }

  private static void requireIndex(boolean exists) {
    if (!exists) {
      throw StatusException.ofInterruption("a schema change has affected the index");
    }
  }

  private static StatusException createStop() {
    return StatusException.ofInterruption("the index has rejected a committed row");
  }
}
