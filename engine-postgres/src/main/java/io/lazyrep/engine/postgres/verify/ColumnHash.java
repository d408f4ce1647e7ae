package io.lazyrep.engine.postgres.verify;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.sql.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The hash of a row in a key range. It avoids formatting the row's text, and still depends on every
 * byte of each value, on its column, and on whether it is NULL. Checksums of whole tables keep
 * {@link RowSum#selectTextHash}, because they are compared with those of other releases.
 */
final class ColumnHash {
  /** Each one nests the expression deeper. Further columns are hashed as the text of one row. */
  private static final int MAX_CHAINED_COLUMNS = 32;

  /** Under a nondeterministic collation, different texts would have one hash. */
  private static final String TEXT_HASH = "hashtextextended(%s COLLATE \"C\", '0')";

  /** SQL for an int8 from a value, by type OID. hashint8extended would fold it into 32 bits. */
  private static final Map<Long, String> TEMPLATES =
      Map.ofEntries(
          Map.entry(16L, "%s::int4::int8"), // bool
          Map.entry(20L, "%s"), // int8
          Map.entry(21L, "%s::int8"), // int2
          Map.entry(23L, "%s::int8"), // int4
          Map.entry(25L, TEXT_HASH),
          Map.entry(1043L, TEXT_HASH), // varchar
          Map.entry(1082L, formatOutputHash("date_out")),
          Map.entry(1114L, formatOutputHash("timestamp_out")),
          Map.entry(1184L, formatOutputHash("timestamptz_out")),
          Map.entry(1700L, formatOutputHash("numeric_out")),
          Map.entry(2950L, formatOutputHash("uuid_out")));

  private ColumnHash() {}

  /** Returns SQL for the hash of the row t of {@code table}. */
  static String selectHash(Table table) {
    String hash = "'0'::int8";
    int chainedCount = 0;
    List<String> otherValues = new ArrayList<>();
    for (Table.Column column : table.columns()) {
      if (column.isVirtual()) {
        continue;
      }
      String value = "t." + SqlText.quoteIdentifier(column.name());
      String template = TEMPLATES.get(column.typeOid());
      if (template == null || chainedCount == MAX_CHAINED_COLUMNS) {
        otherValues.add(value + column.imageCast());
      } else {
        chainedCount++;
        hash =
            "hashint4extended((%s IS NULL)::int4, int8xor(%s, coalesce(%s, '0')))"
                .formatted(value, hash, template.formatted(value));
      }
    }
    return otherValues.isEmpty()
        ? hash
        : "hashtextextended(textin(record_out(ROW(%s))), %s)"
            .formatted(String.join(", ", otherValues), hash);
  }

  private static String formatOutputHash(String outputFunction) {
    return TEXT_HASH.formatted("textin(" + outputFunction + "(%s))");
  }
}
