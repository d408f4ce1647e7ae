package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.changes.RowImage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The row images that the statements of a transaction returned through a {@link ReturningClause}.
 */
final class ReturnedRows {
  private final List<CaptureEvent> events = new ArrayList<>();
  private final IntArrayList savepointNumbers = new IntArrayList();
  private final CaptureMemory memory;

  ReturnedRows(CaptureMemory memory) {
    this.memory = memory;
  }

  /** {@code savepointNumber} never decreases. */
  void add(ReturningClause clause, byte[] image, int savepointNumber) {
    RowImage.normalizeImage(image);
    long oid = clause.tableOid();
    int commandId = CaptureEvent.RETURNED_COMMAND_ID;
    CaptureEvent event =
        switch (clause.effect()) {
          case INSERT -> new CaptureEvent(CaptureEvent.BINARY_ROW, oid, commandId, null, image);
          case UPDATE ->
              new CaptureEvent(CaptureEvent.RETURNED_UPDATE, oid, commandId, image, image);
          case DELETE -> new CaptureEvent(CaptureEvent.BINARY_ROW, oid, commandId, image, null);
          case FOR_UPDATE -> new CaptureEvent(CaptureEvent.FOR_UPDATE, oid, commandId, image, null);
          case FOR_NO_KEY_UPDATE ->
              new CaptureEvent(CaptureEvent.FOR_NO_KEY_UPDATE, oid, commandId, image, null);
          case FOR_SHARE -> new CaptureEvent(CaptureEvent.FOR_SHARE, oid, commandId, image, null);
          case FOR_KEY_SHARE ->
              new CaptureEvent(CaptureEvent.FOR_KEY_SHARE, oid, commandId, image, null);
        };
    if (memory.tryAdd(event)) {
      events.add(event);
      savepointNumbers.add(savepointNumber);
    } else {
      events.clear();
      savepointNumbers.clear();
    }
  }

  /** Removes the rows that were added with {@code savepointNumber} or a higher one. */
  void removeFrom(int savepointNumber) {
    while (!events.isEmpty() && savepointNumbers.topInt() >= savepointNumber) {
      savepointNumbers.popInt();
      memory.remove(events.remove(events.size() - 1));
    }
  }

  /** Adds the events to {@code changes} and returns it, or throws if they exceed the size limit. */
  CapturedChanges addTo(CapturedChanges changes) {
    memory.checkAdmitted();
    events.forEach(changes::addEvent);
    return changes;
  }
}
