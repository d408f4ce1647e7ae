package io.lazyrep.core.memory;

import io.lazyrep.core.SqlErrorException;

/** One holder's part of a {@link MemoryBudget}. It belongs to one thread. */
public final class Reservation {
  /**
   * Sizes are rounded down to a multiple of this. Small requests thus pass when the budget is
   * exhausted, and touch no shared counter.
   */
  private static final long GRANULE_BYTES = 32 << 10;

  private static final int MODERATE_SIZE_DIVISOR = 32;

  private final MemoryBudget budget;
  private long reservedBytes;

  Reservation(MemoryBudget budget) {
    this.budget = budget;
  }

  /**
   * Returns false, and changes nothing, if the budget lacks the growth to {@code byteCount}. A
   * moderate size may use the overdraft, so that a few huge requests do not exclude all others.
   */
  public boolean tryResize(long byteCount) {
    return byteCount <= budget.getLimitBytes() / MODERATE_SIZE_DIVISOR
        ? tryResizeAllocated(byteCount)
        : tryResize(byteCount, 0);
  }

  /** Like {@link #tryResize}, but throws the refusal of {@code subject}, such as "a message". */
  public void resize(long byteCount, String subject) {
    if (!tryResize(byteCount)) {
      throw new SqlErrorException(budget.createRefusal(subject, byteCount));
    }
  }

  /** For memory that is already allocated. It may overdraw the budget by a quarter. */
  public boolean tryResizeAllocated(long byteCount) {
    return tryResize(byteCount, budget.getLimitBytes() / 4);
  }

  /** For memory that another reservation has admitted and is about to release. */
  public void adopt(long byteCount) {
    tryResize(byteCount, Long.MAX_VALUE / 2);
  }

  /** Idempotent. The reservation can grow again. */
  public void release() {
    tryResize(0, 0);
  }

  private boolean tryResize(long byteCount, long overdraftBytes) {
    long roundedBytes = byteCount & -GRANULE_BYTES;
    if (roundedBytes != reservedBytes) {
      if (!budget.tryAdd(roundedBytes - reservedBytes, overdraftBytes)) {
        return false;
      }
      reservedBytes = roundedBytes;
    }
    return true;
  }
}
