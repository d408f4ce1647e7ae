package io.lazyrep.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.state.CertifierState;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.replica.sequence.SequenceAllocator;
import io.lazyrep.replica.sequence.TransactionSequences;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two replicas' allocators and a certifier, for transactions that do not overlap. */
public final class ExclusiveSequenceCacheTest {
  private static final String VIOLATION = "values fall between transactions";
  private static final SequenceDefinition SEQUENCE =
      new SequenceDefinition(
          "ids", new SequenceDefinition.Origin(1, false, 1), 1, 1, Long.MAX_VALUE, false);

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final Scheduler scheduler = network.startNode("replicas");
  private final CertifierState certifier = new CertifierState();
  private final SequenceAllocator first = new SequenceAllocator(scheduler, this::submitCommand);
  private final SequenceAllocator second = new SequenceAllocator(scheduler, this::submitCommand);
  private final List<Long> values = new ArrayList<>();
  private int commandCount;

  /** Runs with the enabled fault. */
  public static void main(String[] arguments) {
    new ExclusiveSequenceCacheTest().valuesRiseAcrossADrawOfAnotherReplica();
  }

  @Test
  void theOnlyUserOfABusyCounterRarelyAsksTheCertifier() {
    drawValues(first, 2000);
    commandCount = 0;

    drawValues(first, 1000);

    assertThat(commandCount).isLessThan(50);
    assertThat(certifier.getPosition().version()).as("invalidations").isZero();
    assertThat(values).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void valuesRiseAcrossADrawOfAnotherReplica() {
    for (int round = 0; round < 3; round++) {
      drawValues(first, 2000);
      drawValues(second, 1);
    }
    drawValues(first, 100);

    assertThat(values).as(VIOLATION).doesNotHaveDuplicates().isSorted();
    assertThat(certifier.getPosition().version()).as("invalidations").isBetween(3L, 6L);
  }

  @Test
  void replicasThatShareACounterCauseNoInvalidation() {
    for (int round = 0; round < 20; round++) {
      drawValues(round % 2 == 0 ? first : second, 300);
    }

    assertThat(certifier.getPosition().version()).isZero();
    assertThat(values).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void valuesFallWithoutTheInvalidation(@TempDir Path directory) throws Exception {
    assertThat(
            FaultyProcess.runUntilFailure(
                InjectedFault.KEEP_EXCLUSIVE_SEQUENCE_CACHE, getClass(), directory))
        .contains(VIOLATION);
  }

  /** Runs one transaction per millisecond, in sessions that take turns. */
  private void drawValues(SequenceAllocator allocator, int count) {
    for (int index = 0; index < count; index++) {
      TransactionSequences transaction =
          new TransactionSequences(
              allocator, new SessionId(1, values.size() % 4), (claim, next) -> next.run());
      int expectedCount = values.size() + 1;
      transaction.lease(
          SEQUENCE,
          null,
          lease -> values.add(Objects.requireNonNull(lease).takeValue().orElseThrow()));
      network.runFor(Duration.ofMillis(1));
      assertThat(values).hasSize(expectedCount);
      transaction.close();
    }
  }

  /** A later transaction's barrier makes each replica apply the invalidations first. */
  private Cancellable submitCommand(Command command, Consumer<CommandResult> callback) {
    return scheduler.schedule(
        Duration.ofNanos(100_000),
        () -> {
          CommandResult result = certifier.applyCommand(1, ++commandCount, command);
          List<CommittedWriteset> commits = certifier.drainCommits();
          first.invalidateCaches(commits);
          second.invalidateCaches(commits);
          callback.accept(result);
        });
  }
}
