package io.lazyrep.engine.postgres.execution;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Credentials;
import io.lazyrep.core.execution.IndexChangeRequest;
import io.lazyrep.core.execution.IndexChangeStatus;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TableReference;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.analysis.SchemaFacts;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.RelationChanges;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import io.lazyrep.engine.postgres.index.IndexChanges;
import io.lazyrep.engine.postgres.index.InvalidIndexMonitor;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.pool.BackendPool;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.pool.ServerMonitor;
import io.lazyrep.engine.postgres.readgroup.GroupableTransaction;
import io.lazyrep.engine.postgres.readgroup.ReadGrouper;
import io.lazyrep.engine.postgres.session.RoleDefaults;
import io.lazyrep.engine.postgres.sharing.BackendSharing;
import io.lazyrep.engine.postgres.transaction.TableLookup;
import io.lazyrep.engine.postgres.transaction.TransactionServices;
import io.lazyrep.replica.engine.EngineContext;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import io.lazyrep.sql.StatementKind;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs client transactions beside the applier, during one run of the server. */
public final class TransactionExecutor {
  /** How long a schema change waits for the reads that were analyzed under the old schema. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofMillis(100);

  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(1);

  private final ReplicatedDatabase database;
  private final BackendConnection catalogConnection;
  private final Scheduler scheduler;
  private final ServerMonitor monitor;
  private final BackendPool pool;
  private final IndexChanges indexChanges;
  private final InvalidIndexMonitor invalidIndexes;
  private final TransactionServices services;
  private final SchemaChangeApplier schemaChanges;
  private final ReadGrouper readGrouper;
  private final BackendSharing sharing;

  private TransactionExecutor(
      EngineContext context,
      Connector connector,
      ReplicatedDatabase database,
      BackendConnection monitorConnection,
      BackendConnection catalogConnection,
      SchemaFacts schemaFacts,
      Consumer<Throwable> failureHandler) {
    this.database = database;
    this.catalogConnection = catalogConnection;

    scheduler = context.reactor();

    monitor =
        new ServerMonitor(
            monitorConnection,
            scheduler,
            context.cluster().get(PostgresSettings.RESPONSE_TIMEOUT),
            failureHandler);
    catalogConnection.getCloseFuture().thenAccept(failureHandler);
    pool =
        new BackendPool(
            connector,
            database::enqueueTriggerSuspension,
            monitor,
            scheduler,
            context.cluster(),
            failureHandler);
    indexChanges = database.createIndexChanges(catalogConnection, scheduler);
    invalidIndexes = new InvalidIndexMonitor(catalogConnection, scheduler);
    services =
        new TransactionServices(
            context, connector, database, pool, monitor, indexChanges::onBlocker, schemaFacts);
    schemaChanges = new SchemaChangeApplier(database, pool, scheduler);
    readGrouper = new ReadGrouper(services);
    sharing = new BackendSharing(context, services, indexChanges::hasChanges);
  }

  /** Opens its connections and reads the schema. */
  public static CompletableFuture<TransactionExecutor> open(
      EngineContext context,
      Connector connector,
      ReplicatedDatabase database,
      Consumer<Throwable> failureHandler) {
    CompletableFuture<BackendConnection> catalog = connector.connectAsSuperuser(Map.of());
    CompletableFuture<SchemaFacts> facts = catalog.thenCompose(SchemaFacts::load);
    return connector
        .connectAsSuperuser(Map.of())
        .thenCombine(
            facts,
            (monitor, schemaFacts) ->
                new TransactionExecutor(
                    context,
                    connector,
                    database,
                    monitor,
                    catalog.join(),
                    schemaFacts,
                    failureHandler))
        .thenCompose(
            executor ->
                executor
                    .reloadTypesAndDefaults()
                    .thenCompose(
                        ignored ->
                            executor.services.getAgentCalls().reloadSequences(catalog.join()))
                    .thenApply(
                        ignored -> {
                          executor.pool.updateLogins(executor.services.getRoleDefaults());
                          database.startEarlyApplies();
                          executor.invalidIndexes.startPolling();
                          return executor;
                        }));
  }

