package io.lazyrep.engine.postgres.capture;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Consecutive row events of one relation, in memory or in a file. They are all writes or all locks.
 * The other components are upper bounds, so that most questions need no read.
 *
 * @param reader may block
 * @param hasOldImages whether an event deletes, updates or locks a row
 */
record RowBlock(
    long oid,
    boolean isLock,
    int minCommandId,
    int maxCommandId,
    int eventCount,
    long maxEventBytes,
    boolean hasOldImages,
    boolean hasNewImages,
    Supplier<List<CaptureEvent>> reader) {
  private record Group(long oid, boolean isLock) {}

  /** Splits {@code events} into the contents of blocks, and keeps their order. */
  static Collection<List<CaptureEvent>> groupEvents(List<CaptureEvent> events) {
    Map<Group, List<CaptureEvent>> groups = new LinkedHashMap<>();
    for (CaptureEvent event : events) {
      groups
          .computeIfAbsent(
              new Group(event.relationOid(), event.isRowLock()), group -> new ArrayList<>())
          .add(event);
    }
    return groups.values();
  }

  /** {@code events} is one of the results of {@link #groupEvents}. */
  static RowBlock describeEvents(List<CaptureEvent> events, Supplier<List<CaptureEvent>> reader) {
    int minCommandId = Integer.MAX_VALUE;
    int maxCommandId = Integer.MIN_VALUE;
    long maxEventBytes = 0;
    boolean hasOldImages = false;
    boolean hasNewImages = false;
    for (CaptureEvent event : events) {
      minCommandId = Math.min(minCommandId, event.commandId());
      maxCommandId = Math.max(maxCommandId, event.commandId());
      maxEventBytes = Math.max(maxEventBytes, event.countImageBytes());
      hasOldImages |= event.first() != null;
      hasNewImages |= event.second() != null;
    }
    CaptureEvent first = events.get(0);
    return new RowBlock(
        first.relationOid(),
        first.isRowLock(),
        minCommandId,
        maxCommandId,
        events.size(),
        maxEventBytes,
        hasOldImages,
        hasNewImages,
        reader);
  }

  List<CaptureEvent> readEvents() {
    return reader.get();
  }

  /** Keeps the events whose command ids are from {@code lowest} to {@code highest}. */
  RowBlock selectCommands(int lowest, int highest) {
    if (lowest <= minCommandId && maxCommandId <= highest) {
      return this;
    }
    return withEvents(
        Math.max(lowest, minCommandId),
        Math.min(highest, maxCommandId),
        () ->
            readEvents().stream()
                .filter(event -> lowest <= event.commandId() && event.commandId() <= highest)
                .toList());
  }

  /** Gives every event {@code commandId}. */
  RowBlock withCommandId(int commandId) {
    return withEvents(
        commandId,
        commandId,
        () -> readEvents().stream().map(event -> event.withCommandId(commandId)).toList());
  }

  private RowBlock withEvents(int lowest, int highest, Supplier<List<CaptureEvent>> newReader) {
    return new RowBlock(
        oid,
        isLock,
        lowest,
        highest,
        eventCount,
        maxEventBytes,
        hasOldImages,
        hasNewImages,
        newReader);
  }
}
