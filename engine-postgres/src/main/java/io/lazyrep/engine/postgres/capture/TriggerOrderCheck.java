package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.ByteString;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A row is captured after the functions of its statement and earlier triggers, so a routine's
 * change of that row can precede it among the events. Netting makes the order irrelevant, unless
 * DDL in the routine puts the two changes into different steps. The later step would then restore
 * the replaced image.
 */
final class TriggerOrderCheck {
  private record Image(long tableOid, ByteString bytes) {}

  private final Set<Image> replacedImages = new HashSet<>(0);

  /** Whether each table with a replaced image has text images. */
  private final Map<Long, Boolean> interruptedTables = new HashMap<>(0);

  /** The tables in which one row can have different images before and after the DDL. */
  private final Set<Long> incomparableOids = new HashSet<>(0);

  /** Whether the transaction's DDL can have added columns that the catalog lacks. */
  private boolean isCatalogOutdated;

  /**
   * Records a step that replaces rows, and precedes DDL that may have run inside a DML statement.
   */
  void recordInterruptedTable(long tableOid, boolean hasTextImages) {
    interruptedTables.merge(tableOid, hasTextImages, Boolean::logicalOr);
  }

  /** Must follow the steps before each command. */
  void recordDdl(String sql, boolean mayInterruptDml, Catalog catalog) {
    if (mayInterruptDml) {
      recordInterruptingDdl(sql, catalog);
    }
    isCatalogOutdated = true;
  }

  private void recordInterruptingDdl(String sql, Catalog catalog) {
    List<Token> tokens = SqlLexer.tokenize(sql);
    Predicate<String> hasWord = word -> tokens.stream().anyMatch(token -> token.isWord(word));
    boolean changesValues =
        tokens.size() > 1
            && tokens.get(0).isWord("alter")
            && tokens.get(1).isWord("type")
            && ((hasWord.test("rename") && hasWord.test("value")) || hasWord.test("attribute"));
    // Any table or view can define a stored row type, and DROP can cascade to its columns.
    boolean changesFields =
        !tokens.isEmpty()
            && (tokens.get(0).isWord("alter")
                || tokens.get(0).isWord("drop")
                || hasWord.test("replace"));
    boolean changesNames = hasWord.test("rename") || hasWord.test("schema");
    for (Map.Entry<Long, Boolean> interrupted : interruptedTables.entrySet()) {
      long oid = interrupted.getKey();
      Table table = isCatalogOutdated ? null : catalog.findTable(oid);
      boolean mayHaveLabels = table == null || !table.enumLabelHashes().isEmpty();
      if ((changesValues && mayHaveLabels)
          || ((changesFields || changesNames) && interrupted.getValue())) {
        incomparableOids.add(oid);
      }
    }
  }

  /** Must be called for each step in order. Throws if {@code rows} restores a replaced image. */
  void checkStep(long tableOid, Step.Rows rows, boolean mayInterruptDml) {
    if (!replacedImages.isEmpty()
        && rows.inserted().stream()
            .anyMatch(
                image -> replacedImages.contains(new Image(tableOid, new ByteString(image))))) {
      throw createRefusal(rows.table());
    }
    if (incomparableOids.contains(tableOid) && !rows.inserted().isEmpty()) {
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
