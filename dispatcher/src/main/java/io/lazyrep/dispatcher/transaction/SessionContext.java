package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.SocketAddresses;
import io.lazyrep.core.execution.TimeoutSettings;
import io.lazyrep.core.writeset.Notification;
import io.lazyrep.dispatcher.contention.ContentionControl;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.freshness.RetryLeases;
import io.lazyrep.dispatcher.freshness.SessionAnalyses;
import io.lazyrep.dispatcher.freshness.ShapeProfile;
import io.lazyrep.dispatcher.lock.SessionLocks;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.LocalState;
import io.lazyrep.dispatcher.model.ReportedParameters;
import io.lazyrep.dispatcher.model.SessionGuard;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.statement.CommandParser;
import io.lazyrep.dispatcher.statement.Identifiers;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.PrivateCode;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The state of a client session that outlives its transactions. */
public final class SessionContext implements SessionAnalyses.NameContext {

  /** The settings that can change which tables a statement touches. */
  private static final List<String> RESOLUTION_SETTINGS =
      List.of(
          "search_path",
          "role",
          SessionState.ROLE_BINDING_KEY,
          "session_authorization",
          "row_security",
          "client_encoding");

  private static final int STATE_COPY_COUNT = 3;

  private final ClusterAccess cluster;
  private final GroupQueue groups;
  private final SessionAnalyses analyses;
  private final SessionId id;
  private final SessionLocks locks;
  private final SessionGuard guard;
  private final UnreportedCommits commits;
  private final ReportedParameters parameters = new ReportedParameters();
  private final Map<TrackedSetting, String> startupSettings;
  private SessionState state;
  private SessionState stateWithoutVariables;
  private String resolutionContext;
  private LocalState committedLocalState = LocalState.EMPTY;
  private LocalState localState = LocalState.EMPTY;
  private @Nullable ReplicaConnection pinnedReplica;
  private @Nullable SqlError fatalError;
  private String lastReplicaId = "";
  private boolean usesObjectIds;
  private boolean prefersHome;
  private OptionalInt failedMoveShapeHash = OptionalInt.empty();
  private boolean isOwner;
  private final PrivateCode privateCode = new PrivateCode();
  private final RetryLeases retryLeases = new RetryLeases();
  private @Nullable SocketAddresses addresses;
  private long ownNotificationVersion;
  private boolean hasQueried;
  private long lastUpdateNanos;
  private long stateBytes;
  private OptionalLong transactionTimerStartNanos = OptionalLong.empty();

  private final ContentionControl.LastFailure lastFailure = new ContentionControl.LastFailure();

  /** {@code startupSettings} are the defaults of the settings that the engine does not know. */
  public SessionContext(
      ClusterAccess cluster,
      GroupQueue groups,
      SessionState state,
      Map<TrackedSetting, String> startupSettings,
      int processId,
      SessionGuard guard) {
    this.guard = guard;
    commits = new UnreportedCommits(cluster.ids());
    this.cluster = cluster;
    this.groups = groups;
    analyses = new SessionAnalyses(cluster.analyses(), this);
    id = cluster.ids().createSessionId(processId);
    locks = new SessionLocks(cluster.loop(), cluster.certifier(), id, guard);
    this.state = state;
    this.startupSettings = startupSettings;
    stateWithoutVariables = removeVariables(state);
    resolutionContext = createResolutionContext(state);
  }

  public SessionGuard getGuard() {
    return guard;
  }

  /** Takes the notifications of the session's commit of {@code version}. */
  public void recordNotifications(long version, List<Notification> notifications) {
    if (!notifications.isEmpty()) {
      Set<String> channels = getLocalState().channels().listChannels();
      if (notifications.stream().map(Notification::channel).anyMatch(channels::contains)) {
        ownNotificationVersion = version;
      }
    }
  }

  /** The last version in which the session has notified a channel on which it listens, or 0. */
  public long getOwnNotificationVersion() {
    return ownNotificationVersion;
  }

  public @Nullable SocketAddresses getAddresses() {
    return addresses;
  }

  public void setAddresses(@Nullable SocketAddresses addresses) {
    this.addresses = addresses;
  }

  /** Takes whether the session has logged in as the database's owner. */
  public void setOwner(boolean isOwner) {
    this.isOwner = isOwner;
  }

  public UnreportedCommits getCommits() {
    return commits;
  }

  public SessionLocks getLocks() {
    return locks;
  }

