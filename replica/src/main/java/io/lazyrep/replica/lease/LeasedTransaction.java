package io.lazyrep.replica.lease;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome.LeaseRefused;
import io.lazyrep.core.lease.HomeRequest;
import io.lazyrep.core.lease.RowDependencies;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.writeset.Definitions;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.HomeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The leases, the passages of the gate and the commit of one attempt at home. */
public final class LeasedTransaction implements HomeContext {
  /** The writers of a busy table wait for its lease, so the holder may be idle only this long. */
  static final Duration BUSY_IDLE_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration SCHEMA_DRAIN_TIMEOUT = Duration.ofMillis(1500);

  /** The attempt. */
  public interface Listener {
    /** Unless only its analysis is outdated, the attempt must abort. Nothing was submitted. */
    void onRefused(LeaseRefused.Reason reason);

    /** The attempt must abort. Nothing was submitted. */
    void onLocksLost();

    /** From now on only its verdict or the end of its epoch ends the engine's transaction. */
    void onSubmitted();

    /** The engine's transaction must commit as {@code version}. */
    void onCertified(long version);

    /** The verdict may be reported, because a commit is visible. */
    void onDecided(Verdict verdict, boolean wasRolledBack);
  }

  /** Each state can change to any later one, except that only the second leads to the third. */
  private enum State {
    OPEN,
    /** It has returned a writeset, and awaits its verification and its dispatcher's request. */
    FINISHED,
    /** Its writeset is submitted, and is neither visible nor refused. */
    PENDING,
    CLOSED
  }

  private final HomeRole role;
  private final HomeServices services;
  private final long epochNumber;
  private final long startNanos;
  private final Listener listener;

  /** Its leases, gate entries and verifications, in the order in which {@link #close} ends them. */
  private final List<Cancellable> registrations = new ArrayList<>();

  private State state = State.OPEN;
  private @Nullable HomeEpoch epoch;
  private @Nullable EngineTransaction transaction;
  private Command.@Nullable Certify commit;
  private TableSet requestedTables = TableSet.NONE;
  private TableSet leasedTables = TableSet.NONE;

  /** That of the request in progress. */
  private TableSet footprint = TableSet.NONE;

  private Cancellable admission = () -> {};
  private Cancellable multiSnapshotEntry = () -> {};
  private Cancellable idleTimer = () -> {};
  private @Nullable Writeset finishedWriteset;

  /** The latest check of its locks, and the event that has started it. */
  private CompletableFuture<Void> verification = CompletableFuture.completedFuture(null);

  private long verificationNumber;

  /** The event of the end of its last request that can have taken a lock. */
  private long lastLockNumber;

  /** Whether the engine is being called with a request. One that ends inside has run no query. */
  private boolean isStartingRequest;

  private boolean isVerified;
  private boolean wasMultiSnapshot;
  private boolean hasBusyTable;

  LeasedTransaction(
      HomeRole role, HomeServices services, long epochNumber, long startNanos, Listener listener) {
    this.startNanos = startNanos;
    this.role = role;
    this.services = services;
    this.epochNumber = epochNumber;
    this.listener = listener;
  }

  /** Must precede the first run of {@code engineTransaction} under the lease. Idempotent. */
  public void attach(EngineTransaction engineTransaction) {
    if (transaction == null) {
      transaction = engineTransaction;
      engineTransaction.enterLease(this);
    }
  }

  /**
   * Runs {@code task} once {@code request} may run, which can be inside this call, or refuses it.
   *
   * @param continuesStatement whether the engine counts the request as running already
   */
  public void admitRequest(
      HomeRequest request, List<Operation> operations, boolean continuesStatement, Runnable task) {
    idleTimer.cancel();
    WaitChain chain = new WaitChain();
    chain.addStep(next -> role.awaitNaming(epochNumber, next));
    chain.addStep(next -> awaitGrants(request, operations, next));
    chain.addStep(this::awaitApply);
    chain.addStep(next -> awaitWriterDrains(request, next));
    chain.addStep(next -> awaitPendingCommits(request, next));
    if (!continuesStatement) {
      chain.addStep(next -> getGate().awaitOpenTables(this, request.accessedTables(), next));
    }
    admission = chain;
    chain.start(
        () -> {
          if (!continuesStatement
              && services.schemaVersion().getAsLong() > request.analysisVersion()) {
            endRequest();
            listener.onRefused(LeaseRefused.Reason.OUTDATED_ANALYSIS);
          } else {
            isStartingRequest = true;
            task.run();
            isStartingRequest = false;
          }
        });
  }

  /** Ends the wait of {@link #admitRequest}. */
  public void withdrawRequest() {
    admission.cancel();
  }

