package io.lazyrep.replica.sequence;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Takes and waits for the reservations of the certifier's counters. See {@link
 * Command.ReserveCounter}. The timeouts affect only progress. It belongs to the event loop.
 */
final class CounterReservations {
  private static final long INITIAL_TIMEOUT_MILLIS = 250;
  private static final long MAX_TIMEOUT_MILLIS = 16_000;
  private static final long MIN_POLL_DELAY_MILLIS = 2;

  /** The statement that has called {@code setval}. */
  record Caller(BooleanSupplier isAwaited, Consumer<Runnable> runAfterConfirmation) {}

  private final Scheduler scheduler;
  private final SequenceAllocator.CommandSink certifier;

  CounterReservations(Scheduler scheduler, SequenceAllocator.CommandSink certifier) {
    this.scheduler = scheduler;
    this.certifier = certifier;
  }

  /** Repeats {@code command} until its counter has no reservation. It cancels an expired one. */
  void submitWhenUnreserved(String counterName, Command command, Consumer<CommandResult> callback) {
    pollCounter(counterName, command, 0, 0, callback);
  }

  /**
   * {@code command} can reach the certifier after its statement has failed. So it needs a
   * reservation, after which the dispatcher has confirmed that the statement still runs. To every
   * client it then appears to have taken effect during the statement, or not at all.
   */
  void replaceEpoch(
      Command.ReplaceEpoch command, Caller caller, Consumer<CommandResult.Position> callback) {
    reserveAndReplace(command, INITIAL_TIMEOUT_MILLIS, caller, callback);
  }

  private void reserveAndReplace(
      Command.ReplaceEpoch command,
      long timeoutMillis,
      Caller caller,
      Consumer<CommandResult.Position> callback) {
    String name = command.change().sequence().counterName();
    Consumer<CommandResult> resultHandler =
        result -> {
          if (result instanceof CommandResult.Position position) {
            callback.accept(position);
          } else if (caller.isAwaited().getAsBoolean()) {
            reserveAndReplace(
                command, Math.min(2 * timeoutMillis, MAX_TIMEOUT_MILLIS), caller, callback);
          }
        };
    submitWhenUnreserved(
        name,
        new Command.ReserveCounter(name, timeoutMillis),
        result -> {
          long number = ((CommandResult.Value) result).value();
          if (caller.isAwaited().getAsBoolean()) {
            Command replacement = new Command.ReplaceReservedEpoch(command, number);
            caller
                .runAfterConfirmation()
                .accept(() -> certifier.submit(replacement, resultHandler));
          } else {
            certifier.submit(new Command.CancelReservation(name, number), done -> {});
          }
        });
  }

  /** The command has waited {@code waitedMillis} for the reservation {@code awaitedNumber}. */
  private void pollCounter(
      String name,
      Command command,
      long awaitedNumber,
      long waitedMillis,
      Consumer<CommandResult> callback) {
    certifier.submit(
        command,
        result -> {
          if (!(result instanceof CommandResult.Reserved reserved)) {
            callback.accept(result);
            return;
          }
          long number = reserved.reservationNumber();
          long elapsedMillis = number == awaitedNumber ? waitedMillis : 0;
          if (elapsedMillis >= reserved.timeoutMillis()) {
            certifier.submit(
                new Command.CancelReservation(name, number),
                done -> submitWhenUnreserved(name, command, callback));
          } else {
            long delayMillis = Math.max(MIN_POLL_DELAY_MILLIS, elapsedMillis);
            scheduler.schedule(
                Duration.ofMillis(delayMillis),
                () -> pollCounter(name, command, number, elapsedMillis + delayMillis, callback));
          }
        });
  }
}
