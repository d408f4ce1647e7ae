package io.lazyrep.system.simulation;

import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Credentials;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.ScopeType;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.replica.engine.ChangeReport;
import io.lazyrep.replica.engine.Engine;
import io.lazyrep.replica.engine.EngineImage;
import io.lazyrep.replica.engine.EngineSnapshot;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A database of lists at snapshot isolation, whose steps take random time. It runs each {@link
 * ListStatement}. A writeset holds whole lists, so a missed conflict loses an element.
 */
class ListEngine implements Engine {
  /** The lists by {@code "table key"}, each element followed by a comma. */
  record Rows(Map<String, String> lists) {}

  record State(LogPosition position, Map<String, String> lists) {}

  /** Every state that the engine has held. It outlives the process. */
  static final class Disk {
    private final List<State> states =
        new ArrayList<>(List.of(new State(LogPosition.START, Map.of())));

    State getLastState() {
      return states.get(states.size() - 1);
    }

    /** Loses up to {@code batchCount} applied batches. */
    void dropBatches(int batchCount) {
      states.subList(Math.max(1, states.size() - batchCount), states.size()).clear();
    }
  }

  private static final Codec<Rows> CODEC = Codec.of(Rows.class);

  private final Scheduler scheduler;
  private final Random random;
  private final Disk disk;
  private Cancellable pendingApply = () -> {};

  ListEngine(Scheduler scheduler, Random random, Disk disk) {
    this.scheduler = scheduler;
    this.random = random;
    this.disk = disk;
  }

  /** Like a server with asynchronous commit, it restarts at an older version. */
  @Override
  public CompletableFuture<LogPosition> start() {
    pendingApply.cancel();
    disk.dropBatches(random.nextInt(20));
    return CompletableFuture.completedFuture(disk.getLastState().position());
  }

  @Override
  public EngineTransaction begin(TransactionStart start, TransactionListener listener) {
    return new Transaction(listener);
  }

  @Override
  public CompletableFuture<Analysis> analyze(SessionState state, Statement statement) {
    ListStatement parsed = ListStatement.parse(statement.text());
    String table = getTable(parsed.row());
    boolean isRead = parsed.element() == null;
    return CompletableFuture.completedFuture(
        new Analysis(
            List.of(table),
            isRead,
            isRead,
            true,
            List.of(createScopeKey(table)),
            true,
            true,
            null));
  }

  @Override
  public CompletableFuture<Void> apply(List<CommittedWriteset> batch) {
    CompletableFuture<Void> applied = new CompletableFuture<>();
    scheduleApplyStep(() -> applyBatch(batch, () -> applied.complete(null)));
    return applied;
  }

  void scheduleApplyStep(Runnable step) {
    pendingApply = scheduleStep(random.nextInt(30) == 0 ? 50_000 : 3000, step);
  }

  void applyBatch(List<CommittedWriteset> batch, Runnable callback) {
    storeRows(batch);
    callback.run();
  }

  void storeRows(List<CommittedWriteset> batch) {
    Map<String, String> lists = new TreeMap<>(getLastState().lists());
    batch.forEach(writeset -> lists.putAll(decodeRows(writeset)));
    disk.states.add(new State(batch.get(batch.size() - 1).getPosition(), lists));
  }

  State getLastState() {
    return disk.getLastState();
  }

  Random getRandom() {
    return random;
  }

  static byte[] encodeRows(Map<String, String> lists) {
    return CODEC.encode(new Rows(lists));
  }

  static Map<String, String> decodeRows(CommittedWriteset writeset) {
    return CODEC.decode(writeset.changes()).lists();
  }

  @Override
  public CompletableFuture<Optional<Credentials>> fetchVerifier(String user) {
    return CompletableFuture.completedFuture(
        Optional.of(Credentials.ofUnlimited(SimulatedClient.VERIFIER, user)));
  }

  @Override
  public void describeChanges(CommittedWriteset writeset, ChangeReport report) {
    report.addDetail(() -> "version " + writeset.version());
  }

  @Override
  public CompletableFuture<EngineSnapshot> openSnapshot() {
    throw new UnsupportedOperationException("the simulation takes no backup");
  }

