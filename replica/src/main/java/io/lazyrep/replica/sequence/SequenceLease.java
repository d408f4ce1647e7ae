package io.lazyrep.replica.sequence;

import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SequenceDefinition;
import java.util.OptionalLong;

/** Consecutive values of a sequence that have one owner. Any thread may take them. */
public final class SequenceLease {
  /** The change number of values that were split from a cache, and so cannot be returned. */
  static final long NOT_RETURNABLE = 0;

  private final SequenceDefinition sequence;
  private final long epoch;
  private final long changeNumber;
  private long previousValue;
  private boolean isPreviousCalled;
  private long nextValue;
  private long remainingCount;

  SequenceLease(
      SequenceDefinition sequence,
      CommandResult.Position previous,
      long firstValue,
      long count,
      long changeNumber) {
    this.sequence = sequence;
    epoch = previous.epoch();
    previousValue = previous.value();
    isPreviousCalled = previous.isCalled();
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
    skipValues(1);
    return OptionalLong.of(value);
  }

  /** Treats the remaining values as used. */
  public synchronized void discardValues() {
    skipValues(remainingCount);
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

  /** The last of the remaining values, of which there must be one. */
  public synchronized long getLastValue() {
    return nextValue + (remainingCount - 1) * sequence.increment();
  }

  /** The position of the counter if the remaining values had not been granted. */
  public synchronized CommandResult.Position getUsedPosition() {
    return new CommandResult.Position(previousValue, isPreviousCalled, epoch, false);
  }

  /** Moves the next values, at most {@code maxCount}, to a new lease. */
  synchronized SequenceLease splitOff(long maxCount) {
    long count = Math.min(maxCount, remainingCount);
    SequenceLease part =
        new SequenceLease(sequence, getUsedPosition(), nextValue, count, NOT_RETURNABLE);
    skipValues(count);
    return part;
  }

  private void skipValues(long count) {
    if (count > 0) {
      remainingCount -= count;
      nextValue += count * sequence.increment();
      previousValue = nextValue - sequence.increment();
      isPreviousCalled = true;
    }
  }
}
