package io.lazyrep.engine.postgres.execution;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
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
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.analysis.DefinitionChanges;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.analysis.SchemaFacts;
import io.lazyrep.engine.postgres.analysis.StatementAnalyzer;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.calls.AgentCalls;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.RelationChanges;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import io.lazyrep.engine.postgres.home.EarlyLockReleases;
import io.lazyrep.engine.postgres.home.InPlaceCommitter;
import io.lazyrep.engine.postgres.index.IndexChanges;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.pool.BackendPool;
import io.lazyrep.engine.postgres.pool.BackendSessions;
import io.lazyrep.engine.postgres.pool.LockWaitResolver;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.pool.ServerMonitor;
import io.lazyrep.engine.postgres.readgroup.GroupableTransaction;
import io.lazyrep.engine.postgres.readgroup.ReadGrouper;
import io.lazyrep.engine.postgres.server.ReloadMonitor;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.session.RoleDefaults;
import io.lazyrep.engine.postgres.session.UserTypes;
import io.lazyrep.engine.postgres.transaction.ApplyCoordinator;
import io.lazyrep.engine.postgres.transaction.CommitPredictor;
import io.lazyrep.engine.postgres.transaction.StaleWaiterDetector;
import io.lazyrep.engine.postgres.transaction.TableLookup;
import io.lazyrep.replica.engine.EngineContext;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import io.lazyrep.sql.StatementKind;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs client transactions beside the applier, during one run of the server. */
public final class TransactionExecutor {
  private static final int MAX_CACHED_SETTINGS_BYTES = 16 << 20;
  private static final int SETTINGS_OVERHEAD_BYTES = 4096;

  /** How long a schema change waits for the reads that were analyzed under the old schema. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofMillis(100);

  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(1);

  private record SettingsKey(
      ClientSettings.Login login,
      Map<String, String> startupParameters,
      Map<String, String> settings,
      Set<String> definedNames) {}

  private final ReplicatedDatabase database;
  private final BackendConnection catalogConnection;
  private final Scheduler scheduler;
  private final ServerMonitor monitor;
  private final BackendPool pool;
  private final BlockerResolver blockerResolver;
  private final IndexChanges indexChanges;
  private final LockWaitResolver lockWaitResolver;
  private final StaleWaiterDetector staleWaiterDetector;
  private final EarlyLockReleases earlyLockReleases;
  private final ApplyCoordinator applyCoordinator;
  private final InPlaceCommitter inPlaceCommitter;
  private final SchemaChangeApplier schemaChanges;
  private final StatementAnalyzer analyzer;
  private final AgentCalls agentCalls;
  private final ProfileCache profiles = new ProfileCache();
  private final Cache<SettingsKey, ClientSettings> settingsCache =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_SETTINGS_BYTES)
          .<SettingsKey, ClientSettings>weigher(
              (key, settings) ->
                  SETTINGS_OVERHEAD_BYTES + (int) SessionState.countBytes(settings.getValues()))
          .build();

  private final ReadGrouper readGrouper;
  private final CommitPredictor commitPredictor = new CommitPredictor();

  private final DefinitionChanges definitionChanges = new DefinitionChanges();
  private final UserTypes userTypes = new UserTypes();
  private SchemaFacts schemaFacts;
  private RoleDefaults roleDefaults = RoleDefaults.NONE;
  private @Nullable ReloadMonitor reloadMonitor;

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
    this.schemaFacts = schemaFacts;
    scheduler = context.reactor();
    readGrouper = new ReadGrouper(this);
    monitor =
        new ServerMonitor(
            monitorConnection,
            scheduler,
            context.cluster().get(PostgresSettings.RESPONSE_TIMEOUT),
            failureHandler);
    catalogConnection.getCloseFuture().thenAccept(failureHandler);
    pool =
        new BackendPool(connector, database, monitor, scheduler, context.cluster(), failureHandler);
    agentCalls =
        new AgentCalls(context, new BackendSessions(pool, monitor), connector.getSocketDirectory());
    blockerResolver = new BlockerResolver(database, pool, monitor, scheduler, context.metrics());
    indexChanges = database.createIndexChanges(catalogConnection, scheduler);
    blockerResolver.setOtherBlockerListener(indexChanges::onBlocker);
    lockWaitResolver = new LockWaitResolver(pool, monitor, scheduler, indexChanges::onBlocker);
    staleWaiterDetector = new StaleWaiterDetector(context, pool, monitor);
    earlyLockReleases = new EarlyLockReleases(scheduler);
    inPlaceCommitter = database.createInPlaceCommitter(scheduler, context.metrics());
    applyCoordinator = new ApplyCoordinator(database, inPlaceCommitter, scheduler);
    schemaChanges = new SchemaChangeApplier(database, pool, scheduler);
    analyzer = new StatementAnalyzer(database::getCatalog, definitionChanges, schemaFacts);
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
                    .thenCompose(ignored -> executor.agentCalls.reloadSequences(catalog.join()))
                    .thenApply(
                        ignored -> {
                          executor.pool.updateLogins(executor.roleDefaults);
                          database.startEarlyApplies();
                          return executor;
                        }));
  }

  /** Aborts the transactions that block the key connection, until {@code build} completes. */
  public <T> CompletableFuture<T> abortKeyBlockers(CompletableFuture<T> build) {
    return blockerResolver.watchQueries(database.getKeyProcessId(), build);
  }

