package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.freshness.ShapeProfile;
import io.lazyrep.dispatcher.freshness.SpeculationBudget;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.RowLocking;
import io.lazyrep.sql.StatementKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a later statement at READ COMMITTED during its barrier, because its transaction may hold
 * locks. The reply passes only if its snapshot has the version that the barrier requires. Otherwise
 * a query runs again in the same attempt. An error or an insertion cannot, and aborts the attempt.
 */
final class StatementSpeculation implements Attempt.Listener, Cancellable {
  private static final long UNKNOWN_VERSION = Long.MAX_VALUE;

  private record HeldResult(byte[] messages, Completion completion) {}

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Transaction transaction;
  private final Attempt attempt;
  private final Batch batch;
  private final SpeculationBudget budget;
  private final Attempt.Listener listener;
  private final long analyzedSchemaVersion;
  private Cancellable barrier = () -> {};
  private long requiredVersion = UNKNOWN_VERSION;
  private boolean hasDroppedOutput;
  private @Nullable HeldResult heldResult;

  private StatementSpeculation(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Batch batch,
      SpeculationBudget budget,
      Attempt.Listener listener) {
    this.cluster = cluster;
    this.session = session;
    this.transaction = transaction;
    this.batch = batch;
    this.budget = budget;
    this.listener = listener;
    attempt = Objects.requireNonNull(transaction.attempt);
    analyzedSchemaVersion = cluster.versions().getSchemaVersion();
  }

  /**
   * Returns null unless {@code batch}, which leaves its transaction open, is safe and worth
   * speculation. {@code listener} gets the replies that are fresh.
   */
  static @Nullable StatementSpeculation tryCreate(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Batch batch,
      Attempt.Listener listener) {
    ParsedStatement statement = batch.findOnlyExecution();
    Attempt open = transaction.attempt;
    if (statement == null
        || open == null
        || !open.isReadCommitted()
        || open.hasEnded()
        || transaction.hasUnknownTables
        || transaction.lockHolderVersion > open.getStartVersion()) {
      return null;
    }
    Freshness freshness = new Freshness(cluster, session, true);
    ShapeProfile profile = freshness.findProfile(statement);
    Analysis analysis = freshness.findAnalysis(statement);
    return profile != null
            && analysis != null
            && analysis.tables() != null
            && isSafe(statement, analysis, batch)
            && transaction.home.plan(cluster, session, transaction, batch, false, true)
                == HomeRouting.Requirement.NONE
            && !transaction.home.isAwayFromHome(cluster, session, open)
            && profile.getSpeculationBudget(false).tryAcquire()
        ? new StatementSpeculation(
            cluster, session, transaction, batch, profile.getSpeculationBudget(false), listener)
        : null;
  }

  /**
   * A second run of a query must leave nothing that a concurrent commit could not explain. An
   * insertion that checks no constraint depends only on the schema.
   */
  private static boolean isSafe(ParsedStatement statement, Analysis analysis, Batch batch) {
    if (statement.kind() != StatementKind.QUERY) {
      Analysis.ConstraintChecks checks = analysis.checks();
      return checks != null && checks.isInsertion() && checks.keys().isEmpty();
    }
    return ReadCommitted.completesPortals(batch)
        && (analysis.isPlainRead()
            || (statement.rowLocking() == RowLocking.ALL_ROWS && analysis.isDiscardable()));
  }

  void start() {
    barrier = cluster.barriers().await(session.getGuard().wrapCallback(this::onBarrier));
    long version = new Freshness(cluster, session, true).computeRequiredVersion(batch);
    attempt.run(
        null,
        version > attempt.getStartVersion() ? version : 0,
        batch.getOperations(),
        false,
        this);
  }

  boolean awaitsBarrier() {
    return requiredVersion == UNKNOWN_VERSION;
  }

  /** The caller must abort the attempt. */
  @Override
  public void cancel() {
    barrier.cancel();
  }

  private void onBarrier() {
    Freshness freshness = new Freshness(cluster, session, true);
    transaction.freshness = freshness;
    requiredVersion =
        InjectedFault.SKIP_VALIDATION.isEnabled() ? 0 : freshness.computeRequiredVersion(batch);
    if (heldResult != null) {
      validate(heldResult);
    }
  }

  @Override
  public void onOutput(Attempt source, byte[] messages) {
    if (!hasDroppedOutput && requiredVersion <= attempt.getStartVersion()) {
      listener.onOutput(source, messages);
    } else {
      hasDroppedOutput = true;
      source.acknowledge(messages.length);
    }
  }

  /** Only a schema change since the analysis can add a lock function, or an irreversible call. */
  @Override
  public void onLockCall(Attempt source, LockCall call) {
    if (call instanceof LockCall.Claim claim && !claim.isIrreversible()) {
      source.answerLockCall(true);
    } else {
      abortAttempt(ClusterErrors.SCHEMA_CHANGED);
    }
  }

  @Override
  public void onDone(Attempt source, byte[] messages, Completion completion) {
    HeldResult result = new HeldResult(messages, completion);
    if (source.hasEnded()
        || (completion.outcome() instanceof Outcome.Failed failure && isInterruption(failure))) {
      cancel();
      listener.onDone(source, messages, completion);
    } else if (awaitsBarrier()) {
      heldResult = result;
    } else {
      validate(result);
    }
  }

  private void validate(HeldResult result) {
    heldResult = null;
    boolean isValid =
        !hasDroppedOutput
            && Math.max(attempt.getStartVersion(), result.completion().snapshotVersion())
                >= requiredVersion;
    cluster.metrics().recordSpeculation(isValid);
    if (isValid) {
      budget.recordSuccess();
      listener.onDone(attempt, result.messages(), result.completion());
      return;
    }
    budget.recordFailure();
    if (attempt.getReplica().getSchemaVersion() > analyzedSchemaVersion) {
      abortAttempt(ClusterErrors.SCHEMA_CHANGED);
    } else if (result.completion().outcome() instanceof Outcome.Open
        && !batch.isUpdate()
        && !attempt.hasEnded()) {
      attempt.run(null, requiredVersion, batch.getOperations(), false, listener);
    } else {
      abortAttempt(ClusterErrors.REPLAY_DIFFERS);
    }
  }

  private void abortAttempt(SqlError error) {
    cancel();
    attempt.abort();
    listener.onDone(attempt, new byte[0], Completion.of(new Outcome.Aborted(error), 0));
  }

  /** Whether {@code failure} ended a wait, and so tells nothing about rows. */
  private static boolean isInterruption(Outcome.Failed failure) {
    return switch (failure.sqlState()) {
      case SqlError.QUERY_CANCELED, "40P01", "55P03" -> true;
      default -> false;
    };
  }
}
