package io.lazyrep.engine.h2;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TableReference;
import io.lazyrep.core.writeset.Notification;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.h2.dialect.DdlRunner;
import io.lazyrep.engine.h2.dialect.DialectCursor;
import io.lazyrep.engine.h2.dialect.DmlPlan;
import io.lazyrep.engine.h2.dialect.H2Internals;
import io.lazyrep.engine.h2.dialect.NameScope;
import io.lazyrep.engine.h2.dialect.ObjectName;
import io.lazyrep.engine.h2.dialect.Plan;
import io.lazyrep.engine.h2.dialect.TableSetAnalyzer;
import io.lazyrep.engine.h2.storage.DatabaseState;
import io.lazyrep.engine.h2.storage.FunctionContext;
import io.lazyrep.engine.h2.storage.LocalRowLocks;
import io.lazyrep.engine.h2.storage.LocalTableLocks;
import io.lazyrep.engine.h2.storage.SchemaDefinition;
import io.lazyrep.engine.h2.storage.TableLock;
import io.lazyrep.engine.h2.storage.Workspace;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.Token;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.h2.api.ErrorCode;
import org.h2.engine.SessionLocal;
import org.h2.message.DbException;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The SQL state of one transaction: its workspace, settings, savepoints and sequence values. One
 * thread uses it at a time, and any thread may call {@link #requestCancel}.
 */
final class TransactionState implements FunctionContext {
  /** The longest statement that the event loop parses itself. */
  static final int MAX_INLINE_TEXT_LENGTH = 4096;

  static final SqlError STATEMENT_TIMEOUT =
      SqlError.of(SqlError.QUERY_CANCELED, "canceling statement due to statement timeout");

  /** After this time on the event loop, a run repeats its current statement on a worker. */
  private static final long INLINE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Longer than {@link #INLINE_TIMEOUT_NANOS}, because only a finished plan is cached. */
  private static final long INLINE_PLANNING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** No client can cancel an analysis. A statement without one is routed conservatively. */
  private static final String ANALYSIS_TIMEOUT = "1s";

  private static final long SLEEP_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_INLINE_CHANGES = 2048;
  private static final int MAX_NOTIFICATION_BYTES = 8000;
  private static final String LAST_VALUE_KEY = "lastval";

  /**
   * Repeats the operation on a worker: because it must not block the event loop, or after the wait
   * for a table lock.
   */
  static final class WorkerRequiredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    WorkerRequiredException() {
      super(null, null, false, false);
    }
  }

  private record Savepoint(
      String name,
      Workspace.Mark mark,
      SessionSettings settings,
      long bindCount,
      int tableLockCount) {}

  private final ExecutionServices services;
  private final LocalRowLocks.Holder rowLocks;
  private final LocalTableLocks.Holder tableLocks;

  /** Null in a transaction of the engine itself, which draws no values. */
  private final @Nullable SequenceDrawer sequences;

  private final List<Savepoint> savepoints = new ArrayList<>();
  private final Instant startTime = Instant.now();
  private SessionSettings settings;
  private @Nullable Map<String, String> changedVariables;

  /** Until a statement reads, each one starts a new workspace, so that SET takes no snapshot. */
  private @Nullable Workspace workspace;

  private final Map<String, Portal> portals = new HashMap<>();
  private long bindCount;

  /** The keys of the variables that the current statement has read with currval and lastval. */
  private final Set<String> readSequenceKeys = new HashSet<>(0);

  private boolean isWriting;
  private boolean hasSnapshot;
  private @Nullable NameScope scope;
  private boolean isInline;
  private long inlineDeadlineNanos;

  /** The deadline of the planning or execution in progress, or 0. */
  private long deadlineNanos;

  private @Nullable SqlError interruption;
  private @Nullable SessionLocal runningSession;

  TransactionState(
      ExecutionServices services,
      SessionState state,
      boolean isReadOnly,
      @Nullable SequenceDrawer sequences,
      Runnable lockListener) {
    this.sequences = sequences;
    this.services = services;
    rowLocks = services.rowLocks().createHolder();
    tableLocks = services.tableLocks().createHolder(lockListener);
    settings = SessionSettings.of(state, isReadOnly);
  }

  /** With {@code isInline}, it returns nothing if the analysis must be repeated on a worker. */
  static Optional<Analysis> analyzeStatement(
      ExecutionServices services,
      DatabaseState snapshot,
      SessionState state,
      Statement statement,
      boolean isInline) {
    TransactionState transaction = new TransactionState(services, state, false, null, () -> {});
    transaction.workspace = new Workspace(snapshot, transaction, transaction.rowLocks);
    transaction.hasSnapshot = true;
    transaction.setInline(isInline);
    try {
      transaction.changeSetting("statement_timeout", ANALYSIS_TIMEOUT, true);
      Plan plan =
          services.heapGuard().runGuarded(transaction, () -> transaction.findPlan(statement));
      return Optional.of(
          TableSetAnalyzer.analyzeStatement(
              transaction.getScope(), DialectCursor.tokenizeBytes(statement.text()), plan));
    } catch (WorkerRequiredException exception) {
      return Optional.empty();
    } catch (SqlErrorException | DbException | StackOverflowError exception) {
      return Optional.of(Analysis.UNKNOWN);
    } finally {
      transaction.leaveThread();
    }
  }

  static List<String> resolveTables(
      ExecutionServices services,
      DatabaseState snapshot,
      SessionState state,
      List<TableReference> references) {
    NameScope scope =
        services
            .planners()
            .get()
            .enterScope(snapshot.getCatalog(), SessionSettings.of(state, false));
    return references.stream()
        .flatMap(reference -> scope.resolveTable(reference).stream())
        .toList();
  }

  void setInline(boolean newIsInline) {
    isInline = newIsInline;
    inlineDeadlineNanos = System.nanoTime() + INLINE_TIMEOUT_NANOS;
  }

  /** Must follow any use of plans, before the thread does other work. */
  void leaveThread() {
    Workspace.detachThread();
  }

  Plan findPlan(Statement statement) {
    refreshWorkspace();
    getWorkspace().attachThread();
    Planner planner = services.planners().get();
    scope = planner.enterScope(getWorkspace().getCatalog(), settings);
    Plan plan = planner.findPlan(statement);
    if (plan == null) {
      if (statement.text().length() > MAX_INLINE_TEXT_LENGTH) {
        requireWorker();
      }
      plan = createPlan(planner, statement);
    }
    hasSnapshot |= !(plan instanceof UtilityStatements.UtilityPlan);
    return plan;
  }

  private void refreshWorkspace() {
    if (!hasSnapshot) {
      workspace = new Workspace(services.snapshots().get(), this, rowLocks);
    }
  }

  private Plan createPlan(Planner planner, Statement statement) {
    deadlineNanos =
        isInline ? System.nanoTime() + INLINE_PLANNING_TIMEOUT_NANOS : computeStatementDeadline();
    try {
      return planner.createPlan(statement);
    } catch (RuntimeException failure) {
      // H2 can report an interruption of its parser as another error.
      checkInterruption();
      throw failure;
    } finally {
      deadlineNanos = 0;
    }
  }

  /** Returns 0 if {@code statement_timeout} is disabled. */
  private long computeStatementDeadline() {
    long timeoutMillis = getTimeoutMillis("statement_timeout");
    return timeoutMillis == 0
        ? 0
        : System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }

  /** Returns 0 if the setting {@code name} is disabled. */
  long getTimeoutMillis(String name) {
    String timeout = settings.findRawValue(name);
    return timeout == null ? 0 : Parameters.parseMillis(timeout);
  }

  /** Runs the plan that {@link #findPlan} has just returned. A failure leaves no effect. */
  Plan.Result executePlan(Statement statement, Plan plan, List<Value> parameters) {
    readSequenceKeys.clear();
    isWriting = plan instanceof DmlPlan;
    String writeCommand = plan.getWriteCommand();
    if (writeCommand != null) {
      checkWritable(writeCommand);
      if (writeCommand.equals("INSERT") || writeCommand.equals("COPY FROM")) {
        services.heapGuard().checkRowsCanBeAdded();
      }
    }
    long startNanos = System.nanoTime();
    if (startNanos - inlineDeadlineNanos > 0) {
      requireWorker();
    }
    deadlineNanos = isInline ? inlineDeadlineNanos : computeStatementDeadline();
    Workspace.Mark mark = getWorkspace().createMark();
    SessionSettings oldSettings = settings;
    Map<String, String> oldVariables = changedVariables;
    try {
      setRunningSession(getScope().session());
      Plan.Result result = plan.execute(getWorkspace(), parameters);
      if (plan instanceof DmlPlan dml) {
        getWorkspace().addWriteTarget(dml.getTable());
      } else if (writeCommand != null) {
        lockChangedTables(mark);
      }
      hasSnapshot |= getWorkspace().hasEffects();
      return result;
    } catch (RuntimeException | VirtualMachineError failure) {
      getWorkspace().rollbackTo(mark);
      settings = oldSettings;
      changedVariables = oldVariables;
      if (failure instanceof DbException exception
          && exception.getErrorCode() == ErrorCode.STATEMENT_WAS_CANCELED) {
        throw createInterruption();
      }
      throw failure;
    } finally {
      setRunningSession(null);
      deadlineNanos = 0;
      if (!isInline
          && plan.retainsResults()
          && System.nanoTime() - startNanos > INLINE_TIMEOUT_NANOS) {
        services.planners().get().releaseResults(statement);
      }
    }
  }

  /** DDL finds its tables by running. If it takes the snapshot, that must follow its locks. */
  private void lockChangedTables(Workspace.Mark mark) {
    int lockCount = tableLocks.listLocks().size();
    lockTables(getWorkspace().listSchemaLocks(mark), true);
    if (!hasSnapshot
        && tableLocks.listLocks().size() > lockCount
        && services.snapshots().get().getPosition().version() > getSnapshotVersion()) {
      throw new WorkerRequiredException();
    }
  }

  /** {@code waits} is false for {@code NOWAIT}. */
  void lockTables(List<TableLock> locks, boolean waits) {
    checkCancel();
    if (!tableLocks.tryAcquire(locks)) {
      throw waits
          ? new WorkerRequiredException()
          : new SqlErrorException(
              "55P03", "could not obtain lock on relation \"" + locks.get(0).name() + "\"");
    }
  }

  LocalTableLocks.Holder getTableLocks() {
    return tableLocks;
  }

  String runDdl(NameScope ddlScope, List<Token> tokens) {
    requireWorker();
    Consumer<NameScope> scopeListener =
        newScope -> {
          scope = newScope;
          setRunningSession(newScope.session());
        };
    try {
      return new DdlRunner(ddlScope, getWorkspace(), scopeListener).runStatement(tokens);
    } finally {
      // H2 marks a view as invalid, and continues, if its compilation is interrupted.
      checkInterruption();
    }
  }

  void requestCancel() {
    interrupt(SqlError.of(SqlError.QUERY_CANCELED, "canceling statement due to user request"));
  }

  /** Makes the current run fail with {@code error}. */
  synchronized void interrupt(SqlError error) {
    interruption = error;
    if (runningSession != null) {
      runningSession.cancel();
    }
  }

  /** Makes H2 sleep this long after each 50 ms of the running statement. 0 ends that. */
  synchronized void setThrottleMillis(int sleepMillis) {
    if (runningSession != null) {
      runningSession.setThrottle(sleepMillis);
    }
  }

  synchronized void clearCancel() {
    interruption = null;
  }

  synchronized void checkCancel() {
    if (interruption != null) {
      throw new SqlErrorException(interruption);
    }
  }

  @Override
  public void checkInterruption() {
    checkCancel();
    if (Thread.currentThread().isInterrupted()
        || (deadlineNanos != 0 && System.nanoTime() - deadlineNanos > 0)) {
      throw createInterruption();
    }
  }

  private synchronized void setRunningSession(@Nullable SessionLocal session) {
    if (runningSession != null) {
      H2Internals.setDeadline(runningSession, 0);
      runningSession.setThrottle(0);
    }
    runningSession = session;
    if (session != null) {
      checkCancel();
      H2Internals.setDeadline(session, deadlineNanos);
    }
  }

  private RuntimeException createInterruption() {
    checkCancel();
    return isInline ? new WorkerRequiredException() : new SqlErrorException(STATEMENT_TIMEOUT);
  }

  void requireWorker() {
    if (isInline) {
      throw new WorkerRequiredException();
    }
  }

  Workspace getWorkspace() {
    return Objects.requireNonNull(workspace);
  }

  private NameScope getScope() {
    return Objects.requireNonNull(scope);
  }

  ZoneId getZone() {
    return Parameters.parseZone(settings.getValue("timezone"));
  }

  SessionSettings getSettings() {
    return settings;
  }

  @Nullable Map<String, String> getChangedVariables() {
    return changedVariables;
  }

  long getSnapshotVersion() {
    return workspace == null ? 0 : workspace.getSnapshotVersion();
  }

  /** Whether a rollback would differ from a commit, also for those who wait for its locks. */
  boolean hasEffects() {
    return hasChanges() || !tableLocks.listLocks().isEmpty();
  }

  private boolean hasChanges() {
    return workspace != null && workspace.hasEffects();
  }

  /** Returns null if the transaction has only read, or shared table locks. */
  @Nullable Writeset buildWriteset() {
    List<TableLock> locks = tableLocks.listLocks();
    if (!hasChanges() && locks.stream().noneMatch(TableLock::isExclusive)) {
      return null;
    }
    refreshWorkspace();
    if (getWorkspace().getChangeCount() > MAX_INLINE_CHANGES) {
      requireWorker();
    }
    return getWorkspace().buildWriteset(locks);
  }

  /** Any thread may call it. */
  void releaseRowLocks() {
    rowLocks.close();
  }

  /** Throws 42P03 for a duplicate. The portal lasts until its savepoint is rolled back. */
  void addPortal(String name, Portal portal) {
    if (!name.isEmpty() && portals.containsKey(name)) {
      throw new SqlErrorException("42P03", "cursor \"" + name + "\" already exists");
    }
    portal.bindIndex = bindCount++;
    portals.put(name, portal);
  }

  @Nullable Portal findPortal(String name) {
    return portals.get(name);
  }

  void closePortal(String name) {
    portals.remove(name);
  }

  boolean hasSavepoints() {
    return !savepoints.isEmpty();
  }

  void createSavepoint(String name) {
    savepoints.add(
        new Savepoint(
            name, getWorkspace().createMark(), settings, bindCount, tableLocks.listLocks().size()));
    hasSnapshot = true;
  }

  void releaseSavepoint(String name) {
    savepoints.subList(findSavepoint(name), savepoints.size()).clear();
  }

  void rollbackToSavepoint(String name) {
    int index = findSavepoint(name);
    savepoints.subList(index + 1, savepoints.size()).clear();
    getWorkspace().rollbackTo(savepoints.get(index).mark());
    tableLocks.releaseLocks(savepoints.get(index).tableLockCount());
    settings = savepoints.get(index).settings();
    portals.values().removeIf(portal -> portal.bindIndex >= savepoints.get(index).bindCount());
  }

  private int findSavepoint(String name) {
    for (int i = savepoints.size() - 1; i >= 0; i--) {
      if (savepoints.get(i).name().equals(name)) {
        return i;
      }
    }
    throw new SqlErrorException("3B001", "savepoint \"" + name + "\" does not exist");
  }

  void resetSettings() {
    settings = settings.resetAll();
  }

  void checkWritable(String command) {
    if (settings.isReadOnly()) {
      throw new SqlErrorException(
          "25006", "cannot execute " + command + " in a read-only transaction");
    }
  }

  @Override
  public OffsetDateTime getTransactionTime() {
    return OffsetDateTime.ofInstant(startTime.truncatedTo(ChronoUnit.MICROS), ZoneOffset.UTC);
  }

  @Override
  public @Nullable String findSetting(String name) {
    String key = name.toLowerCase(Locale.ROOT);
    String value = settings.findValue(key);
    return value != null ? value : getVariables().get(SessionState.CUSTOM_SETTING_PREFIX + key);
  }

  @Override
  public String changeSetting(String name, @Nullable String value, boolean isLocal) {
    String key = name.toLowerCase(Locale.ROOT);
    SessionSettings newSettings = settings.withValue(key, value, isLocal);
    if (hasSnapshot && settings.isReadOnly() && !newSettings.isReadOnly()) {
      throw new SqlErrorException(
          "25001", "transaction read-write mode must be set before any query");
    }
    settings = newSettings;
    if (Parameters.findDefinition(key) == null) {
      // A custom parameter stays defined after a rollback or a RESET.
      changedVariables = new HashMap<>(getVariables());
      changedVariables.put(SessionState.CUSTOM_SETTING_PREFIX + key, "");
    }
    return Objects.requireNonNullElse(settings.findValue(key), "");
  }

  @Override
  public long drawSequenceValue(String sequenceName) {
    checkWritable("nextval()");
    SchemaDefinition.Sequence sequence = getScope().getSequence(ObjectName.parse(sequenceName));
    // H2 evaluates a column default after the row's other expressions, and PostgreSQL in order.
    if (isWriting
        && (readSequenceKeys.contains(sequence.counter())
            || readSequenceKeys.contains(LAST_VALUE_KEY))) {
      throw Refusals.create(
          "currval() or lastval() before a draw from the same sequence in one write",
          "Call nextval() in a statement of its own.");
    }
    SequenceDrawer drawer = Objects.requireNonNull(sequences);
    String lastValue = getVariables().get(sequence.counter());
    Long sessionValue = lastValue == null ? null : Long.valueOf(lastValue);
    long value =
        isInline
            ? drawer.tryDrawValue(sequence, sessionValue).orElseThrow(WorkerRequiredException::new)
            : drawer.drawValue(sequence, sessionValue, this::checkInterruption);
    changedVariables = new HashMap<>(getVariables());
    changedVariables.put(sequence.counter(), Long.toString(value));
    changedVariables.put(LAST_VALUE_KEY, Long.toString(value));
    return value;
  }

  @Override
  public long getLastSequenceValue(@Nullable String sequenceName) {
    String key =
        sequenceName == null
            ? LAST_VALUE_KEY
            : getScope().getSequence(ObjectName.parse(sequenceName)).counter();
    readSequenceKeys.add(key);
    String value = getVariables().get(key);
    if (value == null) {
      throw new SqlErrorException(
          "55000",
          (sequenceName == null ? "lastval" : "currval of sequence \"" + sequenceName + "\"")
              + " is not yet defined in this session");
    }
    return Long.parseLong(value);
  }

  private Map<String, String> getVariables() {
    return changedVariables != null ? changedVariables : settings.state().variables();
  }

  @Override
  public @Nullable String findRelationName(String name) {
    return getScope().findRelationName(ObjectName.parse(name));
  }

  @Override
  public void sleep(Duration duration) {
    requireWorker();
    long start = System.nanoTime();
    for (long left = duration.toNanos();
        left > 0;
        left = duration.toNanos() - (System.nanoTime() - start)) {
      LockSupport.parkNanos(Math.min(left, SLEEP_STEP_NANOS));
      checkInterruption();
    }
  }

  @Override
  public void addNotification(String channel, String payload) {
    String payloadBytes = WireFormat.encodeUtf8(payload);
    if (channel.isEmpty() || payloadBytes.length() >= MAX_NOTIFICATION_BYTES) {
      throw new SqlErrorException(
          "22023", channel.isEmpty() ? "channel name cannot be empty" : "payload string too long");
    }
    hasSnapshot = true;
    getWorkspace().addNotification(new Notification(WireFormat.encodeUtf8(channel), payloadBytes));
  }
}
