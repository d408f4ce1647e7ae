package io.lazyrep.replica.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CounterReservationsTest {
  private static final SequenceDefinition SEQUENCE =
      new SequenceDefinition("s", new SequenceDefinition.Origin(1, false, 1), 1, 1, 999, false);

  private record Submission(Command command, Consumer<CommandResult> callback) {}

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final Queue<Submission> submissions = new ArrayDeque<>();
  private final Queue<Runnable> claims = new ArrayDeque<>();
  private final SequenceAllocator allocator =
      new SequenceAllocator(
          network.startNode("replica"),
          (command, callback) -> {
            submissions.add(new Submission(command, callback));
            return () -> {};
          });
  private final TransactionSequences transaction =
      new TransactionSequences(allocator, new SessionId(1, 1), (claim, next) -> claims.add(next));
  private final List<Long> epochs = new ArrayList<>();

  @Test
  void setvalNeedsConfirmationAfterEachReservation() {
    startSetval();
    for (long number = 1; number <= 2; number++) {
      assertThat(answerCommand(new CommandResult.Value(number)))
          .isEqualTo(new Command.ReserveCounter("s", 250 * number));
      assertThat(submissions).isEmpty();
      claims.remove().run();
      CommandResult result =
          number == 1 ? new CommandResult.Done() : new CommandResult.Position(5, true, 3, false);
      assertThat(((Command.ReplaceReservedEpoch) answerCommand(result)).reservationNumber())
          .isEqualTo(number);
    }
    assertThat(epochs).containsExactly(3L);
  }

  @Test
  void failedSetvalCancelsItsReservation() {
    startSetval();
    transaction.close();
    answerCommand(new CommandResult.Value(7));
    assertThat(answerCommand(new CommandResult.Done()))
        .isEqualTo(new Command.CancelReservation("s", 7));
  }

  @Test
  void readerCancelsReservationAfterItsTimeout() {
    allocator.readPosition(SEQUENCE, position -> epochs.add(position.epoch()));
    long startNanos = network.getNanoTime();
    while (submissions.element().command() instanceof Command.ReadPosition) {
      answerCommand(new CommandResult.Reserved(7, 250));
      assertThat(network.runUntil(() -> !submissions.isEmpty(), Duration.ofSeconds(1))).isTrue();
      assertThat(Duration.ofNanos(network.getNanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(1));
    }
    assertThat(Duration.ofNanos(network.getNanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(250));
    assertThat(answerCommand(new CommandResult.Done()))
        .isEqualTo(new Command.CancelReservation("s", 7));
    answerCommand(new CommandResult.Position(5, true, 3, false));
    assertThat(epochs).containsExactly(3L);
  }

  private void startSetval() {
    transaction.setValue(SEQUENCE, "public.s", 5, true, () -> true, epochs::add);
    claims.remove().run();
  }

  private Command answerCommand(CommandResult result) {
    Submission submission = submissions.remove();
    submission.callback().accept(result);
    return submission.command();
  }
}
