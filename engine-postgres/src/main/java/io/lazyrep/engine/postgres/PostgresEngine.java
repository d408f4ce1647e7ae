package io.lazyrep.engine.postgres;

import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Credentials;
import io.lazyrep.core.execution.IndexChangeRequest;
import io.lazyrep.core.execution.IndexChangeStatus;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TableReference;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.execution.TreeMember;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.storage.WorkerThread;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.postgres.apply.FailedCommitDescriber;
import io.lazyrep.engine.postgres.backup.IndexScrubber;
import io.lazyrep.engine.postgres.backup.PageRecorder;
import io.lazyrep.engine.postgres.backup.PostgresImage;
import io.lazyrep.engine.postgres.backup.RestoredIndexes;
import io.lazyrep.engine.postgres.backup.TruncationCheck;
import io.lazyrep.engine.postgres.capture.LargeContext;
import io.lazyrep.engine.postgres.changestream.PostgresChangeSource;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import io.lazyrep.engine.postgres.execution.TransactionExecutor;
import io.lazyrep.engine.postgres.extension.ExtensionCheck;
import io.lazyrep.engine.postgres.extension.ExtensionSurvey;
import io.lazyrep.engine.postgres.prefetch.Prefetcher;
import io.lazyrep.engine.postgres.schema.CollationCheck;
import io.lazyrep.engine.postgres.server.AttachedServer;
import io.lazyrep.engine.postgres.server.BackendPriority;
import io.lazyrep.engine.postgres.server.DatabaseServer;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.engine.postgres.server.PostmasterMonitor;
import io.lazyrep.engine.postgres.server.ReloadMonitor;
import io.lazyrep.replica.engine.ChangeReport;
import io.lazyrep.replica.engine.ChangeSource;
import io.lazyrep.replica.engine.Engine;
import io.lazyrep.replica.engine.EngineContext;
import io.lazyrep.replica.engine.EngineCorruptionException;
import io.lazyrep.replica.engine.EngineImage;
import io.lazyrep.replica.engine.EngineSnapshot;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A stock PostgreSQL server as the database of a replica. */
public final class PostgresEngine implements Engine {
  /** What exists from one start of the server until its failure or the next start. */
  private static final class Run {
    private @Nullable Connector connector;
    private @Nullable ReplicatedDatabase database;
    private volatile @Nullable TransactionExecutor executor;
    private @Nullable Prefetcher prefetcher;
    private @Nullable PostmasterMonitor postmasterMonitor;
    private @Nullable PageRecorder pageRecorder;
    private @Nullable IndexScrubber indexScrubber;
    private boolean isClosed;

    void close() {
      if (isClosed) {
        return;
      }
      isClosed = true;
      if (postmasterMonitor != null) {
        postmasterMonitor.close();
      }
      if (indexScrubber != null) {
        indexScrubber.close();
      }
      if (pageRecorder != null) {
        pageRecorder.close();
      }
      if (prefetcher != null) {
        prefetcher.close();
      }
      if (executor != null) {
        executor.close();
      }
      if (database != null) {
        database.close();
      }
      if (connector != null) {
        connector.close();
      }
    }
  }

  private final EngineContext context;
  private final DatabaseServer server;
  private final ExecutorService serverThread =
      Executors.newSingleThreadExecutor(
          task -> {
            Thread thread = new Thread(task, "postgres-control");
            thread.setDaemon(true);
            return thread;
          });
  private final WorkerThread scanThread = new WorkerThread("postgres-page-scan");
  private final WorkerThread scrubThread = new WorkerThread("postgres-index-scrub");
  private final Set<String> corruptIndexPaths = new HashSet<>();
  private final FailedCommitDescriber failedCommits = new FailedCommitDescriber();
  private volatile Run run = new Run();

