package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.analysis.RoutineFacts;
import io.lazyrep.engine.postgres.analysis.SessionEffects;
import io.lazyrep.engine.postgres.analysis.SettingChange;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.pool.BackendCode;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.session.SessionVariables;
import io.lazyrep.sql.StatementKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tracks what the statements of one transaction can have done to its tables and its session. */
final class TransactionEffects {
  /** A session variable, which {@code DISCARD} removes because it cannot reach every backend. */
  private static final String PLAN_GENERATION_KEY = "plan_generation";

  private final TransactionServices services;
  private final TransactionStart start;
  private final PooledBackend backend;
  private final SessionVariables variables;
  private final NestedStatementTrace trace;
  private final DrawPlanner drawPlanner;
  private final ReachableCode reachableCode;
  private final LockTimeoutUse lockTimeoutUse;

  /** Null outside a transaction block, where statements have no replicated effect. */
  private @Nullable RowCaptureMode captureMode;

  private @Nullable TransactionCapture capture;
  private @Nullable SettingTracker settingTracker;
  private boolean isParsingAltered;
  private boolean sharesPlans;
  private boolean inspectsWal = true;
  private boolean hasUnreportedLocks;

  /** Whether its table locks may no longer show every table that it has queried. */
  private boolean mayHaveReleasedLocks;

  TransactionEffects(
      TransactionServices services,
      TransactionStart start,
      PooledBackend backend,
      SessionVariables variables) {
    this.services = services;
    this.start = start;
    this.backend = backend;
    this.variables = variables;
    DynamicAddressCheck addressCheck =
        new DynamicAddressCheck(() -> services.getSchemaFacts().code(), backend.code);
    DynamicLockCheck lockCheck =
        new DynamicLockCheck(() -> services.getSchemaFacts().code(), variables, start.isReadOnly());
    trace =
        new NestedStatementTrace(
            backend, addressCheck, lockCheck, () -> services.getSchemaFacts().code());
    drawPlanner = new DrawPlanner(services, backend.connection);
    reachableCode = new ReachableCode(backend.connection, addressCheck, start.isPinned());
    lockTimeoutUse = new LockTimeoutUse(start.state());
    isParsingAltered = start.isPinned();
    if (!start.isPinned()) {
      backend.code.privateEffects = SessionEffects.NONE;
      backend.code.privateCodeExecutesData = false;
    }
  }

  void beginBlock() {
    captureMode = new RowCaptureMode(backend.connection, start.isReadCommitted());
  }

  /**
   * Precedes a statement that is not a plain read. {@code executedText} is what it runs, with
   * {@code clause}.
   */
  void addStatement(
      StatementProfile profile,
      String executedText,
      StatementFacts facts,
      @Nullable ReturningClause clause) {
    TransactionCapture statementCapture = getOrCreateCapture();
    reachableCode.endAlignment(profile);
    // At READ COMMITTED, a row that fails its recheck stays locked and is not returned.
    boolean mayLockUnreportedRows =
        facts.mayLockRows()
            && (clause == null
                || !clause.isLock()
                || (start.isReadCommitted()
                    && clause.effect() == ReturningClause.Effect.FOR_KEY_SHARE));
    if (facts.isOpaque() && mayReleaseLocks(profile)) {
      onSubtransactionRollback();
    }
    statementCapture.onStatement(
        executedText, !facts.isOpaque(), mayHaveReleasedLocks ? 0 : services.getAppliedVersion());
    // SET and LOCK lock no row, and a query before them would take the snapshot.
    if (mayLockUnreportedRows
        && captureMode != null
        && profile.kind() != StatementKind.SET
        && profile.kind() != StatementKind.LOCK) {
      trackRowLocks();
    }
    // VACUUM must be the first statement of its segment, and undoes the SET of any routine.
    if (facts.isOpaque() && profile.kind() != StatementKind.MAINTENANCE) {
      trackSessionEffects(profile, services.getSchemaFacts().routines());
    }
  }

