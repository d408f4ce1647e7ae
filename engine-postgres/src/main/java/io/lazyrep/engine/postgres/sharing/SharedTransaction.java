package io.lazyrep.engine.postgres.sharing;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import io.lazyrep.engine.postgres.sharing.SharingPredictor.Fallback;
import io.lazyrep.engine.postgres.transaction.ExportedSnapshot;
import io.lazyrep.engine.postgres.transaction.PostgresTransaction;
import io.lazyrep.engine.postgres.transaction.Run;
import io.lazyrep.engine.postgres.transaction.SharedRunExecutor;
import io.lazyrep.engine.postgres.transaction.TransactionServices;
import io.lazyrep.replica.engine.HomeContext;
import io.lazyrep.replica.engine.TransactionListener;
import io.lazyrep.transport.SpareCores;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An attempt whose statements run on a {@link SharedBackend}, all on one snapshot. Each write is
 * rolled back at once, and runs again before a statement that can depend on it.
 *
 * <p>Only a success is reported from there. In any other case a first run starts again alone, and a
 * later one follows a {@link SnapshotImport}.
 */
public final class SharedTransaction {
  /** The attempt, which forwards all other requests of the agent to its solo transaction. */
  public interface Owner {
    PostgresTransaction getSoloTransaction();

    void setSoloTransaction(PostgresTransaction transaction);
  }

  private enum State {
    /** It waits for a segment. */
    WAITING,
    /** It waits for the end of its segment, or for the block of its reserved backend. */
    RUNNING,
    /** It waits for its client. */
    IDLE,
    /** It builds its writeset. */
    FINISHING,
    /** It has had a backend of its own since its first run, and only informs the predictor. */
    ALONE,
    IMPORTING,
    ENDED
  }

  private final BackendSharing sharing;
  private final TransactionServices services;
  private final SharingLane lane;
  private final TransactionStart start;
  private final TransactionListener listener;
  private final Owner owner;
  private final SharingPredictor.Shape shape;
  private final long schemaEpoch;
  private final RunHistory history = new RunHistory();
  private State state = State.WAITING;

  /** That of the current or last shared run. */
  private ShareableRun statement;

  /** The run whose completion the agent awaits, unless the solo transaction has it. */
  private @Nullable Run request;

  private @Nullable SharedBackend backend;
  private @Nullable ReservedBackend reservation;
  private @Nullable SharedRunExecutor executor;
  private @Nullable SnapshotImport snapshotImport;
  private @Nullable SqlError abortError;
  private long snapshotVersion;
  private boolean isInSegment;
  private boolean isImportRequested;

  SharedTransaction(
      BackendSharing sharing,
      SharingLane lane,
      TransactionStart start,
      TransactionListener listener,
      Owner owner,
      ShareableRun first) {
    this.sharing = sharing;
    this.lane = lane;
    this.start = start;
    this.listener = listener;
    this.owner = owner;
    services = sharing.getServices();
    shape = sharing.getPredictor().findShape(first);
    statement = first;
    request = first.run();
    schemaEpoch = services.getSchemaEpoch();
  }

  /** Starts the first run. */
  public void start() {
    boolean isInteractive = !statement.run().finishes();
    if (shape.recordStart()
        && canShare(statement)
        && (!isInteractive || sharing.tryAddInteractive(this))) {
      if (isInteractive) {
        reservation = lane.getReservations().reserveBackend(this);
      }
      lane.addTransaction(this);
    } else {
      runAlone();
    }
  }

  /** Implements {@code EngineTransaction.run} for the later runs. */
  public void run(List<Operation> operations, boolean finish) {
    Run run;
    try {
      run = new Run(operations, services.getProfiles().findEntries(operations), finish);
    } catch (SqlErrorException exception) {
      run = new Run(List.of(), new ProfileCache.Entry[0], finish);
      abortWith(exception.getError());
    }
    request = run;
    switch (state) {
      case IDLE -> continueWith(run);
      case ALONE -> {
        if (!operations.isEmpty()) {
          ShareableRun next = classifyLaterRun(run);
          if (next != null) {
            history.addRun(next);
          }
        }
        passRequestToSolo();
      }
      case IMPORTING -> passRequestToImport();
      case ENDED -> reportAbort(Objects.requireNonNull(abortError));
      default -> throw new IllegalStateException("a run cannot start in state=" + state);
    }
  }

  private void continueWith(Run run) {
    if (run.operations().isEmpty() && run.finishes() && getExecutor().canFinish()) {
      finish(ReplyCollector.NO_MESSAGES);
      return;
    }
    ShareableRun next = run.operations().isEmpty() ? null : classifyLaterRun(run);
    if (next == null) {
      importSnapshot();
    } else {
      statement = next;
      state = State.WAITING;
      getBackend().addRun(this);
    }
  }

