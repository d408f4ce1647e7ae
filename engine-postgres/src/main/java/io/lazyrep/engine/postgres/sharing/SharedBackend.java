package io.lazyrep.engine.postgres.sharing;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.engine.postgres.apply.SnapshotGate;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.pool.Borrower;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.server.ReloadMonitor;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.transaction.OperationWriter;
import io.lazyrep.engine.postgres.transaction.SettingTracker;
import io.lazyrep.engine.postgres.transaction.SnapshotGuard;
import io.lazyrep.engine.postgres.transaction.TransactionServices;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A backend whose transaction block gives one snapshot to many transactions. It runs their
 * statements in segments, behind a savepoint to which it returns after each write and at the end of
 * each segment. So no transaction sees the writes of another, and an idle backend holds no lock.
 */
final class SharedBackend implements Borrower {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ READ WRITE";

  /** It takes the snapshot. A statement that waits for a lock fails, and then runs alone. */
  private static final String SET_LOCK_TIMEOUT =
      "SELECT pg_catalog.lazyrep_set_config('lock_timeout', '2ms', true)";

  private static final String SAVEPOINT = "SAVEPOINT shared";
  private static final String ROLLBACK_TO_SAVEPOINT = "ROLLBACK TO shared";

  /** The oldest snapshot that a new transaction gets, although no version has been applied. */
  private static final long MAX_JOIN_AGE_NANOS = Duration.ofMillis(20).toNanos();

  private static final int MAX_HOLDER_COUNT = 64;

  /** Its holders then take backends of their own, and so their native locks. */
  private static final long MAX_SNAPSHOT_AGE_NANOS = Duration.ofMillis(500).toNanos();

  /** The pool can retire a backend only after its release. */
  private static final long MAX_BORROW_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long IDLE_TIMEOUT_NANOS = Duration.ofMillis(10).toNanos();

  /** A statement that is usually short can be slow for other parameters. */
  private static final long SEGMENT_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  /** A segment that ignores its cancellation for this long gives way to a blocked applier. */
  private static final long MAX_BLOCKING_NANOS = Duration.ofMillis(400).toNanos();

  private enum State {
    /** It waits for the pool, for its settings, or for the snapshot gate. */
    PREPARING,
    IDLE,
    RUNNING,
    RELEASED
  }

  private final BackendSharing sharing;
  private final TransactionServices services;
  private final SharingLane lane;

  /** The open transactions that have completed a run on the snapshot, and still need it. */
  private final List<SharedTransaction> holders = new ArrayList<>();

  private final ReplyHandler blockHandler = new BlockHandler();
  private List<SharedTransaction> waiting = new ArrayList<>();
  private List<SharedTransaction> running = List.of();
  private List<SharedTransaction> importers = new ArrayList<>(0);
  private State state = State.PREPARING;
  private @Nullable PooledBackend backend;
  private @Nullable SnapshotGuard snapshotGuard;
  private @Nullable String snapshotId;
  private boolean needsNewSnapshot = true;
  private long snapshotVersion;
  private long snapshotNanos;
  private long schemaEpoch;
  private long stateChangeNanos;

  /** Whether a command that maintains the block or the savepoint has failed. */
  private boolean isBlockLost;

  /** Whether the results of the running segment count. */
  private boolean isSegmentValid;

  private boolean isConfigurationChecked;
  private boolean isCancelling;

  SharedBackend(BackendSharing sharing, SharingLane lane) {
    this.sharing = sharing;
    this.lane = lane;
    services = sharing.getServices();
    stateChangeNanos = getNanoTime();
  }

  /** Whether its snapshot has every version that a new transaction can require. */
  boolean hasCurrentSnapshot() {
    return !needsNewSnapshot
        && schemaEpoch == services.getSchemaEpoch()
        && holders.size() < MAX_HOLDER_COUNT
        && ((snapshotVersion == services.getAppliedVersion()
                && getNanoTime() - snapshotNanos < MAX_JOIN_AGE_NANOS)
            || InjectedFault.JOIN_OLD_SNAPSHOT.isEnabled());
  }

  /** Whether it can replace its snapshot now. */
  boolean isSpare() {
    return isUnused() && getNanoTime() - getBackend().ownerChangeNanos < MAX_BORROW_NANOS;
  }

  private boolean isUnused() {
    return state == State.IDLE && holders.isEmpty() && waiting.isEmpty();
  }

  /** Makes the next segment take a new snapshot. It must be spare. */
  void discardSnapshot() {
    needsNewSnapshot = true;
  }

  /** Takes first runs. It must be idle with a current snapshot, or have none. */
  void addFirstRuns(List<SharedTransaction> transactions) {
    waiting.addAll(transactions);
  }

  /** Takes a later run of a holder. */
  void addRun(SharedTransaction holder) {
    waiting.add(holder);
    lane.scheduleDispatch();
  }

