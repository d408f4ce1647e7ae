package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.ByteString;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.HashSet;
import java.util.Set;

/**
 * A row is captured after the functions of its statement and earlier triggers, so a routine's
 * change of that row can precede it among the events. Netting makes the order irrelevant, unless
 * DDL in the routine puts the two changes into different steps. The later step would then restore
 * the replaced image.
 */
final class TriggerOrderCheck {
  private record Image(long tableOid, ByteString bytes) {}

  private final Set<Image> replacedImages = new HashSet<>(0);

  /** Must be called for each step in order. Throws if {@code rows} restores a replaced image. */
  void checkStep(long tableOid, Step.Rows rows, boolean mayInterruptDml) {
    if (!replacedImages.isEmpty()
        && rows.inserted().stream()
            .anyMatch(
                image -> replacedImages.contains(new Image(tableOid, new ByteString(image))))) {
      throw createRefusal(rows.table());
    }
    if (mayInterruptDml) {
      rows.deleted()
          .forEach(image -> replacedImages.add(new Image(tableOid, new ByteString(image))));
    }
  }

  static SqlErrorException createRefusal(TableName table) {
    return new SqlErrorException(
        SqlError.ofUnsupported(
            "a routine ran DDL after it changed a row of table %s that its statement also wrote"
                .formatted(table),
            "Run the DDL before the routine's writes, or assign to NEW in a BEFORE trigger."));
  }
}