  private CompletableFuture<Void> reloadTypesAndDefaults() {
    return userTypes
        .reload(catalogConnection, getAppliedVersion())
        .thenCompose(ignored -> RoleDefaults.load(catalogConnection))
        .thenAccept(defaults -> roleDefaults = defaults);
  }

  public void setReloadMonitor(@Nullable ReloadMonitor monitor) {
    reloadMonitor = monitor;
  }

  /** Returns null unless the server is attached. */
  public @Nullable ReloadMonitor getReloadMonitor() {
    return reloadMonitor;
  }

  public AgentCalls getAgentCalls() {
    return agentCalls;
  }

  public EngineTransaction begin(TransactionStart start, TransactionListener listener) {
    return new GroupableTransaction(this, start, listener);
  }

  public void closeSession(SessionId session) {
    pool.unpinSession(session);
  }

  public CompletableFuture<Analysis> analyze(SessionState state, Statement statement) {
    StatementProfile profile;
    try {
      profile = profiles.findEntry(statement).profile;
    } catch (SqlErrorException exception) {
      return CompletableFuture.completedFuture(Analysis.UNKNOWN);
    }
    if (profile.shape() == null
        && EnumSet.of(StatementKind.PROCEDURAL, StatementKind.QUERY, StatementKind.DML)
            .contains(profile.kind())) {
      return analyzer
          .checkLocksRows(profile)
          .thenApply(locksRows -> locksRows ? Analysis.UNKNOWN_LOCKING : Analysis.UNKNOWN);
    }
    return analyzer
        .analyze(profile, new AnalysisContext(findSettings(state, state.settings()), pool))
        .thenApply(StatementFacts::analysis);
  }

  /** Implements {@code Engine.resolveTables}. */
  public CompletableFuture<List<String>> resolveTables(
      SessionState state, boolean isPinned, List<TableReference> references) {
    return TableLookup.resolveTables(
        catalogConnection, findSettings(state, state.settings()), isPinned, references);
  }

  /** Implements {@code Engine.advanceIndexChange}. */
  public CompletableFuture<IndexChangeStatus> advanceIndexChange(IndexChangeRequest request) {
    SessionState state = request.state();
    return indexChanges.advance(
        request, new AnalysisContext(findSettings(state, state.settings()), pool));
  }

  public long getOldestBuildVersion() {
    return indexChanges.getOldestBuildVersion();
  }

  /** Returns the credentials of {@code user}, or nothing if that role cannot log in. */
  public CompletableFuture<Optional<Credentials>> fetchVerifier(String user) {
    return CredentialLookup.fetchCredentials(
        catalogConnection, agentCalls.getSessionDirectory(), user);
  }

  /**
   * Applies {@code batch}, and keeps the cached analyses and statements in step with the schema.
   */
  public CompletableFuture<Void> apply(List<CommittedWriteset> batch) {
    CompletableFuture<Void> applied = applyBatch(batch);
    applied.thenRun(() -> earlyLockReleases.recordApply(getAppliedVersion()));
    return applied;
  }

