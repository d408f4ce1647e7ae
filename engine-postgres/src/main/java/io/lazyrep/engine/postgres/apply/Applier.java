package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.CatalogLoader;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.CaptureErrors;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.ImageArrays.Call;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.connection.LockTableRecovery;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies writesets on a superuser connection with {@code session_replication_role = replica}, and
 * passes large batches to {@link ParallelApplier}. It belongs to the event loop, and runs its jobs
 * one after another.
 */
public final class Applier {
  private static final String TRIAL_MISMATCH =
      "repeating the schema change gives another schema, so it cannot be replicated";
  private static final String TRIAL_FAILURE_PREFIX =
      "the schema change cannot be repeated on other replicas: ";

  private record StoredState(
      LogPosition position, ParallelBatch.@Nullable Incomplete incompleteBatch) {}

  /**
   * A batch of this many writesets is merged while it is decoded, which saves its steps' memory.
   */
  private static final int MIN_STREAMED_WRITESETS = 1000;

  private final BackendConnection connection;
  private final Executor eventLoop;
  private final LockTableRecovery lockTable;
  private final RewriteHistory rewrites = new RewriteHistory();
  private final ExclusiveLockHistory exclusiveLocks = new ExclusiveLockHistory();
  private final NameHashHistory nameHashes = new NameHashHistory();
  private final PositionWriter positions = new PositionWriter();
  private final ParallelApplier parallelApplier;
  private final EarlyApplier earlyApplier;
  private ParallelBatch.@Nullable Incomplete incompleteBatch;
  private RowPlanner planner;
  private LogPosition position;

  /** At least the version of the last schema change. */
  private long schemaVersion;

  /** At least the version of the last schema change that was not confined. */
  private long globalSchemaVersion;

  private CompletableFuture<?> lastJob = CompletableFuture.completedFuture(null);
  private int jobCount;
  private Runnable busyListener = () -> {};
  private PendingIndexes pendingIndexes = PendingIndexes.NONE;

  private Applier(
      BackendConnection connection,
      Connector connector,
      ClusterConfig cluster,
      MeterRegistry metrics,
      Catalog catalog,
      StoredState stored) {
    this.connection = connection;
    this.eventLoop = connector.getEventLoop();
    this.lockTable = new LockTableRecovery(connector.getEventLoop());
    this.planner = new RowPlanner(catalog);
    this.parallelApplier = new ParallelApplier(connector, positions, cluster, metrics);
    this.earlyApplier = new EarlyApplier(connector, cluster, metrics, () -> planner);
    this.incompleteBatch = stored.incompleteBatch();
    this.position =
        incompleteBatch == null ? stored.position() : incompleteBatch.parallelBatch().base();
    this.schemaVersion = position.version();
    this.globalSchemaVersion = schemaVersion;
    if (incompleteBatch != null) {
      getGate().tryBeginParallelBatch(incompleteBatch.parallelBatch().end().version());
    }
  }

  /** Reads the applied position and the schema. */
  public static CompletableFuture<Applier> open(
      BackendConnection connection,
      Connector connector,
      ClusterConfig cluster,
      MeterRegistry metrics) {
    LocalRoles.enqueueConfiguration(connection, cluster);
    return connection
        .query(
            "SELECT version, hash FROM lazyrep_internal.applied_positions"
                + " ORDER BY version DESC LIMIT 1")
        .thenApply(
            result ->
                result.rows().stream()
                    .map(row -> new LogPosition(row.getLong(0), row.getLong(1)))
                    .findFirst()
                    .orElse(LogPosition.START))
        .thenCombine(
            ParallelBatch.findIncomplete(connection),
            (position, parallelBatch) -> new StoredState(position, parallelBatch.orElse(null)))
        .thenCombine(
            CatalogLoader.load(connection),
            (stored, catalog) ->
                new Applier(connection, connector, cluster, metrics, catalog, stored))
        .thenCompose(
            applier ->
                applier.incompleteBatch != null
                    ? CompletableFuture.completedFuture(applier)
                    : applier
                        .earlyApplier
                        .recoverTransactions(connection)
                        .thenApply(recovered -> applier));
  }