  /** Releases the transaction-level advisory locks since the last savepoint, which must exist. */
  public void releaseSavepointLocks(Transaction transaction, Runnable callback) {
    locks.releaseTransactionLocks(
        Objects.requireNonNull(transaction.findLastSavepoint()).lockCount(), callback);
  }

  public ReportedParameters getParameters() {
    return parameters;
  }

  /** Converts {@code bytes}, with one char for each, from the client's encoding. */
  public String decodeText(String bytes) {
    return parameters.getEncoding().decodeText(bytes);
  }

  public LocalState getLocalState() {
    return localState;
  }

  public void setLocalState(LocalState newState) {
    localState = newState;
  }

  /** Returns the current value of {@code setting}, which is empty if it was never set. */
  public String getSetting(TrackedSetting setting) {
    return getSetting(setting, localState);
  }

  /** Returns the value in {@code transaction}, whose failure reverts its innermost assignments. */
  public String getEffectiveSetting(TrackedSetting setting, Transaction transaction) {
    if (!transaction.isFailed()) {
      return getSetting(setting);
    }
    Transaction.Savepoint savepoint = transaction.findLastSavepoint();
    return getSetting(setting, savepoint == null ? committedLocalState : savepoint.localState());
  }

  private String getSetting(TrackedSetting setting, LocalState assignments) {
    String value = assignments.settings().get(setting);
    if (value == null && setting.isKnownToEngine()) {
      value = state.settings().get(setting.getKey());
    }
    return value == null ? getDefault(setting) : value;
  }

  /** Returns the timeouts without the open transaction's changes by functions and routines. */
  public TimeoutSettings getTimeoutSettings() {
    return new TimeoutSettings(
        getSetting(TrackedSetting.LOCK_TIMEOUT),
        getSetting(TrackedSetting.STATEMENT_TIMEOUT),
        getSetting(TrackedSetting.TRANSACTION_TIMEOUT));
  }

  /** Must precede each batch. The timer starts with the first that has a transaction_timeout. */
  public void updateTransactionTimer(long nowNanos) {
    if (LockLimits.parseNanos(getSetting(TrackedSetting.TRANSACTION_TIMEOUT)) == 0) {
      transactionTimerStartNanos = OptionalLong.empty();
    } else if (transactionTimerStartNanos.isEmpty()) {
      transactionTimerStartNanos = OptionalLong.of(nowNanos);
    }
  }

  OptionalLong getTransactionTimerStartNanos() {
    return transactionTimerStartNanos;
  }

  /**
   * Throws 22023 or 42501 if {@code value} is invalid or forbidden. The engine checks the settings
   * that it knows.
   */
  public void checkSetting(TrackedSetting setting, String value) {
    if (setting == TrackedSetting.TABLES) {
      Freshness.parseTables(value);
    } else if (setting == TrackedSetting.LOG_MIN_DURATION) {
      checkLogThreshold(value);
    } else if (setting == TrackedSetting.REPLICA
        && !value.isEmpty()
        && cluster.replicas().find(value) == null) {
      throw new SqlErrorException(
          "22023", "the cluster has no replica " + Identifiers.quote(value));
    }
  }

  private void checkLogThreshold(String value) {
    String name = Identifiers.quote(TrackedSetting.LOG_MIN_DURATION.getKey());
    if (!isOwner) {
      throw new SqlErrorException("42501", "permission denied to set parameter " + name);
    } else if (!value.equals(TrackedSetting.LOG_DISABLED) && !LockLimits.isDuration(value)) {
      throw new SqlErrorException(
          "22023", "invalid value for parameter " + name + ": " + Identifiers.quote(value));
    }
  }

  /** Returns the value that {@code RESET} restores. */
  public String getDefault(TrackedSetting setting) {
    if (setting == TrackedSetting.LOG_MIN_DURATION && !startupSettings.containsKey(setting)) {
      return Objects.requireNonNullElse(
          state.findResetValue(SessionState.LOG_THRESHOLD_KEY), TrackedSetting.LOG_DISABLED);
    }
    return setting.isKnownToEngine()
        ? Objects.requireNonNullElse(state.findResetValue(setting.getKey()), "")
        : startupSettings.getOrDefault(setting, "");
  }

  /** The replica that produced the latest result, or empty. */
  public String getLastReplicaId() {
    return lastReplicaId;
  }

  /** A client that may cache object ids must keep to the replica that they came from. */
  public void onStatement(ParsedStatement statement) {
    if (!usesObjectIds && !hasQueried && statement.usesObjectIds() && supportsReadCommitted()) {
      // A driver that reads the catalog at its start should not have to change its replica later.
      lastReplicaId =
          cluster.leases().findLikelyHomeId(isReadCommittedByDefault()).orElse(lastReplicaId);
    }
    hasQueried |= statement.takesSnapshot();
    usesObjectIds |= statement.usesObjectIds();
  }

