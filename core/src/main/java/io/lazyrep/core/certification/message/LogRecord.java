package io.lazyrep.core.certification.message;

/**
 * The unit in which writesets are stored and streamed. The writesets that one log entry committed
 * are encoded as one list, which is split into parts of bounded size. Every certifier produces the
 * same records, so a subscriber can continue from another source at any record.
 */
public record LogRecord(
    long firstVersion,
    long lastVersion,
    int partIndex,
    int partCount,
    boolean hasNotifications,
    byte[] payload) {

  public boolean isLastPart() {
    return partIndex == partCount - 1;
  }

  /** Returns the cursor of the record that follows this one. */
  public LogCursor getNextCursor() {
    return isLastPart()
        ? new LogCursor(lastVersion + 1, 0)
        : new LogCursor(firstVersion, partIndex + 1);
  }

  public boolean isAt(LogCursor cursor) {
    return firstVersion <= cursor.version()
        && cursor.version() <= lastVersion
        && partIndex == cursor.partIndex();
  }
}