  /** Implements {@code Engine.getIncompleteBatchEnd}. */
  public @Nullable LogPosition getIncompleteBatchEnd() {
    return incompleteBatch == null ? null : incompleteBatch.parallelBatch().end();
  }

  public LockTableRecovery getLockTableRecovery() {
    return lockTable;
  }

  public SnapshotGate getGate() {
    return parallelApplier.getGate();
  }

  /** The backends that can wait for a lock while {@link #isBusy} holds. */
  public List<Integer> listBusyProcessIds() {
    List<Integer> workers = parallelApplier.listBusyProcessIds();
    int largeProcessId = earlyApplier.getCommittingProcessId();
    return workers.isEmpty()
        ? List.of(largeProcessId == 0 ? getProcessId() : largeProcessId)
        : workers;
  }

  public EarlyApplier getEarlyApplier() {
    return earlyApplier;
  }

  public LogPosition getPosition() {
    return position;
  }

  public Catalog getCatalog() {
    return planner.getCatalog();
  }

  public long getSchemaVersion() {
    return schemaVersion;
  }

  public long getGlobalSchemaVersion() {
    return globalSchemaVersion;
  }

  public NameHashHistory getNameHashes() {
    return nameHashes;
  }

  public RewriteHistory getRewrites() {
    return rewrites;
  }

  public ExclusiveLockHistory getExclusiveLocks() {
    return exclusiveLocks;
  }

  public int getProcessId() {
    return connection.getProcessId();
  }

  public boolean isBusy() {
    return jobCount > 0;
  }

  /** The listener runs whenever {@link #isBusy} turns true. */
  public void setBusyListener(Runnable listener) {
    busyListener = listener;
  }

  public PendingIndexes getPendingIndexes() {
    return pendingIndexes;
  }

  public void setPendingIndexes(PendingIndexes indexes) {
    pendingIndexes = indexes;
  }

  /**
   * Runs {@code job} on the applier's connection between two batches, and rolls back what it leaves
   * open.
   */
  public <T> CompletableFuture<T> runLocalJob(
      Function<BackendConnection, CompletableFuture<T>> job) {
    CompletableFuture<BackendConnection> turn = new CompletableFuture<>();
    CompletableFuture<T> result = turn.thenCompose(job);
    return submitJob(
            () -> {
              turn.complete(connection);
              return result
                  .handle((value, failure) -> connection.getTransactionStatus() == 'I')
                  .thenCompose(
                      isIdle -> isIdle ? CompletableFuture.completedFuture(null) : rollBack());
            })
        .thenCompose(ended -> result);
  }

  /** Reads what has changed in the system catalogs without a schema change. */
  public CompletableFuture<Void> reloadCatalog() {
    return runLocalJob(
        job -> {
          job.enqueue("BEGIN");
          return CatalogLoader.reload(job, getCatalog())
              .thenCompose(
                  catalog -> {
                    earlyApplier.enqueueOutdatedApplyStops(job, getCatalog(), catalog);
                    planner = new RowPlanner(catalog);
                    return job.sync();
                  });
        });
  }

  /** Implements {@code Engine.planApply}. */
  public void planApply(List<CommittedWriteset> batch) {
    parallelApplier.planAhead(planner, batch);
  }

  /** Implements {@code Engine.apply}. After a failure the applier must not be used. */
  public CompletableFuture<Void> apply(List<CommittedWriteset> batch) {
    for (int index = 0; index < batch.size(); index++) {
      if (LargeRecord.decode(batch.get(index).changes()) instanceof LargeRecord.Commit commit) {
        CommittedWriteset writeset = batch.get(index);
        List<CommittedWriteset> rest = batch.subList(index + 1, batch.size());
        Supplier<CompletableFuture<Void>> largeCommit =
            () ->
                new PendingIndexRecovery(connection, pendingIndexes)
                    .runWork(
                        () -> lockTable.runWork(connection, () -> commitLarge(commit, writeset)));
        return applyBatch(batch.subList(0, index))
            .thenCompose(applied -> submitJob(() -> runWithMissingRoles(writeset, largeCommit)))
            .thenCompose(committed -> apply(rest));
      }
    }
    return applyBatch(batch);
  }