  /** Returns null, and informs the predictor, if {@code run} needs a backend of its own. */
  private @Nullable ShareableRun classifyLaterRun(Run run) {
    ShareableRun next = ShareableRun.classify(run, start, getContext(), services);
    if (next != null
        && canShare(next)
        && !next.needsNewSnapshot()
        && history.hasCapacity(next, !sharing.isForced() && SpareCores.exist())) {
      return next;
    }
    shape.recordFallback(Fallback.UNSHAREABLE_RUN);
    return null;
  }

  private boolean canShare(ShareableRun candidate) {
    return (candidate.entry().speed.isShort() || sharing.isForced())
        && (candidate.run().finishes() || candidate.canBeRepeated());
  }

  /**
   * Returns false unless it still waits for a segment. One whose analysis may be outdated leaves.
   */
  boolean prepareForSegment() {
    if (state == State.WAITING && (isImportRequested || hasSchemaChanged())) {
      leaveSharedBackend();
    }
    return state == State.WAITING;
  }

  /** Whether a schema change has overlapped the time since its first run was classified. */
  private boolean hasSchemaChanged() {
    return services.isSchemaChanging() || services.getSchemaEpoch() != schemaEpoch;
  }

  /** Writes its run. Returns whether a rollback must follow before the next one. */
  boolean writeRun(SharedBackend target, PooledBackend pooled) {
    state = State.RUNNING;
    isInSegment = true;
    if (executor == null) {
      backend = target;
      snapshotVersion = target.getSnapshotVersion();
      executor = new SharedRunExecutor(services, start, getContext(), pooled, snapshotVersion);
    }
    List<Run> repeatedRuns =
        InjectedFault.SKIP_REPEATED_WRITES.isEnabled()
            ? List.of()
            : history.listRepeatedRuns(statement);
    executor.writeRun(repeatedRuns, statement.run());
    return statement.isWrite() || !repeatedRuns.isEmpty();
  }

  boolean needsNewSnapshot() {
    return statement.needsNewSnapshot();
  }

  boolean hasError() {
    return getExecutor().hasError();
  }

  /** Its run has exceeded the timeout of a segment, so its shape must prove its speed again. */
  void recordSlowRun() {
    statement.entry().speed.reset();
  }

  /** Follows the segment of its run. {@code isSegmentValid} is false if no result of it counts. */
  void onRunEnd(boolean isSegmentValid) {
    if (!leaveSegment()) {
      return;
    }
    SharedRunExecutor completed = getExecutor();
    if (completed.isLarge()) {
      recordSlowRun();
    }
    if (!isSegmentValid || hasSchemaChanged() || !completed.verifyRun()) {
      shape.recordFallback(Fallback.FAILED_RUN);
      leaveSharedBackend();
      return;
    }
    byte[] output = completed.takeOutput();
    if (statement.run().finishes()) {
      finish(output);
      return;
    }
    history.addRun(statement);
    getBackend().addHolder(this);
    Outcome outcome = completed.createOpenOutcome(statement.run());
    Objects.requireNonNull(reservation).runAfterBlockStart(() -> completeRun(output, outcome));
  }

  private void completeRun(byte[] output, Outcome outcome) {
    if (state != State.RUNNING) {
      return;
    }
    state = State.IDLE;
    request = null;
    if (isImportRequested) {
      importSnapshot();
    }
    listener.onComplete(output, Completion.of(outcome, snapshotVersion));
  }

  /** Follows a segment in which the error of another transaction has skipped its run. */
  void onRunSkipped() {
    if (!leaveSegment()) {
      return;
    }
    state = State.WAITING;
    if (hasCompletedRun()) {
      getExecutor().discardRun();
      getBackend().addRun(this);
    } else {
      closeExecutor();
      lane.addTransaction(this);
    }
  }

  /** Returns false if it has ended during the segment. */
  private boolean leaveSegment() {
    isInSegment = false;
    if (state == State.ENDED) {
      closeExecutor();
    }
    return state == State.RUNNING;
  }

  private void finish(byte[] output) {
    state = State.FINISHING;
    releaseSnapshot();
    endReservation();
    getExecutor()
        .buildWriteset()
        .handle(
            (writeset, failure) -> {
              if (state == State.FINISHING && failure != null) {
                abortWith(ExecutionErrors.convertFailure(failure));
              } else if (state == State.FINISHING) {
                end();
                listener.onComplete(
                    output,
                    Completion.of(
                        new Outcome.Finished(writeset, null, false, false), snapshotVersion));
              }
              return null;
            })
        .exceptionally(sharing::rethrowInLoop);
  }

  /** Makes it take a backend of its own, as soon as no run is in progress. */
  void requestImport() {
    isImportRequested = true;
    if (state == State.IDLE || state == State.WAITING) {
      leaveSharedBackend();
    }
  }

  /** Follows a timeout of its snapshot. */
  void onSnapshotExpired() {
    shape.recordFallback(Fallback.UNSHAREABLE_RUN);
    requestImport();
  }

