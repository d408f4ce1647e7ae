package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.core.memory.Reservation;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.changes.CaptureErrors;
import org.jspecify.annotations.Nullable;

/** The memory that the events of one transaction need until they have become a writeset. */
final class CaptureMemory {
  /** The image, the buffer that it is encoded into, and the writeset's copy of that buffer. */
  private static final int COPY_COUNT = 3;

  /** The event, its entries in the maps that net changes out, and its conflict keys. */
  private static final int EVENT_OVERHEAD_BYTES = 200;

  private static final SqlError ENDED =
      SqlError.of(SqlError.QUERY_CANCELED, "the transaction has ended");

  private final MemoryBudget budget;
  private final Reservation reservation;
  private long imageBytes;
  private long eventCount;
  private @Nullable SqlError refusal;

  CaptureMemory(MemoryBudget budget) {
    this.budget = budget;
    reservation = budget.createReservation();
  }

  /** Returns false, now and for every later event, if the transaction has become too large. */
  boolean tryAdd(CaptureEvent event) {
    if (refusal != null) {
      return false;
    }
    imageBytes += event.countImageBytes();
    long neededBytes = COPY_COUNT * imageBytes + EVENT_OVERHEAD_BYTES * ++eventCount;
    // Another update has two images, of which the writeset keeps one.
    if (imageBytes > 2L * Writeset.MAX_BYTES) {
      refusal = CaptureErrors.createSizeError().getError();
    } else if (reservation.tryResize(neededBytes)) {
      return true;
    } else {
      refusal = budget.createRefusal("the writeset on the replica", neededBytes);
    }
    reservation.release();
    return false;
  }

  /** The reservation shrinks with the next event. */
  void remove(CaptureEvent event) {
    imageBytes -= event.countImageBytes();
    eventCount--;
  }

  /** Counts memory that stays until the release. */
  void addOverhead(long byteCount) {
    imageBytes += byteCount;
  }

  /** Makes {@link #tryAdd} fail with {@code error}, unless it already fails. */
  void refuse(SqlError error) {
    if (refusal == null) {
      refusal = error;
    }
  }

  long estimateWritesetBytes() {
    return imageBytes + EVENT_OVERHEAD_BYTES * eventCount;
  }

  /** Throws the reason for which {@link #tryAdd} has returned false, if it has. */
  void checkAdmitted() {
    if (refusal != null) {
      throw new SqlErrorException(refusal);
    }
  }

  /** The backend of an aborted transaction can still send events, which are then refused. */
  void release() {
    refusal = ENDED;
    reservation.release();
  }
}
