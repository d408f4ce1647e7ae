package io.lazyrep.replica.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SequenceCaches;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The clock stands still in these tests, so no cache expires. */
class SequenceAllocatorTest {
  private static final SessionId SESSION = new SessionId(1, 1);
  private static final SequenceDefinition SEQUENCE =
      new SequenceDefinition("s", new SequenceDefinition.Origin(1, false, 1), 1, 1, 999, false);
  private static final List<CommittedWriteset> INVALIDATION =
      List.of(CommittedWriteset.append(LogPosition.START, SequenceCaches.createInvalidation(0)));

  private final Queue<Consumer<CommandResult>> pendingCallbacks = new ArrayDeque<>();
  private final SequenceAllocator allocator =
      new SequenceAllocator(
          new SimulatedNetwork(1).startNode("replica"),
          (command, callback) -> {
            pendingCallbacks.add(callback);
            return () -> {};
          });

  @BeforeEach
  void requestCache() {
    while (!allocator.isBusy(SEQUENCE)) {
      requestValue();
      grantValues(1);
    }
    requestValue();
  }

  @Test
  void discardsACacheAtAnInvalidation() {
    grantValues(10);
    assertThat(allocator.leaseFromCache(SEQUENCE, SESSION, 1, null, 0)).isNotNull();
    allocator.invalidateCaches(INVALIDATION);
    assertThat(allocator.leaseFromCache(SEQUENCE, SESSION, 1, null, 0)).isNull();
    requestValue();
    grantValues(10);
    assertThat(allocator.leaseFromCache(SEQUENCE, SESSION, 1, null, 0)).isNotNull();
  }

  @Test
  void discardsACacheWhoseGrantArrivesAfterAnInvalidation() {
    allocator.invalidateCaches(INVALIDATION);
    grantValues(10);
    assertThat(allocator.leaseFromCache(SEQUENCE, SESSION, 1, null, 0)).isNull();
  }

  @Test
  void servesOnlyTransactionsThatBeganBeforeTheCacheWasRequested() {
    TransactionSequences later =
        new TransactionSequences(allocator, SESSION, (claim, next) -> next.run());
    grantValues(10);
    assertThat(later.leaseFromCache(SEQUENCE, null)).isNull();
    assertThat(allocator.leaseFromCache(SEQUENCE, SESSION, 1, null, 0)).isNotNull();
  }

  private void requestValue() {
    allocator.lease(new SequenceAllocator.Request(SEQUENCE, SESSION, 1, null, 0, lease -> {}));
  }

  private void grantValues(long count) {
    pendingCallbacks
        .remove()
        .accept(
            new CommandResult.Grant(
                1, count, 1, new CommandResult.Position(1, false, 0, false), true, true));
  }
}
