package io.lazyrep.engine.postgres.importer;

import java.io.IOException;

/** The hash of a row in a {@link ContentSummary}. A copy must use that of its source. */
enum RowHash {
  /** Six times as fast, but equal only on servers with the copy's encoding and byte order. */
  NATIVE("checksum", "hashtextextended(ROW(%s)::text COLLATE \"C\", 0)"),
  PORTABLE("md5", "('x' || left(md5(convert_to(ROW(%s)::text, 'UTF8')), 16))::bit(64)::bigint");

  /** The constant is the result of a little-endian server. */
  private static final String HAS_NATIVE_HASH =
      """
      SELECT (current_setting('server_encoding') = 'UTF8'
        AND hashtextextended('byte order' COLLATE "C", 0) = -5662017705334102641)::text""";

  private final String label;
  private final String template;

  RowHash(String label, String template) {
    this.label = label;
    this.template = template;
  }

  static RowHash selectForSource(PsqlSession source) throws IOException {
    return Boolean.parseBoolean(source.queryValue(HAS_NATIVE_HASH)) ? NATIVE : PORTABLE;
  }

  /** Returns the hash with which {@code summary} was computed. */
  static RowHash detectHash(ContentSummary summary) {
    String marker = " rows, " + PORTABLE.label + " ";
    return summary.summariesByName().values().stream().anyMatch(value -> value.contains(marker))
        ? PORTABLE
        : NATIVE;
  }

  String replacePlaceholders(String script) {
    return script.replace("@HASH_NAME@", label).replace("@ROW_HASH@", template);
  }
}