  /** Calls {@link SharedTransaction#onExported} later, unless the snapshot is lost. */
  void requestExport(SharedTransaction holder) {
    importers.add(holder);
    lane.scheduleDispatch();
  }

  void addHolder(SharedTransaction transaction) {
    if (!holders.contains(transaction)) {
      holders.add(transaction);
    }
  }

  void removeHolder(SharedTransaction transaction) {
    holders.remove(transaction);
  }

  @Override
  public void onAcquired(PooledBackend acquired) {
    backend = acquired;
    acquired.connection.setNoticeListener(notice -> isSegmentValid = false);
    continueAfter(
        acquired.settings == getSettings()
            ? CompletableFuture.completedFuture(null)
            : acquired.applySettings(getSettings()));
  }

  private void continueAfter(CompletableFuture<Void> preparation) {
    changeState(State.PREPARING);
    preparation
        .handle(
            (prepared, failure) -> {
              if (failure != null) {
                release(ExecutionErrors.ENGINE_FAILED);
              } else if (state == State.PREPARING) {
                changeState(State.IDLE);
                sendSegment();
              }
              return null;
            })
        .exceptionally(sharing::rethrowInLoop);
  }

  /** Sends the waiting runs, if it is idle. */
  void sendSegment() {
    if (state != State.IDLE || (waiting.isEmpty() && importers.isEmpty())) {
      return;
    }
    SnapshotGate gate = services.getDatabase().getSnapshotGate();
    CompletableFuture<Void> opening = needsNewSnapshot ? gate.getOpening() : null;
    if (opening != null) {
      continueAfter(opening);
      return;
    }
    List<SharedTransaction> members = waiting;
    waiting = new ArrayList<>();
    members.removeIf(transaction -> !transaction.prepareForSegment());
    passSnapshotId();
    if (state != State.IDLE || (members.isEmpty() && importers.isEmpty())) {
      return;
    }
    changeState(State.RUNNING);
    running = members;
    isSegmentValid = true;
    BackendConnection connection = getBackend().connection;
    getBackend().busySinceNanos = stateChangeNanos;
    if (needsNewSnapshot) {
      writeNewSnapshot(gate);
    } else if (connection.getTransactionStatus() == 'E') {
      writeCommand(ROLLBACK_TO_SAVEPOINT, blockHandler);
    }
    if (!importers.isEmpty()) {
      writeExport();
    }
    writeMembers();
    connection.writeSync((type, message) -> onSyncReply());
    connection.flush();
    sharing.recordSegment(members.size());
  }

  private void writeNewSnapshot(SnapshotGate gate) {
    BackendConnection connection = getBackend().connection;
    if (!holders.isEmpty()) {
      throw new IllegalStateException("a snapshot is replaced with holderCount=" + holders.size());
    }
    needsNewSnapshot = false;
    snapshotId = null;
    snapshotVersion = services.getAppliedVersion();
    snapshotNanos = stateChangeNanos;
    schemaEpoch = services.getSchemaEpoch();
    if (connection.getTransactionStatus() != 'I') {
      writeCommand("ROLLBACK", blockHandler);
    }
    writeCommand(BEGIN, blockHandler);
    snapshotGuard = new SnapshotGuard(gate, connection, snapshotVersion);
    snapshotGuard.protectStatements(true, blockHandler);
    writeCommand(SET_LOCK_TIMEOUT, blockHandler);
    writeCommand(SAVEPOINT, blockHandler);
    sharing.recordSnapshot();
  }

  /** A subtransaction cannot export its snapshot. */
  private void writeExport() {
    writeCommand("RELEASE shared", blockHandler);
    getBackend()
        .connection
        .enqueue("SELECT pg_catalog.lazyrep_pg_export_snapshot()")
        .thenAccept(result -> snapshotId = result.getOnlyRow().getString(0));
    writeCommand(SAVEPOINT, blockHandler);
  }

  private void writeMembers() {
    boolean holdsLocks = false;
    for (SharedTransaction member : running) {
      holdsLocks = !member.writeRun(this, getBackend());
      if (!holdsLocks) {
        writeRollback();
      }
    }
    ReloadMonitor monitor = services.getReloadMonitor();
    isConfigurationChecked = monitor == null;
    if (monitor != null) {
      getBackend()
          .connection
          .enqueue(ReloadMonitor.LOAD_TIME_QUERY)
          .thenAccept(loadTime -> isConfigurationChecked = monitor.isChecked(loadTime));
    }
    if (holdsLocks) {
      writeRollback();
    }
  }

  /** If it fails, the backend skips the rest of the segment, and the next one repeats it. */
  private void writeRollback() {
    if (!InjectedFault.SKIP_SHARED_ROLLBACK.isEnabled()) {
      writeCommand(ROLLBACK_TO_SAVEPOINT, ReplyHandler.IGNORE);
    }
  }

