package io.lazyrep.replica.sequence;

import io.lazyrep.core.certification.message.SequenceDefinition;
import java.util.OptionalLong;

/** Consecutive values of a sequence that have one owner. Any thread may take them. */
public final class SequenceLease {
  /** The change number of values that were split from a cache, and so cannot be returned. */
  static final long NOT_RETURNABLE = 0;

  private final SequenceDefinition sequence;
  private final long epoch;
  private final long changeNumber;
  private long nextValue;
  private long remainingCount;

  SequenceLease(
      SequenceDefinition sequence, long firstValue, long count, long epoch, long changeNumber) {
    this.sequence = sequence;
    this.epoch = epoch;
    this.changeNumber = changeNumber;
    nextValue = firstValue;
    remainingCount = count;
  }

  public SequenceDefinition getSequence() {
    return sequence;
  }

  /** As in {@code CommandResult.Position}. */
  public long getEpoch() {
    return epoch;
  }

  public synchronized long getRemainingCount() {
    return remainingCount;
  }

  /** Returns the next value, or nothing if the lease is used up or has ended. */
  public synchronized OptionalLong takeValue() {
    if (remainingCount == 0) {
      return OptionalLong.empty();
    }
    long value = nextValue;
    remainingCount--;
    nextValue += sequence.increment();
    return OptionalLong.of(value);
  }

  public boolean isFromCache() {
    return changeNumber == NOT_RETURNABLE;
  }

  long getChangeNumber() {
    return changeNumber;
  }

  public synchronized long getNextValue() {
    return nextValue;
  }

  /** Moves the next values, at most {@code maxCount}, to a new lease. */
  synchronized SequenceLease splitOff(long maxCount) {
    long count = Math.min(maxCount, remainingCount);
    SequenceLease part = new SequenceLease(sequence, nextValue, count, epoch, NOT_RETURNABLE);
    remainingCount -= count;
    nextValue += count * sequence.increment();
    return part;
  }
}
