package io.lazyrep.engine.h2;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Credentials;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TableReference;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.h2.backup.CheckpointImage;
import io.lazyrep.engine.h2.storage.DatabaseState;
import io.lazyrep.engine.h2.storage.LocalRowLocks;
import io.lazyrep.engine.h2.storage.LocalTableLocks;
import io.lazyrep.engine.h2.storage.WritesetApplier;
import io.lazyrep.replica.apply.AppliedVersion;
import io.lazyrep.replica.engine.ChangeReport;
import io.lazyrep.replica.engine.Engine;
import io.lazyrep.replica.engine.EngineContext;
import io.lazyrep.replica.engine.EngineImage;
import io.lazyrep.replica.engine.EngineSnapshot;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The embedded engine: H2 plans and executes SQL over immutable in-memory trees.
 *
 * <p>A snapshot is a reference to the current {@link DatabaseState}, and a transaction writes to a
 * private copy. So transactions never block the applier, and wait only for table locks.
 */
public final class H2Engine implements Engine {
  /** The file in the engine's directory that {@link #start} recovers from. */
  public static final String CHECKPOINT_FILE_NAME = "checkpoint";

  /** A larger batch is applied on another thread, so that the event loop stays responsive. */
  private static final int MAX_INLINE_APPLY_BYTES = 64 << 10;

  private final EngineContext context;
  private final Checkpointer checkpointer;
  private final ExecutorService workers;
  private final ExecutorService applyThread =
      Executors.newSingleThreadExecutor(createThreadFactory("apply"));
  private final ScheduledExecutorService checkpointThread =
      Executors.newSingleThreadScheduledExecutor(createThreadFactory("checkpoint"));
  private final ScheduledExecutorService heapThread =
      Executors.newSingleThreadScheduledExecutor(createThreadFactory("heap"));
  private final ExecutionServices services;
  private final AppliedVersion publishedVersion = new AppliedVersion(() -> {});
  private volatile @Nullable DatabaseState state;

  /** Distinguishes an apply that was running when the engine restarted. */
  private int startCount;

  public H2Engine(EngineContext context) {
    this.context = context;
    ClusterConfig cluster = context.cluster();
    checkpointer = new Checkpointer(context.directory(), cluster.clusterId());
    // The agent bounds the number of attempts, and each has at most one task.
    workers =
        Executors.newFixedThreadPool(
            cluster.get(H2Settings.WORKER_THREADS), createThreadFactory("worker"));
    services =
        new ExecutionServices(
            context.reactor(),
            workers,
            this::getState,
            context.createSequenceAllocator(),
            ThreadLocal.withInitial(() -> new Planner(cluster.database())),
            new HeapGuard(),
            new LocalRowLocks(),
            new LocalTableLocks());
    heapThread.scheduleWithFixedDelay(
        services.heapGuard()::checkHeap,
        0,
        HeapGuard.CHECK_INTERVAL.toMillis(),
        TimeUnit.MILLISECONDS);
    long intervalMs = Math.max(1, cluster.get(H2Settings.CHECKPOINT_INTERVAL).toMillis());
    // The random phase keeps the replicas of one machine from writing at the same time.
    checkpointThread.scheduleWithFixedDelay(
        () -> checkpointer.saveState(() -> state),
        intervalMs / 2 + ThreadLocalRandom.current().nextLong(intervalMs),
        intervalMs,
        TimeUnit.MILLISECONDS);
  }

  @Override
  public CompletableFuture<LogPosition> start() {
    int generation = ++startCount;
    state = null;
    services.sequences().forgetCounters();
    return runOn(applyThread, this::loadState)
        .thenApply(
            loaded -> {
              publishState(generation, loaded);
              return loaded.getPosition();
            });
  }

  private DatabaseState loadState() throws IOException {
    DatabaseState loaded = checkpointer.loadState();
    WarmUp.runStatements(services);
    return loaded;
  }

  @Override
  public EngineTransaction begin(TransactionStart start, TransactionListener listener) {
    return new H2Transaction(services, publishedVersion, start, listener);
  }

  /** No session is ever pinned. */
  @Override
  public void closeSession(SessionId session) {}