  /**
   * Estimates the memory of the channels, settings and variables, with their copies in a request.
   */
  public long estimateStateBytes() {
    return stateBytes + localState.channels().estimateBytes();
  }

  /** The reason why the session cannot continue after its current statement, if there is one. */
  public @Nullable SqlError getFatalError() {
    return fatalError;
  }

  /** Keeps or reverts the changes of the transaction that ends. */
  public void endTransaction(boolean isCommitted) {
    localState = isCommitted ? localState.commit() : committedLocalState;
    committedLocalState = localState;
    transactionTimerStartNanos = OptionalLong.empty();
    parameters.endTransaction(isCommitted);
  }

  /** Follows {@code ReportParameters}, whose variables are the defaults of the session. */
  public void adoptDefaults() {
    replaceState(
        new SessionState(
            state.user(),
            state.startupParameters(),
            state.settings(),
            Map.of(),
            state.variables()));
  }

  /** Returns to the state of a new session, except for the locks. */
  public void reset() {
    if (pinnedReplica != null) {
      pinnedReplica.closeSession(id);
      pinnedReplica = null;
    }
    Map<String, String> variables = new HashMap<>(state.variables());
    variables.keySet().removeIf(key -> !key.startsWith(SessionState.CUSTOM_SETTING_PREFIX));
    setState(Map.of(), variables);
    localState = LocalState.EMPTY;
    parameters.reset();
    endTransaction(true);
  }

  /** Ends the session after its statement, and returns the error of that statement. */
  public SqlError recordLoss(String reason) {
    fatalError = createLossError(reason);
    return ClusterErrors.createConflict("the loss of the session's state", fatalError.message());
  }

  public static SqlError createLossError(String reason) {
    return SqlError.of("57P02", "terminating the session: " + reason);
  }

  /** Aborts an attempt whose result is not used, which may have pinned the session already. */
  public void discardAttempt(Attempt attempt) {
    attempt.abort();
    if (attempt.isFinishing() && pinnedReplica == null) {
      attempt.getReplica().closeSession(id);
    }
  }

  public GroupQueue getGroups() {
    return groups;
  }

  public SessionAnalyses getAnalyses() {
    return analyses;
  }

  /** Call it once a barrier has returned. See {@link Freshness#Freshness}. */
  public Freshness createFreshness(boolean isWholeTransaction) {
    return new Freshness(
        cluster.versions(), analyses, isWholeTransaction, getSetting(TrackedSetting.TABLES));
  }

  public void setLastReplicaId(String replicaId) {
    lastReplicaId = replicaId;
  }

  public ContentionControl.LastFailure getLastFailure() {
    return lastFailure;
  }

  public PrivateCode getPrivateCode() {
    return privateCode;
  }

  public SessionId getId() {
    return id;
  }

  @Override
  public SessionState getState() {
    return state;
  }

  /** Returns the same instance until the state changes, so that its encoding is memoized. */
  public SessionState getStateWithoutVariables() {
    return stateWithoutVariables;
  }

  /** Returns null while temporary objects can change what a name means. */
  @Override
  public @Nullable String getResolutionContext() {
    return pinnedReplica == null ? resolutionContext : null;
  }

  /** Whether a statement that runs a second time may find state that its first run has changed. */
  public boolean hasUnrepeatableState() {
    return pinnedReplica != null && state.variables().containsKey(SessionState.UNREPEATABLE_KEY);
  }

  public @Nullable ReplicaConnection getPinnedReplica() {
    return pinnedReplica;
  }

  /** Returns the replica that temporary objects or {@code lazyrep.replica} fix, or null. */
  public @Nullable ReplicaConnection findFixedReplica() {
    return pinnedReplica != null
        ? pinnedReplica
        : cluster.replicas().find(getSetting(TrackedSetting.REPLICA));
  }

  /** Whether neither temporary objects nor {@code lazyrep.replica} fix its replica. */
  public boolean canChangeReplica() {
    return pinnedReplica == null && getSetting(TrackedSetting.REPLICA).isEmpty();
  }

  /** Makes its next interactive transaction start at home, because this one could not move. */
  public void setHomePreference() {
    prefersHome = true;
  }

  /**
   * Makes its next transaction that starts with {@code batch} run at home, and at READ COMMITTED
   * lease all tables.
   */
  public void recordFailedMove(Batch batch) {
    failedMoveShapeHash = OptionalInt.of(batch.hashShapes());
  }

