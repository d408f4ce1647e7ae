package io.lazyrep.engine.postgres.readgroup;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import io.lazyrep.engine.postgres.sharing.BackendSharing;
import io.lazyrep.engine.postgres.sharing.SharedTransaction;
import io.lazyrep.engine.postgres.transaction.PostgresTransaction;
import io.lazyrep.engine.postgres.transaction.Run;
import io.lazyrep.engine.postgres.transaction.TransactionServices;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.HomeContext;
import io.lazyrep.replica.engine.TransactionListener;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An attempt that becomes a {@link SharedTransaction} on a busy replica, joins a {@link ReadGroup}
 * if it is one short read, and otherwise runs alone. A read has no effect, so it also runs alone
 * after anything unusual has happened to its group.
 */
public final class GroupableTransaction implements EngineTransaction, SharedTransaction.Owner {
  final TransactionStart start;
  List<Operation> operations = List.of();
  ProfileCache.@Nullable Entry[] entries = new ProfileCache.Entry[0];

  private final TransactionServices services;
  private final ReadGrouper grouper;
  private final BackendSharing sharing;
  private final TransactionListener listener;
  private @Nullable PostgresTransaction soloTransaction;
  private @Nullable SharedTransaction sharedTransaction;
  private boolean isGrouped;

  public GroupableTransaction(
      TransactionServices services,
      ReadGrouper grouper,
      BackendSharing sharing,
      TransactionStart start,
      TransactionListener listener) {
    this.services = services;
    this.grouper = grouper;
    this.sharing = sharing;
    this.start = start;
    this.listener = listener;
  }

  @Override
  public void run(List<Operation> runOperations, boolean finish) {
    if (sharedTransaction != null) {
      sharedTransaction.run(runOperations, finish);
      return;
    } else if (soloTransaction != null || start.isPinned()) {
      getSoloTransaction().run(runOperations, finish);
      return;
    }
    operations = runOperations;
    isGrouped = true;
    try {
      entries = services.getProfiles().findEntries(operations);
    } catch (SqlErrorException exception) {
      refuse(exception.getError());
      return;
    }
    sharedTransaction =
        sharing.createTransaction(start, listener, this, new Run(operations, entries, finish));
    isGrouped = sharedTransaction == null && finish;
    if (sharedTransaction != null) {
      sharedTransaction.start();
    } else if (!finish) {
      getSoloTransaction().run(operations, entries, false);
    } else if (!grouper.tryAdd(this)) {
      runAlone();
    }
  }

  void refuse(SqlError error) {
    if (isGrouped) {
      isGrouped = false;
      listener.onComplete(ReplyCollector.NO_MESSAGES, Completion.of(new Outcome.Aborted(error), 0));
    }
  }

  /** Whether it still waits for its group. */
  boolean isGrouped() {
    return isGrouped;
  }

  void complete(byte[] messages, long snapshotVersion) {
    if (isGrouped) {
      isGrouped = false;
      listener.onComplete(
          messages, Completion.of(new Outcome.Finished(null, null, false, false), snapshotVersion));
    }
  }

  void runAlone() {
    if (isGrouped) {
      isGrouped = false;
      getSoloTransaction().run(operations, entries, true);
    }
  }

  @Override
  public void commitLocalState(long version) {
    getSoloTransaction().commitLocalState(version);
  }

  @Override
  public void enterLease(HomeContext context) {
    sharing.requireNativeLocks();
    if (sharedTransaction != null) {
      sharedTransaction.enterLease(context);
    } else {
      getSoloTransaction().enterLease(context);
    }
  }

  @Override
  public TableSet listLockedTables() {
    return getSoloTransaction().listLockedTables();
  }

  @Override
  public CompletableFuture<Void> confirmLocks() {
    return getSoloTransaction().confirmLocks();
  }

  @Override
  public CompletableFuture<Void> confirmFinish() {
    return getSoloTransaction().confirmFinish();
  }

  @Override
  public boolean hasLostLocks() {
    return getSoloTransaction().hasLostLocks();
  }

  @Override
  public void prepareCommit() {
    getSoloTransaction().prepareCommit();
  }

  @Override
  public void commitInPlace(long version) {
    getSoloTransaction().commitInPlace(version);
  }

  @Override
  public CompletableFuture<Map<String, String>> readLockSettings() {
    return getSoloTransaction().readLockSettings();
  }

  @Override
  public void cancel() {
    if (isGrouped) {
      refuse(ExecutionErrors.CANCELED);
    } else if (sharedTransaction != null) {
      sharedTransaction.cancel();
    } else if (soloTransaction != null) {
      soloTransaction.cancel();
    }
  }

  @Override
  public void abort() {
    isGrouped = false;
    if (sharedTransaction != null) {
      sharedTransaction.abort();
    } else if (soloTransaction != null) {
      soloTransaction.abort();
    }
  }

  @Override
  public void setOutputPaused(boolean paused) {
    getSoloTransaction().setOutputPaused(paused);
  }

  @Override
  public boolean hasEnded() {
    return (soloTransaction != null && soloTransaction.hasEnded())
        || (sharedTransaction != null && sharedTransaction.hasEnded());
  }

  @Override
  public boolean isSuspended() {
    return soloTransaction != null && soloTransaction.isSuspended();
  }

  @Override
  public boolean needsBackendForLockTimeout() {
    return soloTransaction != null && soloTransaction.needsBackendForLockTimeout();
  }

  /**
   * Repeats the first run after a suspension, or if its snapshot had a part of a parallel batch.
   */
  private void restartTransaction(List<Operation> firstOperations, boolean finish) {
    PostgresTransaction previous = getSoloTransaction();
    soloTransaction = null;
    getSoloTransaction().inheritState(previous);
    getSoloTransaction().run(firstOperations, finish);
  }

  @Override
  public void setSoloTransaction(PostgresTransaction transaction) {
    soloTransaction = transaction;
  }

  @Override
  public PostgresTransaction getSoloTransaction() {
    if (soloTransaction == null) {
      soloTransaction =
          new PostgresTransaction(services, start, listener, this::restartTransaction);
    }
    return soloTransaction;
  }
}
