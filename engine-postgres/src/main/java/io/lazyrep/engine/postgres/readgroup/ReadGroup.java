package io.lazyrep.engine.postgres.readgroup;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.apply.SnapshotGate;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.pool.Borrower;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import io.lazyrep.engine.postgres.server.ReloadMonitor;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.session.SessionVariables;
import io.lazyrep.engine.postgres.transaction.OperationWriter;
import io.lazyrep.engine.postgres.transaction.SettingTracker;
import io.lazyrep.engine.postgres.transaction.SnapshotGuard;
import io.lazyrep.engine.postgres.transaction.TransactionServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Short plain reads of several sessions in one pipeline segment: one write, one snapshot and one
 * reply. Each member's required version was applied before the group was sent.
 *
 * <p>After an error, a notice, a large result, a timeout or a reload of the configuration, all
 * members run again alone, which gives each its own outcome.
 */
final class ReadGroup implements Borrower, ReplyCollector.Listener {
  /** A statement that is usually short can be slow for other parameters. */
  private static final Duration TIMEOUT = Duration.ofMillis(100);

  private record Execution(
      GroupableTransaction read, OperationWriter writer, ReplyCollector replies) {}

  private final TransactionServices services;
  private final ReadGrouper grouper;
  private final ClientSettings settings;
  private final List<GroupableTransaction> members;
  private final Runnable endCallback;
  private final List<Execution> executions = new ArrayList<>();
  private @Nullable PooledBackend backend;
  private Cancellable timeout = () -> {};
  private @Nullable SnapshotGuard snapshotGuard;
  private long snapshotVersion;
  private boolean isEnded;
  private boolean isConfigurationChecked;

  ReadGroup(
      TransactionServices services,
      ReadGrouper grouper,
      ClientSettings settings,
      List<GroupableTransaction> members,
      Runnable endCallback) {
    this.services = services;
    this.grouper = grouper;
    this.settings = settings;
    this.members = members;
    this.endCallback = endCallback;
  }

  @Override
  public void onAcquired(PooledBackend acquired) {
    backend = acquired;
    timeout = services.getScheduler().schedule(TIMEOUT, this::runIndividuallyAsSlow);
    if (acquired.settings == settings) {
      writeMembers(acquired);
      return;
    }
    acquired
        .applySettings(settings)
        .whenComplete(
            (applied, failure) -> {
              if (failure != null) {
                runIndividually();
              } else if (!isEnded) {
                writeMembers(acquired);
              }
            });
  }

  private void writeMembers(PooledBackend acquired) {
    SnapshotGate gate = services.getDatabase().getSnapshotGate();
    CompletableFuture<Void> opening = gate.getOpening();
    if (opening != null) {
      opening.thenRun(
          () -> {
            if (!isEnded) {
              writeMembers(acquired);
            }
          });
      return;
    }
    AnalysisContext context = new AnalysisContext(settings, services.getPool());
    snapshotVersion = services.getAppliedVersion();
    if (settings.hasDefaultIsolation()) {
      // The members must share the snapshot of the check.

      acquired.connection.writeInternalStatement(
          "BEGIN ISOLATION LEVEL REPEATABLE READ", ReplyHandler.IGNORE);
    }
    // After a failed check the backend skips all members, so each gets an error.
    snapshotGuard = new SnapshotGuard(gate, acquired.connection, snapshotVersion);
    snapshotGuard.protectStatements(true, ReplyHandler.IGNORE);
    acquired.runsUnwrappedReads = true;
    acquired.connection.setNoticeListener(notice -> runIndividuallyAsSlow());
    for (GroupableTransaction read : members) {
      if (read.isGrouped() && grouper.canJoinGroup(read, context)) {
        ReplyCollector replies = new ReplyCollector(this);
        OperationWriter writer =
            new OperationWriter(
                services,
                read.start,
                context,
                acquired,
                replies,
                new SessionVariables(read.start.state().variables()));
        writer.writeOperations(read.operations, read.entries);
        executions.add(new Execution(read, writer, replies));
      }
    }
    ReloadMonitor reloadMonitor = services.getReloadMonitor();
    isConfigurationChecked = reloadMonitor == null;
    if (reloadMonitor != null) {
      acquired
          .connection
          .enqueue(ReloadMonitor.LOAD_TIME_QUERY)
          .thenAccept(loadTime -> isConfigurationChecked = reloadMonitor.isChecked(loadTime));
    }
    ReplyHandler syncHandler = (type, message) -> completeMembers();
    acquired.connection.writeSync(syncHandler);
    acquired.connection.flush();
  }

  private void completeMembers() {
    if (isEnded) {
      return;
    }
    for (Execution execution : executions) {
      if (isConfigurationChecked
          && execution.replies().getError() == null
          && !execution.writer().hasTypeMismatch()
          && execution.writer().getSnapshotCheck().isSnapshotValid(snapshotVersion)) {
        execution.read().complete(execution.replies().takeOutput(), snapshotVersion);
      }
    }
    runIndividually();
  }

  /** It is unknown which member is the cause, so each statement must prove its speed again. */
  private void runIndividuallyAsSlow() {
    for (GroupableTransaction read : members) {
      for (ProfileCache.Entry entry : read.entries) {
        if (entry != null && !isEnded) {
          entry.speed.reset();
        }
      }
    }
    runIndividually();
  }

  /** Releases the backend, and runs the members that have no result. */
  private void runIndividually() {
    if (isEnded) {
      return;
    }
    isEnded = true;
    timeout.cancel();
    if (snapshotGuard != null) {
      snapshotGuard.close();
    }
    if (backend != null) {
      backend.release();
    }
    members.forEach(GroupableTransaction::runAlone);
    endCallback.run();
  }

  @Override
  public void onChunk(byte[] messages) {
    runIndividuallyAsSlow();
  }

  @Override
  public void onCopyDecided(boolean hasStarted) {
    throw new IllegalStateException("a plain read cannot start a copy");
  }

  @Override
  public void abortWith(SqlError error) {
    if (backend == null) {
      // The pool has refused a backend, and would refuse each read too.
      members.forEach(read -> read.refuse(error));
    }
    runIndividually();
  }

  @Override
  public ClientSettings getSettings() {
    return settings;
  }

  @Override
  public boolean isInteractive() {
    return false;
  }

  @Override
  public boolean acceptsCustomSetting(String name) {
    return members.stream().allMatch(read -> SettingTracker.hasDefined(read.start.state(), name));
  }
}
