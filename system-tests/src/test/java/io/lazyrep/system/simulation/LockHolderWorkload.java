package io.lazyrep.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.replica.engine.Engine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Holds row locks beside idle writers, cancelled requests, handovers and partial partitions. Two
 * transactions that end without an error must not have held one row at the same time, unless both
 * have only written it.
 */
final class LockHolderWorkload implements Scenario.Workload {
  private static final String READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED";
  private static final String COUNTER_ROW = "counters 1";
  private static final List<String> TABLES = List.of("shows", "seats");
  private static final int ROWS_PER_TABLE = 2;

  /** After this pause, a writer may rely on the lock of its write. */
  private static final int MIN_WRITER_IDLE_MILLIS = 200;

  /** Each table has no locker for most of a cycle, so that its lease expires. */
  private static final Duration CYCLE = Duration.ofSeconds(10);

  private static final Duration LOCKING_PERIOD = Duration.ofSeconds(3);

  /** From the result that has reported the lock until the client has sent its last command. */
  private record Hold(String row, boolean isExplicit, long startNanos, long endNanos) {
    boolean conflictsWith(Hold other) {
      return row.equals(other.row)
          && (isExplicit || other.isExplicit)
          && startNanos < other.endNanos
          && other.startNanos < endNanos;
    }
  }

  private final Random random;
  private final List<Hold> holds = new ArrayList<>();
  private final List<ListStatement> acknowledgedAppends = new ArrayList<>();
  private int elementCount;
  private int connectionCount;
  private int commitCount;
  private int cancelCount;
  private boolean isStopped;

  LockHolderWorkload(Random random) {
    this.random = random;
  }

  @Override
  public EngineKind getEngineKind() {
    return EngineKind.POSTGRES;
  }

  @Override
  public Engine createEngine(Scheduler scheduler, Random engineRandom, ListEngine.Disk disk) {
    return new LockingEngine(scheduler, engineRandom, disk, true);
  }

  /** A session with a fixed replica cannot move while it is idle, and so outlasts drains. */
  @Override
  public Map<String, String> createStartupParameters() {
    return ++connectionCount % 4 == 0
        ? Map.of("lazyrep.replica", "replica-" + random.nextInt(1, 4))
        : Map.of();
  }