  @Override
  public CompletableFuture<Analysis> analyze(SessionState sessionState, Statement statement) {
    DatabaseState snapshot = getState();
    Function<Boolean, Optional<Analysis>> analyzer =
        isInline ->
            TransactionState.analyzeStatement(
                services, snapshot, sessionState, statement, isInline);
    return runOn(Runnable::run, () -> analyzer.apply(true))
        .thenCompose(
            analysis ->
                analysis.isPresent()
                    ? CompletableFuture.completedFuture(analysis.get())
                    : runOn(workers, () -> analyzer.apply(false).orElseThrow()));
  }

  @Override
  public CompletableFuture<List<String>> resolveTables(
      SessionState sessionState, boolean isPinned, List<TableReference> references) {
    return runOn(
        Runnable::run,
        () -> TransactionState.resolveTables(services, getState(), sessionState, references));
  }

  @Override
  public CompletableFuture<Optional<Credentials>> fetchVerifier(String user) {
    ClusterConfig cluster = context.cluster();
    return runOn(
        Runnable::run,
        () ->
            Optional.of(Credentials.ofUnlimited(cluster.ownerVerifier(), user))
                .filter(credentials -> user.equals(cluster.owner())));
  }

  @Override
  public CompletableFuture<Void> apply(List<CommittedWriteset> batch) {
    long byteCount = 0;
    boolean changesSchema = false;
    for (CommittedWriteset writeset : batch) {
      byteCount += writeset.changes().length;
      changesSchema |= writeset.changesSchema();
    }
    services.sequences().invalidateCaches(batch);
    int generation = startCount;
    DatabaseState previous = getState();
    Executor executor =
        changesSchema || byteCount > MAX_INLINE_APPLY_BYTES ? applyThread : Runnable::run;
    return runOn(executor, () -> WritesetApplier.applyBatch(previous, batch))
        .thenAccept(next -> publishState(generation, next));
  }

  @Override
  public void describeChanges(CommittedWriteset writeset, ChangeReport report) {
    WritesetApplier.describeChanges(getState(), writeset, report);
  }

  @Override
  public CompletableFuture<EngineSnapshot> openSnapshot() {
    DatabaseState snapshot = getState();
    return runOn(Runnable::run, () -> () -> runOn(checkpointThread, snapshot::computeChecksums));
  }

  @Override
  public CompletableFuture<EngineImage> openImage() {
    return runOn(
        Runnable::run, () -> new CheckpointImage(context, this::getState, checkpointThread));
  }

  @Override
  public CompletableFuture<Void> stop() {
    startCount++;
    state = null;
    // A checkpoint that is being written must not reach the directory after its replacement.
    return runOn(checkpointThread, () -> true).thenApply(ignored -> null);
  }

  @Override
  public @Nullable Long getProcessId() {
    return null;
  }

  /** Writes a last checkpoint, so that the next start has nothing to replay. */
  @Override
  public void close() {
    workers.shutdownNow();
    applyThread.shutdownNow();
    heapThread.shutdownNow();
    checkpointThread.shutdown();
    checkpointer.saveState(() -> state);
    state = null;
  }

  private DatabaseState getState() {
    DatabaseState current = state;
    if (current == null) {
      throw new SqlErrorException(
          SqlError.CANNOT_CONNECT_NOW, "the embedded engine is not running");
    }
    return current;
  }

  private void publishState(int generation, DatabaseState next) {
    if (generation == startCount) {
      DatabaseState previous = state;
      state = next;
      publishedVersion.set(next.getPosition().version());
      if (previous == null || previous.getCatalog() != next.getCatalog()) {
        services
            .sequences()
            .retainCounters(
                next.getCatalog().getDefinition().sequences().stream()
                    .map(SequenceDrawer::getCounterName)
                    .collect(Collectors.toSet()));
      }
    }
  }

  /**
   * Runs {@code task} on {@code executor}, and completes the future in a later task of the loop.
   */
  private <T> CompletableFuture<T> runOn(Executor executor, Callable<T> task) {
    CompletableFuture<T> future = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            T result = task.call();
            context.reactor().execute(() -> future.complete(result));
          } catch (Exception | VirtualMachineError failure) {
            context.reactor().execute(() -> future.completeExceptionally(failure));
          }
        });
    return future;
  }

  private static ThreadFactory createThreadFactory(String role) {
    return new DefaultThreadFactory("embedded-" + role, true);
  }
}
