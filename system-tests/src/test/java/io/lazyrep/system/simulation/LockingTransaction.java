package io.lazyrep.system.simulation;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.lease.LockMarker;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.HomeContext;
import io.lazyrep.replica.engine.TransactionListener;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A transaction of a {@link LockingEngine}. A commit at home can lose its backend. */
final class LockingTransaction implements EngineTransaction {
  private static final int STEP_MICROS = 400;
  private static final int COMMITS_PER_LOST_BACKEND = 60;
  private static final int COMMITS_PER_EXCLUSIVE_APPLY = 15;
  private static final Outcome ABORTED =
      new Outcome.Aborted(SqlError.of(SqlError.SERIALIZATION_FAILURE, "the engine has aborted it"));

  private final LockingEngine engine;
  private final boolean isReadCommitted;
  private final TransactionListener listener;
  private final Map<String, String> writtenLists = new TreeMap<>();
  private final Set<String> explicitLocks = new TreeSet<>();
  private final Set<String> heldLocks = new TreeSet<>();

  /** The rest of the current run. Each returns false to be repeated later. */
  private final Deque<BooleanSupplier> steps = new ArrayDeque<>();

  private ListEngine.State snapshot;
  private HomeContext home;
  private Writeset writeset;
  private ByteBuf output = Unpooled.buffer();
  private Cancellable nextStep = () -> {};
  private String lastRead = "";
  private boolean needsExclusiveApply;
  private boolean isPending;
  private boolean hasLostLocks;
  private boolean hasCommitted;

  LockingTransaction(LockingEngine engine, boolean isReadCommitted, TransactionListener listener) {
    this.engine = engine;
    this.isReadCommitted = isReadCommitted;
    this.listener = listener;
  }

  @Override
  public void run(List<Operation> operations, boolean finish) {
    output = Unpooled.buffer();
    for (Operation operation : operations) {
      if (operation instanceof Operation.Query query) {
        LockingStatement statement = LockingStatement.parse(query.statement().text().strip());
        statement.steps().forEach(step -> steps.add(() -> runStep(step)));
        steps.add(() -> writeResult(statement));
      } else if (operation instanceof Operation.Echo echo) {
        steps.add(() -> output.writeBytes(echo.messages()) != null);
      } else if (!(operation instanceof Operation.ReportParameters)) {
        throw new AssertionError("unexpected operation " + operation);
      }
    }
    steps.add(() -> true);
    continueRun(finish);
  }

  private void continueRun(boolean finish) {
    nextStep =
        engine.scheduleStep(
            STEP_MICROS,
            () -> {
              if (!hasLostLocks && steps.element().getAsBoolean()) {
                steps.remove();
              }
              if (hasLostLocks) {
                steps.clear();
                abort();
                complete(ABORTED);
              } else if (!steps.isEmpty()) {
                continueRun(finish);
              } else {
                complete(
                    finish
                        ? finish()
                        : new Outcome.Open(!heldLocks.isEmpty() || !writtenLists.isEmpty()));
              }
            });
  }

  private void complete(Outcome outcome) {
    listener.onComplete(
        ByteBufUtil.getBytes(output), Completion.of(outcome, getSnapshot().position().version()));
  }

  private ListEngine.State getSnapshot() {
    snapshot = snapshot == null ? engine.getLastState() : snapshot;
    return snapshot;
  }

  private boolean runStep(LockingStatement.Step step) {
    Map<String, String> snapshotLists = getSnapshot().lists();
    Map<String, String> latestLists = engine.getLastState().lists();
    Map<String, String> lists = new TreeMap<>(isReadCommitted ? latestLists : snapshotLists);
    lists.putAll(writtenLists);
    String row = step.row();
    switch (step.action()) {
      case LOCK, LOCK_FOR_WRITE -> {
        LockingTransaction holder = engine.findHolder(row);
        if (holder != null && holder != this) {
          return false;
        }
        heldLocks.add(row);
        if (step.action() == LockingStatement.Action.LOCK) {
          explicitLocks.add(row);
        }
        if (!isReadCommitted
            && !latestLists.getOrDefault(row, "").equals(snapshotLists.getOrDefault(row, ""))) {
          abortForEngine();
        }
      }
      case READ -> lastRead = LockingEngine.readList(lists, row);
      case APPEND -> writtenLists.put(row, lists.getOrDefault(row, "") + step.element() + ",");
      case INSERT, INSERT_IF_READ_WAS_EMPTY -> {
        if (step.action() == LockingStatement.Action.INSERT || lastRead.isEmpty()) {
          writtenLists.put(row + "/" + step.element(), step.element() + ",");
        }
      }
    }
    return true;
  }

