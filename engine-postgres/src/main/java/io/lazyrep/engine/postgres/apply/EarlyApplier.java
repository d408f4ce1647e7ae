package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.large.ApplyReport;
import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The large transactions that are open at the applied position. Each is applied early once the
 * certifier has confirmed that it is still open. That only saves time: if it fails or has not
 * started, the stored parts are applied at the commit record.
 */
public final class EarlyApplier {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyApplier.class);

  /** Each of the other open transactions can cause a few restarts. */
  private static final int MAX_RESTART_COUNT = 32;

  /** The unique indexes of assigned object ids and of the functions from prepare_runner. */
  private static final Set<String> SHARED_INDEX_NAMES =
      Set.of("assigned_ids_pkey", "pg_proc_proname_args_nsp_index");

  /**
   * How a replica takes part in the decision on a commit record.
   *
   * @param certifier belongs to {@code scheduler}
   */
  public record Membership(String nodeId, Scheduler scheduler, CertifierClient certifier) {}

  /**
   * What the origin of a large transaction learns from its own replica.
   *
   * @param isInPlace whether the client's transaction stays open, and commits itself
   * @param applied completes with the early apply
   */
  private record Origin(boolean isInPlace, CompletableFuture<EarlyApply> applied) {}

  private static final class OpenTransaction {
    int partCount;
    int restartCount;
    @Nullable EarlyApply apply;

    /** See {@link LargeRecord.Part#isPaced}. */
    boolean isDeferred;

    boolean isConfirmed;

    boolean isInPlace;
    Runnable reporter = () -> {};
    Cancellable reporting = () -> {};
    Cancellable lastReport = () -> {};

    ApplyReport.State getState() {
      if (apply == null) {
        return isInPlace ? ApplyReport.State.READY : ApplyReport.State.APPLYING;
      }
      if (!apply.isIntact()) {
        return ApplyReport.State.FAILED;
      }
      return apply.getApplied().isDone() ? ApplyReport.State.READY : ApplyReport.State.APPLYING;
    }

    void stopReporting() {
      reporting.cancel();
      lastReport.cancel();
    }

    void close() {
      stopReporting();
      if (apply != null) {
        apply.close();
      }
    }
  }

  private final Connector connector;
  private final Map<String, String> settings;
  private final Supplier<RowPlanner> plannerSupplier;
  private final PartStore store;
  private final Counter earlyCommits;
  private final Counter lateCommits;
  private final Map<Long, OpenTransaction> transactions = new HashMap<>();
  private final Map<Long, Origin> origins = new HashMap<>();
  private @Nullable Membership membership;
  private Runnable startListener = () -> {};

  /** The one that the applier waits for. */
  private @Nullable EarlyApply committing;

  EarlyApplier(
      Connector connector,
      ClusterConfig cluster,
      MeterRegistry metrics,
      Supplier<RowPlanner> plannerSupplier) {
    this.connector = connector;
    this.plannerSupplier = plannerSupplier;
    settings = SessionSettings.createApplierSettings(cluster.get(PostgresSettings.FILLFACTOR));
    // A closed connection then frees its locks even during a long statement.
    settings.put("client_connection_check_interval", "50ms");
    // Unlike other trials, that of a large transaction commits. See object-ids.sql.
    settings.put("lazyrep_internal.commits_trial", "on");
    store = new PartStore(connector);
    earlyCommits = metrics.counter("lazyrep.postgres.large_commits", "applied", "early");
    lateCommits = metrics.counter("lazyrep.postgres.large_commits", "applied", "late");
  }

  /** Without this call, nothing is applied early. */
  public void joinCluster(Membership joined) {
    membership = joined;
    transactions.forEach(this::confirmTransaction);
  }

  /** The listener runs whenever {@link #listProcessIds} may have stopped being empty. */
  public void setStartListener(Runnable listener) {
    startListener = listener;
  }

  /** Finds the open transactions after a start. The database must be at a position of the log. */
  CompletableFuture<Void> recoverTransactions(BackendConnection connection) {
    return PartStore.countOpenParts(connection)
        .thenAccept(
            partCounts -> {
              partCounts.forEach((largeId, partCount) -> recordParts(largeId, partCount, false));
              store.deleteObsoleteParts();
            });
  }

  /**
   * Must precede each batch, whose later writesets can need the locks of an aborted transaction.
   */
  void onBatchStarting(List<CommittedWriteset> batch) {
    for (CommittedWriteset writeset : batch) {
      if (LargeRecord.decode(writeset.changes()) instanceof LargeRecord.Retain retain) {
        retainTransactions(retain.openIds());
      }
    }
  }

  /**
   * Stops the unfinished applies whose statements could run client code of {@code newer} as the
   * superuser. It adds statements to the segment of {@code connection} that wait for their end.
   */
  void enqueueOutdatedApplyStops(BackendConnection connection, Catalog older, Catalog newer) {
    for (OpenTransaction open : transactions.values()) {
      EarlyApply apply = open.apply;
      if (apply == null || apply.getApplied().isDone()) {
        continue;
      }
      apply.addOutdatedTables(
          older.getTables().stream()
              .filter(
                  table -> {
                    Table current = newer.findTable(table.name());
                    return current == null || !current.acceptsStatementsOf(table);
                  })
              .map(Table::name)
              .toList());
      if (apply.usesOutdatedTable()) {
        // A backend whose socket is closed still runs its statement for a while.
        connection.enqueue(
            "SELECT lazyrep_pg_terminate_backend($1::int4, 10000)", apply.getProcessId());
        apply.close();
      }
    }
  }

  /** Must follow the commit of each batch. */
  void onBatchApplied(List<CommittedWriteset> batch) {
    for (CommittedWriteset writeset : batch) {
      LargeRecord record = LargeRecord.decode(writeset.changes());
      if (record instanceof LargeRecord.Part part) {
        recordParts(
            part.largeId(),
            part.index() + 1,
            part.isPaced() && part.end() != LargeRecord.End.TRANSACTION);
      } else if (record instanceof LargeRecord.Retain retain) {
        retainTransactions(retain.openIds());
        store.deleteObsoleteParts();
      }
    }
  }

  private void retainTransactions(long[] openIds) {
    for (long largeId : List.copyOf(transactions.keySet())) {
      if (Arrays.stream(openIds).noneMatch(openId -> openId == largeId)) {
        Objects.requireNonNull(transactions.remove(largeId)).close();
        Optional.ofNullable(origins.get(largeId))
            .ifPresent(
                origin -> origin.applied().completeExceptionally(EarlyApply.createRollbackError()));
      }
    }
  }

  private void recordParts(long largeId, int partCount, boolean isDeferred) {
    OpenTransaction open = transactions.get(largeId);
    if (open == null) {
      open = new OpenTransaction();
      transactions.put(largeId, open);
      confirmTransaction(largeId, open);
    }
    open.partCount = Math.max(open.partCount, partCount);
    if (open.apply != null) {
      open.apply.setStoredPartCount(open.partCount);
    }
    open.isDeferred = isDeferred;
    startIfDue(largeId, open);
  }

  /** The log of a restored backup never ends the transactions that were open in it. */
  private void confirmTransaction(long largeId, OpenTransaction open) {
    Membership member = membership;
    if (member != null) {
      open.reporting =
          member
              .certifier()
              .submit(
                  new Command.ReadApplyReports(largeId),
                  result -> {
                    if (result instanceof CommandResult.ApplyReports) {
                      startReporting(member, largeId, open);
                      startIfDue(largeId, open);
                    }
                  });
    }
  }

  private void startReporting(Membership member, long largeId, OpenTransaction open) {
    Origin origin = origins.get(largeId);
    open.isConfirmed = true;
    open.isInPlace = origin != null && origin.isInPlace();
    open.reporter =
        () -> {
          open.lastReport.cancel();
          open.lastReport =
              member
                  .certifier()
                  .submit(
                      new Command.ReportApply(largeId, member.nodeId(), open.getState()),
                      result -> {});
        };
    open.reporting = member.scheduler().scheduleRepeating(ApplyReport.INTERVAL, open.reporter);
    open.reporter.run();
  }

  private void startIfDue(long largeId, OpenTransaction open) {
    if (!open.isConfirmed || open.isDeferred || open.isInPlace || open.apply != null) {
      return;
    }
    Origin origin = origins.get(largeId);
    EarlyApply apply = new EarlyApply(largeId, open.partCount, connector.getEventLoop());
    open.apply = apply;
    apply.start(() -> connect(true), plannerSupplier.get(), origin != null);
    apply
        .getApplied()
        .whenComplete(
            (done, failure) -> {
              boolean isOpen = Objects.equals(transactions.get(largeId), open);
              if (!apply.equals(open.apply)
                  || (isOpen && isCollision(failure) && tryRestart(largeId, open))) {
                return;
              }
              if (isOpen) {
                open.reporter.run();
                if (failure != null) {
                  LOG.warn("cannot apply a large transaction early: {}", failure.getMessage());
                }
              }
              if (origin != null && failure == null) {
                origin.applied().complete(apply);
              } else if (origin != null) {
                origin.applied().completeExceptionally(failure);
              }
            });
    startListener.run();
  }

  private static boolean isCollision(@Nullable Throwable failure) {
    return failure instanceof PostgresException error
        && (error.getSqlState().equals("40P01")
            || SHARED_INDEX_NAMES.contains(error.getField('n')));
  }

  /**
   * Rolls back the early apply of a schema change, and starts it again. Changes that do not
   * conflict can still need the same object id, or create the same role's runner. The new apply
   * waits for the other change, and then finds its rows committed.
   */
  private boolean tryRestart(long largeId, OpenTransaction open) {
    EarlyApply previous = open.apply;
    if (previous == null || !previous.hasDdl() || open.restartCount == MAX_RESTART_COUNT) {
      return false;
    }
    open.restartCount++;
    open.apply = null;
    Origin origin = origins.get(largeId);
    if (origin != null && origin.applied().isDone()) {
      addOrigin(largeId, origin.isInPlace());
    }
    previous.close();
    startIfDue(largeId, open);
    open.reporter.run();
    return true;
  }

  private CompletableFuture<BackendConnection> connect(boolean hasLowPriority) {
    return connector
        .connectAsSuperuser(settings)
        .thenApply(
            connection -> {
              if (hasLowPriority) {
                connector.onClientBackend(connection);
              }
              return connection;
            });
  }

  /**
   * Returns the transaction of a commit record once all of its parts are applied. The caller
   * commits it, and then calls {@link #endCommit}, also after a failure.
   */
  CompletableFuture<EarlyApply> beginCommit(long largeId) {
    OpenTransaction open = transactions.remove(largeId);
    if (open != null) {
      open.stopReporting();
    }
    EarlyApply early = open == null ? null : open.apply;
    if (early == null) {
      return applyLate(largeId);
    }
    committing = early;
    early.setStoredPartCount(Integer.MAX_VALUE);
    return early
        .getApplied()
        // This finds a backend that was terminated while it was idle.
        .thenCompose(applied -> early.getConnection().query("SELECT"))
        .thenApply(
            result -> {
              earlyCommits.increment();
              return early;
            })
        .exceptionallyCompose(
            failure -> {
              early.close();
              return applyLate(largeId);
            });
  }

  private CompletableFuture<EarlyApply> applyLate(long largeId) {
    lateCommits.increment();
    EarlyApply late = new EarlyApply(largeId, Integer.MAX_VALUE, connector.getEventLoop());
    committing = late;
    late.start(() -> connect(false), plannerSupplier.get(), false);
    return late.getApplied().thenApply(applied -> late);
  }

  void endCommit() {
    if (committing != null) {
      committing.close();
      committing = null;
    }
  }

  /** Returns the backend that the applier waits for, or 0. */
  int getCommittingProcessId() {
    return committing == null ? 0 : committing.getProcessId();
  }

  /** Lists the backends that are applying parts early, with 0 for one that is connecting. */
  public List<Integer> listProcessIds() {
    return transactions.values().stream()
        .map(open -> open.apply)
        .filter(apply -> apply != null && !apply.getApplied().isDone())
        .map(EarlyApply::getProcessId)
        .toList();
  }

  /** Rolls back the early apply with {@code processId}, if there is one. It blocks the applier. */
  public void preemptApply(int processId) {
    for (Map.Entry<Long, OpenTransaction> entry : transactions.entrySet()) {
      EarlyApply apply = entry.getValue().apply;
      if (apply != null && apply.isIntact() && apply.getProcessId() == processId) {
        LOG.warn("rolling back a large transaction, because the applier waits for its locks");
        if (!tryRestart(entry.getKey(), entry.getValue())) {
          apply.close();
        }
      }
    }
  }

  /**
   * Rolls back the early apply with {@code blockerProcessId} if that with {@code waiterProcessId}
   * has a lower id. Two can wait for a catalog row, in another order on each replica, and neither
   * would become ready on enough of them.
   */
  public void resolveWait(int waiterProcessId, int blockerProcessId) {
    Optional<Long> waiterId = findLargeId(waiterProcessId);
    if (waiterId.isPresent()
        && findLargeId(blockerProcessId).filter(id -> id > waiterId.get()).isPresent()) {
      preemptApply(blockerProcessId);
    }
  }

  private Optional<Long> findLargeId(int processId) {
    return transactions.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().apply != null
                    && entry.getValue().apply.getProcessId() == processId)
        .map(Map.Entry::getKey)
        .findAny();
  }

  /**
   * Announces a transaction of this replica before its first part. The future completes with its
   * early apply here, which is also the trial of a schema change. {@link #removeOrigin} must
   * follow.
   */
  public CompletableFuture<?> addOrigin(long largeId, boolean isInPlace) {
    Origin origin = new Origin(isInPlace, new CompletableFuture<>());
    origins.put(largeId, origin);
    return origin.applied();
  }

  /** Runs {@code check} after the origin's early apply, and again if a restart interrupts it. */
  <T> CompletableFuture<T> checkOwnApply(
      long largeId, Function<StepRunner, CompletableFuture<T>> check) {
    Origin origin = Objects.requireNonNull(origins.get(largeId));
    return origin
        .applied()
        .thenCompose(apply -> check.apply(apply.getRunner()))
        .exceptionallyCompose(
            failure ->
                origins.getOrDefault(largeId, origin).equals(origin)
                    ? CompletableFuture.failedFuture(failure)
                    : checkOwnApply(largeId, check));
  }

  public void removeOrigin(long largeId) {
    origins.remove(largeId);
  }

  /** Ends with the run of the engine. */
  public void close() {
    membership = null;
    List<OpenTransaction> closed = List.copyOf(transactions.values());
    transactions.clear();
    closed.forEach(OpenTransaction::close);
    endCommit();
  }
}
