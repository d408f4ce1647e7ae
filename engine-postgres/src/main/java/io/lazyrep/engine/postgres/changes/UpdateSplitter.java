package io.lazyrep.engine.postgres.changes;

import java.util.List;
import java.util.stream.Stream;

/** Avoids updates in place, which must not change a column of a unique index. */
public final class UpdateSplitter {
  private UpdateSplitter() {}

  /** Replaces each update by a deletion, which needs only the row's identity, and an insertion. */
  public static Step splitUpdates(Step step) {
    return step instanceof Step.Rows rows
        ? new Step.Rows(
            rows.table(),
            Stream.concat(rows.deleted().stream(), rows.updated().stream()).toList(),
            List.of(),
            Stream.concat(rows.inserted().stream(), rows.updated().stream()).toList(),
            rows.isLegacy())
        : step;
  }
}
