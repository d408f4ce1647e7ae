package io.lazyrep.system.simulation;

import static io.lazyrep.system.simulation.ScriptedCluster.HOME_ID;
import static io.lazyrep.system.simulation.ScriptedCluster.SETTLING_TIME;
import static io.lazyrep.system.simulation.ScriptedCluster.Session.FIRST;
import static io.lazyrep.system.simulation.ScriptedCluster.Session.FIXED_AWAY;
import static io.lazyrep.system.simulation.ScriptedCluster.Session.OTHER_DISPATCHER;
import static io.lazyrep.system.simulation.ScriptedCluster.Session.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.system.simulation.SimulatedClient.Result;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each rule of the lease has a schedule that gives a wrong answer only without that rule. */
public final class LeaseRulesTest {
  private static final String VIOLATION = "violation: ";
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED";
  private static final String READ_LIST = ListStatement.formatRead("a 1");
  private static final String READ_TICKETS = ListStatement.formatRead("tickets 1");
  private static final String LOCK_SHOW = LockingStatement.formatLock(1);
  private static final Map<InjectedFault, Consumer<Schedules>> SCHEDULES =
      new EnumMap<>(InjectedFault.class);

  static {
    SCHEDULES.put(InjectedFault.ACCEPT_FOREIGN_WRITESET, Schedules::submitAfterGrant);
    SCHEDULES.put(InjectedFault.ACCEPT_OLD_EPOCH, Schedules::submitAfterTakeover);
    SCHEDULES.put(InjectedFault.SKIP_CERTIFICATION_AT_HOME, Schedules::sellOnOldSnapshot);
    SCHEDULES.put(InjectedFault.SKIP_HOME_KEYS, Schedules::sellOnOldSnapshot);
    SCHEDULES.put(InjectedFault.SKIP_LOCK_MARKER, Schedules::sellOnOldSnapshot);
    SCHEDULES.put(InjectedFault.USE_UNAPPLIED_GRANT, Schedules::leaseOnLaggingHome);
    SCHEDULES.put(InjectedFault.RELEASE_USED_LEASE, Schedules::writeLeasedRowElsewhere);
    SCHEDULES.put(InjectedFault.SKIP_OWN_GATE, Schedules::readCommitThatIsShownElsewhere);
    SCHEDULES.put(InjectedFault.SKIP_MULTI_SNAPSHOT_GATE, Schedules::rollBackAfterShownSale);
    SCHEDULES.put(InjectedFault.ACKNOWLEDGE_INVISIBLE_COMMIT, Schedules::loseLockAfterSale);
    SCHEDULES.put(InjectedFault.SKIP_READ_LEASES, Schedules::loseLockAfterSale);
    SCHEDULES.put(InjectedFault.SKIP_TABLE_CLOSURE, Schedules::writeDuringExclusiveApply);
    SCHEDULES.put(InjectedFault.SKIP_LOCK_CONFIRMATION, Schedules::losePendingBackend);
    SCHEDULES.put(InjectedFault.SKIP_EPOCH_CONFIRMATION, Schedules::readOnDeposedHome);
    SCHEDULES.put(InjectedFault.SKIP_FOREIGN_LOCK_CHECK, Schedules::lockAwayFromHome);
  }

  static Set<InjectedFault> listFaults() {
    return SCHEDULES.keySet();
  }