  private CompletableFuture<Void> applyBatch(List<CommittedWriteset> batch) {
    if (batch.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    earlyApplier.onBatchStarting(batch);

    return submitJob(
        () ->
            incompleteBatch == null
                ? applyWithinLockTable(batch)
                : completeParallelBatch(incompleteBatch, batch)
                    .thenCompose(completed -> earlyApplier.recoverTransactions(connection))
                    .thenRun(() -> recordAppliedBatch(batch)));
  }

  /** The locks of writesets that have committed separately need not fit the lock table together. */
  private CompletableFuture<Void> applyWithinLockTable(List<CommittedWriteset> batch) {
    LogPosition target = batch.get(batch.size() - 1).getPosition();
    return runWithMissingRoles(batch.get(0), () -> applyBesidePendingIndexes(batch, target))
        .thenRun(() -> recordAppliedBatch(batch))
        .exceptionallyCompose(
            failure -> {
              if (batch.size() == 1
                  || !(Futures.unwrap(failure) instanceof PostgresException error)
                  || !error.isLockTableFull()
                  || getGate().isCommitting()) {
                return CompletableFuture.failedFuture(failure);
              }
              // The workers of a parallel batch have rolled back.
              getGate().open();
              return rollBack()
                  .thenCompose(
                      rolledBack ->
                          Futures.forEachInOrder(
                              batch, writeset -> applyWithinLockTable(List.of(writeset))));
            });
  }

  /** Repeats {@code work} after creating each local role that an old schema change names. */
  private CompletableFuture<Void> runWithMissingRoles(
      CommittedWriteset firstWriteset, Supplier<CompletableFuture<Void>> work) {
    return work.get()
        .exceptionallyCompose(
            failure -> {
              String missingRole = LocalRoles.findMissingRole(failure);
              if (missingRole == null || !firstWriteset.changesSchema()) {
                return CompletableFuture.failedFuture(failure);
              }
              return rollBack()
                  .thenCompose(rolledBack -> LocalRoles.createRole(connection, missingRole))
                  .thenCompose(
                      isCreated ->
                          isCreated
                              ? runWithMissingRoles(firstWriteset, work)
                              : CompletableFuture.failedFuture(failure));
            });
  }

  private void recordAppliedBatch(List<CommittedWriteset> batch) {

    position = batch.get(batch.size() - 1).getPosition();
    incompleteBatch = null;
    getGate().open();
    earlyApplier.onBatchApplied(batch);
  }

  private CompletableFuture<Void> commitLarge(
      LargeRecord.Commit commit, CommittedWriteset writeset) {
    List<Step> steps = Changes.decode(commit.changes()).steps();
    return earlyApplier
        .beginCommit(commit.largeId())
        .thenCompose(
            early -> {
              StepRunner runner = early.getRunner();
              runner.setBasePlanner(planner);
              return runner
                  .runSteps(steps.stream().filter(SequencePositions::isPosition).toList(), 0)
                  .thenCompose(
                      done ->
                          commitSteps(
                              early.getConnection(),
                              runner,
                              steps,
                              writeset.changesSchema(),
                              writeset.getPosition()));
            })
        .whenComplete((committed, failure) -> earlyApplier.endCommit())
        .thenRun(() -> position = writeset.getPosition());
  }

  private CompletableFuture<Void> applyBesidePendingIndexes(
      List<CommittedWriteset> batch, LogPosition target) {
    Supplier<CompletableFuture<Void>> serialApply =
        () ->
            new PendingIndexRecovery(connection, pendingIndexes)
                .applyBatch(
                    batch,
                    (tried, mode) ->
                        lockTable.runWork(connection, () -> applySerially(tried, target, mode)));
    return pendingIndexes.hasUniqueIndex(batch)
        ? serialApply.get()
        : parallelApplier.apply(planner, position, batch, serialApply);
  }

  private CompletableFuture<Void> applySerially(
      List<CommittedWriteset> batch, LogPosition target, ApplyMode mode) {
    long batchBytes = countBytes(batch);
    if (batch.size() < MIN_STREAMED_WRITESETS || batchBytes > ParallelApplier.MAX_BATCH_BYTES) {
      return applyDecoded(batch, target, mode);
    }
    RowPlanner current = planner;
    StepIterator steps = new StepIterator(batch);
    return Changes.computeInlineIfSmall(
            batchBytes, eventLoop, () -> current.planSteps(() -> steps, mode))
        .thenCompose(
            calls ->
                steps.hasSeenTruncation()
                    ? applyDecoded(batch, target, mode)
                    : applyPipelined(calls, target));
  }

  private CompletableFuture<Void> applyDecoded(
      List<CommittedWriteset> batch, LogPosition target, ApplyMode mode) {
    long batchBytes = countBytes(batch);
    boolean changesSchema = batch.get(0).changesSchema();
    return Changes.computeInlineIfSmall(batchBytes, eventLoop, () -> decodeSteps(batch))
        .thenCompose(
            steps -> {
              if (changesSchema
                  || batchBytes > Changes.MAX_INLINE_BYTES
                  || steps.stream().anyMatch(Step.Truncate.class::isInstance)) {

                return applyStepwise(steps, batchBytes, changesSchema, target, mode);
              }
              return applyPipelined(planner.planSteps(steps, mode), target);
            });
  }

  /** Applies the workers that a crash has lost, in one transaction. */
  private CompletableFuture<Void> completeParallelBatch(
      ParallelBatch.Incomplete incomplete, List<CommittedWriteset> batch) {
    ParallelBatch parallelBatch = incomplete.parallelBatch();
    Optional<ParallelBatchPlan> plan =
        planner
            .planParallelBatch(decodeSteps(batch), parallelBatch.workerCount())
            .filter(repeated -> repeated.hash() == parallelBatch.planHash());
    if (plan.isEmpty() || !batch.get(batch.size() - 1).getPosition().equals(parallelBatch.end())) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(
              "the log does not repeat the interrupted parallel batch of versions %d to %d"
                  .formatted(parallelBatch.base().version() + 1, parallelBatch.end().version())));
    }
    for (int worker = 0; worker < parallelBatch.workerCount(); worker++) {
      if (!incomplete.committedWorkers().contains(worker)) {
        positions.enqueueWorker(connection, parallelBatch, plan.get(), worker);
      }
    }
    return connection.sync();
  }

  static long countBytes(List<CommittedWriteset> batch) {
    long byteCount = 0;
    for (CommittedWriteset writeset : batch) {
      byteCount += writeset.changes().length;
    }
    return byteCount;
  }

  /** Makes the applier usable again after a statement of a schema change has failed. */
  public CompletableFuture<Void> rollBack() {
    discardRowStatements();
    return connection.executeScript("ROLLBACK").thenAccept(result -> {});
  }

  /**
   * Takes the place of {@link #apply} for a writeset without DDL whose own transaction commits.
   *
   * @param commit commits that transaction with the writeset's position, and returns a future of
   *     whether it has succeeded
   */
  public CompletableFuture<Void> adoptCommit(
      CommittedWriteset writeset, Supplier<CompletableFuture<Boolean>> commit) {
    if (writeset.changesSchema() || writeset.version() != position.version() + 1) {
      throw new IllegalArgumentException(
          "version " + writeset.version() + " cannot commit in place at " + position.version());
    }
    byte[] changes = getFinalChanges(writeset);
    return Changes.computeInlineIfSmall(
            changes.length, eventLoop, () -> Changes.decode(changes).steps())
        .thenCompose(
            steps -> {
              recordRewrites(steps, getCatalog(), writeset.version());
              List<Step> bounds = steps.stream().filter(SequencePositions::isPosition).toList();
              return adoptCommits(
                  bounds,
                  () ->
                      commit
                          .get()
                          .thenApply(
                              hasCommitted -> hasCommitted ? writeset.getPosition() : position));
            });
  }

  /** Must precede the commit of a transaction of {@link #adoptCommits} that can truncate. */
  public void recordTruncations(CommittedWriteset writeset) {
    recordRewrites(
        Changes.decode(getFinalChanges(writeset)).steps(), getCatalog(), writeset.version());
  }

  /** Returns all changes of a writeset, or those in the commit record of a large transaction. */
  private static byte[] getFinalChanges(CommittedWriteset writeset) {
    return LargeRecord.decode(writeset.changes()) instanceof LargeRecord.Commit large
        ? large.changes()
        : writeset.changes();
  }

  /**
   * Takes the place of {@link #apply} for consecutive writesets of rows whose own transactions
   * commit. Their sequence positions come first, because storing one again changes nothing.
   *
   * @param commits commits some of them, and returns a future of the position of the last one
   */
  public CompletableFuture<Void> adoptCommits(
      List<Step> sequenceBounds, Supplier<CompletableFuture<LogPosition>> commits) {
    return submitJob(
        () ->
            (sequenceBounds.isEmpty()
                    ? commits.get()
                    : lockTable
                        .runWork(
                            connection,
                            () -> createRunner(false, ApplyMode.DIRECT).runSteps(sequenceBounds, 0))
                        .thenCompose(stored -> commits.get()))
                .thenCompose(
                    reached -> {
                      long count = reached.version() - position.version();
                      position = reached;
                      return lockTable.runWork(
                          connection,
                          () ->
                              positions.enqueueCleanupIfDue(connection, reached, count)
                                  ? connection.sync()
                                  : CompletableFuture.completedFuture(null));
                    }));
  }

  /** Returns a future of whether an ended transaction of {@link #adoptCommit} has committed. */
  public CompletableFuture<Boolean> hasStoredVersion(long version) {
    return lockTable
        .runWork(
            connection,
            () ->
                connection.query("SELECT lazyrep_internal.has_applied_version($1::int8)", version))
        .thenApply(result -> result.getOnlyRow().getBoolean(0));
  }

  /** Returns a future of whether a transaction of {@link #adoptCommits} has committed. */
  public CompletableFuture<Boolean> awaitCommit(long transactionId) {
    return lockTable
        .runWork(
            connection,
            () -> connection.query("SELECT lazyrep_internal.await_commit($1::int8)", transactionId))
        .thenApply(result -> result.getOnlyRow().getBoolean(0));
  }

  /**
   * Applies a schema change and rolls it back, before it is certified. A change that fails here or
   * gives another schema would do so on every replica.
   *
   * @return a future of the tables whose older writesets the change invalidates, which fails with
   *     {@link SqlErrorException} if the change must not be submitted
   */
  public CompletableFuture<Set<String>> runTrial(
      Changes changes, long byteCount, long snapshotVersion, SchemaHash expectedHash) {
    List<Step> steps = changes.steps();
    Set<String> invalidatedTables = new TreeSet<>();
    CompletableFuture<Void> trial =
        submitJob(
            () -> {
              if (snapshotVersion < (changes.isConfined() ? globalSchemaVersion : schemaVersion)) {
                return CompletableFuture.failedFuture(CaptureErrors.createSchemaConflict());
              }
              return new PendingIndexRecovery(connection, pendingIndexes)
                  .runTrial(() -> runTrialSteps(steps, byteCount))
                  .thenCompose(
                      runner ->
                          runner
                              .listInvalidatedTables()
                              .thenAccept(invalidatedTables::addAll)
                              .thenCompose(done -> runner.verifyRowStatements())
                              .thenCompose(done -> runner.computeSchemaHash(expectedHash)))
                  .handle(
                      (hash, failure) ->
                          failure == null
                              ? compareSchemas(hash, expectedHash)
                              : Optional.of(convertTrialFailure(failure, snapshotVersion)))
                  .thenCompose(
                      error -> {
                        discardRowStatements();
                        return connection
                            .executeScript("ROLLBACK")
                            .thenRun(
                                () -> {
                                  if (error.isPresent()) {
                                    throw new SqlErrorException(error.get());
                                  }
                                });
                      });
            });
    return trial.thenApply(passed -> invalidatedTables);
  }

  /** Opens a transaction, and runs {@code steps} in the first mode that accepts their rows. */
  private CompletableFuture<StepRunner> runTrialSteps(List<Step> steps, long byteCount) {
    StepRunner direct = createRunner(true, ApplyMode.DIRECT);
    StepRunner fallback = createRunner(true, ApplyMode.FALLBACK);
    return beginSteps(direct, steps, byteCount)
        .thenApply(done -> direct)
        .exceptionallyCompose(
            failure ->
                steps.stream().anyMatch(Step.Rows.class::isInstance)
                    ? new PendingIndexRecovery(connection, pendingIndexes)
                        .retry(failure, () -> beginSteps(fallback, steps, byteCount))
                        .thenApply(done -> fallback)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> beginSteps(StepRunner runner, List<Step> steps, long byteCount) {
    return connection.query("BEGIN").thenCompose(begun -> runner.runSteps(steps, byteCount));
  }

  /**
   * As {@link #runTrial}, for a large transaction of this replica. Its early apply is the trial.
   */
  public CompletableFuture<Set<String>> checkEarlyTrial(
      long largeId, long snapshotVersion, SchemaHash expectedHash) {
    return earlyApplier
        .checkOwnApply(
            largeId,
            runner ->
                runner
                    .verifyRowStatements()
                    .thenCompose(verified -> runner.computeSchemaHash(expectedHash))
                    .thenCompose(
                        hash -> {
                          Optional<SqlError> error = compareSchemas(hash, expectedHash);
                          return error.isPresent()
                              ? CompletableFuture.failedFuture(new SqlErrorException(error.get()))
                              : runner.listInvalidatedTables();
                        }))
        .exceptionally(
            failure -> {
              throw Futures.unwrap(failure) instanceof SqlErrorException refusal
                  ? refusal
                  : new SqlErrorException(convertTrialFailure(failure, snapshotVersion));
            });
  }

  /** Whether {@code error} refuses a schema change because its trial has failed or differed. */
  public static boolean isTrialRefusal(SqlError error) {
    return error.message().equals(TRIAL_MISMATCH)
        || error.message().startsWith(TRIAL_FAILURE_PREFIX);
  }

  private static Optional<SqlError> compareSchemas(SchemaHash hash, SchemaHash expectedHash) {
    return hash.equals(expectedHash)
        ? Optional.empty()
        : Optional.of(
            SqlError.ofUnsupported(
                TRIAL_MISMATCH, "Use plain DDL statements, without constants such as 'now'."));
  }

  private SqlError convertTrialFailure(Throwable failure, long snapshotVersion) {
    Throwable cause = Futures.unwrap(failure);
    String message = String.valueOf(cause.getMessage());
    if (cause instanceof PostgresException error
        && (error.isConnectionFailure()
            || error.isCatalogConflict()
            || error.getSqlState().startsWith("40")
            || (error.getSqlState().matches("2[23]...|P0002")
                && position.version() > snapshotVersion))) {
      // Rows that were committed after the snapshot can violate the change.
      return SqlError.of(
          SqlError.SERIALIZATION_FAILURE,
          "the schema change conflicts with a concurrent transaction: " + message);
    }
    if (cause instanceof PostgresException error
        && (ExecutionErrors.isStorageFailure(error) || error.isLockTableFull())) {
      return ExecutionErrors.convertFailure(error);
    }
    return SqlError.ofUnsupported(
        TRIAL_FAILURE_PREFIX + message,
        "Use DDL that does not depend on temporary objects or session variables.");
  }

  private CompletableFuture<Void> submitJob(Supplier<CompletableFuture<Void>> job) {
    if (jobCount++ == 0) {
      busyListener.run();
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    CompletableFuture<?> previousJob = lastJob;
    lastJob = result.exceptionally(failure -> null);
    previousJob
        .thenCompose(previous -> job.get())
        .whenComplete(
            (done, failure) -> {
              jobCount--;
              if (failure == null) {
                result.complete(null);
              } else {
                result.completeExceptionally(Futures.unwrap(failure));
              }
            });
    return result;
  }

  static List<Step> decodeSteps(List<CommittedWriteset> batch) {
    List<Step> steps = new ArrayList<>();
    for (CommittedWriteset writeset : batch) {
      steps.addAll(Changes.decode(writeset.changes()).steps());
    }
    return steps;
  }

  /** The hot path: one round trip, whose statements form one implicit transaction. */
  private CompletableFuture<Void> applyPipelined(List<Supplier<Call>> calls, LogPosition target) {
    for (Supplier<Call> supplier : calls) {
      Call call = supplier.get();
      connection.enqueue(call.sql(), call.parameters());
    }
    positions.enqueuePosition(connection, position, target);
    return connection.sync();
  }

  private CompletableFuture<Void> applyStepwise(
      List<Step> steps, long byteCount, boolean changesSchema, LogPosition target, ApplyMode mode) {
    StepRunner runner = createRunner(false, mode);
    return beginSteps(runner, steps, byteCount)
        .thenCompose(done -> commitSteps(connection, runner, steps, changesSchema, target));
  }

  /** Ends the open transaction of {@code runner}, which uses {@code transaction}. */
  private CompletableFuture<Void> commitSteps(
      BackendConnection transaction,
      StepRunner runner,
      List<Step> steps,
      boolean changesSchema,
      LogPosition target) {
    return (changesSchema
            ? exclusiveLocks
                .recordLocks(transaction, getCatalog(), target.version())
                .thenCompose(recorded -> runner.finishSchemaChange())
            : CompletableFuture.completedFuture(planner))
        .thenCompose(
            newPlanner -> {
              recordRewrites(steps, newPlanner.getCatalog(), target.version());
              if (changesSchema) {
                discardRowStatements();
                transaction.enqueue(
                    "SELECT lazyrep_internal.commit_definitions($1::int8)", target.version());
                nameHashes.recordReplacement(getCatalog().getObjectNamesHash(), target.version());
                earlyApplier.enqueueOutdatedApplyStops(
                    transaction, getCatalog(), newPlanner.getCatalog());
                if (!newPlanner.getCatalog().hasRowTypesOf(getCatalog())) {
                  transaction.enqueue("SELECT lazyrep_internal.exclude_row_type_readers()");
                }
                // Before the commit, so that no snapshot is ever newer than the catalog.
                planner = newPlanner;
                schemaVersion = target.version();
                globalSchemaVersion = runner.isConfined() ? globalSchemaVersion : schemaVersion;
              }
              positions.enqueuePosition(transaction, position, target);
              transaction.enqueue("COMMIT");
              return transaction.sync();
            });
  }

  private StepRunner createRunner(boolean isTrial, ApplyMode mode) {
    return new StepRunner(connection, eventLoop, planner, isTrial, mode);
  }

  private void discardRowStatements() {
    connection.retainStatements(CatalogLoader.getQueries());
    parallelApplier.discardRowStatements();
  }

  private void recordRewrites(List<Step> steps, Catalog newCatalog, long version) {
    Set<TableName> truncatedNames = new HashSet<>();
    for (Step step : steps) {
      if (step instanceof Step.Truncate truncate) {
        truncatedNames.addAll(truncate.tables());
      } else if (step instanceof Step.EarlierTruncations earlier) {
        truncatedNames.addAll(earlier.tables());
      }
    }
    for (Table table : newCatalog.getTables()) {
      Table oldTable = getCatalog().findTable(table.oid());
      Table namesake = getCatalog().findTable(table.name());
      boolean isRewritten =
          oldTable != null
              && (oldTable.fileNode() != table.fileNode()
                  || newCatalog.hasReplacedColumn(getCatalog(), table.oid()));
      boolean isReplaced = namesake != null && namesake.oid() != table.oid();
      if (isRewritten || isReplaced || truncatedNames.contains(table.name())) {
        rewrites.recordRewrite(table, version);
      } else {
        rewrites.recordRootName(table);
      }
    }
  }
}
