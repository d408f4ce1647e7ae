package io.lazyrep.engine.postgres.capture;

import java.util.List;

/** Estimates the work that a schema change gives each replica. It depends on no clock. */
final class DdlWork {
  /** A statement takes about as long as an index build that reads this much. */
  private static final long STATEMENT_BYTES = 256 << 10;

  private DdlWork() {}

  /**
   * Returns the bytes of table data that the commands among {@code events} have read, plus {@link
   * #STATEMENT_BYTES} for each command or for each locked table, whichever are more.
   */
  static long estimateBytes(List<CaptureEvent> events) {
    long readBytes = 0;
    int commandCount = 0;
    int tableCount = 0;
    boolean addsUncheckedColumn = false;
    for (CaptureEvent event : events) {
      switch (event.kind()) {
        case CaptureEvent.DDL_WORK -> readBytes += Long.parseLong(event.getText(0));
        case CaptureEvent.DDL_END -> commandCount += event.getText(0).equals("skip") ? 0 : 1;
        case CaptureEvent.TABLE_LOCK -> tableCount++;
        case CaptureEvent.UNCHECKED_COLUMN -> addsUncheckedColumn = true;
        default -> {}
      }
    }
    // Such a command conflicts with no earlier writer, unless it is applied early.
    if (addsUncheckedColumn && commandCount == 1) {
      return 0;
    }
    return readBytes + STATEMENT_BYTES * Math.max(commandCount, tableCount);
  }
}
