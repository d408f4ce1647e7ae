package io.lazyrep.engine.postgres.importer;

import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;

/**
 * Detects the source's refreshes of materialized views, which logical decoding omits.
 *
 * @param versionsByName by SQL name, a value that each refresh changes, or {@link #UNPOPULATED}
 */
public record ViewVersions(Map<String, String> versionsByName) {
  public static final String UNPOPULATED = "";

  /** REFRESH always updates the view's row in pg_class, also with CONCURRENTLY. */
  private static final String QUERY =
      """
      SELECT unnest(ARRAY[oid::regclass::text, CASE WHEN relispopulated THEN xmin::text ELSE '' END])
      FROM pg_class WHERE relkind = 'm'""";

  static ViewVersions readVersions(PsqlSession session) throws IOException {
    Map<String, String> versions = new HashMap<>();
    for (Iterator<String> values = session.queryColumn(QUERY).iterator(); values.hasNext(); ) {
      versions.put(values.next(), values.next());
    }
    return new ViewVersions(versions);
  }
}
