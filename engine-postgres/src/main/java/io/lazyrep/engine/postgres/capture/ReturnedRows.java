package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.changes.CaptureErrors;
import io.lazyrep.engine.postgres.changes.RowImage;
import java.util.ArrayList;
import java.util.List;

/**
 * The row images that the statements of a transaction returned through a {@link ReturningClause}.
 */
final class ReturnedRows {
  private final List<CaptureEvent> events = new ArrayList<>();
  private long byteCount;

  void add(ReturningClause clause, byte[] image) {
    byteCount += image.length;
    if (isTooLarge()) {
      events.clear();
      return;
    }
    RowImage.normalizeImage(image);
    long oid = clause.tableOid();
    int commandId = CaptureEvent.RETURNED_COMMAND_ID;
    events.add(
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
        });
  }

  /** Adds the events to {@code changes} and returns it, or throws if they exceed the size limit. */
  CapturedChanges addTo(CapturedChanges changes) {
    if (isTooLarge()) {
      throw CaptureErrors.createSizeError();
    }
    events.forEach(changes::addEvent);
    return changes;
  }

  private boolean isTooLarge() {
    return byteCount > 2L * Writeset.MAX_BYTES;
  }
}
