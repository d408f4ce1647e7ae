package io.lazyrep.dispatcher.maintenance;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.client.ObjectIds;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.IndexChangeRequest;
import io.lazyrep.core.execution.IndexChangeRequest.Phase;
import io.lazyrep.core.execution.IndexChangeStatus;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.execution.BatchExecution;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.LocalState;
import io.lazyrep.dispatcher.model.ResultListener;
import io.lazyrep.dispatcher.model.WaitLimit;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.LockLimits;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.ConcurrentStatement;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs an index command with {@code CONCURRENTLY}. The replicas do its long part outside the log,
 * and one short transaction then commits it. Until then it has no replicated effect, so replicas
 * simply discard it if this dispatcher is lost. See journal/concurrent-indexes.md.
 */
public final class IndexChangeCoordinator implements Cancellable, ResultListener {
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** The cluster is busy if a snapshot of this age would have its replica reserved. */
  private static final long TYPICAL_BUILD_NANOS = 20_000_000_000L;

  /** The writesets that were extracted before the phase ENFORCE are certified within this time. */
  private static final Duration SETTLE_DELAY = Duration.ofMillis(20);

  /** The cleanup waits for open transactions, which the client need not do. */
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(1);

  /** The errors of a commit whose pending index was dropped before or after its snapshot. */
  private static final Set<String> INDEX_LOST_STATES = Set.of("55000", "42P01", "XX000");

  private static final Set<String> RETRYABLE_STATES =
      Set.of(SqlError.SERIALIZATION_FAILURE, SqlError.CANNOT_CONNECT_NOW);

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Statement statement;
  private final boolean isReindex;
  private final boolean createsIndex;
  private final Consumer<IndexChangeStatus> callback;
  private final LocalState localState;
  private String changeId = "";
  private long indexId;
  private int attemptCount;
  private boolean isEnding;
  private boolean isCancelled;
  private @Nullable BatchExecution commit;
  private Cancellable step = () -> {};
  private Cancellable stepTimer = () -> {};
  private Cancellable statementTimer = () -> {};

  /**
   * {@code callback} gets Reached, Inapplicable, Skipped or Failed, never inside {@link #start}.
   * The session must be outside a transaction.
   */
  public IndexChangeCoordinator(
      ClusterAccess cluster,
      SessionContext session,
      Statement statement,
      ConcurrentStatement.Kind kind,
      Consumer<IndexChangeStatus> callback) {
    this.cluster = cluster;
    this.session = session;
    this.statement = statement;
    this.callback = callback;
    isReindex = kind == ConcurrentStatement.Kind.REINDEX;
    createsIndex = kind == ConcurrentStatement.Kind.CREATE_INDEX;
    localState = session.getLocalState();
  }

  public void start() {
    WaitLimit limit = LockLimits.findStatementLimit(session, cluster.getNanoTime());
    if (limit != null) {
      Duration timeout = Duration.ofNanos(limit.deadlineNanos() - cluster.getNanoTime());
      statementTimer = scheduleGuarded(timeout, () -> interrupt(limit.error()));
    }
    startAttempt();
  }

  /** Handles a CancelRequest or a timeout. A commit that has begun completes. */
  public void interrupt(SqlError error) {
    isCancelled = true;
    if (commit != null) {
      commit.cancel();
    } else if (!isEnding) {
      fail(error);
    }
  }

  /** Ends without a result, because the client has gone. */
  @Override
  public void cancel() {
    statementTimer.cancel();
    if (commit != null) {
      // It may still commit, so the replicas keep the index until its lease ends.
      stopStep();
      commit.abandon();
    } else {
      cleanUp(() -> {});
    }
  }

  private void startAttempt() {
    SessionId id = cluster.ids().createSessionId(0);
    changeId = "%016x%x".formatted(id.issuer(), id.number());
    attemptCount++;
    isEnding = false;
    if (isReindex) {
      runPhase(Phase.BUILD, (status, replicaId) -> end(status));
    } else if (createsIndex) {
      reserveIndexId(id);
    } else {
      build();
    }
  }

  private void reserveIndexId(SessionId id) {
    startQuorumTimer();
    step =
        ObjectIds.reserveIds(
            cluster.certifier(),
            id,
            1,
            firstId ->
                session
                    .getGuard()
                    .execute(
                        () -> {
                          stepTimer.cancel();
                          indexId = firstId;
                          build();
                        }));
  }

  private void build() {
    runPhase(Phase.BUILD, (status, replicaId) -> enforce());
  }

  private void startQuorumTimer() {
    stepTimer =
        scheduleGuarded(
            Duration.ofNanos(cluster.timeouts().startNanos()), () -> fail(ClusterErrors.NO_QUORUM));
  }

  private void enforce() {
    runPhase(
        Phase.ENFORCE,
        (status, replicaId) ->
            step = scheduleGuarded(SETTLE_DELAY, () -> runPhase(Phase.DRAIN, this::startCommit)));
  }

  private void runPhase(Phase phase, BiConsumer<IndexChangeStatus.Reached, String> next) {
    startQuorumTimer();
    step =
        awaitBarrier(
            () -> {
              stepTimer.cancel();
              poll(phase, (status, replicaId) -> onPhaseEnd(status, replicaId, next));
            });
  }

  private IndexChangeRequest createRequest(Phase phase) {
    return new IndexChangeRequest(
        changeId,
        phase,
        session.getStateWithoutVariables(),
        statement,
        cluster.replicas().isLong(TYPICAL_BUILD_NANOS),
        indexId);
  }

