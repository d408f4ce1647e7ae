package io.lazyrep.engine.postgres.calls;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.certification.CertifierClient;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Leases sequence values from blocks that the certifier grants, during one run of the engine.
 *
 * <p>At low rates a block has exactly the requested size, so values rise across the cluster without
 * gaps. Blocks double while each is used up within {@link #BLOCK_LIFETIME}, which saves the
 * certifier round trip and wastes no more values than were used.
 */
final class SequenceAllocator {
  private static final Duration BLOCK_LIFETIME = Duration.ofMillis(20);
  private static final long MAX_SPARE_COUNT = 1024;

  /**
   * The first few blocks in a row get no spare values, because a short burst is not a high rate.
   */
  private static final long MIN_SPARE_COUNT = 31;

  private static final int MAX_BLOCK_COUNT = 10_000;

  private static final class Block {
    long nextNumber;
    long endNumber;
    long spareCount;
    long expiryNanoTime;
  }

  private final Scheduler scheduler;
  private final CertifierClient certifier;
  private final Cache<String, Block> blocks =
      Caffeine.newBuilder().maximumSize(MAX_BLOCK_COUNT).executor(Runnable::run).build();

  SequenceAllocator(Scheduler scheduler, CertifierClient certifier) {
    this.scheduler = scheduler;
    this.certifier = certifier;
  }

  /** Whether the sequence is so busy that its blocks have spare values, and so has gaps anyway. */
  boolean isBusy(SequenceDefinition sequence) {
    Block block = blocks.getIfPresent(sequence.counterName());
    return block != null && block.spareCount >= MIN_SPARE_COUNT;
  }

  /**
   * Leases up to {@code count} values, which follow the session's {@code lastValue} unless the
   * sequence was reset. The callback gets null if it is exhausted, and may run inside this call.
   */
  Cancellable lease(
      SequenceDefinition sequence,
      long count,
      @Nullable Long lastValue,
      Consumer<SequenceDefinition.@Nullable Range> callback) {
    Block block = blocks.getIfPresent(sequence.counterName());
    long spareCount = 0;
    if (block != null && scheduler.getNanoTime() - block.expiryNanoTime < 0) {
      if (block.nextNumber == block.endNumber) {
        spareCount = Math.min(2 * block.spareCount + 1, MAX_SPARE_COUNT);
      } else {
        SequenceDefinition.Range range =
            sequence.findRange(
                block.nextNumber, Math.min(count, block.endNumber - block.nextNumber));
        if (range != null
            && (lastValue == null || sequence.isAfter(range.firstValue(), lastValue))) {
          block.nextNumber += range.count();
          callback.accept(range);
          return () -> {};
        }
      }
    }

    Block next = new Block();
    next.spareCount = spareCount;
    long reservedCount = count + (spareCount < MIN_SPARE_COUNT ? 0 : spareCount);
    return certifier.reserveBlock(
        sequence.counterName(),
        reservedCount,
        firstNumber -> {
          SequenceDefinition.Range range = sequence.findRange(firstNumber, count);
          next.nextNumber = firstNumber + (range == null ? reservedCount : range.count());
          next.endNumber = firstNumber + reservedCount;
          next.expiryNanoTime = scheduler.getNanoTime() + BLOCK_LIFETIME.toNanos();
          blocks.put(sequence.counterName(), next);
          callback.accept(range);
        });
  }
}