  /** Runs the schedule of the enabled fault. {@code arguments} is the data directory. */
  public static void main(String[] arguments) {
    InjectedFault fault =
        listFaults().stream().filter(InjectedFault::isEnabled).findAny().orElseThrow();
    SCHEDULES.get(fault).accept(new Schedules(Path.of(arguments[0])));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void scheduleIsCorrectWithTheRule(InjectedFault fault, @TempDir Path directory) {
    SCHEDULES.get(fault).accept(new Schedules(directory));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void scheduleIsWrongWithoutTheRule(InjectedFault fault, @TempDir Path directory)
      throws Exception {
    assertThat(FaultyProcess.runUntilFailure(fault, getClass(), directory)).contains(VIOLATION);
  }

  private static final class Schedules {
    private final ScriptedCluster cluster;
    private final SimulatedNetwork network;
    private final LockingEngine home;

    Schedules(Path directory) {
      cluster = new ScriptedCluster(directory);
      network = cluster.getNetwork();
      home = cluster.getHomeEngine();
    }

    /** Another transaction leases the table again, in case the home has released it. */
    void writeLeasedRowElsewhere() {
      cluster.run(SECOND, BEGIN, LOCK_SHOW);
      cluster.run(FIRST, BEGIN, formatAppend("x"));
      network.runFor(SETTLING_TIME);
      home.setApplyPaused(true);
      CompletableFuture<Result> foreign = cluster.start(FIXED_AWAY, formatAppend("y"));
      cluster.send(SECOND, ListStatement.formatAppend("a 2", "z"));
      network.runFor(Duration.ofMillis(25));
      CompletableFuture<Result> commit = cluster.start(FIRST, "COMMIT");
      home.setApplyPaused(false);
      cluster.await(commit);
      checkAppend("y", foreign);
      checkAppend("x", commit);
    }

    /** The dispatcher of the foreign writer is paused until the drain has timed out. */
    void submitAfterGrant() {
      CompletableFuture<Result> foreign = cluster.send(FIXED_AWAY, formatAppend("y"));
      cluster.waitUntil(() -> !cluster.getAwayEngine().listTransactions().isEmpty());
      network.getNode("dispatcher-2").setPaused(true);
      cluster.run(FIRST, BEGIN, formatAppend("x"));
      home.setApplyPaused(true);
      network.getNode("dispatcher-2").setPaused(false);
      network.runFor(SETTLING_TIME);
      CompletableFuture<Result> commit = cluster.start(FIRST, "COMMIT");
      home.setApplyPaused(false);
      cluster.await(commit);
      checkAppend("y", foreign);
      checkAppend("x", commit);
    }

    void submitAfterTakeover() {
      cluster.run(FIRST, BEGIN, formatAppend("x"));
      cluster.send(FIRST, "COMMIT");
      cluster.waitUntil(home::hasFinishedWriter);
      for (int number = 1; number <= 3; number++) {
        network.blockLink(HOME_ID, "certifier-" + number);
      }
      cluster.waitUntil(home::hasPendingCommits);
      network.getNode("dispatcher-1").setPaused(true);
      network.isolate(HOME_ID);
      CompletableFuture<Result> successor = cluster.send(OTHER_DISPATCHER, formatTransaction("y"));
      assertThat(cluster.await(successor).sqlState()).isEmpty();
      network.heal();
      network.runFor(Duration.ofSeconds(5));
      checkAppend("y", successor);
    }

    void sellOnOldSnapshot() {
      cluster.run(FIRST, BEGIN, LockingStatement.formatSale(1, "x"));
      cluster.run(SECOND, "BEGIN");
      CompletableFuture<Result> sale = cluster.start(SECOND, LockingStatement.formatSale(1, "y"));
      cluster.run(FIRST, "COMMIT");
      cluster.await(sale);
      cluster.await(cluster.send(SECOND, "COMMIT"));
      assertThat(cluster.run(FIXED_AWAY, READ_TICKETS)).as(VIOLATION + "one sale").isEqualTo("x,");
    }

    void leaseOnLaggingHome() {
      cluster.run(FIRST, BEGIN, LOCK_SHOW);
      home.setApplyPaused(true);
      CompletableFuture<Result> foreign = cluster.start(FIXED_AWAY, formatAppend("y"));
      assertThat(cluster.await(foreign).sqlState()).isEmpty();
      CompletableFuture<Result> commit = cluster.start(FIRST, formatAppend("x") + "; COMMIT");
      checkAppend("y", foreign);
      home.setApplyPaused(false);
      checkAppend("x", commit);
      checkAppend("y", foreign);
    }

    void readCommitThatIsShownElsewhere() {
      cluster.run(FIRST, BEGIN, ListStatement.formatAppend("a 2", "x"));
      home.setApplyPaused(true);
      cluster.start(OTHER_DISPATCHER, formatTransaction("y"));
      assertThat(cluster.run(FIXED_AWAY, READ_LIST)).isEqualTo("y,");
      checkRead(cluster.start(FIRST, READ_LIST), "y,");
    }

    void rollBackAfterShownSale() {
      CompletableFuture<Result> waiter = startLockWaiter();
      cluster.start(OTHER_DISPATCHER, LockingStatement.formatInsert(1, "y"));
      assertThat(cluster.run(FIXED_AWAY, READ_TICKETS)).isEqualTo("y,");
      cluster.start(FIRST, "ROLLBACK");
      checkRead(waiter, "y,");
    }

    void loseLockAfterSale() {
      CompletableFuture<Result> waiter = startLockWaiter();
      CompletableFuture<Result> sale =
          cluster.start(OTHER_DISPATCHER, LockingStatement.formatInsert(1, "y"));
      home.setApplyPaused(sale.isDone());
      assertThat(cluster.await(sale).sqlState()).isEmpty();
      home.findHolder("shows 1").abortForEngine();
      network.runFor(SETTLING_TIME);
      checkRead(waiter, "y,");
    }

    /** The waiter reads the tickets once it has the lock of {@code FIRST}. Apply is paused. */
    private CompletableFuture<Result> startLockWaiter() {
      cluster.run(FIRST, BEGIN, LOCK_SHOW);
      cluster.run(SECOND, BEGIN);
      CompletableFuture<Result> waiter = cluster.start(SECOND, LOCK_SHOW + "; " + READ_TICKETS);
      assertThat(waiter).isNotDone();
      home.setApplyPaused(true);
      return waiter;
    }

    void writeDuringExclusiveApply() {
      cluster.run(FIRST, BEGIN, formatAppend("x"));
      CompletableFuture<Result> commit = cluster.send(FIRST, "COMMIT");
      home.findHolder("a 1").requireExclusiveApply();
      cluster.waitUntil(home::hasFinishedWriter);
      network.getNode("dispatcher-1").setPaused(true);
      CompletableFuture<Result> later = cluster.start(OTHER_DISPATCHER, formatTransaction("y"));
      network.getNode("dispatcher-1").setPaused(false);
      checkAppend("x", commit);
      checkAppend("y", later);
    }

    void losePendingBackend() {
      cluster.run(FIRST, BEGIN, formatAppend("x"));
      CompletableFuture<Result> waiter = cluster.start(SECOND, formatTransaction("y"));
      home.setApplyPaused(true);
      CompletableFuture<Result> commit = cluster.start(FIRST, "COMMIT");
      home.findHolder("a 1").abortForEngine();
      network.runFor(SETTLING_TIME);
      home.setApplyPaused(false);
      cluster.await(waiter);
      checkAppend("x", commit);
      checkAppend("y", waiter);
    }

    void readOnDeposedHome() {
      cluster.run(FIRST, BEGIN, ListStatement.formatAppend("a 2", "x"));
      network.blockLink("dispatcher-2", HOME_ID);
      network.blockLink(HOME_ID, "dispatcher-2");
      home.setApplyPaused(true);
      cluster.run(OTHER_DISPATCHER, formatTransaction("y"));
      Result read = cluster.await(cluster.send(FIRST, READ_LIST));
      assertThat(read.sqlState())
          .as(VIOLATION + "the deposed home has answered")
          .isEqualTo("40001");
    }

    /** The first holder locks a table that is not leased, and outlasts its drain. */
    void lockAwayFromHome() {
      network.runFor(Duration.ofSeconds(6));
      // Another session would move to the home, and keep its lock.
      cluster.run(FIXED_AWAY, "BEGIN", READ_LIST, LockingStatement.formatHiddenLock(1));
      cluster.run(FIRST, BEGIN, LOCK_SHOW);
      assertThat(cluster.await(cluster.send(FIXED_AWAY, "ROLLBACK")).sqlState())
          .as(VIOLATION + "the first holder has not learned of the second")
          .isEqualTo("40001");
    }

    /** Checks that the list has {@code element} exactly if {@code append} was acknowledged. */
    private void checkAppend(String element, CompletableFuture<Result> append) {
      boolean isAcknowledged = cluster.await(append).sqlState().isEmpty();
      assertThat(cluster.run(FIXED_AWAY, READ_LIST).contains(element))
          .as(VIOLATION + "the list has %s exactly if that was acknowledged", element)
          .isEqualTo(isAcknowledged);
    }

    private void checkRead(CompletableFuture<Result> read, String expected) {
      home.setApplyPaused(false);
      assertThat(cluster.await(read))
          .as(VIOLATION + "a stale read")
          .isEqualTo(new Result(expected, ""));
    }

    private static String formatAppend(String element) {
      return ListStatement.formatAppend("a 1", element);
    }

    private static String formatTransaction(String element) {
      return BEGIN + "; " + formatAppend(element) + "; COMMIT";
    }
  }
}