  private void writeCommand(String command, ReplyHandler handler) {
    BackendConnection connection = getBackend().connection;
    String name = connection.prepare(command, command, List.of(), handler);
    connection.writeBind("", name, OperationWriter.NO_ARGUMENTS, handler);
    connection.writeExecute("", 0, handler);
  }

  private void onSyncReply() {
    if (state == State.RUNNING) {
      getBackend().stopCancelling(this::onSegmentEnd);
    }
  }

  private void onSegmentEnd() {
    if (state != State.RUNNING) {
      return;
    }
    closeSnapshotGuard();
    if (isBlockLost) {
      release(ExecutionErrors.ENGINE_FAILED);
      return;
    }
    List<SharedTransaction> members = running;
    running = List.of();
    boolean isValid = isSegmentValid && isConfigurationChecked;
    boolean wasCancelling = isCancelling;
    isCancelling = false;
    boolean isSkipped = false;
    for (SharedTransaction member : members) {
      if (isSkipped) {
        member.onRunSkipped();
        continue;
      }
      isSkipped = member.hasError();
      if (isSkipped && wasCancelling) {
        member.recordSlowRun();
      }
      member.onRunEnd(isValid);
    }
    if (state == State.RUNNING) {
      changeState(State.IDLE);
    }
    lane.scheduleDispatch();
  }

  private void passSnapshotId() {
    String id = snapshotId;
    if (id != null && !importers.isEmpty()) {
      List<SharedTransaction> notified = importers;
      importers = new ArrayList<>(0);
      notified.forEach(holder -> holder.onExported(id));
    }
    importers.retainAll(holders);
  }

  /** Must be called every few milliseconds. */
  void checkTimeouts(long nowNanos) {
    long stateNanos = nowNanos - stateChangeNanos;
    if (state == State.RUNNING && stateNanos > SEGMENT_TIMEOUT_NANOS && !isCancelling) {
      isCancelling = true;
      getBackend().startCancelling();
    } else if (isUnused() && stateNanos > IDLE_TIMEOUT_NANOS) {
      release(ExecutionErrors.ENGINE_FAILED);
    }
    if (!holders.isEmpty() && nowNanos - snapshotNanos > MAX_SNAPSHOT_AGE_NANOS) {
      List.copyOf(holders).forEach(SharedTransaction::onSnapshotExpired);
    }
  }

  /** Returns the backend to the pool. Its holders get {@code error}, and first runs start alone. */
  private void release(SqlError error) {
    if (state == State.RELEASED) {
      return;
    }
    changeState(State.RELEASED);
    closeSnapshotGuard();
    lane.removeBackend(this);
    if (backend != null) {
      backend.release();
    }
    List<SharedTransaction> affected = new ArrayList<>(running);
    affected.addAll(waiting);
    affected.addAll(holders);
    affected.stream().distinct().forEach(transaction -> transaction.onBackendLost(error));
  }

  private void closeSnapshotGuard() {
    if (snapshotGuard != null) {
      snapshotGuard.close();
      snapshotGuard = null;
    }
  }

  /** A segment releases its locks by itself. */
  @Override
  public boolean tryUndoRun() {
    return state == State.IDLE || getNanoTime() - stateChangeNanos < MAX_BLOCKING_NANOS;
  }

  @Override
  public void abortWith(SqlError error) {
    if (backend == null) {
      // The pool has refused a backend, and would refuse each transaction too.
      List.copyOf(waiting).forEach(transaction -> transaction.refuse(error));
    }
    release(error);
  }

  @Override
  public ClientSettings getSettings() {
    return lane.getContext().settings();
  }

  @Override
  public boolean isInteractive() {
    return false;
  }

  /** {@link #checkTimeouts} ends its snapshot much earlier. */
  @Override
  public boolean hasAgeLimit() {
    return false;
  }

  /** A constraint can read one. All sessions of a lane have defined the same. */
  @Override
  public boolean acceptsCustomSetting(String name) {
    return SettingTracker.hasDefined(waiting.get(0).getStart().state(), name);
  }

  boolean isIdle() {
    return state == State.IDLE;
  }

  long getStateChangeNanos() {
    return stateChangeNanos;
  }

  long getSnapshotVersion() {
    return snapshotVersion;
  }

  private void changeState(State next) {
    state = next;
    stateChangeNanos = getNanoTime();
  }

  private long getNanoTime() {
    return services.getScheduler().getNanoTime();
  }

  private PooledBackend getBackend() {
    return Objects.requireNonNull(backend);
  }

  private final class BlockHandler implements ReplyHandler {
    @Override
    public void onMessage(byte type, ByteBuf message) {}

    @Override
    public void onError(PostgresException error) {
      isBlockLost = true;
    }

    @Override
    public void onSkipped(PostgresException cause) {
      isBlockLost = true;
    }
  }
}