  private CompletableFuture<Void> reloadTypesAndDefaults() {
    return services
        .getUserTypes()
        .reload(catalogConnection, services.getAppliedVersion())
        .thenCompose(ignored -> RoleDefaults.load(catalogConnection))
        .thenAccept(services::setRoleDefaults);
  }

  public EngineTransaction begin(TransactionStart start, TransactionListener listener) {
    return new GroupableTransaction(services, readGrouper, sharing, start, listener);
  }

  public void closeSession(SessionId session) {
    pool.unpinSession(session);
  }

  public CompletableFuture<Analysis> analyze(SessionState state, Statement statement) {
    StatementProfile profile;
    try {
      profile = services.getProfiles().findEntry(statement).profile;
    } catch (SqlErrorException exception) {
      return CompletableFuture.completedFuture(Analysis.UNKNOWN);
    }
    if (profile.shape() == null
        && EnumSet.of(StatementKind.PROCEDURAL, StatementKind.QUERY, StatementKind.DML)
            .contains(profile.kind())) {
      return services.getAnalyzer().analyzeNames(profile, catalogConnection);
    }
    return services
        .getAnalyzer()
        .analyze(profile, new AnalysisContext(services.findSettings(state, state.settings()), pool))
        .thenApply(StatementFacts::analysis);
  }

  /** Implements {@code Engine.resolveTables}. */
  public CompletableFuture<List<String>> resolveTables(
      SessionState state, boolean isPinned, List<TableReference> references) {
    return TableLookup.resolveTables(
        catalogConnection, services.findSettings(state, state.settings()), isPinned, references);
  }

  /** Implements {@code Engine.advanceIndexChange}. */
  public CompletableFuture<IndexChangeStatus> advanceIndexChange(IndexChangeRequest request) {
    SessionState state = request.state();
    AnalysisContext session =
        new AnalysisContext(services.findSettings(state, state.settings()), pool);
    return sharing
        .requireNativeLocks()
        .thenCompose(imported -> indexChanges.advance(request, session));
  }

  /** Implements {@code Engine.hasWriters}. */
  public CompletableFuture<Boolean> hasWriters(TableSet tables) {
    return sharing
        .requireNativeLocks()
        .thenCompose(ignored -> pool.listWrittenRelations())
        .thenApply(
            oids ->
                oids.stream()
                    .map(database.getCatalog()::findRootName)
                    .anyMatch(name -> name != null && tables.contains(name)));
  }

  public long getOldestBuildVersion() {
    return indexChanges.getOldestBuildVersion();
  }

  /** Returns the credentials of {@code user}, or nothing if that role cannot log in. */
  public CompletableFuture<Optional<Credentials>> fetchVerifier(String user) {
    return CredentialLookup.fetchCredentials(
        catalogConnection, services.getAgentCalls().getSessionDirectory(), user);
  }