  private void poll(Phase phase, BiConsumer<IndexChangeStatus, String> next) {
    step =
        new IndexChangePoller(
                cluster,
                createRequest(phase),
                isReindex ? session.getSetting(TrackedSetting.REPLICA) : "",
                cluster.versions().getCommittedVersion(),
                session.getGuard(),
                next)
            .start();
  }

  private void onPhaseEnd(
      IndexChangeStatus status,
      String replicaId,
      BiConsumer<IndexChangeStatus.Reached, String> next) {
    if (status instanceof IndexChangeStatus.Reached reached) {
      next.accept(reached, replicaId);
    } else if (status instanceof IndexChangeStatus.Interrupted interrupted) {
      fail(
          ClusterErrors.createConflict(
              "repeated interruptions of the index build on " + replicaId, interrupted.reason()));
    } else {
      end(status);
    }
  }

  private void startCommit(IndexChangeStatus.Reached reached, String replicaId) {
    Batch batch = new Batch();
    batch.add(new Operation.Query(reached.commit()), ParsedStatement.parse(reached.commit()));
    // Only the home commits DDL.
    ReplicaConnection home = cluster.leases().findHome();
    session.setLocalState(
        localState.withSetting(
            TrackedSetting.REPLICA, home == null ? replicaId : home.getId(), true));
    commit = new BatchExecution(cluster, session, new Transaction(), batch, true, this);
    stepTimer =
        cluster
            .scheduler()
            .scheduleRepeating(
                Duration.ofNanos(IndexChangePoller.RENEWAL_NANOS),
                session.getGuard().wrapCallback(this::renewLeases));
    commit.start();
  }

  /** The replicas would otherwise discard the change during a slow commit. */
  private void renewLeases() {
    IndexChangeRequest request = createRequest(Phase.RENEW);
    step.cancel();
    List<Cancellable> lookups =
        cluster.replicas().listServing().stream()
            .map(
                replica ->
                    replica.lookUp(
                        id -> new ReplicaRequest.AdvanceIndexChange(id, 0, request),
                        response -> {}))
            .toList();
    step = () -> lookups.forEach(Cancellable::cancel);
  }

  @Override
  public void onCommitted(boolean isUpdate) {
    // The replicas must apply the commit before they clean up.
    endCommit(
        () -> {
          IndexChangeStatus committed = new IndexChangeStatus.Reached(statement);
          isEnding = true;
          stepTimer = scheduleGuarded(CLEANUP_TIMEOUT, () -> report(committed));
          step = awaitBarrier(() -> end(committed));
        });
  }

  @Override
  public void onFailure(String sqlState, byte[] errorResponse, boolean isCommitFailure) {
    SqlError error =
        ErrorFields.read(Unpooled.wrappedBuffer(errorResponse).skipBytes(WireFormat.HEADER_BYTES))
            .toSqlError();
    endCommit(
        () -> {
          if (sqlState.equals(SqlError.TRANSACTION_RESOLUTION_UNKNOWN)) {
            report(new IndexChangeStatus.Failed(error));
          } else if ((RETRYABLE_STATES.contains(sqlState) || INDEX_LOST_STATES.contains(sqlState))
              && attemptCount < MAX_ATTEMPT_COUNT) {
            repeatAttempt(sqlState);
          } else if (INDEX_LOST_STATES.contains(sqlState)) {
            fail(
                ClusterErrors.createConflict(
                    "repeated interruptions of the index change", error.message()));
          } else {
            fail(error);
          }
        });
  }

  /** The other replicas still have their indexes, unless a schema change has dropped them. */
  private void repeatAttempt(String sqlState) {
    if (isCancelled) {
      fail(ClusterErrors.CANCELED);
    } else if (INDEX_LOST_STATES.contains(sqlState)) {
      cleanUp(
          () -> {
            if (isCancelled) {
              report(new IndexChangeStatus.Failed(ClusterErrors.CANCELED));
            } else {
              startAttempt();
            }
          });
    } else {
      attemptCount++;
      enforce();
    }
  }

  private void endCommit(Runnable next) {
    commit = null;
    stopStep();
    session.setLocalState(localState);
    if (session.getLocks().hasTransactionLocks()) {
      session.getLocks().endTransaction(() -> {});
    }
    next.run();
  }

  private void fail(SqlError error) {
    end(new IndexChangeStatus.Failed(error));
  }

  private void end(IndexChangeStatus status) {
    cleanUp(() -> report(status));
  }

  private void cleanUp(Runnable next) {
    isEnding = true;
    stopStep();
    Runnable finish =
        () -> {
          stopStep();
          next.run();
        };
    stepTimer = scheduleGuarded(CLEANUP_TIMEOUT, finish);
    poll(Phase.END, (status, replicaId) -> finish.run());
  }

  private void report(IndexChangeStatus status) {
    stopStep();
    statementTimer.cancel();
    callback.accept(status);
  }

  private Cancellable scheduleGuarded(Duration delay, Runnable action) {
    return cluster.scheduler().schedule(delay, session.getGuard().wrapCallback(action));
  }

  private Cancellable awaitBarrier(Runnable action) {
    return cluster.barriers().await(session.getGuard().wrapCallback(action));
  }

  private void stopStep() {
    step.cancel();
    stepTimer.cancel();
  }

  @Override
  public void onOutput(byte[] messages) {}

  @Override
  public void awaitClient(Runnable next) {
    next.run();
  }

  @Override
  public void onOpen(boolean expectsCopyData) {
    throw new IllegalStateException("the commit of index change " + changeId + " stayed open");
  }
}
