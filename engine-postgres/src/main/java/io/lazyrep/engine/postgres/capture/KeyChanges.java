package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Finds the updates whose old and new images a {@link Step.Rows} does not link. */
final class KeyChanges {
  private KeyChanges() {}

  /** {@code rows} is the net change of {@code events}, which are in command order. */
  static Optional<Step.KeyChange> findKeyChange(
      Catalog catalog, Step.Rows rows, List<CaptureEvent> events) {
    Table table = catalog.findTable(rows.table());
    if (table == null || (rows.deleted().isEmpty() && rows.updated().isEmpty())) {
      return Optional.empty();
    }
    // A row that moves into a partition is captured as an insertion, and can take a deleted key.
    boolean mayHideMove =
        catalog.findPartitionName(table.oid()) != null
            && events.stream().anyMatch(event -> event.first() == null)
            && events.stream().anyMatch(event -> event.second() == null);
    return mayHideMove || events.stream().anyMatch(event -> changesKey(table, event))
        ? Optional.of(new Step.KeyChange(rows.table(), isSingleRow(rows, events)))
        : Optional.empty();
  }

  private static boolean changesKey(Table table, CaptureEvent event) {
    byte[] oldImage = event.first();
    byte[] newImage = event.second();
    return oldImage != null
        && newImage != null
        && !Arrays.equals(oldImage, newImage)
        && (table.identity().isEmpty()
            || !StepBuilder.selectFixedFields(table, oldImage)
                .equals(StepBuilder.selectFixedFields(table, newImage)));
  }

  private static boolean isSingleRow(Step.Rows rows, List<CaptureEvent> events) {
    return rows.deleted().size() == 1
        && rows.inserted().size() == 1
        && rows.updated().isEmpty()
        && events.stream().allMatch(event -> event.first() != null && event.second() != null)
        && IntStream.range(1, events.size())
            .allMatch(
                index -> Arrays.equals(events.get(index - 1).second(), events.get(index).first()));
  }
}
