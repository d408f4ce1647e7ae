package io.lazyrep.replica.contention;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.writeset.CommittedWriteset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedLocksTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final List<String> events = new ArrayList<>();
  private final RetainedLocks locks =
      new RetainedLocks(network.startNode("replica-1"), () -> events.add("drained"));

  @Test
  void alternatesLockingStatementsAndApplyBatches() {
    retain(1);
    retain(2);
    RetainedLocks.Run active = startRun("active");
    assertThat(locks.tryBeginApply()).isFalse();
    startRun("late");
    active.cancel();
    network.runFor(Duration.ofMillis(1));
    assertThat(locks.tryBeginApply()).isTrue();
    locks.releaseLocks(
        List.of(new CommittedWriteset(1, 0, false, List.of(), List.of(), new byte[] {2})));
    locks.endApply();
    assertThat(events).containsExactly("active", "drained", "rollback 2", "late");
  }

  @Test
  void delaysNoApplyWithoutRetainedLocks() {
    startRun("active");
    assertThat(locks.tryBeginApply()).isTrue();
  }

  @Test
  void aLongStatementDelaysOneBatchUntilTheTimeout() {
    retain(1);
    startRun("long");
    assertThat(locks.tryBeginApply()).isFalse();
    network.runFor(RetainedLocks.DRAIN_TIMEOUT.plusMillis(1));
    assertThat(locks.tryBeginApply()).isTrue();
    locks.endApply();
    assertThat(locks.tryBeginApply()).isTrue();
  }

  @Test
  void releasesTheLocksOfAWritesetThatNeverCommits() {
    retain(1);
    network.runFor(RetainedLocks.RETENTION_TIMEOUT.plusMillis(1));
    assertThat(events).containsExactly("rollback 1");
  }

  private RetainedLocks.Run startRun(String name) {
    RetainedLocks.Run run = locks.createRun(() -> events.add(name));
    run.start();
    return run;
  }

  private void retain(int change) {
    locks.retain(() -> events.add("rollback " + change), new byte[] {(byte) change});
  }
}