  private CompletableFuture<Void> applyBatch(List<CommittedWriteset> batch) {
    agentCalls.invalidateSequenceCaches(batch);
    if (!batch.get(0).changesSchema()) {
      return inPlaceCommitter.apply(batch, applyCoordinator::apply);
    }
    CompletableFuture<SchemaFacts> nextFacts = new CompletableFuture<>();
    CommittedWriteset change = batch.get(0);
    Catalog oldCatalog = database.getCatalog();
    analyzer.delayAnalyses(nextFacts);
    definitionChanges.beginChange(change);
    if (!change.isConfined()) {
      pool.delayLoginsUntil(nextFacts);
    }
    CompletableFuture<Void> drained = new CompletableFuture<>();
    drainUnwrappedReads(drained, scheduler.getNanoTime() + DRAIN_TIMEOUT.toNanos());
    return drained
        .thenCompose(ignored -> inPlaceCommitter.apply(batch, schemaChanges::apply))
        .thenCompose(
            ignored -> {
              RelationChanges changes = new RelationChanges(oldCatalog, database.getCatalog());
              return blockerResolver.watchQueries(
                  catalogConnection.getProcessId(),
                  database
                      .getLockTableRecovery()
                      .runWork(
                          catalogConnection,
                          () -> change.isConfined() ? updateFacts(changes) : reloadFacts(changes)));
            })
        .thenAccept(
            facts -> {
              if (!facts.loginState().equals(schemaFacts.loginState())) {
                pool.updateLogins(roleDefaults);
              } else if (!facts.routines().isEmpty()) {
                // A compiled routine keeps its declared types, which no command resets, and its
                // plans keep objects that a new one hides. A new session must inherit neither.
                pool.retireBackends();
              }
              schemaFacts = facts;
              definitionChanges.endChange(change);
              nextFacts.complete(facts);
              indexChanges.onSchemaChanged();
            });
  }

  private CompletableFuture<SchemaFacts> reloadFacts(RelationChanges changes) {
    return CompletableFuture.allOf(
            agentCalls.enqueueSequenceUpdate(changes), reloadTypesAndDefaults())
        .thenCompose(ignored -> schemaFacts.reload(catalogConnection, changes));
  }

  private CompletableFuture<SchemaFacts> updateFacts(RelationChanges changes) {
    // These queries stay prepared while the catalogs grow.
    catalogConnection.enqueue(
        "SELECT set_config('enable_seqscan', 'off', true), set_config('plan_cache_mode', 'force_generic_plan', true)");
    return CompletableFuture.allOf(
            agentCalls.enqueueSequenceUpdate(changes),
            userTypes.enqueueUpdate(catalogConnection, changes, getAppliedVersion()))
        .thenCombine(schemaFacts.update(catalogConnection, changes), (ignored, facts) -> facts);
  }

  /**
   * Waits until no unwrapped read of an earlier epoch runs, and ends those that do at the deadline.
   */
  private void drainUnwrappedReads(CompletableFuture<Void> drained, long deadlineNanos) {
    List<PooledBackend> readers =
        pool.getBackends().stream()
            .filter(backend -> backend.runsUnwrappedReads && backend.schemaEpoch < getSchemaEpoch())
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
    blockerResolver.close();
    pool.close();
  }

  public ClientSettings findSettings(SessionState state, Map<String, String> settings) {
    Map<String, String> defaults =
        state.defaults() != null ? state.defaults() : roleDefaults.findDefaults(state.user());
    return settingsCache.get(
        new SettingsKey(
            new ClientSettings.Login(state.user(), defaults),
            state.startupParameters(),
            settings,
            state.listCustomSettingNames()),
        key ->
            new ClientSettings(
                key.login(), key.startupParameters(), key.settings(), key.definedNames()));
  }

  public UserTypes getUserTypes() {
    return userTypes;
  }

  public CommitPredictor getCommitPredictor() {
    return commitPredictor;
  }

  public ReadGrouper getReadGrouper() {
    return readGrouper;
  }

  public long getAppliedVersion() {
    return database.getPosition().version();
  }

  public ReplicatedDatabase getDatabase() {
    return database;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public BackendPool getPool() {
    return pool;
  }

  public LockWaitResolver getLockWaitResolver() {
    return lockWaitResolver;
  }

  public StaleWaiterDetector getStaleWaiterDetector() {
    return staleWaiterDetector;
  }

  public EarlyLockReleases getEarlyLockReleases() {
    return earlyLockReleases;
  }

  public ApplyCoordinator getApplyCoordinator() {
    return applyCoordinator;
  }

  public InPlaceCommitter getInPlaceCommitter() {
    return inPlaceCommitter;
  }

  public StatementAnalyzer getAnalyzer() {
    return analyzer;
  }

  public ProfileCache getProfiles() {
    return profiles;
  }

  public SchemaFacts getSchemaFacts() {
    return schemaFacts;
  }

  public DefinitionChanges getDefinitionChanges() {
    return definitionChanges;
  }

  /** Changes when the apply of a schema change begins, and when it ends. */
  public long getSchemaEpoch() {
    return definitionChanges.getEpoch();
  }

  public boolean isSchemaChanging() {
    return definitionChanges.isChanging();
  }
}
