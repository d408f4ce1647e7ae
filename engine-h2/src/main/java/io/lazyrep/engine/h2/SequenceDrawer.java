package io.lazyrep.engine.h2;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.engine.h2.storage.SchemaDefinition;
import io.lazyrep.replica.sequence.SequenceLease;
import io.lazyrep.replica.sequence.TransactionSequences;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Draws the sequence values of one transaction, on the event loop or on a worker. */
final class SequenceDrawer {
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(5);
  private static final long INTERRUPTION_CHECK_MILLIS = 10;

  private final Executor eventLoop;
  private final TransactionSequences sequences;
  private final Map<String, SequenceLease> leasesByCounter = new HashMap<>();

  SequenceDrawer(Executor eventLoop, TransactionSequences sequences) {
    this.eventLoop = eventLoop;
    this.sequences = sequences;
  }

  static String getCounterName(SchemaDefinition.Sequence sequence) {
    return "embedded/" + sequence.counter();
  }

  /**
   * For the event loop. Only a cached value is drawn there, because a statement that continues on a
   * worker draws again and leaves a gap.
   */
  OptionalLong tryDrawValue(SchemaDefinition.Sequence sequence, @Nullable Long sessionValue) {
    SequenceLease lease = sequences.leaseFromCache(createDefinition(sequence), sessionValue);
    return lease == null ? OptionalLong.empty() : lease.takeValue();
  }

  /** For a worker, which it blocks. {@code interruptionCheck} throws to end the wait. */
  long drawValue(
      SchemaDefinition.Sequence sequence, @Nullable Long sessionValue, Runnable interruptionCheck) {
    SequenceLease lease = leasesByCounter.get(sequence.counter());
    OptionalLong value = lease == null ? OptionalLong.empty() : lease.takeValue();
    while (value.isEmpty()) {
      lease =
          waitForLease(createDefinition(sequence), sessionValue, interruptionCheck)
              .orElseThrow(
                  () ->
                      new SqlErrorException(
                          "2200H", "nextval: reached the limit of sequence " + sequence.name()));
      leasesByCounter.put(sequence.counter(), lease);
      value = lease.takeValue();
    }
    return value.getAsLong();
  }

  /** As {@link TransactionSequences#releaseLeases}. For the event loop. */
  CompletableFuture<Void> releaseLeases() {
    return sequences.releaseLeases();
  }

  /** For the event loop. */
  void close() {
    sequences.close();
  }

  private Optional<SequenceLease> waitForLease(
      SequenceDefinition sequence, @Nullable Long sessionValue, Runnable interruptionCheck) {
    BlockingQueue<Optional<SequenceLease>> results = new ArrayBlockingQueue<>(1);
    eventLoop.execute(
        () ->
            sequences.lease(
                sequence, sessionValue, lease -> results.add(Optional.ofNullable(lease))));
    long deadlineNanos = System.nanoTime() + LEASE_TIMEOUT.toNanos();
    try {
      do {
        Optional<SequenceLease> result =
            results.poll(INTERRUPTION_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        if (result != null) {
          return result;
        }
        interruptionCheck.run();
      } while (System.nanoTime() - deadlineNanos < 0);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new SqlErrorException(SqlError.CANNOT_CONNECT_NOW, "the replica is shutting down");
    }
    throw new SqlErrorException(
        SqlError.CANNOT_CONNECT_NOW,
        "the certifiers granted no sequence values within " + LEASE_TIMEOUT.toMillis() + " ms");
  }

  private static SequenceDefinition createDefinition(SchemaDefinition.Sequence sequence) {
    return new SequenceDefinition(
        getCounterName(sequence),
        new SequenceDefinition.Origin(sequence.start(), false, sequence.increment()),
        sequence.increment(),
        sequence.minimum(),
        sequence.maximum(),
        false);
  }
}
