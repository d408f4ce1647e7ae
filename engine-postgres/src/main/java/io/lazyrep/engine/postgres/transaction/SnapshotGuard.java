package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.apply.SnapshotGate;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.connection.SnapshotUse;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.sql.StatementKind;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the rule of {@link SnapshotGate} for one transaction. The check directly precedes the
 * first statement that needs a snapshot, because {@code SET TRANSACTION} and {@code LOCK TABLE}
 * rely on having none. It is also valid for a snapshot that an earlier request has taken.
 */
public final class SnapshotGuard implements SnapshotGate.CheckListener {
  private enum State {
    /** No statement has read rows. */
    UNUSED,
    /** The current run contains the check. */
    CHECKING,
    /** The current run takes the snapshot while no parallel batch can start. */
    UNCHECKED,
    CONSISTENT,
    PARTIAL
  }

  private final SnapshotGate gate;
  private final BackendConnection connection;
  private final long appliedVersion;
  private State state = State.UNUSED;
  private int runCount;
  private boolean hasSentQuery;

  /** Whether the transaction can have waited, for its client or a lock, before its snapshot. */
  private boolean mayHaveWaited;

  private @Nullable LongConsumer versionListener;
  private Cancellable parallelBatchExclusion = () -> {};
  private Cancellable commitDelay = () -> {};

  /** The transaction's first request follows the apply of {@code appliedVersion}. */
  public SnapshotGuard(SnapshotGate gate, BackendConnection connection, long appliedVersion) {
    this.gate = gate;
    this.connection = connection;
    this.appliedVersion = appliedVersion;
  }

  /** Makes it read the version of a snapshot that is taken after a wait, for {@code listener}. */
  void setVersionListener(LongConsumer listener) {
    versionListener = listener;
  }

  /** Must precede the requests of each run. */
  void beginRun() {
    mayHaveWaited |= runCount++ > 0;
    if (state == State.UNUSED) {
      commitDelay.cancel();
      commitDelay = gate.delayCommits();
    }
  }

  /** Takes the place of {@link #beginRun} at READ COMMITTED. No parallel batch may be running. */
  void beginRunWithoutParallelBatches() {
    state = State.CONSISTENT;
    parallelBatchExclusion.cancel();
    parallelBatchExclusion = gate.excludeParallelBatches();
  }

  /** Must precede the requests for {@code entries[index]}. */
  void beforeOperation(
      Operation operation,
      int index,
      ProfileCache.@Nullable Entry[] entries,
      ReplyCollector replies) {
    ProfileCache.Entry entry = entries[index];
    mayHaveWaited |= entry != null && entry.profile.kind() == StatementKind.LOCK;
    if (entry == null
        || !(operation instanceof Operation.Bind || operation instanceof Operation.Query)
        || !SnapshotUse.requiresSnapshot(entry.profile.kind())) {
      return;
    }
    hasSentQuery = true;
    if (state != State.UNUSED) {
      return;
    }
    protectStatements(
        hasOnlyShortQueries(entries), replies.createHandler(index, ReplyCollector.Filter.NONE));
    readVersionAfterWait();
    if (isRepeatable()) {
      commitDelay.cancel();
    } else if (state == State.CHECKING) {
      // The commits wait for this reply.
      connection.writeWithoutReply(FrontendMessages::writeFlush);
    }
  }

  /** A transaction that has only locked tables must not conflict with their previous holders. */
  void beforeFinish() {
    if (!hasSentQuery) {
      readVersionAfterWait();
    }
  }

  private void readVersionAfterWait() {
    LongConsumer listener = versionListener;
    if (listener != null && mayHaveWaited && connection.getTransactionStatus() != 'E') {
      connection
          .enqueue("SELECT lazyrep_internal.read_snapshot_version()")
          .thenAccept(result -> listener.accept(result.getOnlyRow().getLong(0)));
    }
  }

  /** Whether a statement of the client has needed a snapshot. */
  boolean hasSentQuery() {
    return hasSentQuery;
  }

  /**
   * Must precede the first statement that reads rows.
   *
   * @param areShortQueries whether the statements of the run take a snapshot and end soon, so that
   *     they may exclude parallel batches instead of running the check
   */
  public void protectStatements(boolean areShortQueries, ReplyHandler errorHandler) {
    Cancellable exclusion = gate.trySkipCheck(appliedVersion, areShortQueries);
    if (exclusion != null) {
      state = State.UNCHECKED;
      parallelBatchExclusion = exclusion;
    } else {
      state = State.CHECKING;
      gate.writeCheck(connection, appliedVersion, errorHandler, this);
    }
  }

  private static boolean hasOnlyShortQueries(ProfileCache.@Nullable Entry[] entries) {
    for (ProfileCache.Entry entry : entries) {
      if (entry != null
          && (entry.speed.mayRunLong()
              || (entry.profile.kind() != StatementKind.QUERY
                  && entry.profile.kind() != StatementKind.DML))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void onWholeSnapshot() {
    state = State.CONSISTENT;
    commitDelay.cancel();
  }

  @Override
  public void onPartialSnapshot() {
    state = State.PARTIAL;
  }

  /** Must follow the last reply of each run. An error may have preceded the snapshot. */
  void endRun(boolean hasError) {
    if (state == State.UNCHECKED || state == State.CHECKING) {
      state = state == State.UNCHECKED && !hasError ? State.CONSISTENT : State.UNUSED;
    }
    close();
  }

  /** Whether the next run can take the snapshot, and so should wait while the gate is closed. */
  boolean isUnused() {
    return state == State.UNUSED;
  }

  /** Whether a statement has needed a snapshot, so that a query of the agent changes nothing. */
  boolean hasTakenSnapshot() {
    return hasSentQuery && state != State.UNUSED;
  }

  /** Whether the check has failed, so that no statement has read a row. */
  boolean isPartial() {
    return state == State.PARTIAL;
  }

  /** Whether a new transaction can repeat everything that this one has run. */
  boolean isRepeatable() {
    return runCount == 1;
  }

  /** The caller must discard all replies that have not arrived. */
  public void close() {
    parallelBatchExclusion.cancel();
    commitDelay.cancel();
  }
}