  public PostgresEngine(EngineContext context) {
    this.context = context;
    boolean isAttached =
        List.of(
                context
                    .cluster()
                    .get(PostgresSettings.ATTACHED_REPLICAS)
                    .strip()
                    .split("\\s*,\\s*"))
            .contains(context.node().id());
    server =
        isAttached
            ? new AttachedServer(context.cluster(), context.directory())
            : new PostgresServer(context.cluster(), context.directory());
    if (context.isReplica()) {
      ExtensionSurvey.serveAnswers(context.reactor(), () -> run.connector);
    }
    registerGauge("lazyrep.postgres.connections", TransactionExecutor::getConnectionCount);
    registerGauge("lazyrep.postgres.waiting_transactions", TransactionExecutor::getWaitingCount);
    Gauge.builder("lazyrep.postgres.disk_bound", () -> isDiskBound() ? 1 : 0)
        .register(context.metrics());
  }

  @Override
  public CompletableFuture<LogPosition> start() {
    run.close();
    Run started = new Run();
    run = started;
    return CompletableFuture.supplyAsync(this::startServer, serverThread)
        .handleAsync(
            (socket, failure) ->
                failure == null
                    ? openDatabase(started, socket)
                    : CompletableFuture.<LogPosition>failedFuture(failure),
            context.reactor())
        .thenCompose(position -> position);
  }

  /** Beside other nodes, backends with a low priority would yield to those too. */
  private boolean isAloneOnItsHost() {
    return context.cluster().nodes().stream()
            .filter(node -> node.host().equals(context.node().host()))
            .count()
        == 1;
  }

  private Path startServer() {
    try {
      return server.start();
    } catch (IOException | InterruptedException exception) {
      throw new CompletionException(exception);
    }
  }

  private CompletableFuture<LogPosition> openDatabase(Run started, Path socket) {
    Connector connector =
        new Connector(
            context.reactor().getEventLoop(),
            context.reactor().getUnixChannelType(),
            socket,
            context.cluster().database());
    started.connector = connector;
    connector.setReplicaId(context.node().id());
    connector.setStaging(!context.isReplica());
    if (server instanceof PostgresServer && isAloneOnItsHost()) {
      connector.setClientBackendListener(BackendPriority::lowerPriority);
    }
    connector.setCorruptionListener(
        error ->
            context
                .failureHandler()
                .accept(new EngineCorruptionException(error.toSqlError().message())));
    if (started.isClosed) {
      connector.close();
    }
    Consumer<Throwable> failureHandler =
        cause -> {
          if (!started.isClosed) {
            context.failureHandler().accept(cause);
            started.close();
          }
        };
    ReloadMonitor reloadMonitor =
        server instanceof AttachedServer attached
            ? new ReloadMonitor(
                attached,
                new DiskQueue(serverThread, context.reactor()),
                context.reactor(),
                failureHandler)
            : null;
    if (reloadMonitor != null) {
      reloadMonitor.startPolling(connector);
    }
    DiskQueue disk = new DiskQueue(serverThread, context.reactor());
    PageRecorder pageRecorder =
        new PageRecorder(
            context.reactor(),
            connector,
            disk,
            new DiskQueue(scanThread, context.reactor()),
            context.directory());
    started.pageRecorder = pageRecorder;
    IndexScrubber indexScrubber =
        new IndexScrubber(
            context.reactor(),
            connector,
            new DiskQueue(scrubThread, context.reactor()),
            context.directory(),
            corruptIndexPaths,
            context.failureHandler());
    started.indexScrubber = indexScrubber;
    if (started.isClosed) {
      pageRecorder.close();
      indexScrubber.close();
    }
    return checkTableFiles(started, connector, disk)
        .thenCompose(
            checked ->
                ReplicatedDatabase.open(
                    connector, context.cluster(), context.metrics(), LargeContext.create(context)))
        .thenCompose(
            database -> {
              started.database = database;
              database.getCloseFuture().thenAccept(failureHandler);
              return CollationCheck.checkDatabase(connector, context.cluster())
                  .thenCompose(checked -> ExtensionCheck.checkServer(connector, context.cluster()))
                  .thenCompose(
                      checked ->
                          RestoredIndexes.rebuildIndexes(connector, disk, context.directory()))
                  .thenCompose(rebuilt -> pageRecorder.startRecording())
                  .thenCompose(recorded -> indexScrubber.startScanning())
                  .thenCompose(
                      checked ->
                          TransactionExecutor.open(context, connector, database, failureHandler))
                  .thenApply(
                      executor -> {
                        executor.getServices().setReloadMonitor(reloadMonitor);
                        started.executor = executor;
                        if (!started.isClosed) {
                          started.postmasterMonitor =
                              new PostmasterMonitor(
                                  context.reactor(),
                                  serverThread,
                                  context.directory().resolve(PostgresServer.DATA),
                                  socket,
                                  failureHandler);
                          started.prefetcher =
                              new Prefetcher(
                                  context,
                                  connector,
                                  database,
                                  executor.getServices().getPool()::setDiskBound);
                        }
                        return database.getPosition();
                      });
            });
  }