  /** For a statement that is not a plain read. */
  TransactionCapture getOrCreateCapture() {
    if (capture == null) {
      capture = services.getDatabase().createCapture(backend.connection);
      capture.getCallEffects().setProcessId(start.session().getProcessId());
    }
    return capture;
  }

  /** The writeset then has keys only for the row locks that statements have returned. */
  void disableWalInspection() {
    inspectsWal = false;
  }

  /** Must precede each request that can lock a row without writing or returning it. */
  void trackRowLocks() {
    hasUnreportedLocks = true;
    if (inspectsWal) {
      Objects.requireNonNull(capture).trackRowLocks(backend.connection);
    }
  }

  boolean hasUnreportedLocks() {
    return hasUnreportedLocks;
  }

  /** Whether the events table can have rows of the transaction. */
  boolean mayHaveEvents() {
    return captureMode == null || captureMode.usesTriggers();
  }

  /** The catalog lacks the temporary routines of a pinned session. */
  private boolean mayReleaseLocks(StatementProfile profile) {
    return profile.canRunCode()
        && (profile.effects().mayReleaseLocks()
            || services.getSchemaFacts().routines().effects().mayReleaseLocks()
            || start.isPinned());
  }

  /**
   * A rollback releases the locks of a query whose result the client or a routine keeps. All tables
   * that the transaction locks, earlier or later, must then be unchanged since its snapshot.
   */
  void onSubtransactionRollback() {
    mayHaveReleasedLocks = true;
    if (capture != null) {
      capture.clearStatementVersions();
    }
  }

  private void trackSessionEffects(StatementProfile profile, RoutineFacts routines) {
    if (profile.kind() == StatementKind.DDL || profile.kind() == StatementKind.PROCEDURAL) {
      backend.code.addDefinitions(profile.effects());
    }
    getSettingTracker().beforeStatement(profile, routines);
    if (profile.canRunCode()
        && (profile.effects().hasDynamicSql()
            || routines.effects().hasDynamicSql()
            // The probe at the commit would refuse it only after that role has read rows.
            || getSettingTracker().mayResetToWrongRole(profile.effects())
            || getSettingTracker().mayResetToWrongRole(routines.effects())
            || start.isPinned())) {
      trace.require(routines);
    }
    isParsingAltered |=
        profile.affectsParsing() || (profile.canRunCode() && routines.effects().affectsParsing());
    if (isParsingAltered && sharesPlans) {
      // A deferred trigger would add its plans under the new settings.
      sharesPlans = false;
      backend.code.disownPlans();
    }
    if (profile.kind() == StatementKind.DISCARD) {
      variables.update(-1, map -> map.remove(PLAN_GENERATION_KEY));
    }
  }

  /**
   * Must precede the Parse of a statement, and keeps its routines from the plans of other sessions.
   */
  void beforeParse(StatementProfile profile, StatementFacts facts, String parsingKey) {
    RoutineFacts routines = services.getSchemaFacts().routines();
    if (!facts.isOpaque() || !profile.canRunCode() || routines.isEmpty()) {
      return;
    }
    if (routines.sharing() == RoutineFacts.Sharing.NOTHING) {
      backend.code.reserveFor(start.session());
    }
    if (profile.kind() == StatementKind.MAINTENANCE) {
      // It must be the first statement of its segment.
      backend.code.disownPlans();
    } else {
      sharesPlans = canSharePlan(facts) && !isParsingAltered && !profile.affectsParsing();
      backend.code.claimPlans(sharesPlans ? parsingKey : getSessionPlans(), backend.connection);
    }
  }

  private BackendCode.SessionPlans getSessionPlans() {
    String stored = variables.getAll().get(PLAN_GENERATION_KEY);
    String generation =
        stored != null ? stored : Long.toString(services.getScheduler().getNanoTime());
    if (stored == null) {
      variables.update(-1, map -> map.put(PLAN_GENERATION_KEY, generation));
    }
    return new BackendCode.SessionPlans(start.session(), generation);
  }

