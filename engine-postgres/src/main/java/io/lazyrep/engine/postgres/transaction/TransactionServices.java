package io.lazyrep.engine.postgres.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.analysis.DefinitionChanges;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.analysis.SchemaFacts;
import io.lazyrep.engine.postgres.analysis.StatementAnalyzer;
import io.lazyrep.engine.postgres.calls.AgentCalls;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import io.lazyrep.engine.postgres.home.InPlaceCommitter;
import io.lazyrep.engine.postgres.pool.BackendPool;
import io.lazyrep.engine.postgres.pool.BackendSessions;
import io.lazyrep.engine.postgres.pool.ServerMonitor;
import io.lazyrep.engine.postgres.server.ReloadMonitor;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.session.RoleDefaults;
import io.lazyrep.engine.postgres.session.RoleDirectory;
import io.lazyrep.engine.postgres.session.UserTypes;
import io.lazyrep.replica.engine.EngineContext;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What the client transactions share, during one run of the server. */
public final class TransactionServices {
  private static final int MAX_CACHED_SETTINGS_BYTES = 16 << 20;
  private static final int SETTINGS_OVERHEAD_BYTES = 4096;

  private record SettingsKey(
      ClientSettings.Login login,
      Map<String, String> startupParameters,
      Map<String, String> settings,
      Set<String> definedNames,
      RoleDirectory.@Nullable Role boundRole) {}

  private final ReplicatedDatabase database;
  private final Scheduler scheduler;
  private final BackendPool pool;
  private final BlockerResolver blockerResolver;
  private final ApplyCoordinator applyCoordinator;
  private final InPlaceCommitter inPlaceCommitter;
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

  private final CommitPredictor commitPredictor = new CommitPredictor();

  private final DefinitionChanges definitionChanges = new DefinitionChanges();
  private final UserTypes userTypes = new UserTypes();
  private final LeaseUsers leaseUsers;
  private final SnapshotExports snapshotExports;
  private SchemaFacts schemaFacts;
  private RoleDefaults roleDefaults = RoleDefaults.NONE;
  private @Nullable ReloadMonitor reloadMonitor;

  /** {@code otherBlockerListener} gets the process id of each blocker that is outside the pool. */
  public TransactionServices(
      EngineContext context,
      Connector connector,
      ReplicatedDatabase database,
      BackendPool pool,
      ServerMonitor monitor,
      IntConsumer otherBlockerListener,
      SchemaFacts schemaFacts) {
    this.database = database;
    this.pool = pool;
    this.schemaFacts = schemaFacts;
    scheduler = context.reactor();
    leaseUsers = new LeaseUsers(scheduler);
    snapshotExports = new SnapshotExports(database);
    agentCalls =
        new AgentCalls(context, new BackendSessions(pool, monitor), connector.getSocketDirectory());
    blockerResolver = new BlockerResolver(database, pool, monitor, scheduler, context.metrics());
    blockerResolver.setOtherBlockerListener(otherBlockerListener);
    inPlaceCommitter = database.createInPlaceCommitter(scheduler, context.metrics());
    applyCoordinator = new ApplyCoordinator(database, inPlaceCommitter, scheduler);
    analyzer = new StatementAnalyzer(database::getCatalog, definitionChanges, schemaFacts);
  }

  /** Aborts the transactions that block the key connection, until {@code build} completes. */
  public <T> CompletableFuture<T> abortKeyBlockers(CompletableFuture<T> build) {
    return blockerResolver.watchQueries(database.getKeyProcessId(), build);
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

  public ClientSettings findSettings(SessionState state, Map<String, String> settings) {
    Map<String, String> defaults =
        state.defaults() != null ? state.defaults() : roleDefaults.findInitialDefaults(state);
    return settingsCache.get(
        new SettingsKey(
            new ClientSettings.Login(state.user(), defaults),
            state.startupParameters(),
            settings,
            state.listCustomSettingNames(),
            roleDefaults.roles().findBoundRole(state, settings)),
        key ->
            new ClientSettings(
                key.login(),
                key.startupParameters(),
                key.settings(),
                key.definedNames(),
                key.boundRole()));
  }

  SnapshotExports getSnapshotExports() {
    return snapshotExports;
  }

  public UserTypes getUserTypes() {
    return userTypes;
  }

  public CommitPredictor getCommitPredictor() {
    return commitPredictor;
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

  public void setSchemaFacts(SchemaFacts facts) {
    schemaFacts = facts;
  }

  public RoleDefaults getRoleDefaults() {
    return roleDefaults;
  }

  public void setRoleDefaults(RoleDefaults defaults) {
    roleDefaults = defaults;
  }

  public BlockerResolver getBlockerResolver() {
    return blockerResolver;
  }

  /** Whether a transaction is open under the lease. */
  public boolean hasLeaseUsers() {
    return !leaseUsers.isEmpty();
  }

  LeaseUsers getLeaseUsers() {
    return leaseUsers;
  }
}