  @Override
  public int getCommitCount() {
    return commitCount;
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  /** Cuts each dispatcher off from another replica. */
  @Override
  public void injectFaults(SimulatedNetwork network) {
    if (random.nextInt(3) > 0) {
      return;
    }
    List<String> replicaIds = new ArrayList<>(List.of("replica-1", "replica-2", "replica-3"));
    Collections.shuffle(replicaIds, random);
    for (int index = 0; index < 2; index++) {
      network.blockLink("dispatcher-" + (index + 1), replicaIds.get(index));
      network.blockLink(replicaIds.get(index), "dispatcher-" + (index + 1));
    }
    network.runFor(Duration.ofMillis(random.nextInt(4000)));
  }

  @Override
  public void runSession(Scheduler scheduler, SimulatedClient client) {
    if (!isStopped) {
      new Script(scheduler, client).start();
    }
  }

  @Override
  public void checkFinalLists(Map<String, String> lists) {
    assertThat(holds).extracting(Hold::isExplicit).contains(true, false);
    assertThat(cancelCount).as("the cancelled statements").isPositive();
    for (ListStatement append : acknowledgedAppends) {
      assertThat(ListWorkload.splitList(lists.getOrDefault(append.row(), "")))
          .as("the final list of %s", append.row())
          .containsOnlyOnce(append.element());
    }
  }

  /** One transaction. After an error it rolls back, and the session starts the next one. */
  private final class Script {
    private final Scheduler scheduler;
    private final SimulatedClient client;
    private final List<Hold> openHolds = new ArrayList<>();
    private final List<ListStatement> appends = new ArrayList<>();

    Script(Scheduler scheduler, SimulatedClient client) {
      this.scheduler = scheduler;
      this.client = client;
    }

    void start() {
      int tableIndex = random.nextInt(TABLES.size());
      long cycleNanos = scheduler.getNanoTime() + tableIndex * CYCLE.toNanos() / TABLES.size();
      boolean isLocking = cycleNanos % CYCLE.toNanos() < LOCKING_PERIOD.toNanos();
      String table = TABLES.get(tableIndex);
      String row = table + " " + random.nextInt(ROWS_PER_TABLE);
      switch (random.nextInt(isLocking ? 7 : 2)) {
        case 0 -> append(COUNTER_ROW, this::recordCommit);
        case 1 -> runQuery("BEGIN", () -> writeAndPause(row, this::end));
        // Its lock needs a handover or a move. The order of the rows prevents deadlocks.
        case 2 ->
            runQuery(
                "BEGIN",
                () -> writeAndPause(table + " 0", () -> lockAndPause(table + " 1", this::end)));
        // Its write can lose a conflict while it holds the lock.
        case 3, 4 ->
            runQuery(
                "BEGIN",
                () -> lockAndPause(row, () -> append(COUNTER_ROW, () -> pause(1, 50, this::end))));
        case 5 -> runQuery(READ_COMMITTED, () -> lockAndPause(row, this::end));
        default -> lockAndCancel(row);
      }
    }

    private void writeAndPause(String row, Runnable next) {
      append(
          row,
          () -> {
            openHolds.add(new Hold(row, false, scheduler.getNanoTime(), Long.MAX_VALUE));
            pause(MIN_WRITER_IDLE_MILLIS, random.nextInt(10) == 0 ? 2500 : 400, next);
          });
    }

    private void lockAndPause(String row, Runnable next) {
      runQuery(
          LockingStatement.formatLock(row),
          () -> {
            openHolds.add(new Hold(row, true, scheduler.getNanoTime(), Long.MAX_VALUE));
            pause(1, 150, next);
          });
    }

    private void lockAndCancel(String row) {
      Cancellable timer =
          scheduler.schedule(Duration.ofMillis(random.nextInt(100)), client::cancelQuery);
      client.sendQuery(
          LockingStatement.formatLock(row),
          result -> {
            timer.cancel();
            assertThat(result.sqlState()).isIn("", "57014", "40001", "57P03");
            cancelCount += result.sqlState().equals("57014") ? 1 : 0;
            startNext();
          });
    }

    private void append(String row, Runnable next) {
      ListStatement append = new ListStatement(row, "e" + ++elementCount);
      appends.add(append);
      runQuery(ListStatement.formatAppend(row, append.element()), next);
    }

    private void end() {
      long endNanos = scheduler.getNanoTime();
      boolean commits = random.nextInt(4) > 0;
      runQuery(
          commits ? "COMMIT" : "ROLLBACK",
          () -> {
            // A plain write that is rolled back has not promised its lock.
            openHolds.stream()
                .filter(hold -> commits || hold.isExplicit())
                .forEach(
                    hold ->
                        recordHold(
                            new Hold(hold.row(), hold.isExplicit(), hold.startNanos(), endNanos)));
            if (commits) {
              recordCommit();
            } else {
              startNext();
            }
          });
    }

    private void recordHold(Hold hold) {
      assertThat(holds.stream().filter(hold::conflictsWith))
          .as("the overlaps of %s", hold)
          .isEmpty();
      holds.add(hold);
    }

    private void recordCommit() {
      commitCount++;
      acknowledgedAppends.addAll(appends);
      startNext();
    }

    private void startNext() {
      pause(0, 400, () -> runSession(scheduler, client));
    }

    private void pause(int minMillis, int maxMillis, Runnable next) {
      scheduler.schedule(Duration.ofMillis(random.nextInt(minMillis, maxMillis)), next);
    }

    private void runQuery(String text, Runnable next) {
      client.sendQuery(
          text,
          result -> {
            if (result.sqlState().isEmpty()) {
              next.run();
            } else {
              assertThat(result.sqlState()).as(text).isIn("40001", "57P03", "08007");
              client.sendQuery("ROLLBACK", rolledBack -> startNext());
            }
          });
    }
  }
}
