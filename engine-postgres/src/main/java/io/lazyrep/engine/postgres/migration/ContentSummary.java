package io.lazyrep.engine.postgres.migration;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Summaries of the tables and sequences of a database, by which two databases are compared. */
final class ContentSummary {
  private ContentSummary() {}

  /** Returns the query that summarizes each object, by a name such as "table public.seats". */
  static Map<String, String> listQueries(PsqlSession session) throws IOException {
    Map<String, String> queries = new TreeMap<>();
    for (String row : session.queryColumn(PsqlSession.readScript("list-summaries.sql"))) {
      int separatorIndex = row.indexOf('\t');
      // The name is a JSON string, so that it contains no tab.
      String name = row.substring(1, separatorIndex - 1).replace("\\\"", "\"");
      queries.put(name, row.substring(separatorIndex + 1));
    }
    return queries;
  }

  /** Reports one line for each object of {@code copy}, and returns whether all tables are equal. */
  static boolean compareDatabases(PsqlSession source, PsqlSession copy, Consumer<String> report)
      throws IOException {
    Map<String, String> sourceQueries = listQueries(source);
    boolean areTablesEqual = true;
    for (Map.Entry<String, String> entry : listQueries(copy).entrySet()) {
      String name = entry.getKey();
      String sourceQuery = sourceQueries.remove(name);
      String expected = sourceQuery == null ? "missing" : source.queryValue(sourceQuery);
      String actual = copy.queryValue(entry.getValue());
      if (actual.equals(expected)) {
        report.accept("  equal      " + name + ": " + actual);
      } else {
        // A sequence ignores snapshots, so it differs if the source is still being written.
        boolean isSequence = name.startsWith("sequence ");
        areTablesEqual &= isSequence;
        report.accept(
            "  %s %s: %s in the source, %s in the copy"
                .formatted(isSequence ? "advanced  " : "DIFFERENT ", name, expected, actual));
      }
    }
    sourceQueries.keySet().forEach(name -> report.accept("  left out   " + name));
    return areTablesEqual;
  }
}
