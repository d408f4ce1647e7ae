package io.lazyrep.engine.postgres.changes;

import io.lazyrep.core.scope.RowDecoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives dispatchers the rows of {@link Changes}. */
public final class StepRowDecoder implements RowDecoder {
  @Override
  public @Nullable List<ChangedRows> decode(byte[] changes) {
    List<ChangedRows> decoded = new ArrayList<>(4);
    for (Step step : Changes.decode(changes).steps()) {
      if (step instanceof Step.Rows rows) {
        List<byte[]> stored = new ArrayList<>(rows.updated());
        stored.addAll(rows.inserted());
        decoded.add(
            new ChangedRows(rows.table().schema(), rows.table().name(), rows.deleted(), stored));
      } else if (!(step instanceof Step.SequencePosition || step instanceof Step.IndexSettings)) {
        return null;
      }
    }
    return decoded;
  }
}