  private boolean writeResult(LockingStatement statement) {
    if (statement.returnsRow()) {
      BackendMessages.writeDataRow(output, List.of(lastRead.getBytes(StandardCharsets.US_ASCII)));
    }
    BackendMessages.writeCommandComplete(output, statement.returnsRow() ? "SELECT 1" : "UPDATE 1");
    return true;
  }

  private Outcome finish() {
    if (!writtenLists.isEmpty()) {
      List<TableAccess> accesses = new ArrayList<>();
      for (String row : writtenLists.keySet()) {
        accesses.add(
            createAccess(row, TableAccess.Mode.WRITE, List.of(Hashing.hash(0, row)), List.of()));
      }
      explicitLocks.forEach(row -> accesses.add(createLockAccess(row)));
      writeset =
          new Writeset(
              getSnapshot().position().version(),
              false,
              accesses,
              List.of(),
              ListEngine.encodeRows(writtenLists));
    }
    if (writeset == null || home == null) {
      abort();
    } else if (needsExclusiveApply || engine.drawEvent(COMMITS_PER_EXCLUSIVE_APPLY)) {
      rollBackForExclusiveApply();
    }
    return new Outcome.Finished(writeset, null, false, false);
  }

  /** Only snapshot isolation knows which rows it has locked. */
  private TableAccess createLockAccess(String row) {
    List<Long> marker =
        InjectedFault.SKIP_LOCK_MARKER.isEnabled()
            ? List.of()
            : List.of(LockMarker.getKey(ListEngine.getTable(row)));
    return isReadCommitted
        ? createAccess(row, TableAccess.Mode.REFERENCE, marker, List.of())
        : createAccess(row, TableAccess.Mode.WRITE, List.of(Hashing.hash(0, row)), marker);
  }

  private static TableAccess createAccess(
      String row, TableAccess.Mode mode, List<Long> exclusiveKeys, List<Long> sharedKeys) {
    return new TableAccess(
        ListEngine.getTable(row),
        mode,
        0,
        exclusiveKeys.stream().mapToLong(Long::longValue).toArray(),
        sharedKeys.stream().mapToLong(Long::longValue).toArray());
  }

  /** As a transaction with DDL, which cannot commit in place. */
  private void rollBackForExclusiveApply() {
    home.closeTables(listAccessedTables());
    for (LockingTransaction other : engine.listTransactions()) {
      if (!other.steps.isEmpty()) {
        other.abortForEngine();
      }
    }
    heldLocks.clear();
  }

  private TableSet listAccessedTables() {
    return TableSet.copyOf(
        Stream.concat(writtenLists.keySet().stream(), explicitLocks.stream())
            .map(ListEngine::getTable)
            .toList());
  }

  @Override
  public void enterLease(HomeContext context) {
    home = context;
  }

  @Override
  public TableSet listLockedTables() {
    return isReadCommitted ? listAccessedTables() : TableSet.NONE;
  }

  @Override
  public CompletableFuture<Void> confirmLocks() {
    CompletableFuture<Void> reply = new CompletableFuture<>();
    engine.scheduleStep(
        STEP_MICROS,
        () -> {
          if (hasLostLocks && !hasCommitted) {
            reply.completeExceptionally(new IllegalStateException("the backend has ended"));
          } else {
            reply.complete(null);
          }
        });
    return reply;
  }

  @Override
  public void prepareCommit() {
    isPending = true;
    if (engine.drawEvent(COMMITS_PER_LOST_BACKEND)) {
      nextStep = engine.scheduleStep(STEP_MICROS, this::abortForEngine);
    }
  }

  /** The agent learns of it only from the next call. */
  void abortForEngine() {
    hasLostLocks = true;
    heldLocks.clear();
  }

  /** Precedes the apply of its writeset. */
  void reportLostBackend() {
    if (hasLostLocks) {
      home.reportLostLocks();
    }
  }

  void endAfterCommit() {
    hasCommitted = true;
    abort();
  }

  void requireExclusiveApply() {
    needsExclusiveApply = true;
  }

  boolean hasWriteset() {
    return writeset != null;
  }

  boolean isPending() {
    return isPending;
  }

  boolean isOriginOf(CommittedWriteset committed) {
    return isPending && Arrays.equals(committed.changes(), writeset.changes());
  }

  boolean holdsLockIn(TableSet tables) {
    return heldLocks.stream().map(ListEngine::getTable).anyMatch(tables::contains);
  }

  boolean holdsLock(String row) {
    return heldLocks.contains(row);
  }

  @Override
  public void abort() {
    nextStep.cancel();
    isPending = false;
    abortForEngine();
    engine.removeTransaction(this);
  }

  /** The stream has the writeset. */
  @Override
  public void commitInPlace(long version) {}

  @Override
  public void commitLocalState(long version) {
    throw new AssertionError("no transaction awaits its verdict");
  }

  @Override
  public void cancel() {}

  @Override
  public void setOutputPaused(boolean paused) {}
}