  /** Whether the plan of a statement suits every session that has the same parsing key. */
  boolean canSharePlan(StatementFacts facts) {
    return !facts.isOpaque()
        || services.getSchemaFacts().routines().sharing() == RoutineFacts.Sharing.PLANS;
  }

  /** Whether a rule can add a query with a result to the statement. */
  boolean mayFireRule(StatementProfile profile, StatementFacts facts) {
    return facts.isOpaque()
        && (profile.kind() == StatementKind.DML
            || profile.kind() == StatementKind.QUERY
            || profile.kind() == StatementKind.EXECUTE)
        && (profile.effects().hasRule()
            || backend.code.privateEffects.hasRule()
            || services.getSchemaFacts().routines().effects().hasRule());
  }

  /** Takes the server's report that the parameter {@code name} is assigned. */
  void onAssignment(String name) {
    getSettingTracker().onAssignment(name);
    trace.onAssignment(name);
    lockTimeoutUse.onAssignment(name);
    if (SettingChange.affectsParsing(name) && !isParsingAltered) {
      // No text has predicted it, so the plans since then belong to no parsing key.
      isParsingAltered = true;
      backend.code.disownPlans();
      backend.connection.clearStatementCache();
    }
  }

  /**
   * Returns false if the session would lose {@code change}, which a routine is about to execute.
   */
  boolean acceptNestedChange(SettingChange change) {
    onAssignment(change.name());
    return getSettingTracker().acceptNestedChange(change);
  }

  /** Whether the session's own state can make a statement differ from its cached form. */
  boolean isParsingAltered() {
    return isParsingAltered;
  }

  /** Must follow the end of the transaction. */
  void close() {
    if (capture != null) {
      capture.close();
    }
  }

  DrawPlanner getDrawPlanner() {
    return drawPlanner;
  }

  BackendCode getBackendCode() {
    return backend.code;
  }

  ReachableCode getReachableCode() {
    return reachableCode;
  }

  LockTimeoutUse getLockTimeoutUse() {
    return lockTimeoutUse;
  }

  NestedStatementTrace getTrace() {
    return trace;
  }

  @Nullable RowCaptureMode getCaptureMode() {
    return captureMode;
  }

  /** Whether the current run can have written rows that its capture lacks. */
  boolean mayRunMissRows() {
    return captureMode != null && hasSchemaChangedInRun() && captureMode.mayRunMissRows();
  }

  private boolean hasSchemaChangedInRun() {
    return services.isSchemaChanging() || backend.schemaEpoch != services.getSchemaEpoch();
  }

  /** Must follow each run. Returns false if the transaction's writeset could lack rows. */
  boolean checkCaptureAfterRun() {
    if (captureMode == null) {
      return true;
    }
    captureMode.afterRun(hasSchemaChangedInRun());
    return capture == null || !captureMode.mayHaveMissedRows();
  }

  /**
   * Whether the backend knows effects that its replies have not shown. In a failed transaction, the
   * extraction fails too.
   */
  boolean needsExtraction() {
    return capture != null
        && (captureMode == null
            || captureMode.usesTriggers()
            || capture.needsExtraction()
            || backend.connection.getTransactionStatus() == 'E');
  }

  /** Null while the transaction has only run plain reads. */
  @Nullable TransactionCapture getCapture() {
    return capture;
  }

  /** Whether a statement can have changed the session. */
  boolean hasSessionEffects() {
    return settingTracker != null;
  }

  SettingTracker getSettingTracker() {
    if (settingTracker == null) {
      settingTracker =
          new SettingTracker(
              start.state(), variables, backend, () -> services.getRoleDefaults().roles());
    }
    return settingTracker;
  }
}
