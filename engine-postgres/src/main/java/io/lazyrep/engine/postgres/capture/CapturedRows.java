package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.changes.RowImage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The row events of one transaction from its three sources: statements, loads and triggers. */
final class CapturedRows {
  private final RowStore store;

  /** What statements returned through a {@link ReturningClause}, tagged by savepoint number. */
  private final RowStore.Buffer returned;

  private final RowStore.Buffer extracted;

  /** The rows of each {@link BulkCopy}, by its number. */
  private final List<RowStore.Buffer> copies = new ArrayList<>(0);

  /** The command id of each of those that no rollback to a savepoint has undone. */
  private final Map<RowStore.Buffer, Integer> copyCommandIds = new LinkedHashMap<>(0);

  CapturedRows(RowStore store) {
    this.store = store;
    returned = store.createBuffer();
    extracted = store.createBuffer();
  }

  /** {@code savepointNumber} never decreases. */
  void addReturned(ReturningClause clause, byte[] image, int savepointNumber) {
    RowImage.normalizeImage(image);
    long oid = clause.tableOid();
    int commandId = CaptureEvent.RETURNED_COMMAND_ID;
    returned.add(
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
        },
        savepointNumber);
  }

  /** Removes the rows that were returned with {@code savepointNumber} or a higher one. */
  void removeReturned(int savepointNumber) {
    returned.removeFrom(savepointNumber);
  }

  /** Returns the number of a new load. */
  int beginCopy() {
    copies.add(store.createBuffer());
    return copies.size() - 1;
  }

  void addCopied(int copyNumber, long oid, byte[] image) {
    RowImage.normalizeImage(image);
    copies.get(copyNumber).add(new CaptureEvent(CaptureEvent.BINARY_ROW, oid, 0, null, image), 0);
  }

  /** Returns false if {@code event} is about no row. */
  boolean tryAddExtracted(CaptureEvent event) {
    if (event.kind() == CaptureEvent.BULK_COPY) {
      copyCommandIds.put(copies.get(Integer.parseInt(event.getText(0))), event.commandId());
    } else if (event.isRowWrite() || event.isRowLock() || event.isCopiedRow()) {
      extracted.add(event, event.commandId());
    } else {
      return false;
    }
    return true;
  }

  boolean isLarge() {
    return store.hasEverSpilled()
        && (returned.hasSpilled()
            || extracted.hasSpilled()
            || copyCommandIds.keySet().stream().anyMatch(RowStore.Buffer::hasSpilled));
  }

  /** Passes on all events of a transaction that is not large. */
  void forEachEvent(Consumer<CaptureEvent> action) {
    extracted.getResidentEvents().forEach(action);
    returned.getResidentEvents().forEach(action);
    copyCommandIds.forEach(
        (copy, commandId) ->
            copy.getResidentEvents()
                .forEach(event -> action.accept(event.withCommandId(commandId))));
  }

  /** Blocks. {@code otherEvents} are the extracted events about no row. */
  RowLayout createLayout(List<CaptureEvent> otherEvents) {
    RowLayout layout = new RowLayout(otherEvents);
    layout.addBlocks(listBlocks(returned, CaptureEvent.RETURNED_COMMAND_ID), true);
    layout.addBlocks(extracted.listBlocks(), false);
    copyCommandIds.forEach(
        (copy, commandId) -> layout.addBlocks(listBlocks(copy, commandId), false));
    return layout;
  }

  private static List<RowBlock> listBlocks(RowStore.Buffer buffer, int commandId) {
    return buffer.listBlocks().stream().map(block -> block.withCommandId(commandId)).toList();
  }
}