  /**
   * Applies {@code batch}, and keeps the cached analyses and statements in step with the schema.
   */
  public CompletableFuture<Void> apply(List<CommittedWriteset> batch) {
    services.getAgentCalls().invalidateSequenceCaches(batch);
    if (!batch.get(0).changesSchema()) {
      return services.getInPlaceCommitter().apply(batch, services.getApplyCoordinator()::apply);
    }
    CompletableFuture<SchemaFacts> nextFacts = new CompletableFuture<>();
    CommittedWriteset change = batch.get(0);
    Catalog oldCatalog = database.getCatalog();
    services.getAnalyzer().delayAnalyses(nextFacts);
    services.getDefinitionChanges().beginChange(change);
    if (!change.isConfined()) {
      pool.delayLoginsUntil(nextFacts);
    }
    CompletableFuture<Void> drained = new CompletableFuture<>();
    drainUnwrappedReads(drained, scheduler.getNanoTime() + DRAIN_TIMEOUT.toNanos());
    return drained
        .thenCompose(ignored -> services.getInPlaceCommitter().apply(batch, schemaChanges::apply))
        .thenCompose(
            ignored -> {
              RelationChanges changes = new RelationChanges(oldCatalog, database.getCatalog());
              return services
                  .getBlockerResolver()
                  .watchQueries(
                      catalogConnection.getProcessId(),
                      database
                          .getLockTableRecovery()
                          .runWork(
                              catalogConnection,
                              () ->
                                  change.isConfined()
                                      ? updateFacts(changes)
                                      : reloadFacts(changes)));
            })
        .thenAccept(
            facts -> {
              if (!facts.loginState().equals(services.getSchemaFacts().loginState())) {
                pool.updateLogins(services.getRoleDefaults());
              } else if (!facts.routines().isEmpty()) {
                // A compiled routine keeps its declared types, which no command resets, and its
                // plans keep objects that a new one hides. A new session must inherit neither.
                pool.retireBackends();
              }
              services.setSchemaFacts(facts);
              services.getDefinitionChanges().endChange(change);
              nextFacts.complete(facts);
              indexChanges.onSchemaChanged();
            });
  }

  private CompletableFuture<SchemaFacts> reloadFacts(RelationChanges changes) {
    return CompletableFuture.allOf(
            services.getAgentCalls().enqueueSequenceUpdate(changes), reloadTypesAndDefaults())
        .thenCompose(ignored -> services.getSchemaFacts().reload(catalogConnection, changes));
  }

  private CompletableFuture<SchemaFacts> updateFacts(RelationChanges changes) {
    // These queries stay prepared while the catalogs grow.
    catalogConnection.enqueue(
        "SELECT set_config('enable_seqscan', 'off', true), set_config('plan_cache_mode', 'force_generic_plan', true)");
    return CompletableFuture.allOf(
            services.getAgentCalls().enqueueSequenceUpdate(changes),
            services
                .getUserTypes()
                .enqueueUpdate(catalogConnection, changes, services.getAppliedVersion()))
        .thenCombine(
            services.getSchemaFacts().update(catalogConnection, changes),
            (ignored, facts) -> facts);
  }

  /**
   * Waits until no unwrapped read of an earlier epoch runs, and ends those that do at the deadline.
   */
  private void drainUnwrappedReads(CompletableFuture<Void> drained, long deadlineNanos) {
    List<PooledBackend> readers =
        pool.getBackends().stream()
            .filter(
                backend ->
                    backend.runsUnwrappedReads && backend.schemaEpoch < services.getSchemaEpoch())
            .toList();
    if (readers.isEmpty()) {
      drained.complete(null);
      return;
    }
    for (PooledBackend reader : readers) {
      if (reader.runsUnwrappedReads
          && reader.borrower != null
          && scheduler.getNanoTime() - deadlineNanos > 0) {
        reader.borrower.abortWith(ExecutionErrors.SCHEMA_CHANGED);
      }
    }
    scheduler.schedule(DRAIN_POLL_INTERVAL, () -> drainUnwrappedReads(drained, deadlineNanos));
  }

  public boolean isServerResponsive() {
    return monitor.isResponsive();
  }

  public boolean isFull() {
    return !pool.hasInteractiveCapacity();
  }

  public int getConnectionCount() {
    return pool.getBackendCount();
  }

  /** The number of transactions that wait for a connection. */
  public int getWaitingCount() {
    return pool.getWaiterCount();
  }

  /** Stops the timers and the waiting transactions. The caller closes the connections. */
  public void close() {
    monitor.close();
    services.getBlockerResolver().close();
    sharing.close();
    pool.close();
  }

  public InvalidIndexMonitor getInvalidIndexes() {
    return invalidIndexes;
  }

  public TransactionServices getServices() {
    return services;
  }
}