  private void leaveSharedBackend() {
    if (hasCompletedRun()) {
      importSnapshot();
    } else {
      runAlone();
    }
  }

  private boolean hasCompletedRun() {
    return !history.getEntries().isEmpty();
  }

  private void runAlone() {
    state = State.ALONE;
    sharing.recordSoloStart();
    closeExecutor();
    endReservation();
    sharing.removeInteractive(this);
    history.addRun(statement);
    passRequestToSolo();
  }

  private void passRequestToSolo() {
    Run run = takeRequest();
    owner.getSoloTransaction().run(run.operations(), run.entries(), run.finishes());
  }

  private void importSnapshot() {
    state = State.IMPORTING;
    closeExecutor();
    sharing.recordImport();
    snapshotImport = new SnapshotImport(this, services, start, listener, history.getEntries());
    if (request != null) {
      passRequestToImport();
    }
    getBackend().requestExport(this);
  }

  private void passRequestToImport() {
    Objects.requireNonNull(snapshotImport).run(takeRequest());
  }

  private Run takeRequest() {
    Run run = Objects.requireNonNull(request);
    request = null;
    return run;
  }

  void onExported(String snapshotId) {
    if (state == State.IMPORTING) {
      Objects.requireNonNull(snapshotImport)
          .start(new ExportedSnapshot(snapshotId, snapshotVersion), owner);
    }
  }

  /** Its own backend has all its locks, or its import has failed. */
  void onImportEnd() {
    releaseSnapshot();
    endReservation();
    sharing.removeInteractive(this);
  }

  /** Returns the backend whose block has its start time. The caller must become its borrower. */
  PooledBackend takeReservedBackend() {
    ReservedBackend taken = Objects.requireNonNull(reservation);
    reservation = null;
    return taken.takeBackend();
  }

  private void endReservation() {
    ReservedBackend ended = reservation;
    reservation = null;
    if (ended != null) {
      ended.endReservation();
    }
  }

  /** Follows the end of the shared backend that it waits for, runs on, or has a snapshot on. */
  void onBackendLost(SqlError error) {
    if (isInSegment && !leaveSegment()) {
      return;
    }
    if ((state == State.WAITING || state == State.RUNNING) && !hasCompletedRun()) {
      runAlone();
    } else if (state != State.ALONE && state != State.FINISHING) {
      abortWith(error);
    }
  }

  /** Implements {@code EngineTransaction.enterLease}. */
  public void enterLease(HomeContext context) {
    requestImport();
    if (snapshotImport != null) {
      snapshotImport.enterLease(context);
    } else if (state == State.ALONE) {
      owner.getSoloTransaction().enterLease(context);
    }
  }

  /** Implements {@code EngineTransaction.cancel}. */
  public void cancel() {
    if (state == State.ALONE) {
      owner.getSoloTransaction().cancel();
    } else if (snapshotImport != null) {
      snapshotImport.cancel();
    } else if (request != null) {
      abortWith(ExecutionErrors.CANCELED);
    }
  }

  /** Implements {@code EngineTransaction.abort}. */
  public void abort() {
    if (state == State.ALONE) {
      owner.getSoloTransaction().abort();
    } else if (snapshotImport != null) {
      snapshotImport.abort();
    }
    end();
  }

  /** Implements {@code EngineTransaction.hasEnded}, except for the solo transaction. */
  public boolean hasEnded() {
    return state == State.ENDED || (snapshotImport != null && snapshotImport.hasFailed());
  }

  /** The pool has no backend for its first run. */
  void refuse(SqlError error) {
    if (state == State.WAITING) {
      abortWith(error);
    }
  }

  void abortWith(SqlError error) {
    if (state == State.ALONE) {
      owner.getSoloTransaction().abortWith(error);
    } else if (snapshotImport != null) {
      snapshotImport.abortWith(error);
    } else if (state != State.ENDED) {
      abortError = error;
      end();
      if (request != null) {
        reportAbort(error);
      }
    }
  }

  private void reportAbort(SqlError error) {
    request = null;
    listener.onComplete(
        ReplyCollector.NO_MESSAGES, Completion.of(new Outcome.Aborted(error), snapshotVersion));
  }

  private void end() {
    state = State.ENDED;
    onImportEnd();
    if (!isInSegment) {
      closeExecutor();
    }
  }

  /** Lets the shared backend end its snapshot. */
  void releaseSnapshot() {
    if (backend != null) {
      backend.removeHolder(this);
    }
  }

  private void closeExecutor() {
    if (executor != null) {
      executor.close();
      executor = null;
    }
  }

  TransactionStart getStart() {
    return start;
  }

  long getSnapshotVersion() {
    return snapshotVersion;
  }

  private AnalysisContext getContext() {
    return lane.getContext();
  }

  private SharedBackend getBackend() {
    return Objects.requireNonNull(backend);
  }

  private SharedRunExecutor getExecutor() {
    return Objects.requireNonNull(executor);
  }
}
