package io.lazyrep.core.memory;

import io.lazyrep.core.SqlError;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that all clients of a node may take together. Whatever grows with a client's input or
 * results holds a {@link Reservation}. Any thread may use the budget.
 */
public final class MemoryBudget {
  /** The SQLSTATE of a request that would not fit even on an idle node. */
  public static final String OUT_OF_MEMORY = "53200";

  /** The other half of the heap holds caches, garbage, and the writesets that a replica applies. */
  private static final MemoryBudget NODE = new MemoryBudget(Runtime.getRuntime().maxMemory() / 2);

  private final long limitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns the budget of this process. */
  public static MemoryBudget getNodeBudget() {
    return NODE;
  }

  /** Returns an empty reservation. */
  public Reservation createReservation() {
    return new Reservation(this);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Returns the error for {@code subject}, for which {@code byteCount} could not be reserved. */
  public SqlError createRefusal(String subject, long byteCount) {
    if (byteCount <= limitBytes) {
      return SqlError.of(
          SqlError.CANNOT_CONNECT_NOW, "other clients use the memory that " + subject + " needs");
    }
    return new SqlError(
        OUT_OF_MEMORY,
        "out of memory: %s needs more than the node's budget of %d MB"
            .formatted(subject, limitBytes >> 20),
        null,
        "Process less data at a time, or raise -Xmx in LAZYREP_JAVA_OPTIONS.");
  }

  /** A negative {@code deltaBytes} always succeeds. */
  boolean tryAdd(long deltaBytes, long overdraftBytes) {
    while (true) {
      long current = reservedBytes.get();
      if (deltaBytes > 0 && current + deltaBytes - overdraftBytes > limitBytes) {
        return false;
      } else if (reservedBytes.compareAndSet(current, current + deltaBytes)) {
        return true;
      }
    }
  }
}