  @Override
  public CompletableFuture<EngineImage> openImage() {
    throw new UnsupportedOperationException("the simulation takes no backup");
  }

  @Override
  public CompletableFuture<Void> stop() {
    throw new AssertionError("the agent rebuilds a replica whose history is in the log");
  }

  @Override
  public void closeSession(SessionId session) {}

  @Override
  public Long getProcessId() {
    return null;
  }

  @Override
  public void close() {}

  Cancellable scheduleStep(int maxDelayMicros, Runnable step) {
    return scheduler.schedule(Duration.ofNanos(1000L * random.nextInt(maxDelayMicros)), step);
  }

  static String getTable(String row) {
    return "public." + row.substring(0, row.indexOf(' '));
  }

  private static ScopeKey createScopeKey(String table) {
    return ScopeKey.listPrefixes(
            table, List.of(List.of(new ScopeKey.Column("id", 0, ScopeType.INTEGER))))
        .get(0);
  }

  /** It serves as the conflict key too, since a scope holds one row. */
  private static long hashScope(String row) {
    byte[] key = new BigInteger(row.substring(row.indexOf(' ') + 1)).toByteArray();
    return ScopeType.INTEGER.hashBinary(createScopeKey(getTable(row)).seed(), key, 0, key.length);
  }

  private final class Transaction implements EngineTransaction {
    private final TransactionListener listener;
    private final State snapshot = disk.getLastState();
    private final Map<String, String> writtenLists = new TreeMap<>();
    private Cancellable pendingRun = () -> {};

    Transaction(TransactionListener listener) {
      this.listener = listener;
    }

    @Override
    public void run(List<Operation> operations, boolean finish) {
      pendingRun =
          scheduleStep(
              1000,
              () -> {
                ByteBuf output = Unpooled.buffer();
                for (Operation operation : operations) {
                  if (operation instanceof Operation.Query query) {
                    executeStatement(ListStatement.parse(query.statement().text()), output);
                  } else if (operation instanceof Operation.Echo echo) {
                    output.writeBytes(echo.messages());
                  } else if (!(operation instanceof Operation.ReportParameters)) {
                    throw new AssertionError("unexpected operation " + operation);
                  }
                }
                Outcome outcome =
                    finish
                        ? createOutcome()
                        : new Outcome.Open(
                            !writtenLists.isEmpty(), random.nextBoolean() ? createOutcome() : null);
                listener.onComplete(
                    ByteBufUtil.getBytes(output),
                    Completion.of(outcome, snapshot.position().version()));
              });
    }

    private void executeStatement(ListStatement statement, ByteBuf output) {
      String row = statement.row();
      String list = writtenLists.getOrDefault(row, snapshot.lists().getOrDefault(row, ""));
      if (statement.element() != null) {
        writtenLists.put(row, list + statement.element() + ",");
      } else {
        BackendMessages.writeDataRow(output, List.of(list.getBytes(StandardCharsets.US_ASCII)));
      }
      BackendMessages.writeCommandComplete(
          output, statement.element() == null ? "SELECT 1" : "UPDATE 1");
    }

    private Outcome.Finished createOutcome() {
      Map<String, List<Long>> keysByTable = new TreeMap<>();
      for (String row : writtenLists.keySet()) {
        keysByTable.computeIfAbsent(getTable(row), table -> new ArrayList<>()).add(hashScope(row));
      }
      List<TableAccess> tables = new ArrayList<>();
      keysByTable.forEach(
          (table, keyList) -> {
            long[] keys = keyList.stream().mapToLong(key -> key).toArray();
            tables.add(new TableAccess(table, TableAccess.Mode.WRITE, 0, keys, new long[0], keys));
          });
      byte[] changes = encodeRows(writtenLists);
      Writeset writeset =
          new Writeset(snapshot.position().version(), false, tables, List.of(), changes);
      return new Outcome.Finished(tables.isEmpty() ? null : writeset, null, false, false);
    }

    @Override
    public void abort() {
      pendingRun.cancel();
    }

    @Override
    public void commitLocalState(long version) {
      throw new AssertionError("no transaction awaits its verdict");
    }

    @Override
    public void cancel() {}

    @Override
    public void setOutputPaused(boolean paused) {}
  }
}
