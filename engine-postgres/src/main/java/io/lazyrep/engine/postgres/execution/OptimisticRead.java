package io.lazyrep.engine.postgres.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tries a transaction of short plain reads on a shared {@link ReadPipeline}. Any other transaction,
 * and a read that meets anything unusual there, runs as a {@link PostgresTransaction}. Running a
 * read again is safe, because it has no effect and none of its output has been passed on.
 */
final class OptimisticRead implements EngineTransaction, ReplyCollector.Listener {
  private final TransactionExecutor executor;
  private final TransactionStart start;
  private final TransactionListener listener;
  private List<Operation> operations = List.of();
  private ProfileCache.@Nullable Entry[] entries = new ProfileCache.Entry[0];
  private @Nullable PostgresTransaction delegate;
  private boolean hasEnded;

  OptimisticRead(
      TransactionExecutor executor, TransactionStart start, TransactionListener listener) {
    this.executor = executor;
    this.start = start;
    this.listener = listener;
  }

  @Override
  public void run(List<Operation> runOperations, boolean finish) {
    if (delegate != null || !finish || start.isPinned()) {
      getDelegate().run(runOperations, finish);
      return;
    }
    operations = runOperations;
    try {
      entries = executor.getProfiles().findEntries(operations);
    } catch (SqlErrorException exception) {
      refuse(exception.getError());
      return;
    }
    ClientSettings settings = executor.findSettings(start.state(), start.state().settings());
    if (hasOnlyShortReads(new SessionContext(settings, executor.getPool()))) {
      executor.findReadPipeline(settings).add(this);
    } else {
      runAlone();
    }
  }

  private boolean hasOnlyShortReads(SessionContext context) {
    boolean hasStatement = false;
    for (ProfileCache.Entry entry : entries) {
      if (entry == null) {
        continue;
      }
      if (!entry.isWorthPreparing()
          || entry.wasExpensive
          || !executor.getAnalyzer().findFacts(entry.profile, context).isPlainRead()) {
        return false;
      }
      hasStatement = true;
    }
    return hasStatement;
  }

  /**
   * Writes one segment, and calls {@code onSegmentEnd} after it. Returns false if it wrote none.
   */
  boolean write(PooledBackend backend, SessionContext context, Runnable onSegmentEnd) {
    // The schema may have changed while the pipeline waited for its backend.
    if (hasEnded || !hasOnlyShortReads(context)) {
      return false;
    }
    ReplyCollector replies = new ReplyCollector(this);
    SessionVariables variables = new SessionVariables(start.state().variables());
    OperationWriter writer =
        new OperationWriter(executor, start, context, backend, replies, variables);
    long snapshotVersion = executor.getAppliedVersion();
    writer.writeOperations(operations, entries);
    backend.connection.writeSync(
        new ReplyHandler() {
          private boolean hasFailed;

          @Override
          public void onError(PostgresException error) {
            hasFailed = true;
          }

          @Override
          public void onMessage(byte type, ByteBuf message) {
            if (type != 'Z') {
              return;
            }
            if (hasFailed || !writer.isSnapshotValid(snapshotVersion)) {
              runAlone();
            } else {
              complete(
                  replies.takeOutput(),
                  new Outcome.Finished(null, null, false, false),
                  snapshotVersion);
            }
            onSegmentEnd.run();
          }
        });
    return true;
  }

  /** Leaves the pipeline, whose replies to this read are then discarded. */
  void runAlone() {
    if (!hasEnded && delegate == null) {
      getDelegate().run(operations, entries, true);
    }
  }

  /** Keeps the next executions of these statements away from pipelines. */
  void markExpensive() {
    ProfileCache.recordCost(entries, true);
  }

  @Override
  public void onChunk(byte[] messages) {
    markExpensive();
    runAlone();
  }

  @Override
  public void onCopyDecided(boolean hasStarted) {
    throw new IllegalStateException("a plain read started a COPY");
  }

  @Override
  public void resolve(long version) {
    getDelegate().resolve(version);
  }

  @Override
  public void cancel() {
    if (delegate != null) {
      delegate.cancel();
    } else {
      refuse(ExecutionErrors.CANCELED);
    }
  }

  @Override
  public void abort() {
    hasEnded = true;
    if (delegate != null) {
      delegate.abort();
    }
  }

  @Override
  public void setOutputPaused(boolean paused) {
    if (delegate != null) {
      delegate.setOutputPaused(paused);
    }
  }

  void refuse(SqlError error) {
    complete(ReplyCollector.NO_MESSAGES, new Outcome.Aborted(error), executor.getAppliedVersion());
  }

  private void complete(byte[] output, Outcome outcome, long snapshotVersion) {
    if (!hasEnded && delegate == null) {
      hasEnded = true;
      listener.onComplete(output, Completion.of(outcome, snapshotVersion));
    }
  }

  private PostgresTransaction getDelegate() {
    if (delegate == null) {
      delegate = new PostgresTransaction(executor, start, listener);
    }
    return delegate;
  }
}