  private Cancellable awaitGrants(HomeRequest request, List<Operation> operations, Runnable task) {
    HomeEpoch current =
        request.epoch() == epochNumber || InjectedFault.SKIP_EPOCH_CONFIRMATION.isEnabled()
            ? role.findEpoch(epochNumber)
            : null;
    if (current == null) {
      listener.onRefused(LeaseRefused.Reason.NOT_HOME);
      return () -> {};
    }
    epoch = current;
    current.addTransaction(this);
    if (!requestedTables.containsAll(request.leasedTables())) {
      TableSet added =
          current.getGrants().addUser(request.leasedTables(), request.isBrief(), operations);
      registrations.add(() -> current.getGrants().removeUser(added, request.isBrief()));
      requestedTables = requestedTables.union(added);
      hasBusyTable |= request.hasBusyTable();
    }
    return current.getGrants().awaitGrants(listAwaitedTables(), task);
  }

  private TableSet listAwaitedTables() {
    return requestedTables.filter(table -> !leasedTables.names().contains(table));
  }

  private Cancellable awaitApply(Runnable task) {
    HomeEpoch current = getCurrentEpoch();
    long version =
        Math.max(
            current.getStartVersion(), current.getGrants().findGrantVersion(listAwaitedTables()));
    return services
        .appliedVersion()
        .runAt(
            InjectedFault.USE_UNAPPLIED_GRANT.isEnabled() ? 0 : version,
            () -> {
              leasedTables = requestedTables;
              task.run();
            });
  }

  private Cancellable awaitWriterDrains(HomeRequest request, Runnable task) {
    TableSet tables = request.leasedTables();
    boolean drainsSchemaChanges = tables.names().contains(Definitions.TABLE);
    if (transaction != null || (!drainsSchemaChanges && request.writerTimeoutNanos() <= 0)) {
      return getGate().awaitDrains(startNanos, request.accessedTables(), task);
    }
    HomeEpoch current = getCurrentEpoch();
    WriterDrain drain =
        drainsSchemaChanges
            ? new WriterDrain(
                services,
                getGate(),
                TableSet.ALL,
                () -> CompletableFuture.completedFuture(current.mayHaveRunningSchemaChange()),
                SCHEMA_DRAIN_TIMEOUT.toNanos(),
                task)
            : new WriterDrain(
                services,
                getGate(),
                tables,
                () -> services.hasWriters().apply(tables),
                request.writerTimeoutNanos(),
                task);
    registrations.add(drain);
    drain.poll();
    return drain;
  }

  private Cancellable awaitPendingCommits(HomeRequest request, Runnable task) {
    footprint = request.accessedTables();
    if (request.isMultiSnapshot()) {
      wasMultiSnapshot = true;
      multiSnapshotEntry.cancel();
      multiSnapshotEntry = getGate().addMultiSnapshotRequest(this, footprint);
    }
    return getGate().awaitPendingCommits(request.dependencies(), task);
  }

  /** Follows the end of a request's last statement. */
  public void endRequest() {
    if (epoch != null && !isStartingRequest) {
      lastLockNumber = epoch.nextEventNumber();
    }
    footprint = TableSet.NONE;
    multiSnapshotEntry.cancel();
    if (hasBusyTable && state == State.OPEN) {
      idleTimer = services.scheduler().schedule(BUSY_IDLE_TIMEOUT, listener::onLocksLost);
    }
  }

  /** Returns a future after which a message may release locks, or resume the running request. */
  public CompletableFuture<Void> passGate() {
    CompletableFuture<Void> passage = new CompletableFuture<>();
    if (epoch == null || !epoch.isOpen()) {
      passage.complete(null);
    } else {
      epoch
          .getGate()
          .awaitPendingCommits(RowDependencies.ofTables(footprint), () -> passage.complete(null));
    }
    return passage;
  }

  /** Verifies the locks of the finished {@code writeset}, while that is sent to its dispatcher. */
  public void finish(Writeset writeset) {
    changeState(State.OPEN, State.FINISHED);
    finishedWriteset = writeset;
    CompletableFuture<Void> ownLocks = watchLocks(getTransaction().confirmFinish());
    Futures.continueOn(
        services.scheduler(),
        CompletableFuture.allOf(ownLocks, getCurrentEpoch().verifyPredecessors(this)),
        () -> {
          isVerified = true;
          submitIfVerified();
        },
        cause -> {
          throw new IllegalStateException(
              "a lock verification of epoch " + epochNumber + " failed", cause);
        });
  }

  /** Submits the finished writeset once its locks are verified. */
  public void submit(Command.Certify command) {
    idleTimer.cancel();
    commit = command;
    submitIfVerified();
  }

  /** Whether it can still commit, and {@code finisher} can have waited for one of its locks. */
  boolean mayHaveBlocked(LeasedTransaction finisher) {
    // The writeset of a routine lacks the locks that its exception handler has released.
    return (state == State.FINISHED || state == State.PENDING)
        && (finisher.wasMultiSnapshot
            || LockOverlap.mayShareLock(
                Objects.requireNonNull(finishedWriteset),
                Objects.requireNonNull(finisher.finishedWriteset)));
  }