  private CompletableFuture<Void> checkTableFiles(
      Run started, Connector connector, DiskQueue disk) {
    Long redoLsn = server.getUncheckedRedoLsn();
    if (redoLsn == null) {
      return CompletableFuture.completedFuture(null);
    }
    return TruncationCheck.checkTables(connector, disk, context.directory(), redoLsn)
        .thenRun(
            () -> {
              if (!started.isClosed) {
                server.confirmFiles();
              }
            });
  }

  @Override
  public EngineTransaction begin(TransactionStart start, TransactionListener listener) {
    return getExecutor().begin(start, listener);
  }

  @Override
  public void closeSession(SessionId session) {
    if (run.executor != null) {
      run.executor.closeSession(session);
    }
  }

  @Override
  public CompletableFuture<Analysis> analyze(SessionState state, Statement statement) {
    return getExecutor().analyze(state, statement);
  }

  @Override
  public CompletableFuture<IndexChangeStatus> advanceIndexChange(IndexChangeRequest request) {
    return getExecutor().advanceIndexChange(request);
  }

  @Override
  public CompletableFuture<List<String>> resolveTables(
      SessionState state, boolean isPinned, List<TableReference> references) {
    return getExecutor().resolveTables(state, isPinned, references);
  }

  @Override
  public List<TreeMember> findTreeMembers(List<String> tables) {
    return getExecutor()
        .getServices()
        .getDatabase()
        .getCatalog()
        .findTreeMembers(Set.copyOf(tables));
  }

  @Override
  public CompletableFuture<Boolean> hasWriters(TableSet tables) {
    return getExecutor().hasWriters(tables);
  }

  @Override
  public long getOldestBuildVersion() {
    return run.executor == null ? Long.MAX_VALUE : run.executor.getOldestBuildVersion();
  }

  @Override
  public CompletableFuture<Optional<Credentials>> fetchVerifier(String user) {
    return getExecutor().fetchVerifier(user);
  }

  @Override
  public void prefetch(CommittedWriteset writeset) {
    if (run.prefetcher != null) {
      run.prefetcher.addWriteset(writeset);
    }
  }

  @Override
  public CompletableFuture<Void> apply(List<CommittedWriteset> batch) {
    Connector connector = Objects.requireNonNull(run.connector, "the engine has not started");
    return applyBatch(batch)
        .exceptionallyCompose(
            failure ->
                failedCommits
                    .readParts(connector, batch.get(0))
                    .thenCompose(done -> CompletableFuture.failedFuture(failure)));
  }

  private CompletableFuture<Void> applyBatch(List<CommittedWriteset> batch) {
    TransactionExecutor executor = getExecutor();
    if (run.prefetcher == null || !batch.get(0).changesSchema()) {
      return executor.apply(batch);
    }
    return run.prefetcher
        .drainQueries(batch.get(0).version())
        .thenCompose(drained -> executor.apply(batch));
  }

