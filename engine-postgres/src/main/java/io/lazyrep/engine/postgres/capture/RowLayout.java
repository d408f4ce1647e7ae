package io.lazyrep.engine.postgres.capture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Divides the row events of a large transaction into runs: the events of one relation between which
 * there is no DDL or truncation. One event can then stand for each run. Every method blocks.
 */
final class RowLayout {
  /**
   * @param sample its first event
   * @param isOrdered whether the events are in the order of their changes, as returned rows are
   */
  record Run(CaptureEvent sample, List<RowBlock> blocks, boolean isOrdered) {}

  private record RunKey(long oid, boolean isLock, int segment) {}

  private final List<Run> runs = new ArrayList<>();

  /** The command ids of the events that order the row events, in ascending order. */
  private final int[] boundaries;

  RowLayout(List<CaptureEvent> otherEvents) {
    boundaries =
        otherEvents.stream()
            .filter(event -> event.isDdlBoundary() || event.kind() == CaptureEvent.TRUNCATE)
            .mapToInt(CaptureEvent::commandId)
            .sorted()
            .distinct()
            .toArray();
  }

  /** Adds blocks whose events have their final command ids. */
  void addBlocks(List<RowBlock> blocks, boolean isOrdered) {
    Map<RunKey, Run> added = new LinkedHashMap<>();
    for (RowBlock block : blocks) {
      for (int segment : listSegments(block)) {
        RowBlock part =
            block.selectCommands(
                segment == 0 ? Integer.MIN_VALUE : boundaries[segment - 1],
                segment == boundaries.length ? Integer.MAX_VALUE : boundaries[segment] - 1);
        added
            .computeIfAbsent(
                new RunKey(block.oid(), block.isLock(), segment),
                key -> new Run(part.readEvents().get(0), new ArrayList<>(), isOrdered))
            .blocks()
            .add(part);
      }
    }
    runs.addAll(added.values());
  }

  private int[] listSegments(RowBlock block) {
    int first = findSegment(block.minCommandId());
    return first == findSegment(block.maxCommandId())
        ? new int[] {first}
        : block.readEvents().stream()
            .mapToInt(event -> findSegment(event.commandId()))
            .distinct()
            .toArray();
  }

  /** An event with the command id of a boundary follows it. */
  private int findSegment(int commandId) {
    int index = Arrays.binarySearch(boundaries, commandId);
    return index >= 0 ? index + 1 : -index - 1;
  }

  List<Run> getRuns() {
    return runs;
  }

  Stream<RowBlock> streamBlocks() {
    return runs.stream().flatMap(run -> run.blocks().stream());
  }
}
