package io.lazyrep.engine.postgres.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SequenceCaches;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.capture.CallEffects;
import io.lazyrep.replica.sequence.SequenceAllocator;
import io.lazyrep.replica.sequence.TransactionSequences;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The replica's clock has stopped, so that its cache of a busy sequence never expires. */
class SequenceCallsTest {
  private static final long EPOCH = 7;
  private static final String[] LEASE_CALL =
      "lease 1 732e73 key counter 1 f 1 1 1 9999 f".split(" ", -1);

  private static final class StoppedScheduler implements Scheduler {
    @Override
    public long getNanoTime() {
      return 0;
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
      return () -> {};
    }

    @Override
    public Cancellable scheduleRepeating(Duration interval, Runnable task) {
      return () -> {};
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }

  private final SequenceAllocator allocator =
      new SequenceAllocator(new StoppedScheduler(), this::grantValues);

  /** A cache serves only the transactions that began before its request. */
  private final Iterator<TransactionSequences> openTransactions =
      IntStream.range(0, 12)
          .mapToObj(
              index ->
                  new TransactionSequences(
                      allocator, new SessionId(1, index), (claim, next) -> next.run()))
          .toList()
          .iterator();

  private long lastValue;

  @Test
  void cachedValueOfALaterRunConflictsWithTheEndOfItsEpoch() {
    assertThat(drawValue(false)).as("the keys of an uncached value").isEmpty();
    for (int count = 0; count < 10; count++) {
      assertThat(drawValue(true)).as("the keys of a first run").isEmpty();
    }
    assertThat(drawValue(false)).containsExactly(SequenceCaches.createEpochKey("counter", EPOCH));
  }

  /** Returns the shared keys of a transaction that draws one value. */
  private long[] drawValue(boolean isFirstRun) {
    CallEffects effects = new CallEffects();
    TransactionSequences leases = openTransactions.next();
    new SequenceCalls(allocator, leases, effects, Map::of, () -> isFirstRun)
        .leaseValues(LEASE_CALL, reply -> {}, () -> true);
    return effects.listAccesses(Set.of(), 0, true).get(0).sharedKeys();
  }

  private Cancellable grantValues(Command command, Consumer<CommandResult> callback) {
    long count = ((Command.DrawValues) command).count();
    lastValue += count;
    callback.accept(
        new CommandResult.Grant(
            lastValue - count + 1,
            count,
            lastValue,
            new CommandResult.Position(lastValue - count, true, EPOCH, false),
            true,
            true));
    return () -> {};
  }
}