  @Override
  public @Nullable LogPosition getIncompleteBatchEnd() {
    return getExecutor().getServices().getDatabase().getIncompleteBatchEnd();
  }

  @Override
  public void planApply(List<CommittedWriteset> batch) {
    getExecutor().getServices().getDatabase().planApply(batch);
  }

  @Override
  public void describeChanges(CommittedWriteset writeset, ChangeReport report) {
    failedCommits.describeChanges(writeset, report);
  }

  @Override
  public CompletableFuture<EngineSnapshot> openSnapshot() {
    // The status after a comparison is then at least as new as its version.
    CompletableFuture<Void> refreshed = getExecutor().getInvalidIndexes().refreshNames();
    return Objects.requireNonNull(run.database, "the engine has not started")
        .openSnapshot()
        .thenCombine(refreshed, (snapshot, done) -> snapshot);
  }

  @Override
  public CompletableFuture<ChangeSource> openChangeSource() {
    return PostgresChangeSource.open(
        Objects.requireNonNull(run.connector, "the engine has not started"), context.certifier());
  }

  @Override
  public CompletableFuture<EngineImage> openImage() {
    Connector connector = Objects.requireNonNull(run.connector, "the engine has not started");
    return PostgresImage.open(
        connector,
        context.directory(),
        new DiskQueue(serverThread, context.reactor()),
        (long) context.cluster().get(PostgresSettings.MAX_BACKUP_WAL_MB) << 20);
  }

  @Override
  public CompletableFuture<Long> measureImageBytes() {
    return new DiskQueue(serverThread, context.reactor())
        .supply(() -> PostgresImage.measureBaseBytes(context.directory()));
  }

  @Override
  public CompletableFuture<Void> stop() {
    run.close();
    return new DiskQueue(serverThread, context.reactor()).perform(server::abort);
  }

  @Override
  public boolean isFull() {
    return run.executor != null && run.executor.isFull();
  }

  private boolean isDiskBound() {
    Prefetcher prefetcher = run.prefetcher;
    return prefetcher != null && prefetcher.isDiskBound();
  }

  @Override
  public boolean hasPendingCommits() {
    return run.executor != null
        && run.executor.getServices().getInPlaceCommitter().hasPendingCommits();
  }

  @Override
  public boolean isResponsive() {
    return run.executor == null || run.executor.isServerResponsive();
  }

  @Override
  public @Nullable String getCallFailure() {
    TransactionExecutor executor = run.executor;
    return executor == null ? null : executor.getServices().getAgentCalls().getWriteFailure();
  }

  @Override
  public List<String> listInvalidIndexes() {
    TransactionExecutor executor = run.executor;
    return executor == null ? List.of() : executor.getInvalidIndexes().getIndexNames();
  }

  @Override
  public void recheckCallFailure() {
    if (run.executor != null) {
      run.executor.getServices().getAgentCalls().recheckWriteFailure();
    }
  }

  @Override
  public @Nullable Long getProcessId() {
    return server.getProcessId();
  }

  @Override
  public void close() {
    // After a failed run, the files are unchecked or can have been replaced.
    PageRecorder recorder =
        CompletableFuture.<@Nullable PageRecorder>supplyAsync(
                () -> {
                  boolean isRunning = !run.isClosed && run.executor != null;
                  run.close();
                  return isRunning ? run.pageRecorder : null;
                },
                context.reactor())
            .join();
    serverThread.shutdownNow();
    scanThread.close();
    scrubThread.close();
    server.close();
    if (recorder != null && context.isReplica()) {
      recorder.recordShutdownCheckpoint();
    }
  }

  private TransactionExecutor getExecutor() {
    return Objects.requireNonNull(run.executor, "the engine has not started");
  }

  private void registerGauge(String name, ToIntFunction<TransactionExecutor> reader) {
    Gauge.builder(
            name,
            () -> {
              TransactionExecutor executor = run.executor;
              return executor == null ? 0 : reader.applyAsInt(executor);
            })
        .register(context.metrics());
  }
}