  /** Returns whether {@code batch} repeats that of {@link #recordFailedMove}, only once. */
  public boolean takeFailedMove(Batch batch) {
    boolean isRepetition =
        failedMoveShapeHash.isPresent() && failedMoveShapeHash.getAsInt() == batch.hashShapes();
    failedMoveShapeHash = isRepetition ? OptionalInt.empty() : failedMoveShapeHash;
    return isRepetition;
  }

  public boolean takeHomePreference() {
    boolean preferred = prefersHome;
    prefersHome = false;
    return preferred;
  }

  /** A client retries in the same session, or with the same {@code firstBatch} in another. */
  public List<RetryLeases> listRetryLeases(Batch firstBatch) {
    ShapeProfile profile =
        firstBatch.getStatements().isEmpty()
            ? null
            : analyses.findProfile(firstBatch.getStatements().get(0));
    return profile == null ? List.of(retryLeases) : List.of(retryLeases, profile.getRetryLeases());
  }

  /** Whether the engine has READ COMMITTED. */
  public boolean supportsReadCommitted() {
    return cluster.leases().hasRowLocks();
  }

  /** Whether the committed settings make READ COMMITTED the level of a new transaction. */
  boolean isReadCommittedByDefault() {
    String level = state.settings().get(CommandParser.DEFAULT_ISOLATION);
    return CommandParser.isReadCommitted(
        level == null ? state.findResetValue(CommandParser.DEFAULT_ISOLATION) : level);
  }

  /** Returns the replica that the session leaves only if it fails or falls far behind. */
  public @Nullable ReplicaConnection getPreferredReplica() {
    return usesObjectIds ? cluster.replicas().find(lastReplicaId) : null;
  }

  /** How long the latest update ran. Replicas may need as long again to apply it. */
  public long getLastUpdateNanos() {
    return lastUpdateNanos;
  }

  public void setLastUpdateNanos(long durationNanos) {
    lastUpdateNanos = durationNanos;
  }

  /** Ends the session after its statement, because {@code replica} lacks its part of a commit. */
  public void recordMissedCommit(ReplicaConnection replica) {
    fatalError =
        createLossError(
            "its temporary tables or cursors on " + replica.getId() + " missed a commit");
  }

  public void setFatalError(SqlError error) {
    fatalError = error;
  }

  /** Takes over what a result changed whether or not its transaction commits. */
  public void applyCompletion(ReplicaConnection replica, Completion completion) {
    lastReplicaId = replica.getId();
    parameters.update(completion.reportedParameters());
    if (completion.outcome() instanceof Outcome.Open open && open.idleTimeout() != null) {
      localState =
          localState.withSetting(
              TrackedSetting.IDLE_IN_TRANSACTION_TIMEOUT, open.idleTimeout(), true);
    }
    if (completion.variables() != null) {
      setState(state.settings(), completion.variables());
    }
  }

  public void applyCommit(@Nullable ReplicaConnection newPinnedReplica, Outcome.Finished finished) {
    pinnedReplica = newPinnedReplica;
    if (finished.settings() != null) {
      setState(finished.settings(), state.variables());
    }
  }

  private void setState(Map<String, String> settings, Map<String, String> variables) {
    stateBytes =
        STATE_COPY_COUNT * (SessionState.countBytes(settings) + SessionState.countBytes(variables));
    SessionState newState =
        new SessionState(
            state.user(), state.startupParameters(), settings, variables, state.defaults());
    if (settings.equals(state.settings()) && !variables.isEmpty()) {
      state = newState;
    } else {
      replaceState(newState);
    }
  }

  /** Sessions with equal settings share one instance, which is encoded once for all of them. */
  private void replaceState(SessionState newState) {
    stateWithoutVariables = Codec.of(SessionState.class).intern(removeVariables(newState));
    state = newState.variables().isEmpty() ? stateWithoutVariables : newState;
    resolutionContext = createResolutionContext(state).intern();
  }

  private static SessionState removeVariables(SessionState state) {
    return state.variables().isEmpty()
        ? state
        : new SessionState(
            state.user(), state.startupParameters(), state.settings(), Map.of(), state.defaults());
  }

  private static String createResolutionContext(SessionState state) {
    StringBuilder context = new StringBuilder(state.user());
    for (String key : RESOLUTION_SETTINGS) {
      String value = state.settings().getOrDefault(key, state.findResetValue(key));
      context.append('\0').append(value == null ? "" : "=" + value);
    }
    return context.toString();
  }
}
