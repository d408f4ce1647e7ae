package io.lazyrep.replica.sequence;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.LockCall;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sequence leases of one transaction attempt. They grow with the number of values that the
 * current run has drawn, and end with the run. It belongs to the event loop.
 */
public final class TransactionSequences {
  /** The size of the second lease of a run. The first has one value, so it needs no return. */
  private static final long MIN_BULK_COUNT = 8;

  private static final long MAX_LEASE_COUNT = 1 << 16;

  /** The remainder of a busy sequence's lease is lost, so the lease is this fraction of its use. */
  private static final long BUSY_LEASE_DIVISOR = 4;

  private static final CompletableFuture<Void> NOTHING_TO_RETURN =
      CompletableFuture.completedFuture(null);

  private static final class Usage {
    @Nullable SequenceLease lease;
    long leasedCount;
  }

  private final SequenceAllocator allocator;
  private final SessionId session;
  private final BiConsumer<LockCall.Claim, Runnable> claimAttempt;
  private final Map<String, Usage> usagesByCounter = new HashMap<>();
  private final long minCacheNumber;
  private boolean isClaimed;
  private boolean isClosed;

  /** Rises at the end of each run, which abandons a {@code setval} that has failed. */
  private long releaseCount;

  /** {@code claimAttempt} makes the call in its first argument, and then runs the second. */
  public TransactionSequences(
      SequenceAllocator allocator,
      SessionId session,
      BiConsumer<LockCall.Claim, Runnable> claimAttempt) {
    this.allocator = allocator;
    this.session = session;
    this.claimAttempt = claimAttempt;
    minCacheNumber = allocator.getNextCacheNumber();
  }

  /**
   * Provides a lease with at least one value. The callback gets null if the sequence is exhausted.
   * It may run inside this call, and does not run after {@link #close}.
   *
   * @param sessionValue the session's last value, which the lease follows unless it was reset
   */
  public void lease(
      SequenceDefinition sequence,
      @Nullable Long sessionValue,
      Consumer<@Nullable SequenceLease> callback) {
    leaseWithHeadroom(sequence, sessionValue, 0, callback);
  }

  /**
   * As {@link #lease}, but it replaces a lease with fewer than {@code headroom} values, and
   * requests more than that. The result can have fewer.
   */
  public void leaseWithHeadroom(
      SequenceDefinition sequence,
      @Nullable Long sessionValue,
      int headroom,
      Consumer<@Nullable SequenceLease> callback) {
    Usage usage = usagesByCounter.computeIfAbsent(sequence.counterName(), name -> new Usage());
    SequenceLease current = usage.lease;
    if (current != null && current.getRemainingCount() > 0) {
      if (current.getSequence().equals(sequence) && current.getRemainingCount() >= headroom) {
        callback.accept(current);
        return;
      }
      // The certifier applies the return before the next draw.
      allocator.release(current);
    }
    boolean isBusy = allocator.isBusy(sequence);
    SequenceAllocator.Request request =
        new SequenceAllocator.Request(
            sequence,
            session,
            Math.max(computeLeaseCount(sequence, usage.leasedCount, isBusy), headroom + 1),
            sessionValue,
            minCacheNumber,
            lease -> {
              if (!isClosed) {
                usagesByCounter.putIfAbsent(sequence.counterName(), usage);
                usage.lease = lease;
                usage.leasedCount += lease == null ? 0 : lease.getRemainingCount();
                callback.accept(lease);
              }
            });
    if (isBusy) {
      allocator.lease(request);
    } else {
      runAfterClaim(false, () -> allocator.lease(request));
    }
  }

  /** Returns a lease of one value if that needs no waiting, and otherwise null. */
  public @Nullable SequenceLease leaseFromCache(
      SequenceDefinition sequence, @Nullable Long sessionValue) {
    return allocator.leaseFromCache(sequence, session, 1, sessionValue, minCacheNumber);
  }

  /** Implements {@code setval}, which no rollback undoes. The callback gets the new epoch. */
  public void setValue(
      SequenceDefinition sequence,
      String table,
      long value,
      boolean isCalled,
      BooleanSupplier isAwaited,
      Consumer<Long> callback) {
    releaseLease(sequence);
    long initialReleaseCount = releaseCount;
    long token = ThreadLocalRandom.current().nextLong();
    runAfterClaim(
        true,
        () ->
            allocator.setValue(
                new Command.ReplaceEpoch(
                    new Command.SetValue(sequence, value, isCalled, token), table),
                new CounterReservations.Caller(
                    () -> releaseCount == initialReleaseCount && isAwaited.getAsBoolean(),
                    action -> runAfterClaim(true, action)),
                callback));
  }

  /** Ends the lease of {@code sequence}. The certifier applies the return before later commands. */
  public void releaseLease(SequenceDefinition sequence) {
    Usage usage = usagesByCounter.remove(sequence.counterName());
    if (usage != null && usage.lease != null) {
      allocator.release(usage.lease);
    }
  }

  /** Ends the leases. The run may complete once the future has, so that no value is skipped. */
  public CompletableFuture<Void> releaseLeases() {
    releaseCount++;
    if (usagesByCounter.isEmpty()) {
      return NOTHING_TO_RETURN;
    }
    CompletableFuture<?>[] returns =
        usagesByCounter.values().stream()
            .flatMap(usage -> Stream.ofNullable(usage.lease))
            .map(allocator::release)
            .toArray(CompletableFuture<?>[]::new);
    usagesByCounter.clear();
    return CompletableFuture.allOf(returns);
  }

  public void close() {
    isClosed = true;
    releaseLeases();
  }

  private static long computeLeaseCount(
      SequenceDefinition sequence, long leasedCount, boolean isBusy) {
    if (leasedCount == 0 || sequence.cycles()) {
      return 1;
    }
    long count =
        isBusy ? 1 + leasedCount / BUSY_LEASE_DIVISOR : Math.max(MIN_BULK_COUNT, leasedCount);
    return Math.min(count, MAX_LEASE_COUNT);
  }

  private void runAfterClaim(boolean isIrreversible, Runnable action) {
    if (isClosed) {
      return;
    }
    if (isClaimed && !isIrreversible) {
      action.run();
      return;
    }
    claimAttempt.accept(
        new LockCall.Claim(isIrreversible),
        () -> {
          isClaimed = true;
          runAfterClaim(false, action);
        });
  }
}