  /**
   * Returns a future that completes once it has held its locks after {@code finisher} took the last
   * of its own, or has dealt with their loss.
   */
  CompletableFuture<Void> verifyLocksAfter(LeasedTransaction finisher) {
    return verificationNumber > finisher.lastLockNumber
        ? verification
        : watchLocks(getTransaction().confirmLocks());
  }

  private CompletableFuture<Void> watchLocks(CompletableFuture<Void> confirmation) {
    CompletableFuture<Void> verified = new CompletableFuture<>();
    verification = verified;
    verificationNumber = getCurrentEpoch().nextEventNumber();
    registrations.add(() -> verified.complete(null));
    Futures.continueOn(
        services.scheduler(),
        confirmation,
        () -> verified.complete(null),
        cause -> {
          if (state == State.FINISHED) {
            listener.onLocksLost();
          }
          reportLostLocks();
          verified.complete(null);
        });
    return verified;
  }

  /** The attempt has been aborted, and may wait at the gate before it is rolled back. */
  public void withdrawSubmission() {
    commit = null;
  }

  private void submitIfVerified() {
    Command.Certify command = commit;
    if (command == null || !isVerified || state != State.FINISHED || !getCurrentEpoch().isOpen()) {
      return;
    } else if (getTransaction().hasLostLocks()) {
      // The loss of a pending commit's locks would end the epoch.
      listener.onLocksLost();
      return;
    }
    changeState(State.FINISHED, State.PENDING);
    registrations.add(getGate().addPendingCommit(this, command.writeset()));
    listener.onSubmitted();
    services
        .certifier()
        .certifyAtHome(command, createOrigin(getTransaction().listLockedTables()), this::onVerdict);
    getTransaction().prepareCommit();
  }

  private void onVerdict(Verdict verdict) {
    if (verdict instanceof Verdict.Committed committed) {
      awaitVisibility(committed);
      return;
    }
    if (!(verdict instanceof Verdict.Aborted abort) || abort.cause() == Verdict.Cause.EPOCH_ENDED) {
      getCurrentEpoch().end("a writeset got the verdict " + verdict);
    }
    rollBackPending();
    listener.onDecided(verdict, true);
  }

  private void awaitVisibility(Verdict.Committed verdict) {
    if (isPending()) {
      listener.onCertified(verdict.version());
    }
    boolean isEarly = InjectedFault.ACKNOWLEDGE_INVISIBLE_COMMIT.isEnabled();
    if (isEarly) {
      listener.onDecided(verdict, false);
    }
    services
        .appliedVersion()
        .runAt(
            verdict.version(),
            () -> {
              boolean wasRolledBack = !isPending();
              close();
              if (!isEarly) {
                listener.onDecided(verdict, wasRolledBack);
              }
            });
  }

  private void rollBackPending() {
    if (isPending()) {
      // The engine's report of the released locks must not end the epoch.
      changeState(State.PENDING, State.CLOSED);
      getTransaction().abort();
      close();
    }
  }

  void onEpochEnd() {
    if (isPending()) {
      rollBackPending();
    } else {
      listener.onRefused(LeaseRefused.Reason.NOT_HOME);
    }
  }

  /** Follows the end of the engine's transaction. Idempotent. */
  public void close() {
    state = State.CLOSED;
    idleTimer.cancel();
    multiSnapshotEntry.cancel();
    if (epoch != null) {
      epoch.removeTransaction(this);
    }
    List<Cancellable> ended = List.copyOf(registrations);
    registrations.clear();
    ended.forEach(Cancellable::cancel);
  }

  /** Whether it runs a request with unknown tables, or commits a schema change. */
  boolean mayBeChangingSchema() {
    return footprint.isAll() || (commit != null && commit.writeset().changesSchema());
  }

  boolean isPending() {
    return state == State.PENDING;
  }

  @Override
  public long getEpoch() {
    return epochNumber;
  }

  @Override
  public TableSet getLeasedTables() {
    return leasedTables;
  }

  @Override
  public void closeTables(TableSet tables) {
    if (state != State.CLOSED) {
      registrations.add(getGate().addClosure(this, tables));
    }
  }

  @Override
  public void reportLostLocks() {
    if (isPending()) {
      getCurrentEpoch().end("a pending commit has lost its locks");
    }
  }

  private void changeState(State expected, State next) {
    if (state != expected) {
      throw new IllegalStateException(
          "expectedState=" + expected + ", actualState=" + state + ", nextState=" + next);
    }
    state = next;
  }

  private HomeEpoch getCurrentEpoch() {
    return Objects.requireNonNull(epoch);
  }

  private RequestGate getGate() {
    return getCurrentEpoch().getGate();
  }

  private EngineTransaction getTransaction() {
    return Objects.requireNonNull(transaction);
  }
}
