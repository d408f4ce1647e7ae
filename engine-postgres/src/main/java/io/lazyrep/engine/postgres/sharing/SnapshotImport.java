package io.lazyrep.engine.postgres.sharing;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import io.lazyrep.engine.postgres.transaction.ExportedSnapshot;
import io.lazyrep.engine.postgres.transaction.PostgresTransaction;
import io.lazyrep.engine.postgres.transaction.Run;
import io.lazyrep.engine.postgres.transaction.TransactionServices;
import io.lazyrep.replica.engine.HomeContext;
import io.lazyrep.replica.engine.TransactionListener;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Continues a shared transaction on its {@link ReservedBackend}, which imports its snapshot and
 * repeats its completed runs. That restores its writes and its locks.
 */
final class SnapshotImport implements TransactionListener {
  private static final Duration LOCK_CHECK_INTERVAL = Duration.ofMillis(50);

  private enum State {
    REPEATING,
    IMPORTED,
    ENDED
  }

  private final SharedTransaction shared;
  private final TransactionServices services;
  private final TransactionStart start;
  private final TransactionListener listener;
  private final List<RunHistory.Entry> history;
  private State state = State.REPEATING;
  private int repeatedCount;
  private Cancellable lockCheck = () -> {};
  private @Nullable PostgresTransaction solo;

  /** The run whose completion the agent awaits, until {@code solo} has it. */
  private @Nullable Run request;

  private @Nullable HomeContext pendingLease;
  private @Nullable SqlError abortError;

  SnapshotImport(
      SharedTransaction shared,
      TransactionServices services,
      TransactionStart start,
      TransactionListener listener,
      List<RunHistory.Entry> history) {
    this.shared = shared;
    this.services = services;
    this.start = start;
    this.listener = listener;
    this.history = history;
  }

  void start(ExportedSnapshot snapshot, SharedTransaction.Owner owner) {
    if (state != State.REPEATING) {
      return;
    }
    // A new transaction would lack the snapshot, so the first run cannot start again.
    solo =
        new PostgresTransaction(
            services,
            start,
            this,
            (operations, finish) -> abortWith(ExecutionErrors.BLOCKED_APPLIER));
    solo.adoptBackend(shared.takeReservedBackend());
    if (!InjectedFault.SKIP_SNAPSHOT_IMPORT.isEnabled()) {
      solo.importSnapshot(snapshot);
    }
    owner.setSoloTransaction(solo);
    scheduleLockCheck();
    repeatNextRun();
  }

  private void repeatNextRun() {
    Run run = history.get(repeatedCount).statement().run();
    getSolo().run(run.operations(), run.entries(), false);
  }

  /**
   * A repetition that waits for a lock has lost it to a transaction that it should have blocked.
   * That one can in turn wait for this one, outside the server.
   */
  private void scheduleLockCheck() {
    Runnable check =
        () -> getSolo().checkLockWait().thenAcceptAsync(this::onLockCheck, services.getScheduler());
    lockCheck = services.getScheduler().schedule(LOCK_CHECK_INTERVAL, check);
  }

  private void onLockCheck(boolean isWaiting) {
    if (state == State.REPEATING && isWaiting) {
      abortWith(ExecutionErrors.BLOCKED_APPLIER);
    } else if (state == State.REPEATING) {
      scheduleLockCheck();
    }
  }

  private void onRepetitionEnd(Outcome outcome) {
    shared.releaseSnapshot();
    ShareableRun repeated = history.get(repeatedCount++).statement();
    if (outcome instanceof Outcome.Aborted aborted) {
      abortWith(aborted.error());
    } else if (hasMissedSchemaChange(repeated)) {
      abortWith(ExecutionErrors.SCHEMA_CHANGED);
    } else if (!(outcome instanceof Outcome.Open)) {
      // Its locks would have blocked the applier, which aborts their holder.
      abortWith(ExecutionErrors.BLOCKED_APPLIER);
    } else if (repeatedCount < history.size()) {
      repeatNextRun();
    } else {
      state = State.IMPORTED;
      lockCheck.cancel();
      if (pendingLease != null) {
        getSolo().enterLease(pendingLease);
      }
      if (request != null) {
        passRequest(request);
      }
      shared.onImportEnd();
    }
  }

  /**
   * Whether the locks of {@code repeated}, which it has from now on, can have been in the way of a
   * schema change since the snapshot. The repetition of a write must also have the same meaning.
   */
  private boolean hasMissedSchemaChange(ShareableRun repeated) {
    List<Long> names = repeated.facts().analysis().definitions();
    return !repeated.facts().validity().isCurrent()
        && (repeated.isWrite()
            || names == null
            || services
                .getDatabase()
                .getExclusiveLocks()
                .wasLockedAfter(shared.getSnapshotVersion(), names));
  }

  void run(Run run) {
    request = run;
    if (state == State.IMPORTED) {
      passRequest(run);
    } else if (abortError != null) {
      reportAbort(abortError);
    }
  }

  private void passRequest(Run run) {
    request = null;
    getSolo().run(run.operations(), run.entries(), run.finishes());
  }

  void enterLease(HomeContext context) {
    if (state == State.IMPORTED) {
      getSolo().enterLease(context);
    } else {
      pendingLease = context;
    }
  }

  void cancel() {
    if (request != null) {
      abortWith(ExecutionErrors.CANCELED);
    } else if (state == State.IMPORTED) {
      getSolo().cancel();
    }
  }

  void abortWith(SqlError error) {
    if (state != State.ENDED) {
      abortError = error;
      abort();
      if (request != null) {
        reportAbort(error);
      }
    }
  }

  void abort() {
    state = State.ENDED;
    lockCheck.cancel();
    if (solo != null) {
      solo.abort();
    }
    shared.onImportEnd();
  }

  boolean hasFailed() {
    return abortError != null;
  }

  private void reportAbort(SqlError error) {
    request = null;
    listener.onComplete(
        ReplyCollector.NO_MESSAGES,
        Completion.of(new Outcome.Aborted(error), shared.getSnapshotVersion()));
  }

  @Override
  public void onComplete(byte[] messages, Completion completion) {
    if (state == State.REPEATING) {
      onRepetitionEnd(completion.outcome());
    } else {
      listener.onComplete(messages, completion);
    }
  }

  /** A repetition has such a result only after a schema change. */
  @Override
  public void onOutput(byte[] messages) {
    if (state == State.REPEATING) {
      abortWith(ExecutionErrors.SCHEMA_CHANGED);
    } else {
      listener.onOutput(messages);
    }
  }

  /** Only user code takes an advisory lock, and only a schema change lets a run reach any. */
  @Override
  public void onLockCall(LockCall call, Consumer<Boolean> resultCallback) {
    if (state == State.REPEATING) {
      abortWith(ExecutionErrors.SCHEMA_CHANGED);
    } else {
      listener.onLockCall(call, resultCallback);
    }
  }

  private PostgresTransaction getSolo() {
    return Objects.requireNonNull(solo);
  }
}
